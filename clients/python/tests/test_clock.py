"""The comparison of clocks, with simulated nodes and simulated time."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from curlew import RequestError
from curlew.clock import Clock

START_US = 1_800_000_000_000_000


class SimulatedSession:
    """Seven nodes. The local clock is `START_US` at the monotonic time 0, and node 0 is nearest."""

    def __init__(self):
        self.config = SimpleNamespace(cluster=SimpleNamespace(quorum=5))
        self.pool, self.timeout_s = self, 5
        self.monotonic_us = self.request_delay_us = 0
        self.offsets_us = [0] * 7
        self.connections = [
            SimpleNamespace(get_certificate=partial(self.answer_call, node)) for node in range(7)
        ]

    async def answer_call(self, node, _):
        self.monotonic_us += self.request_delay_us
        return SimpleNamespace(unix_time_us=START_US + self.monotonic_us + self.offsets_us[node])

    async def call_node(self, node, call, _):
        return await call(self.connections[node])

    async def call_with_failover(self, call):
        return await call(self.connections[0])

    def find_errors(self, _):
        return {}


@pytest.fixture
def session(monkeypatch):
    session = SimulatedSession()
    time = SimpleNamespace(
        monotonic_ns=lambda: session.monotonic_us * 1000,
        time_ns=lambda: (START_US + session.monotonic_us) * 1000,
    )
    monkeypatch.setattr("curlew.clock.time", time)
    monkeypatch.setattr("curlew.clock.CORRECTION_TIMEOUT_S", None)
    return session


def measure_correction_us(clock):
    asyncio.run(clock.synchronize())
    return clock.get_time_us(0) - START_US


@pytest.mark.parametrize("offset_us", [450_000, -450_000, 3600 * 10**6])
def test_clock_error_that_first_node_shares_is_corrected(session, offset_us):
    session.offsets_us[2:] = [offset_us] * 5
    assert measure_correction_us(Clock(session)) == offset_us


def test_delayed_answers_neither_postpone_nor_undo_correction(session):
    clock, session.offsets_us = Clock(session), [-900_000] * 7
    for pause_s, request_delay_us, expected in [
        (0, 10**6, 0),
        (2, 0, -900_000),
        (61, 10**6, -900_000),
    ]:
        session.monotonic_us += pause_s * 10**6
        session.request_delay_us = request_delay_us
        assert measure_correction_us(clock) == expected


def test_one_node_does_not_undo_correction_without_quorum(session):
    clock, session.offsets_us[1:] = Clock(session), [20 * 10**6] * 6
    assert measure_correction_us(clock) == 20 * 10**6
    session.monotonic_us += 61 * 10**6
    del session.connections[1:]
    with pytest.raises(RequestError):
        measure_correction_us(clock)
