//! What a prefix's traffic is sent to.

use std::{cmp::Ordering, io, net::IpAddr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, NextHop, Result};

/// The largest number of next hops in a route.
pub const MAX_NEXT_HOP_COUNT: usize = 8;
/// Marks an [extended](Route::is_extended) route in `family_bits` and in Borsh's next hop count.
pub(crate) const EXTENDED_FLAG: usize = 2 << MAX_NEXT_HOP_COUNT;

/// An ordered list of up to [`MAX_NEXT_HOP_COUNT`] next hops of either family, and a metric.
///
/// The leading next hops that have a weight share the traffic, and later ones are backups. Without
/// weights, the first next hop carries all traffic. A route without next hops discards it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub(crate) next_hops: Arc<[IpAddr]>,
    /// Padded with zeros.
    weights: [u8; MAX_NEXT_HOP_COUNT],
    metric: u32,
}

impl Route {
    /// Applies [`crate::check_next_hop`] to each next hop.
    pub fn check_next_hops(&self) -> Result<()> {
        self.next_hops
            .iter()
            .copied()
            .try_for_each(crate::check_next_hop)
    }

    /// Builds a route with a primary next hop and its backups.
    pub fn new(next_hops: &[IpAddr], metric: u32) -> Result<Self> {
        check_next_hop_count(next_hops.len())?;
        Ok(Self {
            next_hops: next_hops.into(),
            weights: Default::default(),
            metric,
        })
    }

    pub fn new_discard(metric: u32) -> Self {
        Self {
            next_hops: Arc::default(),
            weights: Default::default(),
            metric,
        }
    }

    /// `weights` belong to the leading `next_hops`, which must be distinct.
    pub fn new_weighted(next_hops: &[IpAddr], weights: &[u8], metric: u32) -> Result<Self> {
        let mut route = Self::new(next_hops, metric)?;
        if weights.len() > next_hops.len() || weights.contains(&0) {
            return Err(Error::InvalidWeights {
                weights: weights.into(),
            });
        }
        for (index, &address) in next_hops[..weights.len()].iter().enumerate() {
            if (next_hops[..index].iter())
                .any(|other| other.to_canonical() == address.to_canonical())
            {
                return Err(Error::RepeatedNextHop { address });
            }
        }
        route.weights[..weights.len()].copy_from_slice(weights);
        Ok(route)
    }

    pub fn from_next_hops(next_hops: &[NextHop], metric: u32) -> Result<Self> {
        let addresses = Vec::from_iter(next_hops.iter().map(|next_hop| next_hop.address));
        let weights = Vec::from_iter(next_hops.iter().map_while(|next_hop| next_hop.weight));
        if let Some(&next_hop) = next_hops[weights.len()..]
            .iter()
            .find(|next_hop| next_hop.weight.is_some())
        {
            return Err(Error::WeightedBackup { next_hop });
        }
        Self::new_weighted(&addresses, &weights, metric)
    }

    /// Builds a route from the fields of its JSON form.
    pub fn from_fields(
        next_hops: &[IpAddr],
        weights: &[u8],
        discard: bool,
        metric: u32,
    ) -> Result<Self> {
        match (discard, next_hops, weights) {
            (false, ..) => Self::new_weighted(next_hops, weights, metric),
            (true, [], []) => Ok(Self::new_discard(metric)),
            (true, ..) => Err(Error::DiscardWithNextHops),
        }
    }

    /// Reverses [`Self::get_encoded_weights`] for an extended route.
    pub fn decode_extended(
        next_hops: &[IpAddr],
        encoded_weights: &[u8],
        metric: u32,
    ) -> Result<Self> {
        match encoded_weights.iter().rposition(|weight| *weight != 0) {
            Some(index) => Self::new_weighted(next_hops, &encoded_weights[..=index], metric),
            None if next_hops.is_empty() => Ok(Self::new_discard(metric)),
            None => Err(Error::InvalidWeights {
                weights: encoded_weights.into(),
            }),
        }
    }

    pub fn with_metric(&self, metric: u32) -> Self {
        Self {
            metric,
            ..self.clone()
        }
    }

    /// Replaces each next hop by the result of `replace`, or removes it. A repeated next hop gets the
    /// sum of its weights. Returns `None` if no next hop remains.
    pub fn replace_next_hops(&self, replace: impl Fn(IpAddr) -> Option<IpAddr>) -> Option<Self> {
        let (mut addresses, mut sums) = (Vec::<IpAddr>::new(), Vec::new());
        for (&address, weight) in self.next_hops.iter().zip(self.weights.map(u32::from)) {
            let Some(address) = replace(address) else {
                continue;
            };
            match (addresses.iter())
                .position(|other| other.to_canonical() == address.to_canonical())
            {
                Some(index) => sums[index] += weight,
                None => {
                    addresses.push(address);
                    sums.push(weight);
                }
            }
        }
        let divisor = sums.iter().max()?.div_ceil(u8::MAX.into()).max(1);
        let mut weights = [0; MAX_NEXT_HOP_COUNT];
        for (weight, sum) in weights.iter_mut().zip(sums) {
            *weight = sum.div_ceil(divisor) as u8;
        }
        Some(Self {
            next_hops: addresses.into(),
            weights,
            metric: self.metric,
        })
    }

