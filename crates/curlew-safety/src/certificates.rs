//! Certificates on their way to adoption. The caller chooses when to spend a pairing on one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_types::{Certificate, Height, NodeIndex, WireCertificate};

/// Upper bound on verified certificates whose tables have not arrived.
const MAX_UNADOPTED_COUNT: usize = 32;

pub struct Certificates {
    /// One slot per sender, so that a forged certificate displaces no other sender's.
    unverified: BTreeMap<NodeIndex, WireCertificate>,
    /// Unverified certificates that hold a vote that this node's disk lacks, at any height.
    with_forgotten_vote: BTreeMap<NodeIndex, WireCertificate>,
    /// Ascending by height, each with the time of its verification.
    unadopted: VecDeque<(Certificate, Duration)>,
    newest: Option<Certificate>,
}

impl Certificates {
    pub(crate) fn new(newest: Option<Certificate>) -> Self {
        Self {
            unverified: BTreeMap::new(),
            with_forgotten_vote: BTreeMap::new(),
            unadopted: VecDeque::new(),
            newest,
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

    /// Iterates over verified certificates above the decided height, highest first, each with the
    /// time of its verification.
    pub fn iter_unadopted(&self) -> impl Iterator<Item = &(Certificate, Duration)> {
        self.unadopted.iter().rev()
    }

    pub(crate) fn has_unverified(&self) -> bool {
        !(self.unverified.is_empty() && self.with_forgotten_vote.is_empty())
    }

    pub(crate) fn insert_unverified(
        &mut self,
        sender: NodeIndex,
        certificate: WireCertificate,
        has_forgotten_vote: bool,
    ) {
        let slot_height = self.unverified.get(&sender).map(|held| held.header.height);
        if has_forgotten_vote {
            self.with_forgotten_vote.insert(sender, certificate);
        } else if certificate.header.height > slot_height.unwrap_or(self.get_newest_height()) {
            self.unverified.insert(sender, certificate);
        }
    }

    /// Removes a certificate with a forgotten vote, or else the highest one if it reaches `due_height`.
    pub(crate) fn pop_unverified(
        &mut self,
        due_height: Option<Height>,
    ) -> Option<(NodeIndex, WireCertificate)> {
        self.with_forgotten_vote.pop_first().or_else(|| {
            let due_height = due_height?;
            let (&sender, _) = (self.unverified.iter())
                .max_by_key(|(_, wire)| wire.header.height)
                .filter(|(_, wire)| wire.header.height >= due_height)?;
            self.unverified.remove_entry(&sender)
        })
    }

    /// Stores `certificate` and returns `true` if it is the highest so far.
    pub(crate) fn insert_verified(&mut self, certificate: &Certificate, now: Duration) -> bool {
        let height = certificate.get_height();
        if height <= self.get_newest_height() {
            return false;
        }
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

    pub(crate) fn remove_adopted(&mut self, decided_height: Height) {
        self.unadopted
            .retain(|(certificate, _)| certificate.get_height() > decided_height);
    }
}
