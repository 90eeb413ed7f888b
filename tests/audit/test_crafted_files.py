"""A crafted backup or archive is refused before its delta takes memory."""

import asyncio
import itertools
import struct
import subprocess
import sys
import zlib

import pytest
import zstandard

from audit.deployment import Deployment
from audit.formats.certificate import CERTIFICATE
from audit.processes import kill_process, start_curlew
from audit.settings import BINARY_DIRECTORY

pytestmark = pytest.mark.xdist_group("crafted_files")

FILE_HEADER_BYTES, FRAME_HEADER_BYTES, CLUSTER_ID_BYTES = 16, 24, 32
BACKUP_HEADER = b"CURLEWBK" + struct.pack("<I", 1)
RECORD_COUNT = 3 << 20
# Eight IPv6 next hops, after the field's size.
NEXT_HOP_FIELD = bytes([131, 249, 1, 255]) + b"\1" * 128


def encode_integer(value):
    length = (value.bit_length() + 7) // 8
    return bytes([value]) if value < 248 else bytes([247 + length]) + value.to_bytes(length)


def encode_frame(payload):
    header = b"CURLEWFR" + struct.pack("<QI", len(payload), zlib.crc32(payload))
    return header + struct.pack("<I", zlib.crc32(header)) + payload


def build_delta(field_kind):
    """Returns valid host routes that take 420 MiB. Each column is a list of parts."""
    runs, repetitions = range(RECORD_COUNT // 256), [b"\0", b"\1" * (RECORD_COUNT - 1)]
    field_parts = [NEXT_HOP_FIELD]
    if field_kind == "repeated":
        field_parts = [NEXT_HOP_FIELD * 256] * len(runs)
    elif field_kind == "distinct":
        start = NEXT_HOP_FIELD[:-3]
        field_parts = [start + index.to_bytes(3) for index in range(RECORD_COUNT)]
    columns = [
        [b"\0" + b"\3" * 255] * len(runs),
        [b"\x20" * RECORD_COUNT],
        [(run << 8).to_bytes(4) + b"\1" * 255 for run in runs],
        repetitions,
        [b"\3\1\1\1"],
        repetitions if field_kind == "shared" else [bytes(RECORD_COUNT)],
        field_parts,
        [b"\1" * RECORD_COUNT],
        [bytes(RECORD_COUNT)],
    ]
    integers = [1, RECORD_COUNT, *(sum(map(len, column)) for column in columns)]
    compressor = zstandard.ZstdCompressor(level=1).compressobj()
    frame = b"".join(compressor.compress(part) for column in columns for part in column)
    delta = b"".join(map(encode_integer, integers)) + frame + compressor.flush()
    return struct.pack("<I", len(delta)) + delta


async def record_archive(deployment):
    archiver = None
    try:
        await deployment.start()
        options = ["--data-directory", deployment.directory / "archive"]
        archiver = await start_curlew("archive", "--config", deployment.config_path, *options)
        assert (await archiver.stdout.readline()).startswith(b"archiving")
    finally:
        await kill_process(archiver)
        await deployment.stop()


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("crafted") / "net")
    asyncio.run(record_archive(deployment))
    return deployment


def check_refusal(expected_message, *arguments):
    command = [BINARY_DIRECTORY / "curlew", *arguments]
    # A child's peak memory starts at its parent's, so a new interpreter measures it.
    script = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], stdout=2); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)"
    )
    result = subprocess.run(
        [sys.executable, "-c", script, *command], capture_output=True, text=True
    )
    assert int(result.stdout) < 256, arguments
    assert expected_message in result.stderr


@pytest.mark.parametrize(
    ("kind", "field_kind"),
    [*itertools.product(["backup", "archive"], ["shared", "repeated"]), ("backup", "distinct")],
)
def test_refuse_crafted_delta_in_little_memory(deployment, tmp_path, kind, field_kind):
    path = min(deployment.directory.glob("archive/segment-*"))
    offset = FILE_HEADER_BYTES + FRAME_HEADER_BYTES + CLUSTER_ID_BYTES
    header, step = path.read_bytes()[:offset], path.read_bytes()[offset + FRAME_HEADER_BYTES + 4 :]
    certificate = step[: CERTIFICATE.size]
    delta, repeats_field = build_delta(field_kind), field_kind == "repeated"
    expected_message = "expected distinct fields" if repeats_field else "the table's root is"
    if kind == "archive":
        frame = encode_frame(struct.pack("<I", 1) + certificate + b"\1" + delta)
        (tmp_path / path.name).write_bytes(header + frame)
        arguments = ["verify", tmp_path, "--cluster-file", deployment.cluster_path]
    else:
        header = BACKUP_HEADER + struct.pack("<I", zlib.crc32(BACKUP_HEADER))
        (tmp_path / "backup").write_bytes(header + encode_frame(certificate + delta))
        config_path = min(deployment.directory.glob("**/node.toml"))
        arguments = ["admin", "restore", tmp_path / "backup", "--config", config_path]
    check_refusal(expected_message, *arguments)
