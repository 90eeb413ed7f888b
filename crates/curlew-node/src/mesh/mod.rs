//! The QUIC mesh between nodes: best-effort, unordered, prioritized messages.
//!
//! One thread drives the sans-IO `quinn-proto` state of all connections over one UDP socket. Each
//! pair of nodes has one connection, dialed by the lower index. Each message is one unidirectional
//! stream: a byte with its class and its [`link_epoch`], then the payload.
//!
//! A connection outlives a cut. While a link is down only [`probe`] datagrams are sent, and a
//! handshake starts only if they show that the two sides no longer share a session.

mod acknowledgments;
pub(crate) mod address;
mod congestion;
mod endpoint;
mod handshakes;
mod link;
mod link_epoch;
mod outbox;
#[cfg(test)]
mod path_tests;
mod peer;
pub(crate) mod probe;
mod quic_config;
mod reassembly;
mod receive_budget;
mod receive_credit;
mod socket;
#[cfg(test)]
mod tests;
mod worker;

use std::net::UdpSocket;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Sender, TrySendError};
use curlew_protocol::Priority;
use curlew_types::{Cluster, NodeIndex, NodeKeys, NodeSet};
use quinn_proto::ServerConfig;

use self::quic_config::QuicConfig;
use crate::Error;
use crate::inbox::Inbox;
use crate::message_class::Class;
use crate::metrics::Metrics;
use crate::threads::spawn_thread;

/// Commands queued for the mesh thread before their sender blocks.
const MAX_QUEUED_COMMAND_COUNT: usize = 1024;

pub(crate) struct MeshConfig<'a> {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    pub keys: &'a NodeKeys,
    pub socket: UdpSocket,
    /// Receives messages and link events.
    pub inbox: Arc<Inbox>,
    pub metrics: Arc<Metrics>,
}

enum Command {
    Send {
        to: NodeSet,
        class: Class,
        bytes: Bytes,
    },
    ScheduleKeepAlives(Vec<(Duration, Bytes)>),
    Ban {
        peer: NodeIndex,
        duration: Duration,
    },
    EnterEpoch(Box<NextEpoch>),
    Stop,
}

struct NextEpoch {
    config: QuicConfig,
    server_config: Arc<ServerConfig>,
    node: NodeIndex,
    inbox: Arc<Inbox>,
}

/// Handle of the mesh thread. Dropping it closes all connections and stops the thread.
pub(crate) struct Mesh {
    commands: Sender<Command>,
    waker: mio::Waker,
    has_unflushed_commands: bool,
    thread: Option<JoinHandle<()>>,
}

impl Mesh {
    pub fn start(config: MeshConfig<'_>) -> Result<Self, Error> {
        let (commands, receiver) = crossbeam_channel::bounded(MAX_QUEUED_COMMAND_COUNT);
        let (worker, waker) = worker::Worker::new(config, receiver)?;
        Ok(Self {
            commands,
            waker,
            has_unflushed_commands: false,
            thread: Some(spawn_thread("mesh", move || worker.run())?),
        })
    }

    /// Continues as `node` of the later epoch `cluster`, with the same `keys`. The links to the
    /// nodes that keep their keys and addresses stay up, and `inbox` gets `Connected` for each.
    pub fn enter_epoch(
        &mut self,
        cluster: Arc<Cluster>,
        node: NodeIndex,
        keys: &NodeKeys,
        inbox: Arc<Inbox>,
    ) -> Result<(), Error> {
        let config = QuicConfig::new(cluster, keys)?;
        self.push_command(Command::EnterEpoch(Box::new(NextEpoch {
            server_config: config.build_server_config()?,
            config,
            node,
            inbox,
        })));
        self.flush_commands();
        Ok(())
    }

    /// Queues a message for each peer in `to`. It leaves after [`Self::flush_commands`].
    pub fn send_message(&mut self, to: NodeSet, priority: Priority, bytes: Bytes) {
        let class = priority.into();
        self.push_command(Command::Send { to, class, bytes });
    }

    /// Sends each message to all peers after its delay, unless the next schedule arrives first.
    pub fn schedule_keep_alives(&mut self, schedule: Vec<(Duration, Bytes)>) {
        self.push_command(Command::ScheduleKeepAlives(schedule));
    }

    /// Closes the connection to `peer`, drops its queued messages and refuses it for `duration`.
    pub fn ban_peer(&mut self, peer: NodeIndex, duration: Duration) {
        self.push_command(Command::Ban { peer, duration });
    }

    /// Wakes the mesh thread once for all queued commands, so that messages share packets.
    pub fn flush_commands(&mut self) {
        if std::mem::take(&mut self.has_unflushed_commands) {
            self.waker.wake().expect("the mesh eventfd is writable");
            self.thread
                .iter()
                .for_each(|thread| thread.thread().unpark());
        }
    }

    fn push_command(&mut self, command: Command) {
        // The channel disconnects only if the mesh thread failed, which stops the process.
        if let Err(TrySendError::Full(command)) = self.commands.try_send(command) {
            self.flush_commands();
            self.commands.send(command).ok();
        }
        self.has_unflushed_commands = true;
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.push_command(Command::Stop);
        self.flush_commands();
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}
