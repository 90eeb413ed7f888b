//! The versions above one that is ahead of the clock. They are no times, so their last five digits
//! hold the second of their issue.

/// The number of values of those digits. They repeat after about 28 hours.
const PERIOD: u64 = 100_000;
/// Writes within one second add 1 each, so the next second in the digits proves no later issue.
const MIN_DELAY_S: u64 = 2;

/// Counts the seconds of `time_us`, without the numbers that end in a version tag.
fn encode_second(time_us: u64) -> u64 {
    let second = time_us / 1_000_000;
    second + second / 998 * 2
}

/// Returns what must be added to `from` to give it the last digits of `to`.
fn compute_distance(from: u64, to: u64) -> u64 {
    (to % PERIOD + PERIOD - from % PERIOD) % PERIOD
}

/// Returns a version above `version`. If that is ahead of the clock, the result grows each second,
/// so the later of two writers who read the same entry outranks the other.
pub fn compute_successor(version: u64, issued_us: u64) -> u64 {
    if version < issued_us {
        return version + 1;
    }
    let [version_second, issued_second] = [version, issued_us].map(encode_second);
    let lead = compute_distance(issued_second, version_second);
    version.saturating_add(compute_distance(version, version_second) + PERIOD - lead)
}

/// Returns the version that an unseen `successor` would have if it were issued at `issued_us`, or
/// `successor` itself if that is not higher.
pub fn advance_successor(successor: u64, issued_us: u64) -> u64 {
    let distance = compute_distance(successor, encode_second(issued_us));
    successor.saturating_add(if distance < PERIOD / 2 { distance } else { 0 })
}

/// Whether the digits of `version` show an issue between `MIN_DELAY_S` after `start_us` and `end_us`.
/// Those of any other version do so by chance, once in `PERIOD` for each second between the two.
pub fn is_successor_issued_between(version: u64, start_us: u64, end_us: u64) -> bool {
    let first_second = encode_second(start_us + MIN_DELAY_S * 1_000_000);
    first_second + compute_distance(first_second, version) <= encode_second(end_us)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::version_tag::round_up_version;

    const START_US: u64 = 1_800_000_000_000_000;
    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn order_successors_of_future_version_by_time() {
        let version = START_US + 3_600 * SECOND_US + 123_456;
        let mut previous = compute_successor(version, START_US);
        assert_eq!(previous, START_US + 3_600 * SECOND_US + 307_214);
        for second in 1..=3_600 {
            let issued_us = START_US + second * SECOND_US;
            let successor = compute_successor(version, issued_us);
            assert!(previous < successor && successor < version + 2 * PERIOD);
            assert_eq!(round_up_version(successor, None), successor);
            assert_eq!(advance_successor(previous, issued_us), successor);
            assert_eq!(advance_successor(successor + 5, issued_us), successor + 5);
            previous = successor;
        }
        assert_eq!(compute_successor(START_US - 1, START_US), START_US);
        assert_eq!(compute_successor(u64::MAX - 1, START_US), u64::MAX);
    }

    #[test]
    #[should_panic(expected = "the later write loses")]
    fn order_successors_while_lead_crosses_period() {
        let version = START_US + 99_801 * SECOND_US;
        let [earlier, later] =
            [START_US, START_US + 2 * SECOND_US].map(|time_us| compute_successor(version, time_us));
        assert!(earlier < later, "the later write loses");
    }

    #[test]
    fn recognize_only_successor_that_was_issued_in_period() {
        for issued_us in (0..PERIOD).map(|second| START_US + second * SECOND_US) {
            let successor = compute_successor(START_US * 2, issued_us);
            for (start_s, end_s, expected) in [
                (-2, 0, true),
                (-60, 60, true),
                (-1, 60, false),
                (-60, -1, false),
            ] {
                let [start_us, end_us] = [start_s, end_s]
                    .map(|offset_s| issued_us.saturating_add_signed(offset_s * SECOND_US as i64));
                assert_eq!(
                    is_successor_issued_between(successor, start_us, end_us),
                    expected
                );
            }
        }
    }
}
