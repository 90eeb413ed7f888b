use std::time::Duration;

use bytes::BytesMut;
use curlew_client::RouteChange;
use curlew_table::{Entry, Prefix, Record, Route, Table};
use netgauze_bgp_pkt::BgpMessage;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;
use tokio_util::codec::{Decoder, Encoder};

use crate::GatewayConfig;
use crate::claims::{Claim, ClaimLog, Claims};
use crate::codec::MessageCodec;
use crate::export::Exporter;
use crate::handshake::{Parameters, open_session};
use crate::import::{Action, select_action};
use crate::rib::{Announcement, Rib};
use crate::update::{FAMILIES, decode_changes};

/// ORIGIN, an AS_PATH of AS 65001, and the NEXT_HOP 10.0.0.1.
const ATTRIBUTES: &str = "40010100 400206 0201 0000fde9 400304 0a000001";

fn build_config(local_as: u32) -> GatewayConfig {
    GatewayConfig {
        local_as,
        router_id: [10, 0, 0, 100].into(),
        peer: "10.0.0.200:179".parse().unwrap(),
        peer_as: 65001,
        listen: None,
        source_address: None,
        import: true,
        accept_blackhole: false,
        export: true,
        grace_period: Duration::from_secs(60),
    }
}

fn parse_prefix(text: &str) -> Prefix {
    text.parse().unwrap()
}

fn build_route(next_hops: &str) -> Route {
    let next_hops: Vec<_> = next_hops
        .split(',')
        .map(|text| text.parse().unwrap())
        .collect();
    Route::new(&next_hops, 0).unwrap()
}

fn build_entry(operator_id: u32, version: u64, route: Option<Route>) -> Entry {
    Entry {
        epoch: 0,
        version,
        operator_id,
        route,
    }
}

fn build_frame(message_type: u8, body: &str) -> Vec<u8> {
    let body = hex::decode(body.replace(' ', "")).unwrap();
    let length = (19 + body.len() as u16).to_be_bytes();
    [&[0xff; 16][..], &length, &[message_type], &body].concat()
}

/// Announces 192.0.2.0/24.
fn build_update(attributes: &str) -> Vec<u8> {
    let length = attributes.replace(' ', "").len() / 2;
    build_frame(2, &format!("0000 {length:04x} {attributes} 18c00002"))
}

fn decode_frame(frame: &[u8], local_as: u32) -> Option<Vec<RouteChange>> {
    decode_with_config(frame, &build_config(local_as))
}

fn build_blackhole_config(local_as: u32) -> GatewayConfig {
    GatewayConfig {
        accept_blackhole: true,
        ..build_config(local_as)
    }
}

fn decode_with_config(frame: &[u8], config: &GatewayConfig) -> Option<Vec<RouteChange>> {
    match MessageCodec::new(config.is_internal()).decode(&mut frame.into()) {
        Ok(Some(BgpMessage::Update(update))) => Some(decode_changes(&update, config)),
        _ => None,
    }
}

#[test]
fn treat_unusable_announcement_as_withdrawal() {
    for (attributes, local_as, is_accepted) in [
        (ATTRIBUTES.to_owned(), 65000, true),
        // Malformed communities could hide BLACKHOLE (RFC 7606 section 7.8).
        (format!("{ATTRIBUTES} c00803 010203"), 65000, false),
        // Malformed large communities, and a partial Only-to-Customer attribute.
        (
            format!("{ATTRIBUTES} c02003 010203 e02304 0000fde9"),
            65000,
            true,
        ),
        // A confederation segment.
        (ATTRIBUTES.replace("0201", "0301"), 65001, true),
        (format!("{ATTRIBUTES} 800403 000001"), 65000, false),
        (ATTRIBUTES.replace("fde9", "fde8"), 65000, false),
        (format!("{ATTRIBUTES} 800904 0a000064"), 65001, false),
        (ATTRIBUTES.replace("40010100", ""), 65000, false),
        (ATTRIBUTES.replace("0a000001", "7f000001"), 65000, false),
    ] {
        let route = is_accepted.then(|| build_route("10.0.0.1"));
        assert_eq!(
            decode_frame(&build_update(&attributes), local_as),
            Some(vec![(parse_prefix("192.0.2.0/24"), route)]),
            "{attributes}"
        );
    }
}

