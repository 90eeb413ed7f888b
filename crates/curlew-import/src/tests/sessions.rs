//! BGP4MP messages: unmarked ADD-PATH, NOTIFICATION and malformed UPDATE messages.

use super::*;
use curlew_test_samples::*;

const ROUTE: &str = "10.0.0.0/8 198.51.100.1 1";
/// 0.0.0.0/0, 66.64.0.0/15 and 10.0.0.0/8, or path 1,000,000 of 10.0.0.0/8.
const AMBIGUOUS_LIST: [u8; 6] = [0, 15, 66, 64, 8, 10];

fn encode_with_attributes(attributes: &[u8], list: &[u8]) -> Vec<u8> {
    encode_record(16, 4, &[&encode_update(&[], attributes, list)])
}

fn encode_announcement(list: &[u8]) -> Vec<u8> {
    encode_with_attributes(&encode_path(1), list)
}

fn encode_mp_reach(list: &[u8]) -> Vec<u8> {
    encode_attribute(
        14,
        &[&[0, 2, 1, 16], &encode_ipv6("2001:db8::1"), &[0], list],
    )
}

/// An OPEN message whose ADD-PATH capability for IPv4 has the value `send_receive`.
fn encode_open(send_receive: u8) -> Vec<u8> {
    let body = [[4; 9], [8, 2, 6, 69, 4, 0, 1, 1, send_receive]].concat();
    encode_record(16, 4, &[&encode_message(1, &body)])
}

#[test]
fn invent_no_route_from_unmarked_path_id() {
    let powers = (0..32).flat_map(|shift| [1u32 << shift, (1 << shift) + 1]);
    let mut imported_count = 0;
    for path_id in powers.chain((0..1 << 24).step_by(9973)) {
        let encode_list = |prefix: &[u8]| [&path_id.to_be_bytes(), prefix].concat();
        let attributes = [
            &BASE_ATTRIBUTES[..],
            &encode_mp_reach(&encode_list(&IPV6_NLRI)),
        ]
        .concat();
        let withdrawal = encode_update(&encode_list(&[24, 203, 0, 113]), &[], &[]);
        for (contents, expected) in [
            (encode_announcement(&encode_list(&[8, 10])), ROUTE),
            (
                encode_with_attributes(&attributes, &[]),
                "2001:db8::/32 2001:db8::1 0",
            ),
            (
                encode_record(16, 4, &[&withdrawal]),
                "203.0.113.0/24 withdrawn",
            ),
        ] {
            if let Ok(file) = read_contents(&contents, None) {
                assert_eq!(format_routes(&file), [expected], "path_id {path_id}");
                imported_count += 1;
            } else {
                assert_error(contents, &["ADD-PATH"]);
            }
        }
    }
    assert!(imported_count > 4000, "imported_count is {imported_count}");
}

#[test]
fn read_ambiguous_list_as_rest_of_session_shows() {
    let ambiguous = encode_announcement(&AMBIGUOUS_LIST);
    let plain = encode_announcement(&[8, 10]);
    let identified = encode_announcement(&[0, 1, 0, 0, 8, 10]);
    let plain_routes = [
        "0.0.0.0/0 198.51.100.1 1",
        ROUTE,
        "66.64.0.0/15 198.51.100.1 1",
    ];
    assert_error(&ambiguous, &["peer 192.0.2.1", "0.0.0.0/0", "ADD-PATH"]);
    assert_routes([&ambiguous[..], &plain].concat(), &plain_routes);
    assert_routes([&encode_open(1)[..], &ambiguous].concat(), &plain_routes);
    assert_routes([&identified[..], &ambiguous].concat(), &[ROUTE]);
    assert_error(
        [&ambiguous[..], &identified].concat(),
        &["record 2", "ADD-PATH"],
    );

    let two_prefixes = encode_announcement(&[24, 9, 0, 0, 8, 10]);
    assert_routes(&two_prefixes, &["9.0.0.0/24 198.51.100.1 1", ROUTE]);
    assert_error(
        [encode_open(3), two_prefixes].concat(),
        &["9.0.0.0/24", "ADD-PATH"],
    );
    assert_error(
        encode_announcement(&[33, 10, 0, 0, 0]),
        &["prefix length is 33"],
    );
}

#[test]
fn end_session_at_notification_of_either_side() {
    for subtype in [4, 7, 9, 11] {
        let encode_file = |error: [u8; 2]| {
            let notification = encode_record(16, subtype, &[&encode_message(3, &error)]);
            [
                encode_announcement(&[8, 9]),
                notification,
                encode_announcement(&[8, 10]),
            ]
            .concat()
        };
        for error in [[3, 1], [4, 0], [6, 2]] {
            assert_routes(encode_file(error), &[ROUTE]);
        }
        for error in [[2, 2], [6, 5], [6, 7]] {
            assert_routes(encode_file(error), &["9.0.0.0/8 198.51.100.1 1", ROUTE]);
        }
    }
}

