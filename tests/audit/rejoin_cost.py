"""Records the bytes that a node fetches when it rejoins a cluster without load."""

from contextlib import closing
from pathlib import Path

from audit.connection import CALL_ERRORS
from audit.deployment import Deployment
from audit.history import History
from audit.processes import retry_command, wait_until
from audit.rpc.monitor_pb2 import GetStatusRequest, NodeStatus
from audit.settings import ALL_NODES
from audit.slow_catch_up import ROUTE_COUNT, import_random_routes

CHANGED_ROUTE_COUNT = ROUTE_COUNT // 100
# A tenth of the table, whose random next hops cannot be compressed.
MAX_DIFFERENCE_BYTES = ROUTE_COUNT * 8 * 16 // 10


async def wait_for_catch_up_bytes(deployment: Deployment, route_count: int) -> int:
    """Returns the bytes that all nodes have sent, once each votes with `route_count` routes."""
    statuses: list[NodeStatus] = []

    async def are_all_nodes_current() -> bool:
        statuses.clear()
        for node in ALL_NODES:
            try:
                with closing(deployment.connect_node(node)) as connection:
                    statuses.append(await connection.get_status(GetStatusRequest()))
            except CALL_ERRORS:
                return False
        expected = (NodeStatus.STATE_VOTING, route_count)
        return all((status.state, status.route_count) == expected for status in statuses)

    await wait_until(f"{route_count} routes at each node", are_all_nodes_current)
    return sum(status.wide_area_catch_up_bytes for status in statuses)


async def record_rejoins(directory: Path) -> History:
    deployment, (node, *other_nodes) = Deployment(directory), reversed(ALL_NODES)
    try:
        await deployment.start()
        await import_random_routes(deployment)
        route_count = ROUTE_COUNT
        for index, name in enumerate(["retained changes", "restarted peers", "an empty disk"]):
            first_bytes = await wait_for_catch_up_bytes(deployment, route_count)
            await deployment.run_command("kill", node)
            rows = (f"10.{index}.{row}.0/24,192.0.2.1\n" for row in range(CHANGED_ROUTE_COUNT))
            (path := directory / "changes.csv").write_text("".join(rows))
            await retry_command("route", "import", path, "--config", deployment.config_path)
            route_count += CHANGED_ROUTE_COUNT
            if name == "restarted peers":
                # A restart retains the last second of changes, so the second one retains none.
                for _ in range(2):
                    await deployment.run_command("restart", *other_nodes)
                    await retry_command(
                        "route", "export", "--fresh", "--config", deployment.config_path
                    )
                first_bytes = 0
            disk = "empty" if name == "an empty disk" else "kept"
            await deployment.run_command("restart", node, "--disk", disk)
            byte_count = await wait_for_catch_up_bytes(deployment, route_count) - first_bytes
            print(f"{byte_count} bytes with {name}")
            is_small = 0 < byte_count <= MAX_DIFFERENCE_BYTES
            deployment.history.record_observation("rejoin_cost", name, disk == "kept", is_small)
    finally:
        await deployment.stop()
    return deployment.history
