"""Records what verifying clients report: the command line, edge relays and the Python client."""

import asyncio
import http.client
import itertools
import json
import random
import re
import sys
from collections.abc import Coroutine
from contextlib import closing, suppress
from dataclasses import asdict
from functools import cache, partial
from ipaddress import IPv4Network, ip_address, ip_network
from pathlib import Path
from typing import Any

from audit.deployment import Deployment, Relay
from audit.formats.certificate import HEADER, encode_json_certificate
from audit.formats.cluster import Cluster
from audit.formats.receipt import Receipt, parse_json_route
from audit.formats.table import Address, Prefix, Route, encode_key
from audit.history import (
    Call,
    Command,
    Routes,
    SessionRead,
    TimedWrite,
    Write,
    get_time_us,
)
from audit.processes import (
    TIMEOUT_S,
    kill_process,
    run_curlew,
    start_curlew,
    start_process,
    wait_until,
)
from audit.settings import ALL_NODES, ALL_REGIONS, NODE_COUNT, SEED
from audit.workload import (
    COMMAND_PREFIXES,
    CONTENDED_PREFIXES,
    COVERING_PREFIX,
    RETRY_INTERVAL_S,
    TIMED_PREFIXES,
    TIMED_ROUTE,
    Workload,
)
from curlew import Client, ClientConfig, RequestError

# Writes and reads alternate.
COMMAND_NAMES = ("add", "get", "import", "export", "withdraw", "lookup")
WATCHED_SCOPE = IPv4Network("172.16.0.0/20")
SESSION_INTERVAL_S = 0.4

Output = dict[str, Any]


@cache
def parse_key(prefix: str, origin_id: int = 0) -> bytes:
    return encode_key(ip_network(prefix), origin_id)


@cache
def parse_route(metric: int, *next_hops: str) -> Route | None:
    return Route(tuple(map(ip_address, next_hops)), metric) if next_hops else None


def parse_routes(*rows: Output) -> Routes:
    return {
        parse_key(row["prefix"]): parse_route(row["metric"], *row["next_hops"])
        for row in rows
        if row.get("prefix")
    }


def parse_export(rows: list[Output], cluster: Cluster) -> Routes:
    """An export has every candidate, with its `origin`."""
    origin_ids = {origin.name: origin_id for origin_id, origin in cluster.origins.items()}
    routes = Routes()
    for row in rows:
        origin_id = origin_ids.get(row.get("origin", ""), 0)
        is_extended = row.get("weights") or row.get("discard")
        routes[parse_key(row["prefix"], origin_id)] = (
            parse_json_route(row) if is_extended else parse_route(row["metric"], *row["next_hops"])
        )
    return routes


def expand_longest_match(prefix: Prefix, match: Routes) -> Routes:
    """A match for an address in `prefix` also claims that no longer prefix has a route."""
    if encode_key(prefix) in match:
        return match
    return {encode_key(prefix): None, encode_key(COVERING_PREFIX): None, **match}


def format_next_hops(route: Route, separator: str) -> str:
    return separator.join(map(str, route.next_hops))


def fetch_lookup(port: int, address: Address) -> Output:
    return fetch_json("127.0.0.1", port, f"/v1/lookup/{address}")


def fetch_json(host: str, port: int, path: str) -> Output:
    with closing(http.client.HTTPConnection(host, port, TIMEOUT_S)) as connection:
        try:
            connection.request("GET", path)
            return dict(json.load(connection.getresponse()))
        except (OSError, http.client.HTTPException) as error:
            return {"error": str(error)}


def classify_output(output: Output) -> str:
    """Returns the `Command.result` of a command's JSON output."""
    if "request expired" in (message := output.get("message", "")):
        if "reading its prefixes has failed" in message:
            return "unresolved_expiry"
        # A timeout quotes the refusal of fewer than f + 1 nodes, which may all be faulty.
        match = re.search(r"(\d+) nodes failed this way", message)
        is_confirmed = match and int(match[1]) > (NODE_COUNT - 1) // 3
        is_timeout = output["error"] == "unavailable"
        return "unconfirmed_expiry" if is_timeout and not is_confirmed else "expired"
    read_result = "found" if output.get("found", True) else "not_found"
    return str(output.get("error") or output.get("outcome") or read_result)


