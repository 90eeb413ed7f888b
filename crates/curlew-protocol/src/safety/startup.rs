//! Takes a started node through the fence, and decides when it begins to serve reads.

use std::time::Duration;

use curlew_types::{
    Adoption, Certificate, Change, Height, Request, View, WireCertificate, sign_boot_request,
};

use super::Safety;
use super::durable::LogRecord;
use super::fence::Step;
use crate::context::Context;
use crate::interface::{Action, Role};
use crate::outbox::Effect;
use crate::tuning::HEARTBEAT_INTERVAL;

/// A node with an intact disk serves its own view after this long without catch-up progress.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The same timeout while it knows of a newer view.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// A cold start waits this long for each further chunk of a newer view.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

/// What the other components have observed since the start.
pub(crate) struct StartupInput {
    pub has_responder: bool,
    /// The latest time since which `q - 1` peers have each reported their newest certificate.
    pub quorum_reported_since: Option<Duration>,
    /// The same for all peers.
    pub all_reported_since: Option<Duration>,
    /// Height of the newest verified certificate.
    pub newest_height: Height,
    /// That certificate's table has not arrived.
    pub is_behind: bool,
    /// The bytes that the running chunk transfer has received.
    pub transferred_bytes: u64,
}

pub(super) struct Startup {
    /// The start, or the last sign of a newer view.
    newer_view_at: Duration,
    has_published: bool,
    has_reported_misuse: bool,
    /// [`StartupInput::transferred_bytes`] at the previous poll.
    transferred_bytes: u64,
    /// Until then the running transfer may still deliver a newer view.
    transfer_deadline: Duration,
    cold_started_at: Option<Duration>,
    /// See [`crate::DurableState::previous_view`].
    previous_view: Option<View>,
}

impl Startup {
    pub fn new(now: Duration, previous_view: Option<View>) -> Self {
        Self {
            newer_view_at: now,
            has_published: false,
            has_reported_misuse: false,
            transferred_bytes: 0,
            transfer_deadline: now,
            cold_started_at: None,
            previous_view,
        }
    }
}

impl Safety {
    pub fn is_publishing(&self) -> bool {
        self.startup.has_published
    }

    pub fn get_previous_view(&self) -> Option<&View> {
        self.startup.previous_view.as_ref()
    }

    /// Returns whether honest peers may still be about to start cold, as this node has.
    pub fn is_starting_cold(&self, now: Duration) -> bool {
        (self.startup.cold_started_at).is_some_and(|time| now < time + HEARTBEAT_INTERVAL)
    }

    /// Returns whether only the peers' reports are missing for a cold start.
    pub fn needs_reports(&self, now: Duration) -> bool {
        self.fence.is_cold_start_due(now) || self.fence.may_skip_timeout(now)
    }

    /// Records that so many nodes say that they are restarting that no certificate can form.
    pub fn record_missing_quorum(&mut self) {
        self.fence.record_missing_quorum();
    }

    /// Returns whether `certificate`, if it is valid, proves that the disk is old.
    pub fn is_forgotten_vote(&self, certificate: &WireCertificate) -> bool {
        (self.fence).is_forgotten_vote(certificate.header.height, certificate.signers)
    }

    /// Must see every verified certificate. `is_newest` says that it is above all earlier ones.
    /// Its timestamp does not matter: this node's clock may be wrong.
    pub fn record_certificate(
        &mut self,
        context: &mut Context,
        certificate: &Certificate,
        is_newest: bool,
    ) {
        if is_newest {
            self.fence.postpone_cold_start(context.now);
            self.startup.newer_view_at = context.now;
        }
        if self.is_forgotten_vote(certificate.as_wire()) {
            tracing::warn!(
                "a certificate holds a vote above signed_height: the disk is old, waiting for the fence"
            );
            self.fence.mark_lost();
            self.startup.has_published = false;
            context.outbox.withdraw_view();
            context.outbox.persist_record(LogRecord::Lost(true));
        }
    }

