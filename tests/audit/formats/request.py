"""Operator-signed requests (docs/formats.md)."""

import struct
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, replace
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from audit.formats.cluster import Cluster
from audit.formats.control import Drain, Renewal, decode_control
from audit.formats.encoding import (
    FORMAT_VERSION,
    Reader,
    VerificationError,
    check_format_version,
    compute_hash,
    is_signature_valid,
)
from audit.formats.table import Entry, Prefix, Route, encode_key

REQUEST_TAG = b"CURLEW-V1-REQUEST:"
DEFAULT_ORIGIN_KIND, ORIGIN_KIND, CONTROL_KIND = 0, 2, 3
# Format version, epoch, kind and operator id.
HEADER = struct.Struct("<BQBI")
NEXT_HOP_COUNT_MASK = 0x0F
IPV6_FLAG = 0x10
VERSION_FLAG = 0x20
EXTENDED_FLAG = 0x40


@dataclass(frozen=True)
class Update:
    """An announcement, or a withdrawal if `route` is None."""

    prefix: Prefix
    version: int
    route: Route | None

    def encode(self, previous_version: int) -> bytes:
        flags = len(self.route.next_hops) if self.route else 0
        if self.prefix.version == 6:
            flags |= IPV6_FLAG
        data = self.prefix.network_address.packed[: (self.prefix.prefixlen + 7) // 8]
        if self.version != previous_version:
            flags |= VERSION_FLAG
            data += struct.pack("<Q", self.version)
        if self.route:
            next_hops = self.route.next_hops
            families = sum((hop.version == 6) << index for index, hop in enumerate(next_hops))
            data += struct.pack("<IB", self.route.metric, families)
            data += self.route.encoded_next_hops
            flags |= EXTENDED_FLAG * self.route.is_extended
        return bytes([flags, self.prefix.prefixlen]) + data

    @classmethod
    def decode(cls, reader: Reader, previous_version: int) -> Self:
        flags, length = reader.read_bytes(2)
        address = reader.read_bytes((length + 7) // 8).ljust(16 if flags & IPV6_FLAG else 4, b"\0")
        version = reader.read_unsigned(8) if flags & VERSION_FLAG else previous_version
        next_hop_count, route = flags & NEXT_HOP_COUNT_MASK, None
        if next_hop_count or flags & EXTENDED_FLAG:
            metric, families = reader.read_unsigned(4), reader.read_byte()
            sizes = (16 if families >> index & 1 else 4 for index in range(next_hop_count))
            next_hops = tuple(ip_address(reader.read_bytes(size)) for size in sizes)
            weights = reader.read_bytes(next_hop_count if flags & EXTENDED_FLAG else 0)
            route = Route(next_hops, metric, tuple(weights.rstrip(b"\0")), discard=not next_hops)
        return cls(ip_network((address, length)), version, route)


@dataclass(frozen=True)
class Request:
    """Has `updates` of the origin `origin_id`, or else `control`."""

    epoch: int
    operator_id: int
    updates: tuple[Update, ...]
    signature: bytes
    origin_id: int = 0
    control: Renewal | Drain | None = None

    @classmethod
    def decode(cls, data: bytes) -> Self:
        reader, updates = Reader(data), list[Update]()
        _, epoch, kind, operator_id = HEADER.unpack(reader.read_bytes(HEADER.size))
        control = decode_control(reader) if kind == CONTROL_KIND else None
        origin_id = reader.read_unsigned(2) if kind == ORIGIN_KIND else 0
        for _ in range(0 if control else reader.read_unsigned(2)):
            updates.append(Update.decode(reader, updates[-1].version if updates else 0))
        signature = reader.read_bytes(reader.remaining_size)
        return cls(epoch, operator_id, tuple(updates), signature, origin_id, control)

    def encode_body(self) -> bytes:
        if self.control:
            kind, parts = CONTROL_KIND, [self.control.encode()]
        elif self.origin_id:
            kind, parts = ORIGIN_KIND, [struct.pack("<HH", self.origin_id, len(self.updates))]
        else:
            kind, parts = DEFAULT_ORIGIN_KIND, [struct.pack("<H", len(self.updates))]
        previous_version = 0
        for update in self.updates:
            parts.append(update.encode(previous_version))
            previous_version = update.version
        return HEADER.pack(FORMAT_VERSION, self.epoch, kind, self.operator_id) + b"".join(parts)

    def encode(self) -> bytes:
        return self.encode_body() + self.signature

    def compute_id(self) -> bytes:
        return compute_hash(self.encode())

    def build_signed_message(self, cluster: Cluster) -> bytes:
        return REQUEST_TAG + cluster.cluster_id + compute_hash(self.encode_body())

    def build_records(self) -> list[tuple[bytes, bytes]]:
        """Returns the table key and value of each update."""
        if self.control:
            return [self.control.build_record(self.epoch, self.operator_id)]
        return [
            (
                encode_key(update.prefix, self.origin_id),
                Entry(self.epoch, update.version, self.operator_id, update.route).encode(),
            )
            for update in self.updates
        ]

    def verify(self, cluster: Cluster) -> None:
        if not cluster.minimum_request_epoch <= self.epoch <= cluster.epoch:
            raise VerificationError(
                f"request epoch is {self.epoch}, "
                f"expected {cluster.minimum_request_epoch} to {cluster.epoch}"
            )
        operator = cluster.operators.get(self.operator_id)
        if operator is None or not is_signature_valid(
            operator.public_key, self.build_signed_message(cluster), self.signature
        ):
            raise VerificationError(f"request is not signed by operator_id {self.operator_id}")
        for update in self.updates:
            if reason := cluster.find_violation(self.operator_id, update.prefix, update.route):
                raise VerificationError(reason)
        target = self.control.target if self.control else self.origin_id
        if isinstance(target, int):
            origin = cluster.origins.get(target)
            if (target or self.control) and not (
                origin and self.operator_id in origin.operator_ids
            ):
                raise VerificationError(f"operator_id {self.operator_id} lacks origin {target}")
        elif isinstance(self.control, Drain):
            replacement = self.control.replacement
            if not operator.may_drain_next_hops or (
                replacement and not operator.may_use_next_hop(replacement)
            ):
                raise VerificationError(f"operator_id {self.operator_id} may not drain {target}")


@dataclass(frozen=True)
class OperatorKey:
    operator_id: int
    secret: Ed25519PrivateKey

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls.parse(path.read_text())

    @classmethod
    def parse(cls, text: str) -> Self:
        fields = tomllib.loads(text)
        check_format_version("operator key file", fields["format_version"])
        secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(fields["operator_secret"]))
        return cls(fields["operator_id"], secret)

    def sign_request(self, cluster: Cluster, updates: Iterable[Update], **fields: Any) -> Request:
        """`fields` are the `origin_id` or the `control` of the request."""
        request = Request(cluster.epoch, self.operator_id, tuple(updates), b"", **fields)
        for update in request.updates:
            if update.route:
                update.route.check_next_hops()
        return replace(request, signature=self.secret.sign(request.build_signed_message(cluster)))
