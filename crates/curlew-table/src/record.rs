//! The values that a table holds, and their ranks (`docs/protocol.md` section 2).

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, Prefix, Route};

/// A node's Ed25519 identity key.
pub type NodeKey = [u8; 32];

/// Identifies a site or another writer that has its own candidate for each prefix.
pub type OriginId = u16;
/// The origin `default`, which every cluster has.
pub const DEFAULT_ORIGIN_ID: OriginId = 0;

/// An announcement of `prefix`, or its withdrawal if `route` is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Update {
    pub prefix: Prefix,
    pub version: u64,
    pub route: Option<Route>,
}

/// The state of one prefix in one origin: a tombstone if `route` is `None`. `Ord` compares ranks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub epoch: u64,
    pub version: u64,
    pub operator_id: u32,
    pub route: Option<Route>,
}

/// A node's restart fence record (`docs/protocol.md` section 7). `Ord` compares ranks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BootRecord {
    pub height: Height,
    pub nonce: [u8; 16],
}

/// The last renewal of an origin's lease. `Ord` compares ranks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Lease {
    pub epoch: u64,
    /// The value of the lease clock that the writer has cited.
    pub clock_ms: u64,
    pub operator_id: u32,
}

/// One node's counter for the lease clock. `Ord` compares ranks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Tick {
    pub epoch: u64,
    pub clock_ms: u64,
}

/// An address that equals its IPv4-mapped form, as next hops do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CanonicalAddress(pub(crate) [u8; 16]);

impl CanonicalAddress {
    pub fn get_address(self) -> IpAddr {
        Ipv6Addr::from(self.0).to_canonical()
    }
}

impl From<IpAddr> for CanonicalAddress {
    fn from(address: IpAddr) -> Self {
        Self(match address {
            IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
            IpAddr::V6(address) => address.octets(),
        })
    }
}

impl fmt::Debug for CanonicalAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_address().fmt(formatter)
    }
}

/// What a [`Drain`] applies to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum DrainTarget {
    Origin(OriginId),
    NextHop(CanonicalAddress),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum DrainState {
    /// The tombstone of a drain.
    Undrained,
    Drained,
    /// A drained next hop, whose position this address takes.
    Replaced(CanonicalAddress),
}

impl DrainState {
    pub fn get_replacement(self) -> Option<IpAddr> {
        match self {
            Self::Replaced(address) => Some(address.get_address()),
            _ => None,
        }
    }
}

/// Whether readers avoid an origin or a next hop. `Ord` compares ranks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Drain {
    pub epoch: u64,
    pub version: u64,
    pub operator_id: u32,
    pub state: DrainState,
}

/// One key of a table with its value. `Ord` compares keys as a table does, and then ranks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// An entry of the origin `default`.
    Route(Prefix, Entry),
    Boot(NodeKey, BootRecord),
    /// An entry of another origin.
    Candidate(Prefix, NonZeroU16, Entry),
    Lease(OriginId, Lease),
    /// The key is the node's index in the cluster file of the tick's epoch.
    Tick(u16, Tick),
    Drain(DrainTarget, Drain),
}

/// The key of a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecordKey {
    Entry(Prefix, OriginId),
    Boot(NodeKey),
    Lease(OriginId),
    Tick(u16),
    Drain(DrainTarget),
}

impl Record {
    #[inline]
    pub fn from_entry(prefix: Prefix, origin_id: OriginId, entry: Entry) -> Self {
        match NonZeroU16::new(origin_id) {
            None => Self::Route(prefix, entry),
            Some(origin_id) => Self::Candidate(prefix, origin_id, entry),
        }
    }

    /// Reverses [`Self::from_entry`], and returns `None` for any other record.
    #[inline]
    pub fn into_entry(self) -> Option<(Prefix, OriginId, Entry)> {
        match self {
            Self::Route(prefix, entry) => Some((prefix, DEFAULT_ORIGIN_ID, entry)),
            Self::Candidate(prefix, origin_id, entry) => Some((prefix, origin_id.get(), entry)),
            _ => None,
        }
    }

    #[inline]
    pub fn get_key(&self) -> RecordKey {
        match *self {
            Self::Route(prefix, _) => RecordKey::Entry(prefix, DEFAULT_ORIGIN_ID),
            Self::Boot(node_key, _) => RecordKey::Boot(node_key),
            Self::Candidate(prefix, origin_id, _) => RecordKey::Entry(prefix, origin_id.get()),
            Self::Lease(origin_id, _) => RecordKey::Lease(origin_id),
            Self::Tick(node, _) => RecordKey::Tick(node),
            Self::Drain(target, _) => RecordKey::Drain(target),
        }
    }
}

impl fmt::Display for RecordKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Entry(prefix, DEFAULT_ORIGIN_ID) => write!(formatter, "prefix {prefix}"),
            Self::Entry(prefix, id) => write!(formatter, "prefix {prefix} of origin_id {id}"),
            Self::Boot(key) => write!(formatter, "the boot record of {}", hex::encode(key)),
            Self::Lease(id) => write!(formatter, "the lease of origin_id {id}"),
            Self::Tick(node) => write!(formatter, "the tick of node {node}"),
            Self::Drain(DrainTarget::Origin(id)) => {
                write!(formatter, "the drain of origin_id {id}")
            }
            Self::Drain(DrainTarget::NextHop(address)) => {
                write!(formatter, "the drain of next hop {address:?}")
            }
        }
    }
}
