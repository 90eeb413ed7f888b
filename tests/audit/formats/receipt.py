"""Receipts (docs/formats.md)."""

import json
from dataclasses import dataclass
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Any, Literal, Self

from audit.formats.certificate import encode_json_certificate, verify_certificate
from audit.formats.cluster import Cluster
from audit.formats.encoding import VerificationError, check_field_names, check_format_version
from audit.formats.request import Request, Update
from audit.formats.table import Proof, Route

Outcome = Literal["applied", "superseded"]

REQUEST_FIELDS = {"epoch", "operator_id", "origin_id", "updates", "signature"}


def parse_json_route(fields: dict[str, Any]) -> Route | None:
    next_hops = tuple(map(ip_address, fields["next_hops"]))
    weights, discard = tuple(fields.get("weights", ())), fields.get("discard", False)
    if not (next_hops or weights or discard):
        if (metric := fields.get("metric")) is not None:
            raise VerificationError(f"the metric of a withdrawal is {metric}, expected null")
        return None
    return Route(next_hops, fields["metric"], weights, discard)


def _parse_update(fields: dict[str, Any]) -> Update:
    names = {"prefix", "version", "next_hops", "weights", "discard", "metric"}
    check_field_names("update", fields, names)
    return Update(ip_network(fields["prefix"]), fields["version"], parse_json_route(fields))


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
        check_field_names("receipt", fields, {"format_version", "request", "certificate", "proof"})
        check_field_names("request", request, REQUEST_FIELDS)
        updates = tuple(map(_parse_update, request["updates"]))
        signature = bytes.fromhex(request["signature"])
        origin_id = request.get("origin_id", 0)
        return cls(
            Request(request["epoch"], request["operator_id"], updates, signature, origin_id),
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
