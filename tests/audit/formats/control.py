"""Renewals and drains, in requests and in the table (docs/formats.md, docs/table-format.md)."""

import struct
from dataclasses import dataclass
from ipaddress import IPv6Address
from typing import Self

from audit.formats.encoding import Reader, encode_integer
from audit.formats.table import (
    LEASE_KIND,
    NEXT_HOP_DRAIN_KIND,
    ORIGIN_DRAIN_KIND,
    Address,
    encode_control_key,
    encode_mapped_address,
    to_canonical,
)


def read_mapped_address(reader: Reader) -> Address:
    return to_canonical(IPv6Address(reader.read_bytes(16)))


def encode_drain_key(target: int | Address) -> bytes:
    if isinstance(target, int):
        return encode_control_key(ORIGIN_DRAIN_KIND, target)
    return bytes([NEXT_HOP_DRAIN_KIND]) + encode_mapped_address(target)


@dataclass(frozen=True)
class Renewal:
    """`target` is an origin id."""

    target: int
    clock_ms: int

    def encode(self) -> bytes:
        return struct.pack("<BHQ", 0, self.target, self.clock_ms)

    def build_record(self, epoch: int, operator_id: int) -> tuple[bytes, bytes]:
        value = b"".join(map(encode_integer, (epoch, self.clock_ms, operator_id)))
        return encode_control_key(LEASE_KIND, self.target), value


@dataclass(frozen=True)
class Drain:
    """`target` is an origin id or a next hop."""

    target: int | Address
    version: int
    is_drained: bool = True
    replacement: Address | None = None

    @classmethod
    def read_state(cls, reader: Reader, target: int | Address, version: int) -> Self:
        state = reader.read_byte()
        return cls(target, version, state > 0, read_mapped_address(reader) if state == 2 else None)

    @classmethod
    def decode_value(cls, target: int | Address, value: bytes) -> Self:
        """An absent record, whose value is empty, drains nothing."""
        if not value:
            return cls(target, 0, is_drained=False)
        reader = Reader(value)
        _epoch, version, _operator_id = (reader.read_integer() for _ in range(3))
        return cls.read_state(reader, target, version)

    def encode(self) -> bytes:
        if isinstance(self.target, int):
            target = struct.pack("<BH", 0, self.target)
        else:
            target = b"\1" + encode_mapped_address(self.target)
        return b"\1" + target + struct.pack("<Q", self.version) + self._encode_state()

    def build_record(self, epoch: int, operator_id: int) -> tuple[bytes, bytes]:
        integers = b"".join(map(encode_integer, (epoch, self.version, operator_id)))
        return encode_drain_key(self.target), integers + self._encode_state()

    def _encode_state(self) -> bytes:
        if self.replacement:
            return b"\2" + encode_mapped_address(self.replacement)
        return bytes([self.is_drained])


def decode_control(reader: Reader) -> Renewal | Drain:
    if reader.read_byte() == 0:
        return Renewal(reader.read_unsigned(2), reader.read_unsigned(8))
    target = read_mapped_address(reader) if reader.read_byte() else reader.read_unsigned(2)
    return Drain.read_state(reader, target, reader.read_unsigned(8))
