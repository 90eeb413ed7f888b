//! Fresh reads.

use curlew_client::Error;

use crate::FAULTY_NODES;
use crate::mock::{Behavior, MockCluster};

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