#[test]
fn treat_malformed_update_as_withdrawal() {
    let path = encode_path(1);
    let malformed_attributes: [&[u8]; 16] = [
        &[0x40, 1, 1, 3],
        &[0x40, 1, 2, 0, 0],
        &[0xc0, 1, 1, 0],
        &[0x40, 2, 2, 2, 0],
        &[0x40, 2, 4, 9, 1, 0, 1],
        &[0x40, 2, 4, 2, 3, 0, 1],
        &[0x40, 3, 5, 192, 0, 2, 1, 0],
        &[0x80, 4, 2, 0, 1],
        &[0x40, 5, 1, 0],
        &[0xc0, 8, 0],
        &[0xc0, 8, 3, 0, 0, 0],
        &[0x80, 9, 1, 0],
        &[0x80, 10, 1, 0],
        &[0xc0, 16, 4, 0, 0, 0, 0],
        &[0xc0, 25, 4, 0, 0, 0, 0],
        &[0xc0, 32, 4, 0, 0, 0, 0],
    ];
    let mut cases = malformed_attributes
        .map(|attribute| [attribute, &path].concat())
        .to_vec();
    // Without NEXT_HOP, ORIGIN or AS_PATH, and with an overrun of a value or a header.
    cases.extend([7..21, 0..18].map(|range| path[range].to_vec()));
    cases.push([&path[..14], &path[18..]].concat());
    cases.extend([&[0xc0, 99, 9, 0][..], &[0xc0]].map(|tail| [&path, tail].concat()));
    for attributes in cases {
        println!("{attributes:?}");
        let attributes = [encode_mp_reach(&IPV6_NLRI), attributes].concat();
        let contents = [
            encode_announcement(&[8, 9, 8, 10]),
            encode_with_attributes(&attributes, &[8, 9]),
        ];
        let expected = ["9.0.0.0/8 withdrawn", ROUTE, "2001:db8::/32 withdrawn"];
        let warnings = assert_routes(contents.concat(), &expected).warnings;
        assert!(
            warnings[0].starts_with("2 routes were treated as withdrawn"),
            "{warnings:?}"
        );
    }
}

#[test]
fn keep_route_whose_malformed_attribute_is_discarded() {
    for code in [5, 6, 7, 9, 10, 17, 18, 99] {
        let attributes = [&[0xc0, code, 1, 0][..], &encode_path(1)].concat();
        let mut update = encode_update(&[], &attributes, &[8, 10]);
        // A different peer AS makes the peer external.
        update[3] = 1;
        assert_routes(encode_record(16, 4, &[&update]), &[ROUTE]);
    }
    let unused_next_hop = [0x40, 3, 0];
    let attributes = [
        &BASE_ATTRIBUTES[..],
        &unused_next_hop,
        &encode_mp_reach(&IPV6_NLRI),
    ]
    .concat();
    assert_routes(
        encode_with_attributes(&attributes, &[]),
        &["2001:db8::/32 2001:db8::1 0"],
    );
}

#[test]
fn refuse_update_whose_prefixes_cannot_be_located() {
    let mp_reach = encode_mp_reach(&IPV6_NLRI);
    assert_error(
        encode_with_attributes(&mp_reach.repeat(2), &[]),
        &["occurs twice"],
    );
    assert_error(encode_with_attributes(&mp_reach[..20], &[]), &["truncated"]);
    assert_error(encode_announcement(&[24, 10]), &["prefix is truncated"]);
}

#[test]
fn refuse_two_peers_with_one_address() {
    let (peer_as_offset, interface_offset) = (15, 21);
    let encode_from_peer = |offset: usize, value| {
        let mut record = encode_announcement(&[8, 10]);
        record[offset] = value;
        record
    };
    let notification = encode_record(16, 4, &[&encode_message(3, &[6, 2])]);
    for (offset, name) in [
        (peer_as_offset, "AS"),
        (interface_offset, "interface index"),
    ] {
        let [first, second] = [1, 2].map(|value| encode_from_peer(offset, value));
        let contents = [&first[..], &second].concat();
        assert_error(contents, &["two BGP peers", "192.0.2.1", name]);
        assert_routes([&first[..], &notification, &second].concat(), &[ROUTE]);
    }

    let encode_dump = |identifiers: [u8; 2]| {
        let peers = identifiers.map(|id| [&[0, 0, 0, 0, id][..], &PEER, &[0, 1]].concat());
        let entries = [0, 1].map(|index| (index, &[][..], encode_path(1)));
        let table = encode_record(13, 1, &[&[0; 7], &[2], &peers.concat()]);
        [table, encode_rib(2, &[8, 10], &entries)].concat()
    };
    assert_error(encode_dump([1, 2]), &["two BGP peers", "BGP identifier"]);
    assert_routes([[1, 1], [2, 2]].map(encode_dump).concat(), &[ROUTE]);

    let lines = format!("{BGPDUMP_LINES}BGP4MP|6|W|192.0.2.1|64511|10.1.0.0/16\n");
    assert_error(&lines, &["line 10", "64500 and 64511"]);
    let lines = format!("{lines}BGP4MP|7|W|192.0.2.7|64507|10.1.0.0/16\n");
    assert_eq!(
        read_contents(lines, Some("192.0.2.7")).unwrap().row_count,
        1
    );
}
