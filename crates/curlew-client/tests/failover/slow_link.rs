//! A client behind a link that needs longer for one message than any timeout allows.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use curlew_client::{Client, Connector, Pipeline, PlannedChange, VersionPolicy, Writer};
use curlew_table::{Prefix, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};

use crate::mock::MockCluster;

/// One direction of the link, which all connections share.
struct Link {
    /// `None` for no limit.
    bytes_per_second: Option<u32>,
    turn: tokio::sync::Mutex<()>,
    byte_count: AtomicUsize,
}

impl Link {
    async fn copy_bytes(
        self: Arc<Self>,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> Option<()> {
        let mut buffer = [0; 4096];
        loop {
            let length = from
                .read(&mut buffer)
                .await
                .ok()
                .filter(|length| *length > 0)?;
            self.byte_count.fetch_add(length, Ordering::Relaxed);
            if let Some(rate) = self.bytes_per_second {
                let _turn = self.turn.lock().await;
                tokio::time::sleep(Duration::from_secs(length as u64) / rate).await;
            }
            to.write_all(&buffer[..length]).await.ok()?;
        }
    }
}

fn start_proxy(target: SocketAddr, links: [Arc<Link>; 2]) -> SocketAddr {
    let socket = TcpSocket::new_v4().unwrap();
    // A large buffer would accept a whole request at once, which no slow link does.
    socket.set_recv_buffer_size(8192).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(16).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (from_client, to_client) = client.into_split();
            let (from_node, to_node) = TcpStream::connect(target).await.unwrap().into_split();
            tokio::spawn(Arc::clone(&links[0]).copy_bytes(from_client, to_node));
            tokio::spawn(Arc::clone(&links[1]).copy_bytes(from_node, to_client));
        }
    });
    address
}

/// `rates` and the result's links are the uplink and the downlink.
fn open_client(mock: &MockCluster, rates: [Option<u32>; 2]) -> (Client, [Arc<Link>; 2]) {
    let links = rates.map(|bytes_per_second| {
        Arc::new(Link {
            bytes_per_second,
            turn: Default::default(),
            byte_count: 0.into(),
        })
    });
    let cluster = Arc::new(mock.generated.cluster.clone());
    let nodes = cluster.get_file().nodes.iter();
    let addresses = nodes
        .map(|node| start_proxy(node.api_address, links.clone()))
        .collect();
    let connector = Connector::new(cluster, mock.credential.clone(), Some(addresses)).unwrap();
    (mock.open_client_with(connector), links)
}

fn build_changes(range: std::ops::Range<u32>) -> Vec<(Prefix, Option<Route>)> {
    let build_change = |index: u32| {
        let next_hop = format!("2001:db8:ffff::{index:x}").parse().unwrap();
        let prefix = format!("2001:db8:{index:x}:{:x}::/64", index * 7919 % 65_536);
        (
            prefix.parse().unwrap(),
            Some(Route::new(&[next_hop], index).unwrap()),
        )
    };
    range.map(build_change).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_pipeline_over_slow_uplink() {
    let mock = MockCluster::start().await;
    let (client, [uplink, _]) = open_client(&mock, [Some(64_000), None]);
    let key = &mock.generated.operator_keys[0];
    let batches =
        Vec::from_iter((0..4).map(|index| build_changes(index * 4000..(index + 1) * 4000)));
    let request_bytes = client
        .sign_changes(key, &batches[0])
        .unwrap()
        .get_bytes()
        .len();
    assert!(4 * request_bytes > 64_000 * 7, "{request_bytes}");
    let mut pipeline = Pipeline::new(Writer::open(client, key.clone()).unwrap());
    for batch in batches {
        let changes =
            (batch.into_iter()).map(|(prefix, route)| PlannedChange::new(prefix, route, None));
        pipeline.push_batch(&Vec::from_iter(changes), VersionPolicy::Timestamp, ());
    }
    for _ in 0..4 {
        pipeline.receive_result().await.unwrap().1.unwrap();
    }
    // A request that arrives after its `deadline_unix_us` is sent a second time.
    let byte_count = uplink.byte_count.load(Ordering::Relaxed);
    assert!(
        byte_count < 12 * request_bytes,
        "{byte_count} of {request_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn receive_large_receipt_and_read_over_slow_downlink() {
    let mock = MockCluster::start().await;
    let (client, [_, downlink]) = open_client(&mock, [None, Some(64_000)]);
    let changes = build_changes(0..6000);
    let request = client.sign_changes(&mock.generated.operator_keys[0], &changes);
    let commit = client.submit_request(request.unwrap()).await.unwrap();
    let proof_bytes = curlew_types::encode_borsh(&commit.receipt.proof).len();
    assert!(proof_bytes > 64_000 * 4, "{proof_bytes}");

    let prefixes = Vec::from_iter(changes.iter().map(|(prefix, _)| *prefix));
    let entries = client.read_prefixes(&prefixes).await.unwrap().value;
    assert!(
        entries
            .into_iter()
            .map(|entry| entry.unwrap().route)
            .eq(changes.into_iter().map(|(_, route)| route))
    );
    let byte_count = downlink.byte_count.load(Ordering::Relaxed);
    assert!(
        byte_count < 6 * proof_bytes,
        "{byte_count} of {proof_bytes}"
    );
}
