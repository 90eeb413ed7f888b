//! Keys as byte strings, their base-4 digits, and ranges of keys.
//!
//! A key's first byte determines its size, so no key is a prefix of another key.

use std::{cmp::Ordering, fmt, io, net::IpAddr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DEFAULT_ORIGIN_ID, DrainTarget, Error, OriginId, Prefix, Record, RecordKey};

pub(crate) const IPV4_KIND: u8 = 0;
pub(crate) const IPV6_KIND: u8 = 1;
pub(crate) const BOOT_KIND: u8 = 2;
pub(crate) const IPV4_CANDIDATE_KIND: u8 = 3;
pub(crate) const IPV6_CANDIDATE_KIND: u8 = 4;
/// This kind and all later ones are the *control records*.
pub(crate) const LEASE_KIND: u8 = 5;
pub(crate) const TICK_KIND: u8 = 6;
pub(crate) const ORIGIN_DRAIN_KIND: u8 = 7;
pub(crate) const NEXT_HOP_DRAIN_KIND: u8 = 8;
pub(crate) const MAX_KIND: u8 = NEXT_HOP_DRAIN_KIND;
/// The size of a key, indexed by its first byte.
pub(crate) const KEY_SIZES: [usize; MAX_KIND as usize + 1] =
    [6, 18, MAX_KEY_BYTES, 8, 20, 3, 3, 3, 17];
pub(crate) const MAX_KEY_BYTES: usize = 33;
pub(crate) const DIGIT_BITS: usize = 2;
pub(crate) const FAN_OUT: usize = 1 << DIGIT_BITS;

/// Whether the records of `kind` are routes and tombstones.
#[inline(always)]
pub(crate) fn is_entry_kind(kind: u8) -> bool {
    kind < LEASE_KIND && kind != BOOT_KIND
}

/// A position in the key space: a key or its leading digits, padded with zeros.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key(pub [u8; MAX_KEY_BYTES]);

impl Key {
    pub const MIN: Self = Self([0; MAX_KEY_BYTES]);
    /// Greater than the key of every record.
    pub const MAX: Self = Self([u8::MAX; MAX_KEY_BYTES]);

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut key = Self::MIN;
        key.0[..bytes.len()].copy_from_slice(bytes);
        key
    }

    pub fn from_prefix(prefix: &Prefix) -> Self {
        let mut key = Self::MIN;
        match prefix.get_address() {
            IpAddr::V4(address) => {
                key.0[0] = IPV4_KIND;
                key.0[1..5].copy_from_slice(&address.octets());
                key.0[5] = prefix.get_length();
            }
            IpAddr::V6(address) => {
                key.0[0] = IPV6_KIND;
                key.0[1..17].copy_from_slice(&address.octets());
                key.0[17] = prefix.get_length();
            }
        }
        key
    }

    /// Returns a key among the candidates, also for [`DEFAULT_ORIGIN_ID`], which precedes those of `prefix`.
    pub fn from_candidate(prefix: &Prefix, origin_id: OriginId) -> Self {
        let mut key = Self::from_prefix(prefix);
        let size = key.get_bytes().len();
        key.0[size..][..2].copy_from_slice(&origin_id.to_be_bytes());
        key.0[0] += IPV4_CANDIDATE_KIND;
        key
    }

    fn from_parts(kind: u8, bytes: &[u8]) -> Self {
        let mut key = Self::MIN;
        key.0[0] = kind;
        key.0[1..][..bytes.len()].copy_from_slice(bytes);
        key
    }

    #[inline]
    pub fn from_record_key(key: &RecordKey) -> Self {
        match key {
            RecordKey::Entry(prefix, DEFAULT_ORIGIN_ID) => Self::from_prefix(prefix),
            RecordKey::Entry(prefix, origin_id) => Self::from_candidate(prefix, *origin_id),
            RecordKey::Boot(node_key) => Self::from_parts(BOOT_KIND, node_key),
            RecordKey::Lease(id) => Self::from_parts(LEASE_KIND, &id.to_be_bytes()),
            RecordKey::Tick(node) => Self::from_parts(TICK_KIND, &node.to_be_bytes()),
            RecordKey::Drain(DrainTarget::Origin(id)) => {
                Self::from_parts(ORIGIN_DRAIN_KIND, &id.to_be_bytes())
            }
            RecordKey::Drain(DrainTarget::NextHop(address)) => {
                Self::from_parts(NEXT_HOP_DRAIN_KIND, &address.0)
            }
        }
    }

    /// Returns a position between this key and the next one. It must not be that of a boot record.
    fn to_upper_bound(mut self) -> Self {
        self.0[MAX_KEY_BYTES - 1] = 1;
        self
    }

    /// Returns the bytes of a record's key without the padding.
    pub fn get_bytes(&self) -> &[u8] {
        &self.0[..KEY_SIZES[usize::from(self.0[0])]]
    }

    /// Returns the first 8 bytes, which decide most comparisons.
    pub fn get_head(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }

    /// Keeps the first `digit_count` digits and takes all later bits from `padding`.
    pub fn pad_digits(mut self, digit_count: usize, padding: u8) -> Self {
        let bit_count = digit_count * DIGIT_BITS;
        if let Some((partial, rest)) = self.0[bit_count / 8..].split_first_mut() {
            let padding_mask = u8::MAX >> (bit_count % 8);
            *partial = *partial & !padding_mask | padding & padding_mask;
            rest.fill(padding);
        }
        self
    }

    /// Sets the digit at `index`, which must be zero.
    pub fn with_digit(mut self, index: usize, digit: usize) -> Self {
        self.0[index * DIGIT_BITS / 8] |= (digit as u8) << get_digit_shift(index);
        self
    }
}

