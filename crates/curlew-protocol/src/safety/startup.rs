//! Takes a started node through the fence, and decides when it begins to serve reads.

use std::time::Duration;

use curlew_types::{
    Adoption, Certificate, Change, Height, Request, WireCertificate, sign_boot_request,
};

use super::Safety;
use super::durable::LogRecord;
use super::fence::Step;
use crate::context::Context;
use crate::interface::{Action, Role};
use crate::outbox::Effect;

/// A node with an intact disk serves its own view after this long without catch-up progress.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The same timeout while it knows of a newer view.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// A cold start waits this long for the table of a newer certificate to begin arriving.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// It then waits this long for each further chunk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

/// What the other components have observed since the start.
pub(crate) struct StartupInput {
    pub has_responder: bool,
    /// The latest time since which `q - 1` peers have each reported their newest certificate.
    pub quorum_reported_since: Option<Duration>,
    /// Height of the newest verified certificate.
    pub newest_height: Height,
    /// When that certificate was verified, if its table has not arrived.
    pub awaited_since: Option<Duration>,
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
}

impl Startup {
    pub fn new(now: Duration) -> Self {
        Self {
            newer_view_at: now,
            has_published: false,
            has_reported_misuse: false,
            transferred_bytes: 0,
            transfer_deadline: now,
        }
    }
}

impl Safety {
    pub fn is_publishing(&self) -> bool {
        self.startup.has_published
    }

    /// Returns whether only the peers' reports are missing for a cold start.
    pub fn needs_reports(&self, now: Duration) -> bool {
        self.fence.is_cold_start_due(now)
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
        // A node that is paused or cut off also sees no certificate, so its peers must confirm the stall.
        if (input.quorum_reported_since).is_some_and(|time| self.fence.is_cold_start_due(time))
            && self.has_epoch_table(context)
            && (input.awaited_since).is_none_or(|time| {
                now >= (time + DELIVERY_TIMEOUT).max(self.startup.transfer_deadline)
            })
        {
            tracing::info!("cold start: a quorum reports no new certificate, voting from the disk");
            self.fence.start_cold();
        }

        let read_timeout = input
            .awaited_since
            .map_or(READ_TIMEOUT, |_| TRANSFER_TIMEOUT);
        let may_publish = match self.get_role() {
            Role::Lost => false,
            Role::Fenced => {
                (input.quorum_reported_since.is_some() && input.awaited_since.is_none())
                    || now >= self.startup.newer_view_at + read_timeout
            }
            Role::Voting => true,
        };
        if may_publish
            && !self.startup.has_published
            && let Some(view) = self.acceptor.get_decided().get_view()
        {
            self.startup.has_published = true;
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
