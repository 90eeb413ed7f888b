//! Fresh reads, and the versions of a `Writer`.

use curlew_client::{Error, PlannedChange, VersionPolicy, Writer, get_unix_time_us};

use crate::mock::{Behavior, MockCluster};
use crate::{FAULTY_NODES, get_prefix};

#[tokio::test(flavor = "multi_thread")]
async fn read_fresh_certificate_despite_false_heights() {
    for behavior in [
        Behavior::Stale,
        Behavior::ForgedCertificate,
        Behavior::Silent,
    ] {
        let mock = MockCluster::start().await;
        mock.set_behavior(FAULTY_NODES, behavior);
        // These honest nodes did not sign the newest view, which exactly a quorum did.
        mock.set_behavior(11..16, Behavior::Stale);
        let read = mock.open_client().read_fresh_certificate().await.unwrap();
        assert_eq!(read.certificate.get_height().sequence, 1, "{behavior:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_fresh_read_without_quorum() {
    let mock = MockCluster::start().await;
    mock.set_behavior(10..16, Behavior::Silent);
    let error = mock
        .open_client()
        .read_fresh_certificate()
        .await
        .unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(reason) if reason.contains("10 voting nodes")),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn take_version_from_certificate_that_contradicts_clock() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let (client, key) = (mock.open_client(), mock.generated.operator_keys[0].clone());
    // A writer cannot tell a view that is 60 s old from a clock that is 60 s fast.
    mock.set_behavior(0..16, Behavior::Stale);
    let certificate = client.read_certificate().await.unwrap().certificate;
    let writer = Writer::open(client, key, directory.path(), &certificate).unwrap();
    mock.set_behavior(0..16, Behavior::Honest);
    // The first receipt shows that the clock is correct.
    for is_stale in [true, false] {
        let change = PlannedChange {
            prefix: get_prefix(),
            route: None,
            current: None,
        };
        let started_us = get_unix_time_us();
        let mut write = writer
            .sign_changes(&[change], VersionPolicy::Timestamp)
            .unwrap();
        let commit = writer.submit_write(&mut write, None).await.unwrap();
        let version = commit
            .receipt
            .request
            .iter_updates()
            .next()
            .unwrap()
            .version;
        assert_eq!(version < started_us - 50_000_000, is_stale);
        assert_eq!(write.has_stale_versions(&commit), is_stale);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_record_of_failed_write_until_it_is_outranked() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
    let (client, key) = (mock.open_client(), &mock.generated.operator_keys[0]);
    let certificate = client.read_certificate().await.unwrap().certificate;
    let open_writer =
        || Writer::open(client.clone(), key.clone(), directory.path(), &certificate).unwrap();
    let writer = open_writer();
    let refusal = Behavior::Refuse(tonic::Code::Unavailable);
    for (behavior, expected) in [(refusal, vec![get_prefix()]), (Behavior::Honest, vec![])] {
        mock.set_behavior(0..16, behavior);
        let change = PlannedChange {
            prefix: get_prefix(),
            route: None,
            current: None,
        };
        let mut write = writer
            .sign_changes(&[change], VersionPolicy::Timestamp)
            .unwrap();
        writer.submit_write(&mut write, None).await.ok();
        assert_eq!(
            open_writer().find_undecided_prefixes(&Default::default()),
            expected
        );
    }
}
