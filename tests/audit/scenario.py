"""The fault schedule. Each step waits for progress, so it also checks liveness."""

import asyncio
import random
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Sequence
from contextlib import asynccontextmanager
from itertools import takewhile
from pathlib import Path
from typing import Any

from audit.archiver import Archiver
from audit.connection import CALL_ERRORS
from audit.deployment import Deployment
from audit.file_probes import probe_foreign_directories
from audit.formats.certificate import HEADER
from audit.history import RELAY_NODES, Call, Fault, HealthyPeriod, get_time_us
from audit.node_sampler import run_sampler
from audit.origin_workload import OriginWorkload, add_origins
from audit.processes import run_curlew, wait_until
from audit.rpc.monitor_pb2 import GetStatusRequest, NodeStatus
from audit.rpc.views_pb2 import ListRelaysRequest
from audit.sessions import Sessions
from audit.settings import (
    ALL_NODES,
    ALL_REGIONS,
    CHECKS_LATENCY,
    MIN_CUT_DURATION_S,
    NODE_COUNT,
    RANDOM_FAULT_COUNT,
    REGION_COUNT,
    SEED,
)
from audit.workload import Workload
from audit.write_sessions import WriteSessions

# The calls that each node must complete in each step.
CALL_COUNT = 3
# 5 s of timed writes, and 2 s for the last of them.
MIN_HEALTHY_PERIOD_US = 7_000_000 if CHECKS_LATENCY else 0
FOLLOWER_SESSIONS = {"relay-0", "relay-1", "watch"}


def list_region_nodes(regions: list[int]) -> list[int]:
    return [node for node in ALL_NODES if node % REGION_COUNT in regions]