    /// Appends those of `backups` that this route lacks, up to [`MAX_NEXT_HOP_COUNT`] next hops in
    /// all. A discard route stays unchanged.
    #[must_use]
    pub fn with_backups(mut self, backups: impl IntoIterator<Item = IpAddr>) -> Self {
        if self.is_discard() {
            return self;
        }
        let mut addresses = [self.next_hops[0]; MAX_NEXT_HOP_COUNT];
        let mut count = self.next_hops.len();
        addresses[..count].copy_from_slice(&self.next_hops);
        for backup in backups {
            let is_same = |address: &IpAddr| address.to_canonical() == backup.to_canonical();
            if count < MAX_NEXT_HOP_COUNT && !addresses[..count].iter().any(is_same) {
                addresses[count] = backup;
                count += 1;
            }
        }
        if count > self.next_hops.len() {
            self.next_hops = addresses[..count].into();
        }
        self
    }

    /// Empty exactly for a discard route.
    pub fn get_next_hops(&self) -> &[IpAddr] {
        &self.next_hops
    }

    /// The weights of the leading next hops, each from 1 to 255.
    pub fn get_weights(&self) -> &[u8] {
        &self.weights[..self
            .weights
            .iter()
            .take_while(|weight| **weight != 0)
            .count()]
    }

    /// One byte per next hop, which is 0 for a backup. Empty if no next hop has a weight.
    #[inline]
    pub fn get_encoded_weights(&self) -> &[u8] {
        &self.weights[..self.next_hops.len() * usize::from(self.is_weighted())]
    }

    pub fn iter_next_hops(&self) -> impl Iterator<Item = NextHop> + Clone {
        (self.next_hops.iter().zip(self.weights)).map(|(&address, weight)| NextHop {
            address,
            weight: (weight != 0).then_some(weight),
        })
    }

    pub fn get_metric(&self) -> u32 {
        self.metric
    }

    #[inline]
    pub fn is_discard(&self) -> bool {
        self.next_hops.is_empty()
    }

    #[inline]
    pub fn is_weighted(&self) -> bool {
        self.weights[0] != 0
    }

    /// Whether this is a discard or weighted route, which needs a cluster file of format version 2.
    #[inline]
    pub fn is_extended(&self) -> bool {
        self.is_discard() || self.is_weighted()
    }

    fn get_extended_flag(&self) -> usize {
        EXTENDED_FLAG * usize::from(self.is_extended())
    }

    /// Returns a 1 bit followed by one bit per next hop, which is set for IPv6, plus any [`EXTENDED_FLAG`].
    pub(crate) fn get_family_bits(&self) -> u64 {
        let bits = self.next_hops.iter().fold(1, |bits, next_hop| {
            bits << 1 | u64::from(next_hop.is_ipv6())
        });
        bits | self.get_extended_flag() as u64
    }

    fn get_rank(&self) -> impl Ord {
        (
            self.get_family_bits(),
            self.get_next_hops(),
            self.weights,
            self.metric,
        )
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
        self.get_rank().cmp(&other.get_rank())
    }
}

impl PartialOrd for Route {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BorshSerialize for Route {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        ((self.next_hops.len() | self.get_extended_flag()) as u32).serialize(writer)?;
        (self.next_hops.iter()).try_for_each(|next_hop| next_hop.serialize(writer))?;
        writer.write_all(self.get_encoded_weights())?;
        self.metric.serialize(writer)
    }
}

impl BorshDeserialize for Route {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = u32::deserialize_reader(reader)? as usize;
        let next_hop_count = header & !EXTENDED_FLAG;
        if header != EXTENDED_FLAG {
            check_next_hop_count(next_hop_count)?;
        }
        let next_hops: Vec<_> = (0..next_hop_count)
            .map(|_| IpAddr::deserialize_reader(reader))
            .collect::<io::Result<_>>()?;
        if header & EXTENDED_FLAG == 0 {
            return Ok(Self::new(&next_hops, u32::deserialize_reader(reader)?)?);
        }
        let weights = &mut [0; MAX_NEXT_HOP_COUNT][..next_hop_count];
        reader.read_exact(weights)?;
        Ok(Self::decode_extended(
            &next_hops,
            weights,
            u32::deserialize_reader(reader)?,
        )?)
    }
}
