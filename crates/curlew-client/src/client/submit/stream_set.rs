//! A client's streams: their nodes, their health and rank, and the rate at which they connect.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Author, DELTA, NodeIndex, NodeSet, RegionIndex};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use tokio::time::Instant;

use super::stream_state::StreamState;
use super::timeouts::{
    CONNECT_INTERVAL, DEMOTION_INTERVAL, HEDGE_TIMEOUT, HISTORY_INTERVAL, PROMISED_LATENCY,
    SUBMIT_TIMEOUT,
};
use crate::Connector;
use crate::client::failure::{FailureKind, FailureTally, NodeFailure};

/// The streams that stay connected: two to the client's own region, and five to other regions.
pub const BASE_STREAM_COUNT: usize = 7;

/// In descending order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    /// The first stream was demoted, and this one has committed nothing since.
    Unconfirmed,
    /// The same after the demotion of any stream of its own region.
    Suspected,
    /// Until it commits a new request in time.
    Late,
    /// Broken or unavailable. It gets only probes, until it commits or denies one.
    Failed,
}

pub struct Stream {
    pub node: NodeIndex,
    region: RegionIndex,
    max_round_trip: Duration,
    /// `None` before the first use, and after the connection broke.
    pub connection: Option<StreamState>,
    pub health: Health,
    demoted_at: Option<Instant>,
    /// Only a request that is sent after this time can make the stream healthy.
    pub demoted_until: Instant,
    /// When the stream first got a queued request after its last demotion.
    pub serving_since: Option<Instant>,
    pub probed_at: Instant,
    pub receipt_at: Option<Instant>,
    /// When the newest request was sent that has a receipt from this stream.
    pub proven_sent_at: Option<Instant>,
    pub overloaded_at: Option<Instant>,
    /// The last failure and its node, unless a receipt followed it.
    pub failure: Option<(NodeIndex, NodeFailure)>,
}

fn is_within(time: Option<Instant>, interval: Duration, now: Instant) -> bool {
    time.is_some_and(|time| now < time + interval)
}

impl Stream {
    pub fn get_round_trip(&self) -> Duration {
        (self.connection.as_ref()).map_or(self.max_round_trip, |state| state.round_trip)
    }

    /// Returns the time from which the oldest unanswered request is late.
    pub fn get_timeout(&self) -> Option<Instant> {
        Some(self.connection.as_ref()?.get_first_timeout()?.0)
    }

    pub fn is_draining(&self) -> bool {
        (self.connection.as_ref()).is_some_and(|state| state.is_draining)
    }

    /// Whether the node's last answer was a receipt.
    pub fn is_committing(&self) -> bool {
        self.receipt_at.is_some() && self.failure.is_none()
    }

    pub fn has_recent_fault(&self, now: Instant) -> bool {
        is_within(self.demoted_at, HISTORY_INTERVAL, now)
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        is_within(self.overloaded_at, PROMISED_LATENCY, now)
    }

    /// Whether receipts for the unanswered requests are no longer expected.
    pub fn is_losing_requests(&self, now: Instant) -> bool {
        (self.health == Health::Failed && !self.is_draining())
            || (self.connection.as_ref()).is_some_and(|state| state.has_lost_request(now))
    }

    /// A request that `is_retry` was refused as overloaded. Those go one at a time to a node that may
    /// be overloaded too.
    pub fn may_send(&self, operator: Author, is_retry: bool, now: Instant) -> bool {
        self.health != Health::Failed
            && self.connection.as_ref().is_none_or(|state| {
                state.has_credit(operator, now)
                    && (!is_retry || self.is_committing() || state.get_operator_cost(operator) == 0)
            })
    }

    pub fn connect(&mut self, now: Instant) {
        self.connection = Some(StreamState::new(self.max_round_trip, now));
    }
}

struct Region {
    /// The nodes without a stream. The initial order is random, which spreads clients evenly.
    unused_nodes: VecDeque<NodeIndex>,
    connected_at: Option<Instant>,
}

pub struct StreamSet {
    pub connector: Connector,
    pub streams: Vec<Stream>,
    regions: Vec<Region>,
    /// The region of each stream that the set can have.
    stream_regions: Vec<RegionIndex>,
    next_connect_at: Instant,
    next_replacement_at: Instant,
    rng: SmallRng,
}

