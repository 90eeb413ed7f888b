//! The tuning constants of progress. `docs/protocol.md` lists them and derives latencies from them.
//!
//! Times are multiples of the delay bound [`DELTA`]. A node scales each `_TIMEOUT` with its current
//! bound, which follows its measured round trips, processor waits and syncs. Intervals do not scale.

use std::time::Duration;

use curlew_types::Cluster;

pub use curlew_safety::MAX_BATCH_BYTES;
pub use curlew_types::DELTA;

const fn multiply_delta(factor: f64) -> Duration {
    Duration::from_micros((DELTA.as_micros() as f64 * factor) as u64)
}

/// Resolution of the timers that are not on the commit path.
pub const POLL_INTERVAL: Duration = multiply_delta(0.25);

/// The proposer sends every node a direct proposal or a keep-alive at least this often.
pub const KEEP_ALIVE_INTERVAL: Duration = multiply_delta(0.5);
/// Interval between the proposals that bypass the aggregators.
pub const DIRECT_INTERVAL: Duration = DELTA;
/// Interval between proposals without requests, which keep the certified age fresh. A node also
/// verifies a certificate that no request waits for only this often.
pub const IDLE_INTERVAL: Duration = multiply_delta(2.5);
/// After this long without a message from the proposer, the standby takes over. The other nodes
/// follow it after three quarters of that.
pub const TAKEOVER_TIMEOUT: Duration = multiply_delta(0.8);
/// After this long without a message from the proposer, a node complains and bypasses the link.
pub const SILENCE_TIMEOUT: Duration = multiply_delta(1.5);
/// A node complains after this long without a new certificate.
pub const PROGRESS_TIMEOUT: Duration = multiply_delta(5.0);
/// The same for a term's first certificate, which may need a nack and a fetch.
pub const FIRST_PROGRESS_TIMEOUT: Duration = multiply_delta(9.0);
/// A node complains about a batch of its own lane that is undecided this long after a quorum reported it.
pub const DECISION_TIMEOUT: Duration = multiply_delta(5.0);
/// The same for another node's lane or boot request.
pub const OVERDUE_TIMEOUT: Duration = multiply_delta(10.0);
/// A node fetches a lane's batch that it has lacked this long, and as long for each node whose turn is earlier.
pub const REPAIR_TIMEOUT: Duration = multiply_delta(0.5);
/// A standing complaint is repeated at this interval, and counts for twice as long.
pub const COMPLAINT_INTERVAL: Duration = multiply_delta(5.0);
/// A client's request that is undecided after this long is refused as `unavailable`.
pub const REQUEST_LIFETIME: Duration = multiply_delta(30.0);
/// A nack or a fetch from the proposer is repeated after this long: one round trip.
pub const RETRY_TIMEOUT: Duration = multiply_delta(2.0);
/// The delay that an aggregator may add before the proposer and the region bypass it.
pub const AGGREGATOR_TIMEOUT: Duration = multiply_delta(0.75);
/// How long an aggregator waits for the rest of its region's votes. Doubles with each publication.
pub const PUBLICATION_DELAY: Duration = multiply_delta(0.1);
/// A chain that is this far behind is repaired from elsewhere.
pub const LAG_TIMEOUT: Duration = multiply_delta(3.0);
/// How long batches and proposals stay available to peers.
pub const RETENTION_TIMEOUT: Duration = multiply_delta(20.0);
/// A certificate counts as progress if its timestamp is at most this old.
pub const FRESHNESS_TIMEOUT: Duration = multiply_delta(20.0);
/// A hold-down lasts at least this long.
pub const HOLD_INTERVAL: Duration = multiply_delta(20.0);
/// A node reports that it cannot vote in time once a sync of its log has taken this long. A vote
/// can wait for two syncs, and a write must commit in 2 s.
pub const SLOW_SYNC_INTERVAL: Duration = multiply_delta(7.0);
/// From this duration of a sync on, no term counts on the node's vote.
pub const HUNG_SYNC_INTERVAL: Duration = multiply_delta(30.0);
/// After this many uncertified proposals, the proposer starts again from its decided view. A node
/// that returns must fetch and build them all.
pub const MAX_UNCERTIFIED_PROPOSAL_COUNT: usize = 128;
/// A link that has been congested this long may have dropped messages.
pub const LOSSY_CONGESTION_INTERVAL: Duration = multiply_delta(7.5);
/// Mean interval at which one more node of a region begins to verify single term votes.
pub const SHARE_CHECK_INTERVAL: Duration = DELTA;
/// Interval between heartbeats on a link that is down or unmeasured, and during an election.
pub const HEARTBEAT_INTERVAL: Duration = multiply_delta(10.0);
/// Otherwise a node skips intervals, so that it sends about this many heartbeats in each.
pub const STEADY_HEARTBEAT_COUNT: usize = 24;
/// How long a region is excluded after its proposer failed. Doubles with each recent failure.
pub const EXCLUSION_INTERVAL: Duration = multiply_delta(600.0);
/// Moving the proposer delays the requests in flight, so it must gain at least this much.
pub const MIN_PLACEMENT_GAIN: Duration = multiply_delta(0.05);

