"""Submits writes on a fixed schedule, so that an outage delays as many as it should.

It runs as its own process, so that the other clients' processor time adds no latency. Its arguments
are one client configuration per region. It prints one line per write.
"""

import asyncio
import itertools
import json
import sys
from contextlib import suppress
from dataclasses import asdict, replace
from ipaddress import IPv4Network

from audit.history import TimedWrite, get_time_us
from audit.settings import CHECKS_LATENCY
from audit.workload import TIMED_PREFIXES, TIMED_ROUTE
from curlew import Client, ClientConfig, RequestError, Route

ROUTE = Route(TIMED_ROUTE.next_hops)
INTERVAL_US = 50_000 if CHECKS_LATENCY else 500_000
RETRY_INTERVAL_S = 0.05
# Bounds the writes that are in flight during an outage.
WRITE_TIMEOUT_S = 3


async def submit_write(client: Client, write: TimedWrite, prefix: IPv4Network) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(WRITE_TIMEOUT_S):
            while True:
                with suppress(RequestError):
                    await client.submit_changes({prefix: ROUTE})
                    break
                await asyncio.sleep(RETRY_INTERVAL_S)
    print(json.dumps(asdict(replace(write, end_us=get_time_us()))), flush=True)


async def run_writer(*config_paths: str) -> None:
    clients = [Client(ClientConfig.load(path)) for path in config_paths]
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
