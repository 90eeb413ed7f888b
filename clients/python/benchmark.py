"""Measures the installed Python client on local testnets, and checks each answer."""

import argparse
import asyncio
import csv
import gc
import itertools
import json
import multiprocessing
import random
import subprocess
import tempfile
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import aclosing, contextmanager
from ipaddress import IPv4Network, IPv6Network, ip_address, ip_network
from multiprocessing.connection import Connection
from pathlib import Path
from statistics import median

from curlew import Client, ClientConfig, Route

Options = argparse.Namespace
Prefix = IPv4Network | IPv6Network
Routes = dict[Prefix, Route]
# A view's height, and the monotonic time of its arrival.
Arrival = tuple[tuple[int, ...], float]

# Writes and lookups use this many uniformly random prefixes of the table.
SAMPLE_SIZE = 200_000
TIMEOUT_S = 60


def report_value(name: str, value: float, unit: str) -> None:
    print(f"| {name} | {value:,.{1 if value < 100 else 0}f} {unit} |", flush=True)


def run_program(options: Options, name: str, *arguments: object) -> None:
    command = [options.binary_directory / name, *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def generate_workload(options: Options, directory: Path, duration_s: int) -> None:
    sizes = ("--prefixes", options.prefixes, "--rate", options.rate, "--duration-s", duration_s)
    arguments = ("--batch-size", options.batch_size, "--seed", random.randrange(10**6), *sizes)
    run_program(options, "curlew-harness", "generate", "--output-directory", directory, *arguments)


def sample_routes(path: Path) -> Routes:
    lines = path.read_text().splitlines()[1:]
    return {
        ip_network(prefix): Route(tuple(map(ip_address, next_hops.split("|"))), int(metric))
        for prefix, next_hops, metric in csv.reader(
            random.sample(lines, min(SAMPLE_SIZE, len(lines)))
        )
    }


@contextmanager
def start_testnet(options: Options, directory: Path) -> Iterator[ClientConfig]:
    command = ("curlew", "testnet", "--directory", directory / "net")
    sizes = ("--nodes", options.nodes, "--base-port", options.base_port)
    run_program(options, *command, "up", "--detach", *sizes)
    try:
        path = directory / "net/client.toml"
        run_program(options, "curlew", "route", "import", directory / "table.csv", "--config", path)
        yield ClientConfig.load(path)
    finally:
        run_program(options, *command, "down")


async def measure_rate(
    name: str, options: Options, task_count: int, run_operation: Callable[[], Awaitable[int]]
) -> None:
    """Each task repeats `run_operation`, which returns its number of items."""
    started_s, started_cpu_s = time.monotonic(), time.process_time()
    item_count = 0

    async def repeat_operation() -> None:
        nonlocal item_count
        while time.monotonic() < started_s + options.duration_s:
            count = await run_operation()
            item_count += count

    await asyncio.gather(*(repeat_operation() for _ in range(task_count)))
    cpu_us = 1e6 * (time.process_time() - started_cpu_s) / item_count
    rate = item_count / (time.monotonic() - started_s)
    report_value(f"{name}, {task_count:,} tasks", rate, f"per second, at {cpu_us:.0f} µs of CPU")


async def measure_latency(name: str, run_operation: Callable[[], Awaitable[int]]) -> None:
    durations_s = []
    for _ in range(9):
        started_s = time.monotonic()
        await run_operation()
        durations_s.append(time.monotonic() - started_s)
    report_value(f"{name}, alone", 1000 * median(durations_s), "ms at the median")


async def measure_lookups(options: Options, client: Client, routes: Routes) -> None:
    queries = itertools.cycle([(prefix, prefix.network_address) for prefix in routes])

    async def look_up_address() -> int:
        prefix, address = next(queries)
        match = (await client.lookup_address(address)).value
        assert match and address in match[0] and match[0].prefixlen >= prefix.prefixlen
        assert match[0].prefixlen > prefix.prefixlen or match[1].route == routes[prefix]
        return 1

    await measure_latency("`lookup_address`", look_up_address)
    await measure_rate("`lookup_address`", options, 256, look_up_address)


async def measure_first_view(options: Options, client: Client, routes: Routes) -> None:
    started_s = time.monotonic()
    async with aclosing(client.watch_table()) as updates:
        table = (await anext(updates)).table
    report_value("The first view of `watch_table`", time.monotonic() - started_s, "s")
    started_s = time.monotonic()
    assert sum(1 for _ in table.iter_routes()) == options.prefixes
    report_value("`iter_routes` of that view", time.monotonic() - started_s, "s")
    for prefix, route in routes.items():
        assert (entry := table.get_entry(prefix)) and entry.route == route


async def measure_writes(options: Options, client: Client, routes: Routes) -> None:
    # Each pass over the prefixes gives each another route.
    values = list(routes.values())
    changes = zip(itertools.cycle(routes), itertools.cycle([*values, values[0]]))
    expected = dict(routes)

    async def submit_changes(change_count: int) -> int:
        part = dict(itertools.islice(changes, change_count))
        expected.update(part)
        return len((await client.submit_changes(part)).outcomes)

    async def submit_change() -> int:
        prefix, expected[prefix] = change = next(changes)
        await client.submit_change(*change)
        return 1

    await measure_latency("`submit_change`", submit_change)
    await measure_rate("`submit_changes` of 10,000", options, 12, lambda: submit_changes(10_000))
    await measure_rate("`submit_changes` of 1,000", options, 100, lambda: submit_changes(1000))
    await measure_rate("`submit_change`", options, options.tasks, submit_change)
    prefixes = random.sample(list(expected), min(10_000, len(expected)))
    entries = (await client.get_entries(prefixes, fresh=True)).value
    assert [entry and entry.route for entry in entries] == [expected[item] for item in prefixes]


def measure_calls(options: Options, directory: Path) -> None:
    async def run_measurements(config: ClientConfig) -> None:
        async with Client(config, TIMEOUT_S) as client:
            for name, measure in CALL_MEASUREMENTS.items():
                if name in options.measurements:
                    await measure(options, client, routes)

    generate_workload(options, directory, 1)
    routes = sample_routes(directory / "table.csv")
    # The collector would otherwise traverse the benchmark's own inputs.
    gc.freeze()
    with start_testnet(options, directory) as config:
        asyncio.run(run_measurements(config))


def record_rust_arrivals(command: list[str], stop_s: float, sender: Connection) -> None:
    """Runs in its own process, so that the Python watch cannot delay its readings of the clock."""
    arrivals = list[Arrival]()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        for line in process.stdout or ():
            if (now_s := time.monotonic()) > stop_s:
                break
            arrivals.append((tuple(json.loads(line)["height"]), now_s))
        process.kill()
    sender.send(arrivals)


async def record_python_arrivals(
    path: Path, stop_s: float, keep_interval: int
) -> tuple[list[Arrival], int]:
    """Also counts the changes, and compares the last of each kept prefix with the last table."""
    arrivals, routes, change_count = list[Arrival](), dict[Prefix, Route | None](), 0
    async with Client(ClientConfig.load(path), TIMEOUT_S) as client:
        async for update in client.watch_table():
            arrivals.append((update.certificate.height, time.monotonic()))
            routes.update(
                change
                for change in update.changes.items()
                if hash(change[0].network_address) % keep_interval == 0
            )
            change_count += len(update.changes)
            if time.monotonic() > stop_s:
                break
    for prefix, route in routes.items():
        assert (entry := update.table.get_entry(prefix)) and entry.route == route
    return arrivals, change_count


@contextmanager
def record_collector_pauses() -> Iterator[list[float]]:
    """Yields the durations of the cycle collector's passes in seconds, as they occur."""
    durations_s = list[float]()

    def record_phase(phase: str, _: object) -> None:
        now_s = time.monotonic()
        durations_s.append(now_s if phase == "start" else now_s - durations_s.pop())

    gc.callbacks.append(record_phase)
    yield durations_s
    gc.callbacks.remove(record_phase)


def measure_watch(options: Options, directory: Path) -> None:
    """Compares with `curlew route watch` of the busiest prefix, which changes in most views."""
    duration_s = 3 * options.duration_s
    generate_workload(options, directory, duration_s + 10)
    with (directory / "trace.csv").open() as trace:
        counts = Counter(row["prefix"] for row in itertools.islice(csv.DictReader(trace), 20_000))
    path, (receiver, sender) = directory / "replay/client.toml", multiprocessing.Pipe(False)
    command = [options.binary_directory / "curlew-harness", "replay", directory, "--edge-relays", 1]
    command += ["--nodes", options.nodes, "--base-port", options.base_port]
    command += ["--report", directory / "report.json", "--testnet-directory", path.parent]
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as replay:
        assert replay.stderr and any("playing the trace" in line for line in replay.stderr)
        stop_s = time.monotonic() + duration_s
        command = [options.binary_directory / "curlew", "route", "watch", "--json"]
        command += [counts.most_common(1)[0][0], "--config", path]
        arguments = (list(map(str, command)), stop_s, sender)
        multiprocessing.Process(target=record_rust_arrivals, args=arguments).start()
        started_cpu_s = time.process_time()
        with record_collector_pauses() as pauses_s:
            recording = record_python_arrivals(path, stop_s + 1, options.keep_interval)
            arrivals, change_count = asyncio.run(recording)
        cpu_s, rust_arrivals = time.process_time() - started_cpu_s, receiver.recv()
        error_output = replay.communicate()[1]
    assert replay.returncode == 0, error_output

    lags_ms = []
    for height, arrived_s in rust_arrivals:
        if height > arrivals[0][0]:
            index = bisect_left(arrivals, (height,))
            # A view that the Python watch never reached counts with the time of its last one.
            lags_ms.append(1000 * (arrivals[min(index, len(arrivals) - 1)][1] - arrived_s))
    slowest_index = lags_ms.index(max(lags_ms))
    lags_ms.sort()
    watched_s = arrivals[-1][1] - arrivals[0][1]
    report_value("Changes of `watch_table`", change_count / watched_s, "per second")
    report_value("Its CPU, with the first view", cpu_s, f"s in {watched_s:.0f} s")
    for name, fraction in (("median", 0.5), ("p99", 0.99), ("maximum", 1)):
        lag_ms = lags_ms[round(fraction * (len(lags_ms) - 1))]
        report_value(f"Its lag behind Rust, {name} of {len(lags_ms)} views", lag_ms, "ms")
    report_value("Views before the slowest", slowest_index, "views")
    report_value("The cycle collector's longest pause", 1000 * max(pauses_s), "ms")


CALL_MEASUREMENTS = {
    "lookups": measure_lookups,
    "first-view": measure_first_view,
    "writes": measure_writes,
}


def parse_options() -> Options:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("measurements", nargs="+", choices=[*CALL_MEASUREMENTS, "watch"])
    for name, default, description in [
        ("--nodes", 4, "cluster size"),
        ("--prefixes", 2_000_000, "table size"),
        ("--rate", 20_000, "updates per second beside the watch"),
        ("--batch-size", 1, "those updates per request"),
        ("--keep-interval", 1, "the watch keeps and checks the routes of one prefix in this many"),
        ("--tasks", 20_000, "concurrent calls of submit_change"),
        ("--duration-s", 8, "length of each rate's measurement, and a third of the watch's"),
        ("--base-port", 19_000, "first of 1,000 loopback ports"),
    ]:
        parser.add_argument(name, type=int, default=default, help=description)
    parser.add_argument(
        "--binary-directory", type=Path, default="target/release", help="built programs"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    print("| Operation | Result |\n| --- | --- |")
    with tempfile.TemporaryDirectory() as directory:
        if CALL_MEASUREMENTS.keys() & options.measurements:
            measure_calls(options, Path(directory))
        if "watch" in options.measurements:
            measure_watch(options, Path(directory))


if __name__ == "__main__":
    main()
