//! What a node has heard at the fence, which may permit a cold start without its timeout.

use std::collections::HashMap;
use std::time::Duration;

use curlew_protocol::Role;
use curlew_types::{Height, NodeIndex, NodeSet, WireCertificate};

#[derive(Default)]
pub(super) struct Reports {
    /// The send time of each probe of this run.
    probe_times: HashMap<u64, Duration>,
    /// By peer: the send time of each answered probe, and the height of the answer's certificate.
    answers: HashMap<NodeIndex, Vec<(Duration, Height)>>,
    /// The peers whose last heartbeat has said that they are at the fence.
    restarting_peers: NodeSet,
    /// The peers of which any heartbeat has said that they vote.
    pub voting_peers: NodeSet,
    /// The last time at which `restarting_peers` and this node left no quorum. `Duration::MAX` while they do.
    lacked_quorum_at: Option<Duration>,
}

impl Reports {
    pub fn record_probe(&mut self, probe: u64, now: Duration) {
        self.probe_times.entry(probe).or_insert(now);
    }

    pub fn record_answer(
        &mut self,
        peer: NodeIndex,
        probe: u64,
        certificate: Option<WireCertificate>,
    ) {
        if let Some(&probed_at) = self.probe_times.get(&probe) {
            let height = certificate.map(|wire| wire.header.height);
            (self.answers.entry(peer).or_default()).push((probed_at, height.unwrap_or_default()));
        }
    }

    pub fn record_role(
        &mut self,
        peer: NodeIndex,
        role: Role,
        max_restarting_count: usize,
        now: Duration,
    ) {
        self.restarting_peers.remove(peer);
        self.restarting_peers |= NodeSet::from_iter((role != Role::Voting).then_some(peer));
        self.voting_peers |= NodeSet::from_iter((role == Role::Voting).then_some(peer));
        self.lacked_quorum_at = if self.restarting_peers.len() + 1 > max_restarting_count {
            Some(Duration::MAX)
        } else {
            self.lacked_quorum_at.min(Some(now))
        };
    }

    pub fn has_lacked_quorum_since(&self, time: Duration) -> bool {
        self.lacked_quorum_at >= Some(time)
    }

    /// Returns whether `peer` has answered a probe from `time` on, with no certificate above `max_height`.
    pub fn has_answer(&self, peer: NodeIndex, time: Duration, max_height: Option<Height>) -> bool {
        (self.answers.get(&peer).into_iter().flatten()).any(|&(probed_at, height)| {
            probed_at >= time && max_height.is_none_or(|max_height| height <= max_height)
        })
    }
}
