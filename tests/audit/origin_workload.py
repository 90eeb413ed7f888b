"""Changes candidates, leases and drains, and records what each kind of reader selects."""

import asyncio
import itertools
import json
import random
from collections.abc import Coroutine, Mapping
from contextlib import aclosing, suppress
from dataclasses import asdict, replace
from ipaddress import ip_address, ip_network
from typing import Any

from audit.deployment import CANARY_LABELS, Deployment, Relay
from audit.formats.certificate import HEADER, encode_json_certificate
from audit.formats.control import Drain, Renewal
from audit.formats.encoding import VerificationError
from audit.formats.receipt import parse_json_route
from audit.formats.request import Request, Update
from audit.formats.selection import Selector
from audit.formats.table import Address, Prefix, Proof, Route
from audit.history import CandidateRead, ControlRead, Matches, SelectionRead, Write, get_time_us
from audit.processes import kill_process, run_curlew, start_curlew, wait_until
from audit.rpc.views_pb2 import GetEntriesRequest
from audit.sessions import SESSION_INTERVAL_S, Output, fetch_lookup
from audit.settings import ALL_NODES, ALL_REGIONS, SEED
from audit.workload import ORIGIN_PREFIXES, Workload
from curlew import Client, ClientConfig, RequestError

ADDRESSES = [prefix[-2] for prefix in ORIGIN_PREFIXES]
# No other route has these, so their drains leave the other readers' answers alone.
NEXT_HOPS = [ip_address(f"198.19.0.{index}") for index in range(1, 7)]
# By name: the fields that differ from a distance of 1 and no lease.
ORIGINS: dict[str, dict[str, Any]] = {
    "flapping": {"lease_s": 3},
    "command-line": {"distance": 2, "lease_s": 10},
    "python": {"distance": 2, "lease_s": 10},
    "canary": {"relay_selector": CANARY_LABELS},
    "foreign": {"operators": [1]},
}
ORIGIN_IDS = {name: origin_id for origin_id, name in enumerate(["default", *ORIGINS])}
# The region in which the client of this name renews the lease.
KEEPER_REGIONS = {"command-line": 6, "python": 1}
CHANGE_INTERVAL_S = 0.7
READ_INTERVAL_S = 0.1
# The origin `flapping` is renewed for this long, and then not for twice as long.
FLAP_INTERVAL_S = 3


def add_origins(plan: dict[str, Any]) -> None:
    defaults = {"distance": 1, "lease_s": 0, "operators": [0]}
    plan["origins"] = [
        {"id": ORIGIN_IDS[name], "name": name} | defaults | fields
        for name, fields in ORIGINS.items()
    ]
    plan["origins"][ORIGIN_IDS["python"] - 1]["region"] = plan["regions"][4]
    plan["max_origin_id"] = len(ORIGINS)
    plan["operators"][0]["may_drain_next_hops"] = True


def find_matches(routes: Mapping[Prefix, Route | None]) -> Matches:
    """Returns what a router with `routes` does."""
    items = [(prefix, route) for prefix in ORIGIN_PREFIXES if (route := routes.get(prefix))]
    items.sort(key=lambda item: -item[0].prefixlen)
    return {
        address: next((item for item in items if address in item[0]), None) for address in ADDRESSES
    }


def parse_match(address: Address, output: Output) -> Matches:
    route = parse_json_route(output) if output.get("prefix") else None
    return {address: (ip_network(output["prefix"]), route) if route else None}


