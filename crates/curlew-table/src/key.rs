//! Keys as byte strings, their base-4 digits, and ranges of keys.
//!
//! A key's first byte determines its size, so no key is a prefix of another key.

use std::{cmp::Ordering, fmt, io, net::IpAddr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, NodeKey, Prefix, Record};

pub(crate) const IPV4_KIND: u8 = 0;
pub(crate) const IPV6_KIND: u8 = 1;
pub(crate) const BOOT_KIND: u8 = 2;
/// The size of a key, indexed by its first byte.
pub(crate) const KEY_SIZES: [usize; 3] = [6, 18, MAX_KEY_BYTES];
pub(crate) const MAX_KEY_BYTES: usize = 33;
pub(crate) const DIGIT_BITS: usize = 2;
pub(crate) const FAN_OUT: usize = 1 << DIGIT_BITS;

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

    pub fn from_node_key(node_key: &NodeKey) -> Self {
        let mut key = Self([BOOT_KIND; MAX_KEY_BYTES]);
        key.0[1..].copy_from_slice(node_key);
        key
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

/// A non-empty, half-open range of the key space: IPv4 prefixes, IPv6 prefixes, boot records.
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

    pub(crate) fn contains_key(&self, key: &Key) -> bool {
        (self.start..self.end).contains(key)
    }

    pub fn contains_record(&self, record: &Record) -> bool {
        self.contains_key(&match record {
            Record::Route(prefix, _) => Key::from_prefix(prefix),
            Record::Boot(node_key, _) => Key::from_node_key(node_key),
        })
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
