"""The clock and the disk of one process, which `host_faults.c` simulates."""

import os
import shutil
import struct
import subprocess
from pathlib import Path

SETTINGS = struct.Struct("qqq")


def build_library(directory: Path) -> Path:
    library, source = directory / "host_faults.so", Path(__file__).with_name("host_faults.c")
    if not library.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source], check=True)
    return library


class Host:
    """Without `data_directory`, it has only a clock."""

    def __init__(self, directory: Path, data_directory: Path | None = None) -> None:
        self._directory = directory
        self._data_directory = data_directory
        directory.mkdir(parents=True)
        (directory / "settings").touch()
        self.configure()
        self.launch_prefix = ["env", f"LD_PRELOAD={build_library(directory.parent)}"]
        self.launch_prefix.append(f"AUDIT_HOST_DIRECTORY={directory}")
        if data_directory:
            self.launch_prefix.append(f"AUDIT_DATA_DIRECTORY={data_directory.resolve()}")

    def configure(
        self, *, clock_offset_s: float = 0, ignores_syncs: bool = False, max_sync_count: int = 2**62
    ) -> None:
        """Takes effect at once, also in a running process."""
        with (self._directory / "settings").open("r+b") as file:
            file.write(SETTINGS.pack(round(clock_offset_s * 1e9), ignores_syncs, max_sync_count))

    def take_blocked_sync(self) -> bool:
        """Returns whether a sync has begun to wait for `max_sync_count` since the last call."""
        path = self._directory / "blocked"
        if is_blocked := path.exists():
            path.unlink()
        return is_blocked

    def sync_disk(self) -> None:
        """Makes the whole directory durable. The process must not be running."""
        assert self._data_directory
        lines = []
        for path in self._data_directory.iterdir():
            copy = self._directory / str(path.stat().st_ino)
            shutil.copyfile(path, copy)
            os.link(path, copy.with_suffix(".link"))
            lines.append(f"{copy.name} {path.name}\n")
        (self._directory / "names").write_text("".join(lines))

    def drop_unsynced_writes(self) -> int:
        """Returns the number of files that it has changed. The process must not be running."""
        assert self._data_directory
        lines = (self._directory / "names").read_text().splitlines()
        copies = {name: self._directory / inode for inode, name in map(str.split, lines)}
        synced = {
            name: path.read_bytes() if path.exists() else b"" for name, path in copies.items()
        }
        written = {path.name: path.read_bytes() for path in self._data_directory.iterdir()}
        for path in [*self._data_directory.iterdir(), *self._directory.glob("[0-9]*")]:
            path.unlink()
        for name, contents in synced.items():
            (self._data_directory / name).write_bytes(contents)
        self.sync_disk()
        return sum(synced.get(name) != written.get(name) for name in synced | written)
