//! The leaderless fast path (`journal/150-leaderless-fast-path.md`).
//!
//! The proposer delegates a range of heights with a [`Schedule`]. At each tick, one broadcaster per
//! region sends its region's batch to the others. Each broadcaster joins all batches of the tick,
//! derives the same header, and proposes it to its own region. That takes two wide-area delays from
//! ingress to certificate instead of three. The proposer takes over at a height above the range.
//!
//! Nothing here affects safety: every vote passes the unchanged rules in `acceptor`.

pub(crate) mod assembler;
pub(crate) mod supervisor;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::{Hash, Height, NodeSet, WireRequest};

use crate::proposer::pacing::get_min_tick;

/// A term's sequences form ranges of this length. Even ranges are the proposer's, odd ones hold ticks.
const RANGE_LENGTH: u64 = 1 << 32;
/// Each tick has two sequences: the even one if it is direct, and otherwise the odd one.
pub(crate) const MAX_TICK_COUNT: u32 = (RANGE_LENGTH / 2) as u32;
/// Upper bound on the interval between direct ticks, which get a header even if they are empty.
const DIRECT_INTERVAL: Duration = Duration::from_millis(135);
/// A batch is late from this long after its expected arrival. About half of what the path gains.
pub const LATENESS_TOLERANCE: Duration = Duration::from_millis(30);
/// The share of a broadcaster's batches that may be late.
pub const MAX_LATE_PERCENT: usize = 5;
/// A batch is missing from one round trip, in which the transport repairs a loss, plus this margin.
pub const MISSING_BATCH_MARGIN: Duration = Duration::from_millis(50);

/// The index of a tick in its schedule.
pub type Tick = u32;

/// Authenticated by the link, and never relayed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From the proposer to every node. A copy with a lower `tick_count` ends the schedule.
    Schedule(Schedule),
    /// From an ingress to its region's broadcaster.
    Forward(Vec<WireRequest>),
    /// From one broadcaster to the others.
    Batch(Batch),
    /// From a broadcaster to the proposer: a hash of each broadcaster's batches up to `tick`.
    Digests {
        first_height: Height,
        tick: Tick,
        digests: Vec<Hash>,
    },
    /// From a broadcaster to the proposer.
    Accusation {
        first_height: Height,
        accusation: Accusation,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// Identifies the schedule.
    pub first_height: Height,
    /// The sender's batches in `empty_since..tick` were empty.
    pub empty_since: Tick,
    pub tick: Tick,
    pub requests: Vec<WireRequest>,
}

/// The broadcasters whose batches do not reach the accuser on time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accusation {
    pub late: NodeSet,
    pub missing: NodeSet,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// The height of tick 0, at the start of an odd range.
    pub first_height: Height,
    /// The timestamp of tick 0.
    pub start_us: u64,
    pub tick_count: Tick,
    pub aggregators: NodeSet,
    /// A subset of `aggregators` that includes the proposer. Other regions follow the proposer.
    pub broadcasters: NodeSet,
}

impl Schedule {
    /// Returns the start of the first range of ticks above `height`.
    pub(crate) fn find_first_height(height: Height) -> Height {
        Height {
            sequence: ((height.sequence / RANGE_LENGTH + 1) | 1) * RANGE_LENGTH,
            ..height
        }
    }

    /// Returns whether the heights and timestamps of all ticks are in range.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.first_height.sequence % (2 * RANGE_LENGTH) == RANGE_LENGTH
            && self.first_height.sequence.max(self.start_us) < 1 << 62
            && self.tick_count <= MAX_TICK_COUNT
            && (self.broadcasters - self.aggregators).is_empty()
    }

    /// Returns the height of the proposer's last proposal before tick 0.
    pub(crate) fn get_parent_height(&self) -> Height {
        Height {
            sequence: self.first_height.sequence - 2,
            ..self.first_height
        }
    }

    /// Returns the lowest height above all ticks.
    pub(crate) fn get_end_height(&self) -> Height {
        Height {
            sequence: self.first_height.sequence + RANGE_LENGTH,
            ..self.first_height
        }
    }

    pub(crate) fn contains_height(&self, height: Height) -> bool {
        (self.first_height..self.get_end_height()).contains(&height)
    }

    pub(crate) fn get_tick_height(&self, tick: Tick, clock: &TickClock) -> Height {
        let period = (DIRECT_INTERVAL.as_micros() / clock.interval.as_micros()).max(1) as Tick;
        let offset = 2 * u64::from(tick) + u64::from(!tick.is_multiple_of(period));
        Height {
            sequence: self.first_height.sequence + offset,
            ..self.first_height
        }
    }

    pub(crate) fn get_timestamp_us(&self, tick: Tick, clock: &TickClock) -> u64 {
        self.start_us + (clock.interval * tick).as_micros() as u64
    }

    /// Returns the monotonic time at which the batches of `tick` are sent.
    pub(crate) fn get_tick_time(&self, tick: Tick, clock: &TickClock) -> Duration {
        Duration::from_micros(
            self.get_timestamp_us(tick, clock)
                .saturating_sub(clock.origin_us),
        )
    }
}

/// Returns whether `height` is in a range that a schedule can delegate.
pub fn is_tick_height(height: Height) -> bool {
    height.sequence / RANGE_LENGTH % 2 == 1
}

/// Maps monotonic time to the median of the nodes' wall clocks, on which ticks are aligned.
pub(crate) struct TickClock {
    pub interval: Duration,
    /// The median clock at monotonic time 0.
    pub origin_us: u64,
}

impl TickClock {
    pub fn new(node_count: usize) -> Self {
        Self {
            interval: get_min_tick(node_count),
            origin_us: 0,
        }
    }
}
