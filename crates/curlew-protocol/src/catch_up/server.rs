//! Answers queries from the decided view and its history, within limits per peer and in total.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_table::MAX_CHUNK_RECORD_COUNT;
use curlew_types::{Adoption, Certificate, Change, Height, NodeIndex, ViewHistory};

use super::bandwidth::PADDING_BYTES;
use super::job::{Finished, Served};
use super::payload::{self, MAX_DELTA_RECORD_COUNT};
use super::quotas::Quotas;
use super::regional_cache::RegionalCache;
use super::request_queue::{Class, RequestQueue, Requester};
use super::step::Step;
use super::{Context, Job, Output, Query, Refusal, Reply, Request};

/// Concurrent jobs per class. Holds also while the rate limits are lifted.
const MAX_JOB_COUNT: usize = 2;
/// A delta of at most this many records is served as live traffic.
const SMALL_DELTA_RECORD_COUNT: usize = 16_384;
/// A delta of at most this size is sent with the priority of live traffic.
const SMALL_DELTA_BYTES: usize = 256 << 10;
/// The size of a larger delta is sent ahead to another region, where the link may be slow.
const UNANNOUNCED_DELTA_BYTES: usize = 16 << 10;
/// Changes are added to a delta up to this many records.
const DELTA_RECORD_COUNT: usize = 100_000;
/// Charged for every reply in addition to its bytes.
const REPLY_COST_BYTES: usize = 2 << 10;
/// The minimum charge for building a plan or a chunk, which can be small and still take work.
const SCAN_COST_BYTES: usize = 48 << 10;
/// The minimum charge for merging one record, which the merge may drop.
const RECORD_COST_BYTES: usize = 8;
/// Shared by all peers that have exhausted their quota: about 1% of a core, and 0.25 MB/s.
const SPARE_RECORDS_PER_SECOND: usize = 30_000;
const SPARE_BURST_RECORD_COUNT: usize = 1_000_000;
/// The outage quotas begin this long into a stall, so that a proposer change is not slowed by a flood.
const QUOTA_LIFT_DELAY: Duration = Duration::from_secs(3);
/// The minimum charge for an answer.
const MIN_ANSWER_RECORD_COUNT: usize = 100;

/// Builds a reply on a background thread.
type BuildReply = Box<dyn FnOnce() -> Reply + Send + Sync>;

pub(super) struct Server {
    history: ViewHistory,
    quotas: Quotas,
    /// Granted in addition during an outage, in which this node may be the only upstream of a reader.
    outage_quotas: Quotas,
    spare_budget: TokenBucket,
    urgent_since: Option<Duration>,
    cache: RegionalCache,
    /// By `Class`.
    queues: [RequestQueue; Class::ALL.len()],
    job_counts: [usize; Class::ALL.len()],
}

impl Server {
    pub fn new() -> Self {
        Self {
            history: ViewHistory::default(),
            quotas: Quotas::default(),
            outage_quotas: Quotas::default(),
            spare_budget: TokenBucket::new(SPARE_RECORDS_PER_SECOND, SPARE_BURST_RECORD_COUNT),
            urgent_since: None,
            cache: RegionalCache::default(),
            queues: Class::ALL.map(Class::create_queue),
            job_counts: [0; _],
        }
    }

    pub fn record_adoption(&mut self, adoption: &Adoption) {
        self.history.push(adoption);
        self.quotas
            .record_changes(adoption.change.get_record_count());
    }

    /// Charges the work of `query` to the quota of `peer`, or else to the spare budget.
    fn admit_query(&mut self, step: &Step, peer: NodeIndex, query: &Query) -> bool {
        let Context { now, table, .. } = *step.context;
        let count_since = |height| self.history.count_records_since(height).unwrap_or(0);
        let record_count = match *query {
            Query::Delta { since } | Query::ChangeLog { since } => {
                count_since(since).min(DELTA_RECORD_COUNT)
            }
            Query::Chunk { .. } => table.get_record_count().min(MAX_CHUNK_RECORD_COUNT),
            Query::Plan { .. } | Query::Probe => 0,
        }
        .max(MIN_ANSWER_RECORD_COUNT);
        let retained_count = self.history.get_oldest_base().map_or(0, count_since);
        for quotas in [&mut self.quotas, &mut self.outage_quotas] {
            quotas.advance_time(table.get_record_count().max(retained_count), now);
        }
        let cluster = &step.upstreams.cluster;
        let region_size = cluster.get_region_nodes(cluster.get_region(peer)).len();
        let upstream_count = if step.upstreams.region.contains(peer) {
            region_size - 1
        } else {
            cluster.get_node_count() - region_size
        };
        let is_outage = (self.urgent_since).is_some_and(|since| now >= since + QUOTA_LIFT_DELAY);
        (is_outage && self.outage_quotas.try_charge(peer, record_count, 1))
            || self.quotas.try_charge(peer, record_count, upstream_count)
            || self.spare_budget.try_take(record_count, now)
    }

    pub fn handle_request(&mut self, step: &mut Step, from: NodeIndex, request: Request) {
        let (id, is_member) = (request.id, step.upstreams.region.contains(from));
        let class = match self.check_query(step.context, &request.query) {
            Ok(true) => Class::SmallDelta,
            Ok(false) if is_member => Class::RegionBulk,
            Ok(false) => Class::RemoteBulk,
            Err(_) if request.may_relay && is_member => Class::Relayed,
            Err(refusal) => return step.send_reply(from, id, Reply::Refused(refusal), false),
        };
        let is_admitted = self.queues[class as usize].has_capacity(from)
            && (class == Class::Relayed || self.admit_query(step, from, &request.query));
        if !is_admitted {
            return step.send_reply(from, id, Reply::Refused(Refusal::Unavailable), false);
        }
        self.queues[class as usize].push_request(from, request);
        if class != Class::SmallDelta || !is_member {
            // Between regions even a small delta can take longer than the reply timeout.
            step.send_reply(from, id, Reply::Pending, false);
        }
    }

