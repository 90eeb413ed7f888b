"""The cluster file, which is a client's only trusted input (docs/formats.md)."""

import struct
import tomllib
from dataclasses import dataclass, field, replace
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import G2Point

from audit.formats.encoding import (
    Reader,
    VerificationError,
    check_format_version,
    compute_hash,
    encode_bytes,
    encode_list,
    is_signature_valid,
)
from audit.formats.table import (
    KEY_SIZES,
    Address,
    Prefix,
    Route,
    decode_key,
    encode_key,
    to_canonical,
)

CLUSTER_TAG = b"CURLEW-V1-CLUSTER:"
# Adds discard routes, weights, prefix lengths and next-hop scopes.
EXTENDED_FORMAT_VERSION = 2
ORIGINS_FORMAT_VERSION = 3
BLS_PUBLIC_KEY_SIZE = 192
BLS_SIGNATURE_SIZE = 96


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
    # By IP version. An absent one is not limited.
    prefix_lengths: dict[int, range] = field(default_factory=dict)
    next_hop_scopes: list[Prefix] | None = None
    may_drain_next_hops: bool = False

    def may_use_next_hop(self, next_hop: Address) -> bool:
        scopes = self.next_hop_scopes
        return scopes is None or any(to_canonical(next_hop) in scope for scope in scopes)


@dataclass(frozen=True)
class Origin:
    name: str
    distance: int = 0
    # 0 is no lease.
    lease_s: int = 0
    operator_ids: list[int] = field(default_factory=list)
    region: str | None = None
    relay_selector: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True, eq=False)
