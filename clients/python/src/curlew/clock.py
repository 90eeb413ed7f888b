"""The nodes' time, which versions follow (docs/command-line.md)."""

import asyncio
import time
from typing import NamedTuple

from curlew.connection import Connection
from curlew.pool import RequestError, cancel_tasks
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
    """The local clock if one node's shows no error in it, or else the median of a quorum's."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._lock = asyncio.Lock()
        self._expires_at_us = self._offset_us = self._local_offset_us = 0

    def get_time_us(self, monotonic_us: int) -> int:
        return monotonic_us + self._offset_us

    async def synchronize(self) -> None:
        async with self._lock:
            local_offset_us = _get_local_offset_us()
            has_stepped = abs(local_offset_us - self._local_offset_us) > MAX_OFFSET_US
            if get_monotonic_us() < self._expires_at_us and not has_stepped:
                return
            sample = await self._session.call_with_failover(_fetch_sample)
            self._offset_us = await self._correct_offset(local_offset_us, sample)
            self._local_offset_us = local_offset_us
            self._expires_at_us = get_monotonic_us() + MAX_CLOCK_AGE_US

    async def _correct_offset(self, offset_us: int, sample: _Sample | None) -> int:
        if sample and sample.confirms(offset_us, MAX_ERROR_US):
            return offset_us
        is_usable = sample and sample.confirms(offset_us, MAX_OFFSET_US)
        try:
            async with asyncio.timeout(CORRECTION_TIMEOUT_S if is_usable else None):
                median = await self._fetch_median(_Sample(offset_us, offset_us))
        except (RequestError, TimeoutError):
            if is_usable:
                return offset_us
            raise
        return (
            offset_us if median.confirms(offset_us, MAX_ERROR_US) else median.estimate_offset_us()
        )

    async def _fetch_median(self, local: _Sample) -> _Sample:
        """At most f of a quorum's clocks are faulty, so their median is between two honest ones."""
        pool, quorum = self._session.pool, self._session.config.cluster.quorum
        samples: list[_Sample] = []
        errors: dict[int, Exception] = {}

        async def ask_node(node: int) -> None:
            try:
                sample = await pool.call_node(node, _fetch_sample, self._session.timeout_s)
                samples.append(sample or local)
            except Exception as error:
                errors[node] = error

        tasks = [asyncio.create_task(ask_node(node)) for node in range(len(pool.connections))]
        try:
            for task in asyncio.as_completed(tasks):
                await task
                if len(samples) >= quorum:
                    return sorted(samples)[len(samples) // 2]
        finally:
            await cancel_tasks(tasks)
        raise RequestError(errors, f"checking the local clock needs the time of {quorum} nodes")
