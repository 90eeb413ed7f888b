"""Checks the state directory without a cluster."""

import fcntl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from curlew.certificate import Height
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