class Sessions:
    def __init__(self, deployment: Deployment, workload: Workload) -> None:
        self._deployment = deployment
        self._workload = workload
        self._history = deployment.history
        self._random = random.Random(SEED)
        self._reported_outcomes: list[tuple[Receipt, str]] = []

    def build_clients(self) -> list[Coroutine[None, None, None]]:
        return [
            *map(self._run_relay_session, self._deployment.relays),
            self._run_command_line_session(),
            self._run_watch_session(),
            self._run_python_client_session(),
            self._run_timed_writer(),
        ]

    def _record_output(self, session: str, start_us: int, output: Output, routes: Routes) -> None:
        if output.get("certificate"):
            read = SessionRead(
                start_us=start_us,
                end_us=get_time_us(),
                session=session,
                routes=routes,
                is_complete="routes" in output,
                certificate=encode_json_certificate(output["certificate"]),
                age_ms=output["age_ms"],
            )
            self._history.session_reads.append(read)

    def _prepare_write(self, name: str, path: Path) -> tuple[list[object], Routes]:
        """Returns the arguments and routes of a write whose input or receipt is `path`."""
        prefixes = COMMAND_PREFIXES[1:] if name == "import" else COMMAND_PREFIXES[:1]
        rows = [(prefix, self._workload.generate_route()) for prefix in prefixes]
        routes = {
            encode_key(prefix): None if name == "withdraw" else route for prefix, route in rows
        }
        self._history.command_routes.update(routes.items())
        if name == "import":
            lines = [
                f"{item},{format_next_hops(route, '|')},{route.metric}" for item, route in rows
            ]
            path.write_text("\n".join(lines))
            return [path], routes
        prefix, route = rows[0]
        options = ["--next-hop", format_next_hops(route, ","), "--metric", route.metric]
        return [prefix, "--receipt", path, *(options if name == "add" else [])], routes

    async def _run_command(
        self, session: str, name: str, *, region: int = 0, node: int | None = None
    ) -> bool:
        """Runs `curlew route` as the client `session`. Returns whether it got a view."""
        config_path = self._deployment.get_config_path(session, region)
        path = config_path.with_suffix(".csv" if name == "import" else ".receipt")
        prefix = self._random.choice(CONTENDED_PREFIXES)
        queries: dict[str, list[object]] = {"get": [prefix], "lookup": [prefix[1]], "export": []}
        arguments, routes = (
            (queries[name], {}) if name in queries else self._prepare_write(name, path)
        )
        arguments += ["--config", config_path, *([] if node is None else ["--node", node])]

        command = Command(name=name, node=region if node is None else node)
        command.exit_code, output = await run_curlew("route", name, *arguments)
        command.end_us = get_time_us()
        command.result = classify_output(output)
        self._history.commands.append(command)

        if name == "lookup":
            routes = expand_longest_match(prefix, parse_routes(output))
        elif name == "export":
            routes = parse_export(output.get("routes", []), self._deployment.cluster)
        elif name == "get":
            routes = parse_routes(output)
        elif command.result != "applied":
            routes = {}
        self._record_output(session, command.start_us, output, routes)
        if "--receipt" in arguments and "error" not in output:
            self._record_receipt(command, Receipt.load(path))
        return "certificate" in output

    def _record_receipt(self, command: Command, receipt: Receipt) -> None:
        write = Write(
            start_us=command.start_us,
            end_us=command.end_us,
            node=command.node,
            status="OK",
            certificate=receipt.certificate,
            proof=receipt.proof,
            records=receipt.request.build_records(),
        )
        self._history.session_receipts.append(write)
        self._reported_outcomes.append((receipt, command.result))

    def verify_receipts(self) -> None:
        """Call this at the end, when the cluster file of each receipt's epoch is known."""
        clusters = {cluster.epoch: cluster for cluster in self._history.clusters}
        for receipt, outcome in self._reported_outcomes:
            epoch = HEADER.unpack_from(receipt.certificate)[1]
            assert receipt.verify(clusters[epoch]) == [outcome]

    async def probe_region(self, region: int) -> None:
        """Writes and reads as a new client in `region`, with failover. The read must succeed."""
        run_command = partial(self._run_command, f"probe {get_time_us()}", region=region)
        await run_command("add")
        for name in ("lookup", "export"):
            await wait_until(f"{name} to succeed in region {region}", partial(run_command, name))

    async def read_current_then_stale(self, current_node: int, stale_node: int) -> None:
        """Follows each kind of command at `current_node` with one at `stale_node`."""

        async def run_session(first_name: str, second_name: str) -> None:
            run_command = partial(self._run_command, f"probe {first_name} {second_name}")
            await wait_until(
                f"{first_name} to succeed", partial(run_command, first_name, node=current_node)
            )
            await run_command(second_name, node=stale_node)

        pairs = {pair for name in COMMAND_NAMES for pair in ((name, "get"), ("get", name))}
        await asyncio.gather(*itertools.starmap(run_session, pairs))

    async def _run_command_line_session(self) -> None:
        """`--node` also selects stale and Byzantine nodes."""
        for name in itertools.cycle(COMMAND_NAMES):
            await self._run_command("command-line", name)
            read_name, node = (
                self._random.choice(COMMAND_NAMES[1::2]),
                self._random.choice(ALL_NODES),
            )
            await self._run_command("command-line", read_name, node=node)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _run_watch_session(self) -> None:
        """Applies the lines of `route watch`, and records the whole scope at each height."""
        keys = [encode_key(prefix) for prefix in WATCHED_SCOPE.subnets(new_prefix=24)]
        # The command exits if it cannot load its first view.
        while True:
            start_us, previous_line = get_time_us(), Output()
            routes: Routes = dict.fromkeys(keys)
            process = await start_curlew(
                *("route", "watch", WATCHED_SCOPE, "--initial", "--json"),
                *("--config", self._deployment.get_config_path("watch", 2)),
            )
            assert process.stdout
            try:
                async for text in process.stdout:
                    line = json.loads(text)
                    if line.get("height") != previous_line.get("height"):
                        self._record_output("watch", start_us, previous_line, dict(routes))
                    routes |= parse_routes(line)
                    previous_line = line
            finally:
                await kill_process(process)

    async def _run_relay_session(self, relay: Relay) -> None:
        while True:
            if relay.is_listening:
                prefix, call = self._random.choice(CONTENDED_PREFIXES), Call(node=relay.node)
                output = await asyncio.to_thread(fetch_lookup, relay.http_port, prefix[1])
                call.end_us = get_time_us()
                call.status = "OK" if output.get("certificate") else str(output)
                self._history.relay_lookups.append(call)
                routes = expand_longest_match(prefix, parse_routes(output))
                self._record_output(relay.name, call.start_us, output, routes)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _run_python_client_session(self) -> None:
        config = ClientConfig.load(self._deployment.config_path)
        async with Client(config) as client:
            while True:
                prefix, start_us = self._random.choice(CONTENDED_PREFIXES), get_time_us()
                with suppress(RequestError):
                    result = await client.lookup_address(prefix[1])
                    age_ms, match = result.certificate.get_age_ms(), result.value
                    route = Route(**asdict(match[1].route)) if match and match[1].route else None
                    routes = {encode_key(match[0]): route} if match else {}
                    read = SessionRead(
                        start_us=start_us,
                        end_us=get_time_us(),
                        session="python",
                        routes=expand_longest_match(prefix, routes),
                        certificate=result.certificate.data,
                        age_ms=age_ms,
                    )
                    self._history.session_reads.append(read)
                await asyncio.sleep(SESSION_INTERVAL_S)

    async def _run_timed_writer(self) -> None:
        self._history.command_routes |= {(encode_key(item), TIMED_ROUTE) for item in TIMED_PREFIXES}
        process = await start_process(
            *(sys.executable, "-m", "audit.timed_writer"),
            *(self._deployment.get_config_path("timed", region) for region in ALL_REGIONS),
            cwd=Path(__file__).parents[1],
        )
        assert process.stdout
        try:
            async for line in process.stdout:
                self._history.timed_writes.append(TimedWrite(**json.loads(line)))
        finally:
            await kill_process(process)
        raise AssertionError(f"the timed writer exited with code {process.returncode}")
