"""Clients that run during all faults and record every call."""

import asyncio
import http.client
import itertools
import json
import random
from collections.abc import Awaitable, Coroutine
from contextlib import closing, suppress
from dataclasses import replace
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from typing import Any

from grpclib.exceptions import GRPCError

from audit.deployment import NODE_COUNT, TIMEOUT_S, Deployment, run_curlew
from audit.history import Call, History, SessionRead, TableRead, Write, get_time_us
from curlew import Client, ClientConfig, Receipt, RequestError, Route
from curlew.certificate import encode_json_certificate
from curlew.connection import CALL_ERRORS, Connection
from curlew.receipt import parse_json_route
from curlew.request import OperatorKey, Request, Update
from curlew.table import Address, Prefix, encode_key
from curlew.v1.updates_pb2 import SubmitRequest, SubmitResponse
from curlew.v1.views_pb2 import GetEntriesRequest, ProofResponse

# Each request sets the next pair. So no later update hides its loss, until the pairs are reused.
PREFIX_PAIRS = [
    (IPv4Network((10 << 24 | index << 8, 24)), IPv6Network(f"2001:db8:{index:x}::/48"))
    for index in range(4000)
]
CONTENDED_PREFIXES = [IPv4Network(f"172.16.{index}.0/24") for index in range(256)]
CONTENDED_UPDATE_COUNT = 64
COMMAND_PREFIX = IPv4Network("203.0.113.0/24")
# The only prefix that the testnet's restricted operator may update.
RESTRICTED_PREFIX = IPv4Network("198.51.100.0/24")
# A table read also names this many unused pairs, which requests may set while it is in flight.
READ_AHEAD_PAIR_COUNT = 100
WRITE_INTERVAL_S = 0.1
READ_INTERVAL_S = 0.4
# Short, in order to observe the first answer of a restarted node or relay.
RETRY_INTERVAL_S = 0.05


