"""Verified writes and monotonic reads."""

import asyncio
import itertools
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Mapping, Sequence
from contextlib import ExitStack, aclosing
from dataclasses import dataclass
from typing import Generic, Self

from grpclib.const import Status
from grpclib.exceptions import GRPCError

from curlew.batcher import Batcher, wait_for_result
from curlew.certificate import Certificate, Height
from curlew.clock import get_monotonic_us
from curlew.config import ClientConfig
from curlew.connection import Connection
from curlew.deadline import apply_deadline, limit_timeout
from curlew.encoding import T, VerificationError
from curlew.follower import Follower
from curlew.pool import NodeCall, RequestError
from curlew.receipt import Receipt
from curlew.request import Request
from curlew.session import Session, encode_height
from curlew.state import warn_of_storage_error
from curlew.table import Address, Entry, Prefix, Proof, Route
from curlew.trie import Table
from curlew.v1.updates_pb2 import SubmitRequest
from curlew.v1.views_pb2 import GetEntriesRequest, LookupAddressRequest, ProofResponse, ViewHeight
from curlew.writer import ChangeResult, Commit, Writer

# Exceeds the branches and the leaf on the path to one key.
MAX_PROOF_SIZE_PER_KEY = 32 << 10
# A larger proof is verified in a thread, so that one node's reply cannot stall other calls.
MAX_INLINE_PROOF_SIZE = 256 << 10
# More calls of `submit_changes` wait. They would share the processor, and all reach their deadline.
MAX_CONCURRENT_WRITE_COUNT = 64
# A call first takes one of these permits per `CHANGES_PER_PERMIT` changes, so two calls of the
# maximum size run at once. A smaller call does not wait for them.
BULK_PERMIT_COUNT = 64
CHANGES_PER_PERMIT = 320


@dataclass(frozen=True)
class Read(Generic[T]):
    value: T
    certificate: Certificate


@dataclass(frozen=True)
class TableUpdate:
    """`changes` has the new route of each prefix whose route differs from the previous update's."""

    table: Table
    changes: dict[Prefix, Route | None]
    certificate: Certificate


async def run_verification(verify: Callable[[], T], proof: bytes, key_count: int) -> T:
    if len(proof) > MAX_PROOF_SIZE_PER_KEY * (key_count + 1):
        raise VerificationError(f"proof size {len(proof)} is too large for {key_count} keys")
    return await asyncio.to_thread(verify) if len(proof) > MAX_INLINE_PROOF_SIZE else verify()


