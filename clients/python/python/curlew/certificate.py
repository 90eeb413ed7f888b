"""Verified certificates."""

import time
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from curlew import _native

# A cached certificate keeps its `first_seen_ns`.
MAX_CACHED_CERTIFICATE_COUNT = 4096


class Height(NamedTuple):
    epoch: int = 0
    term: int = 0
    sequence: int = 0


@dataclass(frozen=True)
class Certificate:
    """A quorum's signature of the view at `height`. `data` holds its canonical bytes."""

    height: Height
    timestamp_us: int
    root: bytes
    signers: tuple[int, ...]
    data: bytes = field(repr=False)
    first_seen_ns: int = field(default_factory=time.monotonic_ns, repr=False, compare=False)

    def get_age_ms(self) -> int:
        """Returns at least the time since this process first saw the view, under any clock."""
        elapsed_us = (time.monotonic_ns() - self.first_seen_ns) // 1000
        return max(elapsed_us, time.time_ns() // 1000 - self.timestamp_us) // 1000


@lru_cache(maxsize=MAX_CACHED_CERTIFICATE_COUNT)
def build_certificate(verified_data: bytes) -> Certificate:
    height, timestamp_us, root, signers = _native.decode_certificate(verified_data)
    return Certificate(Height(*height), timestamp_us, root, tuple(signers), verified_data)
