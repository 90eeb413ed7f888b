"""Checks the audit's decoders against the test vectors, which it reads from docs/."""

import json
import re
import tomllib
from dataclasses import replace
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from audit.formats.certificate import verify_certificate
from audit.formats.cluster import CLUSTER_TAG, Cluster, _encode_cluster
from audit.formats.control import Drain, Renewal
from audit.formats.encoding import VerificationError, compute_hash, encode_bytes
from audit.formats.receipt import Receipt
from audit.formats.request import OperatorKey, Request, Update
from audit.formats.table import Entry, Proof, Route, encode_key
from audit.formats.trie import compute_root

DOCS = Path(__file__).parents[2] / "docs"
VECTORS = {
    name: bytes.fromhex(text)
    for name, text in re.findall(r"(\w+):\n((?:  [0-9a-f]+\n)+)", (DOCS / "formats.md").read_text())
}
CLUSTER = Cluster.load(DOCS / "vectors/cluster.toml")
RECEIPT = Receipt.load(DOCS / "vectors/receipt.json")
OPERATOR_KEY = OperatorKey(0, Ed25519PrivateKey.from_private_bytes(VECTORS["operator_secret"]))


def test_encodings_equal_the_vectors():
    request = OPERATOR_KEY.sign_request(CLUSTER, RECEIPT.request.updates)
    assert request.encode() == VECTORS["request"]
    assert compute_hash(request.encode()) == VECTORS["request_id"]
    assert CLUSTER.cluster_hash == VECTORS["cluster_hash"]
    assert RECEIPT.certificate == VECTORS["certificate"]


def test_receipt_verifies():
    assert RECEIPT.verify(CLUSTER) == ["applied", "applied", "superseded"]


@pytest.mark.parametrize("field", ["certificate", "proof"])
def test_every_changed_byte_is_refused(field):
    for index in range(len(getattr(RECEIPT, field))):
        data = bytearray(getattr(RECEIPT, field))
        data[index] ^= 1 << index % 8
        with pytest.raises(VerificationError):
            replace(RECEIPT, **{field: bytes(data)}).verify(CLUSTER)


def test_receipt_of_an_undominated_update_is_refused():
    request = OPERATOR_KEY.sign_request(CLUSTER, [replace(RECEIPT.request.updates[0], version=6)])
    with pytest.raises(VerificationError, match="does not dominate"):
        replace(RECEIPT, request=request).verify(CLUSTER)


def test_receipt_of_a_changed_request_is_refused():
    request = replace(RECEIPT.request, updates=RECEIPT.request.updates[:1])
    with pytest.raises(VerificationError, match="not signed"):
        replace(RECEIPT, request=request).verify(CLUSTER)


def test_valid_signature_below_the_quorum_is_refused():
    with pytest.raises(VerificationError, match="at least 6 of 8"):
        verify_certificate(RECEIPT.certificate, replace(CLUSTER, nodes=CLUSTER.nodes * 2))


