"""Submits writes on a fixed schedule, so that an outage delays as many as it should.

It runs as its own process, so that the other clients' processor time adds no latency. Its arguments
are the cluster file and one client configuration per region. It prints one line per write.
"""

import asyncio
import itertools
import json
import sys
from contextlib import suppress
from dataclasses import asdict, replace
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path

from audit.history import TimedWrite, get_time_us
from audit.settings import CHECKS_LATENCY
from curlew import Client, ClientConfig, RequestError, Route
from curlew.cluster import Cluster
from curlew.request import Update

# The writes use these in turn, so that no concurrent write supersedes another.
TIMED_PREFIXES = list(IPv4Network("100.64.0.0/25").subnets(new_prefix=32))
TIMED_ROUTE = Route((IPv4Address("192.0.2.1"),))
INTERVAL_US = 50_000 if CHECKS_LATENCY else 500_000
RETRY_INTERVAL_S = 0.05
# Bounds the writes that are in flight during an outage.
WRITE_TIMEOUT_S = 3


async def submit_write(client: Client, write: TimedWrite, prefix: IPv4Network) -> None:
    config = client.config
    assert config.operator_key
    request = config.operator_key.sign_request(
        config.cluster, [Update(prefix, write.start_us, TIMED_ROUTE)]
    )
    with suppress(TimeoutError):
        async with asyncio.timeout(WRITE_TIMEOUT_S):
            while True:
                with suppress(RequestError):
                    await client.submit_request(request)
                    break
                await asyncio.sleep(RETRY_INTERVAL_S)
    print(json.dumps(asdict(replace(write, end_us=get_time_us()))), flush=True)


async def run_writer(cluster_path: str, *config_paths: str) -> None:
    cluster = Cluster.load(Path(cluster_path))
    clients = [Client(replace(ClientConfig.load(path), cluster=cluster)) for path in config_paths]
    async with asyncio.TaskGroup() as task_group:
        for index, start_us in enumerate(itertools.count(get_time_us(), INTERVAL_US)):
            if start_us > get_time_us():
                await asyncio.sleep((start_us - get_time_us()) / 1e6)
            region, prefix = index % len(clients), TIMED_PREFIXES[index % len(TIMED_PREFIXES)]
            write = TimedWrite(
                start_us=start_us, region=region, lateness_us=get_time_us() - start_us
            )
            task_group.create_task(submit_write(clients[region], write, prefix))


if __name__ == "__main__":
    asyncio.run(run_writer(*sys.argv[1:]))
