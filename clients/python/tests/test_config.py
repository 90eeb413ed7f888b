"""Checks how a configuration follows the epochs, without a cluster."""

from pathlib import Path

import pytest

from curlew import ClientConfig
from curlew.cluster import Cluster


def test_keep_node_addresses_after_key_rotation(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A changed identity_key invalidates the signatures.
    monkeypatch.setattr("curlew.cluster._verify_signatures", lambda *_: None)
    cluster = Cluster.load(Path(__file__).parents[3] / "docs/vectors/cluster.toml")
    old_key = cluster.nodes[0].identity_key.public_bytes_raw()
    rotated = Cluster.decode(cluster.canonical_bytes.replace(old_key, b"\1" * 32))
    addresses = [f"forwarder:{port}" for port in range(len(cluster.nodes))]
    config = ClientConfig(cluster, tmp_path, None, None, addresses, tmp_path)
    assert config.move_to_epoch(rotated).node_addresses == addresses


def test_keep_node_address_that_one_epoch_lacks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("curlew.cluster._verify_signatures", lambda *_: None)
    cluster = Cluster.load(Path(__file__).parents[3] / "docs/vectors/cluster.toml")
    reduced = Cluster.decode(cluster.canonical_bytes)
    object.__setattr__(reduced, "nodes", cluster.nodes[1:])
    addresses = [f"forwarder:{port}" for port in range(len(cluster.nodes))]
    config = ClientConfig(cluster, tmp_path, None, None, addresses, tmp_path)
    assert config.move_to_epoch(reduced).move_to_epoch(cluster).node_addresses == addresses
