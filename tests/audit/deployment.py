"""The processes under audit: a `curlew testnet` and two edge relays."""

import asyncio
import itertools
import json
import os
import random
import shutil
import signal
import socket
import tomllib
from collections.abc import Callable, Iterable
from contextlib import chdir, closing
from pathlib import Path
from typing import Any

import tomli_w

from audit.config import AuditConfig
from audit.connection import CALL_ERRORS, Connection
from audit.formats.certificate import read_unverified_height
from audit.formats.cluster import Cluster
from audit.formats.receipt import Outcome, Receipt
from audit.formats.request import OperatorKey, Request, Update
from audit.history import RELAY_NODES, Fault, History, format_relay_name, get_time_us
from audit.processes import (
    POLL_INTERVAL_S,
    TIMEOUT_S,
    kill_process,
    run_curlew,
    start_curlew,
    wait_until,
)
from audit.rpc.updates_pb2 import SubmitRequest
from audit.settings import ALL_NODES, BINARY_DIRECTORY, NODE_COUNT

# Below the ephemeral ports and the testnet's default base port.
BASE_PORTS = range(10_000, 17_900)
MAX_START_ATTEMPT_COUNT = 10
HTTP_PORT_OFFSET = 600
RELAY_PORT_OFFSET = 900
RELAY_REGIONS = (0, 4)
# Of the second relay.
CANARY_LABELS = {"canary": "true"}


