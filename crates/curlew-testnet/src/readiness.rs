//! Waits until certificates form.

use std::time::Duration;

use curlew_client::Connector;
use curlew_rpc::proto::GetStatusRequest;
use curlew_rpc::proto::monitor_client::MonitorClient;
use curlew_rpc::proto::node_status::State;
use curlew_types::NodeIndex;
use tokio::time::Instant;

use crate::{Error, NodeState, Result, Testnet};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

impl Testnet {
    /// Blocks until every running node holds a certificate, votes and reaches a quorum.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let statuses = self
            .get_cluster()
            .get_all_nodes()
            .iter()
            .zip(self.get_status()?.nodes);
        let is_excluded = |state| {
            matches!(
                state,
                NodeState::Killed | NodeState::Paused | NodeState::Remote
            )
        };
        let nodes: Vec<_> = statuses
            .filter(|(_, status)| !is_excluded(status.state))
            .map(|(node, _)| node)
            .collect();
        self.wait_until_nodes_ready(&nodes, timeout)
    }

    fn wait_until_nodes_ready(&self, nodes: &[NodeIndex], timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        // The cluster file's addresses reach each node through the proxy, from its own region.
        let mut config = self.get_client_config(0);
        config.node_addresses = None;
        let connector = Connector::from_config(&config, None)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            for &node in nodes {
                let mut client = MonitorClient::new(connector.connect_node(node)?);
                loop {
                    let response = tokio::time::timeout(
                        STATUS_TIMEOUT,
                        client.get_status(GetStatusRequest {}),
                    )
                    .await;
                    let reason = match response
                        .map(|result| result.map(|response| response.into_inner()))
                    {
                        Err(_) => "it does not answer".to_owned(),
                        Ok(Err(error)) => error.message().to_owned(),
                        Ok(Ok(status)) if !status.has_quorum => "it reaches no quorum".to_owned(),
                        Ok(Ok(status)) if status.certificate.is_empty() => {
                            "it has no certificate".to_owned()
                        }
                        Ok(Ok(status)) if status.state() != State::Voting => {
                            format!("its state is {:?}", status.state())
                        }
                        Ok(Ok(_)) => break,
                    };
                    self.wait_until_listening(nodes)?;
                    if Instant::now() > deadline {
                        return Err(Error::NotReady {
                            node,
                            timeout,
                            reason,
                        });
                    }
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
            Ok(())
        })
    }
}
