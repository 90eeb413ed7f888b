//! Concurrent calls to several nodes for one request.

use curlew_types::{NodeIndex, NodeSet};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::failure::NodeFailure;

type Completion<T> = (NodeIndex, Result<T, NodeFailure>);

/// Each attempt is a task that runs until it completes or `deadline` passes, also after this value
/// is dropped: a late answer still tells the selector that its node works.
pub struct Attempts<T> {
    /// Holds at most one completion per node.
    sender: mpsc::UnboundedSender<Completion<T>>,
    receiver: mpsc::UnboundedReceiver<Completion<T>>,
    deadline: Instant,
    pub started_nodes: NodeSet,
    pub running_nodes: NodeSet,
}

impl<T: Send + 'static> Attempts<T> {
    pub fn new(deadline: Instant) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            sender,
            receiver,
            deadline,
            started_nodes: NodeSet::default(),
            running_nodes: NodeSet::default(),
        }
    }

    pub fn start_attempt(
        &mut self,
        node: NodeIndex,
        attempt: impl Future<Output = Result<T, NodeFailure>> + Send + 'static,
    ) {
        self.started_nodes.insert(node);
        self.running_nodes.insert(node);
        let (sender, deadline) = (self.sender.clone(), self.deadline);
        tokio::spawn(async move {
            if let Ok(result) = timeout_at(deadline, attempt).await {
                // The receiver is gone if another attempt succeeded first.
                let _ = sender.send((node, result));
            }
        });
    }

    /// Returns the next completion, or `None` at `wake_at` or the deadline.
    pub async fn wait_for_completion(&mut self, wake_at: Instant) -> Option<Completion<T>> {
        let completion = timeout_at(wake_at.min(self.deadline), self.receiver.recv())
            .await
            .ok()??;
        self.running_nodes.remove(completion.0);
        Some(completion)
    }
}
