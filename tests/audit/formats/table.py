"""Records and Merkle proofs (docs/table-format.md)."""

from dataclasses import dataclass
from functools import cached_property
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address, ip_network
from typing import Self

from audit.formats.encoding import (
    Reader,
    VerificationError,
    check_format_version,
    compute_hash,
    encode_integer,
)

Address = IPv4Address | IPv6Address
Prefix = IPv4Network | IPv6Network

MAX_NEXT_HOP_COUNT = 8
MAX_WEIGHT = 255
# Marks a discard or weighted route in `family_bits`.
EXTENDED_BIT = 0x200
MAX_DIGIT_COUNT = 131
CANDIDATE_KIND, LEASE_KIND, TICK_KIND, ORIGIN_DRAIN_KIND, NEXT_HOP_DRAIN_KIND = 3, 5, 6, 7, 8
MAX_KEY_SIZE = 33
# By the key's first byte, its kind.
KEY_SIZES = dict(enumerate([6, 18, MAX_KEY_SIZE, 8, 20, 3, 3, 3, 17]))


def to_canonical(address: Address) -> Address:
    return getattr(address, "ipv4_mapped", None) or address


@dataclass(frozen=True)
class Route:
    """The leading next hops that have `weights` share the traffic, and later ones are backups.

    Without weights the first next hop carries all traffic. `Route(discard=True)` drops it.
    """

    next_hops: tuple[Address, ...] = ()
    metric: int = 0
    weights: tuple[int, ...] = ()
    discard: bool = False

    def __post_init__(self) -> None:
        if self.discard and self.next_hops:
            raise ValueError("discard is true, expected empty next_hops")
        if not self.discard and not 1 <= len(self.next_hops) <= MAX_NEXT_HOP_COUNT:
            raise ValueError(
                f"next_hops has {len(self.next_hops)} items, expected 1 to {MAX_NEXT_HOP_COUNT}"
            )
        if not 0 <= self.metric < 2**32:
            raise ValueError(f"metric is {self.metric}, expected 0 to {2**32 - 1}")
        weighted = set(map(to_canonical, self.next_hops[: len(self.weights)]))
        if len(weighted) != len(self.weights) or not all(
            1 <= weight <= MAX_WEIGHT for weight in self.weights
        ):
            raise ValueError(
                f"weights is {self.weights}, expected 1 to {MAX_WEIGHT} "
                "for each of the leading next hops, which must be distinct"
            )

    @property
    def is_extended(self) -> bool:
        """Whether the route needs a cluster file of format version 2."""
        return bool(self.discard or self.weights)

    @cached_property
    def encoded_next_hops(self) -> bytes:
        weights = bytes(self.weights).ljust(len(self.next_hops), b"\0") if self.weights else b""
        return b"".join(next_hop.packed for next_hop in self.next_hops) + weights

    def check_next_hops(self) -> None:
        """Refuses an address that no router can have. Only signers apply this rule."""
        for next_hop in self.next_hops:
            address = to_canonical(next_hop)
            is_reserved = address.version == 4 and not 0 < address.packed[0] < 240
            if address.is_unspecified or address.is_loopback or address.is_multicast or is_reserved:
                raise ValueError(
                    f"next hop is {next_hop}, expected the unicast address of a router"
                )


@dataclass(frozen=True)
class Entry:
    """The value of a prefix. `route` is None in a tombstone."""

    epoch: int
    version: int
    operator_id: int
    route: Route | None

    def encode(self) -> bytes:
        """Returns the record value, whose byte order is the rank order."""
        value = b"".join(map(encode_integer, (self.epoch, self.version, self.operator_id)))
        if self.route is None:
            return value + encode_integer(1)
        family_bits = 1
        for next_hop in self.route.next_hops:
            family_bits = family_bits << 1 | (next_hop.version == 6)
        family_bits |= EXTENDED_BIT * self.route.is_extended
        next_hops = self.route.encoded_next_hops
        return value + encode_integer(family_bits) + next_hops + encode_integer(self.route.metric)

    @classmethod
    def decode(cls, value: bytes) -> Self:
        reader = Reader(value)
        epoch, version, operator_id, family_bits = (reader.read_integer() for _ in range(4))
        is_extended, family_bits = divmod(family_bits, EXTENDED_BIT)
        next_hops = tuple(
            ip_address(reader.read_bytes(16 if bit == "1" else 4)) for bit in f"{family_bits:b}"[1:]
        )
        if not (next_hops or is_extended):
            return cls(epoch, version, operator_id, None)
        weights = tuple(reader.read_bytes(len(next_hops)).rstrip(b"\0")) if is_extended else ()
        route = Route(next_hops, reader.read_integer(), weights, discard=not next_hops)
        return cls(epoch, version, operator_id, route)


