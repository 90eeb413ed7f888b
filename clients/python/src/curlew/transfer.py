"""Deltas and chunks (docs/table-format.md)."""

from bisect import bisect_left

import zstandard

from curlew.encoding import Reader, VerificationError, check_format_version
from curlew.table import BOOT_KIND, KEY_SIZES, MAX_KEY_SIZE, Proof
from curlew.trie import build_node, encode_bound

FIRST_KEY = bytes(MAX_KEY_SIZE)
END_KEY = b"\xff" * MAX_KEY_SIZE
COLUMN_COUNT = 9
MAX_RECORD_SIZE = 186
MAX_WINDOW_SIZE = 1 << 20
MIN_PARTIAL_CHUNK_RECORD_COUNT = 7680
MAX_CHUNK_RECORD_COUNT = 8192
# The memory of a decoded record beyond its bytes.
RECORD_OVERHEAD_SIZE = 64


class DeltaTooLargeError(VerificationError):
    def __init__(self, max_size: int) -> None:
        super().__init__(f"the decoded delta exceeds max_size {max_size}")


class _Dictionary:
    def __init__(self, distances: Reader, new_fields: Reader) -> None:
        self._distances = distances
        self._new_fields = new_fields
        self._fields: list[bytes] = []

    def read_field(self) -> bytes:
        distance = self._distances.read_integer()
        if distance > len(self._fields):
            raise VerificationError(f"distance is {distance}, expected 0 to {len(self._fields)}")
        if distance == 0:
            self._fields.append(self._new_fields.read_bytes(self._new_fields.read_byte()))
        return self._fields[-(distance or 1)]


def compute_memory_size(records: list[bytes]) -> int:
    return sum(map(len, records)) + RECORD_OVERHEAD_SIZE * len(records)


def _read_columns(reader: Reader, max_size: int) -> list[Reader]:
    sizes = [reader.read_integer() for _ in range(COLUMN_COUNT)]
    if sum(sizes) > max_size:
        raise DeltaTooLargeError(max_size)
    decompressor = zstandard.ZstdDecompressor(max_window_size=MAX_WINDOW_SIZE)
    try:
        with decompressor.stream_reader(reader.read_bytes(reader.remaining_size)) as stream:
            content = Reader(stream.read(sum(sizes)))
    except zstandard.ZstdError as error:
        raise VerificationError(f"the delta's zstd frame is invalid: {error}") from error
    return [Reader(content.read_bytes(size)) for size in sizes]


def decode_delta(data: bytes, max_size: int) -> list[bytes]:
    """Returns sorted records, whose `compute_memory_size` is at most `max_size`.

    Their values are not validated: a value that reaches a certified root is well-formed.
    """
    reader = Reader(data)
    check_format_version("delta", reader.read_byte())
    record_count = reader.read_integer()
    if record_count == 0:
        return []
    remaining_size = max_size - RECORD_OVERHEAD_SIZE * record_count
    if remaining_size < 0:
        raise DeltaTooLargeError(max_size)
    headers, last_bytes, key_bytes, *columns, suffix_sizes, suffixes = _read_columns(
        reader, remaining_size
    )
    integers, next_hops = _Dictionary(*columns[:2]), _Dictionary(*columns[2:])
    records, previous_key = [], b""
    for header, last_byte in zip(
        headers.read_bytes(record_count), last_bytes.read_bytes(record_count), strict=True
    ):
        key = _read_key(header, last_byte, key_bytes, previous_key)
        if key <= previous_key:
            raise VerificationError(f"key {key.hex()} follows key {previous_key.hex()}")
        previous_key = key
        suffix = suffixes.read_bytes(suffix_sizes.read_byte())
        records.append(key + integers.read_field() + next_hops.read_field() + suffix)
        size = len(records[-1]) + 1
        if size > MAX_RECORD_SIZE:
            raise VerificationError(f"record size is {size}, expected at most {MAX_RECORD_SIZE}")
        remaining_size -= size
        if remaining_size < 0:
            raise DeltaTooLargeError(max_size)
    return records


def _read_key(header: int, last_byte: int, key_bytes: Reader, previous_key: bytes) -> bytes:
    kind, common_size = divmod(header, 64)
    max_size = KEY_SIZES.get(kind, 0) - 2
    size = max_size if kind == BOOT_KIND else min(max_size, (last_byte + 7) // 8)
    if common_size > size:
        raise VerificationError(f"key header {header} is invalid for last byte {last_byte}")
    previous = previous_key[1:].ljust(MAX_KEY_SIZE, b"\0")
    significant = previous[:common_size]
    if new := key_bytes.read_bytes(size - common_size):
        significant += b"%c%b" % ((previous[common_size] + new[0]) % 256, new[1:])
    return b"%c%b%c" % (kind, significant.ljust(max_size, b"\0"), last_byte)


def encode_chunk_query(start_key: bytes) -> bytes:
    """Encodes the query of a reader without records: salt 0, no fingerprints and no checksums."""
    return start_key + END_KEY + END_KEY + bytes(16)


def verify_chunk(data: bytes, start_key: bytes, root: bytes) -> tuple[list[bytes], bytes]:
    """Returns the records of the table with `root` from `start_key` on, and their end key.

    This proves each record and the progress. The root of the whole table proves completeness.
    """
    reader = Reader(data)
    end_key = reader.read_bytes(MAX_KEY_SIZE)
    _match_bitmap, delta = reader.read_sized_bytes(), reader.read_sized_bytes()
    proof = Proof(reader.read_bytes(reader.remaining_size), root)
    records = decode_delta(delta, MAX_CHUNK_RECORD_COUNT * 2 * MAX_RECORD_SIZE)
    start, end = start_key.rstrip(b"\0"), end_key.rstrip(b"\0")
    if (records and not start <= records[0] <= records[-1] < end) or (
        end_key != END_KEY and len(records) < MIN_PARTIAL_CHUNK_RECORD_COUNT
    ):
        raise VerificationError(
            f"{len(records)} records do not fill the chunk from {start.hex()} to {end.hex()}"
        )
    disclosed_records = {key + value for key, value in proof.records.items()}
    proven_count = len(disclosed_records.intersection(records))
    for path, digest in proof.pruned_hashes.items():
        first, last = (
            bisect_left(records, encode_bound(int(path or "0", 2) + step, len(path)))
            for step in (0, 1)
        )
        if build_node(records[first:last]).digest == digest:
            proven_count += last - first
    if proven_count != len(records):
        raise VerificationError(f"chunk proves {proven_count} records, expected {len(records)}")
    return records, end_key
