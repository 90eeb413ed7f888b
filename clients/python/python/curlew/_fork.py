"""Keeps the clients of a parent and of its forked child independent."""

import os
import re
from contextlib import suppress

from curlew import _native
from curlew._calls import fail_inherited_calls

# The files whose locks make later commands wait for a writer (docs/command-line.md).
QUEUE_LOCK_PATTERN = re.compile(r"/[0-9a-f]{64}(\.origin-\d+)?\.queued/[^/]+$")


def release_queue_locks() -> None:
    """A child's copy of a descriptor would hold its lock after the parent's writes have ended."""
    with open(os.devnull) as null_file:
        for name in os.listdir("/proc/self/fd"):
            # The listing includes its own descriptor, which is closed by now.
            with suppress(FileNotFoundError):
                if QUEUE_LOCK_PATTERN.search(os.readlink(f"/proc/self/fd/{name}")):
                    os.dup2(null_file.fileno(), int(name), inheritable=False)


def register_fork_handlers() -> None:
    os.register_at_fork(
        before=_native.pause_threads,
        after_in_parent=_native.resume_threads,
        after_in_child=_native.reset_threads,
    )
    os.register_at_fork(after_in_child=release_queue_locks)
    os.register_at_fork(after_in_child=fail_inherited_calls)
