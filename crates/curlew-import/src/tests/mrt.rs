use std::io::Write;

use super::*;
use curlew_test_samples::*;

const EXPECTED_UPDATES: [&str; 5] = [
    "0.0.0.0/0 198.51.100.1 1",
    "10.1.0.0/16 withdrawn",
    "10.2.0.0/15 198.51.100.1 1",
    "::/0 withdrawn",
    "2001:db8::/32 2001:db8::1 1",
];

#[test]
fn read_updates_of_both_families() {
    let file = assert_routes(build_update_records().concat(), &EXPECTED_UPDATES);
    assert_eq!(
        (file.format, file.row_count, file.skipped_count),
        (FileFormat::Mrt, 6, 3)
    );
}

#[test]
fn read_every_table_format() {
    let expected = [
        "1.0.0.0/8 198.51.100.2 2",
        "2.0.0.0/8 2001:db8::1 0",
        "3.0.0.0/8 198.51.100.4|198.51.100.3 4",
        "4.0.0.0/8 198.51.100.5 5",
        "5.0.0.0/8 198.51.100.6 6",
        "6.0.0.0/8 192.0.2.1 0",
        "::/0 2001:db8::1 2",
        "2001:db8::/32 2001:db8::1 0",
    ];
    assert_eq!(
        assert_routes(build_table_records().concat(), &expected).skipped_count,
        2
    );
}

#[test]
fn keep_first_eight_distinct_live_paths() {
    let announce_path = |path_id, host| {
        encode_record(
            16,
            9,
            &[&encode_update(
                &[],
                &encode_path(host),
                &[0, 0, 0, path_id, 8, 10],
            )],
        )
    };
    let mut contents: Vec<u8> = (1..=12)
        .flat_map(|path_id| announce_path(path_id, path_id))
        .collect();
    contents.extend(announce_path(3, 2));
    contents.extend(encode_record(
        16,
        9,
        &[&encode_update(&[0, 0, 0, 1, 8, 10], &[], &[])],
    ));
    let next_hops = [2, 4, 5, 6, 7, 8, 9, 10].map(|host| format!("198.51.100.{host}"));
    assert_routes(
        contents,
        &[&format!("10.0.0.0/8 {} 2", next_hops.join("|"))],
    );
}

#[test]
fn require_peer_among_several() {
    let contents = [
        encode_peer_table(),
        encode_rib(
            2,
            &[8, 1],
            &[(1, &[], encode_path(2)), (0, &[], encode_path(1))],
        ),
        encode_rib(2, &[8, 2], &[(0, &[], encode_path(1))]),
        // A message that the collector sent is not a route of its peer.
        encode_record(16, 7, &[&encode_update(&[8, 1], &[], &[])]),
    ]
    .concat();
    assert_error(
        &contents,
        &[
            "3 BGP peers",
            "--peer",
            "192.0.2.1: 2 rows",
            "192.0.2.254: 1 rows",
            "2001:db8::99: 1 rows",
        ],
    );
    let file = read_contents(&contents, Some("2001:db8::99")).unwrap();
    assert_eq!(format_routes(&file), ["1.0.0.0/8 198.51.100.2 2"]);
    let message = read_contents(&contents, Some("192.0.2.77"))
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("192.0.2.77") && message.contains("192.0.2.1: 2 rows"),
        "{message}"
    );
}

#[test]
fn read_concatenated_archives_and_refuse_truncated_ones() {
    let (mut gzip, mut bzip2) = (Vec::new(), Vec::new());
    for record in build_update_records() {
        flate2::write::GzEncoder::new(&mut gzip, Default::default())
            .write_all(&record)
            .unwrap();
        bzip2::write::BzEncoder::new(&mut bzip2, Default::default())
            .write_all(&record)
            .unwrap();
    }
    for (name, archive) in [("gzip", gzip), ("bzip2", bzip2)] {
        assert_routes(&archive, &EXPECTED_UPDATES);
        assert_error(&archive[..archive.len() - 3], &[name, "truncated"]);
    }
}

#[test]
fn refuse_every_truncation() {
    let peer_table = encode_peer_table();
    for record in [build_table_records(), build_update_records()].concat() {
        for length in 1..record.len() {
            assert_error(
                [&peer_table, &record[..length]].concat(),
                &["MRT record 2 at byte 56", "truncated"],
            );
        }
    }
}

