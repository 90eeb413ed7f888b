//! Heights of decided views.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The position of a view, ordered by `epoch`, `term`, `sequence` (`docs/protocol.md` section 3).
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct Height {
    pub epoch: u64,
    pub term: u64,
    pub sequence: u64,
}

impl Height {
    pub const fn new(epoch: u64, term: u64, sequence: u64) -> Self {
        Self {
            epoch,
            term,
            sequence,
        }
    }
}

impl From<[u64; 3]> for Height {
    fn from([epoch, term, sequence]: [u64; 3]) -> Self {
        Self::new(epoch, term, sequence)
    }
}

impl From<Height> for [u64; 3] {
    fn from(height: Height) -> Self {
        [height.epoch, height.term, height.sequence]
    }
}

impl fmt::Display for Height {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "[{}, {}, {}]",
            self.epoch, self.term, self.sequence
        )
    }
}