def test_changed_cluster_file_is_refused(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text((DOCS / "vectors/cluster.toml").read_text().replace(":7401", ":7402"))
    with pytest.raises(VerificationError, match="0 valid signatures"):
        Cluster.load(path)


def test_proof_shows_presence_and_absence_only_where_it_covers():
    page = (DOCS / "table-format.md").read_text()
    root = bytes.fromhex(re.search(r"\| 0 to 32 \| `(\w+)`", page)[1])
    data = bytes.fromhex(re.search(r"(?:\n    [0-9a-f]+)+\n", page)[0])
    proof = Proof(encode_bytes(data), root)
    expected_entry = Entry(1, 1000, 7, Route((ip_address("192.0.2.1"),), 10))
    expected_match = (ip_network("10.32.0.0/16"), expected_entry)
    assert proof.find_longest_match(ip_address("10.32.1.1")) == expected_match
    assert proof.get_entry(ip_network("10.48.0.0/16")) is None
    with pytest.raises(VerificationError, match="does not cover"):
        proof.get_entry(ip_network("10.1.0.0/16"))


def test_signer_refuses_impossible_next_hops():
    def sign_route(next_hop):
        route = Route((ip_address("10.0.0.1"), ip_address(next_hop)))
        return OPERATOR_KEY.sign_request(
            CLUSTER, [replace(RECEIPT.request.updates[0], route=route)]
        )

    vectors = json.loads((DOCS / "vectors/next-hops.json").read_text())
    for next_hop in vectors["possible"]:
        sign_route(next_hop).verify(CLUSTER)
    for next_hop in vectors["impossible"]:
        with pytest.raises(ValueError, match="next hop is"):
            sign_route(next_hop)


def test_root_equals_the_vector():
    value = Entry(1, 1000, 7, Route((ip_address("192.0.2.1"),), 10)).encode()
    keys = [encode_key(ip_network(f"10.{index}.0.0/16")) for index in range(33)]
    root = compute_root(dict.fromkeys(keys, value))
    assert f"| 0 to 32 | `{root.hex()}`" in (DOCS / "table-format.md").read_text()


def test_successor_signed_only_by_its_own_administrator_is_refused():
    key = OPERATOR_KEY.secret.public_key().public_bytes_raw().hex()
    fields = tomllib.loads((DOCS / "vectors/cluster.toml").read_text()) | {
        "epoch": CLUSTER.epoch + 1,
        "previous_hash": CLUSTER.cluster_hash.hex(),
        "administrator_keys": [key],
        "administrator_threshold": 1,
        "signatures": [],
    }
    # The hash omits the two empty lists at the end.
    signature = OPERATOR_KEY.secret.sign(CLUSTER_TAG + compute_hash(_encode_cluster(fields)[:-8]))
    fields["signatures"] = [{"public_key": key, "signature": signature.hex()}]
    assert Cluster.decode(_encode_cluster(fields)).epoch == CLUSTER.epoch + 1
    with pytest.raises(VerificationError, match="0 valid signatures"):
        Cluster.decode(_encode_cluster(fields), CLUSTER)


def find_withdrawal(fields):
    return next(update for update in fields["request"]["updates"] if not update["next_hops"])


def append_to_field(fields, name, suffix):
    fields[name] += suffix


@pytest.mark.parametrize(
    "change_fields",
    [
        lambda fields: append_to_field(fields["certificate"]["header"], "root", "ff"),
        lambda fields: append_to_field(fields["certificate"]["header"], "cluster_hash", "ff"),
        lambda fields: fields["certificate"]["signers"].extend(fields["certificate"]["signers"]),
        lambda fields: find_withdrawal(fields).update(metric=5),
        lambda fields: find_withdrawal(fields).update(outcome="applied"),
        lambda fields: fields["certificate"]["header"].update(age_ms=0),
        lambda fields: fields["certificate"].update(age_ms=0),
        lambda fields: fields["request"].update(operator="noc"),
        lambda fields: fields.update(outcome="applied"),
    ],
)
def test_changed_receipt_file_is_refused(change_fields, tmp_path):
    fields, path = json.loads((DOCS / "vectors/receipt.json").read_text()), tmp_path / "receipt"
    change_fields(fields)
    path.write_text(json.dumps(fields))
    with pytest.raises(VerificationError):
        Receipt.load(path).verify(CLUSTER)


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("Withdraw 10", {"updates": (Update(ip_network("10.0.0.0/8"), 0, None),), "origin_id": 2}),
        ("Renew origin 2", {"control": Renewal(2, 1000)}),
        ("Drain origin 2", {"control": Drain(2, 5)}),
        ("Undrain 192", {"control": Drain(ip_address("192.0.2.1"), 5, is_drained=False)}),
    ],
)
def test_request_of_format_3_equals_its_vector(name, fields):
    text = re.search(rf"\| {name}.* \| `([0-9a-f ]+)`", (DOCS / "formats.md").read_text())[1]
    request = replace(Request(1, 1, (), bytes(64)), **fields)
    assert request.encode_body()[9:] == bytes.fromhex(text)
    assert Request.decode(request.encode()) == request


def test_records_of_format_3_equal_their_vectors():
    next_hops = [ip_address("192.0.2.1"), ip_address("192.0.2.2")]
    update = Update(ip_network("10.0.0.0/16"), 1000, Route((next_hops[0],), 10))
    controls = [Renewal(2, 1000), Drain(2, 1000), Drain(next_hops[0], 1000, True, next_hops[1])]
    requests = [Request(1, 7, (), b"", control=control) for control in controls]
    for request in [Request(1, 7, (update,), b"", origin_id=2), *requests]:
        record = b"".join(*request.build_records())
        assert f"`{len(record) + 1:02x}{record.hex()}`" in (DOCS / "table-format.md").read_text()
