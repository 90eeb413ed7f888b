"""Checks the state directory without a cluster."""

import fcntl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from curlew.certificate import Height
from curlew.state import StateDirectory


def test_stop_waiting_for_lock_of_suspended_process(tmp_path: Path) -> None:
    state = StateDirectory(tmp_path, bytes(32))
    state.raise_height(Height(1, 0, 1), is_durable=False)
    with ThreadPoolExecutor() as executor, next(tmp_path.glob("*.height")).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        write = executor.submit(state.raise_height, Height(1, 0, 2), is_durable=False)
        with pytest.raises(OSError, match="resume or end that process"):
            write.result(timeout=30)
        assert state.read_height().height == Height(1, 0, 1)
    state.raise_height(Height(1, 0, 2), is_durable=False)
    assert state.read_height().height == Height(1, 0, 2)
