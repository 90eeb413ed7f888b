"""Checks the state directory without a cluster."""

import fcntl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from curlew.certificate import Height
from curlew.cluster import Cluster
from curlew.state import StateDirectory


def test_record_height_while_suspended_process_holds_lock(tmp_path: Path) -> None:
    state = StateDirectory(tmp_path, bytes(32))
    state.raise_height(Height(1, 0, 1), is_durable=False)
    with ThreadPoolExecutor() as executor, next(tmp_path.glob("*.height")).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        write = executor.submit(state.raise_height, Height(1, 0, 2), is_durable=False)
        write.result(timeout=30)
        state.raise_height(Height(1, 0, 10), is_durable=True)
        assert [path.name for path in tmp_path.glob("*.pending-heights/*")] == ["1-0-10"]
    other = StateDirectory(tmp_path, bytes(32))
    other.raise_height(Height(1, 0, 3), is_durable=True)
    assert other.read_height().height == Height(1, 0, 10)
    other.raise_height(Height(1, 0, 10), is_durable=True)
    assert not list(tmp_path.glob("*.pending-heights/*"))
    assert state.read_height().height == Height(1, 0, 10)


def test_keep_files_of_two_clusters_in_one_directory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A changed cluster_id invalidates the signatures.
    monkeypatch.setattr("curlew.cluster._verify_signatures", lambda *_: None)
    text = (Path(__file__).parents[3] / "docs/vectors/cluster.toml").read_text()
    (tmp_path / "epoch-1.toml").write_text(text)
    first = Cluster.load(tmp_path / "epoch-1.toml")
    # The Rust client has moved this cluster's file.
    moved_path = tmp_path / f"{'01' * 32}.epoch-1.toml"
    moved_path.write_text(text.replace(first.cluster_id.hex(), "01" * 32))
    clusters = [first, Cluster.load(moved_path)]
    for cluster_id in (b"\2" * 32, b"\3" * 32):
        clusters.append(Cluster.decode(first.canonical_bytes.replace(first.cluster_id, cluster_id)))
        StateDirectory(tmp_path, cluster_id).store_cluster_file(clusters[-1])
    for cluster in clusters:
        stored = StateDirectory(tmp_path, cluster.cluster_id)._load_cluster(1)
        assert stored is not None
        assert stored.cluster_hash == cluster.cluster_hash