#[test]
fn refuse_corruption_inside_complete_record() {
    let record = encode_rib(2, &[8, 1], &[(0, &[], encode_path(1))]);
    for (index, value, cause) in [
        (5, 99, "record type is 99"),
        (7, 13, "subtype is 13"),
        (8, 255, "record length is"),
        (16, 33, "prefix length is 33"),
        (19, 2, "peer index is truncated"),
        (19, 0, "unexpected bytes"),
        (21, 2, "peer index is 2"),
        (30, 5, "NEXT_HOP length is 5"),
        (37, 9, "attribute value is truncated"),
    ] {
        let mut record = record.clone();
        record[index] = value;
        assert_error([encode_peer_table(), record].concat(), &[cause]);
    }
}

#[test]
fn survive_every_single_byte_change() {
    let contents = [build_table_records(), build_update_records()]
        .concat()
        .concat();
    let mut error_count = 0;
    for index in 0..contents.len() {
        for value in [0, 1, 0x7f, 0xff] {
            let mut changed = contents.clone();
            changed[index] = value;
            error_count += usize::from(read_contents(changed, Some("192.0.2.1")).is_err());
        }
    }
    assert!(
        error_count > contents.len() / 2,
        "only {error_count} changes were refused"
    );
}

#[test]
fn read_path_ids_under_plain_subtype() {
    // Also well-formed as plain NLRI: three default routes, a /1 and a /10.
    let update = encode_update(&[], &encode_path(1), &[0, 0, 0, 1, 24, 10, 0, 0]);
    assert_routes(
        encode_record(16, 4, &[&update]),
        &["10.0.0.0/24 198.51.100.1 1"],
    );
}

#[test]
fn refuse_table_without_any_next_hop() {
    let contents = [
        encode_peer_table(),
        encode_rib(4, &IPV6_NLRI, &[(0, &[], Vec::new())]),
    ];
    assert_error(
        contents.concat(),
        &["none of the file's 1 routes has a next hop"],
    );
}

#[test]
fn discard_announcements_of_ended_session() {
    let encode_file = |subtype, as_numbers: &[u8], peer: [u8; 4], old_state| {
        let state_change: [&[u8]; 5] = [
            as_numbers,
            &[0, 0, 0, 1],
            &peer,
            &LOCAL_ADDRESS,
            &[0, old_state, 0, 1],
        ];
        [
            encode_record(
                16,
                4,
                &[&encode_update(&[8, 3], &encode_path(1), &[8, 1, 8, 2])],
            ),
            encode_record(16, subtype, &state_change),
            encode_record(16, 4, &[&encode_update(&[], &encode_path(2), &[8, 2])]),
        ]
        .concat()
    };
    let expected = [
        "1.0.0.0/8 198.51.100.1 1",
        "2.0.0.0/8 198.51.100.2 2",
        "3.0.0.0/8 withdrawn",
    ];
    for (subtype, as_numbers) in [(0, &[0; 4][..]), (5, &[0; 8])] {
        assert_routes(encode_file(subtype, as_numbers, PEER, 6), &expected[1..]);
        assert_routes(encode_file(subtype, as_numbers, PEER, 5), &expected);
        assert_routes(
            encode_file(subtype, as_numbers, [192, 0, 2, 9], 6),
            &expected,
        );
    }
}

#[test]
fn use_first_of_repeated_attributes() {
    let update = encode_update(&[], &[encode_path(1), encode_path(2)].concat(), &[8, 1]);
    assert_routes(
        encode_record(16, 4, &[&update]),
        &["1.0.0.0/8 198.51.100.1 1"],
    );
}

#[test]
fn replace_route_with_announcement_without_next_hop() {
    let updates = [
        encode_update(&[], &encode_path(1), &[8, 1]),
        encode_update(
            &[],
            &[BASE_ATTRIBUTES, [0x40, 3, 4, 0, 0, 0, 0]].concat(),
            &[8, 1, 8, 2],
        ),
    ];
    let records = updates.map(|update| encode_record(16, 4, &[&update]));
    assert_routes(records.concat(), &["1.0.0.0/8 withdrawn"]);
}

#[test]
fn discard_announcements_when_next_session_starts() {
    let state_change: [&[u8]; 5] = [&[0; 4], &[0, 0, 0, 1], &PEER, &LOCAL_ADDRESS, &[0, 5, 0, 6]];
    let records = [
        encode_record(16, 4, &[&encode_update(&[], &encode_path(1), &[8, 1])]),
        encode_record(16, 0, &state_change),
        encode_record(16, 4, &[&encode_update(&[], &encode_path(2), &[8, 2])]),
    ];
    assert_routes(records.concat(), &["2.0.0.0/8 198.51.100.2 2"]);
}
