"""Checks how a configuration loads and follows the epochs, without a cluster."""

from pathlib import Path

import pytest

from curlew import ClientConfig
from curlew.cluster import Cluster


def write_files(directory: Path, encoding: str = "utf-8") -> Path:
    cluster_path = Path(__file__).parents[3] / "docs/vectors/cluster.toml"
    texts = {
        "cluster.toml": cluster_path.read_text(encoding="utf-8"),
        "noc.key": f'format_version = 1\noperator_id = 7\noperator_secret = "{"ab" * 32}"\n',
        "client.toml": 'cluster_file = "cluster.toml"\ncredential_file = "noc.pem"\n'
        'operator_key_file = "noc.key"\nstate_directory = "shared"\n',
    }
    for name, text in texts.items():
        (directory / name).write_text(text, encoding=encoding)
    return directory / "client.toml"


def test_load_files_with_byte_order_mark(tmp_path: Path) -> None:
    config = ClientConfig.load(write_files(tmp_path, "utf-8-sig"))
    assert config.state_directory == tmp_path / "shared"
    assert config.operator_key
    assert config.operator_key.operator_id == 7


@pytest.mark.parametrize(
    ("name", "old", "new", "expected"),
    [
        ("client.toml", "state_directory", "state_dir", "'state_dir' is unknown"),
        ("client.toml", "credential_file", "# credential_file", "'credential_file' is missing"),
        ("client.toml", '"shared"', "shared", "is not TOML.*line 4"),
        ("cluster.toml", "cluster_id", "# cluster_id", "'cluster_id' is missing"),
        ("noc.key", "= 7", '= "7"', "operator_id has type str, expected int"),
    ],
)
def test_name_file_and_cause_of_error(
    tmp_path: Path, name: str, old: str, new: str, expected: str
) -> None:
    config_path, path = write_files(tmp_path), tmp_path / name
    path.write_text(path.read_text(encoding="utf-8").replace(old, new), encoding="utf-8")
    with pytest.raises(ValueError, match=f"{name}.*{expected}"):
        ClientConfig.load(config_path)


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
