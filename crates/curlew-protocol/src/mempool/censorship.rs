//! Holds the proposer to the requests that ingress nodes have announced in the current term.
//!
//! A node offers the proposer what it was announced, so a faulty ingress cannot make an honest
//! proposer look like a censor by telling everyone but the proposer.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_safety::{MAX_CLOCK_OFFSET_US, ProposalChain};
use curlew_types::{Author, Cluster, Height, NodeIndex, NodeSet, Request};

use super::Batch;
use super::capacity::Capacity;
use super::tracker::RequestTracker;
use crate::context::Context;
use crate::message::{Announcement, MAX_LIST_LENGTH, Message};
use crate::misbehavior::{Misbehavior, check_format};
use crate::recent_ids::RecentIds;
use crate::tuning::{OVERDUE_TIMEOUT, RETENTION_TIMEOUT};

pub(super) struct CensorshipMonitor {
    min_slot_length_us: u64,
    /// Each node's announcements whose slots a current one could overlap.
    announcements: BTreeMap<NodeIndex, Vec<Announcement>>,
    /// The nodes whose announcements no longer count, each with the reason.
    conflicts: BTreeMap<NodeIndex, Box<[Announcement; 2]>>,
    /// Each announced request, with the nodes that announced it.
    pub tracker: RequestTracker<NodeSet>,
    /// Announcements that the chain did not hold on arrival.
    unsent_offers: Vec<(Announcement, Batch)>,
    next_offer_at: Duration,
}

fn check_signature(cluster: &Cluster, announcement: &Announcement) -> Result<(), Misbehavior> {
    check_format(
        announcement.is_authentic(cluster),
        "an announcement has an invalid signature",
    )
}

