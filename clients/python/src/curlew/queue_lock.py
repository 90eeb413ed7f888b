"""Shows the other processes of a state directory that a call is unfinished, as in the Rust client.

A call holds a shared lock on the file `current`. To wait for the calls made so far, a command
renames that file, so that later calls lock a new one.
"""

import fcntl
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from curlew.clock import get_monotonic_us
from curlew.state import warn_of_storage_error

# After a failure, calls go without a lock for this long, which also limits the warnings.
RETRY_INTERVAL_US = 1_000_000


class LockDirectory:
    def __init__(self, directory: Path) -> None:
        self._path = directory / "current"
        # By file descriptor, oldest first.
        self._holder_counts = Counter[int]()
        self._retry_at_us = 0

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        with ExitStack() as stack:
            if (now_us := get_monotonic_us()) >= self._retry_at_us:
                self._retry_at_us = now_us + RETRY_INTERVAL_US
                with warn_of_storage_error("later commands do not wait for this write"):
                    descriptor = self._lock_current_file()
                    self._holder_counts[descriptor] += 1
                    stack.callback(self._release_lock, descriptor)
                    self._retry_at_us = 0
            yield

    def _lock_current_file(self) -> int:
        newest = next(reversed(self._holder_counts), None)
        if newest is not None and self._is_current_file(newest):
            return newest
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        while True:
            with self._path.open("a+b", buffering=0) as file:
                fcntl.flock(file, fcntl.LOCK_SH)
                if self._is_current_file(file.fileno()):
                    return os.dup(file.fileno())

    def _is_current_file(self, descriptor: int) -> bool:
        with suppress(FileNotFoundError):
            return os.path.samestat(os.fstat(descriptor), self._path.stat())
        return False

    def _release_lock(self, descriptor: int) -> None:
        self._holder_counts[descriptor] -= 1
        if not self._holder_counts[descriptor]:
            del self._holder_counts[descriptor]
            # A forked process would keep the lock after `close`.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)
