"""Steps of the fault schedule in which clients exceed a limit, or links to the proposer fail."""

import asyncio
import itertools
import re
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing
from typing import Any

from audit.connection import Connection
from audit.formats.certificate import HEADER
from audit.formats.request import OperatorKey, Request, Update
from audit.formats.table import Proof
from audit.history import Interval, get_time_us
from audit.processes import wait_until
from audit.rpc.monitor_pb2 import GetStatusRequest
from audit.scenario import Scenario
from audit.settings import ALL_NODES, BINARY_DIRECTORY, REGION_COUNT
from audit.workload import LIMITED_PREFIXES, TIMED_ROUTE

LIMITED_OPERATOR_ID = 1
MAX_UPDATES_PER_SECOND = 40
REQUEST_UPDATE_COUNT = 4
OFFERED_UPDATES_PER_SECOND = 200
MAX_PENDING_WRITE_COUNT = 200
# This leaves a server 160 authenticated connections (docs/security.md).
DESCRIPTOR_LIMIT = 384
FLOOD_CONNECTION_COUNT = 200
CONNECTION_GROUP_SIZE = 40
TERM_PATTERN = re.compile(r".*entering a new term.*")


def limit_operator(plan: dict[str, Any]) -> None:
    plan["operators"][LIMITED_OPERATOR_ID]["max_updates_per_second"] = MAX_UPDATES_PER_SECOND


class LimitSchedule:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._deployment = scenario.deployment
        self._history = scenario.history

    async def _submit_limited_request(self, node: int, request: Request) -> None:
        write = await self._scenario.workload.submit_request(node, request, is_authorized=True)
        if write.status == "OK":
            proof = Proof(write.proof, HEADER.unpack_from(write.certificate)[-1])
            # A request that a later one has superseded gets a receipt without being charged.
            if all(proof.get_value(key) == value for key, value in write.records):
                self._history.limited_writes.append(write)

    async def _run_limited_writer(self, key: OperatorKey) -> None:
        permits, prefixes = (
            asyncio.Semaphore(MAX_PENDING_WRITE_COUNT),
            itertools.cycle(LIMITED_PREFIXES),
        )
        async with asyncio.TaskGroup() as task_group:
            for node in itertools.cycle(ALL_NODES):
                await permits.acquire()
                version = get_time_us()
                updates = [
                    Update(prefix, version, TIMED_ROUTE)
                    for prefix in itertools.islice(prefixes, REQUEST_UPDATE_COUNT)
                ]
                request = key.sign_request(self._deployment.cluster, updates)
                task = task_group.create_task(self._submit_limited_request(node, request))
                task.add_done_callback(lambda _: permits.release())
                await asyncio.sleep(REQUEST_UPDATE_COUNT / OFFERED_UPDATES_PER_SECOND)

    async def _wait_for_limited_writes(self, duration_s: int) -> None:
        """Waits for the receipts that the limit allows in `duration_s`."""
        writes = self._history.limited_writes
        count = len(writes) + duration_s * MAX_UPDATES_PER_SECOND // REQUEST_UPDATE_COUNT
        await wait_until(f"{count} receipts of the limited operator", lambda: len(writes) >= count)

    @asynccontextmanager
    async def _record_burst_renewal(self) -> AsyncIterator[None]:
        renewal = Interval()
        self._history.burst_renewals.append(renewal)
        yield
        renewal.end_us = get_time_us()
        await self._wait_for_limited_writes(3)

    async def exceed_rate_limit(self) -> None:
        """The epoch must have `limit_operator`. The operator submits through all nodes."""
        self._history.rate_limit = MAX_UPDATES_PER_SECOND
        key = self._deployment.load_operator_key(LIMITED_OPERATOR_ID)
        self._scenario.start_clients([self._run_limited_writer(key)])
        await self._wait_for_limited_writes(8)
        # These nodes have answered `overloaded` until the cut, and must not do so after it.
        await self._scenario.split_without_quorum()
        async with self._record_burst_renewal():
            await self._scenario.kill_all_nodes()
        async with self._record_burst_renewal():
            await self._scenario.change_epoch(collects_tombstones=False)

    async def fill_connection_limit(self) -> None:
        """One credential opens more connections than a node allows, and another connects anew."""
        deployment, scenario, node = self._deployment, self._scenario, ALL_NODES[-1]
        program = ("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BINARY_DIRECTORY / "curlew", "node")
        deployment.relaunch_node(node, *program)
        await scenario.wait_until_voting()
        server = deployment.cluster.nodes[node]
        flooding_path, _ = await deployment.issue_credential("flooding")
        other_path, _ = await deployment.issue_credential("other")
        scenario.log_event("connection flood at node", node)
        with ExitStack() as stack:
            connections: list[Connection] = []
            while len(connections) < FLOOD_CONNECTION_COUNT:
                for _ in range(CONNECTION_GROUP_SIZE):
                    connection = Connection(server.api_address, server.identity_key, flooding_path)
                    connections.append(stack.enter_context(closing(connection)))
                group = connections[-CONNECTION_GROUP_SIZE:]
                calls = (connection.get_status(GetStatusRequest()) for connection in group)
                await asyncio.gather(*calls, return_exceptions=True)
                read, _ = await scenario.workload.probe_credential(other_path, node)
                name = f"a new connection beside {len(connections)}"
                self._history.record_observation("fair_limits", name, "OK", read.status)
            await scenario.wait_for_calls(ALL_NODES)
            open_count = sum(bool(item.channel._connected) for item in connections)
            assert FLOOD_CONNECTION_COUNT // 2 < open_count < FLOOD_CONNECTION_COUNT, open_count

    @asynccontextmanager
    async def _record_terms(self, name: str, nodes: list[int]) -> AsyncIterator[None]:
        """`nodes` must enter no term."""

        def list_terms() -> set[str]:
            paths = (self._deployment.directory / f"nodes/{node}/node.log" for node in nodes)
            return {line for path in paths for line in TERM_PATTERN.findall(path.read_text())}

        terms = list_terms()
        assert terms, "the log has not even the first term"
        yield
        self._history.record_observation("term_kept", name, set(), list_terms() - terms)

    async def disturb_voters(self) -> None:
        """Neither fault reaches the proposer's region. Needs `prepare_attacks`."""
        scenario = self._scenario
        (node,) = await scenario.select_nodes(1, first_offset=1)
        nodes = [other for other in ALL_NODES if (other - node) % REGION_COUNT]
        async with self._record_terms("a region's cut and return", nodes):
            await scenario.isolate_regions([node % REGION_COUNT])
        attackers = await scenario.select_nodes(first_offset=1)
        async with self._record_terms("a flood", [*set(ALL_NODES) - set(attackers)]):
            await scenario.start_attack("flood", attackers)
        await scenario.reinstall_attackers()

    async def cut_proposer_links(self) -> None:
        """The nodes behind the three cut links must commit too."""
        region, *others = (node % REGION_COUNT for node in await self._scenario.select_nodes(4))
        for other in others:
            await self._scenario.run_command("cut-link", region, other)
        await self._scenario.wait_for_calls(ALL_NODES)
        await self._scenario.run_command("heal")
        await self._scenario.wait_for_recovery()
