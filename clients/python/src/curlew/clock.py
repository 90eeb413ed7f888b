"""The nodes' time, which versions follow (docs/command-line.md)."""

import asyncio
import time
from typing import NamedTuple

from curlew.connection import Connection
from curlew.deadline import limit_timeout
from curlew.pool import RequestError, cancel_tasks, hold_lock
from curlew.session import Session
from curlew.v1.views_pb2 import GetCertificateRequest

# Two clocks agree within this offset, which the nodes also allow between their own.
MAX_OFFSET_US = 500_000
# A larger error is corrected. It must stay below the latency of a commit, or a completed write
# could have a higher version than the next one.
MAX_ERROR_US = 10_000
# Limit on asking a quorum about a clock that is usable without its answer.
CORRECTION_TIMEOUT_S = 1.0
# Bounds the drift of the local clock between two comparisons with the nodes'.
MAX_CLOCK_AGE_US = 60_000_000
# The same for a clock that only delayed answers have confirmed.
MAX_DELAYED_CLOCK_AGE_US = 1_000_000
# Nodes admit a request for this long after its call's timeout, which covers their clocks' offset.
ADMISSION_GRACE_US = 1_000_000


def get_monotonic_us() -> int:
    return time.monotonic_ns() // 1000


def _get_local_offset_us() -> int:
    return time.time_ns() // 1000 - get_monotonic_us()


class _Sample(NamedTuple):
    """The bounds of a node's clock minus the monotonic clock."""

    min_offset_us: int
    max_offset_us: int

    def confirms(self, offset_us: int, tolerance_us: int) -> bool:
        return self.min_offset_us - tolerance_us <= offset_us <= self.max_offset_us + tolerance_us

    def is_delayed(self) -> bool:
        return self.max_offset_us - self.min_offset_us > MAX_OFFSET_US

    def estimate_offset_us(self) -> int:
        return (self.min_offset_us + self.max_offset_us) // 2


async def _fetch_sample(connection: Connection) -> _Sample | None:
    """Repeats a slow call, since its answer confirms any error up to its delay."""
    samples: dict[int, _Sample] = {}
    # The first call may include the connection's handshake.
    for max_round_trip_us in (MAX_ERROR_US, MAX_OFFSET_US, 0):
        sent_at_us = get_monotonic_us()
        time_us = (await connection.get_certificate(GetCertificateRequest())).unix_time_us
        now_us = get_monotonic_us()
        if not time_us:
            return None
        samples[now_us - sent_at_us] = _Sample(time_us - now_us, time_us - sent_at_us)
        if min(samples) <= max_round_trip_us:
            break
    return samples[min(samples)]


class Clock:
    """The local clock, unless the median of a quorum's clocks shows an error in it."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._lock = asyncio.Lock()
        self._expires_at_us = self._offset_us = self._local_offset_us = 0

    def get_time_us(self, monotonic_us: int) -> int:
        return monotonic_us + self._offset_us

    def compute_deadline_unix_us(self, deadline_s: float) -> int:
        """Returns the end of admission for a call until the monotonic `deadline_s`, or 0."""
        deadline_us = deadline_s * 1e6 + self._offset_us + ADMISSION_GRACE_US
        return int(deadline_us) if self._expires_at_us and 0 < deadline_us < 2**64 else 0

    async def synchronize(self) -> None:
        async with hold_lock(self._lock, self._session.find_errors):
            local_offset_us = _get_local_offset_us()
            has_stepped = abs(local_offset_us - self._local_offset_us) > MAX_OFFSET_US
            if get_monotonic_us() < self._expires_at_us and not has_stepped:
                return
            sample = await self._session.call_with_failover(_fetch_sample)
            previous_offset_us = self._offset_us or local_offset_us
            # One node does not undo a correction. After a suspension, the previous result is wrong.
            fallback_offset_us = local_offset_us if has_stepped else previous_offset_us
            usable_offsets_us = [
                offset_us
                for offset_us in (previous_offset_us, fallback_offset_us)
                if sample and sample.confirms(offset_us, MAX_OFFSET_US)
            ]
            if sample and usable_offsets_us:
                offset_us, median = usable_offsets_us[0], None
                try:
                    async with asyncio.timeout(CORRECTION_TIMEOUT_S):
                        median = await self._fetch_median(offset_us)
                except TimeoutError:
                    pass
                except RequestError:
                    # The write's deadline has cut the comparison short, so the next one repeats it.
                    if limit_timeout(CORRECTION_TIMEOUT_S) <= 0:
                        raise
            else:
                offset_us = previous_offset_us
                sample = median = await self._fetch_median(offset_us)
            if median and not median.confirms(offset_us, MAX_ERROR_US):
                offset_us = median.estimate_offset_us()
            self._offset_us, self._local_offset_us = offset_us, local_offset_us
            max_age_us = MAX_DELAYED_CLOCK_AGE_US if sample.is_delayed() else MAX_CLOCK_AGE_US
            self._expires_at_us = get_monotonic_us() + max_age_us

    async def _fetch_median(self, offset_us: int) -> _Sample:
        """At most f of a quorum's clocks are faulty, so their median is between two honest ones.

        Once most of a quorum confirm `offset_us`, one of them stands for the median.
        """
        pool, quorum = self._session.pool, self._session.config.cluster.quorum
        samples: list[_Sample] = []
        errors: dict[int, Exception] = {}

        async def ask_node(node: int) -> None:
            try:
                sample = await pool.call_node(node, _fetch_sample, self._session.timeout_s)
                samples.append(sample or _Sample(offset_us, offset_us))
            except Exception as error:
                errors[node] = error

        tasks = [asyncio.create_task(ask_node(node)) for node in range(len(pool.connections))]
        try:
            for task in asyncio.as_completed(tasks):
                await task
                confirming = [item for item in samples if item.confirms(offset_us, MAX_ERROR_US)]
                if len(confirming) > quorum // 2:
                    return confirming[-1]
                if len(samples) >= quorum:
                    return sorted(samples, key=_Sample.estimate_offset_us)[len(samples) // 2]
        finally:
            await cancel_tasks(tasks)
        raise RequestError(errors, f"checking the local clock needs the time of {quorum} nodes")
