//! An in-memory network of `CatchUp` instances with simulated time and real signatures.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_protocol::catch_up::{
    CatchUp, Context, JobOutput, Message, Output, Query, Reply, SavedChunks,
};
use curlew_table::{Delta, Entry, Prefix, Record, Route, Table};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

pub const REGION_DELAY: Duration = Duration::from_millis(1);
const WIDE_AREA_DELAY: Duration = Duration::from_millis(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const VIEW_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Replaces or drops each reply of a faulty node.
pub type Fault = fn(Reply) -> Option<Reply>;

pub struct Node {
    pub catch_up: CatchUp,
    pub view: Option<View>,
    /// Whether the node adopts each new view directly, as from the live stream.
    pub is_live: bool,
    pub fault: Option<Fault>,
    busy_until: Duration,
    saved_chunks: Vec<(Certificate, Delta)>,
}

enum Event {
    Poll,
    Commit,
    Heartbeat,
    Message(NodeIndex, NodeIndex, Vec<u8>),
    Job(NodeIndex, JobOutput),
}

#[derive(Debug, Default)]
pub struct Counters {
    pub wide_area_bytes: usize,
    pub request_count: usize,
    /// Plan queries that crossed the wide area.
    pub plan_count: usize,
    pub max_link_queue: Duration,
    pub reported: NodeSet,
}

pub struct Network {
    pub cluster: Arc<Cluster>,
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub counters: Counters,
    pub newest: Option<View>,
    pub updates_per_second: u32,
    /// Per direction and pair of regions.
    pub link_bytes_per_second: f64,
    /// Messages between regions arrive at multiples of this interval, as at a node that is often descheduled.
    pub receive_interval: Duration,
    /// These nodes reach only each other.
    pub isolated: NodeSet,
    pub is_urgent: bool,
    /// Whether jobs take their measured time, on one thread per node, instead of no time.
    pub measures_jobs: bool,
    prefix_count: u32,
    node_keys: Vec<NodeKeys>,
    rng: ChaCha12Rng,
    events: BTreeMap<(Duration, u64), Event>,
    link_free_at: BTreeMap<(RegionIndex, RegionIndex), Duration>,
}

pub fn create_record(index: u32, version: u64, route_index: u32) -> Record {
    let prefix = Prefix::new(Ipv4Addr::from_bits((index * 7) << 8).into(), 24).unwrap();
    let route = Route::new(
        &[Ipv4Addr::from_bits(0x0a00_0000 + route_index).into()],
        100,
    )
    .ok();
    Record::Route(
        prefix,
        Entry {
            epoch: 1,
            version,
            operator_id: 0,
            route,
        },
    )
}

pub fn get_height(view: &Option<View>) -> Height {
    view.as_ref().map_or(
        Height {
            epoch: 1,
            term: 0,
            sequence: 0,
        },
        View::get_height,
    )
}

fn get_table(view: &Option<View>) -> Table {
    view.as_ref()
        .map(|view| view.get_table().clone())
        .unwrap_or_default()
}

impl Network {
    /// Node `i` is in region `i % region_count`. No view exists yet.
    pub fn new(node_count: usize, region_count: usize, prefix_count: u32, seed: u64) -> Self {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let mut spec = Spec::new(node_count);
        spec.regions.truncate(region_count);
        let Generated {
            cluster, node_keys, ..
        } = generate_cluster(&spec, &mut rng).unwrap();
        let cluster = Arc::new(cluster);
        let nodes = cluster.get_all_nodes().iter().map(|node| Node {
            catch_up: CatchUp::new(cluster.clone(), node, rng.random()),
            view: None,
            is_live: true,
            fault: None,
            busy_until: Duration::ZERO,
            saved_chunks: Vec::new(),
        });
        Self {
            nodes: nodes.collect(),
            cluster,
            now: Duration::ZERO,
            counters: Counters::default(),
            newest: None,
            updates_per_second: 0,
            link_bytes_per_second: 100e6 / 8.0,
            receive_interval: Duration::from_nanos(1),
            isolated: NodeSet::default(),
            is_urgent: false,
            measures_jobs: false,
            prefix_count,
            node_keys,
            rng,
            events: (0..)
                .map(|index| (Duration::ZERO, index))
                .zip([Event::Commit, Event::Heartbeat, Event::Poll])
                .collect(),
            link_free_at: BTreeMap::new(),
        }
    }

    pub fn stop_stream(&mut self, nodes: NodeSet) {
        nodes
            .iter()
            .for_each(|node| self.nodes[usize::from(node)].is_live = false);
    }

    /// Discards the history and all work of `node`, except its verified chunks.
    pub fn restart_node(&mut self, node: NodeIndex) {
        self.nodes[usize::from(node)].catch_up =
            CatchUp::new(self.cluster.clone(), node, self.rng.random());
        self.events
            .retain(|_, event| !matches!(event, Event::Job(owner, _) if *owner == node));
        let node = &mut self.nodes[usize::from(node)];
        let (certificates, deltas): (Vec<_>, _) = node.saved_chunks.iter().cloned().unzip();
        if let Some(highest) = certificates.into_iter().max_by_key(Certificate::get_height) {
            node.catch_up
                .resume_transfer(SavedChunks { highest, deltas });
        }
    }

    /// Certifies a view that updates the prefixes at `indexes`, with a timestamp `elapsed` later.
    pub fn commit_updates(&mut self, indexes: impl IntoIterator<Item = u32>, elapsed: Duration) {
        let previous_us = self
            .newest
            .as_ref()
            .map_or(0, |view| view.get_certificate().get_header().timestamp_us);
        let timestamp_us = previous_us + elapsed.as_micros() as u64;
        let records = indexes.into_iter().map(|index| {
            create_record(
                index,
                self.rng.random_range(previous_us..timestamp_us),
                self.rng.random_range(0..4096),
            )
        });
        let delta: Delta = records.collect();
        let table = get_table(&self.newest).join_records(delta.iter());
        let base = get_height(&self.newest);
        let height = Height {
            epoch: 1,
            term: 1,
            sequence: base.sequence + 1,
        };
        let header = Header {
            cluster_hash: self.cluster.get_hash(),
            height,
            timestamp_us,
            root: table.get_root(),
        };
        let votes: Vec<_> = (0..)
            .zip(&self.node_keys[..self.cluster.get_quorum()])
            .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
            .collect();
        let wire = PartialCertificate::aggregate(&votes.iter().collect::<Vec<_>>(), &self.cluster)
            .unwrap();
        let view = View::new(verify_certificate(wire, &self.cluster).unwrap(), table).unwrap();
        self.newest = Some(view.clone());
        let adoption = Adoption {
            view,
            base,
            change: Change::Delta(delta.into()),
        };
        for node in self.nodes.iter_mut().filter(|node| node.is_live) {
            node.catch_up.record_adoption(&adoption);
            node.view = self.newest.clone();
        }
    }

    /// Updates every `stride`th prefix over an hour, and lets the deltas expire.
    pub fn commit_expired_updates(&mut self, stride: usize) {
        self.commit_updates(
            (0..self.prefix_count).step_by(stride),
            Duration::from_secs(3600),
        );
        self.commit_updates([], Duration::from_secs(61));
    }

    pub fn compute_compressed_table_bytes(&self) -> usize {
        get_table(&self.newest)
            .iter()
            .collect::<Delta>()
            .encode()
            .len()
    }

    fn schedule_event(&mut self, at: Duration, event: Event) {
        self.events.insert((at, self.rng.random()), event);
    }

    fn get_peers(&self, node: NodeIndex) -> NodeSet {
        let side = if self.isolated.contains(node) {
            self.isolated
        } else {
            self.cluster.get_all_nodes() - self.isolated
        };
        side - NodeSet::from_node(node)
    }

    /// Executes the outputs of `call`. Fails on a wrong adoption or a report of an honest node.
    pub fn call_node(
        &mut self,
        index: NodeIndex,
        call: impl FnOnce(&mut CatchUp, &Context) -> Vec<Output>,
    ) {
        let view = self.nodes[usize::from(index)].view.clone();
        let (height, table) = (get_height(&view), get_table(&view));
        let context = Context {
            now: self.now,
            height,
            table: &table,
            view: view.as_ref(),
            peers: self.get_peers(index),
            is_urgent: self.is_urgent,
        };
        for output in call(&mut self.nodes[usize::from(index)].catch_up, &context) {
            let node = &mut self.nodes[usize::from(index)];
            match output {
                Output::Send {
                    to,
                    message,
                    is_bulk,
                } => self.send_message(index, to, message, is_bulk),
                Output::RunJob(job) => {
                    let started_at = Instant::now();
                    let output = job.run();
                    if let Some((certificate, delta)) = output.get_verified_chunk() {
                        node.saved_chunks.push((certificate.clone(), delta.clone()));
                    }
                    let finished_at = node.busy_until.max(self.now)
                        + started_at.elapsed() * u32::from(self.measures_jobs);
                    node.busy_until = finished_at;
                    self.schedule_event(finished_at, Event::Job(index, output));
                }
                Output::Adopt(adoption) => {
                    assert!(adoption.base <= height && height < adoption.view.get_height());
                    assert_eq!(
                        table
                            .join_records(adoption.change.iter_records())
                            .get_root(),
                        adoption.view.get_table().get_root()
                    );
                    assert!(
                        adoption.base < height
                            || adoption
                                .change
                                .iter_records()
                                .all(|record| !table.dominates_record(&record))
                    );
                    node.catch_up.record_adoption(&adoption);
                    node.view = Some(adoption.view);
                }
                Output::Misbehaved { peer, reason } => {
                    assert!(
                        self.nodes[usize::from(peer)].fault.is_some(),
                        "honest node {peer} was reported: {reason}"
                    );
                    self.counters.reported.insert(peer);
                }
            }
        }
    }

    /// Other messages overtake the bulk messages in a link's queue.
    pub fn send_message(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        message: Message,
        is_bulk: bool,
    ) {
        assert_ne!(from, to);
        let message = match (message, self.nodes[usize::from(from)].fault) {
            (Message::Reply { id, reply }, Some(fault)) => match fault(reply) {
                Some(reply) => Message::Reply { id, reply },
                None => return,
            },
            (message, _) => message,
        };
        let bytes = encode_borsh(&message);
        assert!(bytes.len() <= 4 << 20);
        let link = (self.cluster.get_region(from), self.cluster.get_region(to));
        if let Message::Request(request) = &message {
            self.counters.request_count += 1;
            self.counters.plan_count +=
                usize::from(link.0 != link.1 && matches!(request.query, Query::Plan { .. }));
        }
        let mut arrives_at = self.now + REGION_DELAY;
        if link.0 != link.1 {
            let free_at = self.link_free_at.entry(link).or_default();
            let duration = Duration::from_secs_f64(bytes.len() as f64 / self.link_bytes_per_second);
            *free_at = self.now.max(*free_at) + duration;
            self.counters.wide_area_bytes += bytes.len();
            self.counters.max_link_queue = self.counters.max_link_queue.max(*free_at - self.now);
            arrives_at = WIDE_AREA_DELAY
                + if is_bulk {
                    *free_at
                } else {
                    self.now + duration
                };
            let interval_ns = self.receive_interval.as_nanos();
            arrives_at =
                Duration::from_nanos_u128(arrives_at.as_nanos().next_multiple_of(interval_ns));
        }
        self.schedule_event(arrives_at, Event::Message(from, to, bytes));
    }

    /// Faulty nodes claim the maximum height.
    fn exchange_heartbeats(&mut self) {
        let maximum = Height {
            epoch: 1,
            term: u64::MAX,
            sequence: u64::MAX,
        };
        let claims: Vec<_> = self
            .nodes
            .iter()
            .map(|node| node.fault.map_or(get_height(&node.view), |_| maximum))
            .collect();
        let target = get_height(&self.newest);
        for node in self.cluster.get_all_nodes().iter() {
            self.call_node(node, |catch_up, context| {
                context.peers.iter().for_each(|peer| {
                    catch_up.note_peer_height(peer, claims[usize::from(peer)], context.now)
                });
                catch_up.request_height(target);
                catch_up.poll(context)
            });
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Poll => {
                self.cluster
                    .get_all_nodes()
                    .iter()
                    .for_each(|node| self.call_node(node, CatchUp::poll));
                self.schedule_event(self.now + POLL_INTERVAL, event);
            }
            Event::Commit => {
                let update_count =
                    (f64::from(self.updates_per_second) * VIEW_INTERVAL.as_secs_f64()) as usize;
                if update_count > 0 {
                    let indexes: Vec<_> = (0..update_count)
                        .map(|_| self.rng.random_range(0..self.prefix_count))
                        .collect();
                    self.commit_updates(indexes, VIEW_INTERVAL);
                }
                self.schedule_event(self.now + VIEW_INTERVAL, event);
            }
            Event::Heartbeat => {
                self.exchange_heartbeats();
                self.schedule_event(self.now + HEARTBEAT_INTERVAL, event);
            }
            Event::Message(from, to, bytes) if self.get_peers(to).contains(from) => {
                self.call_node(to, |catch_up, context| {
                    catch_up.handle_message(context, from, borsh::from_slice(&bytes).unwrap())
                });
            }
            Event::Message(..) => {}
            Event::Job(node, output) => self.call_node(node, |catch_up, context| {
                catch_up.handle_job(context, output)
            }),
        }
    }

    /// Returns the simulated time that passed.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            let progress = || {
                self.nodes
                    .iter()
                    .filter_map(|node| node.catch_up.get_progress())
                    .collect::<Vec<_>>()
            };
            assert!(
                self.now - started_at < timeout,
                "timeout {timeout:?} expired: {:?} {:?}",
                self.counters,
                progress()
            );
            let ((at, _), event) = self.events.pop_first().unwrap();
            self.now = at;
            self.handle_event(event);
        }
        self.now - started_at
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.wait_until(Duration::MAX, |network| network.now >= end);
    }

    /// Waits until every honest node is within a second of the newest view, or at it without updates.
    #[track_caller]
    pub fn wait_until_current(&mut self, timeout: Duration) -> Duration {
        let max_lag = if self.updates_per_second > 0 { 4 } else { 0 };
        let minimum = get_height(&self.newest).sequence;
        self.wait_until(timeout, |network| {
            let expected =
                minimum.max(get_height(&network.newest).sequence.saturating_sub(max_lag));
            network
                .nodes
                .iter()
                .all(|node| node.fault.is_some() || get_height(&node.view).sequence >= expected)
        })
    }

    /// Loads the table, then lets region 0 miss updates of every `stride`th prefix.
    pub fn make_region_stale(&mut self, stride: usize) {
        self.commit_expired_updates(1);
        self.stop_stream(self.cluster.get_region_nodes(0));
        self.commit_expired_updates(stride);
    }
}
