//! The compact encoding of a list of updates (`docs/formats.md`). Each list has one encoding.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_table::{MAX_NEXT_HOP_COUNT, Prefix, Route, Update};

use crate::{Error, Result};

/// The flag bits that hold the number of next hops. Zero is a withdrawal or a discard route.
const NEXT_HOP_COUNT_MASK: u8 = 0x0f;
const IPV6_FLAG: u8 = 0x10;
/// Set exactly if the version differs from the previous update's, or from 0 in the first update.
const VERSION_FLAG: u8 = 0x20;
/// Set exactly for a discard or weighted route.
const EXTENDED_FLAG: u8 = 0x40;

pub(super) fn encode_updates(updates: &[Update], output: &mut Vec<u8>) {
    let mut previous_version = 0;
    for update in updates {
        let (address, length) = (update.prefix.get_address(), update.prefix.get_length());
        let next_hops = update.route.as_ref().map_or(&[][..], Route::get_next_hops);
        let has_version = update.version != previous_version;
        previous_version = update.version;
        let flags = next_hops.len() as u8
            | (IPV6_FLAG * u8::from(address.is_ipv6()))
            | (VERSION_FLAG * u8::from(has_version))
            | (EXTENDED_FLAG * u8::from(update.route.as_ref().is_some_and(Route::is_extended)));
        output.extend([flags, length]);
        let prefix_end = output.len() + usize::from(length.div_ceil(8));
        encode_address(address, output);
        output.truncate(prefix_end);
        if has_version {
            output.extend(update.version.to_le_bytes());
        }
        if let Some(route) = &update.route {
            output.extend(route.get_metric().to_le_bytes());
            output.push(
                next_hops
                    .iter()
                    .rfold(0, |families, hop| families << 1 | u8::from(hop.is_ipv6())),
            );
            for &next_hop in next_hops {
                encode_address(next_hop, output);
            }
            output.extend(route.get_encoded_weights());
        }
    }
}

fn encode_address(address: IpAddr, output: &mut Vec<u8>) {
    match address {
        IpAddr::V4(address) => output.extend(address.octets()),
        IpAddr::V6(address) => output.extend(address.octets()),
    }
}

fn get_address_size(is_ipv6: bool) -> usize {
    if is_ipv6 { 16 } else { 4 }
}

/// Pads the first `size` of `bytes`, at most one address, with zeros.
#[inline(always)]
fn decode_address(bytes: &[u8], size: usize, is_ipv6: bool) -> IpAddr {
    // A copy of variable size would delay the load of its result.
    let octets = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut octets = [0; 16];
        octets[..bytes.len()].copy_from_slice(bytes);
        octets
    });
    let bits = u128::from_be_bytes(octets) & !u128::MAX.unbounded_shr(8 * size as u32);
    if is_ipv6 {
        Ipv6Addr::from_bits(bits).into()
    } else {
        Ipv4Addr::from_bits((bits >> 96) as u32).into()
    }
}

/// A validated update whose route is still encoded: policy checks never build it.
pub(super) struct EncodedUpdate<'a> {
    pub prefix: Prefix,
    version: u64,
    metric: u32,
    pub is_extended: bool,
    next_hop_count: usize,
    /// Bit `i` is set if next hop `i` is IPv6.
    families: u8,
    /// The next hops, followed by the later updates.
    addresses: &'a [u8],
    weights: &'a [u8],
}