def encode_key(prefix: Prefix, origin_id: int = 0) -> bytes:
    """Origin 0 is `default`."""
    kind = (prefix.version == 6) + (CANDIDATE_KIND if origin_id else 0)
    key = bytes([kind]) + prefix.network_address.packed + bytes([prefix.prefixlen])
    return key + origin_id.to_bytes(2) if origin_id else key


def encode_control_key(kind: int, index: int) -> bytes:
    return bytes([kind]) + index.to_bytes(2)


def encode_mapped_address(address: Address) -> bytes:
    return address.packed if address.version == 6 else bytes(10) + b"\xff\xff" + address.packed


def decode_key(key: bytes) -> Prefix:
    return (IPv6Network if key[0] else IPv4Network)((key[1:-1], key[-1]))


def format_bits(data: bytes) -> str:
    return bin(int.from_bytes(b"\1" + data))[3:]


class Proof:
    """The part of a table that a proof discloses. The constructor verifies it against `root`.

    `records` maps keys to values. `pruned_hashes` maps the leading key bits of each undisclosed
    subtree to its hash. Every other key is absent from the table.
    """

    def __init__(self, data: bytes, root: bytes) -> None:
        self.records: dict[bytes, bytes] = {}
        self.pruned_hashes: dict[str, bytes] = {}
        reader = Reader(data)
        size = reader.read_unsigned(4)
        if size != reader.remaining_size:
            raise VerificationError(f"proof size is {size}, expected {reader.remaining_size}")
        check_format_version("proof", reader.read_byte())
        proof_root = self._read_node(reader, "")
        if reader.remaining_size:
            raise VerificationError(f"proof has {reader.remaining_size} trailing bytes")
        if proof_root != root:
            raise VerificationError(f"proof root is {proof_root.hex()}, expected {root.hex()}")

    def get_value(self, key: bytes) -> bytes:
        """Returns the value of `key`. An absent key has the empty value, which ranks lowest."""
        if key in self.records:
            return self.records[key]
        bits = format_bits(key)
        if any(bits[:size] in self.pruned_hashes for size in range(0, len(bits) + 1, 2)):
            raise VerificationError(f"proof does not cover key {key.hex()}")
        return b""

    def get_range(self, key_start: bytes) -> dict[bytes, bytes]:
        """Returns every record of the table whose key begins with `key_start`."""
        bits = format_bits(key_start)
        if any(path.startswith(bits) or bits.startswith(path) for path in self.pruned_hashes):
            raise VerificationError(f"proof does not cover the keys from {key_start.hex()}")
        return {key: value for key, value in self.records.items() if key.startswith(key_start)}

    def get_entry(self, prefix: Prefix, origin_id: int = 0) -> Entry | None:
        value = self.get_value(encode_key(prefix, origin_id))
        return Entry.decode(value) if value else None

    def find_longest_match(self, address: Address) -> tuple[Prefix, Entry] | None:
        for length in range(address.max_prefixlen, -1, -1):
            prefix = ip_network((address, length), strict=False)
            entry = self.get_entry(prefix)
            if entry and entry.route:
                return prefix, entry
        return None

    def _read_node(self, reader: Reader, path: str) -> bytes:
        """Returns the hash of the node whose keys start with the bits `path`."""
        match reader.read_byte():
            case 0:
                return self._read_branch(reader, path)
            case 1:
                return self._read_leaf(reader.read_bytes(reader.read_integer()))
            case 2:
                return self.pruned_hashes.setdefault(path, reader.read_bytes(32))
            case tag:
                raise VerificationError(f"proof node tag is {tag}, expected 0 to 2")

    def _read_branch(self, reader: Reader, parent_path: str) -> bytes:
        digit_count, child_bitmap = reader.read_bytes(2)
        path_bytes = reader.read_bytes((digit_count + 3) // 4)
        path = format_bits(path_bytes)[: 2 * digit_count]
        if digit_count > MAX_DIGIT_COUNT or not path.startswith(parent_path):
            raise VerificationError(f"branch path {path} is invalid below path {parent_path}")
        hashed_bytes = bytes([0, digit_count, child_bitmap]) + path_bytes
        for digit in range(4):
            if child_bitmap >> digit & 1:
                hashed_bytes += self._read_node(reader, f"{path}{digit:02b}")
        return compute_hash(hashed_bytes)

    def _read_leaf(self, leaf: bytes) -> bytes:
        offset = 0
        while offset < len(leaf):
            end = offset + leaf[offset]
            record = leaf[offset + 1 : end]
            key_size = KEY_SIZES.get(record[0]) if record else None
            if key_size is None or len(record) <= key_size or end > len(leaf):
                raise VerificationError(f"leaf has no whole record at offset {offset}")
            self.records[record[:key_size]] = record[key_size:]
            offset = end
        return compute_hash(leaf)
