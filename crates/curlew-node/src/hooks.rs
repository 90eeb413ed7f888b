//! The extension point for test programs.

use curlew_protocol::{Replica, ReplicaConfig, StateMachine};

type WrapReplica = dyn Fn(Replica, ReplicaConfig) -> Box<dyn StateMachine>;

/// Lets a test program change the behavior of a node.
pub struct Hooks {
    pub(crate) wrap_replica: Box<WrapReplica>,
}

impl Hooks {
    /// In each epoch the node runs the state machine that `wrap_replica` returns.
    pub fn new(
        wrap_replica: impl Fn(Replica, ReplicaConfig) -> Box<dyn StateMachine> + 'static,
    ) -> Self {
        Self {
            wrap_replica: Box::new(wrap_replica),
        }
    }
}
