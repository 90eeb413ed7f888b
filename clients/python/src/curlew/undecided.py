"""The requests that have left a state directory without a receipt, as in the Rust client."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

from curlew.request import Request
from curlew.state import create_file, warn_of_storage_error
from curlew.table import Entry, Prefix


def _remove_repetitions(new: dict[Prefix, Entry], old: dict[Prefix, Entry]) -> None:
    """Of two entries that differ at most in their rank, removes the lower or else the new one."""
    for prefix in new.keys() & old.keys():
        entry, other = new[prefix], old[prefix]
        if (entry.operator_id, entry.route) == (other.operator_id, other.route):
            del (old if other.encode() < entry.encode() else new)[prefix]


class UndecidedRequests:
    """Each is one file with the signed bytes, from before it is sent until a view dominates it."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # By file: the updates that no certified entry is known to dominate.
        self._entries: dict[Path, dict[Prefix, Entry]] = {}
        # These are remembered even if their files could not be written.
        self._own_paths: set[Path] = set()

    def find_entries(self, prefixes: Collection[Prefix]) -> list[tuple[Prefix, Entry]]:
        """Returns the undecided updates of `prefixes`, of any process."""
        paths, consequence = set(self._own_paths), "a recorded write may still be decided"
        with warn_of_storage_error(consequence):
            paths.update(self._directory.glob("*.request"), self._directory.glob("*.refused"))
        for path in self._entries.keys() - paths:
            del self._entries[path]
        for path in paths - self._entries.keys():
            # Another process may have just received its receipt.
            with warn_of_storage_error(consequence), suppress(FileNotFoundError):
                self._entries[path] = Request.load(path).build_entries()
        return [
            (prefix, entries[prefix])
            for entries in self._entries.values()
            for prefix in entries.keys() & prefixes
        ]

    async def add_request(self, request: Request) -> None:
        """`find_entries` includes `request` from before the first suspension of this call."""
        path = self._get_path(request)
        self._own_paths.add(path)
        self._entries[path] = request.build_entries()
        with warn_of_storage_error("the write is sent without a record"):
            await asyncio.to_thread(create_file, path, request.encode())

    def remove_request(self, request: Request) -> None:
        self._remove_file(self._get_path(request))
        self._remove_file(self._get_path(request).with_suffix(".refused"))

    def mark_refused(self, request: Request) -> None:
        """Records a full table's refusal. Of equal refused routes, only the highest is kept."""
        path, entries = self._get_path(request), request.build_entries()
        refused_path = path.with_suffix(".refused")
        with suppress(OSError):
            path.rename(refused_path)
            self._remove_file(path)
            self._own_paths.add(refused_path)
            self._entries[refused_path] = entries
            for other_path, others in list(self._entries.items()):
                if other_path.suffix == ".refused" and other_path != refused_path:
                    _remove_repetitions(entries, others)
                    if not others:
                        self._remove_file(other_path)
            if not entries:
                self._remove_file(refused_path)

    def remove_dominated(self, certified: Mapping[Prefix, Entry], minimum_epoch: int) -> None:
        for path, entries in list(self._entries.items()):
            for prefix in entries.keys() & certified.keys():
                if entries[prefix].encode() <= certified[prefix].encode():
                    del entries[prefix]
            if all(entry.epoch < minimum_epoch for entry in entries.values()):
                self._remove_file(path)

    def _get_path(self, request: Request) -> Path:
        return self._directory / f"{request.compute_id().hex()}.request"

    def _remove_file(self, path: Path) -> None:
        self._entries.pop(path, None)
        self._own_paths.discard(path)
        # A file that remains is harmless: a later writer finds its request dominated.
        with suppress(OSError):
            path.unlink()
