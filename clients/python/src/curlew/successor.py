"""The versions above one that is ahead of the clock, as in the Rust client's `successor.rs`.

They are no times, so their last five digits hold the second of their issue.
"""

# The number of values of those digits. They repeat after about 28 hours.
PERIOD = 100_000
# Writes within one second add 1 each, so the next second in the digits proves no later issue.
MIN_DELAY_S = 2
# A version that ends in these three digits marks a route of a BGP gateway.
VERSION_TAGS = (998, 999)


def _encode_second(time_us: int) -> int:
    """Counts the seconds of `time_us`, without the numbers that end in a version tag."""
    second = time_us // 1_000_000
    return second + second // 998 * 2


def compute_successor(version: int, issued_us: int) -> int:
    """Above a future `version`, the result grows each second, so the later of two writers wins."""
    if version < issued_us:
        return version + 1
    version_second = _encode_second(version)
    lead = (version_second - _encode_second(issued_us)) % PERIOD
    return version + (version_second - version) % PERIOD + PERIOD - lead


def is_issued_between(version: int, start_us: int, end_us: int) -> bool:
    """Any future `version` passes by chance, once in `PERIOD` for each second between the two."""
    if version <= end_us:
        return start_us < version
    first_second = _encode_second(start_us + MIN_DELAY_S * 1_000_000)
    issued_second = first_second + (version - first_second) % PERIOD
    return version % 1000 not in VERSION_TAGS and issued_second <= _encode_second(end_us)