impl Ord for Key {
    /// Equals the order of the bytes, usually without a call to `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.get_head(), &self.0).cmp(&(other.get_head(), &other.0))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let last_index = self.0.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        formatter.write_str(&hex::encode(&self.0[..=last_index]))
    }
}

fn get_digit_shift(index: usize) -> usize {
    8 - DIGIT_BITS - index * DIGIT_BITS % 8
}

pub(crate) fn get_digit(key: &[u8], index: usize) -> usize {
    usize::from(key[index * DIGIT_BITS / 8] >> get_digit_shift(index)) % FAN_OUT
}

pub(crate) fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

pub(crate) fn count_common_digits(left: &[u8], right: &[u8]) -> usize {
    let byte_count = count_common_bytes(left, right);
    let bit_count = match (left.get(byte_count), right.get(byte_count)) {
        (Some(left), Some(right)) => (left ^ right).leading_zeros() as usize,
        _ => 0,
    };
    (byte_count * 8 + bit_count) / DIGIT_BITS
}

/// A non-empty, half-open range of the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct KeyRange {
    pub(crate) start: Key,
    pub(crate) end: Key,
}

impl KeyRange {
    pub const FULL: Self = Self {
        start: Key::MIN,
        end: Key::MAX,
    };

    pub(crate) fn new(start: Key, end: Key) -> Option<Self> {
        (start < end).then_some(Self { start, end })
    }

    /// Returns the keys whose first byte is from `first_kind` to `last_kind`.
    pub(crate) fn from_kinds(first_kind: u8, last_kind: u8) -> Self {
        Self {
            start: Key::from_bytes(&[first_kind]),
            end: Key::from_bytes(&[last_kind]).pad_digits(8 / DIGIT_BITS, u8::MAX),
        }
    }

    /// `key` must not be that of a boot record.
    pub(crate) fn from_key(key: &RecordKey) -> Self {
        let start = Key::from_record_key(key);
        Self {
            start,
            end: start.to_upper_bound(),
        }
    }

    /// Returns the keys of the origin `default` from `first` to `last`.
    pub(crate) fn from_prefixes(first: &Prefix, last: &Prefix) -> Self {
        Self {
            start: Key::from_prefix(first),
            end: Key::from_prefix(last).to_upper_bound(),
        }
    }

    /// Returns the keys of all other origins from `first` to `last`.
    pub(crate) fn from_candidates(first: &Prefix, last: &Prefix) -> Self {
        Self {
            start: Key::from_candidate(first, OriginId::MIN),
            end: Key::from_candidate(last, OriginId::MAX).to_upper_bound(),
        }
    }

    pub(crate) fn contains_key(&self, key: &Key) -> bool {
        (self.start..self.end).contains(key)
    }

    pub fn contains_record(&self, record: &Record) -> bool {
        self.contains_key(&Key::from_record_key(&record.get_key()))
    }

    /// Returns whether `parts`, in the given order, cover this range with no gap or overlap.
    pub fn is_partitioned_by(&self, parts: &[KeyRange]) -> bool {
        let end = parts.iter().try_fold(self.start, |start, part| {
            (part.start == start).then_some(part.end)
        });
        end == Some(self.end)
    }
}

impl BorshDeserialize for KeyRange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (start, end) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(start, end).ok_or_else(|| Error::EmptyKeyRange {
            range: format!("{start:?}..{end:?}"),
        })?)
    }
}
