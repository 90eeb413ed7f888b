//! Crosses a gap of any size at a cost that follows the table difference.
//!
//! A pass walks the key space with chunks. Each chunk comes from whichever view its upstream holds, at
//! or above the pass's start height, so no server pins a table. The decided table, joined with all
//! chunks and with the changes from the start height to a height above every chunk's, is the table
//! at that height. If those changes are lost, another pass fetches what differs by then.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_table::{ChunkRequest, Delta, RANGE_CHUNK_COUNT, Table, TableSync};
use curlew_types::{Certificate, Height, NodeIndex, NodeSet, SavedChunks};

use super::change_log::TransferChangeLog;
use super::fetch::Fetch;
use super::job::Verified;
use super::message::get_next_height;
use super::payload::{PayloadError, build_adoption};
use super::request_queue::create_bucket;
use super::step::{Origin, Step};
use super::{Context, Output, Query, Reply};

/// The rate of one reader whose upstreams are in its region.
const BYTES_PER_SECOND: usize = 8 << 20;
/// A chunk from another region is charged this many times. Such chunks mean that a whole region is
/// rebuilding its tables, so they are spread over about 7 s for 2 million prefixes.
const WIDE_AREA_COST_FACTOR: usize = 4;
/// The chunks that are in flight, under verification or not yet joined.
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 16;

/// A transfer without progress for this long is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

struct Pass {
    sync: TableSync,
    fetches: Vec<(ChunkRequest, Fetch)>,
    /// Equal for readers that share a plan, and unknown before the plan's view was certified.
    salt: u64,
    plan_origin: Origin,
    is_unbalanced: bool,
    change_log: TransferChangeLog,
}

enum Phase {
    Planning(Box<Fetch>),
    Reading(Box<Pass>),
}

pub(super) struct Transfer {
    phase: Phase,
    /// The decided table joined with verified chunks. It holds only certified records.
    table: Table,
    unjoined: Vec<Delta>,
    /// The highest view of any plan or chunk.
    highest: Option<Certificate>,
    /// The one running job that reads `table`: a join or the completion.
    table_job_id: Option<u64>,
    /// A plan with more chunks in one range serializes the pass, and is replaced. Doubles each time.
    max_range_chunk_count: usize,
    budget: TokenBucket,
    progressed_at: Duration,
}

impl Transfer {
    /// With `saved` chunks, the first pass is like the second one of a transfer that was cut off.
    pub fn new(context: &Context, saved: Option<SavedChunks>) -> Self {
        let (highest, unjoined) = saved.map(|saved| (saved.highest, saved.deltas)).unzip();
        let min_height = highest
            .as_ref()
            .map_or(get_next_height(context.height), Certificate::get_height);
        Self {
            phase: Phase::Planning(Fetch::new(Query::Plan { min_height }).into()),
            table: context.table.clone(),
            unjoined: unjoined.unwrap_or_default(),
            highest,
            table_job_id: None,
            max_range_chunk_count: 2 * RANGE_CHUNK_COUNT,
            budget: create_bucket(BYTES_PER_SECOND),
            progressed_at: context.now,
        }
    }

    fn is_stalled(&self, now: Duration) -> bool {
        self.table_job_id.is_none() && now >= self.progressed_at + STALL_TIMEOUT
    }

    pub fn is_advancing(&self, now: Duration) -> bool {
        self.highest.is_some() && !self.is_stalled(now)
    }

    /// Whether the decided view has overtaken the transfer.
    pub fn is_obsolete(&self, context: &Context) -> bool {
        let height = match &self.phase {
            Phase::Planning(fetch) => fetch.query.get_min_height(),
            Phase::Reading(pass) => pass.change_log.get_start_height(),
        };
        context.height >= height
    }

    /// Returns the peers that offer a lower view, unless this transfer will finish without them.
    /// While certificates form, every honest peer soon exceeds its height.
    pub fn find_lower_upstreams(&self, step: &Step) -> NodeSet {
        let context = step.context;
        (self.highest.as_ref())
            .filter(|_| context.is_urgent || self.is_stalled(context.now))
            .map(|highest| (step.upstreams).find_lower_upstreams(context, highest.get_height()))
            .unwrap_or_default()
    }