    /// Returns a boot request to submit in place of the previous one.
    pub fn poll_startup(&mut self, context: &mut Context, input: &StartupInput) -> Option<Request> {
        let now = context.now;
        // Before the first answer the height is stale, and the boot record would only be superseded.
        let boot_request = (input.has_responder)
            .then(|| self.advance_fence(context, input.newest_height))
            .flatten();

        if std::mem::replace(&mut self.startup.transferred_bytes, input.transferred_bytes)
            < input.transferred_bytes
        {
            self.startup.newer_view_at = now;
            self.startup.transfer_deadline = now + CHUNK_TIMEOUT;
        }
        // A node that is paused or cut off also sees no certificate and no chunk, so its peers must
        // confirm the stall after both timeouts.
        let is_stalled = (input.quorum_reported_since).is_some_and(|time| {
            self.fence.is_cold_start_due(time)
                && (!input.is_behind || time >= self.startup.transfer_deadline)
        });
        let is_outage_proven = !input.is_behind
            && (input.all_reported_since).is_some_and(|time| self.fence.may_skip_timeout(time));
        if (is_stalled || is_outage_proven) && self.has_epoch_table(context) {
            tracing::info!("cold start: a quorum reports no new certificate, voting from the disk");
            self.fence.start_cold();
            self.startup.cold_started_at = Some(now);
        }

        let read_timeout = if input.is_behind {
            TRANSFER_TIMEOUT
        } else {
            READ_TIMEOUT
        };
        let may_publish = match self.get_role() {
            Role::Lost => false,
            Role::Fenced => {
                (input.quorum_reported_since.is_some() && !input.is_behind)
                    || now >= self.startup.newer_view_at + read_timeout
            }
            Role::Voting => true,
        };
        let view = if let Some(view) = self.acceptor.get_decided().get_view() {
            self.startup.previous_view = None;
            (may_publish && !std::mem::replace(&mut self.startup.has_published, true))
                .then(|| view.clone())
        } else {
            let is_due = may_publish && now >= self.startup.newer_view_at + read_timeout;
            self.startup.previous_view.take_if(|_| is_due)
        };
        if let Some(view) = view {
            let adoption = Adoption {
                view: view.clone(),
                base: view.get_height(),
                change: Change::Requests(Vec::new()),
            };
            (context.outbox).push_after_sync(Effect::Action(Action::Publish(adoption)));
        }
        boot_request
    }

    fn advance_fence(&mut self, context: &mut Context, newest_height: Height) -> Option<Request> {
        let (cluster, node) = (&context.cluster, context.node);
        let decided = self.acceptor.get_decided();
        let decided_record =
            (decided.get_table()).get_boot_record(&cluster.get_node(node).identity_key);
        let newest_height = newest_height
            .max(decided.get_height())
            .max(cluster.get_starting_height());
        match (self.fence).advance(decided_record, newest_height, &mut context.rng)? {
            Step::Submit(record) if Some(record) > decided_record => {
                return Some(sign_boot_request(cluster, node, &*context.signer, record));
            }
            Step::Submit(record) => {
                if decided_record.is_some_and(|decided| decided.height > record.height)
                    && !std::mem::replace(&mut self.startup.has_reported_misuse, true)
                {
                    tracing::error!(?decided_record, %newest_height, "this node's key signed a boot record above every certificate, so it cannot pass the fence: replace its keys");
                }
            }
            Step::Passed { was_lost } => {
                tracing::info!(height = %decided.get_height(), "passed the restart fence");
                if was_lost {
                    context.outbox.persist_record(LogRecord::Lost(false));
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DurableState;
    use crate::test_requests::build_context;

    #[test]
    fn start_cold_only_on_reports_that_follow_last_chunk_timeout() {
        // The last chunk arrives at second 3. The node may be paused after the reports.
        for (is_behind, reported_at_s, expected) in [
            (true, 3, Role::Fenced),
            (true, 5, Role::Voting),
            (false, 1, Role::Fenced),
            (false, 3, Role::Voting),
        ] {
            let mut context = build_context(0);
            let mut safety = Safety::new(&context, DurableState::new_genesis(&context.cluster));
            let mut input = StartupInput {
                has_responder: true,
                quorum_reported_since: None,
                all_reported_since: None,
                newest_height: Height::default(),
                is_behind: true,
                transferred_bytes: 1,
            };
            context.now = Duration::from_secs(3);
            safety.poll_startup(&mut context, &input);
            context.now = Duration::from_secs(60);
            input.is_behind = is_behind;
            input.quorum_reported_since = Some(Duration::from_secs(reported_at_s));
            safety.poll_startup(&mut context, &input);
            assert_eq!(
                safety.get_role(),
                expected,
                "is_behind {is_behind}, reported_at_s {reported_at_s}"
            );
        }
    }
}
