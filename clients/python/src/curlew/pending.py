"""The changes of calls that have not returned, which may have no recorded request yet."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from curlew.table import Prefix, Route


@dataclass(frozen=True)
class Change:
    prefix: Prefix
    route: Route | None
    # The monotonic time at which the caller asked for it.
    issued_at_us: int


class PendingChanges:
    def __init__(self) -> None:
        self._changes_by_end: dict[asyncio.Event, Sequence[Change]] = {}

    @contextmanager
    def track_changes(self, changes: Sequence[Change]) -> Iterator[None]:
        end = asyncio.Event()
        self._changes_by_end[end] = changes
        try:
            yield
        finally:
            del self._changes_by_end[end]
            end.set()

    async def wait_for_announcements(
        self, withdrawals: Sequence[Change], batch: Sequence[Change]
    ) -> None:
        """Waits for the announcements outside `batch` that precede a withdrawal of their prefix."""
        withdrawn_at_us = {change.prefix: change.issued_at_us for change in withdrawals}
        batch_ids = set(map(id, batch))
        for end, changes in list(self._changes_by_end.items()):
            if any(
                change.route is not None
                and id(change) not in batch_ids
                and change.issued_at_us < withdrawn_at_us.get(change.prefix, 0)
                for change in changes
            ):
                await end.wait()
