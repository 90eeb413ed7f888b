//! The canonical encoding of records, which is hashed, sent in proofs and stored in leaves.
//!
//! Encoded keys compare in key order and encoded values in rank order, so a join decodes nothing.

use std::cmp::Ordering;
use std::net::{IpAddr, Ipv4Addr};

use crate::key::{
    BOOT_KIND, IPV4_CANDIDATE_KIND, IPV4_KIND, IPV6_CANDIDATE_KIND, IPV6_KIND, KEY_SIZES, Key,
    KeyRange, LEASE_KIND, MAX_KIND, NEXT_HOP_DRAIN_KIND, ORIGIN_DRAIN_KIND, TICK_KIND,
    is_entry_kind,
};
use crate::route::EXTENDED_FLAG;
use crate::{
    BootRecord, CanonicalAddress, DEFAULT_ORIGIN_ID, Drain, DrainState, DrainTarget, Entry, Error,
    Height, Lease, MAX_NEXT_HOP_COUNT, OriginId, Prefix, Record, Result, Route, Tick,
};

/// The size of an IPv6 candidate with the largest integers and 8 weighted IPv6 next hops.
pub(crate) const MAX_RECORD_BYTES: usize = 1 + 20 + 9 + 9 + 5 + 3 + 128 + 8 + 5;
/// The size of a tombstone with one-byte integers.
const MIN_VALUE_BYTES: usize = 4;
/// The largest integer that is encoded as one byte.
const MAX_SHORT_INTEGER: u8 = 247;
/// The `family_bits` of an entry without next hops.
pub(crate) const TOMBSTONE_FAMILY_BITS: u8 = 1;

/// Appends `value` in an order-preserving, variable-length encoding.
#[inline]
pub(crate) fn write_integer(output: &mut Vec<u8>, value: u64) {
    if value <= MAX_SHORT_INTEGER.into() {
        output.push(value as u8);
    } else {
        let zero_byte_count = value.leading_zeros() as usize / 8;
        output.push(u8::MAX - zero_byte_count as u8);
        output.extend_from_slice(&(value << (8 * zero_byte_count)).to_be_bytes());
        output.truncate(output.len() - zero_byte_count);
    }
}

pub(crate) fn get_integer_size(first_byte: u8) -> usize {
    1 + usize::from(first_byte.saturating_sub(MAX_SHORT_INTEGER))
}

pub(crate) fn write_record(output: &mut Vec<u8>, record: &Record) {
    let start = output.len();
    output.push(0);
    output.extend_from_slice(Key::from_record_key(&record.get_key()).get_bytes());
    match record {
        Record::Route(_, entry) | Record::Candidate(_, _, entry) => {
            write_integers(
                output,
                [entry.epoch, entry.version, entry.operator_id.into()],
            );
            match &entry.route {
                Some(route) => write_route(output, route),
                None => output.push(TOMBSTONE_FAMILY_BITS),
            }
        }
        Record::Boot(_, boot_record) => {
            write_integers(output, <[u64; 3]>::from(boot_record.height));
            output.extend_from_slice(&boot_record.nonce);
        }
        Record::Lease(_, lease) => write_integers(
            output,
            [lease.epoch, lease.clock_ms, lease.operator_id.into()],
        ),
        Record::Tick(_, tick) => write_integers(output, [tick.epoch, tick.clock_ms]),
        Record::Drain(_, drain) => {
            write_integers(
                output,
                [drain.epoch, drain.version, drain.operator_id.into()],
            );
            match drain.state {
                DrainState::Undrained => output.push(0),
                DrainState::Drained => output.push(1),
                DrainState::Replaced(address) => output.extend([2].iter().chain(&address.0)),
            }
        }
    }
    output[start] = (output.len() - start) as u8;
}

#[inline(always)]
fn write_integers<const COUNT: usize>(output: &mut Vec<u8>, values: [u64; COUNT]) {
    for value in values {
        write_integer(output, value);
    }
}

