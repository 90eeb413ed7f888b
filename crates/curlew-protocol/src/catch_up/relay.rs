//! Fetches an answer once for all members of the region that send the same query.
//!
//! The members of a returning region hold the same table, so their queries are equal byte for byte.
//! The relay verifies nothing: only a holder of the reader's table could.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{Hash, NodeIndex, NodeSet};
use indexmap::IndexMap;

use super::payload::MAX_PAYLOAD_BYTES;
use super::server::{MAX_REQUESTS_PER_PEER, Requester};
use super::step::{Call, Step};
use super::{Answer, Query, Refusal, Reply, Request};

/// Covers the spread between the first and the last reader of a region.
const CACHE_LIFETIME: Duration = Duration::from_secs(20);
/// About half of a compressed table of 2 million prefixes: a member's part in a region of two.
const MAX_CACHE_BYTES: usize = 16 << 20;
const MAX_CACHE_ENTRY_COUNT: usize = 1024;

struct Download {
    call: Call,
    query: Query,
    timeout_exponent: u8,
    requesters: Vec<Requester>,
}

struct Cached {
    answer: Box<Answer>,
    expires_at: Duration,
}

/// Both maps have the hash of the whole query as their key, so a faulty member cannot influence the
/// answer to another query.
#[derive(Default)]
pub(super) struct Relay {
    downloads: BTreeMap<Hash, Download>,
    /// Oldest first.
    cache: IndexMap<Hash, Cached>,
    cache_bytes: usize,
    /// Replies for the server to send.
    pub replies: Vec<(Requester, Reply)>,
}

impl Relay {
    pub fn handle_request(&mut self, step: &mut Step, requester: Requester, request: Request) {
        let key = request.query.compute_hash();
        let waiting = self
            .downloads
            .values()
            .flat_map(|download| &download.requesters);
        if let Some(cached) = self.cache.get(&key) {
            self.replies
                .push((requester, Reply::Answer(cached.answer.clone())));
        } else if waiting.filter(|other| other.peer == requester.peer).count()
            >= MAX_REQUESTS_PER_PEER
        {
            self.replies
                .push((requester, Reply::Refused(Refusal::Unavailable)));
        } else if let Some(download) = self.downloads.get_mut(&key) {
            download.requesters.push(requester);
        } else if let Some(peer) = step.sources.select_upstream(
            step.context,
            &request.query,
            NodeSet::from_node(requester.peer),
        ) {
            let Request {
                query,
                timeout_exponent,
                ..
            } = request;
            let call = step.send_request(peer, &query, false, timeout_exponent);
            self.downloads.insert(
                key,
                Download {
                    call,
                    query,
                    timeout_exponent,
                    requesters: vec![requester],
                },
            );
        } else {
            self.replies
                .push((requester, Reply::Refused(Refusal::Unavailable)));
        }
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        let is_awaited = |download: &Download| (download.call.peer, download.call.id) == (from, id);
        let Some((&key, download)) = self
            .downloads
            .iter_mut()
            .find(|(_, download)| is_awaited(download))
        else {
            return;
        };
        let reply = match reply {
            Reply::Pending => return download.call.extend_deadline(),
            Reply::Answer(answer) if answer.payload.len() <= MAX_PAYLOAD_BYTES => {
                let answer = Box::new(Answer {
                    relayed_from: Some(from),
                    ..Answer::clone(answer)
                });
                self.cache_bytes += answer.payload.len();
                self.cache.insert(
                    key,
                    Cached {
                        answer: answer.clone(),
                        expires_at: step.context.now + CACHE_LIFETIME,
                    },
                );
                Reply::Answer(answer)
            }
            Reply::Answer(_) => {
                step.sources
                    .penalize_peer(from, &download.query, step.context.now);
                Reply::Refused(Refusal::Unavailable)
            }
            Reply::Refused(_) => {
                step.sources.demote_peer(from, &download.query);
                // A member that has just caught up has the view but no deltas.
                let region = step.sources.region;
                if region.contains(from)
                    && let Some(peer) =
                        step.sources
                            .select_upstream(step.context, &download.query, region)
                {
                    download.call =
                        step.send_request(peer, &download.query, false, download.timeout_exponent);
                    return;
                }
                reply.clone()
            }
        };
        self.finish_download(key, &reply);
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
        let (now, peers) = (step.context.now, step.context.peers);
        let has_failed = |call: &Call| now >= call.deadline || !peers.contains(call.peer);
        while let Some((&key, download)) = self
            .downloads
            .iter()
            .find(|(_, download)| has_failed(&download.call))
        {
            step.sources
                .penalize_peer(download.call.peer, &download.query, now);
            self.finish_download(key, &Reply::Refused(Refusal::TimedOut));
        }

        let blamed = std::mem::take(&mut step.sources.newly_blamed);
        if !blamed.is_empty() {
            self.cache.retain(|_, cached| {
                cached
                    .answer
                    .relayed_from
                    .is_none_or(|source| !blamed.contains(source))
            });
            self.cache_bytes = self
                .cache
                .values()
                .map(|cached| cached.answer.payload.len())
                .sum();
        }
        while let Some((_, oldest)) = self.cache.first()
            && (now >= oldest.expires_at
                || self.cache_bytes > MAX_CACHE_BYTES
                || self.cache.len() > MAX_CACHE_ENTRY_COUNT)
        {
            self.cache_bytes -= oldest.answer.payload.len();
            self.cache.shift_remove_index(0);
        }
    }
}