class Client(Session):
    """With `fresh`, a read includes every receipt that existed at its start, and needs a quorum."""

    def __init__(self, config: ClientConfig, timeout_s: float | None = None) -> None:
        super().__init__(config, timeout_s)
        self._writer = Writer(
            self, self._read_entries_for_write, self._read_fresh_entries, self._submit_own_request
        )
        self._batcher = Batcher(
            self._writer.sign_batch, self._writer.commit_batch, self.find_errors
        )
        self._write_permits = asyncio.Semaphore(MAX_CONCURRENT_WRITE_COUNT)
        self._bulk_permits = asyncio.Semaphore(BULK_PERMIT_COUNT)
        self._permit_lock = asyncio.Lock()
        self._followers: set[Follower] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._batcher.close()
        await self._writer.close()
        for follower in list(self._followers):
            await follower.close()
        await super().close()

    async def submit_changes(self, changes: Mapping[Prefix, Route | None]) -> Commit:
        """Commits `changes` atomically, above earlier writes and below later ones."""
        issued_at_us, writer = get_monotonic_us(), self._writer
        issued = [writer.build_change(*change, issued_at_us) for change in changes.items()]
        with writer.track_call(issued), ExitStack() as permits:
            permit = asyncio.create_task(self._acquire_permits(len(issued), permits))
            self._bulk_change_count += len(issued[1:])
            try:
                await wait_for_result(
                    permit, lambda: writer.compute_call_timeout_s(issued_at_us), self.find_errors
                )
                return await writer.commit_atomically(await writer.sign_changes(issued))
            finally:
                self._bulk_change_count -= len(issued[1:])

    async def _acquire_permits(self, change_count: int, permits: ExitStack) -> None:
        """The lock orders the bulk calls, so that no two hold a part of their permits."""
        if bulk_permit_count := min(change_count // CHANGES_PER_PERMIT, BULK_PERMIT_COUNT):
            async with self._permit_lock:
                for _ in range(bulk_permit_count):
                    await self._bulk_permits.acquire()
                    permits.callback(self._bulk_permits.release)
        await self._write_permits.acquire()
        permits.callback(self._write_permits.release)

    async def submit_change(self, prefix: Prefix, route: Route | None) -> ChangeResult:
        """Commits one change, in one signed request with those of concurrent calls.

        Of two concurrent changes of a prefix, that of the later call wins. An invalid or refused
        change fails alone.
        """
        change = self._writer.build_change(prefix, route, get_monotonic_us())
        with ExitStack() as stack:
            stack.enter_context(self._writer.track_call([change]))
            if self._writer.find_violation(change):
                # A later epoch may allow it.
                with apply_deadline(self.compute_write_deadline_s(1)):
                    await self._read_entries_for_write([change.prefix])
                if reason := self._writer.find_violation(change):
                    raise ValueError(reason)
            results, index = await self._batcher.submit_item(
                change,
                stack.pop_all(),
                lambda: self._writer.compute_call_timeout_s(change.issued_at_us),
            )
        if isinstance(result := results[index], Exception):
            raise result
        return result

    async def submit_request(self, request: Request) -> Commit:
        with apply_deadline(self.compute_write_deadline_s(len(request.updates))):
            return await self._fetch_receipt(request)

    async def _fetch_receipt(self, request: Request) -> Commit:
        request_bytes, attempt_counter = request.encode(), itertools.count()
        reached_connections: set[Connection] = set()

        async def call_node(connection: Connection) -> Commit:
            escalate = next(attempt_counter) > 0
            deadline_s = time.monotonic() + limit_timeout(self.timeout_s)
            await connection.connect()
            reached_connections.add(connection)
            message = SubmitRequest(request=request_bytes, escalate=escalate)
            message.deadline_unix_us = self._writer.compute_deadline_unix_us(deadline_s)
            try:
                reply = await connection.submit(message)
            except GRPCError as error:
                if error.status != Status.DEADLINE_EXCEEDED or time.monotonic() >= deadline_s:
                    raise
                # This call has not timed out, so the node's clock is ahead of the writer's.
                message.deadline_unix_us = 0
                reply = await connection.submit(message)
            certificate = await self.verify_certificate(connection, reply.certificate, Height())
            receipt, cluster = Receipt(request, reply.certificate, reply.proof), self.config.cluster
            outcomes = await run_verification(
                lambda: receipt.verify(cluster), receipt.proof, len(request.updates)
            )
            return Commit(receipt, outcomes, certificate)

        known_height = self.minimum_height
        with warn_of_storage_error("the write continues without the height file"):
            known_height = max(known_height, self._state.read_height().height)
        try:
            commit = await self.call_with_failover(
                call_node, is_final=lambda error: self._writer.has_expired(request, error)
            )
        except RequestError as error:
            pairs = enumerate(self.connections)
            error.unreached_nodes = {
                node for node, item in pairs if item not in reached_connections
            }
            raise
        if commit.certificate.height < known_height:
            # A lagging node can answer a repeated or superseded request from an older view. But if
            # no node has the newer one, the cluster may have lost it.
            await self.call_with_failover(
                lambda connection: self.fetch_certificate(connection, known_height)
            )
        with warn_of_storage_error("another process's read may lack this write"):
            await self.record_height(commit.certificate.height, is_durable=True)
        return commit

    async def get_entries(
        self, prefixes: Sequence[Prefix], *, fresh: bool = False
    ) -> Read[list[Entry | None]]:
        height = await self.find_minimum_height(fresh=fresh)
        return await self._run_read(self._build_entries_call(prefixes, height))

    async def lookup_address(
        self, address: Address, *, fresh: bool = False
    ) -> Read[tuple[Prefix, Entry] | None]:
        call = self._build_proof_call(
            lambda connection, height: connection.lookup_address(
                LookupAddressRequest(address=str(address), minimum_height=height)
            ),
            lambda proof: proof.find_longest_match(address),
            address.max_prefixlen,
            await self.find_minimum_height(fresh=fresh),
        )
        return await self._run_read(call)

    async def read_table(self, *, fresh: bool = False) -> Read[Table]:
        """Downloads the whole table of one certified view."""
        async with aclosing(self.watch_table(fresh=fresh)) as updates:
            update = await anext(updates)
        return Read(update.table, update.certificate)

    async def watch_table(self, *, fresh: bool = False) -> AsyncGenerator[TableUpdate, None]:
        """Yields the current view, without `changes`, and then later views.

        A slow consumer gets merged changes. After a second without a new view, the last one is
        repeated, so that the consumer sees its age. Only the first update can raise `RequestError`.
        """
        follower = Follower(self, await self.find_minimum_height(fresh=fresh))
        self._followers.add(follower)
        try:
            table, certificate = await follower.wait_for_view()
            changes: dict[Prefix, Route | None] = {}
            while True:
                await self.record_height(certificate.height, is_durable=True)
                yield TableUpdate(table, changes, certificate)
                previous_table = table
                table, certificate = await follower.wait_for_view()
                changes = await asyncio.to_thread(table.find_changes, previous_table)
        finally:
            self._followers.discard(follower)
            await follower.close()

    async def _submit_own_request(self, request: Request) -> Commit:
        """Looks `submit_request` up at each call, so that a caller can wrap it."""
        return await self.submit_request(request)

    async def _read_entries_for_write(self, prefixes: Sequence[Prefix]) -> list[Entry | None]:
        """No caller sees this read, so it does not need the height file."""
        height = self.minimum_height
        with warn_of_storage_error("the write continues without the height file"):
            height = await self.find_minimum_height(fresh=False)
        return (await self.call_with_failover(self._build_entries_call(prefixes, height))).value

    async def _read_fresh_entries(
        self, prefixes: Sequence[Prefix]
    ) -> tuple[list[Entry | None], Certificate]:
        # The call raises `minimum_height` before it writes the file.
        with warn_of_storage_error("the write continues without the height file"):
            await self.read_fresh_certificate()
        read = await self.call_with_failover(
            self._build_entries_call(prefixes, self.minimum_height)
        )
        return read.value, read.certificate

    async def _run_read(self, call: NodeCall[Read[T]]) -> Read[T]:
        read = await self.search_nodes(call, lambda read: read.certificate)
        await self.record_height(read.certificate.height, is_durable=True)
        return read

    def _build_entries_call(
        self, prefixes: Sequence[Prefix], minimum_height: Height
    ) -> NodeCall[Read[list[Entry | None]]]:
        return self._build_proof_call(
            lambda connection, height: connection.get_entries(
                GetEntriesRequest(prefixes=map(str, prefixes), minimum_height=height)
            ),
            lambda proof: [proof.get_entry(prefix) for prefix in prefixes],
            len(prefixes),
            minimum_height,
        )

    def _build_proof_call(
        self,
        fetch_proof: Callable[[Connection, ViewHeight], Coroutine[None, None, ProofResponse]],
        extract_value: Callable[[Proof], T],
        key_count: int,
        height: Height,
    ) -> NodeCall[Read[T]]:
        async def call_node(connection: Connection) -> Read[T]:
            reply = await fetch_proof(connection, encode_height(height))
            certificate = await self.verify_certificate(connection, reply.certificate, height)
            value = await run_verification(
                lambda: extract_value(Proof(reply.proof, certificate.root)), reply.proof, key_count
            )
            return Read(value, certificate)

        return call_node
