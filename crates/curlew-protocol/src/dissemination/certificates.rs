//! Certificates on their way to adoption.
//!
//! A verification costs a pairing, and a node need not learn every decided view. So a node verifies
//! at once only what a client waits for, and otherwise the newest certificate at an interval.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_types::{Certificate, Height, NodeIndex, WireCertificate};

use crate::tuning::IDLE_INTERVAL;

/// Upper bound on verified certificates whose tables have not arrived.
const MAX_UNADOPTED_COUNT: usize = 32;

pub(crate) struct Certificates {
    /// One slot per sender, so that a forged certificate displaces no other sender's.
    unverified: BTreeMap<NodeIndex, WireCertificate>,
    /// Ascending by height, each with the time of its verification.
    unadopted: VecDeque<(Certificate, Duration)>,
    newest: Option<Certificate>,
    next_verification_at: Duration,
}

impl Certificates {
    pub fn new(newest: Option<Certificate>) -> Self {
        Self {
            unverified: BTreeMap::new(),
            unadopted: VecDeque::new(),
            newest,
            next_verification_at: Duration::ZERO,
        }
    }

    /// Returns the highest verified certificate.
    pub fn get_newest(&self) -> Option<&Certificate> {
        self.newest.as_ref()
    }

    pub fn get_newest_height(&self) -> Height {
        self.newest
            .as_ref()
            .map(Certificate::get_height)
            .unwrap_or_default()
    }

    pub fn insert_unverified(&mut self, sender: NodeIndex, certificate: WireCertificate) {
        let slot_height = self.unverified.get(&sender).map(|held| held.header.height);
        if certificate.header.height > slot_height.unwrap_or(self.get_newest_height()) {
            self.unverified.insert(sender, certificate);
        }
    }

    /// Makes the highest unverified certificate due now.
    pub fn expedite_verification(&mut self) {
        self.next_verification_at = Duration::ZERO;
    }

    /// Removes the highest unverified certificate, if it is due or reaches `awaited_height`.
    pub fn pop_due(
        &mut self,
        awaited_height: Option<Height>,
        now: Duration,
    ) -> Option<(NodeIndex, WireCertificate)> {
        let (&sender, highest) = self
            .unverified
            .iter()
            .max_by_key(|(_, wire)| wire.header.height)?;
        let is_awaited = awaited_height.is_some_and(|height| highest.header.height >= height);
        if !is_awaited && now < self.next_verification_at {
            return None;
        }
        self.unverified.remove_entry(&sender)
    }

    /// Stores `certificate` and returns `true` if it is the highest so far.
    pub fn insert_verified(&mut self, certificate: &Certificate, now: Duration) -> bool {
        let height = certificate.get_height();
        if height <= self.get_newest_height() {
            return false;
        }
        self.next_verification_at = now + IDLE_INTERVAL;
        self.unverified
            .retain(|_, wire| wire.header.height > height);
        if self.unadopted.len() == MAX_UNADOPTED_COUNT {
            // The first entry stays: its time says how long this node has been behind.
            self.unadopted.remove(1);
        }
        self.unadopted.push_back((certificate.clone(), now));
        self.newest = Some(certificate.clone());
        true
    }

    /// Iterates over verified certificates above the decided height, highest first.
    pub fn iter_unadopted(&self) -> impl Iterator<Item = &(Certificate, Duration)> {
        self.unadopted.iter().rev()
    }

    pub fn remove_adopted(&mut self, decided_height: Height) {
        self.unadopted
            .retain(|(certificate, _)| certificate.get_height() > decided_height);
    }
}
