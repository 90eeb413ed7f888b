use super::{build_changes, build_frame, build_parameters, build_route, decode_frame};
use crate::attributes::FAMILIES;
use crate::decode::FilterReason::{Loop, Malformed, NextHop, NoExport};
use crate::handshake::has_notification;

/// ORIGIN, an AS_PATH of AS 65001, and the NEXT_HOP 10.0.0.1.
const ATTRIBUTES: &str = "40010100 400206 0201 0000fde9 400304 0a000001";

/// MP_REACH_NLRI with 2001:db8::/32 via fd00::1.
const IPV6_ATTRIBUTE: &str = "800e1a 000201 10 fd000000000000000000000000000001 00 2020010db8";

/// Announces 192.0.2.0/24.
fn build_update(attributes: &str) -> Vec<u8> {
    let length = attributes.replace(' ', "").len() / 2;
    build_frame(2, &format!("0000 {length:04x} {attributes} 18c00002"))
}

#[test]
fn treat_unusable_announcement_as_withdrawal() {
    let add = |attribute| format!("{ATTRIBUTES} {attribute}");
    let (external, internal) = (65000, 65001);
    for (attributes, local_as, expected) in [
        (add(""), external, None),
        // A partial Only-to-Customer attribute, and a malformed AGGREGATOR.
        (add("e02304 0000fde9 c00701 00"), external, None),
        // Of repeated attributes, only the first counts.
        (add("400304 0a000042 400102 0909"), external, None),
        (add("400501 00 800901 00 800a01 00"), external, None),
        (add("400501 00"), internal, Some(Malformed)),
        (add("800901 00"), internal, Some(Malformed)),
        (add("800a00"), internal, Some(Malformed)),
        (add("c00803 010203"), external, Some(Malformed)),
        (add("c02003 010203"), external, Some(Malformed)),
        (add("c01004 01020304"), external, Some(Malformed)),
        (add("800403 000001"), external, Some(Malformed)),
        // Wrong flags, and attributes that overrun the list.
        (add("c00404 00000001"), external, Some(Malformed)),
        (add("c00808 00"), external, Some(Malformed)),
        (add("c0"), external, Some(Malformed)),
        // A confederation segment.
        (ATTRIBUTES.replace("0201", "0301"), internal, None),
        (
            ATTRIBUTES.replace("0201", "0301"),
            external,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("0201", "0202"),
            internal,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("fde9", "0000"),
            internal,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("40010100", ""),
            external,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("40010100", "40010103"),
            external,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("400206 0201 0000fde9", ""),
            internal,
            Some(Malformed),
        ),
        (
            ATTRIBUTES.replace("400304 0a000001", ""),
            internal,
            Some(Malformed),
        ),
        (ATTRIBUTES.replace("fde9", "fde8"), external, Some(Loop)),
        (
            ATTRIBUTES.replace("0000fde9", "fffffffe"),
            internal,
            Some(Loop),
        ),
        (
            add("c0200c fffffffe 000000b3 00000001"),
            internal,
            Some(Loop),
        ),
        (add("800904 0a000064"), internal, Some(Loop)),
        (add("c00804 ffffff01"), internal, Some(NoExport)),
        (add("c00808 fde90001 ffffff02"), external, Some(NoExport)),
        (add("c00804 ffffff03"), internal, Some(NoExport)),
        // The gateway's own address.
        (
            ATTRIBUTES.replace("0a000001", "0a000064"),
            external,
            Some(NextHop),
        ),
        (
            ATTRIBUTES.replace("0a000001", "7f000001"),
            external,
            Some(NextHop),
        ),
    ] {
        let update = decode_frame(&build_update(&attributes), &build_parameters(local_as)).unwrap();
        assert_eq!(
            update.filtered.first().map(|(_, reason)| *reason),
            expected,
            "{attributes}"
        );
        let next_hop = expected.map_or("10.0.0.1", |_| "");
        assert_eq!(
            update.changes,
            build_changes(&[("192.0.2.0/24", next_hop)]),
            "{attributes}"
        );
    }
}

