use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use super::{build_changes, build_config, build_frame};
use crate::attributes::FAMILIES;
use crate::handshake::{Parameters, open_session};
use crate::rib::Rib;

/// Sends `open` and a KEEPALIVE. Also returns the peer's end of the connection.
async fn run_handshake(open: &str, is_restart: bool) -> (anyhow::Result<Parameters>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut peer = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    peer.write_all(&[build_frame(1, open), build_frame(4, "")].concat())
        .await
        .unwrap();
    let stream = listener.accept().await.unwrap().0;
    let result = open_session(stream, &build_config(65001), is_restart).await;
    (result.map(|(_, parameters)| parameters), peer)
}

#[tokio::test]
async fn notify_peer_of_unacceptable_open() {
    for (open, subcode, expected_text) in [
        ("04 fdea 005a 0a000001 00", 2, "AS is 65002, expected 65001"),
        ("04 fde9 005a 0a000064 00", 3, "router ID 10.0.0.100"),
        ("04 fde9 0002 0a000001 00", 6, "hold time"),
    ] {
        let (result, mut peer) = run_handshake(open, true).await;
        let error = result.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        let mut received = Vec::new();
        peer.read_to_end(&mut received).await.unwrap();
        let open_length = usize::from(received[17]);
        assert_eq!(received[open_length + 18..][..3], [3, 2, subcode]);
    }
}

#[tokio::test]
async fn await_end_of_rib_only_in_graceful_restart() {
    for (capabilities, is_restart, family_count, retention_time_s) in [
        ("00", false, 0, 60),
        ("00", true, 0, 60),
        // A peer that only helps others to restart.
        ("06 0204 4002 0000", false, 0, 60),
        ("06 0204 4002 0000", true, 1, 60),
        // Restart times of 30 s and 120 s, without and with forwarding state.
        ("0a 0208 4006 001e 00010100", false, 0, 30),
        ("0a 0208 4006 0078 00010180", false, 1, 60),
    ] {
        let open = format!("04 fde9 005a 0a000001 {capabilities}");
        let parameters = run_handshake(&open, is_restart).await.0.unwrap();
        assert_eq!(
            parameters.restarting_families,
            FAMILIES[..family_count],
            "{open}"
        );
        assert_eq!(
            parameters.retention_time.as_secs(),
            retention_time_s,
            "{open}"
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
