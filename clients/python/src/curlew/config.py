"""The client configuration file (docs/command-line.md)."""

import tomllib
from dataclasses import dataclass, field, replace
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
    state_directory: Path
    # The address of each `api_address` of earlier epochs.
    earlier_addresses: dict[str, str] = field(default_factory=dict)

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
            directory / fields.get("state_directory", "state"),
        )

    def move_to_epoch(self, cluster: Cluster) -> Self:
        """Keeps the configured address of each `api_address`, whichever key is behind it."""
        pairs = zip(self.cluster.nodes, self.node_addresses, strict=True)
        addresses = self.earlier_addresses | {node.api_address: address for node, address in pairs}
        node_addresses = [
            addresses.get(node.api_address, node.api_address) for node in cluster.nodes
        ]
        return replace(
            self, cluster=cluster, node_addresses=node_addresses, earlier_addresses=addresses
        )
