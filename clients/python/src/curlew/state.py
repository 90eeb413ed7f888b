"""The state directory, which this client shares with the command line and the Rust client."""

import fcntl
import logging
import os
import re
import struct
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, Self

from curlew.certificate import Height
from curlew.cluster import Cluster
from curlew.encoding import FORMAT_VERSION, VerificationError

HEIGHT = struct.Struct("<QQQ")
HEIGHT_OFFSET = 40
RECORD_SIZE = HEIGHT_OFFSET + HEIGHT.size
# A process holds the lock for microseconds, unless it is suspended.
LOCK_TIMEOUT_S = 2.0
LOCK_RETRY_DELAY_S = 0.0002


@contextmanager
def warn_of_storage_error(consequence: str) -> Iterator[None]:
    """Logs an `OSError` instead of raising it, so that a full disk does not prevent a write."""
    try:
        yield
    except OSError as error:
        logging.getLogger(__name__).warning("state_directory: %s; %s", error, consequence)


def create_file(path: Path, data: bytes) -> None:
    """Creates `path` and its directory atomically and durably, unless they exist."""
    if not path.parent.is_dir():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        _sync_directory(path.parent.parent)
    with tempfile.NamedTemporaryFile(dir=path.parent) as file, suppress(FileExistsError):
        file.write(data)
        file.flush()
        os.fsync(file)
        os.link(file.name, path)
    _sync_directory(path.parent)


def _sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class HeightRecord(NamedTuple):
    height: Height
    # False from the loss of the file's contents until the next fresh read.
    is_complete: bool

    def encode(self) -> bytes:
        payload = HEIGHT.pack(*self.height)
        magic = b"CURLEWHT" if self.is_complete else b"CURLEWLB"
        headers = (
            struct.pack("<8sI", magic, FORMAT_VERSION),
            struct.pack("<8sQI", b"CURLEWFR", len(payload), zlib.crc32(payload)),
        )
        return b"".join(item + struct.pack("<I", zlib.crc32(item)) for item in headers) + payload

    @classmethod
    def decode(cls, data: bytes) -> Self | None:
        """Returns None if `data` is damaged."""
        height = Height(*HEIGHT.unpack_from(data.ljust(RECORD_SIZE, b"\0"), HEIGHT_OFFSET))
        record = cls(height, data.startswith(b"CURLEWHT"))
        return record if record.encode() == data or not any(data) else None


class StateDirectory:
    """Holds the highest height that any process has seen, and the verified cluster files."""

    def __init__(self, path: Path, cluster_id: bytes) -> None:
        self._path = path
        self._cluster_id = cluster_id
        self._height_path = path / f"{cluster_id.hex()}.height"
        # Heights that wait for the height file's lock. Each is an empty file EPOCH-TERM-SEQUENCE,
        # which is removed only once an equal or greater height is durable.
        self._pending_directory = self._height_path.with_suffix(".pending-heights")
        # The first of the consecutive failed attempts to lock. Later callers share its timeout.
        self._blocked_since_s: float | None = None
        with warn_of_storage_error("reads fail until it exists"):
            path.mkdir(mode=0o700, parents=True, exist_ok=True)

    def read_height(self) -> HeightRecord:
        # These come first, since a height moves from them to the record.
        pending_heights = self._list_pending_heights()
        record = self._read_record()
        return record._replace(height=max([record.height, *pending_heights]))

    def _read_record(self) -> HeightRecord:
        if not self._height_path.exists():
            create_file(self._height_path, HeightRecord(Height(), True).encode())
        with self._height_path.open("rb", buffering=0) as file:
            if record := HeightRecord.decode(file.read(RECORD_SIZE)):
                return record
            # A read that overlaps a write fails its checksum.
            self._lock_file(file.fileno())
            return self._decode_record(os.pread(file.fileno(), RECORD_SIZE, 0))

    def raise_height(self, height: Height, *, is_durable: bool, is_fresh: bool = False) -> None:
        self._read_record()
        with self._height_path.open("r+b", buffering=0) as file:
            if not self._lock_file(file.fileno()):
                self._add_pending_height(height)
                return
            record = self._decode_record(file.read(RECORD_SIZE))
            record = HeightRecord(max(record.height, height), record.is_complete or is_fresh)
            os.pwrite(file.fileno(), record.encode(), 0)
            fcntl.flock(file, fcntl.LOCK_UN)
            if is_durable:
                os.fsync(file)
                self._remove_pending_heights(lambda other: other <= record.height)

    def load_newest_cluster(self, cluster: Cluster) -> Cluster:
        """The chain ends at a file that is missing or invalid, which a later fetch replaces."""
        # `cluster_file` can be replaced with a later one, and this epoch's receipts stay valid.
        stored = self._load_cluster(cluster.epoch)
        if not stored or stored.cluster_hash != cluster.cluster_hash:
            with suppress(OSError):
                self.store_cluster_file(cluster)
        with suppress(VerificationError):
            while predecessor := self._load_cluster(cluster.oldest_epoch - 1):
                cluster = cluster.link_predecessor(predecessor)
        while successor := self._load_cluster(cluster.epoch + 1, cluster):
            cluster = successor
        return cluster

    def _load_cluster(self, epoch: int, previous: Cluster | None = None) -> Cluster | None:
        # The Rust client and earlier releases omit the cluster id from the name.
        for path in (self._get_cluster_path(epoch), self._path / f"epoch-{epoch}.borsh"):
            clusters = []
            with suppress(OSError, VerificationError):
                clusters.append(Cluster.decode(path.read_bytes(), previous))
            # The Rust client stores TOML, in which damage can give a field any type or value.
            with suppress(Exception):
                clusters.append(Cluster.load(path.with_suffix(".toml"), previous))
            for cluster in clusters:
                if cluster.cluster_id == self._cluster_id:
                    return cluster
        return None

    def store_cluster_file(self, cluster: Cluster) -> None:
        path = self._get_cluster_path(cluster.epoch)
        path.unlink(missing_ok=True)
        create_file(path, cluster.canonical_bytes)

    def _get_cluster_path(self, epoch: int) -> Path:
        return self._path / f"{self._cluster_id.hex()}.epoch-{epoch}.borsh"

    def _list_pending_heights(self) -> dict[Height, Path]:
        paths = {}
        with suppress(FileNotFoundError):
            for path in self._pending_directory.iterdir():
                if match := re.fullmatch(r"([0-9]+)-([0-9]+)-([0-9]+)", path.name):
                    paths[Height(*map(int, match.groups()))] = path
        return paths

    def _add_pending_height(self, height: Height) -> None:
        create_file(self._pending_directory / "-".join(map(str, height)), b"")
        self._remove_pending_heights(lambda other: other < height)

    def _remove_pending_heights(self, is_obsolete: Callable[[Height], bool]) -> None:
        for height, path in self._list_pending_heights().items():
            if is_obsolete(height):
                path.unlink(missing_ok=True)

    def _lock_file(self, descriptor: int) -> bool:
        """Returns False after `LOCK_TIMEOUT_S`."""
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self._blocked_since_s = None
                return True
            blocked_since_s = self._blocked_since_s = self._blocked_since_s or time.monotonic()
            if time.monotonic() - blocked_since_s >= LOCK_TIMEOUT_S:
                return False
            time.sleep(LOCK_RETRY_DELAY_S)

    def _decode_record(self, data: bytes) -> HeightRecord:
        if record := HeightRecord.decode(data):
            return record
        raise OSError(
            f"{self._height_path} is damaged: truncate the file to 0 bytes, "
            "and the next read restores it from a quorum"
        )
