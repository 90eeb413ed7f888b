"""Verified writes and monotonic reads, with failover between nodes."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from typing import Generic, Self, TypeVar

from curlew.certificate import Certificate, Height, verify_certificate
from curlew.config import ClientConfig
from curlew.connection import CALL_ERRORS, Connection
from curlew.encoding import VerificationError
from curlew.receipt import Outcome, Receipt
from curlew.request import Request, Update
from curlew.table import Address, Entry, Prefix, Proof, Route
from curlew.v1.updates_pb2 import SubmitRequest
from curlew.v1.views_pb2 import GetEntriesRequest, LookupAddressRequest, ProofResponse, ViewHeight

T = TypeVar("T")

# A call goes to one more node after each failure, and after this long without an answer.
FAILOVER_DELAY_S = 0.5


class RequestError(Exception):
    """No node gave a valid answer. A write that ends this way may still be decided."""

    def __init__(self, errors_by_node: dict[int, Exception]) -> None:
        super().__init__("; ".join(f"node {i}: {error!r}" for i, error in errors_by_node.items()))
        self.errors_by_node = errors_by_node


@dataclass(frozen=True)
class Read(Generic[T]):
    value: T
    certificate: Certificate


@dataclass(frozen=True)
class Commit:
    receipt: Receipt
    outcomes: list[Outcome]
    certificate: Certificate


class Client:
    """Reads are at or above `minimum_height`, which every read and receipt raises.

    `timeout_s` bounds the call to each node.
    """

    def __init__(self, config: ClientConfig, timeout_s: float = 5.0) -> None:
        self.config = config
        self.timeout_s = timeout_s
        self.minimum_height = Height()
        nodes = config.cluster.nodes
        self.connections = [
            Connection(address, node.identity_key, config.credential_file)
            for address, node in zip(config.node_addresses, nodes, strict=True)
        ]
        self._node_order = sorted(
            range(len(nodes)), key=lambda i: (nodes[i].region != config.region, random.random())
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for connection in self.connections:
            connection.close()

    async def submit_changes(self, changes: Mapping[Prefix, Route | None]) -> Commit:
        """Commits `changes` atomically, with versions above the entries that it reads first."""
        if self.config.operator_key is None:
            raise ValueError("the client configuration has no operator_key_file")
        entries = (await self.get_entries(list(changes))).value
        now_us = time.time_ns() // 1000
        updates = [
            Update(prefix, max(now_us, entry.version + 1 if entry else 0), route)
            for (prefix, route), entry in zip(changes.items(), entries, strict=True)
        ]
        request = self.config.operator_key.sign_request(self.config.cluster, updates)
        return await self.submit_request(request)

    async def submit_request(self, request: Request) -> Commit:
        request_bytes = request.encode()
        first_connection = self.connections[self._node_order[0]]
        cluster = self.config.cluster

        async def call_node(connection: Connection) -> Commit:
            escalate = connection is not first_connection
            reply = await connection.submit(SubmitRequest(request=request_bytes, escalate=escalate))
            receipt = Receipt(request, reply.certificate, reply.proof)
            outcomes = receipt.verify(cluster)
            certificate = verify_certificate(reply.certificate, cluster)
            self.minimum_height = max(self.minimum_height, certificate.height)
            return Commit(receipt, outcomes, certificate)

        return await self._call_with_failover(call_node)

    async def get_entries(self, prefixes: Sequence[Prefix]) -> Read[list[Entry | None]]:
        return await self._read_with_proof(
            lambda connection, height: connection.get_entries(
                GetEntriesRequest(prefixes=map(str, prefixes), minimum_height=height)
            ),
            lambda proof: [proof.get_entry(prefix) for prefix in prefixes],
        )

    async def lookup_address(self, address: Address) -> Read[tuple[Prefix, Entry] | None]:
        return await self._read_with_proof(
            lambda connection, height: connection.lookup_address(
                LookupAddressRequest(address=str(address), minimum_height=height)
            ),
            lambda proof: proof.find_longest_match(address),
        )

    async def _read_with_proof(
        self,
        fetch_proof: Callable[[Connection, ViewHeight], Coroutine[None, None, ProofResponse]],
        extract_value: Callable[[Proof], T],
    ) -> Read[T]:
        minimum_height = self.minimum_height

        async def call_node(connection: Connection) -> Read[T]:
            reply = await fetch_proof(connection, ViewHeight(**minimum_height._asdict()))
            certificate = verify_certificate(reply.certificate, self.config.cluster)
            if certificate.height < minimum_height:
                raise VerificationError(f"{certificate.height} is below {minimum_height}")
            value = extract_value(Proof(reply.proof, certificate.root))
            self.minimum_height = max(self.minimum_height, certificate.height)
            return Read(value, certificate)

        return await self._call_with_failover(call_node)

    async def _call_with_failover(
        self, call_node: Callable[[Connection], Coroutine[None, None, T]]
    ) -> T:
        async def call_with_timeout(node: int) -> T:
            async with asyncio.timeout(self.timeout_s):
                return await call_node(self.connections[node])

        untried_nodes = list(self._node_order)
        pending_calls: dict[asyncio.Task[T], int] = {}
        errors: dict[int, Exception] = {}
        try:
            while untried_nodes or pending_calls:
                if untried_nodes:
                    node = untried_nodes.pop(0)
                    pending_calls[asyncio.create_task(call_with_timeout(node))] = node
                finished_calls, _ = await asyncio.wait(
                    pending_calls, timeout=FAILOVER_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for call in finished_calls:
                    node = pending_calls.pop(call)
                    try:
                        result = call.result()
                    except (*CALL_ERRORS, VerificationError) as error:
                        errors[node] = error
                    else:
                        self._node_order.remove(node)
                        self._node_order.insert(0, node)
                        return result
            raise RequestError(errors)
        finally:
            for call in pending_calls:
                call.cancel()
            await asyncio.gather(*pending_calls, return_exceptions=True)
