//! Proves that a peer's report of its newest certificate is fresh: it echoes a nonce of this node.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::NodeIndex;

/// The echo of an older probe is ignored.
const MAX_PROBE_COUNT: usize = 16;

#[derive(Clone, Default)]
struct Peer {
    /// Nonce and send time.
    probes: VecDeque<(u64, Duration)>,
    /// The send time of the latest echoed probe.
    echoed_probe_at: Option<Duration>,
}

pub(crate) struct Probes(Vec<Peer>);

impl Probes {
    pub fn new(node_count: usize) -> Self {
        Self(vec![Peer::default(); node_count])
    }

    pub fn record_probe(&mut self, peer: NodeIndex, nonce: u64, now: Duration) {
        let probes = &mut self.0[usize::from(peer)].probes;
        if probes.len() == MAX_PROBE_COUNT {
            probes.pop_front();
        }
        probes.push_back((nonce, now));
    }

    pub fn record_echo(&mut self, peer: NodeIndex, echo: u64) {
        let peer = &mut self.0[usize::from(peer)];
        let probe = (peer.probes.iter().position(|(nonce, _)| *nonce == echo))
            .and_then(|index| peer.probes.remove(index));
        peer.echoed_probe_at = peer.echoed_probe_at.max(probe.map(|(_, sent_at)| sent_at));
    }

    /// Returns the latest time since which `peer_count` peers have each built a report.
    pub fn find_report_time(&self, peer_count: usize) -> Option<Duration> {
        let mut times: Vec<_> = self.0.iter().map(|peer| peer.echoed_probe_at).collect();
        let index = times.len() - peer_count;
        *times.select_nth_unstable(index).1
    }
}
