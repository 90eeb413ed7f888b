"""Steps that compare a third relay's kernel table and lookups with the routes that were written.

They need root in an otherwise empty network namespace. The relay runs in a second one.
"""

import asyncio
import json
import random
import tomllib
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from ipaddress import IPv4Address, IPv4Network

import tomli_w

from audit.formats.certificate import Height, read_unverified_height
from audit.formats.request import Update
from audit.formats.table import Address, Entry, Route, encode_key
from audit.history import get_time_us
from audit.processes import POLL_INTERVAL_S, kill_process, start_curlew, start_process, wait_until
from audit.scenario import Scenario
from audit.sessions import fetch_json
from audit.settings import ALL_NODES, SEED
from audit.workload import KERNEL_PREFIXES, PREFIX_PAIRS

*PREFIXES, CONTROL_PREFIX = KERNEL_PREFIXES
# The relay reaches the nodes at this address, by its default route.
NODE_ADDRESS = CONTROL_PREFIX[1]
DEFAULT_GATEWAY, RELAY_ADDRESS = IPv4Network("100.70.0.0/30").hosts()
RELAY_PORT = 7480
RELAY_REGION = 2
LINK_SUBNETS = {"first": IPv4Network("198.19.1.0/24"), "second": IPv4Network("198.19.2.0/24")}
# The last matches only the default route, so it does not resolve.
NEXT_HOPS = [subnet[index] for subnet in LINK_SUBNETS.values() for index in (1, 2)]
NEXT_HOPS.append(IPv4Address("198.19.9.1"))
FOREIGN_ROUTE = f"{PREFIX_PAIRS[0][0]} via {DEFAULT_GATEWAY} dev uplink metric 5000"
# Five standard deviations of a share among the 256 addresses of a prefix.
MAX_SHARE_ERROR = 0.16
# The longest wait for a failover or a repair. It is not a speed target.
CONVERGENCE_TIMEOUT_S = 30

# By gateway. A discard route has none.
Shares = dict[str, float]


def compute_shares(route: Route | None, working_next_hops: list[Address]) -> Shares:
    """Applies docs/edge-relay.md. Without a usable route, traffic takes the default one."""
    if route and route.discard:
        return {}
    pairs = zip(route.next_hops, route.weights, strict=False) if route else ()
    if weights := {str(item): weight for item, weight in pairs if item in working_next_hops}:
        return {gateway: weight / sum(weights.values()) for gateway, weight in weights.items()}
    next_hops = (item for item in (route.next_hops if route else ()) if item in working_next_hops)
    return {str(next(next_hops, DEFAULT_GATEWAY)): 1}


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(2**16):
            writer.write(data)
            await writer.drain()
    writer.close()


async def forward_connection(
    port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    node_reader, node_writer = await asyncio.open_connection(f"127.0.{RELAY_REGION}.1", port)
    await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))


async def run_ip(launch_prefix: list[str], *commands: str) -> str:
    """A failed command prints nothing."""
    pipe = asyncio.subprocess.PIPE
    process = await start_process(
        *launch_prefix, "ip", "-json", "-force", "-batch", "-", stdin=pipe, stderr=pipe
    )
    output, errors = await process.communicate("\n".join([*commands, ""]).encode())
    assert not errors or commands[0].startswith("route get"), errors
    return output.decode()


