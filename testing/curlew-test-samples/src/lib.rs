//! Small valid files of every format, for tests and as fuzzing seeds.

pub const BGPDUMP_LINES: &str = "\
TABLE_DUMP2|1|B|192.0.2.1|64500|10.0.0.0/8|64500|IGP|192.0.2.3|0|4||NAG||
TABLE_DUMP2|1|B|0.0.0.0|0|10.9.0.0/16||INCOMPLETE|255.255.255.255|0|0||NAG||
BGP4MP|2|STATE|192.0.2.8|64501|6|1
BGP4MP_ET|2.5|A|192.0.2.1|64500|10.1.0.0/16|64500|IGP|192.0.2.3|100|9|1:2|NAG||
BGP4MP|3|W|192.0.2.1|64500|10.0.0.0/8
BGP4MP_AP|4|A|192.0.2.1|64500|::/0|1|64500|IGP|2001:db8::1|0|1||NAG||
BGP4MP_AP|4|A|192.0.2.1|64500|::/0|2|64500|IGP|2001:db8::2|0|2||NAG||
BGP4MP_AP|4|A|192.0.2.1|64500|::/0|3|64500|IGP|2001:db8::3|0|3||NAG||
BGP4MP_AP|5|W|192.0.2.1|64500|::/0|1
";
pub const PEER: [u8; 4] = [192, 0, 2, 1];
pub const LOCAL_ADDRESS: [u8; 4] = [192, 0, 2, 254];
/// 2001:db8::/32 as NLRI.
pub const IPV6_NLRI: [u8; 5] = [32, 0x20, 0x01, 0x0d, 0xb8];

pub fn encode_ipv6(text: &str) -> [u8; 16] {
    text.parse::<std::net::Ipv6Addr>().unwrap().octets()
}

pub fn encode_section(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

pub fn encode_record(record_type: u8, subtype: u8, parts: &[&[u8]]) -> Vec<u8> {
    // This timestamp equals the magic number of bzip2.
    [
        b"BZh9",
        &[0, record_type, 0, subtype, 0, 0][..],
        &encode_section(&parts.concat()),
    ]
    .concat()
}

pub fn encode_attribute(code: u8, parts: &[&[u8]]) -> Vec<u8> {
    [vec![0x90, code], encode_section(&parts.concat())].concat()
}

/// ORIGIN and an empty AS_PATH.
pub const BASE_ATTRIBUTES: [u8; 7] = [0x40, 1, 1, 0, 0x40, 2, 0];

/// NEXT_HOP 198.51.100.`host`, MULTI_EXIT_DISC `host` and `BASE_ATTRIBUTES`.
pub fn encode_path(host: u8) -> Vec<u8> {
    let next_hop = [0x40, 3, 4, 198, 51, 100, host];
    [next_hop, [0x80, 4, 4, 0, 0, 0, host], BASE_ATTRIBUTES].concat()
}

pub fn encode_update(withdrawn: &[u8], attributes: &[u8], announced: &[u8]) -> Vec<u8> {
    let body = [
        &encode_section(withdrawn),
        &encode_section(attributes),
        announced,
    ]
    .concat();
    encode_message(2, &body)
}

/// The body of a BGP4MP record with 4-byte AS numbers, for an internal peer.
pub fn encode_message(message_type: u8, body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u16 + 19).to_be_bytes();
    [
        &[0; 11][..],
        &[1],
        &PEER,
        &LOCAL_ADDRESS,
        &[0xff; 16],
        &length,
        &[message_type],
        body,
    ]
    .concat()
}

pub fn encode_rib(subtype: u8, nlri: &[u8], entries: &[(u8, &[u8], Vec<u8>)]) -> Vec<u8> {
    let mut body = [&[0; 4], nlri, &[0, entries.len() as u8]].concat();
    for (peer_index, path_id, attributes) in entries {
        body.extend(
            [
                &[0, *peer_index, 0, 0, 0, 0],
                *path_id,
                &encode_section(attributes),
            ]
            .concat(),
        );
    }
    encode_record(13, subtype, &[&body])
}

