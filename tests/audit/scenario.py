"""The fault schedule. Each step waits for progress, so it also checks liveness."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from audit.deployment import NODE_COUNT, Deployment, run_curlew, wait_until
from audit.history import Call, Fault, get_time_us
from audit.workload import Workload
from curlew.connection import CALL_ERRORS
from curlew.v1.monitor_pb2 import GetStatusRequest, NodeStatus

ALL_NODES = list(range(NODE_COUNT))
# The calls that each node must complete in each step.
CALL_COUNT = 3


def exclude_nodes(excluded_nodes: list[int]) -> list[int]:
    return [node for node in ALL_NODES if node not in excluded_nodes]


class Scenario:
    def __init__(self, deployment: Deployment, workload: Workload) -> None:
        self.deployment = deployment
        self.history = workload.history
        self.cluster = workload.cluster
        self._connections = workload.connections

    async def run_command(self, *arguments: object) -> None:
        print(get_time_us(), *arguments)
        await self.deployment.run_command(*arguments)

    async def wait_for_calls(self, nodes: list[int], *, must_succeed: bool = True) -> None:
        """Waits until each of `nodes` has completed new writes and new table reads."""
        start_us = get_time_us()

        def has_enough_calls(calls: Iterable[Call]) -> bool:
            counts = Counter(
                call.node
                for call in calls
                if call.start_us > start_us
                and (call.status == "OK" if must_succeed else call.status != "PENDING")
            )
            return all(counts[node] >= CALL_COUNT for node in nodes)

        await wait_until(
            f"{CALL_COUNT} writes and reads at nodes {nodes} with must_succeed={must_succeed}",
            lambda: (
                has_enough_calls(write for write in self.history.writes if write.is_authorized)
                and has_enough_calls(self.history.table_reads)
            ),
        )

    async def _fetch_statuses(self) -> Sequence[NodeStatus]:
        return [await item.get_status(GetStatusRequest()) for item in self._connections]

    async def wait_for_recovery(self) -> None:
        async def are_all_nodes_voting() -> bool:
            try:
                return await self.deployment.are_all_nodes_running() and all(
                    status.state == NodeStatus.STATE_VOTING
                    for status in await self._fetch_statuses()
                )
            except CALL_ERRORS:
                return False

        await wait_until("all nodes to vote", are_all_nodes_voting)
        await self.wait_for_calls(ALL_NODES)

    async def select_nodes(self, node_count: int) -> list[int]:
        """Returns the proposer and the proposers of the following terms."""
        proposer = max(await self._fetch_statuses(), key=lambda status: status.term).proposer
        return [(proposer + offset) % NODE_COUNT for offset in range(node_count)]

    async def _restart_with_empty_disks(self, killed_nodes: list[int]) -> None:
        self.history.disk_losses.append(Fault(nodes=killed_nodes))
        await self.run_command("restart", *killed_nodes, "--disk", "empty")

    @asynccontextmanager
    async def _record_isolation(self, nodes: list[int]) -> AsyncIterator[None]:
        isolation = Fault(nodes=nodes)
        self.history.isolations.append(isolation)
        yield
        await self.wait_for_calls(nodes, must_succeed=False)
        isolation.end_us = get_time_us()

    async def stop_proposers(self, stop_command: str, start_command: str) -> None:
        nodes = await self.select_nodes(2)
        await self.run_command(stop_command, *nodes)
        await self.wait_for_calls(exclude_nodes(nodes))
        await self.run_command(start_command, *nodes)
        await self.wait_for_recovery()

    async def isolate_proposers(self) -> None:
        """Also restarts the edge relay with a stale node as its only source."""
        nodes = await self.select_nodes(2)
        await self.run_command("partition", ",".join(map(str, nodes)))
        async with self._record_isolation(nodes):
            await self.deployment.restart_edge_relay("--node", exclude_nodes(nodes)[0])
            await self.wait_for_calls(exclude_nodes(nodes))
            await self.deployment.restart_edge_relay("--node", nodes[0])
        await self.deployment.restart_edge_relay()
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def split_without_quorum(self) -> None:
        """The larger side has 2f + 1 = 5 nodes, one less than the quorum of 8 nodes."""
        await self.run_command("partition", ",".join(map(str, await self.select_nodes(5))))
        async with self._record_isolation(ALL_NODES):
            await self.deployment.restart_edge_relay()
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def degrade_links(self) -> None:
        nodes = await self.select_nodes(1)
        await self.run_command("set-link", "all", "--loss-percent", 2)
        await self.run_command("partition", *nodes, "--one-way")
        await self.wait_for_calls(exclude_nodes(nodes))
        await self.run_command("set-link", "all")
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def restart_with_old_disks(self, nodes: list[int]) -> None:
        await self.run_command("save-disk", *nodes)
        await self.wait_for_recovery()
        await self.run_command("kill", *nodes)
        self.history.disk_rollbacks.append(Fault(nodes=nodes))
        await self.run_command("restart", *nodes, "--disk", "old")
        await self.wait_for_recovery()

    async def erase_proposer_disks(self) -> None:
        nodes = await self.select_nodes(2)
        await self.run_command("kill", *nodes)
        await self._restart_with_empty_disks(nodes)
        await self.wait_for_recovery()

    async def erase_disk_without_quorum(self) -> None:
        """Six nodes run, so a certificate would need the vote of the node with the empty disk."""
        nodes = await self.select_nodes(3)
        await self.run_command("kill", *nodes)
        async with self._record_isolation(exclude_nodes(nodes)):
            await self._restart_with_empty_disks(nodes[:1])
        await self.run_command("restart", *nodes[1:])
        await self.wait_for_recovery()

    async def kill_all_nodes(self) -> None:
        """Two nodes also lose their disks, which leaves exactly a quorum of intact ones."""
        nodes = await self.select_nodes(2)
        await self.run_command("kill", *ALL_NODES)
        await self.deployment.restart_edge_relay()
        await self._restart_with_empty_disks(nodes)
        await self.run_command("restart", *exclude_nodes(nodes))
        await self.wait_for_recovery()

    async def run_attack(self, behavior: str) -> None:
        attack = Fault(nodes=await self.select_nodes(2))
        print(attack.start_us, behavior, *attack.nodes)
        self.history.attacks.append(attack)
        self.deployment.start_attack(attack.nodes, behavior)
        await wait_until(
            f"nodes {attack.nodes} to show behavior {behavior}",
            lambda: self.deployment.count_attack_actions(attack.nodes) > 0,
        )
        for _ in range(2):
            await self.wait_for_calls(exclude_nodes(attack.nodes))

    async def reinstall_attackers(self) -> None:
        attack = self.history.attacks[-1]
        await self.run_command("kill", *attack.nodes)
        attack.end_us = get_time_us()
        self.deployment.remove_attack_files(attack.nodes)
        await self._restart_with_empty_disks(attack.nodes)
        await self.wait_for_recovery()


@asynccontextmanager
async def start_scenario(directory: Path) -> AsyncIterator[Scenario]:
    """Runs a deployment under load. Its history is final once the context exits."""
    deployment = Deployment(directory)
    try:
        await deployment.start()
        workload = Workload(deployment)
        async with asyncio.TaskGroup() as task_group:
            tasks = [task_group.create_task(client) for client in workload.build_clients()]
            scenario = Scenario(deployment, workload)
            await scenario.wait_for_recovery()
            yield scenario
            for task in tasks:
                task.cancel()
        for connection in workload.connections:
            connection.close()
    except ExceptionGroup:
        print(await run_curlew("status", "--config", deployment.config_path))
        raise
    finally:
        await deployment.stop()
