//! Fetches an answer once for all members of the region that send the same query.
//!
//! The members of a returning region hold the same table, so their queries are equal byte for byte.
//! The regional cache verifies nothing: only a holder of the reader's table could.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{Hash, NodeIndex, NodeSet};
use indexmap::IndexMap;

use super::calls::{Calls, MAX_CALL_COUNT};
use super::payload::MAX_PAYLOAD_BYTES;
use super::request_queue::{MAX_REQUESTS_PER_PEER, Requester};
use super::step::Step;
use super::{Answer, Query, Refusal, Reply, Request};

/// Covers the spread between the first and the last reader of a region.
const CACHE_LIFETIME: Duration = Duration::from_secs(20);
/// About half of a compressed table of 2 million prefixes: a member's part in a region of two.
const MAX_CACHE_BYTES: usize = 16 << 20;
const MAX_CACHE_ENTRY_COUNT: usize = 1024;

/// A slower answer demotes its upstream.
const SLOW_ANSWER_LATENCY: Duration = Duration::from_secs(1);

/// Upstreams charge this node's quota for every download. For this long after it has run out, each
/// other member may start only one at a time, so faulty ones cannot starve this node's own reader.
const THROTTLE_DURATION: Duration = Duration::from_secs(30);

struct Download {
    calls: Calls,
    query: Query,
    attempt_count: usize,
    /// The nodes not to ask: the first requester, and the whole region after one attempt.
    excluded: NodeSet,
    /// The number of `Refusal::Unavailable` replies.
    unavailable_count: usize,
    /// The first one started the download.
    requesters: Vec<Requester>,
    /// How many of `requesters` have been sent the size of the answer.
    notified_count: usize,
}

impl Download {
    /// Asks another upstream when one is due. Returns `false` if none is left.
    /// An upstream whose answer is overdue is asked again only if there is no other.
    fn poll(&mut self, step: &mut Step) -> bool {
        self.calls.check_deadlines(step, &self.query);
        if !self.calls.is_waiting()
            && self.attempt_count < MAX_CALL_COUNT
            && let Some(peer) = [self.excluded | self.calls.get_peers(), self.excluded]
                .into_iter()
                .find_map(|excluded| {
                    step.upstreams
                        .select_upstream(step.context, &self.query, excluded)
                })
        {
            self.calls.send_request(step, peer, &self.query, false);
            self.attempt_count += 1;
            self.excluded = step.upstreams.region;
        }

        self.calls.is_waiting()
    }
}

struct Cached {
    answer: Box<Answer>,
    expires_at: Duration,
}

/// Both maps have the hash of the whole query as their key, so a faulty member cannot influence the
/// answer to another query.
#[derive(Default)]
pub(super) struct RegionalCache {
    downloads: BTreeMap<Hash, Download>,
    /// Oldest first.
    answers: IndexMap<Hash, Cached>,
    cache_bytes: usize,
    throttled_until: Duration,
    /// Replies for the server to send.
    pub replies: Vec<(Requester, Reply)>,
}

impl RegionalCache {
    pub fn handle_request(&mut self, requester: Requester, request: Request, step: &Step) {
        let key = request.query.compute_hash();
        let waiting = self
            .downloads
            .values()
            .flat_map(|download| &download.requesters);
        let is_refused = waiting.filter(|other| other.peer == requester.peer).count()
            >= MAX_REQUESTS_PER_PEER
            || !self.downloads.contains_key(&key) && self.is_throttled(step, requester.peer);
        if let Some(cached) = self.answers.get(&key) {
            (self.replies).push((requester, Reply::Answer(cached.answer.clone())));
        } else if is_refused {
            (self.replies).push((requester, Reply::Refused(Refusal::Unavailable)));
        } else if let Some(download) = self.downloads.get_mut(&key) {
            download.requesters.push(requester);
        } else {
            let download = Download {
                calls: Calls::default(),
                query: request.query,
                attempt_count: 0,
                excluded: NodeSet::from_node(requester.peer),
                unavailable_count: 0,
                requesters: vec![requester],
                notified_count: 0,
            };
            self.downloads.insert(key, download);
        }
    }

