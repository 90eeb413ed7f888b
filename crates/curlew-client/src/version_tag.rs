//! The last three digits of a version, which show that a route comes from a BGP router.

use curlew_table::Entry;

const MODULUS: u64 = 1_000;
/// The increment that 100 undecided requests of a gateway reach, each above the previous one.
pub const MAX_GATEWAY_INCREMENT: u64 = 100 * MODULUS;

/// A gateway keeps a tagged entry equal to its router's route (`docs/bgp.md`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionTag {
    /// A revert has restored the route of a tagged entry.
    Restored = 998,
    /// A gateway has written the entry.
    Imported = 999,
}

impl VersionTag {
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        Self::from_version(entry.version)
    }

    fn from_version(version: u64) -> Option<Self> {
        [Self::Restored, Self::Imported]
            .into_iter()
            .find(|tag| *tag as u64 == version % MODULUS)
    }
}

/// Returns the lowest version from `minimum` on that has `tag`, or else the maximum version.
pub fn round_up_version(minimum: u64, tag: Option<VersionTag>) -> u64 {
    if VersionTag::from_version(minimum) == tag {
        return minimum;
    }
    let remainder = tag.map_or(0, |tag| tag as u64);
    minimum.saturating_add((MODULUS + remainder - minimum % MODULUS) % MODULUS)
}

#[cfg(test)]
mod tests {
    use super::VersionTag::{Imported, Restored};
    use super::*;

    #[test]
    fn round_up_to_nearest_version_with_tag() {
        for (minimum, tag, expected) in [
            (1_997, None, 1_997),
            (1_998, None, 2_000),
            (1_999, None, 2_000),
            (0, Some(Imported), 999),
            (1_999, Some(Imported), 1_999),
            (1_999, Some(Restored), 2_998),
            (u64::MAX - 1, Some(Imported), u64::MAX),
        ] {
            assert_eq!(round_up_version(minimum, tag), expected);
        }
    }
}
