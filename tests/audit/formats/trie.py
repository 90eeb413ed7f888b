"""The root of a whole table (docs/table-format.md)."""

from collections.abc import Mapping
from itertools import groupby

from audit.formats.encoding import compute_hash
from audit.formats.table import MAX_KEY_SIZE, format_bits

MAX_LEAF_RECORD_COUNT = 16


def compute_root(values_by_key: Mapping[bytes, bytes]) -> bytes:
    records = sorted(values_by_key.items())
    return _hash_node(
        [(format_bits(key.ljust(MAX_KEY_SIZE, b"\0")), key + value) for key, value in records]
    )


def _hash_node(records: list[tuple[str, bytes]]) -> bytes:
    """`records` are sorted, and each has the bits of its key."""
    if len(records) <= MAX_LEAF_RECORD_COUNT:
        return compute_hash(b"".join(bytes([len(record) + 1]) + record for _, record in records))
    difference = int(records[0][0], 2) ^ int(records[-1][0], 2)
    digit_count = (8 * MAX_KEY_SIZE - difference.bit_length()) // 2
    bit_count, path_size = 2 * digit_count, (digit_count + 3) // 4
    path = int("0" + records[0][0][:bit_count].ljust(8 * path_size, "0"), 2).to_bytes(path_size)
    groups = groupby(records, lambda record: int(record[0][bit_count : bit_count + 2], 2))
    hashes = {digit: _hash_node(list(group)) for digit, group in groups}
    child_bitmap = sum(1 << digit for digit in hashes)
    return compute_hash(bytes([0, digit_count, child_bitmap]) + path + b"".join(hashes.values()))
