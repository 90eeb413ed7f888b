"""Runs the script of each open bug of the README's known issues, on real processes.

A script exits with 0 if the behavior is right, with 1 after it has printed the expected and the
actual behavior, and with 2 if its set-up failed. CONTROL=1 leaves its trigger out.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from audit.settings import BINARY_DIRECTORY

SCRIPT_PATHS = sorted(Path(__file__).parent.glob("known_issues/*.sh"))
TIMEOUT_S = 400


class WrongBehaviorError(Exception):
    pass


@pytest.mark.xfail(raises=WrongBehaviorError, strict=True)
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_known_issue(path):
    environment = os.environ | {
        "CURLEW": str(BINARY_DIRECTORY / "curlew"),
        "PYTHON": sys.executable,
        # Each script has its own network namespace.
        "BASE_PORT": "12000",
    }
    command = ["timeout", str(TIMEOUT_S), "bash", path]
    result = subprocess.run(
        command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True
    )
    if result.returncode == 1 and "\nactual: " in result.stdout:
        raise WrongBehaviorError(result.stdout)
    assert result.returncode == 0, result.stdout