class Cluster:
    cluster_hash: bytes
    cluster_id: bytes
    epoch: int
    minimum_request_epoch: int
    nodes: list[Node]
    operators: dict[int, Operator]
    administrator_keys: list[bytes] = field(default_factory=list)
    administrator_threshold: int = 1
    previous: "Cluster | None" = field(default=None, repr=False)
    format_version: int = 1
    previous_hash: bytes | None = None
    canonical_bytes: bytes = field(default=b"", repr=False)
    starting_lease_clock_ms: int = 0
    max_origin_id: int = 0
    origins: dict[int, Origin] = field(default_factory=dict)

    @property
    def max_faulty_count(self) -> int:
        return (len(self.nodes) - 1) // 3

    @property
    def quorum(self) -> int:
        return (len(self.nodes) + self.max_faulty_count) // 2 + 1

    def find_violation(self, operator_id: int, prefix: Prefix, route: Route | None) -> str | None:
        """Returns why the operator may not sign this change, or None if it may."""
        operator = self.operators.get(operator_id)
        if operator is None or not any(
            prefix.network_address in scope and prefix.prefixlen >= scope.prefixlen
            for scope in operator.scopes
        ):
            return f"prefix {prefix} is out of scope for operator_id {operator_id}"
        if prefix.prefixlen not in operator.prefix_lengths.get(prefix.version, [prefix.prefixlen]):
            name = f"ipv{prefix.version}_prefix_lengths"
            return f"prefix {prefix} is outside the {name} of operator_id {operator_id}"
        if route and route.is_extended and self.format_version < EXTENDED_FORMAT_VERSION:
            return f"the route of prefix {prefix} needs a cluster file with format_version 2"
        for next_hop in route.next_hops if route else ():
            if not operator.may_use_next_hop(next_hop):
                return f"{next_hop} is outside the next_hop_scopes of operator_id {operator_id}"
        return None

    def select_epoch(self, epoch: int) -> "Cluster":
        """Returns the file of `epoch`, or the nearest one in the chain that ends with this file."""
        cluster = self
        while cluster.epoch > epoch and cluster.previous:
            cluster = cluster.previous
        return cluster

    @classmethod
    def load(cls, path: Path, previous: "Cluster | None" = None) -> Self:
        fields = tomllib.loads(path.read_text())
        check_format_version("cluster file", fields["format_version"], ORIGINS_FORMAT_VERSION)
        data = _encode_cluster(fields)
        return cls.decode(data, previous)

    @classmethod
    def decode(cls, data: bytes, previous: "Cluster | None" = None) -> Self:
        """Verifies the canonical bytes `data`, as the successor of `previous` if that is given."""
        reader = Reader(data)
        version = reader.read_unsigned(4)
        check_format_version("cluster file", version, ORIGINS_FORMAT_VERSION)
        if previous and version < previous.format_version:
            raise VerificationError(
                f"format_version is {version}, expected at least {previous.format_version}"
            )
        cluster_id, epoch = reader.read_bytes(32), reader.read_unsigned(8)
        previous_hash, _starting_root = reader.read_optional_bytes(32), reader.read_bytes(32)
        minimum_request_epoch, _max_entry_count = reader.read_unsigned(8), reader.read_unsigned(8)
        regions = reader.read_list(reader.read_sized_bytes)
        _authorities, _revoked = reader.read_list(reader.read_sized_bytes), reader.read_arrays(32)
        keys, threshold = reader.read_arrays(32), reader.read_unsigned(4)
        _beacon = reader.read_bytes(BLS_PUBLIC_KEY_SIZE), reader.read_arrays(BLS_PUBLIC_KEY_SIZE)
        node_fields = reader.read_list(lambda: _read_node_fields(reader))
        operator_fields = reader.read_list(lambda: _read_operator_fields(reader))
        operators = {}
        for operator_id, public_key, scopes in operator_fields:
            policy = _read_policy(reader) if version >= EXTENDED_FORMAT_VERSION else ({}, None)
            operators[operator_id] = Operator(public_key, scopes, *policy)
        starting_lease_clock_ms, max_origin_id, origins, lagging_collection_epoch = 0, 0, {}, 0
        if version >= ORIGINS_FORMAT_VERSION:
            for operator_id, operator in operators.items():
                may_drain = bool(reader.read_byte())
                operators[operator_id] = replace(operator, may_drain_next_hops=may_drain)
            starting_lease_clock_ms, max_origin_id = map(reader.read_unsigned, (8, 2))
            origins = dict(reader.read_list(lambda: _read_origin(reader)))
            lagging_collection_epoch = reader.read_unsigned(8)
        unhashed_size = reader.remaining_size
        if _encrypted_shares := reader.read_list(reader.read_sized_bytes):
            unhashed_size = reader.remaining_size
        cluster_hash = compute_hash(data[: len(data) - unhashed_size])
        signatures = dict(reader.read_list(lambda: (reader.read_bytes(32), reader.read_bytes(64))))
        if previous:
            previous._check_successor(
                cluster_id, epoch, previous_hash, minimum_request_epoch, lagging_collection_epoch
            )
            previous_signers = previous.administrator_keys, previous.administrator_threshold
            _verify_signatures(cluster_hash, signatures, *previous_signers)
        _verify_signatures(cluster_hash, signatures, keys, threshold)
        nodes = [
            Node(
                regions[region].decode(),
                api_address,
                Ed25519PublicKey.from_public_bytes(identity_key),
                _decode_vote_key(vote_key),
            )
            for region, api_address, identity_key, vote_key in node_fields
        ]
        epochs, signers = (epoch, minimum_request_epoch), (keys, threshold)
        cluster = cls(
            cluster_hash, cluster_id, *epochs, nodes, operators, *signers, previous, version
        )
        return replace(
            cluster,
            previous_hash=previous_hash,
            canonical_bytes=data,
            starting_lease_clock_ms=starting_lease_clock_ms,
            max_origin_id=max_origin_id,
            origins=origins,
        )

    def _check_successor(
        self,
        cluster_id: bytes,
        epoch: int,
        previous_hash: bytes | None,
        minimum_request_epoch: int,
        lagging_collection_epoch: int,
    ) -> None:
        is_lagging = lagging_collection_epoch == epoch
        minimum_epochs = [epoch - 1] if is_lagging else [self.minimum_request_epoch, epoch]
        checks: list[tuple[str, object, list[object]]] = [
            ("cluster_id", cluster_id.hex(), [self.cluster_id.hex()]),
            ("epoch", epoch, [self.epoch + 1]),
            ("previous_hash", previous_hash and previous_hash.hex(), [self.cluster_hash.hex()]),
            ("minimum_request_epoch", minimum_request_epoch, [*minimum_epochs]),
        ]
        for name, value, expected in checks:
            if value not in expected:
                raise VerificationError(f"{name} is {value}, expected one of {expected}")


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _decode_vote_key(key: bytes) -> G2Point:
    """The Zcash encoding has c1 before c0 in each coordinate, and arkworks the reverse."""
    return G2Point.from_xy_bytes_be(key[48:96] + key[:48] + key[144:] + key[96:144])


def _verify_signatures(
    cluster_hash: bytes, signatures: dict[bytes, bytes], keys: list[bytes], threshold: int
) -> None:
    valid_count = sum(
        is_signature_valid(key, CLUSTER_TAG + cluster_hash, signatures[key])
        for key in signatures.keys() & keys
    )
    if valid_count < threshold:
        raise VerificationError(
            f"cluster file has {valid_count} valid signatures, expected at least "
            f"administrator_threshold {threshold}"
        )


def _read_address(reader: Reader) -> str:
    address = ip_address(reader.read_bytes(16 if reader.read_byte() else 4))
    host = f"[{address}]" if address.version == 6 else address
    return f"{host}:{reader.read_unsigned(2)}"


