"""Checks the trie and the delta decoder without a cluster."""

import random
import tracemalloc
from ipaddress import ip_address, ip_network

import pytest
import zstandard

from curlew import Entry, Route, Table, VerificationError
from curlew.encoding import encode_integer
from curlew.table import encode_key
from curlew.transfer import DeltaTooLargeError, decode_delta

ROUTE = Route((ip_address("192.0.2.1"),), 10)


def encode_records(entries):
    return sorted(encode_key(prefix) + entry.encode() for prefix, entry in entries.items())


def test_root_equals_the_vector():
    entries = {ip_network(f"10.{index}.0.0/16"): Entry(1, 1000, 7, ROUTE) for index in range(33)}
    root = Table().join_records(encode_records(entries)).root
    assert root.hex() == "74df9425a3889460edec18b3acde18b848ff943d5a4f8666d09f2058d00c1fbb"


def test_joins_and_changes_equal_a_dictionary():
    generator, table, entries = random.Random(0), Table(), {}

    def generate_prefix(bit_count):
        size = generator.choice([4, 16]) if bit_count > 40 else 4
        bits = generator.getrandbits(bit_count) * (
            generator.choice([1, -1]) if bit_count > 20 else 1
        )
        address = (bits % 256**size).to_bytes(size)
        return ip_network((address, 8 * size - generator.randrange(9)), strict=False)

    for step in range(128):
        updates = {
            generate_prefix(step): Entry(
                1, generator.randrange(999), 0, generator.choice([ROUTE, None])
            )
            for _ in range(generator.randrange(40))
        }
        expected = {}
        for prefix, entry in updates.items():
            old = entries.get(prefix, Entry(0, 0, 0, None))
            entries[prefix] = max(old, entry, key=Entry.encode)
            if entries[prefix].route != old.route:
                expected[prefix] = entry.route
        previous, table = table, table.join_records(encode_records(updates))
        assert table.find_changes(previous) == expected
        assert table.root == Table().join_records(encode_records(entries)).root
        assert all(table.get_entry(prefix) == entries[prefix] for prefix in updates)
    assert dict(table.iter_entries()) == entries


def encode_delta(record_count, field):
    """Encodes consecutive /24 prefixes whose values all repeat `field`."""
    keys = b"".join(
        bytes([index > 0 and index % 65536 == 0]) + (index % 65536).to_bytes(2)
        for index in range(record_count)
    )
    zeros, distances = bytes(record_count), b"\0" + b"\1" * (record_count - 1)
    columns = [zeros, b"\x18" * record_count, keys, distances, bytes([len(field)]) + field]
    columns += [distances, b"\0", zeros, b""]
    header = b"".join(map(encode_integer, [1, record_count, *map(len, columns)]))
    return header + zstandard.compress(b"".join(columns), level=1)


def test_delta_limit_counts_decoded_bytes():
    delta, max_size = encode_delta(50_000, bytes(170)), 4 << 20
    assert len(decode_delta(delta, 4 * max_size)) == 50_000
    tracemalloc.start()
    try:
        with pytest.raises(DeltaTooLargeError):
            decode_delta(delta, max_size)
        assert tracemalloc.get_traced_memory()[1] < max_size
    finally:
        tracemalloc.stop()


def test_truncated_delta_is_refused():
    delta = encode_delta(3, b"\1\1\1\1")
    for size in range(len(delta)):
        with pytest.raises(VerificationError):
            decode_delta(delta[:size], 1 << 20)


@pytest.mark.parametrize(
    "fields",
    [{"metric": 1.5}, {"metric": "1"}, {"weights": (1.0,)}, {"next_hops": ("192.0.2.1",)}],
)
def test_route_names_field_of_wrong_type(fields):
    with pytest.raises(TypeError, match=f"{next(iter(fields))} is "):
        Route(**{"next_hops": ROUTE.next_hops} | fields)
