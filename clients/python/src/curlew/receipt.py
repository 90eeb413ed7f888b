"""Receipts (docs/formats.md)."""

import json
from dataclasses import dataclass
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Any, Literal, Self

from curlew.certificate import encode_json_certificate, verify_certificate
from curlew.cluster import Cluster
from curlew.encoding import VerificationError, check_format_version
from curlew.request import Request, Update
from curlew.table import Proof, Route

Outcome = Literal["applied", "superseded"]


def parse_json_route(fields: dict[str, Any]) -> Route | None:
    next_hops = tuple(map(ip_address, fields["next_hops"]))
    weights, discard = tuple(fields.get("weights", ())), fields.get("discard", False)
    if not (next_hops or weights or discard):
        return None
    return Route(next_hops, fields["metric"], weights, discard)


@dataclass(frozen=True)
class Receipt:
    request: Request
    certificate: bytes
    proof: bytes

    @classmethod
    def load(cls, path: Path) -> Self:
        """Reads, but does not verify, a file that `curlew route add --receipt` wrote."""
        fields = json.loads(path.read_bytes())
        check_format_version("receipt", fields["format_version"])
        request = fields["request"]
        updates = tuple(
            Update(ip_network(update["prefix"]), update["version"], parse_json_route(update))
            for update in request["updates"]
        )
        signature = bytes.fromhex(request["signature"])
        return cls(
            Request(request["epoch"], request["operator_id"], updates, signature),
            encode_json_certificate(fields["certificate"]),
            bytes.fromhex(fields["proof"]),
        )

    def verify(self, cluster: Cluster) -> list[Outcome]:
        """Returns the outcome of each update."""
        certificate = verify_certificate(self.certificate, cluster)
        proof = Proof(self.proof, certificate.root)
        self.request.verify(cluster.select_epoch(certificate.height.epoch))
        outcomes: list[Outcome] = []
        for key, value in self.request.build_records():
            proven_value = proof.get_value(key)
            if proven_value < value:
                raise VerificationError(f"the view does not dominate the update of key {key.hex()}")
            outcomes.append("applied" if proven_value == value else "superseded")
        return outcomes
