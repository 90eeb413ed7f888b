"""Certificates (docs/formats.md)."""

import struct
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, NamedTuple

from py_arkworks_bls12381 import GT, G1Point, G2Point

from audit.formats.cluster import Cluster
from audit.formats.encoding import VerificationError, check_field_names, decode_hex

VOTE_TAG = b"CURLEW-V1-VOTE_BLS12381G1_XMD:SHA-256_SSWU_RO_"
HEADER = struct.Struct("<32sQQQQ32s")
CERTIFICATE = struct.Struct("96s32s96s")
# Verified certificates that are cached, since the receipts of one batch share a certificate.
MAX_CACHED_CERTIFICATE_COUNT = 4096


class Height(NamedTuple):
    epoch: int = 0
    term: int = 0
    sequence: int = 0


@dataclass(frozen=True)
class Certificate:
    """The result of `verify_certificate`."""

    height: Height
    timestamp_us: int
    root: bytes
    signers: tuple[int, ...]
    data: bytes = field(repr=False)


def read_unverified_height(data: bytes) -> Height:
    if len(data) != CERTIFICATE.size:
        raise VerificationError(f"certificate size is {len(data)}, expected {CERTIFICATE.size}")
    return Height(*HEADER.unpack_from(data)[1:4])


def verify_certificate(data: bytes, cluster: Cluster) -> Certificate:
    """Verifies a certificate of the epoch of `cluster`, or of one that it was derived from."""
    return _verify_in_epoch(data, cluster.select_epoch(read_unverified_height(data).epoch))


@lru_cache(maxsize=MAX_CACHED_CERTIFICATE_COUNT)
def _verify_in_epoch(data: bytes, cluster: Cluster) -> Certificate:
    header, bitmap, signature_bytes = CERTIFICATE.unpack(data)
    cluster_hash, epoch, term, sequence, timestamp_us, root = HEADER.unpack(header)
    if cluster_hash != cluster.cluster_hash:
        raise VerificationError(
            f"cluster_hash is {cluster_hash.hex()}, expected {cluster.cluster_hash.hex()}"
        )
    signers = tuple(index for index in range(256) if bitmap[index // 8] >> index % 8 & 1)
    if len(signers) < cluster.quorum or signers[-1] >= len(cluster.nodes):
        raise VerificationError(
            f"signers are {signers}, expected at least {cluster.quorum} "
            f"of {len(cluster.nodes)} nodes"
        )
    try:
        signature = G1Point.from_xy_bytes_be(signature_bytes)
    except ValueError as error:
        raise VerificationError(f"certificate signature is not in G1: {error}") from error
    public_key = sum((cluster.nodes[index].vote_key for index in signers), G2Point.identity())
    if signature == G1Point.identity() or not GT.pairing_check(
        [-signature, G1Point.hash_to_curve(header, VOTE_TAG)], [G2Point(), public_key]
    ):
        raise VerificationError(f"certificate signature is invalid for signers {signers}")
    return Certificate(Height(epoch, term, sequence), timestamp_us, root, signers, data)


def encode_json_certificate(fields: dict[str, Any]) -> bytes:
    """Converts the form that receipt files, `curlew --json` and edge relays use to bytes."""
    header, signers = fields["header"], fields["signers"]
    check_field_names("certificate", fields, {"header", "signers", "signature"})
    check_field_names("header", header, {"cluster_hash", "height", "timestamp_us", "root"})
    if len(set(signers)) != len(signers):
        raise VerificationError(f"signers are {signers}, expected each node once")
    bitmap = sum(1 << index for index in signers)
    return (
        HEADER.pack(
            decode_hex("cluster_hash", header["cluster_hash"], 32),
            *header["height"],
            header["timestamp_us"],
            decode_hex("root", header["root"], 32),
        )
        + int.to_bytes(bitmap, 32, "little")
        + bytes.fromhex(fields["signature"])
    )
