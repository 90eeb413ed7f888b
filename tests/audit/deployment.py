"""The processes under audit: a `curlew testnet` and one edge relay."""

import asyncio
import json
import os
import random
import shutil
import socket
from collections.abc import Awaitable, Callable
from contextlib import chdir, suppress
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(
    os.environ.get("CURLEW_BINARY_DIRECTORY", Path(__file__).parents[2] / "target/debug")
).resolve()
NODE_COUNT = 8
# The longest wait for any condition. It detects a hang, and is not a speed target.
TIMEOUT_S = 120
POLL_INTERVAL_S = 0.1
# Below the ephemeral ports and the testnet's default base port.
BASE_PORTS = range(10_000, 17_900)
MAX_START_ATTEMPT_COUNT = 10
EDGE_PORT_OFFSET = 900


def select_base_port() -> int:
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    first_port = int(os.environ.get("CURLEW_BASE_PORT", random.choice(BASE_PORTS)))
    return first_port + worker_index * NODE_COUNT


async def wait_until(description: str, is_satisfied: Callable[[], bool | Awaitable[bool]]) -> None:
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                result = is_satisfied()
                if result if isinstance(result, bool) else await result:
                    return
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        raise AssertionError(f"timeout after {TIMEOUT_S} s, expected {description}") from None


async def start_curlew(*arguments: object, **options: Any) -> asyncio.subprocess.Process:
    """Starts a process that the kernel kills if the test dies."""
    command = ("setpriv", "--pdeathsig", "KILL", "--", BINARY_DIRECTORY / "curlew", *arguments)
    return await asyncio.create_subprocess_exec(
        *map(str, command), stdout=asyncio.subprocess.PIPE, **options
    )


async def kill_process(process: asyncio.subprocess.Process | None) -> None:
    if process:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def run_curlew(*arguments: object) -> dict[str, Any]:
    """Returns the command's JSON output, which has the key `error` after a failure."""
    process = await start_curlew(*arguments, "--json", stderr=asyncio.subprocess.PIPE)
    try:
        output, error_output = await process.communicate()
        assert output, f"curlew {arguments} printed no JSON: {error_output!r}"
        return dict(json.loads(output))
    finally:
        await kill_process(process)


class Deployment:
    """Node i is the only node of region i."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        # Set only while the edge relay has confirmed that it holds the port.
        self.edge_port: int | None = None
        self._base_port = 0
        self._supervisor: asyncio.subprocess.Process | None = None
        self._edge_relay: asyncio.subprocess.Process | None = None

    async def start(self) -> None:
        for _ in range(MAX_START_ATTEMPT_COUNT):
            self._base_port = select_base_port()
            self._supervisor = await start_curlew(
                *("testnet", "up", "--json", "--directory", self.directory, "--operators", 2),
                *("--nodes", NODE_COUNT, "--base-port", self._base_port),
            )
            assert self._supervisor.stdout
            output = json.loads(await self._supervisor.stdout.readline())
            if "error" not in output:
                return await self.restart_edge_relay()
            await self._supervisor.wait()
            if "in use" not in output["message"]:
                break
            shutil.rmtree(self.directory, ignore_errors=True)
        raise AssertionError(f"testnet up failed: {output}")

    async def stop(self) -> None:
        await kill_process(self._edge_relay)
        await kill_process(self._supervisor)

    async def restart_edge_relay(self, *options: object) -> None:
        self.edge_port = None
        await kill_process(self._edge_relay)
        port = self._base_port + EDGE_PORT_OFFSET
        with (self.directory / "edge.log").open("a") as log:
            self._edge_relay = await start_curlew(
                *("edge", "--config", self.config_path, "--listen", f"127.0.0.1:{port}"),
                *("--data-directory", self.directory / "edge", *options),
                stderr=log,
            )
        assert self._edge_relay.stdout
        line = await self._edge_relay.stdout.readline()
        assert line.startswith(b"listening"), f"the edge relay did not start: see {log.name}"
        self.edge_port = port

    async def run_command(self, *arguments: object) -> dict[str, Any]:
        output = await run_curlew("testnet", *arguments, "--directory", self.directory)
        assert "error" not in output, f"testnet {arguments} failed: {output}"
        return output

    async def are_all_nodes_running(self) -> bool:
        nodes = (await self.run_command("status"))["nodes"]
        assert not any(node["exit_message"] for node in nodes), f"a node exited: {nodes}"
        return all(node["state"] == "running" for node in nodes)

    async def relaunch_as_faulty_nodes(self) -> None:
        """Restarts every node as `curlew-harness faulty-node`, honest until `start_attack`."""
        launch = {"program": str(BINARY_DIRECTORY / "curlew-harness"), "arguments": ["faulty-node"]}
        for node in range(NODE_COUNT):
            with socket.socket(socket.AF_UNIX) as control:
                control.settimeout(TIMEOUT_S)
                # An absolute path may exceed the 107 bytes of a socket address.
                with chdir(self.directory / "control"):
                    control.connect("socket")
                control.sendall(json.dumps([1, {"RelaunchNode": [node, launch]}]).encode())
                control.shutdown(socket.SHUT_WR)
                with control.makefile() as stream:
                    _, response = json.load(stream)
            assert "Status" in response, f"relaunch of node {node} failed: {response}"
        await wait_until("all nodes to run", self.are_all_nodes_running)

    def start_attack(self, nodes: list[int], behavior: str) -> None:
        for node in nodes:
            path = self._get_node_file(node, "attack.new")
            path.write_text(json.dumps({"behavior": behavior, "faulty_nodes": nodes}))
            path.rename(self._get_node_file(node, "attack.json"))

    def count_attack_actions(self, nodes: list[int]) -> int:
        paths = [self._get_node_file(node, "attack-counts.json") for node in nodes]
        return sum(sum(json.loads(path.read_text()).values()) for path in paths if path.exists())

    def remove_attack_files(self, nodes: list[int]) -> None:
        for node in nodes:
            self._get_node_file(node, "attack.json").unlink()
            self._get_node_file(node, "attack-counts.json").unlink(missing_ok=True)

    def _get_node_file(self, node: int, extension: str) -> Path:
        return self.directory / f"nodes/{node}/node.{extension}"
