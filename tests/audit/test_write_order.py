"""Overlaps random writes of one state directory, and compares the table with their sequence.

Each write starts once the previous one is issued, which is long before its result. Processes are
paused at random, so that earlier writes read, sign and arrive after later ones.
"""

import asyncio
import fcntl
import itertools
import json
import os
import random
import signal
import termios
import time
from contextlib import suppress
from ipaddress import ip_address, ip_network
from pathlib import Path

from audit.client_calls import retry_call
from audit.deployment import Deployment
from audit.processes import TIMEOUT_S, kill_process, run_curlew, start_curlew, wait_until
from audit.settings import SEED
from curlew import Client, ClientConfig, RequestError, Route

PREFIXES = list(ip_network("10.0.0.0/20").subnets(new_prefix=24))
BACKUP_NEXT_HOP = ip_address("192.0.2.1")
ROUND_COUNT = int(os.environ.get("CURLEW_WRITE_ROUND_COUNT", "4"))
MAX_PAUSE_S = 1.0
# Exit codes: certified as `applied` or `superseded`, and possibly undecided.
CERTIFIED_CODES, UNDECIDED_CODES = (0, 8), (4, 5)


def has_connection(process_id):
    """A command connects to a node only after its issue."""
    with suppress(OSError):
        directory = Path(f"/proc/{process_id}")
        targets = {os.readlink(path) for path in (directory / "fd").iterdir()}
        rows = (directory / "net/tcp").read_text().splitlines()[1:]
        return any(f"socket:[{row.split()[9]}]" in targets for row in rows)
    return False


def format_next_hops(route):
    return [str(next_hop) for next_hop in route.next_hops] if route else []


def describe_change(prefix, route):
    fields = {"prefix": str(prefix), "next_hops": format_next_hops(route)}
    return fields | ({"metric": route.metric} if route else {})


class Writers:
    """Each `issue_` method returns a function from a prefix and its route to the new route, and
    a coroutine that returns whether the write is certified."""

    def __init__(self, deployment, client, stream, stream_input, generator):
        self.deployment, self.client, self.stream = deployment, client, stream
        self.stream_input, self.generator = stream_input, generator
        self.options = ("--config", deployment.config_path)
        self.metrics = itertools.count(1)
        # No write after a drain has its next hop, so the drain commutes with them.
        self.next_hop = ip_address("198.18.0.1")
        self.stream_lock, self.rerun_lock = asyncio.Lock(), asyncio.Lock()
        self.derived_command_count = 0
        self.initial_routes = dict.fromkeys(PREFIXES)
        # An undecided write may also take effect in a later round.
        self.possible_routes = {prefix: {None} for prefix in PREFIXES}

    def draw_changes(self, count, route_probability=0.7):
        def draw_route():
            route = Route((self.next_hop, BACKUP_NEXT_HOP), next(self.metrics))
            return route if self.generator.random() < route_probability else None

        return {prefix: draw_route() for prefix in self.generator.sample(PREFIXES, count)}

    async def start_command(self, *arguments):
        process = await start_curlew("route", *arguments, *self.options)
        while process.returncode is None and not has_connection(process.pid):
            await asyncio.sleep(0.001)
        with suppress(ProcessLookupError):
            process.send_signal(signal.SIGSTOP)
        pause_s = max(0, self.generator.uniform(-MAX_PAUSE_S / 2, MAX_PAUSE_S))

        async def wait_for_exit():
            await asyncio.sleep(pause_s)
            with suppress(ProcessLookupError):
                process.send_signal(signal.SIGCONT)
            await process.communicate()
            assert process.returncode in (*CERTIFIED_CODES, *UNDECIDED_CODES), arguments
            return process.returncode

        return asyncio.create_task(wait_for_exit())

    async def issue_command(self, changes, *arguments):
        exit_code = await self.start_command(*arguments)

        async def wait_for_result():
            return await exit_code in CERTIFIED_CODES

        return changes.get, wait_for_result()

    async def issue_derived_command(self, *arguments):
        """Runs the command again for as long as it says so."""
        self.derived_command_count += 1
        exit_code = await self.start_command(*arguments)

        async def run_again():
            return (await run_curlew("route", *arguments, *self.options))[0] == 0

        async def wait_for_result():
            if await exit_code != 0:
                async with self.rerun_lock:
                    await wait_until(f"exit code 0 of {arguments}", run_again)
            self.derived_command_count -= 1
            return True

        return wait_for_result()

    async def issue_call(self, changes, call):
        async def wait_for_result():
            with suppress(RequestError):
                return bool(await call)
            return False

        task = asyncio.create_task(wait_for_result())
        await asyncio.sleep(0)
        return changes.get, asyncio.wait_for(task, TIMEOUT_S)

    def write_file(self, changes):
        path = self.deployment.directory / f"routes-{next(self.metrics)}.json"
        routes = list(itertools.starmap(describe_change, changes.items()))
        path.write_text(json.dumps({"routes": routes}))
        return path

    async def issue_single_command(self):
        changes = self.draw_changes(1)
        [(prefix, route)] = changes.items()
        if route is None:
            return await self.issue_command(changes, "withdraw", prefix)
        options = ("--next-hop", ",".join(format_next_hops(route)), "--metric", route.metric)
        return await self.issue_command(changes, "add", prefix, *options)

    async def issue_import(self):
        changes = self.draw_changes(8, route_probability=1)
        return await self.issue_command(changes, "import", self.write_file(changes))

    async def issue_replacement(self):
        changes = {
            prefix: route if route and route.next_hops[0] == self.next_hop else None
            for prefix, route in self.initial_routes.items()
        } | self.draw_changes(2)
        path = self.write_file({prefix: route for prefix, route in changes.items() if route})
        return await self.issue_command(changes, "import", path, "--replace", "--allow-empty")

    async def issue_drain(self):
        drained = self.next_hop
        self.next_hop += 1

        def drain_route(_, route):
            is_drained = route and drained in route.next_hops
            return Route((BACKUP_NEXT_HOP,), route.metric) if is_drained else route

        return drain_route, await self.issue_derived_command("drain", drained)

    async def issue_revert(self, since_s):
        # A drain's second run would be a later command, and drain the restored routes.
        await wait_until("the end of all drains", lambda: self.derived_command_count == 0)
        archive = self.deployment.directory / "archive"
        result = await self.issue_derived_command(
            "revert", "--archive", archive, "--since", since_s
        )
        return self.initial_routes.get, result

    async def issue_stream_lines(self):
        changes = self.draw_changes(4)
        text = "".join(f"{json.dumps(describe_change(*change))}\n" for change in changes.items())
        # The stream reads the blank line only after it has issued the others.
        for data in (text.encode(), b"\n"):
            os.write(self.stream_input, data)
            while any(fcntl.ioctl(self.stream_input, termios.FIONREAD, bytes(4))):
                await asyncio.sleep(0.001)

        async def wait_for_result():
            async with self.stream_lock:
                lines = [await self.stream.stdout.readline() for _ in changes]
            return all("outcome" in json.loads(line) for line in lines)

        return changes.get, wait_for_result()

    async def issue_python_change(self):
        changes = self.draw_changes(1)
        return await self.issue_call(
            changes, self.client.submit_change(*next(iter(changes.items())))
        )

    async def issue_python_changes(self):
        changes = self.draw_changes(4)
        return await self.issue_call(changes, self.client.submit_changes(changes))


