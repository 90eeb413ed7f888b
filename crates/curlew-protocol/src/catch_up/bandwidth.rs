//! Tells a slow link from a silent upstream, before a large answer is requested twice.
//!
//! While one is late, this node probes remote nodes. The time from a probe's acknowledgment to
//! its padding predicts how long that node needs for a chunk. Only the best prediction counts, so a
//! faulty node gains nothing by appearing slow.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};

use super::{Context, Reply};

/// Several packets, since the first one may also hold the acknowledgment and is then not measured.
pub(super) const PADDING_BYTES: usize = 4 << 10;
/// A full chunk has about this many times the bytes of a padding.
const CHUNK_SIZE_FACTOR: u32 = 16;
pub(super) const CHUNK_BYTES: usize = PADDING_BYTES * CHUNK_SIZE_FACTOR as usize;
/// An answer may wait behind others, and jitter shortens the best probe.
const QUEUE_FACTOR: u32 = 4;
/// The timeout while no probe has been answered.
const MAX_TIMEOUT: Duration = Duration::from_secs(300);
/// Probing starts once a chunk is this late, so the result precedes the shortest answer timeout.
const PROBE_DELAY: Duration = Duration::from_millis(750);
/// The pause after a probe, per square of the number of recent probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// While the quorum may need this node, the oldest probe is repeated this many times per chunk
/// timeout, since a link may have recovered. That takes half of one link.
const REPEAT_COUNT_PER_TIMEOUT: u32 = CHUNK_SIZE_FACTOR * QUEUE_FACTOR / 2;
/// A probe that is this many times faster than all others shows that the links have recovered.
const RECOVERY_FACTOR: u32 = 8;
/// A probe is forgotten after this long, or after the timeout that it implies if that is longer.
const MIN_PROBE_LIFETIME: Duration = Duration::from_secs(30);

struct Probe {
    id: u64,
    /// When the probe was acknowledged, or sent if it has not been.
    started_at: Duration,
    is_acknowledged: bool,
    /// `None` until the padding has arrived.
    chunk_timeout: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Bandwidth {
    probes: BTreeMap<NodeIndex, Probe>,
    probed_at: Duration,
    /// The largest `byte_count` of a late answer that was reported since the last poll.
    late_bytes: usize,
}

impl Bandwidth {
    /// The time in which the fastest of the `remote` nodes should deliver `byte_count` bytes.
    pub fn get_timeout(&self, remote: NodeSet, byte_count: usize) -> Duration {
        if remote.is_empty() {
            return Duration::ZERO;
        }
        let chunk_timeout = self.find_best_timeout().unwrap_or(MAX_TIMEOUT);
        MAX_TIMEOUT.min(chunk_timeout.mul_f64(byte_count as f64 / CHUNK_BYTES as f64))
    }

    fn find_best_timeout(&self) -> Option<Duration> {
        let timeouts = self.probes.values().filter_map(|probe| probe.chunk_timeout);
        timeouts.min()
    }

    pub fn record_wait(&mut self, wait: Duration, byte_count: usize) {
        if wait >= PROBE_DELAY {
            self.late_bytes = self.late_bytes.max(byte_count);
        }
    }

    /// Returns whether `reply` shows that the links have recovered.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        from: NodeIndex,
        id: u64,
        reply: &Reply,
    ) -> bool {
        let previous_timeout = self.find_best_timeout();
        let is_awaited = |probe: &&mut Probe| probe.id == id && probe.chunk_timeout.is_none();
        match (self.probes.get_mut(&from).filter(is_awaited), reply) {
            (Some(probe), Reply::Pending) if !probe.is_acknowledged => {
                (probe.started_at, probe.is_acknowledged) = (context.now, true);
            }
            (Some(probe), Reply::Padding(_)) => {
                let duration = context.now.saturating_sub(probe.started_at);
                probe.chunk_timeout =
                    Some(MAX_TIMEOUT.min(duration * CHUNK_SIZE_FACTOR * QUEUE_FACTOR));
            }
            _ => {}
        }
        self.find_best_timeout()
            .map(|timeout| RECOVERY_FACTOR * timeout.max(PROBE_DELAY))
            < previous_timeout
    }

    /// Returns one of the `remote` nodes and the id of a probe for it, if a large answer is late and
    /// none is known to be fast.
    pub fn poll_probe(
        &mut self,
        context: &Context,
        remote: NodeSet,
        rng: &mut impl Rng,
    ) -> Option<(NodeIndex, u64)> {
        let now = context.now;
        self.probes.retain(|&peer, probe| {
            let lifetime = MIN_PROBE_LIFETIME.max(probe.chunk_timeout.unwrap_or_default());
            remote.contains(peer) && now < probe.started_at + lifetime
        });
        let late_bytes = std::mem::take(&mut self.late_bytes);
        if self.get_timeout(remote, late_bytes) <= 2 * PROBE_DELAY
            || now < self.probed_at + PROBE_INTERVAL * (self.probes.len() as u32).pow(2)
        {
            return None;
        }
        let repeat_at =
            self.probed_at + self.get_timeout(remote, CHUNK_BYTES) / REPEAT_COUNT_PER_TIMEOUT;
        let probed: NodeSet = self.probes.keys().copied().collect();
        let oldest = (probed
            .iter()
            .min_by_key(|peer| self.probes[peer].started_at))
        .filter(|_| context.is_urgent && now >= repeat_at);
        let (peer, id) = (
            (remote - probed).iter().choose(rng).or(oldest)?,
            rng.random(),
        );
        let probe = Probe {
            id,
            started_at: now,
            is_acknowledged: false,
            chunk_timeout: None,
        };
        self.probes.insert(peer, probe);
        self.probed_at = now;
        Some((peer, id))
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::Table;
    use curlew_types::Height;

    use super::*;

    /// The simulated links deliver messages one by one. A real link delivers packets, with jitter.
    #[test]
    fn allow_enough_time_although_late_acknowledgment_shares_packet_with_padding() {
        const PACKET_BYTES: usize = 1400;
        const JITTER: Duration = Duration::from_millis(2);
        const DELTA_BYTES: usize = 1 << 20;
        for bits_per_second in [1e6, 2e6, 4e6] {
            let compute_duration =
                |byte_count| Duration::from_secs_f64(8.0 * byte_count as f64 / bits_per_second);
            let mut bandwidth = Bandwidth::default();
            let probe = Probe {
                id: 0,
                started_at: Duration::ZERO,
                is_acknowledged: false,
                chunk_timeout: None,
            };
            bandwidth.probes.insert(1, probe);
            let acknowledged_at = compute_duration(PACKET_BYTES) + JITTER;
            let padding = Reply::Padding([0; PADDING_BYTES].as_slice().into());
            for (now, reply) in [
                (acknowledged_at, Reply::Pending),
                (
                    compute_duration(PADDING_BYTES).max(acknowledged_at),
                    padding,
                ),
            ] {
                let context = Context {
                    now,
                    height: Height::default(),
                    table: &Table::default(),
                    view: None,
                    peers: NodeSet::from_node(1),
                    is_urgent: false,
                };
                bandwidth.handle_reply(&context, 1, 0, &reply);
            }
            let timeout = bandwidth.get_timeout(NodeSet::from_node(1), DELTA_BYTES);
            let expected = compute_duration(DELTA_BYTES)..MAX_TIMEOUT;
            assert!(
                expected.contains(&timeout),
                "timeout is {timeout:?} at {bits_per_second} bit/s, expected {expected:?}"
            );
        }
    }
}
