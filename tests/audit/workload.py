"""Clients that call one server each, verify nothing, and record every call."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Coroutine
from contextlib import closing, suppress
from dataclasses import replace
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_network
from pathlib import Path

from cryptography import x509
from grpclib.exceptions import GRPCError

from audit.config import AuditConfig
from audit.connection import CALL_ERRORS, Connection
from audit.deployment import Deployment, Relay
from audit.formats.request import OperatorKey, Request, Update
from audit.formats.table import Address, Prefix, Route, encode_key
from audit.history import Call, TableRead, Write, get_time_us
from audit.processes import TIMEOUT_S
from audit.rpc.monitor_pb2 import GetStatusRequest
from audit.rpc.updates_pb2 import SubmitRequest, SubmitResponse
from audit.rpc.views_pb2 import GetEntriesRequest, ProofResponse
from audit.settings import ALL_NODES, NODE_COUNT, SEED, UPDATES_PER_SECOND

# Each request sets the next pair. So no later update hides its loss, until the pairs are reused.
PREFIX_PAIRS = [
    (IPv4Network((10 << 24 | index << 8, 24)), IPv6Network(f"2001:db8:{index:x}::/48"))
    for index in range(4000)
]
COVERING_PREFIX = IPv4Network("172.16.0.0/16")
CONTENDED_PREFIXES = list(COVERING_PREFIX.subnets(new_prefix=24))
COMMAND_PREFIXES = list(IPv4Network("203.0.113.0/24").subnets(new_prefix=29))
# The timed writes use these in turn, so that no concurrent write supersedes another.
TIMED_PREFIXES = list(IPv4Network("100.64.0.0/25").subnets(new_prefix=32))
TIMED_ROUTE = Route((IPv4Address("192.0.2.1"),))
# Sequential writes set the first, and writes that wait for the relays the second.
ORDERED_PREFIX, DELIVERED_PREFIX = IPv4Network("100.65.0.0/23").subnets()
# An operator with a low rate limit sets the first, and `route revert` undoes changes of the second.
LIMITED_PREFIXES = list(IPv4Network("100.66.0.0/25").subnets(new_prefix=32))
REVERTED_PREFIXES: list[Prefix] = [IPv4Network(f"100.67.{index}.0/24") for index in range(6)]
# Their routes are compared with a kernel table. The last covers the relay's path to the nodes.
KERNEL_PREFIXES = [
    *IPv4Network("100.68.0.0/21").subnets(new_prefix=24),
    IPv4Network("100.69.0.0/16"),
]
# A router announces these to a BGP gateway.
GATEWAY_PREFIXES = list(IPv4Network("100.72.0.0/20").subnets(new_prefix=24))
# These have candidates of several origins. The first covers the others of its family.
ORIGIN_PREFIXES: list[Prefix] = [
    ip_network(text)
    for text in ("100.96.0.0/12", "100.96.0.0/14", "100.96.0.0/16", "100.104.0.0/14", "3fff::/20")
]
# The scope of the testnet's restricted operator.
RESTRICTED_PREFIX = IPv4Network("198.51.100.0/24")
# Only unauthorized requests set these, inside and outside that scope. So no update can hide them.
FORBIDDEN_PREFIXES = [IPv4Network("198.51.100.0/25"), IPv4Network("198.18.0.0/15")]
UNPAIRED_PREFIXES: list[Prefix] = [COVERING_PREFIX, *CONTENDED_PREFIXES, *COMMAND_PREFIXES]
UNPAIRED_PREFIXES += [RESTRICTED_PREFIX, *FORBIDDEN_PREFIXES, *TIMED_PREFIXES]
UNPAIRED_PREFIXES += [ORDERED_PREFIX, DELIVERED_PREFIX, *ORIGIN_PREFIXES]
UNPAIRED_PREFIXES += [*LIMITED_PREFIXES, *REVERTED_PREFIXES, *KERNEL_PREFIXES, *GATEWAY_PREFIXES]
# A table read also names this many unused pairs, which requests may set while it is in flight.
READ_AHEAD_PAIR_COUNT = 100
ROUTE_COUNT = 4096
# For the writer of each node.
MAX_PENDING_WRITE_COUNT = 4
WRITE_INTERVAL_S = 0.3
CONTENDED_UPDATE_COUNT = round(UPDATES_PER_SECOND * WRITE_INTERVAL_S / NODE_COUNT)
# These exceed the 16 KiB that an ingress forwards, so they use its lane. The last exceeds a batch.
LANE_UPDATE_COUNTS = (400, 400, 400, 1400)
LANE_WRITE_INTERVAL_S = 1
READ_INTERVAL_S = 0.05 * NODE_COUNT
# Short, in order to observe the first answer of a restarted node or relay.
RETRY_INTERVAL_S = 0.05


class Workload:
    def __init__(self, deployment: Deployment) -> None:
        config = AuditConfig.load(deployment.config_path)
        # A node's `api_address` is inside its region, so it stays reachable during a partition.
        self.connections = {
            index: Connection(node.api_address, node.identity_key, config.credential_file)
            for index, node in enumerate(config.cluster.nodes)
        }
        # The relays present the same credential as the clients.
        relay_key = x509.load_pem_x509_certificate(config.credential_file.read_bytes()).public_key()
        self.connections |= {
            relay.node: Connection(relay.grpc_address, relay_key, config.credential_file)
            for relay in deployment.relays
        }
        self._deployment = deployment
        self._history = deployment.history
        self._operator_key = config.operator_key
        self._restricted_key = OperatorKey.load(deployment.directory / "keys/restricted.toml")
        self._request_count = 0
        self._random = random.Random(SEED)
        next_hops: list[Address] = [IPv4Address(f"192.0.2.{i}") for i in range(1, 7)]
        next_hops += [IPv6Address(f"2001:db8::{i}") for i in range(1, 4)]
        self._routes = [
            Route(tuple(self._random.sample(next_hops, count)), self._random.getrandbits(32))
            for count in self._random.choices(range(1, 9), k=ROUTE_COUNT)
        ]

    def build_clients(self) -> list[Coroutine[None, None, None]]:
        return [
            *map(self._run_writer, ALL_NODES),
            *map(self.run_table_reader, ALL_NODES),
            *(self.run_table_reader(relay.node, relay) for relay in self._deployment.relays),
            self._run_lane_writer(),
            self._run_unauthorized_writer(),
            self._run_restricted_writer(),
        ]

    async def stop_clients(self, tasks: list[asyncio.Task[None]]) -> None:
        # A gRPC call that fails at the same moment replaces the cancellation with its error.
        while [task for task in tasks if task.cancel()]:
            await asyncio.wait(tasks, timeout=5)
        for connection in self.connections.values():
            connection.close()

    def generate_route(self) -> Route:
        return self._random.choice(self._routes)

    def generate_request(self, contended_update_count: int) -> Request:
        prefix, paired_prefix = PREFIX_PAIRS[self._request_count % len(PREFIX_PAIRS)]
        self._history.paired_keys[encode_key(prefix)] = encode_key(paired_prefix)
        self._request_count += 1
        version, route = self._request_count, self.generate_route()
        # Versions overlap between requests, so updates tie and supersede each other.
        contended_updates = [
            Update(
                contended_prefix,
                version + self._random.randrange(8),
                self.generate_route() if self._random.random() < 0.8 else None,
            )
            for contended_prefix in self._random.choices(
                [COVERING_PREFIX, *CONTENDED_PREFIXES], k=contended_update_count
            )
        ]
        updates = [Update(prefix, version, route), *contended_updates]
        updates.append(Update(paired_prefix, version, route))
        return self._operator_key.sign_request(self._deployment.cluster, updates)

    async def record_reply(
        self, call: Call, pending_reply: Awaitable[SubmitResponse | ProofResponse]
    ) -> None:
        try:
            async with asyncio.timeout(TIMEOUT_S / 2):
                reply = await pending_reply
            call.status, call.certificate, call.proof = "OK", reply.certificate, reply.proof
        except CALL_ERRORS as error:
            call.status = (
                error.status.name if isinstance(error, GRPCError) else type(error).__name__
            )
        call.end_us = get_time_us()

    async def submit_request(self, node: int, request: Request, *, is_authorized: bool) -> Write:
        message = SubmitRequest(request=request.encode(), escalate=self._random.random() < 0.1)
        write = Write(node=node, records=request.build_records(), is_authorized=is_authorized)
        self._history.writes.append(write)
        await self.record_reply(write, self.connections[node].submit(message))
        return write

    async def commit_request(self, request: Request) -> Write:
        """Submits `request` to random nodes until one returns a receipt."""
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                node = self._random.choice(ALL_NODES)
                write = await self.submit_request(node, request, is_authorized=True)
                if write.status == "OK":
                    return write
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _run_writer(self, node: int) -> None:
        permits = asyncio.Semaphore(MAX_PENDING_WRITE_COUNT)
        async with asyncio.TaskGroup() as task_group:
            while await permits.acquire():
                request = self.generate_request(CONTENDED_UPDATE_COUNT)
                submission = self.submit_request(node, request, is_authorized=True)
                task_group.create_task(submission).add_done_callback(lambda _: permits.release())
                await asyncio.sleep(self._random.uniform(0.5, 1.5) * WRITE_INTERVAL_S)

    async def _run_lane_writer(self) -> None:
        """During an attack, every other request goes to the lane of a faulty node."""
        async with asyncio.TaskGroup() as task_group:
            for update_count in itertools.cycle(LANE_UPDATE_COUNTS):
                attackers = [node for fault in self._history.attacks[-1:] for node in fault.nodes]
                node = self._random.choice(self._random.choice([ALL_NODES, attackers or ALL_NODES]))
                request = self.generate_request(update_count)
                task_group.create_task(self.submit_request(node, request, is_authorized=True))
                await asyncio.sleep(LANE_WRITE_INTERVAL_S)

    def _build_unauthorized_requests(self) -> list[Request]:
        key, cluster = self._operator_key, self._deployment.cluster
        unknown_key = OperatorKey.load(self._deployment.directory / "keys/unknown.toml")
        updates = tuple(Update(prefix, 1, self.generate_route()) for prefix in FORBIDDEN_PREFIXES)
        return [
            unknown_key.sign_request(cluster, updates),
            replace(unknown_key, operator_id=key.operator_id).sign_request(cluster, updates),
            self._restricted_key.sign_request(cluster, updates),
            key.sign_request(replace(cluster, cluster_id=bytes(32)), updates),
            # The next epoch may begin while the request is in flight.
            key.sign_request(replace(cluster, epoch=cluster.epoch + 100), updates),
            key.sign_request(replace(cluster, epoch=cluster.minimum_request_epoch - 1), updates),
            replace(key.sign_request(cluster, updates[:1]), updates=updates),
        ]

    async def _run_unauthorized_writer(self) -> None:
        while True:
            for request in self._build_unauthorized_requests():
                node = self._random.choice(ALL_NODES)
                await self.submit_request(node, request, is_authorized=False)
                await asyncio.sleep(WRITE_INTERVAL_S / 3)

    async def probe_next_epoch(self, nodes: list[int]) -> None:
        """Submits a request of the next epoch, which must not begin before this returns."""
        cluster = replace(self._deployment.cluster, epoch=self._deployment.cluster.epoch + 1)
        updates = [Update(prefix, 1, self.generate_route()) for prefix in FORBIDDEN_PREFIXES]
        request = self._operator_key.sign_request(cluster, updates)
        await asyncio.gather(
            *(self.submit_request(node, request, is_authorized=False) for node in nodes)
        )

    async def _run_restricted_writer(self) -> None:
        """Goes on after its revocation, with requests of the first and of the current epoch."""
        for version in itertools.count(1):
            key, clusters = self._restricted_key, self._history.clusters
            update = Update(RESTRICTED_PREFIX, version, self.generate_route())
            request = key.sign_request(clusters[-(version % 2)], [update])
            is_authorized = key.operator_id in clusters[-1].operators
            await self.submit_request(version % NODE_COUNT, request, is_authorized=is_authorized)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def probe_credential(self, credential_file: Path, node: int) -> list[Call]:
        """Returns a read and a write at `node`."""
        server, request = self._deployment.cluster.nodes[node], self.generate_request(0)
        read, write = Call(node=node), Write(node=node, records=request.build_records())
        self._history.writes.append(write)
        connection = Connection(server.api_address, server.identity_key, credential_file)
        with closing(connection):
            query = GetEntriesRequest(prefixes=[str(COVERING_PREFIX)])
            await self.record_reply(read, connection.get_entries(query))
            message = SubmitRequest(request=request.encode())
            await self.record_reply(write, connection.submit(message))
        return [read, write]

    async def _fetch_target_height(self, node: int) -> tuple[int, ...]:
        with suppress(*CALL_ERRORS):
            async with asyncio.timeout(TIMEOUT_S / 2):
                status = await self.connections[node].get_status(GetStatusRequest())
            return tuple(status.catch_up.target_height)
        return ()

    async def run_table_reader(self, node: int, relay: Relay | None = None) -> None:
        is_refused = False
        fixed_prefixes = list(map(str, UNPAIRED_PREFIXES))
        paired_prefixes = [str(prefix) for pair in PREFIX_PAIRS for prefix in pair]
        while True:
            while relay and not relay.is_listening:
                await asyncio.sleep(RETRY_INTERVAL_S)
            target_height = await self._fetch_target_height(node) if is_refused else ()
            pair_count = self._request_count + READ_AHEAD_PAIR_COUNT
            message = GetEntriesRequest(prefixes=fixed_prefixes + paired_prefixes[: 2 * pair_count])
            read = TableRead(node=node, target_height=target_height)
            await self.record_reply(read, self.connections[node].get_entries(message))
            read.is_complete = min(self._request_count, len(PREFIX_PAIRS)) <= pair_count
            self._history.table_reads.append(read)
            is_refused = read.status == "UNAVAILABLE" and not relay
            await asyncio.sleep(READ_INTERVAL_S if read.status == "OK" else RETRY_INTERVAL_S)
