"""Generates the `curlew.v1` message classes from the server's .proto files at build time."""

import subprocess
import sys

from setuptools import setup

subprocess.run(
    [
        sys.executable,
        "-m",
        "grpc_tools.protoc",
        "--proto_path=proto",
        "--python_out=src",
        "--pyi_out=src",
        *(f"curlew/v1/{name}.proto" for name in ("epochs", "monitor", "updates", "views")),
    ],
    check=True,
)
setup()