fn write_route(output: &mut Vec<u8>, route: &Route) {
    write_integer(output, route.get_family_bits());
    for next_hop in route.get_next_hops() {
        match next_hop {
            IpAddr::V4(address) => output.extend_from_slice(&address.octets()),
            IpAddr::V6(address) => output.extend_from_slice(&address.octets()),
        }
    }
    output.extend_from_slice(route.get_encoded_weights());
    write_integer(output, route.get_metric().into());
}

pub(crate) fn check_limit(parameter: &'static str, value: u64, limit: usize) -> Result<usize> {
    let limit = limit as u64;
    if value > limit {
        return Err(Error::LimitExceeded {
            parameter,
            value,
            limit,
        });
    }
    Ok(value as usize)
}

pub(crate) fn check_encoding(
    is_valid: bool,
    parameter: &'static str,
    value: usize,
    expected: &'static str,
) -> Result<()> {
    if !is_valid {
        return Err(Error::InvalidEncoding {
            parameter,
            value: value as u64,
            expected,
        });
    }
    Ok(())
}

/// A cursor over untrusted bytes.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn read_bytes(&mut self, size: usize) -> Result<&'a [u8]> {
        match self.0.split_off(..size) {
            Some(bytes) => Ok(bytes),
            None => Err(Error::Truncated {
                available_bytes: self.0.len(),
                expected_bytes: size,
            }),
        }
    }

    #[inline]
    pub fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE]> {
        let mut array = [0; SIZE];
        array.copy_from_slice(self.read_bytes(SIZE)?);
        Ok(array)
    }

    #[inline]
    pub fn read_byte(&mut self) -> Result<u8> {
        Ok(self.read_bytes(1)?[0])
    }

    pub fn read_format_version(
        &mut self,
        format: &'static str,
        expected_version: u8,
    ) -> Result<()> {
        match self.read_byte()? {
            format_version if format_version == expected_version => Ok(()),
            format_version => Err(Error::UnknownFormatVersion {
                format,
                format_version,
                expected_version,
            }),
        }
    }

    #[inline]
    pub fn read_integer(&mut self) -> Result<u64> {
        let first_byte = self.read_byte()?;
        if first_byte <= MAX_SHORT_INTEGER {
            return Ok(first_byte.into());
        }
        let bytes = self.read_bytes((first_byte - MAX_SHORT_INTEGER).into())?;
        let value = bytes
            .iter()
            .fold(0, |value, &byte| value << 8 | u64::from(byte));
        let is_shortest = bytes[0] != 0 && value > MAX_SHORT_INTEGER.into();
        check_encoding(
            is_shortest,
            "integer",
            value as usize,
            "its shortest encoding",
        )?;
        Ok(value)
    }

    #[inline]
    pub fn read_limited_integer(&mut self, parameter: &'static str, limit: usize) -> Result<usize> {
        check_limit(parameter, self.read_integer()?, limit)
    }

    pub fn check_end(&self) -> Result<()> {
        check_encoding(self.0.is_empty(), "trailing_byte_count", self.0.len(), "0")
    }

    fn read_address(&mut self, is_ipv6: bool) -> Result<IpAddr> {
        Ok(if is_ipv6 {
            self.read_array::<16>()?.into()
        } else {
            self.read_array::<4>()?.into()
        })
    }

    fn read_route(&mut self) -> Result<Option<Route>> {
        let family_bits = self.read_limited_integer("family_bits", 2 * EXTENDED_FLAG - 1)?;
        if family_bits == TOMBSTONE_FAMILY_BITS.into() {
            return Ok(None);
        }
        let is_extended = family_bits > EXTENDED_FLAG;
        let family_bits = family_bits & !EXTENDED_FLAG;
        let mut next_hops = [IpAddr::V4(Ipv4Addr::UNSPECIFIED); MAX_NEXT_HOP_COUNT];
        let next_hop_count = family_bits.checked_ilog2().unwrap_or(0) as usize;
        for (next_hop, shift) in next_hops.iter_mut().zip((0..next_hop_count).rev()) {
            *next_hop = self.read_address(family_bits >> shift & 1 == 1)?;
        }
        let weights = self.read_bytes(next_hop_count * usize::from(is_extended))?;
        let metric = self.read_limited_integer("metric", u32::MAX as usize)? as u32;
        if is_extended {
            return Route::decode_extended(&next_hops[..next_hop_count], weights, metric).map(Some);
        }
        Route::new(&next_hops[..next_hop_count], metric).map(Some)
    }

    #[inline(always)]
    fn read_operator_id(&mut self) -> Result<u32> {
        Ok(self.read_limited_integer("operator_id", u32::MAX as usize)? as u32)
    }

    fn read_id(&mut self) -> Result<u16> {
        self.read_array().map(u16::from_be_bytes)
    }

    /// Skips one record, and checks only that its size has room for its key, and for the 8 bytes
    /// that [`EncodedRecord::get_key_head`] reads.
    pub fn skip_record(&mut self) -> Result<()> {
        let size = usize::from(self.read_byte()?);
        let mut body = Reader(self.read_bytes(size.saturating_sub(1))?);
        let kind = body.read_limited_integer("key kind", MAX_KIND.into())?;
        let value_size = MIN_VALUE_BYTES * usize::from(kind < LEASE_KIND.into());
        body.read_bytes(KEY_SIZES[kind] - 1 + value_size).map(drop)
    }

    /// Reads one record, and refuses every encoding but the canonical one.
    pub fn read_record(&mut self) -> Result<Record> {
        let size = usize::from(self.read_byte()?);
        let mut body = Reader(self.read_bytes(size.saturating_sub(1))?);
        let kind = body.read_limited_integer("key kind", MAX_KIND.into())? as u8;
        let record = if is_entry_kind(kind) {
            body.read_entry_record(kind)?
        } else {
            body.read_other_record(kind)?
        };
        body.check_end()?;
        Ok(record)
    }

    #[inline(always)]
    fn read_entry_record(&mut self, kind: u8) -> Result<Record> {
        let is_ipv6 = matches!(kind, IPV6_KIND | IPV6_CANDIDATE_KIND);
        let prefix = Prefix::new(self.read_address(is_ipv6)?, self.read_byte()?)?;
        let mut origin_id = DEFAULT_ORIGIN_ID;
        if kind >= IPV4_CANDIDATE_KIND {
            origin_id = self.read_id()?;
            check_encoding(origin_id != 0, "candidate origin_id", 0, "1 to 65535")?;
        }
        let entry = Entry {
            epoch: self.read_integer()?,
            version: self.read_integer()?,
            operator_id: self.read_operator_id()?,
            route: self.read_route()?,
        };
        Ok(Record::from_entry(prefix, origin_id, entry))
    }

    #[cold]
    fn read_other_record(&mut self, kind: u8) -> Result<Record> {
        Ok(match kind {
            BOOT_KIND => Record::Boot(
                self.read_array()?,
                BootRecord {
                    height: Height::new(
                        self.read_integer()?,
                        self.read_integer()?,
                        self.read_integer()?,
                    ),
                    nonce: self.read_array()?,
                },
            ),
            LEASE_KIND => Record::Lease(
                self.read_id()?,
                Lease {
                    epoch: self.read_integer()?,
                    clock_ms: self.read_integer()?,
                    operator_id: self.read_operator_id()?,
                },
            ),
            TICK_KIND => Record::Tick(
                self.read_id()?,
                Tick {
                    epoch: self.read_integer()?,
                    clock_ms: self.read_integer()?,
                },
            ),
            ORIGIN_DRAIN_KIND => {
                Record::Drain(DrainTarget::Origin(self.read_id()?), self.read_drain()?)
            }
            _ => Record::Drain(
                DrainTarget::NextHop(CanonicalAddress(self.read_array()?)),
                self.read_drain()?,
            ),
        })
    }

    fn read_drain(&mut self) -> Result<Drain> {
        Ok(Drain {
            epoch: self.read_integer()?,
            version: self.read_integer()?,
            operator_id: self.read_operator_id()?,
            state: match self.read_limited_integer("drain state", 2)? {
                0 => DrainState::Undrained,
                1 => DrainState::Drained,
                _ => DrainState::Replaced(CanonicalAddress(self.read_array()?)),
            },
        })
    }
}

