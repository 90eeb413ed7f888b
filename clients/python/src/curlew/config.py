"""The client configuration file (docs/command-line.md)."""

from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Self

from curlew.cluster import Cluster
from curlew.request import OperatorKey
from curlew.toml_file import open_toml

FIELD_TYPES = {
    "cluster_file": str,
    "credential_file": str,
    "operator_key_file": str,
    "state_directory": str,
    "region": str,
    "node_addresses": list,
}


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
        with open_toml(Path(path), FIELD_TYPES) as fields:
            if unknown := sorted(fields.keys() - FIELD_TYPES.keys()):
                raise ValueError(
                    f"{path}: the field {unknown[0]!r} is unknown, expected {list(FIELD_TYPES)}"
                )
            cluster_file, credential_file = fields["cluster_file"], fields["credential_file"]
        cluster = Cluster.load(directory / cluster_file)
        key_file = fields.get("operator_key_file")
        return cls(
            cluster,
            directory / credential_file,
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