    fn is_throttled(&self, step: &Step, member: NodeIndex) -> bool {
        step.context.now < self.throttled_until
            && member != step.upstreams.node
            && self
                .downloads
                .values()
                .any(|download| download.requesters[0].peer == member)
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        let matched = self.downloads.iter_mut().find_map(|(&key, download)| {
            Some((
                key,
                download
                    .calls
                    .match_reply(step, &download.query, from, id, reply)?,
                download,
            ))
        });
        let Some((key, latency, download)) = matched else {
            return;
        };
        match reply {
            Reply::Answer(answer) if answer.payload.len() <= MAX_PAYLOAD_BYTES => {
                step.upstreams.responsive.insert(from);
                // A change log keeps its upstream, so that one node is responsible for all of it.
                if latency > SLOW_ANSWER_LATENCY
                    && !matches!(download.query, Query::ChangeLog { .. })
                {
                    step.upstreams.demote_peer(from, &download.query);
                }
                let answer = Box::new(Answer {
                    relayed_from: Some(from),
                    ..Answer::clone(answer)
                });
                self.cache_bytes += answer.payload.len();
                self.answers.insert(
                    key,
                    Cached {
                        answer: answer.clone(),
                        expires_at: step.context.now + CACHE_LIFETIME,
                    },
                );
                self.finish_download(key, &Reply::Answer(answer));
            }
            _ => {
                download.unavailable_count +=
                    usize::from(matches!(reply, Reply::Refused(Refusal::Unavailable)));
                step.upstreams.demote_peer(from, &download.query);
                // Another upstream can answer if this one is at its limit, or is a member that has
                // just caught up and has no deltas.
                if matches!(
                    reply,
                    Reply::Refused(Refusal::Behind | Refusal::NotRetained)
                ) && !step.upstreams.region.contains(from)
                {
                    self.finish_download(key, reply);
                }
            }
        }
    }

    fn finish_download(&mut self, key: Hash, reply: &Reply) {
        let requesters = self
            .downloads
            .remove(&key)
            .into_iter()
            .flat_map(|download| download.requesters);
        self.replies
            .extend(requesters.map(|requester| (requester, reply.clone())));
    }

    pub fn poll(&mut self, step: &mut Step) {
        for download in self.downloads.values_mut() {
            if let Some(byte_count) = download.calls.get_claimed_size() {
                let requesters = download.requesters[download.notified_count..].iter();
                (self.replies)
                    .extend(requesters.map(|requester| (*requester, Reply::Size(byte_count))));
                download.notified_count = download.requesters.len();
            }
        }
        let failed: Vec<_> = self
            .downloads
            .iter_mut()
            .filter_map(|(&key, download)| (!download.poll(step)).then_some(key))
            .collect();
        for key in failed {
            if self.downloads[&key].unavailable_count > MAX_CALL_COUNT / 2 {
                self.throttled_until = step.context.now + THROTTLE_DURATION;
            }
            self.finish_download(key, &Reply::Refused(Refusal::Unavailable));
        }
    }

    /// Evicts answers that are expired, over the limits, or from an upstream that was caught lying.
    pub fn evict_answers(&mut self, step: &mut Step) {
        let now = step.context.now;
        let blamed = std::mem::take(&mut step.upstreams.newly_blamed);
        if !blamed.is_empty() {
            self.answers.retain(|_, cached| {
                cached
                    .answer
                    .relayed_from
                    .is_none_or(|upstream| !blamed.contains(upstream))
            });
            self.cache_bytes = self
                .answers
                .values()
                .map(|cached| cached.answer.payload.len())
                .sum();
        }
        while let Some((_, oldest)) = self.answers.first()
            && (now >= oldest.expires_at
                || self.cache_bytes > MAX_CACHE_BYTES
                || self.answers.len() > MAX_CACHE_ENTRY_COUNT)
        {
            self.cache_bytes -= oldest.answer.payload.len();
            self.answers.shift_remove_index(0);
        }
    }
}