/// Checks that `bytes` holds canonical records with increasing keys, and returns their number.
pub(crate) fn validate_records(bytes: &[u8]) -> Result<usize> {
    let mut reader = Reader(bytes);
    let mut previous_key: &[u8] = &[];
    let mut record_count = 0;
    while !reader.0.is_empty() {
        let start = reader.0;
        reader.read_record()?;
        let key = EncodedRecord::from_start(start).get_key();
        check_encoding(
            previous_key < key,
            "index of an unsorted record",
            record_count,
            "increasing keys",
        )?;
        previous_key = key;
        record_count += 1;
    }
    Ok(record_count)
}

/// One valid encoded record, including its size byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct EncodedRecord<'a>(pub &'a [u8]);

impl<'a> EncodedRecord<'a> {
    /// Returns the record at the start of `bytes`.
    pub fn from_start(bytes: &'a [u8]) -> Self {
        Self(&bytes[..bytes[0].into()])
    }

    pub fn get_kind(self) -> u8 {
        self.0[1]
    }

    pub fn get_key(self) -> &'a [u8] {
        &self.0[1..][..KEY_SIZES[usize::from(self.get_kind())]]
    }

    /// Returns `None` unless this is an entry.
    #[inline(always)]
    pub fn get_prefix(self) -> Option<Prefix> {
        let bytes = &self.0[2..];
        Some(match self.get_kind() {
            IPV4_KIND | IPV4_CANDIDATE_KIND => {
                let bits = u128::from(u32::from_be_bytes(*bytes.first_chunk()?)) << 96;
                Prefix::from_bits(false, bits, *bytes.get(4)?)
            }
            IPV6_KIND | IPV6_CANDIDATE_KIND => {
                let bits = u128::from_be_bytes(*bytes.first_chunk()?);
                Prefix::from_bits(true, bits, *bytes.get(16)?)
            }
            _ => return None,
        })
    }

    /// Returns the origin of an entry.
    #[inline(always)]
    pub fn get_origin_id(self) -> OriginId {
        match self.get_key() {
            &[IPV4_CANDIDATE_KIND | IPV6_CANDIDATE_KIND, .., high, low] => {
                OriginId::from_be_bytes([high, low])
            }
            _ => DEFAULT_ORIGIN_ID,
        }
    }

    pub fn to_key(self) -> Key {
        Key::from_bytes(self.get_key())
    }

    /// Returns the first 8 bytes of the padded key, which decide most comparisons.
    #[inline(always)]
    pub fn get_key_head(self) -> u64 {
        if self.get_kind() >= LEASE_KIND {
            return self.get_control_key_head();
        }
        let head = u64::from_be_bytes(
            *self.0[1..]
                .first_chunk()
                .expect("the record has at least 11 bytes"),
        );
        if self.get_kind() == IPV4_KIND {
            head & !0xffff
        } else {
            head
        }
    }

    /// A control record can have fewer than 8 bytes.
    #[cold]
    fn get_control_key_head(self) -> u64 {
        self.to_key().get_head()
    }

    #[inline(always)]
    pub fn compare_keys(self, other: Self) -> Ordering {
        match self.get_key_head().cmp(&other.get_key_head()) {
            Ordering::Equal if self.get_kind() != IPV4_KIND => self.get_key().cmp(other.get_key()),
            ordering => ordering,
        }
    }

    pub fn is_in_range(self, range: &KeyRange) -> bool {
        let head = self.get_key_head();
        range.start.get_head() < head && head < range.end.get_head()
            || range.contains_key(&self.to_key())
    }

    /// Returns the encoded value. Values of one key compare in rank order.
    pub fn get_value(self) -> &'a [u8] {
        &self.0[1 + self.get_key().len()..]
    }

    /// Splits the value after its three leading integers.
    #[inline(always)]
    fn split_integers(self) -> (&'a [u8], &'a [u8]) {
        let value = self.get_value();
        value.split_at((0..3).fold(0, |offset, _| offset + get_integer_size(value[offset])))
    }

    /// Splits the value into its three leading integers, its next hops with their weights, and its metric or nonce.
    /// The whole value of a control record is the first part.
    #[inline(always)]
    pub fn split_value(self) -> [&'a [u8]; 3] {
        if self.get_kind() >= LEASE_KIND {
            return [self.get_value(), &[], &[]];
        }
        let (integers, rest) = self.split_integers();
        if self.get_kind() == BOOT_KIND {
            return [integers, &[], rest];
        }
        let family_bits = match rest[0] {
            byte @ ..=MAX_SHORT_INTEGER => byte.into(),
            _ => Reader(rest).read_integer().expect("the record is valid"),
        };
        let weight_bytes = u32::from(family_bits > EXTENDED_FLAG as u64);
        let family_bits = family_bits & !(EXTENDED_FLAG as u64);
        let size = (4 + weight_bytes) * family_bits.ilog2() + 12 * (family_bits.count_ones() - 1);
        let (next_hops, metric) = rest.split_at(get_integer_size(rest[0]) + size as usize);
        [integers, next_hops, metric]
    }

    pub fn is_live_route(self) -> bool {
        is_entry_kind(self.get_kind()) && self.split_integers().1[0] != TOMBSTONE_FAMILY_BITS
    }

    pub fn is_expired_tombstone(self, minimum_epoch: u64) -> bool {
        let is_tombstone = match self.get_kind() {
            ORIGIN_DRAIN_KIND | NEXT_HOP_DRAIN_KIND => self.split_integers().1 == [0],
            kind => is_entry_kind(kind) && !self.is_live_route(),
        };
        is_tombstone
            && Reader(self.get_value())
                .read_integer()
                .is_ok_and(|epoch| epoch < minimum_epoch)
    }

    pub fn decode(self) -> Record {
        Reader(self.0).read_record().expect("the record is valid")
    }

    /// Returns `None` unless this is an entry of any origin.
    pub fn decode_entry(self) -> Option<(Prefix, Entry)> {
        let (prefix, _, entry) = self.decode().into_entry()?;
        Some((prefix, entry))
    }
}

