"""Checks that the source distribution builds without the rest of the repository."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path


def test_wheel_builds_from_source_distribution(tmp_path):
    repository, source = Path(__file__).parents[3], tmp_path / "clients/python"
    generated_files = shutil.ignore_patterns("*_pb2*", "*.egg-info", "build", "dist")
    shutil.copytree(repository / "clients/python", source, symlinks=True, ignore=generated_files)
    (tmp_path / "crates").symlink_to(repository / "crates")
    subprocess.run([sys.executable, "-m", "build", "--no-isolation", source], check=True)
    with zipfile.ZipFile(next(source.glob("dist/*.whl"))) as wheel:
        assert {"curlew/v1/views_pb2.py", "curlew/py.typed"} <= set(wheel.namelist())
