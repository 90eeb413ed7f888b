"""Records how commands treat changed receipts and evidence, foreign data and secret files."""

import asyncio
import json
import re
import shutil
import stat
import tomllib
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tomli_w

from audit.deployment import Deployment, run_successfully
from audit.formats.table import encode_key
from audit.processes import kill_process, retry_command, run_curlew, start_curlew, start_process
from audit.settings import BINARY_DIRECTORY
from audit.workload import DELIVERED_PREFIX, TIMED_ROUTE

SECRET_PATTERNS = (r'(?:secret|share) = \\?"(\w{32})', r"PRIVATE KEY-----\n.*\n(.{32})")
# A store's file starts with a magic number of 8 bytes, a version and their CRC-32.
MAGIC_LENGTH = 8
HEADER_LENGTH = 16


def iter_changed_values(value: Any) -> Iterator[Any]:
    """Yields a copy of a JSON value for each number and string in it, with only that changed."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from (value | {key: changed} for changed in iter_changed_values(item))
    elif isinstance(value, list):
        for index, item in enumerate(value):
            for changed in iter_changed_values(item):
                yield [*value[:index], changed, *value[index + 1 :]]
    elif isinstance(value, str):
        for index in {0, len(value) // 2, len(value) - 1}:
            yield value[:index] + ("2" if value[index] == "1" else "1") + value[index + 1 :]
    elif isinstance(value, int):
        yield value + 1


async def probe_verification(deployment: Deployment, path: Path) -> None:
    """The file must be of the current epoch. `verify` gets no address and no credential."""

    async def is_valid(file: Path) -> bool:
        exit_code, _ = await run_curlew("verify", file, "--cluster-file", deployment.cluster_path)
        return exit_code == 0

    record_observation, copy = deployment.history.record_observation, path.with_suffix(".changed")
    record_observation("offline_verification", path.name, True, await is_valid(path))
    for fields in iter_changed_values(json.loads(path.read_text())):
        copy.write_text(json.dumps(fields))
        record_observation("offline_verification", str(fields), False, await is_valid(copy))


async def probe_receipt(deployment: Deployment) -> None:
    path = deployment.directory / "offline.receipt"
    deployment.history.command_routes.add((encode_key(DELIVERED_PREFIX), TIMED_ROUTE))
    await retry_command(
        *("route", "add", DELIVERED_PREFIX, "--next-hop", TIMED_ROUTE.next_hops[0]),
        *("--receipt", path, "--config", deployment.get_config_path("offline", 0)),
    )
    await probe_verification(deployment, path)


async def probe_evidence(deployment: Deployment) -> bool:
    """Returns whether any node has evidence."""
    directory = deployment.directory / "evidence"
    await run_curlew(
        "status", "--evidence-directory", directory, "--config", deployment.config_path
    )
    for path in directory.glob("*.json"):
        await probe_verification(deployment, path)
        return True
    return False


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def raise_format_version(path: Path) -> None:
    contents = path.read_bytes()
    header = contents[:MAGIC_LENGTH] + (1000).to_bytes(4, "little")
    path.write_bytes(header + zlib.crc32(header).to_bytes(4, "little") + contents[HEADER_LENGTH:])


async def record_refused_start(
    deployment: Deployment, cause: str, directory: Path, *arguments: object
) -> None:
    """The server must exit with a message that matches `cause`, and leave `directory` as it is."""
    files = read_files(directory)
    process = await start_curlew(*arguments, stderr=asyncio.subprocess.PIPE)
    try:
        _, message = await asyncio.wait_for(process.communicate(), 30)
    finally:
        await kill_process(process)
    has_cause = bool(re.search(cause, message.decode()))
    actual = (bool(process.returncode), has_cause, read_files(directory) == files)
    deployment.history.record_observation("foreign_data", str(message), (True,) * 3, actual)


async def probe_foreign_directories(deployment: Deployment, node: int) -> None:
    """Starts servers on copies of the data of `node` and of the first relay, both stopped."""
    other = deployment.directory / "other-cluster"
    process = await start_process(
        *(BINARY_DIRECTORY / "curlew-harness", "distributed", "create", "--directory", other),
        *("--nodes", 4, "--base-port", deployment.base_port),
        *(f"127.0.0.1=region-{index}" for index in range(4)),
    )
    assert await process.wait() == 0
    for kind, cause, cluster_directory in (
        ("cluster", "has cluster_id|belongs to another cluster file", other),
        ("version", "start the newer release", deployment.directory),
    ):
        node_copy, relay_copy = (other / f"{name}-{kind}" for name in ("node", "relay"))
        shutil.copytree(deployment.get_data_directory(node), node_copy)
        shutil.copytree(deployment.relays[0].data_directory, relay_copy)
        for copy in (node_copy, relay_copy) if kind == "version" else ():
            raise_format_version(copy / "snapshot")
        config_path = cluster_directory / f"nodes/{node}/copy.toml"
        fields = tomllib.loads(config_path.with_stem("node").read_text())
        config_path.write_text(tomli_w.dumps(fields | {"data_directory": str(node_copy)}))
        await record_refused_start(deployment, cause, node_copy, "node", "--config", config_path)
        await record_refused_start(
            *(deployment, cause, relay_copy, "edge", "--data-directory", relay_copy),
            *("--listen", "127.0.0.1:0", "--config", cluster_directory / "client.toml"),
        )


async def probe_secrets(deployment: Deployment) -> None:
    """Passes each kind of secret file where another file belongs, and searches errors and logs."""
    directory, record_observation = deployment.directory, deployment.history.record_observation
    for kind in ("node", "operator", "authority"):
        options = ["--id", 7] if kind == "operator" else []
        await run_successfully(
            "admin", "generate-key", kind, directory / f"keys/new-{kind}", *options
        )
    paths = [
        *filter(Path.is_file, directory.glob("keys/*")),
        *directory.glob("*.pem"),
        directory / "nodes/0/keys.toml",
    ]
    secrets = {
        path: matches
        for path in paths
        if (
            matches := [
                text for item in SECRET_PATTERNS for text in re.findall(item, path.read_text())
            ]
        )
    }
    assert {"administrator.toml", "client.pem", "keys.toml"} <= {path.name for path in secrets}
    outputs = [path.read_text() for path in directory.rglob("*.log")]
    for path in secrets:
        record_observation("secrets", f"mode of {path}", 0o600, stat.S_IMODE(path.stat().st_mode))
        for arguments in (
            ("status", "--config", path),
            ("verify", path, "--cluster-file", path),
            ("admin", "sign", path, "--key", directory / "keys/operator.toml"),
            ("route", "diff", path, "--config", deployment.config_path),
        ):
            process = await start_curlew(*arguments, stderr=asyncio.subprocess.PIPE)
            outputs.extend(map(bytes.decode, await process.communicate()))
            outputs.append(str(await run_curlew(*arguments)))
    text = "".join(outputs)
    for path, matches in secrets.items():
        record_observation(
            "secrets", f"{path} is printed", False, any(map(text.__contains__, matches))
        )
