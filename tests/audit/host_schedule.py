"""Steps of the fault schedule that cut the power, or shift the clocks."""

import asyncio
import random

from audit.host import Host
from audit.scenario import FOLLOWER_SESSIONS, Scenario
from audit.settings import ALL_NODES, BINARY_DIRECTORY, SEED

HOUR_S = 3600
# Clocks within 500 ms of each other are no fault.
MAX_SKEW_S = 0.2


class HostSchedule:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._deployment = deployment = scenario.deployment
        self._random = random.Random(SEED)
        directory, self._relay = deployment.directory / "hosts", deployment.relays[0]
        self._hosts = [
            Host(directory / str(node), deployment.get_data_directory(node)) for node in ALL_NODES
        ]
        self._relay_host = Host(directory / "relay", self._relay.data_directory)
        self._client_host = Host(directory / "client")
        self.changed_file_count = 0

    async def move_to_hosts(self) -> None:
        """Restarts every node, the first relay and the sequential `route add` on a `Host`."""
        await asyncio.gather(self._scenario.run_command("kill", *ALL_NODES), self._relay.stop())
        for host in (*self._hosts, self._relay_host):
            host.sync_disk()
        for node, host in enumerate(self._hosts):
            self._deployment.relaunch_node(
                node, *host.launch_prefix, BINARY_DIRECTORY / "curlew", "node"
            )
        self._relay.launch_prefix = self._relay_host.launch_prefix
        self._deployment.ordered_launch_prefix = self._client_host.launch_prefix
        await self._relay.restart()
        await self._scenario.wait_until_voting()
        await self._scenario.wait_for_recovery()

    async def cut_power(self, nodes: list[int]) -> None:
        """The first relay loses its power too."""
        await asyncio.gather(self._scenario.run_command("kill", *nodes), self._relay.stop())
        hosts = [self._relay_host, *(self._hosts[node] for node in nodes)]
        file_count = sum(host.drop_unsynced_writes() for host in hosts)
        self._scenario.log_event("power loss changed", file_count, "files")
        self.changed_file_count += file_count
        # The relay starts first, so that it can have only its own disk.
        await self._relay.restart()
        await self._scenario.wait_for_sessions({self._relay.name}, must_be_fresh=False)
        await self._scenario.run_command("restart", *nodes)

    async def cut_power_repeatedly(self) -> None:
        """Also cuts it during the recovery from the previous power loss."""
        await self.cut_power(await self._scenario.select_nodes())
        await self._scenario.wait_for_recovery()
        for _ in range(2):
            await self.cut_power(ALL_NODES)
            await asyncio.sleep(self._random.uniform(0, 3))
            await self.cut_power(ALL_NODES)
            await self._scenario.wait_until_voting()
            await self._scenario.wait_for_recovery()

    async def cut_power_after_ignored_syncs(self) -> None:
        """Exceeds the fault bound. All disks stop at one instant, so that none looks old."""
        await self._scenario.run_command("pause", *ALL_NODES)
        for host in self._hosts:
            host.configure(ignores_syncs=True)
        await self._scenario.run_command("resume", *ALL_NODES)
        await self._scenario.wait_for_calls(ALL_NODES)
        await self.cut_power(ALL_NODES)
        await self._scenario.wait_until_voting()
        await self._scenario.wait_for_calls(ALL_NODES)

    def _set_clocks(self, offsets_s: dict[int, float]) -> None:
        self._scenario.log_event("clock offsets", offsets_s)
        for node, host in enumerate(self._hosts):
            host.configure(clock_offset_s=offsets_s.get(node, 0))

    async def step_proposer_clocks(self, offset_s: int, *, cuts_power: bool = False) -> None:
        """The clocks of f nodes step, in alternating directions, and then step back."""
        scenario = self._scenario
        nodes = await scenario.select_nodes()
        other_nodes = [node for node in ALL_NODES if node not in nodes]
        self._set_clocks({node: offset_s * (-1) ** index for index, node in enumerate(nodes)})
        self._client_host.configure(clock_offset_s=offset_s)
        if cuts_power:
            await self.cut_power(ALL_NODES)
        await scenario.wait_for_calls(other_nodes)
        await scenario.wait_for_sessions(FOLLOWER_SESSIONS)
        await scenario.wait_for_ordered_writes()
        self._set_clocks({})
        self._client_host.configure()
        await scenario.wait_until_voting()
        await scenario.wait_for_recovery()

    async def skew_all_clocks(self) -> None:
        self._set_clocks(
            {node: round(self._random.uniform(-1, 1) * MAX_SKEW_S, 3) for node in ALL_NODES}
        )
        await self._scenario.stop_proposers("kill", "restart")
        await self._scenario.wait_for_ordered_writes()
        self._set_clocks({})
