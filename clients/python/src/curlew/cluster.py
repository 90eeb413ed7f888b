"""The cluster file, which is a client's only trusted input (docs/formats.md)."""

import struct
import tomllib
from dataclasses import dataclass
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import G2Point

from curlew.encoding import (
    VerificationError,
    check_format_version,
    compute_hash,
    encode_bytes,
    encode_list,
    is_signature_valid,
)
from curlew.table import Prefix, encode_key

CLUSTER_TAG = b"CURLEW-V1-CLUSTER:"


@dataclass(frozen=True)
class Node:
    region: str
    api_address: str
    identity_key: Ed25519PublicKey
    vote_key: G2Point


@dataclass(frozen=True)
class Operator:
    public_key: bytes
    scopes: list[Prefix]

    def is_in_scope(self, prefix: Prefix) -> bool:
        return any(
            prefix.network_address in scope and prefix.prefixlen >= scope.prefixlen
            for scope in self.scopes
        )


@dataclass(frozen=True, eq=False)
class Cluster:
    cluster_hash: bytes
    cluster_id: bytes
    epoch: int
    minimum_request_epoch: int
    nodes: list[Node]
    operators: dict[int, Operator]

    @property
    def max_faulty_count(self) -> int:
        return (len(self.nodes) - 1) // 3

    @property
    def quorum(self) -> int:
        return (len(self.nodes) + self.max_faulty_count) // 2 + 1

    @classmethod
    def load(cls, path: Path) -> Self:
        fields = tomllib.loads(path.read_text(encoding="utf-8"))
        check_format_version("cluster file", fields["format_version"])
        cluster_hash = compute_hash(_encode_cluster(fields))
        _verify_signatures(fields, cluster_hash)
        return cls(
            cluster_hash,
            bytes.fromhex(fields["cluster_id"]),
            fields["epoch"],
            fields["minimum_request_epoch"],
            [
                Node(
                    fields["regions"][node["region"]],
                    node["api_address"],
                    Ed25519PublicKey.from_public_bytes(bytes.fromhex(node["identity_key"])),
                    _decode_vote_key(bytes.fromhex(node["vote_key"])),
                )
                for node in fields["nodes"]
            ],
            {
                operator["id"]: Operator(
                    bytes.fromhex(operator["public_key"]),
                    [ip_network(scope) for scope in operator["scopes"]],
                )
                for operator in fields["operators"]
            },
        )


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _decode_vote_key(key: bytes) -> G2Point:
    """The Zcash encoding has c1 before c0 in each coordinate, and arkworks the reverse."""
    return G2Point.from_xy_bytes_be(key[48:96] + key[:48] + key[144:] + key[96:144])


def _verify_signatures(fields: dict[str, Any], cluster_hash: bytes) -> None:
    signers = {
        item["public_key"]
        for item in fields.get("signatures", [])
        if item["public_key"] in fields["administrator_keys"]
        and is_signature_valid(
            bytes.fromhex(item["public_key"]),
            CLUSTER_TAG + cluster_hash,
            bytes.fromhex(item["signature"]),
        )
    }
    if len(signers) < fields["administrator_threshold"]:
        raise VerificationError(
            f"cluster file has {len(signers)} valid signatures, expected at least "
            f"administrator_threshold {fields['administrator_threshold']}"
        )


def _encode_hex_option(text: str | None) -> bytes:
    return b"\0" if text is None else b"\1" + bytes.fromhex(text)


def _encode_hex_arrays(texts: list[str]) -> bytes:
    return encode_list([bytes.fromhex(text) for text in texts])


def _encode_hex_lists(texts: list[str]) -> bytes:
    return encode_list([encode_bytes(bytes.fromhex(text)) for text in texts])


def _encode_address(text: str) -> bytes:
    host, port = split_address(text)
    address = ip_address(host)
    return bytes([address.version == 6]) + address.packed + struct.pack("<H", port)


def _encode_node(node: dict[str, Any]) -> bytes:
    return (
        encode_bytes(node["name"].encode())
        + struct.pack("<Q", node["region"])
        + _encode_address(node["peer_address"])
        + _encode_address(node["api_address"])
        + bytes.fromhex(node["identity_key"] + node["vote_key"] + node["proof_of_possession"])
        + _encode_hex_option(node.get("boot_nonce"))
    )


def _encode_operator(operator: dict[str, Any]) -> bytes:
    return (
        struct.pack("<I", operator["id"])
        + encode_bytes(operator["name"].encode())
        + bytes.fromhex(operator["public_key"])
        + encode_list([encode_key(ip_network(scope)) for scope in operator["scopes"]])
        + struct.pack("<I", operator["max_updates_per_second"])
    )


def _encode_cluster(fields: dict[str, Any]) -> bytes:
    encrypted_shares = fields.get("encrypted_beacon_shares")
    return (
        struct.pack("<I", fields["format_version"])
        + bytes.fromhex(fields["cluster_id"])
        + struct.pack("<Q", fields["epoch"])
        + _encode_hex_option(fields.get("previous_hash"))
        + bytes.fromhex(fields["starting_root"])
        + struct.pack("<QQ", fields["minimum_request_epoch"], fields["max_entry_count"])
        + encode_list([encode_bytes(region.encode()) for region in fields["regions"]])
        + _encode_hex_lists(fields["client_ca_certificates"])
        + _encode_hex_arrays(fields["revoked_credentials"])
        + _encode_hex_arrays(fields["administrator_keys"])
        + struct.pack("<I", fields["administrator_threshold"])
        + bytes.fromhex(fields["beacon"]["public_key"])
        + _encode_hex_arrays(fields["beacon"]["share_keys"])
        + encode_list([_encode_node(node) for node in fields["nodes"]])
        + encode_list([_encode_operator(operator) for operator in fields["operators"]])
        + (_encode_hex_lists(encrypted_shares) if encrypted_shares else b"")
    )
