"""The fields of a testnet's client configuration that the audit's own clients need."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from audit.formats.cluster import Cluster
from audit.formats.request import OperatorKey


@dataclass(frozen=True)
class AuditConfig:
    cluster: Cluster
    credential_file: Path
    operator_key: OperatorKey

    @classmethod
    def load(cls, path: Path) -> Self:
        fields = tomllib.loads(path.read_text())
        return cls(
            Cluster.load(path.parent / fields["cluster_file"]),
            path.parent / fields["credential_file"],
            OperatorKey.load(path.parent / fields["operator_key_file"]),
        )
