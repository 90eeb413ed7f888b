"""A node with an old disk whose catch-up outlasts its read timeout, while certificates form."""

import asyncio
import random
from ipaddress import IPv6Address
from pathlib import Path

from audit.checker import CATCH_UP_TIMEOUT_US
from audit.deployment import Deployment
from audit.history import Fault, History, get_time_us
from audit.processes import run_curlew, wait_until
from audit.rpc.monitor_pb2 import GetStatusRequest
from audit.settings import ALL_NODES, NODE_COUNT, SEED
from audit.workload import Workload

# 1.3 MB of random next hops, which 7 such links carry in over 7 s.
ROUTE_COUNT = 10_000
LINK_MBIT_S = 0.2


async def import_random_routes(deployment: Deployment) -> None:
    generator, path = random.Random(SEED), deployment.directory / "routes.csv"
    rows = ["prefix,next_hop\n"]
    for index in range(ROUTE_COUNT):
        next_hops = (str(IPv6Address(1 << 125 | generator.getrandbits(124))) for _ in range(8))
        rows.append(f"2001:db9:{index:x}::/48,{'|'.join(next_hops)}\n")
    path.write_text("".join(rows))

    async def run_import() -> bool:
        exit_code, output = await run_curlew(
            "route", "import", path, "--config", deployment.config_path
        )
        assert exit_code in (0, 4, 5), output
        return exit_code == 0

    await wait_until("the import", run_import)


async def roll_back_disk(deployment: Deployment, workload: Workload) -> None:
    history = deployment.history

    async def wait_for_views(nodes: list[int]) -> None:
        index = len(history.table_reads)
        await wait_until(
            f"a view at nodes {nodes}",
            lambda: (
                {read.node for read in history.table_reads[index:] if read.status == "OK"}
                >= set(nodes)
            ),
        )

    await wait_for_views(ALL_NODES)
    status = await workload.connections[0].get_status(GetStatusRequest())
    node = (status.proposer + 1) % NODE_COUNT
    await deployment.run_command("save-disk", node)
    for _ in range(2):
        await wait_for_views(ALL_NODES)
    await deployment.run_command("kill", node)
    await import_random_routes(deployment)
    await deployment.run_command("set-link", "all", "--mbit-s", LINK_MBIT_S)
    history.disk_rollbacks.append(Fault(nodes=[node]))
    await deployment.run_command("restart", node, "--disk", "old")
    end_us = get_time_us() + 2 * CATCH_UP_TIMEOUT_US
    await wait_until(
        f"a read at node {node} after its timeout",
        lambda: any(read.node == node and read.start_us > end_us for read in history.table_reads),
    )
    await deployment.run_command("set-link", "all")
    await wait_for_views([node])


async def record_slow_catch_up(directory: Path) -> History:
    deployment = Deployment(directory)
    try:
        await deployment.start()
        workload = Workload(deployment)
        async with asyncio.TaskGroup() as task_group:
            tasks = [task_group.create_task(workload.run_table_reader(node)) for node in ALL_NODES]
            await roll_back_disk(deployment, workload)
            await workload.stop_clients(tasks)
    finally:
        await deployment.stop()
    return deployment.history
