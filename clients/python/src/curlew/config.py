"""The client configuration file (docs/command-line.md)."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from curlew.cluster import Cluster
from curlew.request import OperatorKey


@dataclass(frozen=True)
class ClientConfig:
    cluster: Cluster
    credential_file: Path
    operator_key: OperatorKey | None
    region: str | None
    node_addresses: list[str]

    @classmethod
    def load(cls, path: Path | str) -> Self:
        directory = Path(path).parent
        fields = tomllib.loads(Path(path).read_text(encoding="utf-8"))
        cluster = Cluster.load(directory / fields["cluster_file"])
        key_file = fields.get("operator_key_file")
        return cls(
            cluster,
            directory / fields["credential_file"],
            OperatorKey.load(directory / key_file) if key_file else None,
            fields.get("region"),
            fields.get("node_addresses") or [node.api_address for node in cluster.nodes],
        )
