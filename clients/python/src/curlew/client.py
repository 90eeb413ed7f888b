"""Verified writes and monotonic reads."""

import asyncio
import itertools
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from typing import Generic, Self

from curlew.batcher import Batcher
from curlew.certificate import Certificate, Height
from curlew.config import ClientConfig
from curlew.connection import Connection
from curlew.encoding import T, VerificationError
from curlew.follower import Follower
from curlew.pool import RequestError
from curlew.receipt import Outcome, Receipt
from curlew.request import OperatorKey, Request, Update
from curlew.session import Session, encode_height
from curlew.table import Address, Entry, Prefix, Proof, Route
from curlew.trie import Table
from curlew.v1.updates_pb2 import SubmitRequest
from curlew.v1.views_pb2 import GetEntriesRequest, LookupAddressRequest, ProofResponse, ViewHeight

Change = tuple[Prefix, Route | None]

# Exceeds the branches and the leaf on the path to one key.
MAX_PROOF_SIZE_PER_KEY = 32 << 10
# A larger proof is verified in a thread, so that one node's reply cannot stall other calls.
MAX_INLINE_PROOF_SIZE = 256 << 10


@dataclass(frozen=True)
class Read(Generic[T]):
    value: T
    certificate: Certificate


@dataclass(frozen=True)
class Commit:
    receipt: Receipt
    outcomes: list[Outcome]
    certificate: Certificate


@dataclass(frozen=True)
class ChangeResult:
    """`commit` also covers the other changes of the same request."""

    outcome: Outcome
    commit: Commit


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

    def __init__(self, config: ClientConfig, timeout_s: float = 5.0) -> None:
        super().__init__(config, timeout_s)
        # A write without a receipt may still be decided, so a later write must outrank it.
        self._undecided_versions: dict[Prefix, int] = {}
        self._batcher: Batcher[Change, Request, Commit] = Batcher(
            self._sign_changes, self._submit_own_request
        )
        self._followers: set[Follower] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._batcher.close()
        for follower in list(self._followers):
            await follower.close()
        await super().close()

    async def submit_changes(self, changes: Mapping[Prefix, Route | None]) -> Commit:
        """Commits `changes` atomically, with versions above the entries that it reads first."""
        return await self._submit_own_request(await self._sign_changes(list(changes.items())))

    async def submit_change(self, prefix: Prefix, route: Route | None) -> ChangeResult:
        """Commits one change, in one signed request with those of concurrent calls.

        Of two concurrent changes of a prefix, that of the later call wins.
        """
        # An invalid change would make the nodes refuse its whole request.
        if route:
            route.check_next_hops()
        operator_id = self._get_operator_key().operator_id
        if self.config.cluster.find_violation(operator_id, prefix, route):
            # A later epoch may allow it.
            await self.get_entries([prefix])
            if reason := self.config.cluster.find_violation(operator_id, prefix, route):
                raise ValueError(reason)
        commit, index = await self._batcher.submit_item((prefix, route))
        return ChangeResult(commit.outcomes[index], commit)

    async def submit_request(self, request: Request) -> Commit:
        request_bytes, attempt_counter = request.encode(), itertools.count()

        async def call_node(connection: Connection) -> Commit:
            escalate = next(attempt_counter) > 0
            reply = await connection.submit(SubmitRequest(request=request_bytes, escalate=escalate))
            certificate = await self.verify_certificate(connection, reply.certificate, Height())
            receipt, cluster = Receipt(request, reply.certificate, reply.proof), self.config.cluster
            outcomes = await run_verification(
                lambda: receipt.verify(cluster), receipt.proof, len(request.updates)
            )
            return Commit(receipt, outcomes, certificate)

        commit = await self.call_with_failover(call_node)
        await self.record_height(commit.certificate.height, is_durable=False)
        return commit

    async def get_entries(
        self, prefixes: Sequence[Prefix], *, fresh: bool = False
    ) -> Read[list[Entry | None]]:
        return await self._read_with_proof(
            lambda connection, height: connection.get_entries(
                GetEntriesRequest(prefixes=map(str, prefixes), minimum_height=height)
            ),
            lambda proof: [proof.get_entry(prefix) for prefix in prefixes],
            len(prefixes),
            fresh,
        )

    async def lookup_address(
        self, address: Address, *, fresh: bool = False
    ) -> Read[tuple[Prefix, Entry] | None]:
        return await self._read_with_proof(
            lambda connection, height: connection.lookup_address(
                LookupAddressRequest(address=str(address), minimum_height=height)
            ),
            lambda proof: proof.find_longest_match(address),
            address.max_prefixlen,
            fresh,
        )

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

    def _get_operator_key(self) -> OperatorKey:
        if self.config.operator_key is None:
            raise ValueError("the client configuration has no operator_key_file")
        return self.config.operator_key

    async def _sign_changes(self, changes: Sequence[Change]) -> Request:
        key, prefixes = self._get_operator_key(), [prefix for prefix, _ in changes]
        # These may be decided, and removed, before the read below returns without them.
        earlier_versions = [self._undecided_versions.get(prefix, 0) for prefix in prefixes]
        entries = (await self.get_entries(prefixes)).value
        cluster, now_us = self.config.cluster, time.time_ns() // 1000
        updates = []
        for (prefix, route), entry, version in zip(changes, entries, earlier_versions, strict=True):
            # Rank starts with the epoch, so any version outranks an entry of an earlier one.
            if entry and entry.epoch == cluster.epoch:
                version = max(version, entry.version)
            version = max(now_us, max(version, self._undecided_versions.get(prefix, 0)) + 1)
            self._undecided_versions[prefix] = version
            updates.append(Update(prefix, min(version, 2**64 - 1), route))
        return key.sign_request(cluster, updates)

    async def _submit_own_request(self, request: Request) -> Commit:
        """Signs the changes of `request` again if its epoch has expired meanwhile."""
        try:
            commit = await self.submit_request(request)
        except RequestError:
            if request.epoch >= self.config.cluster.minimum_request_epoch:
                raise
            changes = [(update.prefix, update.route) for update in request.updates]
            return await self._submit_own_request(await self._sign_changes(changes))
        for update in request.updates:
            if self._undecided_versions.get(update.prefix) == update.version:
                del self._undecided_versions[update.prefix]
        return commit

    async def _read_with_proof(
        self,
        fetch_proof: Callable[[Connection, ViewHeight], Coroutine[None, None, ProofResponse]],
        extract_value: Callable[[Proof], T],
        key_count: int,
        fresh: bool,
    ) -> Read[T]:
        height = await self.find_minimum_height(fresh=fresh)

        async def call_node(connection: Connection) -> Read[T]:
            reply = await fetch_proof(connection, encode_height(height))
            certificate = await self.verify_certificate(connection, reply.certificate, height)
            value = await run_verification(
                lambda: extract_value(Proof(reply.proof, certificate.root)), reply.proof, key_count
            )
            return Read(value, certificate)

        read = await self.call_with_failover(call_node)
        await self.record_height(read.certificate.height, is_durable=True)
        return read