impl EncodedUpdate<'_> {
    pub fn iter_next_hops(&self) -> impl Iterator<Item = IpAddr> {
        let mut remaining = self.addresses;
        (0..self.next_hop_count).map(move |index| {
            let is_ipv6 = self.families >> index & 1 == 1;
            let next_hop = decode_address(remaining, get_address_size(is_ipv6), is_ipv6);
            remaining = &remaining[get_address_size(is_ipv6)..];
            next_hop
        })
    }

    #[inline]
    fn build_route(&self) -> curlew_table::Result<Route> {
        let next_hops =
            &mut [IpAddr::V4(Ipv4Addr::UNSPECIFIED); MAX_NEXT_HOP_COUNT][..self.next_hop_count];
        for (next_hop, address) in next_hops.iter_mut().zip(self.iter_next_hops()) {
            *next_hop = address;
        }
        if self.is_extended {
            return Route::decode_extended(next_hops, self.weights, self.metric);
        }
        Route::new(next_hops, self.metric)
    }

    fn has_route(&self) -> bool {
        self.next_hop_count > 0 || self.is_extended
    }

    pub fn to_update(&self) -> Update {
        let route = (self.has_route()).then(|| self.build_route().expect("the update is valid"));
        Update {
            prefix: self.prefix,
            version: self.version,
            route,
        }
    }
}

/// Yields updates until the bytes end. The items after an error are meaningless.
pub(super) struct UpdateReader<'a> {
    remaining: &'a [u8],
    version: u64,
}

#[cold]
fn build_error(reason: std::fmt::Arguments<'_>) -> Box<Error> {
    Box::new(Error::new_malformed("request", reason))
}

impl<'a> UpdateReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            remaining: bytes,
            version: 0,
        }
    }

    #[inline(always)]
    fn read_bytes(&mut self, count: usize) -> Result<&'a [u8], Box<Error>> {
        self.remaining
            .split_off(..count)
            .ok_or_else(|| build_error(format_args!("the last update is truncated")))
    }

    #[inline(always)]
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], Box<Error>> {
        Ok(self
            .read_bytes(N)?
            .try_into()
            .expect("read_bytes returns N bytes"))
    }

    #[inline(always)]
    fn read_update(&mut self) -> Result<EncodedUpdate<'a>, Box<Error>> {
        let [flags, length] = self.read_array()?;
        let next_hop_count = usize::from(flags & NEXT_HOP_COUNT_MASK);
        if flags & !(NEXT_HOP_COUNT_MASK | IPV6_FLAG | VERSION_FLAG | EXTENDED_FLAG) != 0
            || next_hop_count > MAX_NEXT_HOP_COUNT
        {
            return Err(build_error(format_args!(
                "update flags {flags:#04x} are undefined"
            )));
        }
        let is_ipv6 = flags & IPV6_FLAG != 0;
        let address_size = usize::from(length.div_ceil(8));
        if address_size > get_address_size(is_ipv6) {
            return Err(build_error(format_args!(
                "prefix length {length} exceeds the address"
            )));
        }
        let address = decode_address(self.remaining, address_size, is_ipv6);
        self.read_bytes(address_size)?;
        let prefix =
            Prefix::new(address, length).map_err(|error| build_error(format_args!("{error}")))?;
        if flags & VERSION_FLAG != 0 {
            let version = u64::from_le_bytes(self.read_array()?);
            if std::mem::replace(&mut self.version, version) == version {
                return Err(build_error(format_args!(
                    "unchanged version {version} is not omitted"
                )));
            }
        }
        let mut update = EncodedUpdate {
            prefix,
            version: self.version,
            metric: 0,
            is_extended: flags & EXTENDED_FLAG != 0,
            next_hop_count,
            families: 0,
            addresses: &[],
            weights: &[],
        };
        if update.has_route() {
            update.metric = u32::from_le_bytes(self.read_array()?);
            let [families] = self.read_array()?;
            if u32::from(families) >> next_hop_count != 0 {
                return Err(build_error(format_args!(
                    "families {families:#04x} exceeds next_hop_count {next_hop_count}"
                )));
            }
            update.families = families;
            update.addresses = self.remaining;
            self.read_bytes(4 * next_hop_count + 12 * families.count_ones() as usize)?;
        }
        if update.is_extended {
            update.weights = self.read_bytes(next_hop_count)?;
            update
                .build_route()
                .map_err(|error| build_error(format_args!("{error}")))?;
        }
        Ok(update)
    }
}

impl<'a> Iterator for UpdateReader<'a> {
    type Item = Result<EncodedUpdate<'a>, Box<Error>>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.remaining.is_empty() {
            return None;
        }
        Some(self.read_update())
    }
}