class KernelSchedule:
    def __init__(self, scenario: Scenario, namespace_pid: int) -> None:
        self._scenario = scenario
        self._deployment = scenario.deployment
        self._record_observation = scenario.history.record_observation
        self._launch_prefix = ["nsenter", f"--net=/proc/{namespace_pid}/ns/net"]
        self._namespace_pid = namespace_pid
        self._random = random.Random(SEED)
        self._relay: asyncio.subprocess.Process | None = None
        self._routes: dict[IPv4Network, Route | None] = {}
        self._failed_link = ""
        self._height = Height()

    async def _run_ip(self, *commands: str) -> str:
        return await run_ip(self._launch_prefix, *commands)

    async def create_links(self) -> None:
        await run_ip(
            [],
            f"link add relay type veth peer name uplink netns {self._namespace_pid}",
            f"address add {DEFAULT_GATEWAY}/30 dev relay",
            f"address add {NODE_ADDRESS}/32 dev lo",
            "link set relay up",
        )
        addresses = {name: f"{subnet[-2]}/24" for name, subnet in LINK_SUBNETS.items()}
        # The next hops of the audit's other routes.
        addresses |= {"ipv4": "192.0.2.254/24", "ipv6": "2001:db8::fe/64 nodad"}
        for name, address in addresses.items():
            await self._run_ip(
                f"link add {name} type veth peer name {name}-peer",
                *(f"link set {link} up" for link in (name, f"{name}-peer")),
                f"address add {address} dev {name}",
            )
        await self._run_ip(
            *(f"link set {link} up" for link in ("lo", "uplink")),
            f"address add {RELAY_ADDRESS}/30 dev uplink",
            f"route add default via {DEFAULT_GATEWAY}",
            f"route add {FOREIGN_ROUTE}",
        )

    async def stop_relay(self) -> None:
        await kill_process(self._relay)

    async def start_relay(self) -> None:
        deployment = self._deployment
        path = deployment.get_config_path("kernel", RELAY_REGION)
        addresses = [f"{NODE_ADDRESS}:{deployment.base_port + node}" for node in ALL_NODES]
        fields = tomllib.loads(path.read_text()) | {"node_addresses": addresses}
        path.write_text(tomli_w.dumps(fields))
        with (deployment.directory / "kernel.log").open("a") as log:
            self._relay = await start_curlew(
                *("edge", "--config", path, "--data-directory", deployment.directory / "kernel"),
                *("--listen", f"{RELAY_ADDRESS}:{RELAY_PORT}", "--name", "kernel"),
                *("--kernel-table", 254),
                launch_prefix=self._launch_prefix,
                stderr=log,
            )
        assert self._relay.stdout
        assert (await self._relay.stdout.readline()).startswith(b"listening"), f"see {log.name}"

    async def _fetch_path(self, path: str) -> dict[str, object]:
        return await asyncio.to_thread(fetch_json, str(RELAY_ADDRESS), RELAY_PORT, path)

    async def _list_gateways(self, addresses: list[IPv4Address]) -> list[str]:
        """Returns the kernel's gateway for each address that it does not discard."""
        output = await self._run_ip(*(f"route get {address}" for address in addresses))
        routes = [route for line in output.splitlines() for route in json.loads(line)]
        return [route.get("gateway") or route["via"]["host"] for route in routes]

    def _generate_route(self, index: int) -> Route | None:
        next_hops = tuple(self._random.sample(NEXT_HOPS, self._random.randint(1, 4)))
        weights = tuple(self._random.choices([1, 6], k=min(3, len(next_hops))))
        routes = [None, Route(discard=True), Route(next_hops), Route(next_hops, weights=weights)]
        return routes[index % len(routes)]

    async def write_routes(self) -> None:
        """Gives two prefixes each kind of route, and discards the prefix of the nodes."""
        indexes = self._random.sample(range(len(PREFIXES)), len(PREFIXES))
        self._routes = dict(zip(PREFIXES, map(self._generate_route, indexes), strict=True))
        routes, version = self._routes | {CONTROL_PREFIX: Route(discard=True)}, get_time_us()
        request = self._deployment.sign_request(
            Update(prefix, version, route) for prefix, route in routes.items()
        )
        write = await self._scenario.workload.commit_request(request)
        self._height = read_unverified_height(write.certificate)

    async def _list_outcomes(self) -> list[tuple[str, str, object, object]]:
        """Returns the arguments of an observation for the kernel and the lookup of each prefix."""
        failed_subnet = LINK_SUBNETS.get(self._failed_link, ())
        working: list[Address] = [item for item in NEXT_HOPS[:-1] if item not in failed_subnet]
        outcomes: list[tuple[str, str, object, object]] = []
        for prefix, route in self._routes.items():
            expected, counts = compute_shares(route, working), Counter[str]()
            counts.update(await self._list_gateways(list(prefix)))
            name = f"{prefix} with {route} and failed link {self._failed_link!r}"
            promise = "next_hop" if len(expected) == 1 else "weights"
            outcomes.append((promise, name, set(expected), set(counts)))
            for gateway, share in expected.items() if len(expected) > 1 else ():
                is_close = abs(counts[gateway] / prefix.num_addresses - share) <= MAX_SHARE_ERROR
                outcomes.append(("weights", f"{name}: {counts}", True, is_close))
            lookup = await self._fetch_path(f"/v1/lookup/{prefix[1]}")
            gateway = str(lookup.get("next_hop") if lookup.get("resolved") else DEFAULT_GATEWAY)
            is_equal = bool(lookup.get("discard")) if not expected else gateway in expected
            outcomes.append(("next_hop", f"{name}: {lookup}", True, is_equal))
        return outcomes

    async def _record_converged_routes(self) -> None:
        deadline_us = get_time_us() + CONVERGENCE_TIMEOUT_S * 10**6
        while True:
            outcomes = await self._list_outcomes()
            if get_time_us() > deadline_us or all(item[2] == item[3] for item in outcomes):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        for outcome in outcomes:
            self._record_observation(*outcome)

    async def record_installed_routes(self) -> None:
        """The kernel must have the last write as soon as the relay reports it as installed."""

        async def is_installed() -> bool:
            height = (await self._fetch_path("/v1/status")).get("installed_height")
            return isinstance(height, list) and Height(*height) >= self._height

        await wait_until(f"the relay to install {self._height}", is_installed)
        for outcome in await self._list_outcomes():
            self._record_observation(*outcome)
        gateways = await self._list_gateways([NODE_ADDRESS, CONTROL_PREFIX[-2]])
        name = "the nodes' address, and another of the discarded prefix"
        self._record_observation("control_path", name, [str(DEFAULT_GATEWAY)], gateways)
        await self._record_load_routes()

    async def _record_load_routes(self) -> None:
        """Compares the IPv4 prefixes that the load has set once, and the other program's route."""
        prefixes, expected = {encode_key(prefix): prefix for prefix, _ in PREFIX_PAIRS}, {}
        assert len(self._scenario.history.paired_keys) < len(PREFIX_PAIRS), "pairs are reused"
        for write in self._scenario.history.writes:
            key, value = write.records[0]
            if key in prefixes and write.status == "OK":
                route = Entry.decode(value).route
                if route and read_unverified_height(write.certificate) <= self._height:
                    expected[prefixes[key][1]] = str(route.next_hops[0])
        gateways = await self._list_gateways(list(expected))
        self._record_observation("kernel_table", "the load", list(expected.values()), gateways)
        routes = json.loads(await self._run_ip(f"route show {FOREIGN_ROUTE}"))
        self._record_observation("kernel_table", FOREIGN_ROUTE, 1, len(routes))

    async def fail_links(self) -> None:
        """Each link in turn loses its carrier."""
        for name in LINK_SUBNETS:
            for state, self._failed_link in (("down", name), ("up", "")):
                await self._run_ip(f"link set {name}-peer {state}")
                await self._record_converged_routes()

    async def delete_routes(self) -> None:
        """Another program deletes the relay's routes."""
        subnet = PREFIXES[0].supernet(new_prefix=21)
        routes = json.loads(await self._run_ip(f"route show root {subnet}"))
        await self._run_ip(*(f"route delete {route['dst']}" for route in routes))
        await self._record_converged_routes()


@asynccontextmanager
async def start_kernel_schedule(scenario: Scenario) -> AsyncIterator[KernelSchedule]:
    async with AsyncExitStack() as stack:
        holder = await start_process("unshare", "--net", "sh", "-c", "echo; exec sleep infinity")
        stack.push_async_callback(kill_process, holder)
        assert holder.stdout and await holder.stdout.readline()
        schedule = KernelSchedule(scenario, holder.pid)
        await schedule.create_links()
        for port in (scenario.deployment.base_port + node for node in ALL_NODES):
            forward = partial(forward_connection, port)
            stack.callback((await asyncio.start_server(forward, str(NODE_ADDRESS), port)).close)
        stack.push_async_callback(schedule.stop_relay)
        await schedule.start_relay()
        yield schedule