    pub fn get_fraction(&self) -> f64 {
        match &self.phase {
            Phase::Planning(_) => 0.0,
            Phase::Reading(pass) => pass.sync.get_fraction(),
        }
    }

    /// Starts another pass if the change log is lost or the plan is unbalanced.
    fn check_pass(&mut self, step: &mut Step) {
        let Phase::Reading(pass) = &self.phase else {
            return;
        };
        let mut query = Query::Plan {
            min_height: pass.change_log.get_start_height(),
        };
        if pass.change_log.is_lost() {
            query = Query::Plan {
                min_height: get_next_height(pass.change_log.end.get_height()),
            };
        } else if pass.is_unbalanced {
            self.max_range_chunk_count *= 2;
            step.upstreams
                .reject_peer(pass.plan_origin.peer, &query, step.context.now);
        } else {
            return;
        }
        self.phase = Phase::Planning(Fetch::new(query).into());
    }

    /// `target` is the height of a verified certificate.
    pub fn poll(&mut self, step: &mut Step, target: Height) {
        self.check_pass(step);
        self.start_join(step);
        let (pass, highest) = match (&mut self.phase, &self.highest) {
            (Phase::Reading(pass), Some(highest)) => (pass, highest),
            // The queries of a pass must describe the chunks already received.
            (Phase::Planning(_), _) if self.table_job_id.is_some() => return,
            (Phase::Planning(fetch), _) => return fetch.poll(step),
            (Phase::Reading(_), None) => return,
        };
        while (self.budget.try_take(0, step.context.now) || step.context.is_urgent)
            && let Some(request) = pass.sync.poll_request(self.unjoined.len())
        {
            let min_height = pass.change_log.get_start_height();
            let query = request.base.build_chunk_query(request.range, pass.salt);
            (pass.fetches).push((request, Fetch::new(Query::Chunk { min_height, query })));
        }
        pass.fetches
            .iter_mut()
            .for_each(|(_, fetch)| fetch.poll(step));

        let has_all_chunks = pass.sync.is_complete();
        if has_all_chunks && self.table_job_id.is_none() {
            // Without updates during the pass no delta is needed, and after a cold start none exists.
            let completion = if self.table.get_root() == highest.get_header().root {
                Some((highest.clone(), Default::default()))
            } else {
                let TransferChangeLog { end, delta, .. } = &pass.change_log;
                (end.get_height() >= highest.get_height()).then(|| (end.clone(), delta.clone()))
            };
            if let Some((certificate, delta)) = completion {
                return self.start_completion(step, certificate, delta);
            }
        }
        // On a slow link, the changes up to a chunk's view could expire before that chunk arrives.
        let needed_height = if has_all_chunks {
            highest.get_height()
        } else {
            target.max(highest.get_height())
        };
        pass.change_log.poll(step, needed_height, has_all_chunks);
    }

    fn start_table_job(
        &mut self,
        step: &mut Step,
        job: impl FnOnce(Table) -> Result<Verified, PayloadError> + Send + Sync + 'static,
    ) {
        let (id, table) = (step.upstreams.generate_id(), self.table.clone());
        self.table_job_id = Some(id);
        step.run_transfer_job(id, move || job(table));
    }

    fn start_join(&mut self, step: &mut Step) {
        if self.table_job_id.is_none() && !self.unjoined.is_empty() {
            let deltas = std::mem::take(&mut self.unjoined);
            self.start_table_job(step, move |table| {
                Ok(Verified::Joined(table.join_deltas(&deltas)))
            });
        }
    }

    fn start_completion(
        &mut self,
        step: &mut Step,
        certificate: Certificate,
        delta: std::sync::Arc<Delta>,
    ) {
        let (decided, height) = (step.context.table.clone(), step.context.height);
        self.start_table_job(step, move |table| {
            build_adoption(certificate, table.join_delta(&delta), &decided, height)
                .map(Verified::Complete)
        });
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        match &mut self.phase {
            Phase::Planning(fetch) => {
                if let Some(answer) = fetch.handle_reply(step, from, id, reply) {
                    step.verify_answer(id, &fetch.query, answer, |answer, certificate| {
                        Ok(Verified::Plan(certificate, answer.decode_plan()?))
                    });
                }
            }
            Phase::Reading(pass) => {
                pass.change_log.handle_reply(step, from, id, reply);
                for (request, fetch) in &mut pass.fetches {
                    if let Some(answer) = fetch.handle_reply(step, from, id, reply)
                        && let Query::Chunk { query, .. } = &fetch.query
                    {
                        if !step.context.is_urgent {
                            let upstream = answer.relayed_from.unwrap_or(from);
                            let factor = if step.upstreams.region.contains(upstream) {
                                1
                            } else {
                                WIDE_AREA_COST_FACTOR
                            };
                            self.budget
                                .take_tokens(factor * answer.payload.len(), step.context.now);
                        }
                        let (base, query) = (request.base.clone(), query.clone());
                        step.verify_answer(id, &fetch.query, answer, move |answer, certificate| {
                            Ok(Verified::Chunk(
                                certificate,
                                answer.verify_chunk(&base, &query)?,
                            ))
                        });
                    }
                }
            }
        }
    }

