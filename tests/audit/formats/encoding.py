"""Primitives shared by the formats of docs/formats.md and docs/table-format.md."""

import hashlib
import struct
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

T = TypeVar("T")

FORMAT_VERSION = 1
MAX_ONE_BYTE_INTEGER = 247


class VerificationError(Exception):
    """Bytes are malformed, or do not prove what they claim."""


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def check_format_version(name: str, version: int, max_version: int = FORMAT_VERSION) -> None:
    if not FORMAT_VERSION <= version <= max_version:
        raise VerificationError(f"{name} format version is {version}, expected {max_version}")


def is_signature_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def encode_bytes(data: bytes) -> bytes:
    """Encodes a Borsh list of bytes."""
    return struct.pack("<I", len(data)) + data


def encode_list(items: Sequence[bytes]) -> bytes:
    """Encodes a Borsh list of already encoded `items`."""
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_integer(value: int) -> bytes:
    """Encodes the order-preserving integer of table records."""
    if value <= MAX_ONE_BYTE_INTEGER:
        return bytes([value])
    size = (value.bit_length() + 7) // 8
    return bytes([MAX_ONE_BYTE_INTEGER + size]) + value.to_bytes(size)


class Reader:
    """A bounds-checked cursor over untrusted bytes."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    @property
    def remaining_size(self) -> int:
        return len(self._data) - self._offset

    def read_bytes(self, size: int) -> bytes:
        data = self._data[self._offset : self._offset + size]
        if len(data) != size:
            raise VerificationError(f"field size is {size}, expected 0 to {self.remaining_size}")
        self._offset += size
        return data

    def read_byte(self) -> int:
        return self.read_bytes(1)[0]

    def read_unsigned(self, size: int) -> int:
        """Reads a Borsh integer of `size` bytes."""
        return int.from_bytes(self.read_bytes(size), "little")

    def read_sized_bytes(self) -> bytes:
        return self.read_bytes(self.read_unsigned(4))

    def read_optional_bytes(self, size: int) -> bytes | None:
        return self.read_bytes(size) if self.read_byte() else None

    def read_list(self, read_item: Callable[[], T]) -> list[T]:
        return [read_item() for _ in range(self.read_unsigned(4))]

    def read_arrays(self, size: int) -> list[bytes]:
        return self.read_list(lambda: self.read_bytes(size))

    def read_integer(self) -> int:
        first_byte = self.read_byte()
        if first_byte <= MAX_ONE_BYTE_INTEGER:
            return first_byte
        return int.from_bytes(self.read_bytes(first_byte - MAX_ONE_BYTE_INTEGER))


def check_field_names(name: str, fields: Mapping[str, object], expected: set[str]) -> None:
    if unknown := fields.keys() - expected:
        raise VerificationError(
            f"{name} has the unknown fields {sorted(unknown)}, expected {sorted(expected)}"
        )


def decode_hex(name: str, text: str, size: int) -> bytes:
    data = bytes.fromhex(text)
    if len(data) != size:
        raise VerificationError(f"{name} has {len(data)} bytes, expected {size}")
    return data
