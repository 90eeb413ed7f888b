//! The time and the records of a `Writer`.

use std::time::Duration;

use curlew_client::{
    Client, Error, Pipeline, PlannedChange, Result, VersionPolicy, VersionTag, Write, Writer,
    get_unix_time_us,
};
use curlew_table::{Entry, Route};
use curlew_types::Outcome;
use futures::FutureExt;
use tokio::time::Instant;

use crate::mock::{Behavior, MockCluster};
use crate::{FAULTY_NODES, get_prefix};

const HOUR_US: i64 = 3_600_000_000;
const LOWEST: VersionPolicy = VersionPolicy::Lowest { epoch: 1 };

fn open_writer(mock: &MockCluster) -> Writer {
    Writer::open(mock.open_client(), mock.generated.operator_keys[0].clone()).unwrap()
}

fn build_withdrawal() -> PlannedChange {
    PlannedChange::new(get_prefix(), None, None)
}

fn build_tombstone(epoch: u64, version: u64) -> Option<Entry> {
    Some(Entry {
        epoch,
        version,
        operator_id: 0,
        route: None,
    })
}

/// Returns the version that `change` is committed with.
async fn submit_change(writer: &Writer, change: PlannedChange) -> Result<u64> {
    submit_with_policy(writer, change, VersionPolicy::Timestamp).await
}

async fn submit_with_policy(
    writer: &Writer,
    change: PlannedChange,
    policy: VersionPolicy,
) -> Result<u64> {
    let mut write = Write::new(vec![change], policy);
    let receipts = writer.submit_write(&mut write, None).await?.receipts;
    let mut updates = receipts.last().unwrap().request.iter_updates();
    Ok(updates.next().unwrap().version)
}

/// Returns a new version minus the local time, in whole minutes.
async fn measure_version_lead(mock: &MockCluster) -> Result<i64> {
    let local_us = get_unix_time_us();
    let version = submit_change(&open_writer(mock), build_withdrawal()).await?;
    Ok(((version as f64 - local_us as f64) / 60e6).round() as i64)
}