def _read_node_fields(reader: Reader) -> tuple[int, str, bytes, bytes]:
    _name, region = reader.read_sized_bytes(), reader.read_unsigned(8)
    _peer_address, api_address = _read_address(reader), _read_address(reader)
    identity_key, vote_key = reader.read_bytes(32), reader.read_bytes(BLS_PUBLIC_KEY_SIZE)
    _proof, _boot_nonce = reader.read_bytes(BLS_SIGNATURE_SIZE), reader.read_optional_bytes(16)
    return region, api_address, identity_key, vote_key


def _read_scopes(reader: Reader) -> list[Prefix]:
    def read_scope() -> Prefix:
        kind = reader.read_bytes(1)
        key = kind + reader.read_bytes(KEY_SIZES[kind != b"\0"] - 1)
        try:
            return decode_key(key)
        except ValueError as error:
            raise VerificationError(f"scope {key.hex()} is invalid: {error}") from error

    return reader.read_list(read_scope)


def _read_policy(reader: Reader) -> tuple[dict[int, range], list[Prefix] | None]:
    prefix_lengths = {
        version: range(bounds[0], bounds[1] + 1)
        for version in (4, 6)
        if (bounds := reader.read_optional_bytes(2))
    }
    return prefix_lengths, _read_scopes(reader) if reader.read_byte() else None


def _read_operator_fields(reader: Reader) -> tuple[int, bytes, list[Prefix]]:
    operator_id, _name = reader.read_unsigned(4), reader.read_sized_bytes()
    public_key, scopes = reader.read_bytes(32), _read_scopes(reader)
    _max_updates_per_second = reader.read_unsigned(4)
    return operator_id, public_key, scopes


def _read_origin(reader: Reader) -> tuple[int, Origin]:
    def read_text() -> str:
        return reader.read_sized_bytes().decode()

    origin_id, name = reader.read_unsigned(2), read_text()
    distance, lease_s = reader.read_unsigned(4), reader.read_unsigned(4)
    operator_ids = reader.read_list(lambda: reader.read_unsigned(4))
    region = read_text() if reader.read_byte() else None
    selector = dict(reader.read_list(lambda: (read_text(), read_text())))
    return origin_id, Origin(name, distance, lease_s, operator_ids, region, selector)


def _encode_origin(origin: dict[str, Any]) -> bytes:
    region, selector = origin.get("region"), sorted(origin.get("relay_selector", {}).items())
    return (
        struct.pack("<H", origin["id"])
        + encode_bytes(origin["name"].encode())
        + struct.pack("<II", origin["distance"], origin["lease_s"])
        + encode_list([struct.pack("<I", operator_id) for operator_id in origin["operators"]])
        + (b"\0" if region is None else b"\1" + encode_bytes(region.encode()))
        + encode_list([b"".join(encode_bytes(text.encode()) for text in pair) for pair in selector])
    )


def _encode_origin_fields(fields: dict[str, Any]) -> bytes:
    if fields["format_version"] < ORIGINS_FORMAT_VERSION:
        return b""
    integers = (fields.get(name, 0) for name in ("starting_lease_clock_ms", "max_origin_id"))
    return (
        bytes(operator.get("may_drain_next_hops", False) for operator in fields["operators"])
        + struct.pack("<QH", *integers)
        + encode_list([_encode_origin(origin) for origin in fields.get("origins", [])])
        + struct.pack("<Q", fields.get("lagging_collection_epoch", 0))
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


def _encode_scopes(scopes: list[str]) -> bytes:
    return encode_list([encode_key(ip_network(scope)) for scope in scopes])


def _encode_policy(operator: dict[str, Any]) -> bytes:
    lengths = (operator.get(f"ipv{version}_prefix_lengths") for version in (4, 6))
    data = b"".join(b"\0" if bounds is None else bytes([1, *bounds]) for bounds in lengths)
    scopes = operator.get("next_hop_scopes")
    return data + (b"\0" if scopes is None else b"\1" + _encode_scopes(scopes))


def _encode_operator(operator: dict[str, Any]) -> bytes:
    return (
        struct.pack("<I", operator["id"])
        + encode_bytes(operator["name"].encode())
        + bytes.fromhex(operator["public_key"])
        + _encode_scopes(operator["scopes"])
        + struct.pack("<I", operator["max_updates_per_second"])
    )


def _encode_cluster(fields: dict[str, Any]) -> bytes:
    signatures = [item["public_key"] + item["signature"] for item in fields.get("signatures", [])]
    has_policies = fields["format_version"] >= EXTENDED_FORMAT_VERSION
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
        + b"".join(_encode_policy(operator) for operator in fields["operators"] if has_policies)
        + _encode_origin_fields(fields)
        + _encode_hex_lists(fields.get("encrypted_beacon_shares", []))
        + _encode_hex_arrays(signatures)
    )
