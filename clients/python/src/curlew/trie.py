"""A whole table as an immutable Merkle trie (docs/table-format.md).

A record here is `key || value`. No key is a prefix of another, so records sort by key, then rank.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from curlew.encoding import compute_hash
from curlew.table import (
    BOOT_KIND,
    MAX_KEY_SIZE,
    Entry,
    Prefix,
    Route,
    decode_key,
    encode_key,
    split_record,
)

MAX_LEAF_RECORD_COUNT = 16
KEY_BIT_COUNT = 8 * MAX_KEY_SIZE


class Node(NamedTuple):
    """A leaf has `records`. A branch has four `children`, of which absent ones are empty leaves."""

    digest: bytes
    records: Sequence[bytes] = ()
    children: tuple["Node", ...] = ()
    # The keys of child d are from `bounds[d]` up to, but not including, `bounds[d + 1]`.
    bounds: tuple[bytes, ...] = ()
    digit_count: int = 0

    def iter_records(self) -> Iterator[bytes]:
        nodes = [self]
        while nodes:
            node = nodes.pop()
            yield from node.records
            nodes += reversed(node.children)


EMPTY_LEAF = Node(compute_hash(b""))


def encode_bound(path: int, bit_count: int) -> bytes:
    """Returns the least byte string whose first `bit_count` bits, padded with zeros, are `path`."""
    if path >> bit_count:
        return b"\xff"
    return (path << -bit_count % 8).to_bytes((bit_count + 7) // 8).rstrip(b"\0")


def build_node(records: Sequence[bytes]) -> Node:
    """`records` are sorted, with one for each key."""
    if len(records) <= MAX_LEAF_RECORD_COUNT:
        data = b"".join([b"%c%b" % (len(record) + 1, record) for record in records])
        return Node(compute_hash(data), records) if records else EMPTY_LEAF
    bounds, digit_count = _find_bounds(records[0], records[-1])
    children = tuple(map(build_node, _split_records(records, bounds)))
    return _build_branch(children, bounds, digit_count)


def _find_bounds(first_record: bytes, last_record: bytes) -> tuple[tuple[bytes, ...], int]:
    """Returns the `bounds` and `digit_count` of the branch that spans two different keys."""
    first_key, last_key = (
        int.from_bytes(split_record(record)[0].ljust(MAX_KEY_SIZE, b"\0"))
        for record in (first_record, last_record)
    )
    digit_count = (KEY_BIT_COUNT - (first_key ^ last_key).bit_length()) // 2
    path = first_key >> KEY_BIT_COUNT - 2 * digit_count
    bounds = tuple(encode_bound(4 * path + digit, 2 * digit_count + 2) for digit in range(5))
    return bounds, digit_count


def _split_records(records: Sequence[bytes], bounds: tuple[bytes, ...]) -> list[Sequence[bytes]]:
    indexes = [bisect_left(records, bound) for bound in bounds]
    return [records[start:end] for start, end in pairwise(indexes)]


def _build_branch(children: tuple[Node, ...], bounds: tuple[bytes, ...], digit_count: int) -> Node:
    digits = [digit for digit in range(4) if children[digit] is not EMPTY_LEAF]
    data = bytes([0, digit_count, sum(1 << digit for digit in digits)])
    data += bounds[0].ljust((digit_count + 3) // 4, b"\0")
    data += b"".join(children[digit].digest for digit in digits)
    return Node(compute_hash(data), (), children, bounds, digit_count)


def _join_records(node: Node, records: Sequence[bytes]) -> Node:
    if not records:
        return node
    if node is EMPTY_LEAF:
        return build_node(records)
    if not node.children:
        merged = {split_record(record)[0]: record for record in sorted([*node.records, *records])}
        return build_node(list(merged.values()))
    children, bounds, digit_count = node.children, node.bounds, node.digit_count
    if records[0] < bounds[0] or records[-1] >= bounds[-1]:
        # The node becomes one child of a new branch with a shorter path.
        member = next(node.iter_records())
        bounds, digit_count = _find_bounds(min(member, records[0]), max(member, records[-1]))
        children = tuple(
            node if start <= member < end else EMPTY_LEAF for start, end in pairwise(bounds)
        )
    children = tuple(map(_join_records, children, _split_records(records, bounds)))
    return _build_branch(children, bounds, digit_count)


def _iter_differences(old: Node, new: Node) -> Iterator[tuple[bytes, bytes | None, bytes | None]]:
    """Yields each key whose value differs, with its old and its new value."""
    if old.digest == new.digest:
        return
    if old.children and old.bounds == new.bounds:
        for old_child, new_child in zip(old.children, new.children, strict=True):
            yield from _iter_differences(old_child, new_child)
        return
    old_records, new_records = set(old.iter_records()), set(new.iter_records())
    old_values = dict(map(split_record, old_records - new_records))
    new_values = dict(map(split_record, new_records - old_records))
    for key in sorted(old_values | new_values):
        yield key, old_values.get(key), new_values.get(key)


class Table:
    """The entries of one view. Tables share their unchanged parts, so keeping one is cheap."""

    def __init__(self, node: Node = EMPTY_LEAF) -> None:
        self._node = node

    @property
    def root(self) -> bytes:
        return self._node.digest

    def join_records(self, records: Sequence[bytes]) -> "Table":
        """`records` are sorted, with one for each key. Of two values, the higher rank stays."""
        return Table(_join_records(self._node, records))

    def get_entry(self, prefix: Prefix) -> Entry | None:
        key, node = encode_key(prefix), self._node
        while node.children:
            node = node.children[sum(bound <= key for bound in node.bounds[1:4])]
        value = dict(map(split_record, node.records)).get(key)
        return Entry.decode(value) if value else None

    def iter_entries(self) -> Iterator[tuple[Prefix, Entry]]:
        """Yields routes and tombstones in prefix order, IPv4 first."""
        for key, value in map(split_record, self._node.iter_records()):
            if key[0] != BOOT_KIND:
                yield decode_key(key), Entry.decode(value)

    def iter_routes(self) -> Iterator[tuple[Prefix, Route]]:
        return ((prefix, entry.route) for prefix, entry in self.iter_entries() if entry.route)

    def find_changes(self, previous: "Table") -> dict[Prefix, Route | None]:
        """Returns this table's route for each prefix whose route differs in `previous`."""
        changes = {}
        for key, *values in _iter_differences(previous._node, self._node):
            if key[0] != BOOT_KIND:
                old, new = (Entry.decode(value).route if value else None for value in values)
                if old != new:
                    changes[decode_key(key)] = new
        return changes