/// Peer 0 is `PEER`, and peer 1 is 2001:db8::99.
pub fn encode_peer_table() -> Vec<u8> {
    let second_peer = encode_ipv6("2001:db8::99");
    encode_record(
        13,
        1,
        &[
            &[0; 7],
            &[2],
            &[0; 5],
            &PEER,
            &[0; 2],
            &[3; 5],
            &second_peer,
            &[0; 4],
        ],
    )
}

pub fn build_update_records() -> Vec<Vec<u8>> {
    let mp_reach = encode_attribute(
        14,
        &[
            &[0, 2, 1, 32],
            &encode_ipv6("2001:db8::1"),
            &encode_ipv6("fe80::1"),
            &[0],
            &IPV6_NLRI,
        ],
    );
    let mp_unreach = encode_attribute(15, &[&[0, 2, 1, 0]]);
    let multicast = encode_attribute(14, &[&[0, 1, 2, 4], &PEER, &[0, 8, 99]]);
    let encode_state_change = |old_state| {
        let states = [0, old_state, 0, 1];
        encode_record(16, 5, &[&[0; 11], &[1], &PEER, &LOCAL_ADDRESS, &states])
    };
    vec![
        encode_state_change(6),
        // A leading default route resembles a path identifier. The last prefix has host bits.
        encode_record(
            16,
            4,
            &[&encode_update(
                &[],
                &[encode_path(1), mp_reach].concat(),
                &[0, 16, 10, 1, 15, 10, 3],
            )],
        ),
        encode_record(
            17,
            4,
            &[&[0; 4], &encode_update(&[16, 10, 1], &mp_unreach, &[])],
        ),
        encode_record(16, 4, &[&encode_update(&[], &multicast, &[])]),
        encode_state_change(5),
    ]
}

pub fn build_table_records() -> Vec<Vec<u8>> {
    let next_hop = encode_ipv6("2001:db8::1");
    let short_mp_reach = encode_attribute(14, &[&[16], &next_hop]);
    let both_next_hops = [
        encode_path(2),
        encode_attribute(14, &[&[0, 2, 1, 16], &next_hop, &[0, 0]]),
    ]
    .concat();
    vec![
        encode_peer_table(),
        encode_rib(
            2,
            &[8, 1],
            &[(0, &[], both_next_hops.clone()), (1, &[], Vec::new())],
        ),
        encode_rib(2, &[8, 2], &[(0, &[], short_mp_reach.clone())]),
        encode_rib(
            8,
            &[8, 3],
            &[
                (0, &[0, 0, 0, 9], encode_path(4)),
                (0, &[0, 0, 0, 1], encode_path(3)),
            ],
        ),
        encode_rib(6, &[0, 1, 1, 8, 4], &[(0, &[], encode_path(5))]),
        encode_rib(3, &[8, 99], &[(0, &[], encode_path(5))]),
        encode_record(
            12,
            1,
            &[
                &[0; 4],
                &[5, 0, 0, 0, 8],
                &[0; 5],
                &PEER,
                &[0; 2],
                &encode_section(&encode_path(6)),
            ],
        ),
        encode_record(
            16,
            2,
            &[
                &[0; 7],
                &[1],
                &LOCAL_ADDRESS,
                &PEER,
                &[0; 8],
                &[0, 1, 1, 4],
                &PEER,
                &[8, 6, 0, 0],
            ],
        ),
        encode_rib(4, &[0], &[(0, &[], both_next_hops)]),
        encode_rib(4, &IPV6_NLRI, &[(0, &[], short_mp_reach)]),
    ]
}

pub fn build_sample_files() -> Vec<Vec<u8>> {
    vec![
        build_update_records().concat(),
        build_table_records().concat(),
        BGPDUMP_LINES.into(),
        "prefix,next_hop,metric\n10.0.0.0/8,192.0.2.2,5\n::/0,2001:db8::1|192.0.2.9,7\n".into(),
        "\u{feff}sep=;\r\nRoutes\r\n\"Next Hop\";PREFIX\r\n# comment\r\n\"192.0.2.2\";10.0.0.0/8\r\n".into(),
        r#"{"routes": [{"prefix": "10.0.0.0/8", "next_hops": ["192.0.2.2"], "metric": 5}]}"#.into(),
    ]
}
