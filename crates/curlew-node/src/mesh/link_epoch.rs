//! Keeps the messages of different epochs apart on a link that outlives an epoch.
//!
//! A handshake succeeds only within one epoch. From then on, each end counts the epochs that it
//! enters, and every stream carries its sender's count.

use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::message_class::{Class, MESSAGE_OVERHEAD_BYTES};

/// The ends enter an epoch at different times. The later one holds this much of the other's
/// messages meanwhile, which covers heartbeats, an election and the backlog in a busy node's lane.
const MAX_EARLY_BYTES: usize = 512 << 10;
/// A link whose peer has not entered the same epoch after this long is closed.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(1);

/// The number of epochs that one end has entered since the handshake, modulo 16. The two ends
/// differ by one at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct EpochTag(u8);

impl EpochTag {
    fn get_next(self) -> Self {
        Self((self.0 + 1) % 16)
    }

    /// Returns the first byte of a stream. `kind` is its class or `WINDOW_TAG`.
    pub fn encode_with(self, kind: u8) -> Bytes {
        static ALL_BYTES: [u8; 256] = {
            let (mut bytes, mut index) = ([0; 256], 0);
            while index < bytes.len() {
                bytes[index] = index as u8;
                index += 1;
            }
            bytes
        };
        let index = usize::from(self.0 << 4 | kind);
        Bytes::from_static(&ALL_BYTES[index..=index])
    }

    pub fn decode(first_byte: u8) -> (Self, u8) {
        (Self(first_byte >> 4), first_byte & 0x0f)
    }
}

#[derive(Default)]
pub(super) struct LinkEpoch {
    tag: EpochTag,
    /// When this end entered its epoch, until the peer has too.
    unconfirmed_since: Option<Instant>,
    has_peer_advanced: bool,
    early_messages: Vec<(Class, Bytes)>,
    early_bytes: usize,
}

impl LinkEpoch {
    pub fn get_tag(&self) -> EpochTag {
        self.tag
    }

    /// Returns the peer's messages of the next epoch, or `None` if the peer would be two behind.
    pub fn enter_next(&mut self, now: Instant) -> Option<Vec<(Class, Bytes)>> {
        if self.unconfirmed_since.is_some() {
            return None;
        }
        let next = Self {
            tag: self.tag.get_next(),
            unconfirmed_since: (!self.has_peer_advanced).then_some(now),
            ..Self::default()
        };
        Some(std::mem::replace(self, next).early_messages)
    }

    /// Returns a message of this end's epoch, holds one of the next, and drops any other.
    pub fn filter_message(&mut self, tag: EpochTag, class: Class, payload: Bytes) -> Option<Bytes> {
        if tag == self.tag {
            self.unconfirmed_since = None;
            return Some(payload);
        }
        if tag == self.tag.get_next() {
            (self.unconfirmed_since, self.has_peer_advanced) = (None, true);
            let early_bytes = self.early_bytes + payload.len() + MESSAGE_OVERHEAD_BYTES;
            if early_bytes <= MAX_EARLY_BYTES {
                self.early_bytes = early_bytes;
                self.early_messages.push((class, payload));
            }
        }
        None
    }

    pub fn has_peer_missed_epoch(&self, round_trip: Duration, now: Instant) -> bool {
        (self.unconfirmed_since).is_some_and(|time| now >= time + round_trip + ENTRY_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deliver_each_message_only_in_its_epoch() {
        let (mut epoch, now) = (LinkEpoch::default(), Instant::now());
        let payload = Bytes::from(vec![0; MAX_EARLY_BYTES / 3]);
        for _ in 0..40 {
            let [old, new] = [epoch.get_tag(), epoch.get_tag().get_next()];
            assert_eq!(EpochTag::decode(new.encode_with(2)[0]), (new, 2));
            let mut is_delivered =
                |tag| (epoch.filter_message(tag, Class::Bulk, payload.clone())).is_some();
            assert_eq!(
                [new, new, new, old].map(&mut is_delivered),
                [false, false, false, true]
            );
            assert_eq!(epoch.enter_next(now).unwrap().len(), 2);
            assert_eq!(epoch.filter_message(old, Class::Bulk, Bytes::new()), None);
            assert!(!epoch.has_peer_missed_epoch(Duration::ZERO, now + ENTRY_TIMEOUT));
        }
        assert_eq!(epoch.enter_next(now), Some(Vec::new()));
        assert!(epoch.has_peer_missed_epoch(Duration::ZERO, now + ENTRY_TIMEOUT));
        assert_eq!(epoch.enter_next(now), None);
    }
}