#[tokio::test(flavor = "multi_thread")]
async fn take_no_time_from_stale_certificate() {
    let mock = MockCluster::start().await;
    let (writer, started_us, change) = (open_writer(&mock), get_unix_time_us(), build_withdrawal());
    mock.set_behavior(0..16, Behavior::Stale);
    writer.synchronize(change.issued_at).await.unwrap();
    mock.set_behavior(0..16, Behavior::Honest);
    let version = submit_change(&writer, change).await.unwrap();
    assert!(
        version.abs_diff(started_us) < 1_000_000,
        "{version} at {started_us}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn take_time_from_quorum_that_contradicts_clock() {
    for (honest_hours, faulty_hours) in [(0, 9), (0, -9), (1, -9), (-1, 9)] {
        let mock = MockCluster::start().await;
        mock.set_clock_offset(0..16, honest_hours * HOUR_US);
        mock.set_clock_offset(FAULTY_NODES, faulty_hours * HOUR_US);
        assert_eq!(
            measure_version_lead(&mock).await.unwrap(),
            honest_hours * 60
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_nothing_with_contradicted_clock_and_no_quorum() {
    let mock = MockCluster::start().await;
    mock.set_clock_offset(0..16, -HOUR_US);
    mock.set_behavior(10..16, Behavior::Refuse(tonic::Code::Unavailable));
    let error = measure_version_lead(&mock).await.unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(reason) if reason.contains("quorum of 11")),
        "{error}"
    );
    assert_eq!(*mock.submissions.lock(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_write_after_step_of_all_clocks() {
    for offset_us in [HOUR_US, -HOUR_US] {
        let mock = MockCluster::start().await;
        let (writer, change) = (open_writer(&mock), build_withdrawal());
        writer.synchronize(change.issued_at).await.unwrap();
        mock.set_clock_offset(0..16, offset_us);
        submit_change(&writer, change).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the earlier write outranks the later one")]
async fn supersede_undecided_write_across_step_of_all_clocks() {
    let (mock, state_directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let earlier_writer = open_writer(&mock);
    let mut earlier_write = Write::new(vec![build_withdrawal()], VersionPolicy::Timestamp);
    earlier_writer.synchronize(Instant::now()).await.unwrap();
    mock.set_behavior(0..16, Behavior::Refuse(tonic::Code::Unavailable));
    (earlier_writer.submit_write(&mut earlier_write, None).await).unwrap_err();
    mock.set_behavior(0..16, Behavior::Honest);
    mock.set_clock_offset(0..16, -HOUR_US);
    tokio::time::sleep(Duration::from_secs(2)).await;

    let connector = mock.build_connector(&mock.credential);
    let client = Client::new(connector, state_directory.path()).unwrap();
    let later_writer = Writer::open(client, mock.generated.operator_keys[0].clone()).unwrap();
    submit_change(&later_writer, build_withdrawal())
        .await
        .unwrap();
    let commit = earlier_writer.submit_write(&mut earlier_write, None).await;
    assert_eq!(
        commit.unwrap().outcomes,
        [Outcome::Superseded],
        "the earlier write outranks the later one"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the earlier write has the higher version")]
async fn keep_order_after_missed_forward_step_of_all_clocks() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock);
    writer.synchronize(Instant::now()).await.unwrap();
    mock.set_clock_offset(0..16, HOUR_US);
    let mut change = build_withdrawal();
    tokio::time::sleep(Duration::from_secs(2)).await;
    // Another writer issues its change now, by the nodes' new time.
    let later_version = (get_unix_time_us() + HOUR_US as u64) / 1000 * 1000;
    tokio::time::sleep(Duration::from_secs(1)).await;
    (change.current, change.read_at) = (build_tombstone(1, later_version), Instant::now());
    let version = submit_change(&writer, change).await.unwrap();
    assert!(
        version < later_version,
        "the earlier write has the higher version"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn use_time_of_issue_as_version() {
    let mock = MockCluster::start().await;
    let mut change = build_withdrawal();
    change.issued_at -= Duration::from_secs(5);
    let issued_us = get_unix_time_us() - 5_000_000;
    let version = submit_change(&open_writer(&mock), change).await.unwrap();
    assert!(
        version.abs_diff(issued_us) < 1_000_000,
        "{version} at {issued_us}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_record_of_failed_write_until_it_is_outranked() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock);
    let (change, refusal) = (
        build_withdrawal(),
        Behavior::Refuse(tonic::Code::Unavailable),
    );
    writer.synchronize(change.issued_at).await.unwrap();
    for (behavior, expected) in [(refusal, vec![get_prefix()]), (Behavior::Honest, vec![])] {
        mock.set_behavior(0..16, behavior);
        submit_change(&writer, change.clone()).await.ok();
        assert_eq!(
            open_writer(&mock).find_undecided_prefixes(&Default::default()),
            expected
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outrank_request_that_another_process_records_after_start() {
    let mock = MockCluster::start().await;
    let (running, other) = (open_writer(&mock), open_writer(&mock));
    let mut change = build_withdrawal();
    change.current = build_tombstone(1, get_unix_time_us() + HOUR_US as u64);
    other.synchronize(change.issued_at).await.unwrap();
    mock.set_behavior(0..16, Behavior::Refuse(tonic::Code::Unavailable));
    submit_change(&other, change).await.unwrap_err();
    mock.set_behavior(0..16, Behavior::Honest);
    let (_, undecided) = other.find_undecided_entries(&Default::default()).remove(0);
    assert!(submit_change(&running, build_withdrawal()).await.unwrap() > undecided.version);
}

#[tokio::test(flavor = "multi_thread")]
async fn outrank_no_later_write_that_a_slow_read_returns() {
    let mock = MockCluster::start().await;
    let later_version = get_unix_time_us() - 60_000_000;
    let mut change = PlannedChange::new(get_prefix(), None, build_tombstone(1, later_version));
    change.issued_at -= Duration::from_secs(120);
    assert!(submit_change(&open_writer(&mock), change).await.unwrap() < later_version);
}

#[tokio::test(flavor = "multi_thread")]
async fn order_writes_by_issue_instead_of_submission() {
    let mock = MockCluster::start().await;
    let (writer, mut earlier) = (open_writer(&mock), build_withdrawal());
    earlier.issued_at -= Duration::from_secs(5);
    let later_version = submit_change(&writer, build_withdrawal()).await.unwrap();
    assert!(submit_change(&writer, earlier).await.unwrap() < later_version);
}

#[tokio::test(flavor = "multi_thread")]
async fn correct_clock_error_below_500_ms() {
    let mock = MockCluster::start().await;
    for offset_us in [-450_000, 450_000] {
        mock.set_clock_offset(0..16, offset_us);
        let (writer, change) = (open_writer(&mock), build_withdrawal());
        let started_us = get_unix_time_us().saturating_add_signed(offset_us);
        let time_us = writer.read_time_us(change.issued_at).await.unwrap();
        let max_error = change.issued_at.elapsed() + Duration::from_millis(10);
        let error = Duration::from_micros(time_us.abs_diff(started_us));
        assert!(error <= max_error, "{error:?}, expected {max_error:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn derive_no_version_from_record_of_concurrent_write() {
    let mock = MockCluster::start().await;
    let (other, change) = (open_writer(&mock), build_withdrawal());
    other.synchronize(change.issued_at).await.unwrap();
    mock.set_behavior(0..16, Behavior::Refuse(tonic::Code::Unavailable));
    submit_change(&other, change).await.unwrap_err();
    mock.set_behavior(0..16, Behavior::Honest);
    for (version_tag, expected) in [(None, 6), (Some(VersionTag::Imported), 999)] {
        let change = PlannedChange {
            version_tag,
            ..PlannedChange::new(get_prefix(), None, build_tombstone(1, 5))
        };
        let version = submit_with_policy(&open_writer(&mock), change, LOWEST).await;
        assert_eq!(version.unwrap(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rank_derived_command_above_concurrent_change_of_gateway() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock);
    let route = Route::new(&["192.0.2.1".parse().unwrap()], 0).ok();
    let derive_version = async |version, version_tag| {
        let change = PlannedChange {
            version_tag,
            ..PlannedChange::new(get_prefix(), route.clone(), build_tombstone(1, version))
        };
        submit_with_policy(&writer, change, LOWEST).await.unwrap()
    };
    for (base_version, gateway_request_count) in [(5, 1), (999, 3)] {
        let mut gateway_version = base_version;
        for _ in 0..gateway_request_count {
            gateway_version = derive_version(gateway_version, Some(VersionTag::Imported)).await;
        }
        for tag in [None, Some(VersionTag::Restored)] {
            assert!(derive_version(base_version, tag).await > gateway_version);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn continue_version_of_earlier_epoch_unless_it_is_in_future() {
    let mock = MockCluster::start().await;
    let (writer, past) = (open_writer(&mock), get_unix_time_us() / 1_000 * 1_000);
    for (version, expected) in [(past, past + 1), (past + HOUR_US as u64, 0), (u64::MAX, 0)] {
        let change = PlannedChange::new(get_prefix(), None, build_tombstone(0, version));
        assert_eq!(
            submit_with_policy(&writer, change, LOWEST).await.unwrap(),
            expected
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn confirm_no_wrong_clock_by_delayed_answer() {
    let mock = MockCluster::start().await;
    let (writer, change) = (open_writer(&mock), build_withdrawal());
    let local_us = get_unix_time_us();
    mock.set_clock_offset(0..16, -900_000);
    mock.set_behavior(0..16, Behavior::DelayedOnce(Duration::from_secs(1)));
    let lag_us = local_us.abs_diff(writer.read_time_us(change.issued_at).await.unwrap());
    assert!(lag_us > 400_000, "lag_us is {lag_us}");
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_record_of_refused_write_that_one_node_holds() {
    let mock = MockCluster::start().await;
    let (writer, change) = (open_writer(&mock), build_withdrawal());
    writer.synchronize(change.issued_at).await.unwrap();
    mock.set_behavior(0..16, Behavior::Refuse(tonic::Code::FailedPrecondition));
    mock.set_behavior([0, 8], Behavior::Silent);
    let request = (writer.get_client()).sign_changes(writer.get_key(), &[(get_prefix(), None)]);
    let result = mock.open_client().submit_request(request.unwrap()).await;
    assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");

    mock.set_behavior((1..16).filter(|node| *node != 8), Behavior::FullTable);
    let error = submit_change(&writer, change).await.unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(reason) if reason.contains("has not refused")),
        "{error}"
    );
    assert!(open_writer(&mock).has_undecided_update(&get_prefix()));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_batch_that_has_waited_behind_stalled_one_without_attempt() {
    let mock = MockCluster::start().await;
    let (writer, changes) = (open_writer(&mock), [build_withdrawal()]);
    writer.synchronize(changes[0].issued_at).await.unwrap();
    mock.set_behavior(0..16, Behavior::Refuse(tonic::Code::Unavailable));
    let mut pipeline = Pipeline::new(writer);
    for _ in 0..2 {
        pipeline.push_batch(&changes, VersionPolicy::Timestamp, ());
        let (_, result) = pipeline.receive_result().await.unwrap();
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
    let submissions = mock.submissions.lock();
    assert!(submissions.iter().all(|(_, id)| *id == submissions[0].1));
}

#[tokio::test(flavor = "multi_thread")]
async fn outrank_no_later_write_above_future_version() {
    check_order_above_future_version(Duration::from_secs(5)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the earlier change outranks the later one")]
async fn outrank_no_write_of_next_second_above_future_version() {
    check_order_above_future_version(Duration::from_millis(500)).await;
}

/// The earlier change reads the entry of one that was issued `delay` after it.
async fn check_order_above_future_version(delay: Duration) {
    let mock = MockCluster::start().await;
    let build_change =
        |version| PlannedChange::new(get_prefix(), None, build_tombstone(1, version));
    let later = build_change(get_unix_time_us() + HOUR_US as u64);
    let issued_at = later.issued_at - delay;
    let later_version = submit_change(&open_writer(&mock), later).await.unwrap();
    let earlier = PlannedChange {
        issued_at,
        ..build_change(later_version)
    };
    let version = submit_change(&open_writer(&mock), earlier).await.unwrap();
    assert!(
        version < later_version,
        "the earlier change outranks the later one"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn correct_clock_error_that_first_node_shares() {
    let mock = MockCluster::start().await;
    mock.set_clock_offset(1..16, HOUR_US);
    let connector = mock
        .build_connector(&mock.credential)
        .with_pinned_node(0)
        .unwrap();
    let key = mock.generated.operator_keys[0].clone();
    let writer = Writer::open(mock.open_client_with(connector), key).unwrap();
    // This opens the connections, so that no handshake counts toward the comparison's timeout.
    writer.get_client().read_fresh_certificate().await.unwrap();
    let time_us = writer.read_time_us(Instant::now()).await.unwrap();
    assert!(
        time_us > get_unix_time_us() + HOUR_US as u64 / 2,
        "the clock is not corrected"
    );

    mock.set_behavior(1..16, Behavior::Refuse(tonic::Code::Unavailable));
    let result = writer
        .read_time_us(Instant::now() + Duration::from_secs(2))
        .await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

/// Runs a command whose own region shares the local clock, while the other nodes have `offset_us`.
/// Returns its version, and the other nodes' times of its issue and of its end.
async fn submit_command_with_offset(mock: &MockCluster, offset_us: i64) -> [u64; 3] {
    mock.set_clock_offset((0..16).filter(|node| node % 8 != 0), offset_us);
    let writer = open_writer(mock);
    // This opens the connections, so that the comparison's round trips are short.
    writer.get_client().read_fresh_certificate().await.unwrap();
    mock.renew_certificate();
    let (issued_us, change) = (get_unix_time_us(), build_withdrawal());
    let part = writer
        .submit_command(change.issued_at, async { Ok(change) })
        .await
        .unwrap();
    assert_eq!(part.get_outcomes(), [Outcome::Applied]);
    let update = part.commit.receipts[0]
        .request
        .iter_updates()
        .next()
        .unwrap();
    let [issued_us, ended_us] =
        [issued_us, get_unix_time_us()].map(|time| time.saturating_add_signed(offset_us));
    [update.version, issued_us, ended_us]
}

#[tokio::test(flavor = "multi_thread")]
async fn order_command_although_its_region_shares_its_clock_error() {
    for offset_us in [-400_000, 0, 400_000, HOUR_US] {
        let mock = MockCluster::start().await;
        let [version, issued_us, ended_us] = submit_command_with_offset(&mock, offset_us).await;
        // The correction is as precise as a round trip.
        assert!(
            (issued_us - 200_000..ended_us + 200_000).contains(&version),
            "{offset_us}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn send_command_before_quorum_has_compared_clocks() {
    let mock = MockCluster::start().await;
    mock.set_behavior((0..16).filter(|node| node % 8 != 0), Behavior::Silent);
    mock.renew_certificate();
    let (writer, change) = (open_writer(&mock), build_withdrawal());
    let issued_at = change.issued_at;
    let wait_for_submission = async {
        while mock.submissions.lock().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        writer.synchronize(issued_at).now_or_never().is_none()
    };
    let command = writer.submit_command(issued_at, async { Ok(change) });
    let (result, is_comparing) = tokio::join!(command, wait_for_submission);
    assert!(result.is_ok() && is_comparing);
}

/// Only an fsync of an equal or greater height removes a pending height.
#[tokio::test(flavor = "multi_thread")]
async fn sync_height_of_receipt_before_write_returns() {
    let mock = MockCluster::start().await;
    let cluster_id = mock.generated.cluster.get_file().cluster_id;
    let directory = (mock.state_directory.path()).join(format!("{cluster_id}.pending-heights"));
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("1-1-1"), "").unwrap();
    let writer = open_writer(&mock);
    submit_change(&writer, build_withdrawal()).await.unwrap();
    assert_eq!(std::fs::read_dir(directory).unwrap().count(), 0);
}