#[test]
fn yield_only_valid_routes_from_corrupted_update() {
    let ipv6 = "800e1a 000201 10 fd000000000000000000000000000001 00 2020010db8";
    let frame = build_update(&format!("{ATTRIBUTES} {ipv6}"));
    assert_eq!(decode_frame(&frame, 65000).unwrap().len(), 2);
    for index in 0..frame.len() {
        for byte in 0..=u8::MAX {
            let mut frame = frame.clone();
            frame[index] = byte;
            for (_, route) in decode_frame(&frame, 65000).unwrap_or_default() {
                assert!(route.is_none_or(|route| route.check_next_hops().is_ok()));
            }
        }
    }
}

#[tokio::test]
async fn notify_peer_of_unacceptable_open() {
    for (open, subcode, expected_text) in [
        ("04 fdea 005a 0a000001 00", 2, "AS is 65002, expected 65001"),
        ("04 fde9 005a 0a000064 00", 3, "router ID 10.0.0.100"),
        ("04 fde9 0002 0a000001 00", 6, "hold time"),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        peer.write_all(&build_frame(1, open)).await.unwrap();
        let stream = listener.accept().await.unwrap().0;
        let error = open_session(stream, &build_config(65001), true)
            .await
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected_text), "{error}");
        let mut received = Vec::new();
        peer.read_to_end(&mut received).await.unwrap();
        let open_length = usize::from(received[17]);
        assert_eq!(received[open_length + 18..][..3], [3, 2, subcode]);
    }
}

fn build_exporter(has_extended_next_hop: bool) -> Exporter {
    Exporter::new(Parameters {
        config: build_config(65000),
        hold_time: Duration::MAX,
        families: FAMILIES.into(),
        has_four_octet_as: true,
        has_extended_next_hop,
    })
}

fn build_table(version: u64, changes: &[RouteChange]) -> Table {
    let build_record = |(prefix, route)| Record::Route(prefix, build_entry(1, version, route));
    Table::default().join_records(changes.iter().cloned().map(build_record))
}

/// Returns the changes that a peer would read from `messages`.
fn receive_changes(messages: Vec<BgpMessage>) -> Vec<RouteChange> {
    let receive_message = |message| {
        let mut frame = BytesMut::new();
        MessageCodec::new(false)
            .encode(message, &mut frame)
            .unwrap();
        assert!(frame.len() <= 4096);
        decode_with_config(&frame, &build_blackhole_config(65002)).unwrap()
    };
    messages.into_iter().flat_map(receive_message).collect()
}

fn build_changes(routes: &[(&str, &str)]) -> Vec<RouteChange> {
    let build_change = |&(prefix, next_hops): &(&str, &str)| {
        (
            parse_prefix(prefix),
            (!next_hops.is_empty()).then(|| build_route(next_hops)),
        )
    };
    routes.iter().map(build_change).collect()
}

#[test]
fn export_first_next_hop_that_session_can_carry() {
    let routes = build_changes(&[
        ("0.0.0.0/0", "fd00::1,10.0.0.1"),
        ("192.0.2.0/24", "10.0.0.200,10.0.0.1"),
        ("224.0.0.0/4", "10.0.0.2"),
        ("::/0", "10.0.0.1,fe80::1,fd00::2"),
        ("2001:db8::/32", "10.0.0.1"),
    ]);
    for (has_extended_next_hop, next_hop) in [(false, "10.0.0.1"), (true, "fd00::1")] {
        let mut exporter = build_exporter(has_extended_next_hop);
        let messages =
            exporter.build_updates(build_table(1, &routes), &mut Claims::default(), false);
        assert_eq!(messages.len(), 2);
        assert_eq!(
            receive_changes(messages),
            build_changes(&[("0.0.0.0/0", next_hop), ("::/0", "fd00::2")])
        );
    }
}

#[test]
fn export_changes_and_refreshes_without_echo() {
    let route = Some(build_route("fd00::1"));
    let routes: Vec<_> = (0..1000)
        .map(|index| {
            (
                parse_prefix(&format!("2001:db8::{index:x}/128")),
                route.clone(),
            )
        })
        .collect();
    let (mut exporter, mut claims) = (build_exporter(false), Claims::default());
    let mut export_table = |version, claims: &mut Claims, is_refresh| {
        receive_changes(exporter.build_updates(build_table(version, &routes), claims, is_refresh))
    };
    assert_eq!(export_table(1, &mut claims, false), routes);
    assert_eq!(export_table(2, &mut claims, false), []);
    claims.set_claim(routes[0].0, Claim::from_certified(route));
    assert_eq!(export_table(2, &mut claims, false), [(routes[0].0, None)]);
    assert_eq!(export_table(2, &mut claims, true), routes[1..]);
}