class OriginWorkload:
    """Start its clients in an epoch that has `ORIGINS`."""

    def __init__(self, deployment: Deployment, workload: Workload) -> None:
        self._deployment = deployment
        self._workload = workload
        self._history = deployment.history
        self._history.origin_prefixes = ORIGIN_PREFIXES
        self._history.lease_keepers = {
            ORIGIN_IDS[name]: region for name, region in KEEPER_REGIONS.items()
        }
        self._random = random.Random(SEED)
        self._versions = itertools.count(1)
        self._lease_clock_ms = 0

    def build_clients(self) -> list[Coroutine[None, None, None]]:
        candidates = GetEntriesRequest(prefixes=map(str, ORIGIN_PREFIXES))
        controls = GetEntriesRequest(prove_controls=True)
        return [
            self._run_proof_reader(CandidateRead, candidates, READ_INTERVAL_S),
            self._run_proof_reader(ControlRead, controls, SESSION_INTERVAL_S),
            *map(self._run_relay_reader, self._deployment.relays),
            self._run_lookup_command(),
            self._run_watch_command(),
            self._run_renew_command(),
            self._run_python_client(),
        ]

    def build_random_writers(self) -> list[Coroutine[None, None, None]]:
        return [self._run_writer(), self._run_flapping_lease()]

    async def write_inactive_candidates(self) -> None:
        """Gives each prefix a usable, a stale and a drained candidate, as random writes may not."""
        version, sign_request = next(self._versions), self._deployment.sign_request
        updates = [Update(prefix, version, Route((NEXT_HOPS[0],))) for prefix in ORIGIN_PREFIXES]
        names = ("default", "flapping", "python")
        requests = [sign_request(updates, origin_id=ORIGIN_IDS[name]) for name in names]
        drain = Drain(ORIGIN_IDS["python"], version, is_drained=True)
        requests.append(sign_request([], control=drain))

        for request in requests:
            await self._workload.commit_request(request)

    async def let_lease_expire(self) -> None:
        """Renews `flapping` once, and returns when the lease clock has passed that lease."""
        await wait_until("a lease clock", lambda: self._lease_clock_ms > 0)
        end_ms = self._lease_clock_ms + 1000 * ORIGINS["flapping"]["lease_s"]
        await self._workload.commit_request(self._build_renewal("flapping"))
        await wait_until("the lease to expire", lambda: self._lease_clock_ms > end_ms)

    async def wait_for_candidate_proofs(self) -> None:
        """Waits until each node has proven the candidates in a view that was proposed after now."""
        start_us = get_time_us()
        await wait_until(
            "a new proof of the candidates from each node",
            lambda: {
                read.node
                for read in self._history.origin_reads
                if isinstance(read, CandidateRead)
                and read.status == "OK"
                and HEADER.unpack_from(read.certificate)[4] > start_us
            }.issuperset(ALL_NODES),
        )

    def _generate_route(self) -> Route | None:
        metric, count = self._random.randrange(2), self._random.randint(1, 3)
        weights = tuple(self._random.choices([1, 2], k=self._random.choice([0, 0, count])))
        forwarding = Route(tuple(self._random.sample(NEXT_HOPS, count)), metric, weights)
        discard = Route(metric=metric, discard=True)
        return self._random.choices([None, discard, forwarding], [8, 1, 6])[0]

    def _generate_change(self, origin_id: int) -> Request:
        """Sets all candidates of the origin, its drain, or the drain of a next hop."""
        version, sign_request = next(self._versions), self._deployment.sign_request
        drain = Drain(origin_id, version, is_drained=self._random.random() < 0.3)
        match self._random.choice(["candidates", "candidates", "origin", "next hop"]):
            case "origin" if origin_id:
                return sign_request([], control=drain)
            case "next hop" if origin_id != ORIGIN_IDS["foreign"]:
                target, other = self._random.sample(NEXT_HOPS, 2)
                replacement = self._random.choice([None, other]) if drain.is_drained else None
                return sign_request(
                    [], control=replace(drain, target=target, replacement=replacement)
                )
        updates = [Update(prefix, version, self._generate_route()) for prefix in ORIGIN_PREFIXES]
        return sign_request(updates, origin_id=origin_id)

    def _build_renewal(self, name: str) -> Request:
        renewal = Renewal(ORIGIN_IDS[name], self._lease_clock_ms)
        return self._deployment.sign_request([], control=renewal)

    def _submit_request(self, request: Request, name: str) -> Coroutine[None, None, Write]:
        node = self._random.choice(ALL_NODES)
        return self._workload.submit_request(node, request, is_authorized=name != "foreign")

    async def _run_writer(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            for name in itertools.cycle(ORIGIN_IDS):
                request = self._generate_change(ORIGIN_IDS[name])
                task_group.create_task(self._submit_request(request, name))
                if name == "foreign":
                    task_group.create_task(self._submit_request(self._build_renewal(name), name))
                await asyncio.sleep(CHANGE_INTERVAL_S)

    async def _run_flapping_lease(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            for second in itertools.count():
                if second // FLAP_INTERVAL_S % 3 == 0:
                    request = self._build_renewal("flapping")
                    task_group.create_task(self._submit_request(request, "flapping"))
                await asyncio.sleep(1)

    async def _record_proof(
        self, read: CandidateRead | ControlRead, message: GetEntriesRequest
    ) -> None:
        await self._workload.record_reply(
            read, self._workload.connections[read.node].get_entries(message)
        )
        self._history.origin_reads.append(read)
        is_attacker = any(read.node in fault.nodes for fault in self._history.attacks)
        if isinstance(read, ControlRead) and read.status == "OK" and not is_attacker:
            # The checker reports an invalid proof.
            with suppress(VerificationError):
                proof = Proof(read.proof, HEADER.unpack_from(read.certificate)[-1])
                clock_ms = Selector(
                    proof, self._deployment.cluster, "", {}
                ).compute_lease_clock_ms()
                self._lease_clock_ms = max(self._lease_clock_ms, clock_ms)

    async def _run_proof_reader(
        self,
        read_type: type[CandidateRead | ControlRead],
        message: GetEntriesRequest,
        interval_s: float,
    ) -> None:
        async with asyncio.TaskGroup() as task_group:
            for node in itertools.cycle(ALL_NODES):
                task_group.create_task(self._record_proof(read_type(node=node), message))
                await asyncio.sleep(interval_s)

    def _record_selection(
        self, session: str, region: int, labels: dict[str, str], **fields: Any
    ) -> None:
        read = SelectionRead(
            end_us=get_time_us(),
            session=session,
            routes={},
            region=self._deployment.cluster.nodes[region].region,
            labels=labels,
            **fields,
        )
        self._history.session_reads.append(read)

    def _record_output(
        self, session: str, region: int, labels: dict[str, str], output: Output, **fields: Any
    ) -> None:
        if output.get("certificate"):
            fields["certificate"] = encode_json_certificate(output["certificate"])
            self._record_selection(session, region, labels, age_ms=output["age_ms"], **fields)

    async def _run_relay_reader(self, relay: Relay) -> None:
        for address in itertools.cycle(ADDRESSES):
            if relay.is_listening:
                start_us = get_time_us()
                output = await asyncio.to_thread(fetch_lookup, relay.http_port, address)
                # The other reader of this relay checks the order of its heights.
                session, matches = (
                    f"selecting-{relay.name} {start_us}",
                    parse_match(address, output),
                )
                self._record_output(
                    session, relay.region, relay.labels, output, start_us=start_us, matches=matches
                )
            await asyncio.sleep(READ_INTERVAL_S)

    async def _run_lookup_command(self) -> None:
        """`--node` also selects stale and Byzantine nodes."""
        for address in itertools.cycle(ADDRESSES):
            region, start_us = self._random.choice(ALL_REGIONS), get_time_us()
            _, output = await run_curlew(
                *("route", "lookup", address, "--node", self._random.choice(ALL_NODES)),
                *("--config", self._deployment.get_config_path("selecting", region)),
            )
            session, matches = f"selecting-lookup {region}", parse_match(address, output)
            self._record_output(session, region, {}, output, start_us=start_us, matches=matches)
            await asyncio.sleep(SESSION_INTERVAL_S)

    async def _run_watch_command(self) -> None:
        """Applies the lines of `route watch`, and records their result at each height."""
        region, scope = 4, ORIGIN_PREFIXES[0]
        # The command exits if it cannot load its first view.
        while True:
            start_us, previous_line, routes = get_time_us(), Output(), dict[Prefix, Route | None]()
            process = await start_curlew(
                *("route", "watch", scope, "--initial", "--json"),
                *("--config", self._deployment.get_config_path("selecting-watch", region)),
            )
            assert process.stdout
            try:
                async for line in process.stdout:
                    output = json.loads(line)
                    if output.get("height") != previous_line.get("height"):
                        matches = {
                            address: match
                            for address, match in find_matches(routes).items()
                            if address in scope
                        }
                        self._record_output(
                            *("selecting-watch", region, {}, previous_line),
                            start_us=start_us,
                            matches=matches,
                        )
                    if "prefix" in output:
                        routes[ip_network(output["prefix"])] = parse_json_route(output)
                    previous_line = output
            finally:
                await kill_process(process)

    async def _run_renew_command(self) -> None:
        name = "command-line"
        config_path = self._deployment.get_config_path("renew", KEEPER_REGIONS[name])
        process = await start_curlew("origin", "renew", name, "--repeat", "--config", config_path)
        try:
            output, _ = await process.communicate()
        finally:
            await kill_process(process)
        raise AssertionError(f"origin renew exited with code {process.returncode}: {output!r}")

    async def _run_python_client(self) -> None:
        """Keeps a lease, and applies the `changes` of a watch."""
        region = KEEPER_REGIONS["python"]
        config = ClientConfig.load(self._deployment.get_config_path("selecting-python", region))
        async with Client(config, labels=CANARY_LABELS) as client, asyncio.TaskGroup() as tasks:
            tasks.create_task(client.keep_lease("python"))
            while True:
                with suppress(RequestError):
                    await self._record_watch(client, region)

    async def _record_watch(self, client: Client, region: int) -> None:
        routes = None
        async with aclosing(client.watch_table()) as updates:
            async for update in updates:
                routes = dict(update.table.iter_routes()) if routes is None else routes
                for prefix, route in update.changes.items():
                    routes.pop(prefix, None)
                    routes |= {prefix: route} if route else {}
                selected = {
                    prefix: Route(**asdict(routes[prefix]))
                    for prefix in ORIGIN_PREFIXES
                    if prefix in routes
                }
                self._record_selection(
                    *("selecting-python", region, CANARY_LABELS),
                    start_us=get_time_us(),
                    certificate=update.certificate.data,
                    age_ms=update.certificate.get_age_ms(),
                    matches=find_matches(selected),
                )
                await asyncio.sleep(READ_INTERVAL_S)
