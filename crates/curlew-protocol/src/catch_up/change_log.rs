//! The merged changes since the start of a pass, collected before peers stop retaining them.
//!
//! They cannot be verified before the pass ends, so they all come through one owner from one upstream
//! while that works: with several upstreams, one liar among them would spoil nearly every attempt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_table::Delta;
use curlew_types::{Certificate, Hash, Height, NodeIndex};

use super::fetch::Fetch;
use super::job::Verified;
use super::payload::{MAX_DELTA_RECORD_COUNT, PayloadError};
use super::step::{Origin, Step};
use super::{Query, Reply};

/// The pause between deltas while chunks remain. Far below the retention of a minute.
const FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// The changes are taken to be lost after this many `Refusal::NotRetained` replies.
const NOT_RETAINED_THRESHOLD: u32 = 6;
/// Most memory in the merged, unverified records: a rewrite of about three million routes.
const MAX_MERGED_BYTES: usize = 96 << 20;

pub(super) struct TransferChangeLog {
    start: Certificate,
    /// The view that `delta` leads to from `start`.
    pub end: Certificate,
    pub delta: Arc<Delta>,
    origins: BTreeSet<Origin>,
    owner_key: Hash,
    /// With the height that was needed when it began.
    fetch: Option<(Fetch, Height)>,
    next_fetch_at: Duration,
}

impl TransferChangeLog {
    pub fn new(start: Certificate, now: Duration) -> Self {
        let owner_key = start.get_header().root;
        Self {
            end: start.clone(),
            start,
            delta: Arc::default(),
            origins: BTreeSet::new(),
            owner_key,
            fetch: None,
            next_fetch_at: now + FETCH_INTERVAL,
        }
    }

    pub fn get_start_height(&self) -> Height {
        self.start.get_height()
    }

    pub fn is_lost(&self) -> bool {
        self.fetch
            .as_ref()
            .is_some_and(|(fetch, _)| fetch.not_retained_count >= NOT_RETAINED_THRESHOLD)
    }

    /// Extends the delta towards `needed_height`: periodically, or at once if `is_awaited`.
    pub fn poll(&mut self, step: &mut Step, needed_height: Height, is_awaited: bool) {
        let since = self.end.get_height();
        if self.fetch.is_none()
            && since < needed_height
            && (is_awaited || step.context.now >= self.next_fetch_at)
        {
            self.fetch = Some((
                Fetch::with_owner_key(self.owner_key, Query::ChangeLog { since }),
                needed_height,
            ));
        }
        if let Some((fetch, _)) = &mut self.fetch {
            fetch.poll(step);
        }
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        let Some((fetch, _)) = &mut self.fetch else {
            return;
        };
        let Some(answer) = fetch.handle_reply(step, from, id, reply) else {
            return;
        };
        let delta = self.delta.clone();
        // Admission enforces `max_entry_count` only approximately.
        let max_record_count =
            step.upstreams.cluster.get_file().max_entry_count + MAX_DELTA_RECORD_COUNT as u64;
        step.verify_answer(id, &fetch.query, answer, move |answer, certificate| {
            let merged = delta.merge(&answer.decode_delta()?);
            if merged.len() as u64 > max_record_count
                || merged.get_memory_bytes() > MAX_MERGED_BYTES
            {
                return Err(PayloadError::TooManyRecords(merged.len()));
            }
            Ok(Verified::ChangeLog(certificate, merged))
        });
    }

    /// Returns `false` if job `id` is not the awaited one.
    pub fn extend_delta(
        &mut self,
        now: Duration,
        id: u64,
        end: Certificate,
        merged: Delta,
    ) -> bool {
        let Some((fetch, needed_height)) = self
            .fetch
            .take_if(|(fetch, _)| fetch.get_origin(id).is_some())
        else {
            return false;
        };
        self.origins.extend(fetch.get_origin(id));
        self.next_fetch_at = now + FETCH_INTERVAL * u32::from(end.get_height() >= needed_height);
        (self.end, self.delta) = (end, merged.into());
        true
    }

    pub fn handle_error(&mut self, step: &mut Step, id: u64, error: &PayloadError) {
        let Some((fetch, _)) = &mut self.fetch else {
            return;
        };
        let Some(origin) = fetch.get_origin(id) else {
            return;
        };
        if matches!(error, PayloadError::TooManyRecords(_)) {
            self.origins.insert(Origin {
                is_author: false,
                ..origin
            });
            self.restart_delta(step, error);
        } else {
            fetch.reject_answer(step, error);
        }
    }

    /// Discards an invalid delta, and fetches it again through another owner and upstream.
    pub fn restart_delta(&mut self, step: &mut Step, error: &PayloadError) {
        let query = Query::ChangeLog {
            since: self.get_start_height(),
        };
        for &origin in &self.origins {
            step.blame_origin(
                Origin {
                    is_author: origin.is_author && self.origins.len() == 1,
                    ..origin
                },
                &query,
                error,
            );
        }
        *self = Self {
            owner_key: Hash::compute(&self.owner_key.0),
            ..Self::new(self.start.clone(), step.context.now)
        };
    }
}