impl StreamSet {
    pub fn new(connector: Connector, rng: &mut impl Rng, now: Instant) -> Self {
        let (cluster, home) = (connector.get_cluster(), connector.get_region());
        let (mut regions, mut order) = (Vec::new(), Vec::new());
        for region in 0..cluster.get_region_count() {
            let nodes = cluster.get_region_nodes(region) & connector.get_nodes();
            let (mut nodes, position): (Vec<_>, u32) = (nodes.iter().collect(), rng.random());
            nodes.shuffle(rng);
            order.extend((0..nodes.len()).map(|index| {
                let round = index.saturating_sub(usize::from(region == home));
                (round, region != home, position, region)
            }));
            regions.push(Region {
                unused_nodes: nodes.into(),
                connected_at: None,
            });
        }
        order.sort_unstable();
        let mut stream_regions: Vec<_> = order.into_iter().map(|(.., region)| region).collect();
        // Once every region has a stream, further ones add credit, which is fastest at home.
        if let Some(extra) = stream_regions.get_mut(BASE_STREAM_COUNT.max(regions.len() + 1)..) {
            extra.sort_by_key(|&region| region != home);
        }
        let mut set = Self {
            connector,
            streams: Vec::new(),
            regions,
            stream_regions,
            next_connect_at: now + CONNECT_INTERVAL,
            next_replacement_at: now,
            rng: SmallRng::from_rng(rng),
        };
        set.add_streams(BASE_STREAM_COUNT, now);
        set
    }

    /// Grows the set to `stream_count`, if there are so many nodes. A stream connects at its first use.
    pub fn add_streams(&mut self, stream_count: usize, now: Instant) {
        while self.streams.len() < stream_count
            && let Some(&region) = self.stream_regions.get(self.streams.len())
            && let Some(node) = self.regions[region].unused_nodes.pop_front()
        {
            self.streams.push(Stream {
                node,
                region,
                max_round_trip: 2 * DELTA * u32::from(region != self.connector.get_region()),
                connection: None,
                health: Health::Healthy,
                demoted_at: None,
                demoted_until: now,
                serving_since: None,
                probed_at: now,
                receipt_at: None,
                proven_sent_at: None,
                overloaded_at: None,
                failure: None,
            });
        }
    }

    /// Gives every region a stream.
    pub fn add_all_regions(&mut self, now: Instant) {
        self.add_streams(self.regions.len() + 1, now);
    }

    /// Returns how many streams are probed and reconnected if the load needs `stream_count`. Only a
    /// search uses the others again after their failure.
    fn count_maintained_streams(&self, stream_count: usize) -> usize {
        stream_count
            .max(BASE_STREAM_COUNT)
            .max(self.regions.len() + 1)
    }

    /// Removes the last stream if it is idle, the set has more than `stream_count`, and one works.
    pub fn pop_idle_stream(&mut self, stream_count: usize, now: Instant) -> Option<Stream> {
        let is_extra =
            self.streams.len() > stream_count.max(BASE_STREAM_COUNT) && !self.have_all_failed();
        let stream = self.streams.pop_if(|stream| {
            let used_at = (stream.connection.as_ref()).map(|state| state.used_at);
            is_extra && !is_within(used_at.max(stream.demoted_at), HISTORY_INTERVAL, now)
        })?;
        (self.regions[stream.region].unused_nodes).push_back(stream.node);
        Some(stream)
    }

    pub fn find_index(&self, node: NodeIndex) -> Option<usize> {
        self.streams.iter().position(|stream| stream.node == node)
    }

    pub fn get_connection(&mut self, node: NodeIndex) -> Option<&mut StreamState> {
        let index = self.find_index(node)?;
        self.streams[index].connection.as_mut()
    }

    pub fn collect_nodes(&self, is_included: impl Fn(&Stream) -> bool) -> NodeSet {
        let streams = self.streams.iter().filter(|stream| is_included(stream));
        streams.map(|stream| stream.node).collect()
    }

    pub fn have_all_failed(&self) -> bool {
        (self.streams.iter()).all(|stream| stream.health == Health::Failed)
    }