def select_base_port(attempt: int) -> int:
    """The workers of one run interleave their ports, so none takes those of another's relays."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    generator = random.Random(None if attempt else os.environ.get("PYTEST_XDIST_TESTRUNUID"))
    first_port = int(os.environ.get("CURLEW_BASE_PORT", generator.choice(BASE_PORTS)))
    return first_port + worker_index * NODE_COUNT


async def run_successfully(*arguments: object) -> dict[str, Any]:
    exit_code, output = await run_curlew(*arguments)
    assert exit_code == 0, f"curlew {arguments} failed: {output}"
    return output


class Relay:
    """An edge relay that serves HTTP at `http_port` and gRPC at the next port."""

    def __init__(self, index: int, config_path: Path, base_port: int, history: History) -> None:
        self.node = RELAY_NODES[index]
        self.name = format_relay_name(self.node)
        self.region = RELAY_REGIONS[index]
        self.labels = CANARY_LABELS if index else {}
        self.data_directory = config_path.with_name(self.name)
        self.http_port = base_port + RELAY_PORT_OFFSET + 2 * index
        self.grpc_address = f"127.0.0.1:{self.http_port + 1}"
        # Whether the process has confirmed that it holds its ports.
        self.is_listening = False
        self.launch_prefix: list[str] = []
        self._config_path = config_path
        self._history = history
        self._uptime = Fault(nodes=[])
        self._process: asyncio.subprocess.Process | None = None

    async def stop(self) -> None:
        self.is_listening = False
        self._uptime.end_us = min(self._uptime.end_us, get_time_us())
        await kill_process(self._process)

    def set_paused(self, is_paused: bool) -> None:
        assert self._process
        self._process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    async def restart(self, *options: object) -> None:
        await self.stop()
        data_directory = self.data_directory
        with data_directory.with_suffix(".log").open("a") as log:
            self._process = await start_curlew(
                *("edge", "--config", self._config_path, "--data-directory", data_directory),
                *("--listen", f"127.0.0.1:{self.http_port}", "--grpc-listen", self.grpc_address),
                *("--name", self.name, *options),
                *(f"--label={key}={value}" for key, value in self.labels.items()),
                launch_prefix=self.launch_prefix,
                stderr=log,
            )
        assert self._process.stdout
        line = await self._process.stdout.readline()
        assert line.startswith(b"listening"), f"{self.name} did not start: see {log.name}"
        self.is_listening = True
        self._uptime = Fault(nodes=[self.node])
        self._history.relay_uptimes.append(self._uptime)


class Deployment:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.history = History()
        self.relays: list[Relay] = []
        self.base_port = 0
        self.cluster_path = directory / "cluster.toml"
        # Precedes the `route add` of each `OrderedWrite`.
        self.ordered_launch_prefix: list[str] = []
        self._supervisor: asyncio.subprocess.Process | None = None

    @property
    def cluster(self) -> Cluster:
        return self.history.clusters[-1]

    async def start(self, *options: object, operator_count: int = 2) -> None:
        for attempt in range(MAX_START_ATTEMPT_COUNT):
            self.base_port = select_base_port(attempt)
            self._supervisor = await start_curlew(
                *("testnet", "up", "--json", "--directory", self.directory),
                *("--operators", operator_count),
                *("--nodes", NODE_COUNT, "--base-port", self.base_port, *options),
            )
            assert self._supervisor.stdout
            output = json.loads(await self._supervisor.stdout.readline())
            if "error" not in output:
                return self.history.clusters.append(Cluster.load(self.cluster_path))
            await self._supervisor.wait()
            if "in use" not in output["message"]:
                break
            shutil.rmtree(self.directory, ignore_errors=True)
        raise AssertionError(f"testnet up failed: {output}")

    async def stop(self) -> None:
        for relay in self.relays:
            await relay.stop()
        await kill_process(self._supervisor)

    async def start_relays(self) -> None:
        """The second relay follows the first, and the nodes of another region if that one lags."""
        for index, region in enumerate(RELAY_REGIONS):
            options = ["--upstream", self.relays[0].grpc_address] if self.relays else []
            config_path = self.get_config_path("relay", region)
            self.relays.append(Relay(index, config_path, self.base_port, self.history))
            await self.relays[index].restart(*options)

    def get_config_path(self, name: str, region: int) -> Path:
        """Returns the configuration of a client in `region`, with its own state directory."""
        path = self.directory / f"client-{name}-{region}.toml"
        if not path.exists():
            fields = tomllib.loads(self.config_path.read_text()) | {
                "state_directory": path.stem,
                "region": self.cluster.nodes[region].region,
                "node_addresses": [f"127.0.{region}.1:{self.base_port + i}" for i in ALL_NODES],
            }
            path.write_text(tomli_w.dumps(fields))
        return path

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"nodes/{node}/data"

    def get_http_port(self, node: int) -> int:
        return self.base_port + HTTP_PORT_OFFSET + node

    def load_operator_key(self, operator_id: int) -> OperatorKey:
        lines = (self.directory / "keys/operators.jsonl").read_text().splitlines()
        return OperatorKey.parse(json.loads(lines[operator_id]))

    def connect_node(self, index: int) -> Connection:
        """Call it inside an event loop."""
        node, config = self.cluster.nodes[index], AuditConfig.load(self.config_path)
        return Connection(node.api_address, node.identity_key, config.credential_file)

    def sign_request(self, updates: Iterable[Update], **fields: Any) -> Request:
        key = AuditConfig.load(self.config_path).operator_key
        return key.sign_request(self.cluster, updates, **fields)

    async def deliver_request(self, request: Request) -> list[Outcome]:
        """Submits `request` to one node after another, and verifies its receipt."""
        message, nodes = SubmitRequest(request=request.encode()), itertools.cycle(ALL_NODES)
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                try:
                    with closing(self.connect_node(next(nodes))) as connection:
                        reply = await connection.submit(message)
                    break
                except CALL_ERRORS as error:
                    print(repr(error))
                    await asyncio.sleep(POLL_INTERVAL_S)
        epoch = read_unverified_height(reply.certificate).epoch
        cluster = next(cluster for cluster in self.history.clusters if cluster.epoch == epoch)
        return Receipt(request, reply.certificate, reply.proof).verify(cluster)

    async def run_command(self, *arguments: object) -> dict[str, Any]:
        return await run_successfully("testnet", *arguments, "--directory", self.directory)

    async def issue_credential(self, name: str, *, is_foreign: bool = False) -> tuple[Path, str]:
        """Returns the credential's path and fingerprint."""
        path, authority_path = self.directory / f"{name}.pem", self.directory / "keys/authority.pem"
        if is_foreign:
            authority_path = path.with_suffix(".authority")
            await run_successfully("admin", "generate-key", "authority", authority_path)
        output = await run_successfully(
            "admin", "issue-credential", path, "--authority", authority_path, "--name", name
        )
        return path, output["fingerprint"]

    def build_plan(self) -> dict[str, Any]:
        """Returns a plan of the next epoch that revokes the testnet's restricted operator."""
        plan = tomllib.loads(self.cluster_path.read_text())
        for node in plan["nodes"]:
            node.pop("boot_nonce", None)
        return plan | {
            "epoch": self.cluster.epoch + 1,
            "previous_hash": self.cluster.cluster_hash.hex(),
            "starting_root": bytes(32).hex(),
            "operators": [item for item in plan["operators"] if item["name"] != "restricted"],
            "signatures": [],
        }

    def write_plan(self, plan: dict[str, Any]) -> Path:
        path = self.directory / f"epoch-{plan['epoch']}.toml"
        path.write_text(tomli_w.dumps(plan))
        return path

    async def run_coordinator(
        self, plan_path: Path, key_path: Path | None = None
    ) -> tuple[int, dict[str, Any]]:
        exit_code, output = await run_curlew(
            *("admin", "change-epoch", plan_path, "--config", self.config_path),
            *("--key", key_path or self.directory / "keys/administrator.toml"),
        )
        print(get_time_us(), "change-epoch", output)
        return exit_code, output

    async def finish_change(self, plan_path: Path) -> None:
        async def is_changed() -> bool:
            exit_code, _ = await self.run_coordinator(plan_path)
            return exit_code == 0

        # After a failure, docs/runbooks.md says to run the command again.
        await wait_until(f"a change to epoch {self.cluster.epoch + 1}", is_changed)
        self.cluster_path = plan_path
        self.history.clusters.append(Cluster.load(plan_path))

    async def change_epoch(
        self,
        revoked_credential: str,
        *,
        collects_tombstones: bool,
        edit_plan: Callable[[dict[str, Any]], None] = lambda _: None,
    ) -> None:
        plan = self.build_plan()
        plan["revoked_credentials"] = sorted([*plan["revoked_credentials"], revoked_credential])
        if collects_tombstones:
            plan["minimum_request_epoch"] = plan["epoch"]
        edit_plan(plan)
        await self.finish_change(self.write_plan(plan))

    def truncate_snapshot(self, node: int) -> None:
        path = self.get_data_directory(node) / "snapshot"
        os.truncate(path, path.stat().st_size // 2)

    async def are_all_nodes_running(self) -> bool:
        nodes = (await self.run_command("status"))["nodes"]
        assert not any(node["exit_message"] for node in nodes), f"a node exited: {nodes}"
        return all(node["state"] == "running" for node in nodes)

    def relaunch_node(self, node: int, program: object, *arguments: object) -> None:
        """Restarts `node` with this command, which its later restarts use too."""
        launch = {"program": str(program), "arguments": list(map(str, arguments))}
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

    async def relaunch_as_faulty_nodes(self) -> None:
        """Restarts every node as `curlew-harness faulty-node`, honest until `start_attack`."""
        for node in ALL_NODES:
            self.relaunch_node(node, BINARY_DIRECTORY / "curlew-harness", "faulty-node")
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
