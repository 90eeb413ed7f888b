//! Advances the decided view by deltas, each verified against its certificate on arrival.

use std::time::Duration;

use curlew_types::{Adoption, Height, NodeIndex};

use super::calls::REGION_REPLY_TIMEOUT;
use super::fetch::Fetch;
use super::job::Finished;
use super::payload::{PayloadError, build_adoption};
use super::step::Step;
use super::{Output, Query, Reply};

/// A gap is taken to exceed the peers' retention after this many `Refusal::NotRetained` replies.
const NOT_RETAINED_THRESHOLD: u32 = 4;
/// One such reply suffices if the certified timestamps show a longer gap than this.
const EXPECTED_RETENTION: Duration = Duration::from_secs(60);

struct Attempt {
    fetch: Fetch,
    since: Height,
    /// The requested height when the fetch began.
    target: Height,
}

#[derive(Default)]
pub(super) struct Follower(Option<Attempt>);

impl Follower {
    /// An open attempt from below the decided `height` says nothing about the remaining gap.
    pub fn is_beyond_retention(&self, height: Height, gap: Duration) -> bool {
        let threshold = if gap > EXPECTED_RETENTION {
            1
        } else {
            NOT_RETAINED_THRESHOLD
        };
        self.0.as_ref().is_some_and(|attempt| {
            attempt.since == height && attempt.fetch.not_retained_count >= threshold
        })
    }

    pub fn poll(&mut self, step: &mut Step, target: Height, is_bulk: bool) {
        let since = step.context.height;
        self.0
            .take_if(|attempt| attempt.fetch.is_idle() && attempt.since < since);
        let attempt = self.0.get_or_insert_with(|| Attempt {
            fetch: Fetch::new(Query::Delta { since }),
            since,
            target,
        });

        attempt.fetch.poll(step);
        if step.context.is_urgent && !is_bulk {
            attempt.fetch.hedge_query(step);
        }
    }

    pub fn handle_reply(&mut self, step: &mut Step, from: NodeIndex, id: u64, reply: &Reply) {
        let Some(Attempt { fetch, .. }) = &mut self.0 else {
            return;
        };
        let Some(answer) = fetch.handle_reply(step, from, id, reply) else {
            return;
        };
        let (height, min_height) = (step.context.height, fetch.query.get_min_height());
        if (min_height..=height).contains(&answer.certificate.header.height) {
            // The live stream has overtaken the answer.
            return self.finish_attempt(step, id, answer.certificate.header.height);
        }
        let (cluster, decided) = (step.upstreams.cluster.clone(), step.context.table.clone());
        let verify_answer = move || {
            let certificate = answer.verify_certificate(min_height, &cluster)?;
            build_adoption(
                certificate,
                decided.join_delta(&answer.decode_delta()?),
                &decided,
                height,
            )
        };
        step.run_job(move || Finished::Follower {
            id,
            result: verify_answer(),
        });
    }

    pub fn handle_job(&mut self, step: &mut Step, id: u64, result: Result<Adoption, PayloadError>) {
        let Some(attempt) = self
            .0
            .as_mut()
            .filter(|attempt| attempt.fetch.get_origin(id).is_some())
        else {
            return;
        };
        match result {
            Ok(adoption) => {
                self.finish_attempt(step, id, adoption.view.get_height());
                if adoption.view.get_height() > step.context.height {
                    step.outputs.push(Output::Adopt(adoption));
                }
            }
            Err(error) => attempt.fetch.reject_answer(step, &error),
        }
    }

    /// Demotes an upstream that was slow or stopped below the target, so it cannot keep this node behind.
    fn finish_attempt(&mut self, step: &mut Step, id: u64, height: Height) {
        if let Some(Attempt { fetch, target, .. }) = self.0.take()
            && let Some(origin) = fetch.get_origin(id)
            && (height < target || fetch.latency > REGION_REPLY_TIMEOUT / 2)
        {
            step.upstreams.demote_peer(origin.peer, &fetch.query);
        }
    }
}