    pub fn handle_job(&mut self, step: &mut Step, id: u64, result: Result<Verified, PayloadError>) {
        let now = step.context.now;
        let is_table_job = self
            .table_job_id
            .take_if(|table_job_id| *table_job_id == id)
            .is_some();
        let is_awaited = |fetch: &Fetch| fetch.get_origin(id).is_some();
        match (result, &mut self.phase) {
            (Ok(Verified::Joined(table)), _) if is_table_job => self.table = table,
            (Ok(Verified::Complete(adoption)), _)
                if is_table_job && adoption.view.get_height() > step.context.height =>
            {
                step.outputs.push(Output::Adopt(adoption));
            }
            (Ok(Verified::Plan(certificate, ranges)), Phase::Planning(fetch)) => {
                let Some(plan_origin) = fetch.get_origin(id) else {
                    return;
                };
                self.note_certificate(&certificate);
                self.phase = Phase::Reading(Box::new(Pass {
                    sync: TableSync::new(&self.table, &ranges, INITIAL_WINDOW, MAX_WINDOW),
                    fetches: Vec::new(),
                    salt: u64::from_le_bytes(std::array::from_fn(|index| {
                        certificate.as_wire().signature.0[8 + index]
                    })),
                    plan_origin,
                    is_unbalanced: false,
                    change_log: TransferChangeLog::new(certificate, now),
                }));
            }
            (Ok(Verified::Chunk(certificate, chunk)), Phase::Reading(pass)) => {
                let Some(index) = pass.fetches.iter().position(|(_, fetch)| is_awaited(fetch))
                else {
                    return;
                };
                let (request, fetch) = pass.fetches.remove(index);
                pass.is_unbalanced |= chunk.remainder.is_some()
                    && request.chunk_count + 1 >= self.max_range_chunk_count;
                (pass.sync).finish_request(request, chunk.remainder, fetch.latency);
                self.unjoined
                    .extend(Some(chunk.delta).filter(|delta| !delta.is_empty()));
                self.note_certificate(&certificate);
            }
            (Ok(Verified::ChangeLog(end, merged)), Phase::Reading(pass)) => {
                if !pass.change_log.extend_delta(now, id, end, merged) {
                    return;
                }
            }
            (Err(error), Phase::Reading(pass)) if is_table_job => {
                return pass.change_log.restart_delta(step, &error);
            }
            (Err(error), Phase::Reading(pass)) => {
                return match pass.fetches.iter_mut().find(|(_, fetch)| is_awaited(fetch)) {
                    Some((request, fetch)) => {
                        fetch.reject_answer(step, &error);
                        // A collision of fingerprints would repeat with the shared salt.
                        if !fetch.is_shared()
                            && let Query::Chunk { min_height, .. } = fetch.query
                        {
                            let query = request
                                .base
                                .build_chunk_query(request.range, step.upstreams.generate_id());
                            fetch.replace_query(Query::Chunk { min_height, query });
                        }
                    }
                    None => pass.change_log.handle_error(step, id, &error),
                };
            }
            (Err(error), Phase::Planning(fetch)) if is_awaited(fetch) => {
                return fetch.reject_answer(step, &error);
            }
            _ => return,
        }
        self.progressed_at = now;
    }

    fn note_certificate(&mut self, certificate: &Certificate) {
        if self
            .highest
            .as_ref()
            .is_none_or(|highest| highest.get_height() < certificate.get_height())
        {
            self.highest = Some(certificate.clone());
        }
    }
}
