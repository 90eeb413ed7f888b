"""The changes of calls that have not returned, which may have no recorded request yet."""

import asyncio
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

from curlew.queue_lock import LockDirectory
from curlew.successor import VERSION_TAGS
from curlew.table import Prefix, Route

MAX_VERSION = 2**64 - 1


def skip_version_tags(version: int, step: int) -> int:
    while version % 1000 in VERSION_TAGS:
        version += step
    return version


@dataclass(frozen=True)
class Change:
    prefix: Prefix
    route: Route | None
    # The monotonic time at which the caller asked for it.
    issued_at_us: int


class RankedChange(NamedTuple):
    issued_at_us: int
    epoch: int
    version: int


class PendingChanges:
    def __init__(self, locks: LockDirectory) -> None:
        self._locks = locks
        self._changes_by_end: dict[asyncio.Event, Sequence[Change]] = {}
        self._change_counts = Counter[Prefix]()
        # The latest call that has a version, while any call for its prefix is pending.
        self._newest_changes: dict[Prefix, RankedChange] = {}

    def __len__(self) -> int:
        return len(self._changes_by_end)

    @contextmanager
    def track_changes(self, changes: Sequence[Change]) -> Iterator[None]:
        end = asyncio.Event()
        self._changes_by_end[end] = changes
        self._change_counts.update(change.prefix for change in changes)
        try:
            with self._locks.hold_lock():
                yield
        finally:
            del self._changes_by_end[end]
            for change in changes:
                if change_count := self._change_counts.pop(change.prefix) - 1:
                    self._change_counts[change.prefix] = change_count
                else:
                    self._newest_changes.pop(change.prefix, None)
            end.set()

    def get_newest_change(self, prefix: Prefix) -> RankedChange | None:
        return self._newest_changes.get(prefix)

    def order_rank(self, change: Change, epoch: int, version: int) -> tuple[int, int]:
        """Moves a tracked `change` above this client's earlier calls, and below later ones."""
        if newest := self._newest_changes.get(change.prefix):
            if change.issued_at_us < newest.issued_at_us:
                version = skip_version_tags(min(version, newest.version - 1), -1)
                return min(epoch, newest.epoch), version
            version = max(version, newest.version + 1)
        version = min(skip_version_tags(version, 1), MAX_VERSION)
        self._newest_changes[change.prefix] = RankedChange(change.issued_at_us, epoch, version)
        return epoch, version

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
