//! The memory that a node spends on the request streams of one client.

use std::collections::BTreeMap;

use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_rpc::proto::{SubmitRequest, SubmitStreamRequest, TaggedBytes};
use curlew_table::Prefix;
use futures::{Stream, StreamExt, stream};
use tokio::runtime::Runtime;

use crate::support::{TestCluster, wait_until};

/// Reads `field` of node 0's `/proc/PID/status`.
fn read_memory_mib(cluster: &TestCluster, field: &str) -> u64 {
    let status = cluster.run_json("testnet status --directory net", 0);
    let text = cluster.read_file(&format!("/proc/{}/status", status["nodes"][0]["pid"]));
    let fields = BTreeMap::from_iter(text.lines().filter_map(|line| line.split_once(':')));
    let size_kib: u64 = fields[field].trim_end_matches("kB").trim().parse().unwrap();
    size_kib >> 10
}

/// Returns one message with `copy_count` copies of `request`, in a stream that never ends.
fn build_messages(
    request: &[u8],
    copy_count: u64,
) -> impl Stream<Item = SubmitStreamRequest> + use<> {
    let requests = Vec::from_iter((0..copy_count).map(|tag| TaggedBytes {
        tag,
        bytes: request.to_vec().into(),
        ..Default::default()
    }));
    stream::iter([SubmitStreamRequest { requests }]).chain(stream::pending())
}

#[test]
fn free_buffers_of_idle_request_streams() {
    let (cluster, runtime) = (TestCluster::start("--nodes 4"), Runtime::new().unwrap());
    let initial_mib = read_memory_mib(&cluster, "VmRSS");
    let _streams = runtime.block_on(async {
        let channel = cluster.open_client().get_connector().connect_node(0);
        let (mut updates, mut streams) = (UpdatesClient::new(channel.unwrap()), Vec::new());
        for _ in 0..120 {
            let call = updates.submit_stream(build_messages(&vec![0xff; 1_600_000], 1));
            let mut responses = call.await.unwrap().into_inner();
            while (responses.message().await.unwrap().unwrap().refusals).is_empty() {}
            streams.push(responses);
        }
        streams
    });
    wait_until("a growth of less than 100 MiB", || {
        (read_memory_mib(&cluster, "VmRSS") < initial_mib + 100).then_some(())
    });
}

#[test]
fn bound_unread_proofs_of_repeated_request() {
    let (cluster, runtime) = (TestCluster::start("--nodes 4"), Runtime::new().unwrap());
    let _context = runtime.enter();
    let client = cluster.open_client();
    let key = cluster.load_config().load_operator_key().unwrap();
    let changes = Vec::from_iter((0..10_000_u16).map(|index| {
        let [high, low] = index.to_be_bytes();
        (Prefix::new([10, high, low, 0].into(), 24).unwrap(), None)
    }));
    let request = client.sign_changes(&key, &changes).unwrap();
    let [updates, mut stalled_updates] =
        [(); 2].map(|()| UpdatesClient::new(client.get_connector().connect_node(0).unwrap()));
    let submit_request = || {
        runtime.block_on(updates.clone().submit(SubmitRequest {
            request: request.get_bytes().to_vec().into(),
            ..Default::default()
        }))
    };
    wait_until("the receipt", || submit_request().ok());
    let (initial_mib, mut streams) = (read_memory_mib(&cluster, "VmHWM"), Vec::new());
    for _ in 0..50 {
        let messages = build_messages(request.get_bytes(), 30);
        streams.push(runtime.block_on(stalled_updates.submit_stream(messages)));
        // This answer follows the stream's proofs.
        submit_request().ok();
    }
    let growth_mib = read_memory_mib(&cluster, "VmHWM") - initial_mib;
    assert!(growth_mib < 250, "growth_mib is {growth_mib}");
    drop(streams);
    wait_until("the receipt", || submit_request().ok());
}