    /// Checks that this node can answer `query` itself. Returns whether the answer is a small delta.
    fn check_query(&self, context: &Context, query: &Query) -> Result<bool, Refusal> {
        if context.view.is_none() || context.height < query.get_min_height() {
            return Err(Refusal::Behind);
        }
        let (Query::Delta { since } | Query::ChangeLog { since }) = *query else {
            return Ok(false);
        };
        let record_count = self
            .history
            .count_records_since(since)
            .ok_or(Refusal::NotRetained)?;
        Ok(record_count <= SMALL_DELTA_RECORD_COUNT)
    }

    /// Returns the work of answering `query`, and its minimum cost in bytes, or a reply that needs no work.
    fn prepare_reply(&self, context: &Context, query: Query) -> Result<(BuildReply, usize), Reply> {
        let view = context.view.ok_or(Reply::Refused(Refusal::Behind))?.clone();
        match query {
            Query::Probe => Err(Reply::Padding([0; PADDING_BYTES].as_slice().into())),
            Query::Delta { since } | Query::ChangeLog { since } => {
                self.prepare_delta(since).map_err(Reply::Refused)
            }
            Query::Plan { .. } => Ok((
                Box::new(move || payload::build_plan(&view)),
                SCAN_COST_BYTES,
            )),
            Query::Chunk { query, .. } => Ok((
                Box::new(move || payload::build_chunk(&view, &query)),
                SCAN_COST_BYTES,
            )),
        }
    }

    fn prepare_delta(&self, since: Height) -> Result<(BuildReply, usize), Refusal> {
        let (mut certificates, mut changes): (Vec<Certificate>, Vec<Change>) = Default::default();
        let mut record_count = 0;
        for (certificate, change) in self.history.iter_since(since).ok_or(Refusal::NotRetained)? {
            let limit = if changes.is_empty() {
                MAX_DELTA_RECORD_COUNT
            } else {
                DELTA_RECORD_COUNT
            };
            if record_count + change.get_record_count() > limit {
                break;
            }
            record_count += change.get_record_count().max(1);
            certificates.push(certificate.clone());
            changes.push(change.clone());
        }
        Ok((
            Box::new(move || payload::build_delta(&certificates, &changes)),
            record_count * RECORD_COST_BYTES,
        ))
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        self.cache.handle_reply(step, from, id, reply);
    }

    pub fn handle_job(&mut self, step: &mut Step, served: Served) {
        self.job_counts[served.requester.class as usize] -= 1;
        self.send_reply(step, served.requester, served.reply, served.min_cost_bytes);
    }

    pub fn poll(&mut self, step: &mut Step) {
        self.urgent_since = step
            .context
            .is_urgent
            .then(|| self.urgent_since.unwrap_or(step.context.now));
        self.cache.evict_answers(step);
        for class in Class::ALL {
            while self.job_counts[class as usize] < MAX_JOB_COUNT
                && let Some((peer, request)) = self.queues[class as usize].pop_request(step.context)
            {
                let is_chunk = matches!(request.query, Query::Chunk { .. });
                self.start_request(
                    step,
                    Requester {
                        peer,
                        id: request.id,
                        class,
                        is_chunk,
                    },
                    request,
                );
            }
        }
        self.cache.poll(step);
        self.send_relayed_replies(step);
    }

    fn start_request(&mut self, step: &mut Step, requester: Requester, request: Request) {
        if requester.class == Class::Relayed {
            self.cache.handle_request(requester, request, step);
            return self.send_relayed_replies(step);
        }
        match self.prepare_reply(step.context, request.query) {
            Ok((build_reply, min_cost_bytes)) => {
                self.job_counts[requester.class as usize] += 1;
                let work = Box::new(move || {
                    Finished::Server(Served {
                        requester,
                        reply: build_reply(),
                        min_cost_bytes,
                    })
                });
                let is_bulk = requester.class != Class::SmallDelta && !step.context.is_urgent;
                step.outputs.push(Output::RunJob(Job {
                    work,
                    is_low_priority: is_bulk,
                }));
            }
            Err(reply) => self.send_reply(step, requester, reply, 0),
        }
    }

    fn send_relayed_replies(&mut self, step: &mut Step) {
        for (requester, reply) in std::mem::take(&mut self.cache.replies) {
            self.send_reply(step, requester, reply, 0);
        }
    }

    fn send_reply(
        &mut self,
        step: &mut Step,
        requester: Requester,
        reply: Reply,
        min_cost_bytes: usize,
    ) {
        let Requester {
            peer,
            id,
            class,
            is_chunk,
        } = requester;
        let byte_count = if let Reply::Answer(answer) = &reply {
            answer.payload.len()
        } else {
            0
        };
        self.queues[class as usize].charge_peer(
            step.context,
            peer,
            REPLY_COST_BYTES + byte_count.max(min_cost_bytes),
        );
        if !is_chunk
            && byte_count > UNANNOUNCED_DELTA_BYTES
            && !step.upstreams.region.contains(peer)
        {
            step.send_reply(peer, id, Reply::Size(byte_count as u32), false);
        }
        step.send_reply(peer, id, reply, is_chunk || byte_count > SMALL_DELTA_BYTES);
    }
}
