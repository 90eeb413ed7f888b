"""Records each node's readiness checks and the size of its data directory."""

import asyncio
import http.client
import itertools
from contextlib import closing, suppress

from audit.deployment import Deployment
from audit.history import NodeSample, get_time_us
from audit.settings import ALL_NODES, NODE_COUNT

SAMPLE_INTERVAL_S = 1 / NODE_COUNT
# A paused node does not answer.
HTTP_TIMEOUT_S = 2


def fetch_readiness(port: int, name: str) -> bool:
    with closing(http.client.HTTPConnection("127.0.0.1", port, HTTP_TIMEOUT_S)) as connection:
        connection.request("GET", f"/ready/{name}")
        return connection.getresponse().status == http.HTTPStatus.OK


def record_sample(deployment: Deployment, node: int) -> None:
    start_us, port = get_time_us(), deployment.get_http_port(node)
    # The node may be down, or rename a file meanwhile.
    with suppress(OSError, http.client.HTTPException):
        paths = deployment.get_data_directory(node).iterdir()
        sample = NodeSample(
            start_us=start_us,
            node=node,
            disk_bytes=sum(path.stat().st_size for path in paths if path.suffix != ".damaged"),
            is_read_ready=fetch_readiness(port, "read"),
            is_write_ready=fetch_readiness(port, "write"),
            end_us=get_time_us(),
        )
        deployment.history.node_samples.append(sample)


async def run_sampler(deployment: Deployment) -> None:
    for node in itertools.cycle(ALL_NODES):
        await asyncio.to_thread(record_sample, deployment, node)
        await asyncio.sleep(SAMPLE_INTERVAL_S)
