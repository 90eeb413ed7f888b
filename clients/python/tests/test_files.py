"""Checks configurations, receipts and routes without a cluster."""

import codecs
import json
import pickle
import time
from dataclasses import replace
from ipaddress import ip_address
from pathlib import Path

import pytest

from curlew import ClientConfig, Cluster, Receipt, Route, VerificationError
from curlew.certificate import build_certificate

VECTORS = Path(__file__).parents[3] / "docs/vectors"
CLUSTER = Cluster.load(VECTORS / "cluster.toml")
RECEIPT = Receipt.load(VECTORS / "receipt.json")
NEXT_HOP = ip_address("192.0.2.1")


def write_files(directory, encoding="utf-8"):
    texts = {
        "cluster.toml": (VECTORS / "cluster.toml").read_text(),
        "noc.key": f'format_version = 1\noperator_id = 7\noperator_secret = "{"ab" * 32}"\n',
        "client.toml": 'cluster_file = "cluster.toml"\ncredential_file = "noc.pem"\n'
        'operator_key_file = "noc.key"\nstate_directory = "shared"\nregion = "a"\n',
    }
    for name, text in texts.items():
        (directory / name).write_text(text, encoding=encoding)
    return directory / "client.toml"


def test_load_files_with_byte_order_mark_from_relative_path(tmp_path, monkeypatch):
    monkeypatch.chdir(write_files(tmp_path, "utf-8-sig").parent)
    config = ClientConfig.load("client.toml")
    assert config.state_directory == tmp_path / "shared"
    assert config.cluster.cluster_hash == CLUSTER.cluster_hash
    Path("receipt").write_bytes(codecs.BOM_UTF8 + (VECTORS / "receipt.json").read_bytes())
    assert Receipt.load("receipt") == RECEIPT


@pytest.mark.parametrize(
    ("name", "old", "new", "error_type", "expected"),
    [
        ("client.toml", "state_directory", "state_dir", ValueError, "unknown field `state_dir`"),
        ("client.toml", "credential_file", "# a", ValueError, "missing field `credential_file`"),
        ("client.toml", '"shared"', "shared", ValueError, "line 4"),
        ("cluster.toml", "cluster_id", "# cluster_id", ValueError, "missing field `cluster_id`"),
        ("cluster.toml", ":7401", ":7402", VerificationError, "signature"),
        ("noc.key", "= 7", '= "7"', ValueError, "line 2"),
    ],
)
def test_name_file_and_cause_of_error(tmp_path, name, old, new, error_type, expected):
    config_path, path = write_files(tmp_path), tmp_path / name
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(error_type, match=f"{name}.*{expected}"):
        ClientConfig.load(config_path)


@pytest.mark.parametrize("name", ["client.toml", "cluster.toml", "noc.key"])
def test_name_missing_file(tmp_path, name):
    config_path = write_files(tmp_path)
    (tmp_path / name).unlink()
    with pytest.raises(FileNotFoundError, match=name):
        ClientConfig.load(config_path)


def test_receipt_verifies_and_equals_its_file():
    assert RECEIPT.verify(CLUSTER) == ["applied", "applied", "superseded"]
    assert json.loads(RECEIPT.to_json()) == json.loads((VECTORS / "receipt.json").read_text())


@pytest.mark.parametrize("field", ["request", "certificate", "proof"])
def test_every_changed_byte_is_refused(field):
    original = RECEIPT.request.data if field == "request" else getattr(RECEIPT, field)
    for index, byte in enumerate(original):
        data = original[:index] + bytes([byte ^ 1 << index % 8]) + original[index + 1 :]
        value = replace(RECEIPT.request, data=data) if field == "request" else data
        with pytest.raises(VerificationError):
            replace(RECEIPT, **{field: value}).verify(CLUSTER)


def test_malformed_receipt_file_is_refused(tmp_path):
    (tmp_path / "receipt").write_text("{}")
    with pytest.raises(VerificationError, match="format_version"):
        Receipt.load(tmp_path / "receipt")


def test_age_grows_under_a_slow_clock(monkeypatch):
    certificate = build_certificate(RECEIPT.certificate)
    monkeypatch.setattr(time, "time_ns", lambda: (certificate.timestamp_us - 60_000_000) * 1000)
    monkeypatch.setattr(time, "monotonic_ns", lambda: certificate.first_seen_ns + 7 * 10**9)
    assert build_certificate(RECEIPT.certificate).get_age_ms() == 7000


@pytest.mark.parametrize(
    ("fields", "error_type", "expected"),
    [
        ({"metric": 1.5}, TypeError, "metric is"),
        ({"metric": "1"}, TypeError, "metric is"),
        ({"weights": (1.0,)}, TypeError, "weights is"),
        ({"next_hops": ("192.0.2.1",)}, TypeError, "next_hops is"),
        ({"metric": 2**32}, ValueError, "metric is"),
        ({"weights": (256,)}, ValueError, "weights is"),
        ({"weights": (1, 1)}, ValueError, "weights is"),
        ({"next_hops": ()}, ValueError, "next_hop_count is 0"),
        ({"next_hops": (NEXT_HOP,) * 9}, ValueError, "next_hop_count is 9"),
        ({"discard": True}, ValueError, "discard is true"),
    ],
)
def test_route_names_invalid_field(fields, error_type, expected):
    with pytest.raises(error_type, match=expected):
        Route(**{"next_hops": (NEXT_HOP,)} | fields)


def test_route_is_a_value():
    route = RECEIPT.request.updates[0].route
    copies = [pickle.loads(pickle.dumps(route)), replace(route, next_hops=list(route.next_hops))]
    assert {route, *copies} == {route}
    assert replace(route, metric=route.metric + 1) != route