#[test]
fn change_foreign_route_only_for_new_announcement() {
    use Action::{Adopt, Keep, Release, Submit};
    let (first, second) = (|| build_route("10.0.0.1"), || build_route("10.0.0.2"));
    let announce = |route| Some(Announcement::Current(route));
    let stale = Some(Announcement::Stale {
        expires_at: Instant::now(),
    });
    let (unclaimed, certified) = (&Claim::default(), &Claim::from_certified(Some(first())));
    let undecided = &Claim {
        submitted: vec![Some(second())],
        ..certified.clone()
    };
    let cases = [
        (
            announce(first()),
            unclaimed,
            2,
            Some(second()),
            Submit(Some(first())),
        ),
        (
            announce(first()),
            unclaimed,
            2,
            Some(first()),
            Adopt(first()),
        ),
        (announce(first()), certified, 2, Some(second()), Keep),
        (announce(first()), certified, 1, Some(second()), Keep),
        (announce(first()), certified, 2, None, Submit(Some(first()))),
        (
            announce(first()),
            undecided,
            1,
            Some(first()),
            Submit(Some(first())),
        ),
        (
            announce(first()),
            undecided,
            1,
            Some(second()),
            Submit(Some(first())),
        ),
        (stale, certified, 2, None, Keep),
        (None, certified, 1, Some(first()), Submit(None)),
        (None, certified, 2, Some(first()), Release),
        (None, certified, 1, Some(second()), Release),
        (None, undecided, 1, None, Submit(None)),
        (None, undecided, 2, Some(second()), Keep),
    ];
    for (index, (announcement, claim, operator_id, route, expected)) in
        cases.into_iter().enumerate()
    {
        let entry = build_entry(operator_id, 1, route);
        assert_eq!(
            select_action(announcement, claim, Some(&entry), 1),
            expected,
            "case {index}"
        );
    }
}

#[test]
fn keep_expiry_of_stale_route_when_session_flaps() {
    let changes = build_changes(&[("10.1.0.0/16", "10.0.0.1"), ("10.2.0.0/16", "10.0.0.1")]);
    let first_expiry = Instant::now();
    let second_expiry = first_expiry + Duration::from_secs(5);
    let rib = Rib::new(changes.iter().map(|(prefix, _)| *prefix), first_expiry);
    rib.apply_changes(changes[1..].to_vec());
    rib.take_changed_prefixes();
    rib.mark_stale(second_expiry);
    rib.remove_stale_routes(FAMILIES[1]);
    assert_eq!(rib.remove_expired_routes(first_expiry), Some(second_expiry));
    assert_eq!(rib.take_changed_prefixes(), [changes[0].0].into());
}

#[test]
fn recover_claims_before_torn_append_and_refuse_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("imported");
    let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
    assert!(ClaimLog::open(directory.path()).is_err());
    for (prefix, route) in build_changes(&[
        ("10.1.0.0/16", "10.0.0.1"),
        ("10.2.0.0/16", "10.0.0.2"),
        ("10.1.0.0/16", ""),
        ("10.3.0.0/16", "10.0.0.3"),
    ]) {
        claims.set_claim(prefix, Claim::from_certified(route));
        log.save_changes(&mut claims).unwrap();
    }
    drop(log);
    let mut bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let claims = ClaimLog::open(directory.path()).unwrap().1;
    assert_eq!(
        Vec::from_iter(claims.iter_prefixes()),
        [parse_prefix("10.2.0.0/16")]
    );
    bytes[80] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let error = ClaimLog::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("invalid checksum"), "{error}");
}

#[test]
fn export_discard_routes_and_next_hop_of_highest_weight() {
    let next_hops = [1, 2, 3].map(|byte| [10, 0, 0, byte].into());
    let mut routes = [
        (
            "192.0.2.0/24",
            Route::new_weighted(&next_hops, &[1, 3], 0).unwrap(),
        ),
        ("198.51.100.1/32", Route::new_discard(5)),
        ("2001:db8::/32", Route::new_discard(0)),
    ]
    .map(|(prefix, route)| (parse_prefix(prefix), Some(route)));
    let messages =
        build_exporter(false).build_updates(build_table(1, &routes), &mut Claims::default(), false);
    routes[0].1 = Some(build_route("10.0.0.2"));
    assert_eq!(receive_changes(messages), routes);
}

#[test]
fn import_blackhole_community_as_discard_route_only_on_request() {
    let frame = build_update(&format!("{ATTRIBUTES} c00804 ffff029a"));
    for (config, expected_route) in [
        (build_config(65000), build_route("10.0.0.1")),
        (build_blackhole_config(65000), Route::new_discard(0)),
    ] {
        assert_eq!(
            decode_with_config(&frame, &config),
            Some(vec![(parse_prefix("192.0.2.0/24"), Some(expected_route))])
        );
    }
}