/// Lower bounds on the mean interval between proposals: see [`get_min_tick`].
const MIN_TICK: Duration = multiply_delta(0.1);
const TICK_PER_NODE: Duration = Duration::from_micros(210);
const TICK_PER_HOST_NODE: Duration = Duration::from_micros(375);
/// Requests and proposals compete for a host's cores, so the tick is at least this long for each unit
/// of cost that the host's nodes together handle per second, up to `MAX_LOAD_TICK`.
pub const TICK_PER_HOST_COST_RATE: Duration = Duration::from_nanos(5);
pub const MAX_LOAD_TICK: Duration = multiply_delta(0.3);

/// These bound the rates at which the proposer receives forwards and reports.
const FORWARD_INTERVAL_PER_NODE: Duration = Duration::from_micros(60);
const LANE_INTERVAL_PER_NODE: Duration = Duration::from_micros(250);

/// A region has this many aggregators while none is proven, and never more.
pub const MAX_REGION_AGGREGATOR_COUNT: usize = 3;
/// A message around a cut link takes this many random paths, since a forwarder may be faulty.
pub const FORWARDER_COUNT: usize = 2;

/// The largest request that is forwarded. The proposer sends a batch of this size ahead of the tick. A
/// verification job of this size starts at once, and a smaller one of forwards after [`VERIFICATION_INTERVAL`].
pub const EFFICIENT_BATCH_BYTES: usize = 16 << 10;
pub const VERIFICATION_INTERVAL: Duration = multiply_delta(0.01);
/// The load that a cluster is sized for: 20,000 requests of one update each second.
pub const PEAK_REQUEST_RATE: usize = 20_000;
pub const PEAK_BYTES_PER_SECOND: usize = PEAK_REQUEST_RATE * 110;
/// The windows hold the requests that the cluster can process in this time.
pub const TARGET_LATENCY: Duration = multiply_delta(8.0);
/// The work of the protocol thread that one proposal causes at most, in updates, so that its join delays no keep-alive.
pub const MAX_PROPOSAL_COST: usize = 16_000;
/// The bytes per second that all nodes together may nack.
const REPAIR_BYTES_PER_SECOND: usize = 8 << 20;

/// Returns the shortest mean interval between proposals. Each costs every node a signature and an
/// fsync, and the nodes of one host share its cores and disk (`journal/104-tick-per-host.md`).
pub fn get_min_tick(cluster: &Cluster) -> Duration {
    (MIN_TICK.max(Duration::from_millis(if cluster.get_node_count() == 4 { 25 } else { 0 })).max(TICK_PER_NODE * cluster.get_node_count() as u32))
        .max(TICK_PER_HOST_NODE * count_host_nodes(cluster) as u32)
}

/// Returns the interval between the forwards of a node whose requests can wait for `slack` without adding to
/// the tail latency. That spares the proposer messages, which matters only in a cluster too large for `MIN_TICK`.
pub fn get_forward_interval(cluster: &Cluster, slack: Duration) -> Duration {
    let node_count = cluster.get_node_count() as u32;
    let max_wait = (TICK_PER_NODE * node_count).saturating_sub(MIN_TICK);
    FORWARD_INTERVAL_PER_NODE * node_count + slack.min(max_wait)
}

/// Returns the interval between a node's reports to the proposer.
pub fn get_lane_interval(cluster: &Cluster) -> Duration {
    MIN_TICK.max(LANE_INTERVAL_PER_NODE * cluster.get_node_count() as u32)
}

/// Returns the interval between the batches of a lane. Every node checks a signature for each.
pub fn get_batch_interval(cluster: &Cluster) -> Duration {
    POLL_INTERVAL.max(get_lane_interval(cluster) * 3 / 2)
}

/// Returns the interval between a node's reports to all nodes.
pub fn get_report_interval(cluster: &Cluster) -> Duration {
    REPAIR_TIMEOUT.max(get_lane_interval(cluster) * 4)
}

/// Returns the largest number of nodes that share one IP address.
pub fn count_host_nodes(cluster: &Cluster) -> usize {
    let nodes = &cluster.get_file().nodes;
    let mut hosts: Vec<_> = nodes.iter().map(|node| node.peer_address.ip()).collect();
    hosts.sort_unstable();
    (hosts.chunk_by(PartialEq::eq).map(<[_]>::len).max()).unwrap_or(0)
}

/// Returns one node's share of [`REPAIR_BYTES_PER_SECOND`].
pub fn get_repair_rate(cluster: &Cluster) -> usize {
    REPAIR_BYTES_PER_SECOND / cluster.get_node_count()
}

/// Returns the bytes that one nack names: what its sender may nack until the next one.
pub fn get_nack_bytes(cluster: &Cluster) -> usize {
    (get_repair_rate(cluster) as f64 * RETRY_TIMEOUT.as_secs_f64()) as usize
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;
    use crate::test_requests::build_context;

    #[test]
    fn spend_slack_on_fewer_forwards_only_in_large_cluster() {
        for (node_count, slack_ms, expected_ms) in
            [(120, 0, 7), (120, 5, 12), (120, 80, 22), (16, 80, 0)]
        {
            let generated = generate_cluster(&Spec::new(node_count), &mut build_context(0).rng);
            let slack = Duration::from_millis(slack_ms);
            let interval = get_forward_interval(&generated.unwrap().cluster, slack);
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }
}