#[test]
fn end_session_if_error_hides_prefixes() {
    for frame in [
        build_frame(2, "0009 18c00002 0000"),
        build_frame(2, "0000 0009 40010100"),
        build_frame(2, "0002 21c0 0000"),
        build_frame(2, "0000 0004 40010900"),
        build_update(&format!("{IPV6_ATTRIBUTE} {ATTRIBUTES} {IPV6_ATTRIBUTE}")),
        build_update(&format!("{ATTRIBUTES} 800f05 000201 2020")),
        build_update(&format!("{ATTRIBUTES} 800e1a 000201")),
        build_update(&format!(
            "{ATTRIBUTES} 800e0e 000201 04 0a000001 00 2020010db8"
        )),
    ] {
        let error = decode_frame(&frame, &build_parameters(65000)).unwrap_err();
        assert!(has_notification(&error), "{error}");
    }
}

#[test]
fn refuse_update_below_minimum_length() {
    let error = decode_frame(&build_frame(2, "000000"), &build_parameters(65000)).unwrap_err();
    let error: netgauze_bgp_pkt::codec::BgpCodecDecoderError = error.downcast().unwrap();
    assert!(format!("{error:?}").contains("BadMessageLength"));
}

#[test]
fn ignore_multicast_prefix_and_refuse_mapped_next_hop() {
    for (next_hop, expected) in [
        ("fd000000000000000000000000000001", "fd00::1"),
        ("00000000000000000000ffff0a000001", ""),
    ] {
        let attributes = format!("800e1c 000201 10 {next_hop} 00 08ff 2020010db8 {ATTRIBUTES}");
        let update = decode_frame(&build_update(&attributes), &build_parameters(65000)).unwrap();
        assert_eq!(
            update.changes,
            build_changes(&[("192.0.2.0/24", "10.0.0.1"), ("2001:db8::/32", expected)])
        );
    }
}

#[test]
fn take_only_empty_update_for_end_of_rib() {
    for (body, expected) in [
        ("0000 0000", Some(FAMILIES[0])),
        ("0000 0006 800f03 000201", Some(FAMILIES[1])),
        ("0000 0007 900f0003 000201", Some(FAMILIES[1])),
        // Withdrawals of multicast prefixes, an unknown attribute, and the marker of another family.
        ("0002 08e8 0000", None),
        ("0000 0008 800f05 000201 08ff", None),
        ("0000 0003 c0f000", None),
        ("0000 0006 800f03 000102", None),
    ] {
        let update = decode_frame(&build_frame(2, body), &build_parameters(65000)).unwrap();
        assert_eq!(
            (update.end_of_rib, update.changes),
            (expected, vec![]),
            "{body}"
        );
    }
}

#[test]
fn yield_only_valid_routes_from_corrupted_update() {
    let (frame, parameters) = (
        build_update(&format!("{ATTRIBUTES} {IPV6_ATTRIBUTE}")),
        build_parameters(65000),
    );
    assert_eq!(decode_frame(&frame, &parameters).unwrap().changes.len(), 2);
    for index in 0..frame.len() {
        for byte in 0..=u8::MAX {
            let mut frame = frame.clone();
            frame[index] = byte;
            for (_, route) in decode_frame(&frame, &parameters)
                .unwrap_or_default()
                .changes
            {
                assert!(route.is_none_or(|route| route.check_next_hops().is_ok()));
            }
        }
    }
}

#[test]
fn import_blackhole_community_as_discard_route_only_on_request() {
    let mut parameters = build_parameters(65000);
    let discard = Some(curlew_table::Route::new_discard(0));
    for (communities, accept_blackhole, expected) in [
        ("c00804 ffff029a", false, Some(build_route("10.0.0.1"))),
        ("c00804 ffff029a", true, discard.clone()),
        ("c00808 ffff029a ffffff01", true, discard),
        (
            "c00804 ffff029a c0200c fffffffe 000000b3 00000001",
            true,
            None,
        ),
    ] {
        parameters.config.accept_blackhole = accept_blackhole;
        let frame = build_update(&format!("{ATTRIBUTES} {communities}"));
        assert_eq!(
            decode_frame(&frame, &parameters).unwrap().changes[0].1,
            expected
        );
    }
}

#[test]
fn withdraw_both_families_of_update_that_lacks_next_hop() {
    let frame = build_update(&ATTRIBUTES.replace("400304 0a000001", IPV6_ATTRIBUTE));
    let update = decode_frame(&frame, &build_parameters(65000)).unwrap();
    let prefixes = ["192.0.2.0/24", "2001:db8::/32"].map(|text| text.parse().unwrap());
    assert_eq!(update.changes, prefixes.map(|prefix| (prefix, None)));
}