impl CensorshipMonitor {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            min_slot_length_us: Announcement::get_min_slot_length_us(cluster),
            announcements: BTreeMap::new(),
            conflicts: BTreeMap::new(),
            tracker: RequestTracker::default(),
            unsent_offers: Vec::new(),
            next_offer_at: Duration::ZERO,
        }
    }

    /// Returns whether `announcement` counts: its slot is current, and holds no other announcement.
    ///
    /// Only the proposer checks the signature here. The others have it from its signer, and check
    /// it once it starts a timer.
    pub fn claim_slot(
        &mut self,
        context: &mut Context,
        announcement: &Announcement,
    ) -> Result<bool, Misbehavior> {
        let is_proposer = context.get_proposer() == Some(context.node);
        // The proposer must accept whatever an honest node has accepted and then offers.
        let tolerance_us = (MAX_CLOCK_OFFSET_US
            + context.scale_timeout(OVERDUE_TIMEOUT).as_micros() as u64)
            * (1 + u64::from(is_proposer));
        let slot_us = &announcement.slot_us;
        if announcement.term != context.get_term()
            || slot_us.start.abs_diff(context.unix_us) > tolerance_us
            || slot_us.end.saturating_sub(slot_us.start) < self.min_slot_length_us
            || self.conflicts.contains_key(&announcement.node)
            || !context.cluster.get_all_nodes().contains(announcement.node)
        {
            return Ok(false);
        }
        let held = self.announcements.entry(announcement.node).or_default();
        if held.iter().rev().any(|other| other == announcement) {
            return Ok(true);
        }
        if is_proposer {
            check_signature(&context.cluster, announcement)?;
        }
        held.retain(|other| other.slot_us.end.saturating_add(tolerance_us) >= context.unix_us);
        let Some(other) = held.iter().find(|other| other.conflicts_with(announcement)) else {
            held.retain(|other| other.slot_us != *slot_us);
            held.push(announcement.clone());
            return Ok(true);
        };
        if is_proposer {
            let conflict = Box::new([other.clone(), announcement.clone()]);
            self.record_conflict(conflict.clone());
            (context.outbox).multicast(
                context.get_other_nodes(),
                Message::AnnouncementConflict(conflict),
            );
        }
        Ok(false)
    }

    /// Returns whether [`Self::claim_slot`] has accepted an announcement for the same slot.
    pub fn is_slot_claimed(&self, announcement: &Announcement) -> bool {
        let mut held = self
            .announcements
            .get(&announcement.node)
            .into_iter()
            .flatten();
        held.any(|other| other.slot_us == announcement.slot_us)
    }

    pub fn get_conflict(&self, node: NodeIndex) -> Option<Box<[Announcement; 2]>> {
        self.conflicts.get(&node).cloned()
    }

    pub fn handle_conflict(
        &mut self,
        context: &Context,
        conflict: Box<[Announcement; 2]>,
    ) -> Result<(), Misbehavior> {
        let [first, second] = &*conflict;
        if first.term == context.get_term() && !self.conflicts.contains_key(&first.node) {
            check_format(
                first.conflicts_with(second),
                "two announcements do not conflict",
            )?;
            check_signature(&context.cluster, first)?;
            check_signature(&context.cluster, second)?;
            self.record_conflict(conflict);
        }
        Ok(())
    }

    fn record_conflict(&mut self, conflict: Box<[Announcement; 2]>) {
        let node = conflict[0].node;
        self.conflicts.insert(node, conflict);
        (self.tracker).remove_if(|entry| entry.data.remove(node) && entry.data.is_empty());
    }

    /// Starts the timers of a verified batch, and offers it unless the chain already holds all of it.
    pub fn watch_batch(
        &mut self,
        context: &Context,
        proposed_heights: &RecentIds<Height>,
        announcement: &Announcement,
        batch: &Batch,
    ) -> Result<(), Misbehavior> {
        if announcement.term != context.get_term()
            || self.conflicts.contains_key(&announcement.node)
        {
            return Ok(());
        }
        let get_height = |request: &Request| proposed_heights.get(&request.get_id()).copied();
        if (batch.get_requests().iter()).any(|request| get_height(request).is_none()) {
            check_signature(&context.cluster, announcement)?;
            (self.unsent_offers).push((announcement.clone(), batch.clone()));
        }
        for request in batch.get_requests() {
            let entry = self
                .tracker
                .insert(request, get_height(request), context.now);
            entry.data.insert(announcement.node);
        }
        Ok(())
    }

    pub fn poll(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        is_throttled: impl Fn(Author) -> bool,
    ) {
        let (now, capacity) = (context.now, Capacity::new(context, chain.get_tip_table()));
        (self.tracker).look_up_unproposed(chain, now, |entry| {
            is_throttled(entry.request.get_author())
                || capacity.check_request(&entry.request).is_err()
        });
        self.tracker.remove_decided(chain);
        (self.tracker).remove_expired(
            context.scale_timeout(OVERDUE_TIMEOUT + RETENTION_TIMEOUT),
            now,
        );
    }

    /// An honest ingress has told the proposer too, so few announcements need an offer after a wait.
    pub fn send_offers(&mut self, context: &mut Context, proposed_heights: &RecentIds<Height>) {
        if self.unsent_offers.is_empty() || context.now < self.next_offer_at {
            return;
        }
        self.next_offer_at = context.now + Duration::from_micros(self.min_slot_length_us) / 2;
        let is_unproposed = |request: &Request| proposed_heights.get(&request.get_id()).is_none();
        let offers: Vec<_> = (self.unsent_offers.drain(..))
            .filter(|(_, batch)| batch.get_requests().iter().any(is_unproposed))
            .map(|(announcement, _)| announcement)
            .collect();
        if let Some(proposer) = context.get_proposer().filter(|node| *node != context.node) {
            for offers in offers.chunks(MAX_LIST_LENGTH) {
                context
                    .outbox
                    .send(proposer, Message::Offer(offers.to_vec()));
            }
        }
    }

    pub fn has_overdue_request(&self, context: &Context) -> bool {
        (self.tracker.iter().next())
            .is_some_and(|oldest| context.has_expired(oldest.added_at, OVERDUE_TIMEOUT))
    }
}
