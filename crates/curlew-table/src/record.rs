//! The values that a table holds, and their ranks (`docs/protocol.md` section 2).

use std::{cmp::Ordering, io, net::IpAddr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, Height, Prefix, Result};

/// The largest number of next hops in a route.
pub const MAX_NEXT_HOP_COUNT: usize = 8;

/// A node's Ed25519 identity key.
pub type NodeKey = [u8; 32];

/// An ordered list of 1 to [`MAX_NEXT_HOP_COUNT`] next hops of either family, and a metric.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Route {
    pub(crate) next_hops: Arc<[IpAddr]>,
    metric: u32,
}

impl Route {
    pub fn new(next_hops: &[IpAddr], metric: u32) -> Result<Self> {
        check_next_hop_count(next_hops.len())?;
        Ok(Self {
            next_hops: next_hops.into(),
            metric,
        })
    }

    pub fn get_next_hops(&self) -> &[IpAddr] {
        &self.next_hops
    }

    pub fn get_metric(&self) -> u32 {
        self.metric
    }

    /// Returns a 1 bit followed by one bit per next hop, which is set for IPv6.
    pub(crate) fn get_family_bits(&self) -> u64 {
        self.next_hops.iter().fold(1, |bits, next_hop| {
            bits << 1 | u64::from(next_hop.is_ipv6())
        })
    }
}

fn check_next_hop_count(next_hop_count: usize) -> Result<()> {
    if !(1..=MAX_NEXT_HOP_COUNT).contains(&next_hop_count) {
        return Err(Error::InvalidNextHopCount { next_hop_count });
    }
    Ok(())
}

impl Ord for Route {
    /// Equals the order of the encoded routes.
    fn cmp(&self, other: &Self) -> Ordering {
        (self.get_family_bits(), self.get_next_hops(), self.metric).cmp(&(
            other.get_family_bits(),
            other.get_next_hops(),
            other.metric,
        ))
    }
}

impl PartialOrd for Route {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BorshDeserialize for Route {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let next_hop_count = u32::deserialize_reader(reader)? as usize;
        check_next_hop_count(next_hop_count)?;
        let next_hops: Vec<_> = (0..next_hop_count)
            .map(|_| IpAddr::deserialize_reader(reader))
            .collect::<io::Result<_>>()?;
        Ok(Self::new(&next_hops, u32::deserialize_reader(reader)?)?)
    }
}

/// An announcement of `prefix`, or its withdrawal if `route` is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Update {
    pub prefix: Prefix,
    pub version: u64,
    pub route: Option<Route>,
}

/// The state of one prefix: a tombstone if `route` is `None`. `Ord` compares ranks.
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

/// One key of a table with its value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Route(Prefix, Entry),
    Boot(NodeKey, BootRecord),
}