class Scenario:
    def __init__(
        self, deployment: Deployment, archiver: Archiver, task_group: asyncio.TaskGroup
    ) -> None:
        """Starts the clients in `task_group`."""
        self.deployment = deployment
        self.history = deployment.history
        self._archiver = archiver
        self.workload = Workload(deployment)
        self._sessions = Sessions(deployment, self.workload)
        self._write_sessions = WriteSessions(deployment)
        self._task_group = task_group
        self._tasks: list[asyncio.Task[None]] = []
        self._max_faulty_count = deployment.cluster.max_faulty_count
        self._attackers: list[int] = []
        self._last_event = "start"
        for clients in (self.workload, self._sessions, self._write_sessions):
            self.start_clients(clients.build_clients())
        self.start_clients([run_sampler(deployment)])

    def start_clients(self, clients: list[Coroutine[None, None, None]]) -> None:
        self._tasks += map(self._task_group.create_task, clients)

    async def stop_clients(self) -> None:
        await self.workload.stop_clients(self._tasks)
        self._sessions.verify_receipts()
        await self._archiver.record_changes()

    def log_event(self, *words: object) -> None:
        self._last_event = " ".join(map(str, words))
        print(get_time_us(), self._last_event)

    async def run_command(self, *arguments: object) -> None:
        self.log_event(*arguments)
        if arguments[0] == "partition":
            regions = list(map(int, str(arguments[1]).split(",")))
            self.history.partitions.append(Fault(nodes=list_region_nodes(regions)))
        await self.deployment.run_command(*arguments)
        for partition in self.history.partitions if arguments[0] == "heal" else ():
            partition.end_us = min(partition.end_us, get_time_us())

    def _list_honest_nodes(self, excluded_nodes: Sequence[int] = ()) -> list[int]:
        return [node for node in ALL_NODES if node not in (*excluded_nodes, *self._attackers)]

    async def wait_for_calls(self, nodes: list[int], *, must_succeed: bool = True) -> None:
        """Waits until each of `nodes` has completed new writes and new table reads."""
        start_us, history = get_time_us(), self.history
        write_index, read_index = len(history.writes), len(history.table_reads)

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
                has_enough_calls(
                    call for call in history.writes[write_index:] if call.is_authorized
                )
                and has_enough_calls(history.table_reads[read_index:])
            ),
        )

    async def wait_for_sessions(self, sessions: set[str], *, must_be_fresh: bool = True) -> None:
        """Waits until each session reports a view: with `must_be_fresh`, a newly proposed one."""
        start_us, reads = get_time_us(), self.history.session_reads
        await wait_until(
            f"a view in sessions {sessions} with must_be_fresh={must_be_fresh}",
            lambda: sessions.issubset(
                read.session
                for read in takewhile(lambda read: read.end_us > start_us, reversed(reads))
                if not must_be_fresh or HEADER.unpack_from(read.certificate)[4] > start_us
            ),
        )

    async def wait_for_delivery(self) -> None:
        """Waits until a new write has been confirmed for both relays."""

        async def is_delivered() -> bool:
            item = await self._write_sessions.record_delivery(region=0)
            return bool(item and item.is_confirmed and item.relay_count >= len(RELAY_NODES))

        await wait_until("a write to be delivered to both relays", is_delivered)

    async def wait_for_ordered_writes(self) -> None:
        """Waits until each interface has completed a new write of the sequential writer."""
        writes, index = self.history.ordered_writes, len(self.history.ordered_writes) + 1
        await wait_until(
            "a sequential write through each interface",
            lambda: len({write.session for write in writes[index:] if write.height}) == 3,
        )

    async def wait_until_ready(self, nodes: list[int], *, is_write_ready: bool = True) -> None:
        """Waits for a new sample of each node that is ready for reads, and has `is_write_ready`."""
        samples, index = self.history.node_samples, len(self.history.node_samples) + 1
        await wait_until(
            f"nodes {nodes} to be ready for reads, with {is_write_ready=}",
            lambda: {
                sample.node
                for sample in samples[index:]
                if sample.is_read_ready and sample.is_write_ready == is_write_ready
            }.issuperset(nodes),
        )

    async def _fetch_statuses(self) -> Sequence[NodeStatus]:
        return [
            await self.workload.connections[node].get_status(GetStatusRequest())
            for node in self._list_honest_nodes()
        ]

    async def wait_until_voting(self) -> None:
        async def are_all_nodes_voting() -> bool:
            try:
                return await self.deployment.are_all_nodes_running() and all(
                    status.state == NodeStatus.STATE_VOTING
                    and status.height[:1] == [self.deployment.cluster.epoch]
                    for status in await self._fetch_statuses()
                )
            except CALL_ERRORS:
                return False

        await wait_until("all honest nodes to vote", are_all_nodes_voting)

    @asynccontextmanager
    async def _record_healthy_period(self, cut_regions: Sequence[int] = ()) -> AsyncIterator[None]:
        regions = [region for region in ALL_REGIONS if region not in cut_regions]
        period = HealthyPeriod(name=self._last_event, regions=regions)
        yield
        await asyncio.sleep((period.start_us + MIN_HEALTHY_PERIOD_US - get_time_us()) / 1e6)
        period.end_us = get_time_us()
        self.history.healthy_periods.append(period)

    async def wait_for_recovery(self) -> None:
        """Call this as soon as a quorum of honest voting nodes is connected."""
        async with self._record_healthy_period():
            await self.wait_until_voting()
            await asyncio.gather(
                self.wait_for_calls(self._list_honest_nodes()), self.wait_for_delivery()
            )
            await self.wait_for_sessions(FOLLOWER_SESSIONS)
            await self.workload.probe_next_epoch(self._list_honest_nodes())

    async def select_nodes(self, node_count: int | None = None, first_offset: int = 0) -> list[int]:
        """Returns the proposer and nodes in the regions of the following terms; by default f."""
        proposer = max(await self._fetch_statuses(), key=lambda status: status.term).proposer
        offsets = range(node_count or self._max_faulty_count)
        return [(proposer + first_offset + offset) % NODE_COUNT for offset in offsets]

    async def _partition_proposer_regions(self, region_count: int, *options: str) -> list[int]:
        regions = [node % REGION_COUNT for node in await self.select_nodes(region_count)]
        await self.run_command("partition", ",".join(map(str, regions)), *options)
        return regions

    async def _restart_with_empty_disks(self, killed_nodes: list[int]) -> None:
        self.history.disk_losses.append(Fault(nodes=killed_nodes))
        await self.run_command("restart", *killed_nodes, "--disk", "empty")

    async def _restart_with_old_disks(self, killed_nodes: list[int]) -> None:
        self.history.disk_rollbacks.append(Fault(nodes=killed_nodes))
        await self.run_command("restart", *killed_nodes, "--disk", "old")

    async def _restart_relay(self, *options: object, must_be_fresh: bool = False) -> None:
        """Also kills and restarts the archiver."""
        relay = self.deployment.relays[0]
        await asyncio.gather(relay.restart(*options), self._archiver.restart())
        await self.wait_for_sessions({relay.name}, must_be_fresh=must_be_fresh)

    @asynccontextmanager
    async def _record_isolation(
        self, nodes: list[int], min_duration_s: int = 0
    ) -> AsyncIterator[None]:
        isolation = Fault(nodes=nodes)
        self.history.isolations.append(isolation)
        yield
        await asyncio.gather(
            self._sessions.probe_region(nodes[0] % REGION_COUNT),
            self.wait_for_calls(nodes, must_succeed=False),
            self._write_sessions.read_fresh_route(region=nodes[0] % REGION_COUNT),
            asyncio.sleep(max(min_duration_s, MIN_CUT_DURATION_S)),
        )
        isolation.end_us = get_time_us()

    async def stop_proposers(self, stop_command: str, start_command: str) -> None:
        nodes = await self.select_nodes()
        await self.run_command(stop_command, *nodes)
        async with self._record_healthy_period():
            await self.wait_for_calls(self._list_honest_nodes(nodes))
            await self.wait_for_sessions(FOLLOWER_SESSIONS)
        await self.run_command(start_command, *nodes)
        await self.wait_for_recovery()

    async def isolate_proposers(self) -> None:
        """Also moves a relay and the command line from a current node to a stale one."""
        regions = await self._partition_proposer_regions(2)
        stale_nodes = list_region_nodes(regions)
        current_nodes = self._list_honest_nodes(stale_nodes)
        async with self._record_healthy_period(regions), self._record_isolation(stale_nodes):
            await self._restart_relay("--node", current_nodes[0], must_be_fresh=True)
            await self._restart_relay("--node", stale_nodes[0])
            await self.wait_for_calls(current_nodes)
            await self._sessions.read_current_then_stale(current_nodes[0], stale_nodes[0])
        await self._restart_relay()
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def isolate_regions(self, regions: list[int]) -> None:
        nodes = list_region_nodes(regions)
        await self.wait_until_ready(nodes)
        await self.run_command("partition", ",".join(map(str, regions)))
        async with self._record_healthy_period(regions), self._record_isolation(nodes, 5):
            await self.wait_until_ready(nodes, is_write_ready=False)
        await self.run_command("heal")
        await self.wait_for_recovery()
        await self.wait_until_ready(nodes)

    async def probe_foreign_directories(self) -> None:
        await asyncio.gather(self.run_command("kill", 0), self.deployment.relays[0].stop())
        await probe_foreign_directories(self.deployment, 0)
        await asyncio.gather(self.run_command("restart", 0), self._restart_relay())
        await self.wait_for_recovery()

    async def split_without_quorum(self, min_duration_s: int = 0) -> None:
        """Of 8 nodes, the larger side has 2f + 1 = 5, which is one less than the quorum."""
        await self._partition_proposer_regions(5)
        async with self._record_isolation(self._list_honest_nodes(), min_duration_s):
            await self._restart_relay()
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def cut_off_relay(self) -> None:
        """The first relay, which the second follows, is paused and then loses its region."""
        relay = self.deployment.relays[0]

        async def is_certified() -> bool:
            return bool(await self._write_sessions.record_delivery(relay.region + 1))

        async def has_witnesses() -> bool:
            nodes = self._list_honest_nodes(list_region_nodes([relay.region]))
            calls = [
                self.workload.connections[node].list_relays(ListRelaysRequest()) for node in nodes
            ]
            replies = await asyncio.gather(*calls)
            return sum(relay.name.encode() in reply.reports for reply in replies) >= 2

        # Its witnesses may have restarted, after which only a new subscription informs them soon.
        await self._restart_relay(must_be_fresh=True)
        await wait_until(f"two nodes of other regions to list {relay.name}", has_witnesses)
        await self.wait_for_delivery()
        self.log_event("pause", relay.name)
        relay.set_paused(True)
        outage = Fault(nodes=[relay.node])
        self.history.relay_outages.append(outage)
        await wait_until("a write beside a paused relay", is_certified)
        await self.run_command("partition", relay.region)
        await wait_until("a write beside a cut-off relay", is_certified)
        await self.wait_for_sessions({"relay-1"})
        outage.end_us = get_time_us()
        relay.set_paused(False)
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def replace_relay_disks(self) -> None:
        """The first relay gets an old disk and then an empty one, while the second follows it."""
        relay = self.deployment.relays[0]
        copy = relay.data_directory.with_suffix(".old")
        await relay.stop()
        shutil.copytree(relay.data_directory, copy)
        await self._restart_relay(must_be_fresh=True)
        for name, faults in (
            ("old", self.history.disk_rollbacks),
            ("empty", self.history.disk_losses),
        ):
            await self.wait_for_delivery()
            self.log_event("restart", relay.name, "--disk", name)
            await relay.stop()
            faults.append(Fault(nodes=[relay.node]))
            shutil.rmtree(relay.data_directory)
            if name == "old":
                copy.rename(relay.data_directory)
            await self._restart_relay(must_be_fresh=True)
        await self.wait_for_recovery()

    async def degrade_links(self) -> None:
        await self.run_command("set-link", "all", "--loss-percent", 2)
        regions = await self._partition_proposer_regions(1, "--one-way")
        await self.wait_for_calls(self._list_honest_nodes(list_region_nodes(regions)))
        await self.run_command("set-link", "all")
        await self.run_command("heal")
        await self.wait_for_recovery()

    async def roll_back_disks(
        self, nodes: list[int], other_killed_nodes: Sequence[int] = ()
    ) -> None:
        await self.run_command("save-disk", *nodes)
        await self.wait_for_calls(ALL_NODES)
        await self.run_command("kill", *nodes, *other_killed_nodes)
        await self._restart_with_old_disks(nodes)

    async def roll_back_all_disks(self) -> None:
        """The copies are of one instant. A later one would show other nodes that theirs is old."""
        for command in ("pause", "save-disk", "resume"):
            await self.run_command(command, *ALL_NODES)
        await self.wait_for_calls(ALL_NODES)
        await self.run_command("kill", *ALL_NODES)
        await self._restart_with_old_disks(ALL_NODES)

    async def roll_back_proposer_disks(self) -> None:
        await self.roll_back_disks(await self.select_nodes())
        await self.wait_for_recovery()

    async def erase_proposer_disks(self) -> None:
        """The last node's disk is corrupt instead of empty."""
        *nodes, corrupt_node = await self.select_nodes()
        await self.run_command("kill", *nodes, corrupt_node)
        self.deployment.truncate_snapshot(corrupt_node)
        self.history.disk_losses.append(Fault(nodes=[corrupt_node]))
        await self.run_command("restart", corrupt_node)
        await self._restart_with_empty_disks(nodes)
        await self.wait_for_recovery()

    async def erase_disk_without_quorum(self) -> None:
        """Exactly q nodes run, so a certificate needs the vote of the one with an empty disk."""
        nodes = await self.select_nodes(NODE_COUNT - self.deployment.cluster.quorum + 1)
        await self.run_command("kill", *nodes)
        async with self._record_isolation(self._list_honest_nodes(nodes)):
            await self._restart_with_empty_disks(nodes[:1])
        await self.run_command("restart", *nodes[1:])
        await self.wait_until_voting()
        await self.wait_for_recovery()

    async def kill_all_nodes(self) -> None:
        """f nodes also lose their disks. Of 8 nodes, that leaves exactly a quorum."""
        nodes = await self.select_nodes()
        await self.run_command("kill", *ALL_NODES)
        await self._restart_relay()
        await self._restart_with_empty_disks(nodes)
        await self.run_command("restart", *self._list_honest_nodes(nodes))
        await self.wait_until_voting()
        await self.wait_for_recovery()

    async def kill_all_nodes_and_roll_back_disk(self) -> None:
        """f nodes come back with an old or an empty disk."""
        old_node, *empty_nodes = await self.select_nodes()
        await self.roll_back_disks([old_node], self._list_honest_nodes([old_node]))
        await self._restart_relay()
        await self._restart_with_empty_disks(empty_nodes)
        await self.run_command("restart", *self._list_honest_nodes([old_node, *empty_nodes]))
        await self.wait_until_voting()
        await self.wait_for_recovery()

    async def inject_random_faults(self) -> None:
        """Faults overlap, exceed f, and interrupt the recovery from earlier ones."""
        generator, nodes = random.Random(SEED), self._list_honest_nodes()
        erasable_nodes = generator.sample(nodes, self._max_faulty_count - len(self._attackers))
        # The command that ends each stopped node's fault.
        start_commands: dict[int, str] = {}
        for _ in range(RANDOM_FAULT_COUNT):
            node = generator.choice(nodes)
            if len(start_commands) > generator.randint(0, self._max_faulty_count + 1):
                node = generator.choice(list(start_commands))
            action = generator.choice(["kill", "pause", "restart", "partition", "heal", "relay"])
            if node in start_commands:
                await self.run_command(start_commands.pop(node), node)
            elif action in ("kill", "pause"):
                await self.run_command(action, node)
                start_commands[node] = "restart" if action == "kill" else "resume"
            elif action == "restart" and erasable_nodes:
                node = generator.choice(erasable_nodes)
                if start_commands.pop(node, None) != "restart":
                    await self.run_command("kill", node)
                await self._restart_with_empty_disks([node])
            elif action == "restart":
                await self.run_command(action, node)
            elif action == "partition":
                regions = generator.sample(ALL_REGIONS, generator.randint(1, 3))
                options = generator.choice([[], ["--one-way"]])
                await self.run_command("heal")
                await self.run_command(action, ",".join(map(str, regions)), *options)
            elif action == "heal":
                await self.run_command(action)
            else:
                await self._restart_relay()
            await asyncio.sleep(generator.random())
        await self.run_command("heal")
        for node, command in start_commands.items():
            await self.run_command(command, node)
        await self.wait_until_voting()
        await self.wait_for_recovery()

    async def start_origins(self) -> None:
        await self.change_epoch(collects_tombstones=False, edit_plan=add_origins)
        origins = OriginWorkload(self.deployment, self.workload)
        self.start_clients(origins.build_clients())
        await origins.write_inactive_candidates()
        await origins.let_lease_expire()
        # The checker judges a selection only between two proofs of the same candidates.
        await origins.wait_for_candidate_proofs()
        await self.wait_for_sessions({"selecting-python"})
        await origins.wait_for_candidate_proofs()
        self.start_clients(origins.build_random_writers())
        await self.wait_for_sessions({"selecting-watch", "selecting-python"})

    async def change_epoch(
        self,
        *,
        collects_tombstones: bool,
        edit_plan: Callable[[dict[str, Any]], None] = lambda _: None,
    ) -> None:
        """Revokes an operator and a credential, while f nodes are Byzantine or down."""
        deployment, name = self.deployment, f"epoch-{self.deployment.cluster.epoch}"
        revoked_path, fingerprint = await deployment.issue_credential(name)
        foreign_path, _ = await deployment.issue_credential(f"foreign-{name}", is_foreign=True)
        honest_nodes = self._list_honest_nodes()

        async def is_credential_accepted() -> bool:
            calls = await self.workload.probe_credential(revoked_path, honest_nodes[0])
            return all(call.status == "OK" for call in calls)

        await wait_until("the credential to work before its revocation", is_credential_accepted)
        killed_nodes = [] if self._attackers else await self.select_nodes()
        if killed_nodes:
            await self.run_command("kill", *killed_nodes)
        self.log_event("change-epoch", f"{collects_tombstones=}")
        await deployment.change_epoch(
            fingerprint, collects_tombstones=collects_tombstones, edit_plan=edit_plan
        )
        await self.wait_for_calls(self._list_honest_nodes(killed_nodes))
        if killed_nodes:
            await self.run_command("restart", *killed_nodes[1:])
            await self._restart_with_empty_disks(killed_nodes[:1])
        await self.wait_for_recovery()
        probes = [
            self.workload.probe_credential(path, node)
            for path in (revoked_path, foreign_path)
            for node in honest_nodes
        ]
        for calls in await asyncio.gather(*probes):
            self.history.unauthenticated_calls += calls

    async def prepare_attacks(self) -> None:
        await self.deployment.relaunch_as_faulty_nodes()
        await self.wait_until_voting()
        await self.wait_for_calls(ALL_NODES)

    async def start_attack(self, behavior: str, attackers: Sequence[int] = ()) -> None:
        nodes = self._attackers = list(attackers) or await self.select_nodes()
        self.log_event(behavior, *nodes)
        self.history.attacks.append(Fault(nodes=nodes))
        self.deployment.start_attack(nodes, behavior)
        async with self._record_healthy_period():
            await wait_until(
                f"nodes {nodes} to show behavior {behavior}",
                lambda: self.deployment.count_attack_actions(nodes) > 0,
            )
            for _ in range(2):
                await self.wait_for_calls(self._list_honest_nodes())
            await self.wait_for_sessions(FOLLOWER_SESSIONS)

    async def reinstall_attackers(self) -> None:
        nodes, self._attackers = self._attackers, []
        await self.run_command("kill", *nodes)
        self.history.attacks[-1].end_us = get_time_us()
        self.deployment.remove_attack_files(nodes)
        await self._restart_with_empty_disks(nodes)
        await self.wait_for_recovery()


@asynccontextmanager
async def start_scenario(directory: Path, operator_count: int) -> AsyncIterator[Scenario]:
    """Runs a deployment under load. Its history is final once the context exits."""
    deployment = Deployment(directory)
    archiver = Archiver(deployment)
    try:
        await deployment.start(operator_count=operator_count)
        await asyncio.gather(deployment.start_relays(), archiver.restart())
        async with asyncio.TaskGroup() as task_group:
            scenario = Scenario(deployment, archiver, task_group)
            await scenario.wait_for_recovery()
            yield scenario
            await scenario.stop_clients()
    except ExceptionGroup:
        print(await run_curlew("status", "--config", deployment.config_path))
        raise
    finally:
        await archiver.stop()
        await deployment.stop()