/// An iterator over concatenated valid records.
#[derive(Clone, Default)]
pub(crate) struct EncodedRecords<'a>(pub &'a [u8]);

impl<'a> EncodedRecords<'a> {
    /// Skips the leading records whose keys are below that of `bound`, and returns their bytes.
    pub fn skip_below(&mut self, bound: EncodedRecord) -> &'a [u8] {
        let size = self
            .clone()
            .take_while(|record| record.compare_keys(bound).is_lt())
            .map(|record| record.0.len())
            .sum();
        let skipped;
        (skipped, self.0) = self.0.split_at(size);
        skipped
    }
}

impl<'a> Iterator for EncodedRecords<'a> {
    type Item = EncodedRecord<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        let size = usize::from(*self.0.first()?);
        self.0.split_off(..size).map(EncodedRecord)
    }
}

/// Merges two sorted sequences and keeps the higher-ranked record of each key.
pub(crate) fn merge_records<'a>(
    left: impl Iterator<Item = EncodedRecord<'a>>,
    right: impl Iterator<Item = EncodedRecord<'a>>,
) -> impl Iterator<Item = EncodedRecord<'a>> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || {
        let (Some(&left_record), Some(&right_record)) = (left.peek(), right.peek()) else {
            return left.next().or_else(|| right.next());
        };
        match left_record.compare_keys(right_record) {
            Ordering::Less => left.next(),
            Ordering::Greater => right.next(),
            Ordering::Equal => Some(std::cmp::max_by_key(
                left.next()?,
                right.next()?,
                |record| record.get_value(),
            )),
        }
    })
}