class Workload:
    def __init__(self, deployment: Deployment) -> None:
        config = ClientConfig.load(deployment.config_path)
        assert config.operator_key
        self.cluster = config.cluster
        self.history = History()
        # A node's `api_address` is inside its region, so it stays reachable during a partition.
        self.connections = [
            Connection(node.api_address, node.identity_key, config.credential_file)
            for node in self.cluster.nodes
        ]
        self._config = config
        self._deployment = deployment
        self._operator_key = config.operator_key
        self._request_count = 0
        self._random = random.Random(0)
        self._next_hops: list[Address] = [IPv4Address(f"192.0.2.{i}") for i in range(1, 7)]
        self._next_hops += [IPv6Address(f"2001:db8::{i}") for i in range(1, 4)]

    def build_clients(self) -> list[Coroutine[None, None, None]]:
        return [
            *(self._run_writer(node) for node in range(NODE_COUNT)),
            *(self._run_table_reader(node) for node in range(NODE_COUNT)),
            self._run_unauthorized_writer(),
            self._run_command_line_session(),
            self._run_edge_relay_session(),
            self._run_python_client_session(),
        ]

    def _generate_route(self) -> Route:
        next_hops = self._random.sample(self._next_hops, self._random.randint(1, 8))
        return Route(tuple(next_hops), self._random.getrandbits(32))

    def _generate_request(self) -> Request:
        prefix, paired_prefix = PREFIX_PAIRS[self._request_count % len(PREFIX_PAIRS)]
        self.history.paired_keys[encode_key(prefix)] = encode_key(paired_prefix)
        self._request_count += 1
        version, route = self._request_count, self._generate_route()
        # Versions overlap between requests, so updates tie and supersede each other.
        contended_updates = [
            Update(
                contended_prefix,
                version + self._random.randrange(8),
                self._generate_route() if self._random.random() < 0.8 else None,
            )
            for contended_prefix in self._random.choices(
                CONTENDED_PREFIXES, k=CONTENDED_UPDATE_COUNT
            )
        ]
        updates = [Update(prefix, version, route), *contended_updates]
        updates.append(Update(paired_prefix, version, route))
        return self._operator_key.sign_request(self.cluster, updates)

    async def _record_reply(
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

    async def _submit_request(self, node: int, request: Request, *, is_authorized: bool) -> None:
        message = SubmitRequest(request=request.encode(), escalate=self._random.random() < 0.1)
        write = Write(node=node, records=request.build_records(), is_authorized=is_authorized)
        self.history.writes.append(write)
        await self._record_reply(write, self.connections[node].submit(message))

    async def _run_writer(self, node: int) -> None:
        while True:
            # A quick refusal must not raise the request rate.
            await asyncio.gather(
                self._submit_request(node, self._generate_request(), is_authorized=True),
                asyncio.sleep(self._random.uniform(1, 4) * WRITE_INTERVAL_S),
            )

    async def _run_unauthorized_writer(self) -> None:
        key, cluster = self._operator_key, self.cluster
        unknown_key = OperatorKey.load(self._deployment.directory / "keys/unknown.toml")
        restricted_key = OperatorKey.load(self._deployment.directory / "keys/restricted.toml")
        # No authorized update can supersede this version and hide it.
        updates = tuple(
            Update(prefix, 2**64 - 1, self._generate_route())
            for prefix in (RESTRICTED_PREFIX, CONTENDED_PREFIXES[0])
        )
        requests = [
            unknown_key.sign_request(cluster, updates),
            replace(unknown_key, operator_id=key.operator_id).sign_request(cluster, updates),
            restricted_key.sign_request(cluster, updates),
            key.sign_request(replace(cluster, cluster_id=bytes(32)), updates),
            key.sign_request(replace(cluster, epoch=cluster.epoch + 1), updates),
            replace(self._generate_request(), updates=updates),
        ]
        for request in itertools.cycle(requests):
            node = self._random.randrange(NODE_COUNT)
            await self._submit_request(node, request, is_authorized=False)
            await asyncio.sleep(WRITE_INTERVAL_S)

    async def _run_table_reader(self, node: int) -> None:
        fixed_prefixes = list(map(str, [*CONTENDED_PREFIXES, COMMAND_PREFIX, RESTRICTED_PREFIX]))
        paired_prefixes = [str(prefix) for pair in PREFIX_PAIRS for prefix in pair]
        while True:
            pair_count = self._request_count + READ_AHEAD_PAIR_COUNT
            message = GetEntriesRequest(prefixes=fixed_prefixes + paired_prefixes[: 2 * pair_count])
            read = TableRead(node=node)
            await self._record_reply(read, self.connections[node].get_entries(message))
            read.is_complete = min(self._request_count, len(PREFIX_PAIRS)) <= pair_count
            self.history.table_reads.append(read)
            await asyncio.sleep(READ_INTERVAL_S if read.status == "OK" else RETRY_INTERVAL_S)

    def _record_output(
        self, session: str, prefix: Prefix, start_us: int, output: dict[str, Any]
    ) -> None:
        if output.get("certificate"):
            read = SessionRead(
                start_us=start_us,
                end_us=get_time_us(),
                session=session,
                key=encode_key(prefix),
                route=parse_json_route(output) if "next_hops" in output else None,
                certificate=encode_json_certificate(output["certificate"]),
                age_ms=output["age_ms"],
            )
            self.history.session_reads.append(read)

    async def _run_route_command(
        self, command: str, prefix: Prefix, *options: object
    ) -> dict[str, Any]:
        start_us = get_time_us()
        config_path = self._deployment.config_path
        output = await run_curlew("route", command, prefix, *options, "--config", config_path)
        assert output.get("error") != "invalid_input", output
        self._record_output("command line", prefix, start_us, output)
        return output

    async def _add_route(self) -> None:
        route = self._generate_route()
        self.history.command_routes.add((encode_key(COMMAND_PREFIX), route))
        receipt_path = self._deployment.directory / "receipt.json"
        start_us = get_time_us()
        output = await self._run_route_command(
            *("add", COMMAND_PREFIX, "--next-hop", ",".join(map(str, route.next_hops))),
            *("--metric", route.metric, "--receipt", receipt_path),
        )
        if "error" not in output:
            receipt = Receipt.load(receipt_path)
            assert receipt.verify(self.cluster) == [output["outcome"]]
            write = Write(
                start_us=start_us,
                end_us=get_time_us(),
                node=output["node"],
                status="OK",
                certificate=receipt.certificate,
                proof=receipt.proof,
                records=receipt.request.build_records(),
            )
            self.history.writes.append(write)

    async def _run_command_line_session(self) -> None:
        """Each command is a new process. `--node` also selects stale and Byzantine nodes."""
        for node in itertools.cycle(range(NODE_COUNT)):
            await self._add_route()
            prefix = self._random.choice(CONTENDED_PREFIXES)
            await self._run_route_command("get", prefix, "--node", node)
            await self._run_route_command("get", prefix)
            await asyncio.sleep(WRITE_INTERVAL_S)

    async def _run_python_client_session(self) -> None:
        async with Client(self._config) as client:
            while True:
                prefix, start_us = self._random.choice(CONTENDED_PREFIXES), get_time_us()
                with suppress(RequestError):
                    result = await client.lookup_address(prefix[1])
                    age_ms = result.certificate.get_age_ms()
                    read = SessionRead(
                        start_us=start_us,
                        end_us=get_time_us(),
                        session="Python client",
                        key=encode_key(prefix),
                        route=result.value[1].route if result.value else None,
                        certificate=result.certificate.data,
                        age_ms=age_ms,
                    )
                    self.history.session_reads.append(read)
                await asyncio.sleep(READ_INTERVAL_S)

    async def _run_edge_relay_session(self) -> None:
        while True:
            if port := self._deployment.edge_port:
                prefix, start_us = self._random.choice(CONTENDED_PREFIXES), get_time_us()
                output = await asyncio.to_thread(fetch_lookup, port, prefix[1])
                self._record_output("edge relay", prefix, start_us, output)
            await asyncio.sleep(RETRY_INTERVAL_S)


def fetch_lookup(edge_port: int, address: Address) -> dict[str, Any]:
    with closing(http.client.HTTPConnection("127.0.0.1", edge_port, TIMEOUT_S)) as connection:
        try:
            connection.request("GET", f"/v1/lookup/{address}")
            return dict(json.load(connection.getresponse()))
        except (OSError, http.client.HTTPException) as error:
            return {"error": str(error)}