    /// Returns the indexes of the streams, the best first.
    pub fn rank_streams(&self, now: Instant) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.streams.len()).collect();
        indexes.sort_by_key(|&index| {
            let stream = &self.streams[index];
            let is_losing_requests = stream.is_losing_requests(now);
            (stream.health, is_losing_requests, stream.get_round_trip())
        });
        indexes
    }

    /// Lowers the health of a stream to `health`.
    ///
    /// A faulty node could answer every probe in time and delay the other requests. So a stream that
    /// fails again right after it was restored stays demoted, for as long as another one has no faults.
    pub fn demote_stream(&mut self, index: usize, health: Health, now: Instant) {
        if self.streams[index].health >= Health::Late {
            self.streams[index].health = self.streams[index].health.max(health);
            return;
        }
        let is_first = self.rank_streams(now)[0] == index;
        let stream = &mut self.streams[index];
        stream.health = health;
        let region = stream.region;
        let is_repeated = is_within(stream.serving_since.take(), PROMISED_LATENCY, now);
        let is_repeated = stream.demoted_at.replace(now).is_some() && is_repeated;
        stream.demoted_until = now + DEMOTION_INTERVAL * u32::from(is_repeated);
        let has_alternative = self.streams.iter().any(|stream| {
            stream.health < Health::Late
                && stream.connection.is_some()
                && !stream.has_recent_fault(now)
        });
        for stream in &mut self.streams {
            if stream.region == region {
                stream.health = stream.health.max(Health::Suspected);
            } else if is_first {
                stream.health = stream.health.max(Health::Unconfirmed);
            }
            if !has_alternative {
                stream.demoted_until = stream.demoted_until.min(now);
            }
        }
    }

    /// Returns the unhealthy stream whose probe is due first. Nearer ones are probed more often, and
    /// those with a healthy substitute less often.
    pub fn select_probe_stream(&self, stream_count: usize, now: Instant) -> Option<usize> {
        let get_due_time = |stream: &Stream| stream.probed_at + 10 * stream.get_round_trip();
        let has_substitute = |stream: &Stream| {
            self.streams.iter().any(|other| {
                other.health == Health::Healthy && other.max_round_trip <= stream.max_round_trip
            })
        };
        let streams = self
            .streams
            .iter()
            .take(self.count_maintained_streams(stream_count));
        let candidates = streams.enumerate().filter(|(_, stream)| {
            stream.health != Health::Healthy
                && (now >= get_due_time(stream) + 2 * HEDGE_TIMEOUT || !has_substitute(stream))
                && stream.connection.is_some()
                && !stream.is_draining()
                && now >= stream.demoted_until
        });
        // The home region gets at least every second probe.
        let last_probed = self.streams.iter().max_by_key(|stream| stream.probed_at);
        let is_remote = |stream: &Stream| !stream.max_round_trip.is_zero();
        let due = candidates.min_by_key(|(_, stream)| {
            (
                last_probed.is_some_and(is_remote) && is_remote(stream),
                get_due_time(stream),
            )
        });
        due.map(|(index, _)| index)
    }

    /// Connects one stream that is broken or is an unused base stream, if there is one. A broken
    /// stream moves to another node of its region. Returns the node.
    pub fn connect_next_stream(&mut self, stream_count: usize, now: Instant) -> Option<NodeIndex> {
        // Random, so that the clients of a failed node do not reconnect together.
        self.next_connect_at = now + CONNECT_INTERVAL.mul_f64(self.rng.random_range(0.75..1.25));
        let have_all_failed = self.have_all_failed();
        let maintained_count = self.count_maintained_streams(stream_count);
        let candidates = self
            .streams
            .iter_mut()
            .take(maintained_count)
            .enumerate()
            .filter(|(index, stream)| {
                // The home region gets every second turn, unless its node has lied. Others are rarely
                // tried while a stream works.
                let has_lied = (stream.failure.as_ref())
                    .is_some_and(|(_, failure)| failure.kind == FailureKind::InvalidResponse);
                let is_urgent = have_all_failed || (stream.max_round_trip.is_zero() && !has_lied);
                let interval = if is_urgent {
                    CONNECT_INTERVAL * 4 / 3
                } else {
                    SUBMIT_TIMEOUT
                };
                stream.connection.is_none()
                    && (*index < BASE_STREAM_COUNT || stream.health == Health::Failed)
                    && !is_within(self.regions[stream.region].connected_at, interval, now)
            });
        let (_, stream) = candidates.min_by_key(|(_, stream)| {
            (
                stream.max_round_trip,
                self.regions[stream.region].connected_at,
            )
        })?;
        let region = &mut self.regions[stream.region];
        region.connected_at = Some(now);
        if stream.health == Health::Failed {
            region.unused_nodes.push_back(stream.node);
            stream.node = region.unused_nodes.pop_front()?;
        }
        stream.connect(now);
        Some(stream.node)
    }

    pub fn get_connect_deadline(&self) -> Instant {
        self.next_connect_at
    }

    /// Once per `HISTORY_INTERVAL`, returns a node that has been demoted for so long and can be replaced.
    pub fn select_replaced_node(&mut self, now: Instant) -> Option<NodeIndex> {
        let candidates = self.streams.iter().filter(|stream| {
            now >= self.next_replacement_at
                && stream.health >= Health::Late
                && !stream.has_recent_fault(now)
                && stream.get_timeout().is_none()
                && !self.regions[stream.region].unused_nodes.is_empty()
        });
        let (_, node) = candidates
            .filter_map(|stream| Some((stream.connection.as_ref()?.opened_at, stream.node)))
            .filter(|&(opened_at, _)| now >= opened_at + HISTORY_INTERVAL)
            .min()?;
        self.next_replacement_at = now + HISTORY_INTERVAL;
        Some(node)
    }

    /// Returns the failures that explain a request without a receipt. Unless the client `has_quorum`,
    /// they show overload only if no stream has failed otherwise, since faulty nodes may claim it.
    pub fn collect_failures(&self, has_quorum: bool) -> FailureTally {
        let failures = self
            .streams
            .iter()
            .filter_map(|stream| stream.failure.clone());
        let (overloads, others): (Vec<_>, Vec<_>) =
            failures.partition(|(_, failure)| failure.kind == FailureKind::Overloaded);
        let is_overloaded = others.is_empty() || (has_quorum && !overloads.is_empty());
        let mut tally = FailureTally::new(&self.connector);
        for (node, failure) in if is_overloaded { overloads } else { others } {
            tally.add_failure(node, failure);
        }
        tally
    }
}
