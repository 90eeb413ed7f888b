//! Operator policy, and the format version that introduces it with the extended routes.

use super::*;

fn restrict_operator(file: &mut ClusterFile) {
    file.format_version = 2;
    let operator = &mut file.operators[0];
    operator.ipv4_prefix_lengths = Some(PrefixLengths { min: 8, max: 24 });
    operator.ipv6_prefix_lengths = Some(PrefixLengths { min: 32, max: 48 });
    operator.next_hop_scopes = Some(
        ["192.0.2.0/24", "::/0"]
            .map(|scope| scope.parse().unwrap())
            .into(),
    );
}

fn create_restricted_cluster() -> Generated {
    let mut generated = create_cluster(4);
    generated.edit_cluster(restrict_operator).unwrap();
    generated
}

fn create_extended_updates() -> [Update; 2] {
    let next_hops = [1, 2, 3].map(|byte| [192, 0, 2, byte].into());
    [
        ("10.1.0.0/16", Route::new_discard(5)),
        (
            "10.2.0.0/16",
            Route::new_weighted(&next_hops, &[3, 1], 0).unwrap(),
        ),
    ]
    .map(|(prefix, route)| Update {
        route: Some(route),
        ..create_update(prefix, 1, &[])
    })
}

/// Applies the check of every acceptor to a request with a valid update and then `update`.
fn verify_update(generated: &Generated, update: Update) -> Result<Vec<Request>> {
    let updates = [create_update("11.0.0.0/8", 1, &[]), update];
    let request = sign_request(&generated.cluster, &generated.operator_keys[0], &updates)?;
    verify_requests(vec![request], &generated.cluster)
}

#[test]
fn enforce_prefix_lengths_and_next_hop_scopes() {
    let generated = create_restricted_cluster();
    for (prefix, next_hops, violated_field) in [
        ("10.0.0.0/8", &["192.0.2.1", "::ffff:192.0.2.2"][..], None),
        ("10.0.0.0/24", &["2001:db8::1"], None),
        ("2001:db8::/48", &[], None),
        ("10.0.0.0/7", &[], Some("ipv4_prefix_lengths")),
        ("10.0.0.0/25", &["192.0.2.1"], Some("ipv4_prefix_lengths")),
        ("2001::/24", &["2001:db8::1"], Some("ipv6_prefix_lengths")),
        ("2001:db8::/49", &[], Some("ipv6_prefix_lengths")),
        (
            "10.0.0.0/8",
            &["192.0.2.1", "192.0.3.1"],
            Some("next_hop_scopes"),
        ),
        ("10.0.0.0/8", &["::ffff:192.0.3.1"], Some("next_hop_scopes")),
    ] {
        let result = verify_update(&generated, create_update(prefix, 1, next_hops));
        assert_eq!(
            result.is_ok(),
            violated_field.is_none(),
            "{prefix} {next_hops:?}"
        );
        if let Some(field) = violated_field {
            assert!(result.as_ref().is_err_and(Error::is_unauthorized));
            assert_error(result, field);
        }
    }
}

#[test]
fn accept_extended_routes_only_in_format_version_2() {
    let (old, new) = (create_cluster(4), create_restricted_cluster());
    for update in create_extended_updates() {
        assert_error(verify_update(&old, update.clone()), "format_version 2");
        verify_update(&new, update).unwrap();
    }
    old.cluster
        .check_next_format_version(new.cluster.get_file())
        .unwrap();
    assert_error(
        new.cluster
            .check_next_format_version(old.cluster.get_file()),
        "format_version is 1",
    );
}

#[test]
fn cover_policy_by_signatures() {
    let cluster = create_restricted_cluster().cluster;
    let (file, text) = (cluster.get_file(), cluster.to_toml());
    assert_eq!(Cluster::from_toml(&text).unwrap().get_file(), file);
    assert_eq!(
        borsh::from_slice::<ClusterFile>(&encode_borsh(file)).unwrap(),
        *file
    );
    for (from, to, expected) in [
        ("[8, 24]", "[8, 32]", "signatures is valid for 0"),
        ("[32, 48]", "[0, 48]", "signatures is valid for 0"),
        ("192.0.2.0/24", "192.0.0.0/8", "signatures is valid for 0"),
        ("[8, 24]", "[24, 8]", "MIN <= MAX <= 32"),
        ("[8, 24]", "[8, 33]", "MIN <= MAX <= 32"),
        ("[8, 24]", "[8, 16, 24]", "expected [MIN, MAX]"),
        (
            "format_version = 2",
            "format_version = 1",
            "none in format_version 1",
        ),
    ] {
        assert_error(Cluster::from_toml(&text.replace(from, to)), expected);
    }
}
