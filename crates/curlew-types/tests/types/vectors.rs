use super::*;

#[test]
fn match_documented_vectors() {
    let cluster =
        Cluster::from_toml(include_str!("../../../../docs/vectors/cluster.toml")).unwrap();
    let receipt =
        Receipt::from_json(include_str!("../../../../docs/vectors/receipt.json")).unwrap();
    cluster.verify_keys().unwrap();
    assert_eq!(
        receipt.verify(&cluster).unwrap().outcomes,
        [Outcome::Applied, Outcome::Applied, Outcome::Superseded]
    );

    let read_vector = |name: &str| -> String {
        let (_, rest) = include_str!("../../../../docs/formats.md")
            .split_once(&format!("\n{name}:\n"))
            .unwrap();
        rest.lines()
            .take_while(|line| line.starts_with("  "))
            .map(str::trim)
            .collect()
    };
    let key_file = format!(
        "format_version = 1\noperator_id = 0\noperator_secret = '{}'",
        read_vector("operator_secret")
    );
    let updates: Vec<_> = receipt.request.iter_updates().collect();
    let request = sign_request(
        &cluster,
        &OperatorKey::from_toml(&key_file).unwrap(),
        &updates,
    )
    .unwrap();
    assert_eq!(read_vector("request"), hex::encode(request.get_bytes()));
    assert_eq!(read_vector("request_id"), request.get_id().to_string());
    assert_eq!(read_vector("cluster_hash"), cluster.get_hash().to_string());
    assert_eq!(
        read_vector("certificate"),
        hex::encode(encode_borsh(&receipt.certificate))
    );
}
