"""One deadline for all calls to nodes that a task and its child tasks make for a write."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_deadline_s = ContextVar("deadline_s", default=math.inf)


@contextmanager
def apply_deadline(deadline_s: float) -> Iterator[None]:
    """`deadline_s` is a monotonic time. An earlier deadline of an enclosing block stays."""
    token = _deadline_s.set(min(deadline_s, _deadline_s.get()))
    try:
        yield
    finally:
        _deadline_s.reset(token)


def limit_timeout(timeout_s: float) -> float:
    """Returns `timeout_s`, or the time until the deadline if that is less."""
    return min(timeout_s, _deadline_s.get() - time.monotonic())
