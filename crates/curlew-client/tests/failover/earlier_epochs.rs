//! Nodes that are behind the client's oldest cluster file.

use std::sync::Arc;

use curlew_client::{Connector, Error};
use curlew_types::Cluster;

use crate::get_prefix;
use crate::mock::MockCluster;

#[tokio::test(flavor = "multi_thread")]
async fn report_nodes_of_unknown_earlier_epoch_as_unavailable() {
    let mock = MockCluster::start().await;
    let mut file = mock.generated.cluster.get_file().clone();
    (file.epoch, file.previous_hash) = (2, Some(mock.generated.cluster.get_hash()));
    file.add_signature(&mock.generated.administrator_keys[0]);
    let cluster = Arc::new(Cluster::new(file).unwrap());
    let connector = Connector::new(cluster, mock.credential.clone(), None).unwrap();
    let client = mock.open_client_with(connector);

    let error = client.read_prefix(get_prefix()).await.unwrap_err();
    assert!(
        matches!(&error, Error::Unavailable(reason) if reason.contains("of epoch 1")),
        "{error:?}"
    );
}
