//! The epoch of a change that was issued before its writer learned of an epoch change.

use std::time::{Duration, Instant};

use curlew_client::{Error, PlannedChange, Result, VersionPolicy, Write, Writer};
use tonic::Code;

use crate::mock::{Behavior, MockCluster};
use crate::{FAULTY_NODES, get_prefix};

/// Exceeds the delay of any answer, by which a node's report of the start is late.
const MARGIN: Duration = Duration::from_secs(10);

/// Issues a change, and lets its writer learn epoch 2 from the faulty nodes of its region.
async fn issue_before_learning(
    collects_tombstones: bool,
    honest_start: Instant,
    faulty_start: Instant,
) -> (std::sync::Arc<MockCluster>, Writer, Write) {
    let mock = MockCluster::start().await;
    let key = mock.generated.operator_keys[0].clone();
    let writer = Writer::open(mock.open_client(), key).unwrap();
    mock.change_epoch(collects_tombstones);
    mock.set_epoch_start(0..16, honest_start);
    mock.set_epoch_start(FAULTY_NODES, faulty_start);
    let change = PlannedChange::new(get_prefix(), None, None);
    writer.synchronize(change.issued_at).await.unwrap();
    let write = Write::new(vec![change], VersionPolicy::Timestamp);
    (mock, writer, write)
}

/// Returns the epoch of the first request of `write`.
async fn submit_write(writer: &Writer, write: &mut Write) -> Result<u64> {
    let commit = writer.submit_write(write, None).await?;
    Ok(commit.receipts[0].request.get_epoch())
}

/// A node with a start in the future reports the age 0.
fn build_starts() -> (Instant, Instant) {
    (Instant::now() - MARGIN, Instant::now() + 100 * MARGIN)
}

#[tokio::test(flavor = "multi_thread")]
async fn expire_no_change_for_false_age_of_f_nodes() {
    let (early, late) = build_starts();
    let (_mock, writer, mut write) = issue_before_learning(true, early, late).await;
    assert_eq!(submit_write(&writer, &mut write).await.unwrap(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn take_no_later_epoch_for_false_age_of_f_nodes() {
    let (early, late) = build_starts();
    let (_mock, writer, mut write) = issue_before_learning(true, late, early).await;
    let result = submit_write(&writer, &mut write).await;
    assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
    let (_mock, writer, mut write) = issue_before_learning(false, late, early).await;
    assert_eq!(submit_write(&writer, &mut write).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn report_unavailable_while_only_f_nodes_state_age_of_collection() {
    let (early, _) = build_starts();
    let (mock, writer, mut write) = issue_before_learning(true, early, early).await;
    mock.set_behavior(0..16, Behavior::Refuse(Code::Unavailable));
    mock.set_behavior(FAULTY_NODES, Behavior::Honest);
    let result = submit_write(&writer, &mut write).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    mock.set_behavior(0..16, Behavior::Honest);
    assert_eq!(submit_write(&writer, &mut write).await.unwrap(), 2);
}

/// Returns the epochs of the receipts of a withdrawal that is signed for epoch 1, after a collection.
async fn withdraw_across_collection(epoch_start: Instant) -> Vec<u64> {
    let mock = MockCluster::start().await;
    let key = mock.generated.operator_keys[0].clone();
    let writer = Writer::open(mock.open_client(), key).unwrap();
    let change = PlannedChange::new(get_prefix(), None, None);
    writer.synchronize(change.issued_at).await.unwrap();
    mock.change_epoch(true);
    mock.set_epoch_start(0..16, epoch_start);
    let mut write = Write::new(vec![change], VersionPolicy::Timestamp);
    let receipts = writer
        .submit_write(&mut write, None)
        .await
        .unwrap()
        .receipts;
    Vec::from_iter(receipts.iter().map(|receipt| receipt.request.get_epoch()))
}

#[tokio::test(flavor = "multi_thread")]
async fn renew_expired_withdrawal_of_absent_prefix_if_issued_after_collection() {
    let (early, late) = build_starts();
    assert_eq!(withdraw_across_collection(early).await, [2]);
    assert!(withdraw_across_collection(late).await.is_empty());
}
