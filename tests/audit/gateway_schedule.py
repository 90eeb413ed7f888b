"""Steps in which a router and another writer compete for prefixes through a BGP gateway."""

import asyncio
import json
import random
import tomllib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from ipaddress import IPv4Address, IPv4Network

import tomli_w

from audit import bgp_router
from audit.formats.certificate import HEADER
from audit.formats.request import Update
from audit.formats.table import Entry, Proof, Route, encode_key
from audit.history import get_time_us
from audit.processes import kill_process, start_curlew, wait_until
from audit.rpc.views_pb2 import GetEntriesRequest
from audit.scenario import Scenario
from audit.settings import ALL_NODES, SEED
from audit.workload import GATEWAY_PREFIXES

*PREFIXES, REFLECTED_PREFIX = GATEWAY_PREFIXES
GATEWAY_OPERATOR_ID = 1
GATEWAY_REGION = 5
BGP_PORT_OFFSET = 990
ROUTER_ROUTES, OTHER_ROUTES = (
    [Route((IPv4Address(next_hop),), metric) for metric in (1, 2, 3)]
    for next_hop in ("192.0.2.101", "192.0.2.102")
)

Routes = dict[IPv4Network, Route | None]


class GatewaySchedule:
    def __init__(self, scenario: Scenario, router: bgp_router.Router) -> None:
        self._scenario = scenario
        self._deployment = scenario.deployment
        self._router = router
        self._random = random.Random(SEED)
        self._gateway: asyncio.subprocess.Process | None = None
        # What the table must come to hold, by "Other writers" in docs/bgp.md.
        self._expected: Routes = dict.fromkeys(GATEWAY_PREFIXES)
        scenario.history.command_routes |= {
            (encode_key(prefix), route) for prefix in PREFIXES for route in (*ROUTER_ROUTES, None)
        }
        router.reflected_prefixes.add(REFLECTED_PREFIX)
        router.set_route(REFLECTED_PREFIX, ROUTER_ROUTES[0])

    async def stop_gateway(self) -> None:
        await kill_process(self._gateway)
        self._router.drop_connection()

    async def start_gateway(self) -> None:
        deployment, key_name = self._deployment, "keys/gateway.toml"
        lines = (deployment.directory / "keys/operators.jsonl").read_text().splitlines()
        (deployment.directory / key_name).write_text(json.loads(lines[GATEWAY_OPERATOR_ID]))
        path = deployment.get_config_path("gateway", GATEWAY_REGION)
        fields = tomllib.loads(path.read_text()) | {"operator_key_file": key_name}
        path.write_text(tomli_w.dumps(fields))
        with (deployment.directory / "gateway.log").open("a") as log:
            self._gateway = await start_curlew(
                *("bgp", "--config", path, "--import", "--export", "--router-id", "127.0.0.1"),
                *("--local-as", bgp_router.AS_NUMBER, "--peer-as", bgp_router.AS_NUMBER),
                *("--peer", f"{bgp_router.ADDRESS}:{deployment.base_port + BGP_PORT_OFFSET}"),
                stderr=log,
            )

    def _expect_route(self, prefix: IPv4Network, other_route: Route | None) -> None:
        route = self._router.routes.get(prefix)
        is_lower = route and (not other_route or route.metric < other_route.metric)
        self._expected[prefix] = route if is_lower else other_route

    def change_router_routes(self) -> None:
        for prefix in self._random.sample(PREFIXES, len(PREFIXES) // 2):
            self._router.set_route(prefix, self._random.choice([None, None, *ROUTER_ROUTES]))
            current = self._expected[prefix]
            self._expect_route(prefix, current if current in OTHER_ROUTES else None)

    async def change_other_routes(self) -> None:
        # A version that ends in 998 or 999 marks a gateway's route.
        version, updates = get_time_us() // 1000 * 1000, []
        for prefix in self._random.sample(PREFIXES, len(PREFIXES) // 2):
            route = self._random.choice([None, *OTHER_ROUTES])
            updates.append(Update(prefix, version, route))
            self._expect_route(prefix, route)
        await self._scenario.workload.commit_request(self._deployment.sign_request(updates))

    async def _read_entries(self) -> dict[IPv4Network, Entry | None]:
        message = GetEntriesRequest(prefixes=map(str, GATEWAY_PREFIXES))
        reply = await self._scenario.workload.connections[0].get_entries(message)
        proof = Proof(reply.proof, HEADER.unpack_from(reply.certificate)[-1])
        values = {prefix: proof.get_value(encode_key(prefix)) for prefix in GATEWAY_PREFIXES}
        return {prefix: Entry.decode(value) if value else None for prefix, value in values.items()}

    async def _read_routes(self) -> Routes:
        entries = await self._read_entries()
        return {prefix: entry.route if entry else None for prefix, entry in entries.items()}

    def _has_expected_exports(self) -> bool:
        return all(
            self._router.received_routes.get(prefix) == (route if route in OTHER_ROUTES else None)
            for prefix, route in self._expected.items()
        )

    async def record_routes(self, name: str) -> None:
        """The table and the router must reach the expected routes, and then keep them."""

        async def has_converged() -> bool:
            return await self._read_routes() == self._expected and self._has_expected_exports()

        await wait_until(f"the routes {self._expected} after {name}", has_converged)
        await self._scenario.wait_for_calls(ALL_NODES)
        record_observation = self._scenario.history.record_observation
        record_observation("gateway", name, dict(self._expected), await self._read_routes())
        record_observation("gateway", f"exports after {name}", True, self._has_expected_exports())

    @asynccontextmanager
    async def record_difference(self, name: str) -> AsyncIterator[None]:
        """The fault in the body must not make the gateway write a route that has stayed."""
        entries, routes = await self._read_entries(), dict(self._expected)
        yield
        await self.record_routes(name)
        for prefix, entry in (await self._read_entries()).items():
            if routes[prefix] == self._expected[prefix]:
                self._scenario.history.record_observation("gateway", name, entries[prefix], entry)

    async def restart_without_quorum(self) -> None:
        """The gateway announces its last view, and submits the router's changes after the heal."""
        await self._scenario.run_command("partition", GATEWAY_REGION)
        await self.stop_gateway()
        await self.start_gateway()
        await wait_until("the exports of the last view", self._has_expected_exports)
        assert set(self._router.received_routes) & set(PREFIXES), "no route is exported"
        self.change_router_routes()
        await self._scenario.run_command("heal")


@asynccontextmanager
async def start_gateway_schedule(
    scenario: Scenario, router: bgp_router.Router
) -> AsyncIterator[GatewaySchedule]:
    schedule, port = (
        GatewaySchedule(scenario, router),
        scenario.deployment.base_port + BGP_PORT_OFFSET,
    )
    with closing(await asyncio.start_server(router.serve_gateway, str(bgp_router.ADDRESS), port)):
        try:
            await schedule.start_gateway()
            yield schedule
        finally:
            await schedule.stop_gateway()
