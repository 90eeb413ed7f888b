//! Files with several table dumps, and dumps with several paths of one peer.

use super::*;
use curlew_test_samples::*;

const IPV6_ROUTE: &str = "2001:db8::/32 2001:db8::1 0";

/// The record of `octet`.0.0.0/8 via 198.51.100.`host`.
fn encode_ipv4_rib(peer_index: u8, octet: u8, host: u8) -> Vec<u8> {
    encode_rib(2, &[8, octet], &[(peer_index, &[], encode_path(host))])
}

fn encode_ipv6_rib() -> Vec<u8> {
    let mp_reach = encode_attribute(14, &[&[16], &encode_ipv6("2001:db8::1")]);
    encode_rib(4, &IPV6_NLRI, &[(0, &[], mp_reach)])
}

fn encode_dump(records: &[Vec<u8>]) -> Vec<u8> {
    [encode_peer_table(), records.concat()].concat()
}

fn read_first_peer(dumps: &[&[u8]]) -> Vec<String> {
    format_routes(&read_contents(dumps.concat(), Some("192.0.2.1")).unwrap())
}

#[test]
fn keep_only_last_dump() {
    let first = encode_dump(&[
        encode_ipv4_rib(0, 1, 1),
        encode_ipv4_rib(0, 2, 1),
        encode_ipv6_rib(),
    ]);
    let update = encode_record(16, 4, &[&encode_update(&[], &encode_path(3), &[8, 3])]);
    let last = encode_dump(&[encode_ipv4_rib(0, 1, 2)]);
    let expected = ["1.0.0.0/8 198.51.100.2 2", "3.0.0.0/8 198.51.100.3 3"];
    assert_eq!(read_first_peer(&[&first, &update, &last]), expected[..1]);
    assert_eq!(read_first_peer(&[&first, &last, &update]), expected);
    for records in [&[][..], &[encode_ipv4_rib(1, 1, 2)]] {
        assert_eq!(read_first_peer(&[&first, &encode_dump(records)]), [""; 0]);
    }
}

#[test]
fn keep_last_dump_of_each_family() {
    let [first, last] = [1, 2].map(|octet| encode_dump(&[encode_ipv4_rib(0, octet, 1)]));
    assert_eq!(
        read_first_peer(&[&first, &encode_dump(&[encode_ipv6_rib()]), &last]),
        ["2.0.0.0/8 198.51.100.1 1", IPV6_ROUTE]
    );
}

#[test]
fn refuse_peer_in_two_tables() {
    let encode_file = |peer_index| {
        let mut other_table = encode_dump(&[encode_ipv4_rib(peer_index, 2, 2)]);
        // The first byte of the collector identifier.
        other_table[12] = 9;
        [encode_dump(&[encode_ipv4_rib(0, 1, 1)]), other_table].concat()
    };
    assert_error(encode_file(0), &["two tables", "9.0.0.0"]);
    assert_eq!(
        read_first_peer(&[&encode_file(1)]),
        ["1.0.0.0/8 198.51.100.1 1"]
    );
}

fn format_entry(timestamp: u32, octet: u8, host: u8) -> String {
    format!(
        "TABLE_DUMP2|{timestamp}|B|192.0.2.1|1|{octet}.0.0.0/8|1|IGP|198.51.100.{host}|0|{host}||\n"
    )
}

#[test]
fn refuse_second_dump_without_marked_start() {
    let records = [1, 2, 1].map(|octet| {
        let attributes = encode_section(&encode_path(1));
        encode_record(
            12,
            1,
            &[
                &[0; 4],
                &[octet, 0, 0, 0, 8],
                &[0; 5],
                &PEER,
                &[0; 2],
                &attributes,
            ],
        )
    });
    assert_error(records.concat(), &["record 3", "several table dumps"]);
    let lines = [1, 2, 1].map(|octet| format_entry(1, octet, 1));
    assert_error(lines.concat(), &["line 3", "several table dumps"]);
    let lines = [1, 301].map(|timestamp| format_entry(timestamp, 1, 1));
    assert_error(lines.concat(), &["line 2", "several table dumps"]);
}

#[test]
fn keep_primary_among_entries_without_path_ids() {
    let expected = ["1.0.0.0/8 198.51.100.1|198.51.100.2 1"];
    let entries = [1, 2].map(|host| (0, &[][..], encode_path(host)));
    assert_routes(encode_dump(&[encode_rib(2, &[8, 1], &entries)]), &expected);
    assert_routes(
        [1, 2].map(|host| format_entry(1, 1, host)).concat(),
        &expected,
    );
}
