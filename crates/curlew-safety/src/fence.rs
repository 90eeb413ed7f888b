//! The restart fence and cold start (`docs/protocol.md` section 7).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::BootRecord;
use curlew_types::{Height, NodeIndex, NodeSet};
use rand::{Rng, RngExt};

/// A cold start needs this long without a new certificate, which is longer than a usual failover.
const COLD_START_TIMEOUT: Duration = Duration::from_secs(2);
/// The same before a new epoch's first certificate, which usually takes less.
const NEW_EPOCH_TIMEOUT: Duration = Duration::from_millis(700);
/// The first pass proves that the node's height is fresh, so the second record outranks all earlier ones.
const REQUIRED_PASS_COUNT: u8 = 2;

/// Whether a node may vote (`docs/protocol.md` section 7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Started with an intact disk; waits for the fence or a cold start.
    #[default]
    Fenced,
    /// Started with a lost disk; waits for the fence.
    Lost,
    Voting,
}

pub(crate) enum Step {
    /// Submit this boot record in place of the previous one.
    Submit(BootRecord),
    Passed {
        was_lost: bool,
    },
}

pub(crate) struct Fence {
    node: NodeIndex,
    role: Role,
    /// The highest height that the disk had signed or decided at the start.
    disk_height: Height,
    record: Option<BootRecord>,
    pass_count: u8,
    /// The start, or the arrival of the last new certificate.
    stalled_since: Duration,
    /// Since then, the restarting nodes have at some time left fewer than `q` others.
    has_lacked_quorum: bool,
    /// An honest voter knows no certificate of this epoch either, so no failover is under way.
    pub is_epoch_new: bool,
}

impl Fence {
    pub fn new(node: NodeIndex, is_lost: bool, disk_height: Height, now: Duration) -> Self {
        let role = if is_lost { Role::Lost } else { Role::Fenced };
        Self {
            node,
            role,
            disk_height,
            record: None,
            pass_count: 0,
            stalled_since: now,
            has_lacked_quorum: false,
            is_epoch_new: false,
        }
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Compares the submitted record with `decided_record`, this node's record in its decided table.
    /// `newest_height` is the height of the newest certificate seen.
    pub fn advance(
        &mut self,
        decided_record: Option<BootRecord>,
        newest_height: Height,
        rng: &mut impl Rng,
    ) -> Option<Step> {
        if self.pass_count == REQUIRED_PASS_COUNT || decided_record < self.record {
            return None;
        }
        if self.record.is_some() && decided_record == self.record {
            self.pass_count += 1;
        }
        if self.pass_count == REQUIRED_PASS_COUNT {
            let was_lost = std::mem::replace(&mut self.role, Role::Voting) == Role::Lost;
            return Some(Step::Passed { was_lost });
        }
        let record = BootRecord {
            height: newest_height,
            nonce: rng.random(),
        };
        self.record = Some(record);
        Some(Step::Submit(record))
    }

    /// Returns whether a certificate at `height` with `signers` holds a vote that the disk lacks.
    pub fn is_forgotten_vote(&self, height: Height, signers: NodeSet) -> bool {
        self.role == Role::Fenced && height > self.disk_height && signers.contains(self.node)
    }

    pub fn mark_lost(&mut self) {
        self.role = Role::Lost;
    }

    /// Restarts the cold start timeout, since a new certificate came.
    pub fn postpone_cold_start(&mut self, now: Duration) {
        (self.stalled_since, self.has_lacked_quorum) = (now, false);
    }

    pub fn record_missing_quorum(&mut self) {
        self.has_lacked_quorum = true;
    }

    pub fn is_cold_start_due(&self, now: Duration) -> bool {
        let timeout = match self.is_epoch_new {
            true => NEW_EPOCH_TIMEOUT,
            false => COLD_START_TIMEOUT,
        };
        self.role == Role::Fenced && now >= self.stalled_since + timeout
    }

    /// Returns whether reports of all peers from `reported_since` on permit a cold start. The timeout
    /// waits for a failover and for late reports, and then neither can come.
    pub fn may_skip_timeout(&self, reported_since: Duration) -> bool {
        self.role == Role::Fenced && self.has_lacked_quorum && reported_since >= self.stalled_since
    }

    pub fn start_cold(&mut self) {
        self.role = Role::Voting;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha12Rng;

    use super::*;

    fn build_height(sequence: u64) -> Height {
        Height {
            epoch: 1,
            term: 1,
            sequence,
        }
    }

    fn expect_record(step: Option<Step>) -> BootRecord {
        match step {
            Some(Step::Submit(record)) => record,
            _ => panic!("expected Step::Submit"),
        }
    }

    #[test]
    fn require_two_exact_records() {
        let rng = &mut ChaCha12Rng::seed_from_u64(1);
        let mut fence = Fence::new(0, true, Height::default(), Duration::ZERO);
        expect_record(fence.advance(None, build_height(1), rng));
        assert!(fence.advance(None, build_height(2), rng).is_none());

        let from_previous_start = BootRecord {
            height: build_height(5),
            nonce: [0; 16],
        };
        let first = expect_record(fence.advance(Some(from_previous_start), build_height(6), rng));
        let second = expect_record(fence.advance(Some(first), build_height(7), rng));
        assert!(fence.advance(Some(first), build_height(8), rng).is_none());
        assert_eq!(fence.get_role(), Role::Lost);
        assert!(!fence.is_cold_start_due(Duration::from_secs(3600)));

        assert!(matches!(
            fence.advance(Some(second), build_height(9), rng),
            Some(Step::Passed { was_lost: true })
        ));
        assert_eq!(fence.get_role(), Role::Voting);
    }
}
