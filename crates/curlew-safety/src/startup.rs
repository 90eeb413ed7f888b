//! Takes a started node through the fence, and decides when it begins to serve reads.

use std::time::Duration;

use curlew_types::{
    Adoption, Certificate, Change, Cluster, Height, NodeIndex, NodeSet, Request, View,
    WireCertificate, sign_boot_request, verify_certificate,
};
use rand::RngExt;

use crate::Context;
use crate::Safety;
use crate::durable::LogRecord;
use crate::fence::Step;
use crate::{Output, Role};

/// A node with an intact disk serves its own view after this long without catch-up progress.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The same timeout while it knows of a newer view.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// A cold start waits this long for each further chunk of a newer view.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);
/// Honest nodes start cold within this long of each other.
const COLD_START_SPREAD: Duration = Duration::from_secs(1);

pub(crate) struct Startup {
    /// The start, or the last sign of a newer view.
    newer_view_at: Duration,
    has_published: bool,
    has_reported_misuse: bool,
    /// The argument of the previous [`Safety::poll_startup`].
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
        (self.startup.cold_started_at).is_some_and(|time| now < time + COLD_START_SPREAD)
    }

    /// Returns whether only the peers' reports are missing for a cold start.
    pub fn needs_reports(&self, now: Duration) -> bool {
        self.fence.is_cold_start_due(now) || self.fence.may_skip_timeout(now)
    }

    /// Records that so many nodes say that they are restarting that no certificate can form.
    pub fn record_missing_quorum(&mut self) {
        self.fence.record_missing_quorum();
    }

    /// Records the peers that say that they vote. If one is honest, an epoch without certificates is
    /// new, and does not only seem so to old disks.
    pub fn record_voting_peers(&mut self, cluster: &Cluster, peers: NodeSet) {
        let height = (self.certificates.get_newest_height()).max(self.get_decided().get_height());
        self.fence.is_epoch_new = cluster.get_epoch() > 1
            && height <= cluster.get_starting_height()
            && peers.len() > cluster.get_max_faulty_count();
    }

    /// Returns the nonce of a probe for `peer`, which answers with [`Self::handle_report`]'s arguments.
    pub fn create_probe(&mut self, context: &mut Context<impl Sized>, peer: NodeIndex) -> u64 {
        let nonce = context.rng.random();
        self.probes.record_probe(peer, nonce, context.now);
        nonce
    }

    /// Handles `peer`'s newest certificate. `echo` is the nonce of the probe that it answers, if any.
    pub fn handle_report(
        &mut self,
        peer: NodeIndex,
        echo: Option<u64>,
        certificate: Option<WireCertificate>,
    ) {
        if let Some(echo) = echo {
            self.probes.record_echo(peer, echo);
        }
        if let Some(certificate) = certificate {
            self.insert_certificate(peer, certificate);
        }
    }

    /// Queues `certificate` for [`Self::verify_next_certificate`].
    pub fn insert_certificate(&mut self, sender: NodeIndex, certificate: WireCertificate) {
        let has_forgotten_vote = self.is_forgotten_vote(&certificate);
        (self.certificates).insert_unverified(sender, certificate, has_forgotten_vote);
    }

    /// Verifies a queued certificate that may prove that the disk is old, or else the highest one if it
    /// reaches `due_height`. Returns its sender, and the certificate if it is above all earlier ones.
    pub fn verify_next_certificate(
        &mut self,
        context: &mut Context<impl From<Output>>,
        due_height: Option<Height>,
    ) -> Option<(NodeIndex, Result<Option<Certificate>, curlew_types::Error>)> {
        let (sender, wire) = self.certificates.pop_unverified(due_height)?;
        let result = verify_certificate(wire, context.cluster).map(|certificate| {
            self.record_certificate(context, &certificate)
                .then_some(certificate)
        });
        Some((sender, result))
    }

    /// Returns whether `certificate`, if it is valid, proves that the disk is old.
    fn is_forgotten_vote(&self, certificate: &WireCertificate) -> bool {
        (self.fence).is_forgotten_vote(certificate.header.height, certificate.signers)
    }

    /// Returns whether `certificate` is above all earlier ones. Its timestamp does not matter: this
    /// node's clock may be wrong.
    pub fn record_certificate(
        &mut self,
        context: &mut Context<impl From<Output>>,
        certificate: &Certificate,
    ) -> bool {
        let is_newest = self.certificates.insert_verified(certificate, context.now);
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
            context.outputs.withdraw_view();
            context.outputs.persist_record(LogRecord::Lost(true));
        }
        is_newest
    }

    /// Returns a boot request to submit in place of the previous one. `transferred_bytes` is what the
    /// running chunk transfer has received, whose growth postpones a cold start.
    pub fn poll_startup(
        &mut self,
        context: &mut Context<impl From<Output>>,
        transferred_bytes: u64,
    ) -> Option<Request> {
        let (now, cluster) = (context.now, context.cluster);
        let quorum_reported_since = self.probes.find_report_time(cluster.get_quorum() - 1);
        let all_reported_since = self.probes.find_report_time(cluster.get_node_count() - 1);
        let is_behind = self.certificates.iter_unadopted().next().is_some();
        // Before the first answer the height is stale, and the boot record would only be superseded.
        let boot_request =
            (self.probes.find_report_time(1)).and_then(|_| self.advance_fence(context));

        if std::mem::replace(&mut self.startup.transferred_bytes, transferred_bytes)
            < transferred_bytes
        {
            self.startup.newer_view_at = now;
            self.startup.transfer_deadline = now + CHUNK_TIMEOUT;
        }
        // A node that is paused or cut off also sees no certificate and no chunk, so its peers must
        // confirm the stall after both timeouts.
        let is_stalled = quorum_reported_since.is_some_and(|time| {
            self.fence.is_cold_start_due(time)
                && (!is_behind || time >= self.startup.transfer_deadline)
        });
        let is_outage_proven =
            !is_behind && all_reported_since.is_some_and(|time| self.fence.may_skip_timeout(time));
        if (is_stalled || is_outage_proven)
            && !self.certificates.has_unverified()
            && self.has_epoch_table(context)
        {
            tracing::info!("cold start: a quorum reports no new certificate, voting from the disk");
            self.fence.start_cold();
            self.startup.cold_started_at = Some(now);
        }

        let read_timeout = if is_behind {
            TRANSFER_TIMEOUT
        } else {
            READ_TIMEOUT
        };
        let may_publish = match self.get_role() {
            Role::Lost => false,
            Role::Fenced => {
                (quorum_reported_since.is_some() && !is_behind)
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
            context.outputs.publish_after_sync(adoption);
        }
        boot_request
    }

    fn advance_fence(&mut self, context: &mut Context<impl From<Output>>) -> Option<Request> {
        let (cluster, node) = (context.cluster, context.node);
        let decided = self.acceptor.get_decided();
        let decided_record =
            (decided.get_table()).get_boot_record(&cluster.get_node(node).identity_key);
        let newest_height = (self.certificates.get_newest_height())
            .max(decided.get_height())
            .max(cluster.get_starting_height());
        match (self.fence).advance(decided_record, newest_height, context.rng)? {
            Step::Submit(record) if Some(record) > decided_record => {
                return Some(sign_boot_request(cluster, node, context.signer, record));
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
                    context.outputs.persist_record(LogRecord::Lost(false));
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Header;

    use super::*;
    use crate::DurableState;
    use crate::test_support::{run_with_context, sign_certificate};

    fn build_safety(context: &Context<Output>) -> Safety {
        Safety::new(context, DurableState::new_genesis(context.cluster))
    }

    fn build_certificate(context: &Context<Output>, signers: [NodeIndex; 3]) -> WireCertificate {
        let header = Header {
            cluster_hash: context.cluster.get_hash(),
            height: Height::new(context.cluster.get_epoch(), 1, 1),
            timestamp_us: 0,
            root: Default::default(),
        };
        sign_certificate(header, NodeSet::from_iter(signers))
    }

    /// Has `q - 1` peers answer probes that leave at `context.now`.
    fn collect_reports(
        safety: &mut Safety,
        context: &mut Context<Output>,
        certificate: Option<WireCertificate>,
    ) {
        for peer in [1, 2] {
            let nonce = safety.create_probe(context, peer);
            safety.handle_report(peer, Some(nonce), certificate.clone());
        }
    }

    #[test]
    fn start_cold_only_on_reports_that_follow_last_chunk_timeout() {
        // The last chunk arrives at second 3. The node may be paused after the reports.
        for (is_behind, reported_at_s, expected) in [
            (true, 3, Role::Fenced),
            (true, 5, Role::Voting),
            (false, 1, Role::Fenced),
            (false, 3, Role::Voting),
        ] {
            run_with_context(|context| {
                let mut safety = build_safety(context);
                if is_behind {
                    safety.insert_certificate(1, build_certificate(context, [1, 2, 3]));
                    safety.verify_next_certificate(context, Some(Height::default()));
                }
                context.now = Duration::from_secs(3);
                safety.poll_startup(context, 1);
                context.now = Duration::from_secs(reported_at_s);
                collect_reports(&mut safety, context, None);
                context.now = Duration::from_secs(60);
                safety.poll_startup(context, 1);
                assert_eq!(
                    safety.get_role(),
                    expected,
                    "is_behind {is_behind}, reported_at_s {reported_at_s}"
                );
            });
        }
    }

    #[test]
    fn ignore_report_with_wrong_nonce() {
        run_with_context(|context| {
            let mut safety = build_safety(context);
            context.now = Duration::from_secs(60);
            let nonces = [1, 2].map(|peer| safety.create_probe(context, peer));
            safety.handle_report(1, Some(nonces[0]), None);
            safety.handle_report(2, Some(nonces[0]), None);
            safety.poll_startup(context, 0);
            assert_eq!(safety.get_role(), Role::Fenced);
            safety.handle_report(2, Some(nonces[1]), None);
            safety.poll_startup(context, 0);
            assert_eq!(safety.get_role(), Role::Voting);
        });
    }

    #[test]
    fn refuse_cold_start_while_reported_certificate_is_unverified() {
        run_with_context(|context| {
            let mut safety = build_safety(context);
            context.now = Duration::from_secs(60);
            let certificate = build_certificate(context, [0, 1, 2]);
            collect_reports(&mut safety, context, Some(certificate));
            safety.poll_startup(context, 0);
            assert_eq!(safety.get_role(), Role::Fenced);
            while safety.verify_next_certificate(context, None).is_some() {}
            assert_eq!(safety.get_role(), Role::Lost);
        });
    }
}
