"""The client configuration file (docs/command-line.md)."""

from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Self

from curlew import _native


@dataclass(frozen=True)
class ClientConfig:
    """The fields of the file. `cluster` is the newest epoch that was known when it was read."""

    cluster: _native.Cluster
    cluster_file: Path
    credential_file: Path
    operator_key_file: Path | None
    state_directory: Path
    region: str
    node_addresses: list[str] | None

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """The result has absolute paths, so a later change of the working directory is harmless."""
        return cls(**_native.load_config(Path(path).absolute()))