async def run_round(writers, index):
    generator, deployment = writers.generator, writers.deployment
    methods = [
        *(writers.issue_single_command, writers.issue_import, writers.issue_stream_lines),
        *(writers.issue_python_change, writers.issue_python_changes),
        *(writers.issue_replacement, writers.issue_drain),
    ]
    methods += generator.choices(methods, k=3)
    generator.shuffle(methods)
    if index % 3 == 2:
        since_s = int(time.time()) + 1
        await asyncio.sleep(since_s - time.time())
        methods.append(lambda: writers.issue_revert(since_s))
    writes = []
    async with asyncio.timeout(2 * TIMEOUT_S), asyncio.TaskGroup() as tasks:
        if index % 6 == 3:
            tasks.create_task(deployment.change_epoch(f"{index:064}", collects_tombstones=False))
        for method in methods:
            change_route, result = await method()
            writes.append((method.__name__, change_route, tasks.create_task(result)))

    read = await retry_call(lambda: writers.client.get_entries(PREFIXES, fresh=True))
    routes = {}
    for prefix, entry in zip(PREFIXES, read.value, strict=True):
        expected = writers.possible_routes[prefix]
        steps = []
        for name, change_route, result in writes:
            changed = {change_route(prefix, route) for route in expected}
            expected = changed if result.result() else expected | changed
            steps.append((name, [route and route.metric for route in expected]))
        routes[prefix], writers.possible_routes[prefix] = entry and entry.route, expected
        assert routes[prefix] in expected, f"round {index}: {prefix} has {entry} after {steps}"
    writers.initial_routes = routes


async def run_rounds(deployment, generator):
    processes, pipe = [], os.pipe()
    try:
        await deployment.start()
        options = ("--config", deployment.config_path)
        async with Client(ClientConfig.load(deployment.config_path)) as client:
            await retry_call(lambda: client.get_entries(PREFIXES, fresh=True))
            archive = deployment.directory / "archive"
            processes.append(await start_curlew("archive", "--data-directory", archive, *options))
            assert (await processes[0].stdout.readline()).startswith(b"archiving")
            stream = await start_curlew("route", "stream", *options, stdin=pipe[0])
            processes.append(stream)
            writers = Writers(deployment, client, stream, pipe[1], generator)
            for index in range(ROUND_COUNT):
                await run_round(writers, index)
    finally:
        for process in processes:
            await kill_process(process)
        await deployment.stop()
        for descriptor in pipe:
            os.close(descriptor)


def test_table_follows_order_of_issue(tmp_path):
    asyncio.run(run_rounds(Deployment(tmp_path / "testnet"), random.Random(SEED)))
