//! The client against mock nodes that refuse, lie or stay silent.

mod earlier_epochs;
mod epoch_starts;
mod fresh;
mod mock;
mod slow_link;
mod writer;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use curlew_client::{Client, Commit, Error, MAX_SUBMISSION_COUNT, Result};
use curlew_rpc::tls::ClientAuthority;
use curlew_table::{Prefix, Route};
use curlew_types::{OperatorKey, Outcome};
use futures::future::join_all;
use mock::{Behavior, MockCluster};
use tonic::Code;

/// f = 5 nodes, which include the client's whole region.
const FAULTY_NODES: [usize; 5] = [0, 8, 1, 2, 3];
const TIMEOUT: Duration = Duration::from_secs(60);

fn get_prefix() -> Prefix {
    "10.0.0.0/8".parse().unwrap()
}

async fn submit_route(client: &Client, key: &OperatorKey, metric: u32) -> Result<Commit> {
    let route = Route::new(&["192.0.2.1".parse().unwrap()], metric).unwrap();
    client
        .submit_request(client.sign_changes(key, &[(get_prefix(), Some(route))])?)
        .await
}

async fn check_faulty_nodes(nodes: &[usize], behavior: Behavior) {
    let mock = MockCluster::start().await;
    mock.set_behavior(nodes.iter().copied(), behavior);
    let commit = submit_route(&mock.open_client(), &mock.generated.operator_keys[0], 7)
        .await
        .unwrap();
    assert_eq!(
        commit
            .receipt
            .verify(&mock.generated.cluster)
            .unwrap()
            .outcomes,
        [Outcome::Applied]
    );

    let read = mock.open_client().read_prefix(get_prefix()).await.unwrap();
    assert_eq!(
        read.value.unwrap().route.unwrap().get_metric(),
        7,
        "{behavior:?}"
    );
    let read = mock
        .open_client()
        .lookup_address("10.1.2.3".parse().unwrap())
        .await
        .unwrap();
    assert_eq!(read.value.unwrap().0, get_prefix(), "{behavior:?}");
    assert_eq!(read.certificate.get_height().term, 1, "{behavior:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn succeed_despite_faulty_region() {
    let refusals = [
        Code::PermissionDenied,
        Code::Unavailable,
        Code::InvalidArgument,
        Code::Internal,
        Code::ResourceExhausted,
        Code::DeadlineExceeded,
    ]
    .map(|code| [Behavior::Refuse(code), Behavior::RefuseStream(code)]);
    let lies = [
        Behavior::Silent,
        Behavior::Stale,
        Behavior::ForgedCertificate,
        Behavior::WrongProof,
    ];
    for behavior in refusals.into_iter().flatten().chain(lies) {
        check_faulty_nodes(&FAULTY_NODES, behavior).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_working_ingress_and_avoid_failing_one() {
    for behavior in [
        Behavior::Honest,
        Behavior::Silent,
        Behavior::Refuse(Code::ResourceExhausted),
    ] {
        let mock = MockCluster::start().await;
        let client = mock.open_client();
        submit_route(&client, &mock.generated.operator_keys[0], 0)
            .await
            .unwrap();
        let (ingress, ..) = std::mem::take(&mut *mock.submissions.lock())[0];
        assert!(matches!(ingress, 0 | 8), "{ingress}");
        mock.set_behavior([usize::from(ingress)], behavior);
        for metric in 0..100 {
            submit_route(&client, &mock.generated.operator_keys[0], metric)
                .await
                .unwrap();
        }
        let submissions = mock.submissions.lock().clone();
        let count_submissions = |index| {
            submissions
                .iter()
                .filter(|(node, ..)| *node == index)
                .count()
        };
        if behavior == Behavior::Honest {
            assert!(
                count_submissions(0) + count_submissions(8) > 80,
                "{submissions:?}"
            );
        } else {
            assert!(
                count_submissions(ingress) < 20 && count_submissions(8 - ingress) > 80,
                "{behavior:?}: {submissions:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_unavailable_after_trying_all_regions() {
    let mock = MockCluster::start().await;
    mock.set_behavior(0..16, Behavior::Refuse(Code::Unavailable));
    let (client, key) = (mock.open_client(), &mock.generated.operator_keys[0]);
    let request = client.sign_changes(key, &[(get_prefix(), None)]).unwrap();
    let started_at = Instant::now();
    let error = (client
        .submit_request_until(request, (started_at + TIMEOUT).into())
        .await)
        .unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(message) if message.contains("mock [2J refusal")),
        "{error}"
    );
    let submissions = mock.submissions.lock();
    assert!(matches!(submissions[0], (0 | 8, _)));
    let regions: HashSet<_> = submissions.iter().map(|(node, _)| node % 8).collect();
    assert_eq!(regions.len(), 8, "{submissions:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn share_streams_among_clients_of_one_connector() {
    let mock = MockCluster::start().await;
    let connector = mock.build_connector(&mock.credential);
    let [first, second, separate] = [
        connector.clone(),
        connector.clone(),
        connector.with_own_streams(),
    ]
    .map(|connector| mock.open_client_with(connector));
    submit_route(&first, &mock.generated.operator_keys[0], 0)
        .await
        .unwrap();
    drop(first);
    assert!(second.get_submit_counts().opened_stream_count > 0);
    assert_eq!(separate.get_submit_counts().opened_stream_count, 0);
    submit_route(&second, &mock.generated.operator_keys[0], 1)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_streams_across_epoch_change() {
    let mock = MockCluster::start().await;
    let (client, key) = (mock.open_client(), &mock.generated.operator_keys[0]);
    while client.get_submit_counts().opened_stream_count < 9 {
        submit_route(&client, key, 0).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    mock.change_epoch(false);
    for metric in 1..20 {
        let commit = submit_route(&client, key, metric).await.unwrap();
        assert_eq!(commit.certificate.get_height().epoch, 2);
    }
    assert_eq!(client.get_cluster().get_epoch(), 2);
    assert_eq!(client.get_submit_counts().opened_stream_count, 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_through_any_single_available_region() {
    for region in 0..8 {
        let mock = MockCluster::start().await;
        let others = (0..16).filter(|node| node % 8 != region);
        mock.set_behavior(others, Behavior::Refuse(Code::Unavailable));
        let result = submit_route(&mock.open_client(), &mock.generated.operator_keys[0], 0).await;
        assert_eq!(usize::from(result.unwrap().node) % 8, region);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gather_concurrent_changes_and_fail_invalid_call_alone() {
    let mock = MockCluster::start().await;
    let client = mock.open_client();
    let writer = client.open_batch_writer(mock.generated.operator_keys[0].clone());
    let submit_metric = |metric| {
        let route = Route::new(&["192.0.2.1".parse().unwrap()], metric).unwrap();
        let own_prefix = format!("11.{metric}.0.0/16").parse().unwrap();
        let changes = vec![
            (own_prefix, Some(route.clone())),
            (get_prefix(), Some(route)),
        ];
        writer.submit_changes(if metric == 9 { Vec::new() } else { changes })
    };
    let mut request_ids = HashSet::new();
    for (metric, result) in (0..).zip(join_all((0..30).map(submit_metric)).await) {
        if metric == 9 {
            assert!(matches!(*result.unwrap_err(), Error::InvalidRequest(_)));
            continue;
        }
        let part = result.unwrap();
        let request = &part.commit.receipts[0].request;
        let update = request.iter_updates().nth(part.update_range.start).unwrap();
        assert_eq!(update.route.unwrap().get_metric(), metric);
        assert!(matches!(part.get_outcomes(), [Outcome::Applied, _]));
        request_ids.insert(request.get_id());
    }
    assert!(request_ids.len() < 10, "{request_ids:?}");
    let entry = client
        .read_prefix(get_prefix())
        .await
        .unwrap()
        .value
        .unwrap();
    assert_eq!(entry.route.unwrap().get_metric(), 29);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_submissions_past_the_limit() {
    let mock = MockCluster::start().await;
    mock.set_behavior(0..16, Behavior::Silent);
    let (client, key) = (mock.open_client(), &mock.generated.operator_keys[0]);
    let request = client.sign_changes(key, &[(get_prefix(), None)]).unwrap();
    let deadline = (Instant::now() + TIMEOUT).into();
    let mut running = Vec::new();
    for _ in 0..MAX_SUBMISSION_COUNT.get() {
        let mut submission = Box::pin(client.submit_request_until(request.clone(), deadline));
        assert!(futures::poll!(&mut submission).is_pending());
        running.push(submission);
    }
    let error = client.submit_request(request.clone()).await.unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(message) if message.contains("131072 submissions")),
        "{error}"
    );
    running.pop();
    assert!(futures::poll!(Box::pin(client.submit_request_until(request, deadline))).is_pending());
}

#[tokio::test(flavor = "multi_thread")]
async fn report_true_refusals() {
    let mock = MockCluster::start().await;
    let unknown_key = OperatorKey::generate(0, &mut rand::rng());
    let result = submit_route(&mock.open_client(), &unknown_key, 0).await;
    assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");
    assert_eq!(mock.submissions.lock().len(), 1);

    let foreign = ClientAuthority::generate()
        .unwrap()
        .issue_credential("foreign")
        .unwrap();
    let result = mock
        .open_client_with(mock.build_connector(&foreign))
        .read_prefix(get_prefix())
        .await;
    assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}");

    mock.set_behavior(0..16, Behavior::Refuse(Code::FailedPrecondition));
    let result = submit_route(&mock.open_client(), &mock.generated.operator_keys[0], 0).await;
    assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn never_read_backward_after_restart() {
    let mock = MockCluster::start().await;
    let read_sequence = async || {
        mock.open_client()
            .read_prefix(get_prefix())
            .await
            .map(|read| read.certificate.get_height().sequence)
    };

    // An isolated region serves its last view.
    mock.set_behavior(0..16, Behavior::Silent);
    mock.set_behavior([0, 8], Behavior::Stale);
    assert_eq!(read_sequence().await.unwrap(), 0);

    // A fresher view is preferred once one is reachable.
    mock.set_behavior((1..16).filter(|&node| node != 8), Behavior::Honest);
    assert_eq!(read_sequence().await.unwrap(), 1);

    mock.set_behavior(0..15, Behavior::Stale);
    assert_eq!(read_sequence().await.unwrap(), 1);
    mock.set_behavior([15], Behavior::Stale);
    let result = read_sequence().await;
    assert!(matches!(result, Err(Error::Behind { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_receipt_below_height_that_no_node_serves() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let record = curlew_storage::height_file::HeightRecord {
        height: curlew_types::Height::new(1, 2, 0),
        is_complete: true,
    };
    let cluster_id = mock.generated.cluster.get_file().cluster_id;
    std::fs::write(
        directory.path().join(format!("{cluster_id}.height")),
        record.encode(),
    )
    .unwrap();
    let client = Client::new(mock.build_connector(&mock.credential), directory.path()).unwrap();
    let result = submit_route(&client, &mock.generated.operator_keys[0], 1).await;
    assert!(
        matches!(&result, Err(Error::Unavailable(cause)) if cause.contains("old disks")),
        "{result:?}"
    );
}
