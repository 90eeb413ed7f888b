//! Takes a started node through the fence, and decides when it begins to serve reads.

use std::time::Duration;

use curlew_types::{Adoption, Certificate, Change, sign_boot_request};

use super::Replica;
use crate::durable::LogRecord;
use crate::fence::Step;
use crate::interface::{Action, Role};
use crate::outbox::Effect;

/// A node with an intact disk serves its own view after this long without catch-up progress.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The same timeout once a newer view has begun to arrive.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// A cold start waits this long for the table of a newer certificate to begin arriving.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Startup {
    read_deadline: Duration,
    has_published: bool,
    has_reported_misuse: bool,
    /// The catch-up's byte count at the previous poll.
    received_bytes: u64,
}

impl Startup {
    pub fn new(now: Duration) -> Self {
        Self {
            read_deadline: now + READ_TIMEOUT,
            has_published: false,
            has_reported_misuse: false,
            received_bytes: 0,
        }
    }
}

impl Replica {
    pub(super) fn is_publishing(&self) -> bool {
        self.startup.has_published
    }

    /// Marks the disk as lost if `certificate` holds a vote that it has forgotten.
    pub(super) fn detect_old_disk(&mut self, certificate: &Certificate) {
        if !self
            .fence
            .is_forgotten_vote(certificate.get_height(), certificate.get_signers())
        {
            return;
        }
        tracing::warn!(
            "a certificate holds a vote above signed_height: the disk is old, waiting for the fence"
        );
        self.fence.mark_lost();
        self.startup.has_published = false;
        self.outbox.persist_record(LogRecord::Lost(true));
    }

    pub(super) fn poll_startup(&mut self) {
        let now = self.now.monotonic;
        let has_quorum_answered =
            self.links.get_responders().len() + 1 >= self.cluster.get_quorum();
        // Before the first answer the height is stale, and the boot record would only be superseded.
        if !self.links.get_responders().is_empty() {
            self.advance_fence();
        }

        let received_bytes = self
            .catch_up
            .get_progress()
            .filter(|progress| progress.is_bulk)
            .map_or(0, |progress| progress.received_bytes);
        if std::mem::replace(&mut self.startup.received_bytes, received_bytes) < received_bytes {
            self.fence.postpone_cold_start(now);
            self.startup.read_deadline = now + TRANSFER_TIMEOUT;
        }
        // While fresh certificates arrive, a quorum holds a newer view, however slowly it is delivered.
        if self.timers.has_progressed() && !self.timers.is_stalled(now) {
            self.startup.read_deadline = self.startup.read_deadline.max(now + TRANSFER_TIMEOUT);
        }
        let awaited_since = self
            .certificates
            .iter_unadopted()
            .next()
            .map(|(_, verified_at)| *verified_at);
        if has_quorum_answered
            && self.has_epoch_table()
            && self.fence.is_cold_start_due(now)
            && awaited_since.is_none_or(|time| now >= time + DELIVERY_TIMEOUT)
        {
            tracing::info!("cold start: no fresh certificate has arrived, voting from the disk");
            self.fence.start_cold();
        }

        let may_publish = match self.fence.get_role() {
            Role::Lost => false,
            Role::Fenced => {
                (has_quorum_answered && awaited_since.is_none())
                    || now >= self.startup.read_deadline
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
            self.outbox
                .push_after_sync(Effect::Action(Action::Publish(adoption)));
        }
    }

    fn advance_fence(&mut self) {
        let node = self.config.node;
        let decided = self.acceptor.get_decided();
        let decided_record = decided
            .get_table()
            .get_boot_record(&self.cluster.get_node(node).identity_key);
        let newest_height = self
            .certificates
            .get_newest_height()
            .max(decided.get_height())
            .max(self.cluster.get_starting_height());
        match self
            .fence
            .advance(decided_record, newest_height, &mut self.rng)
        {
            Some(Step::Submit(record)) if Some(record) > decided_record => {
                let request = sign_boot_request(&self.cluster, node, &*self.config.signer, record);
                self.ingress.insert(request, false, self.now.monotonic);
            }
            Some(Step::Passed { was_lost }) => {
                tracing::info!(height = %decided.get_height(), "passed the restart fence");
                if was_lost {
                    self.outbox.persist_record(LogRecord::Lost(false));
                }
            }
            Some(Step::Submit(record))
                if decided_record.is_some_and(|decided| decided.height > record.height)
                    && !std::mem::replace(&mut self.startup.has_reported_misuse, true) =>
            {
                tracing::error!(?decided_record, %newest_height, "this node's key signed a boot record above every certificate, so it cannot pass the fence: replace its keys");
            }
            Some(Step::Submit(_)) | None => {}
        }
    }
}
