"""The one path of all writes, on which a later call outranks an earlier one."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace

from grpclib.const import Status

from curlew.batcher import MAX_BATCH_SIZE
from curlew.certificate import Certificate
from curlew.clock import Clock, get_monotonic_us
from curlew.deadline import apply_deadline
from curlew.epoch_starts import EpochStarts
from curlew.pending import Change, PendingChanges
from curlew.pool import RequestError, cancel_tasks
from curlew.queue_lock import LockDirectory
from curlew.receipt import Outcome, Receipt
from curlew.request import OperatorKey, Request, Update
from curlew.session import Session
from curlew.successor import compute_successor, is_issued_between
from curlew.table import Entry, Prefix, Proof, Route, normalize_prefix
from curlew.undecided import UndecidedRequests

# The version of a request that was just recorded may be this far ahead of another writer's clock.
MAX_RECORD_LEAD_US = 100_000
# An epoch of unknown age counts as a change's if it is learned within this time after the issue.
MAX_EPOCH_DELAY_US = 1_500_000
# A change is signed again if a version from the future has superseded it within this time.
MAX_CORRECTION_DELAY_US = 3_300_000
# If no read has shown the epoch this long after a call, all nodes are asked for it.
EPOCH_POLL_DELAY_S = 0.3
# A call waits this much longer than its batch, whose error names each node.
BATCH_ERROR_DELAY_S = 0.1

FreshRead = Callable[[Sequence[Prefix]], Awaitable[tuple[list[Entry | None], Certificate]]]


@dataclass(frozen=True)
class Commit:
    """`receipt` covers the changes, and `later_receipts` those that were signed again.

    No receipt covers the withdrawal of a prefix that a full table is proven to lack, or a request
    that was decided just before an epoch that refuses it.
    """

    receipt: Receipt | None
    outcomes: list[Outcome]
    certificate: Certificate
    later_receipts: tuple[Receipt, ...] = ()


@dataclass(frozen=True)
class ChangeResult:
    """`commit` also covers the other changes of the same request."""

    outcome: Outcome
    commit: Commit


@dataclass(frozen=True)
class Write:
    """A recorded request, and the entries that were read for it."""

    request: Request
    changes: Sequence[Change] = field(repr=False)
    current_entries: dict[Prefix, Entry] = field(repr=False)
    # The monotonic time at which the wait for its first receipt ends.
    deadline_s: float


@dataclass(frozen=True)
class Batch:
    """`write` holds the changes whose item in `errors` is None, if there are any."""

    write: Write | None
    errors: list[RequestError | None]


class Writer:
    def __init__(
        self,
        session: Session,
        read_entries: Callable[[Sequence[Prefix]], Awaitable[list[Entry | None]]],
        read_fresh_entries: FreshRead,
        submit_request: Callable[[Request], Awaitable[Commit]],
    ) -> None:
        self._session = session
        self._read_entries = read_entries
        self._read_fresh_entries = read_fresh_entries
        self._submit_request = submit_request
        self._clock = Clock(session)
        self._epoch_starts = EpochStarts(session)
        path = session.config.state_directory / session.config.cluster.cluster_id.hex()
        self._pending = PendingChanges(LockDirectory(path.with_suffix(".queued")))
        self._undecided = UndecidedRequests(path.with_suffix(".undecided"))
        self._epoch_polls: list[asyncio.Task[None]] = []
        self._called_at_us = self._epoch_confirmed_at_us = 0
        # When the first batch since the last receipt, refusal or idle period began.
        self._waiting_since_us: int | None = None

    async def close(self) -> None:
        await cancel_tasks(self._epoch_polls)

    @contextmanager
    def track_call(self, changes: Sequence[Change]) -> Iterator[None]:
        """Encloses `changes` from before their call's first suspension to their last request."""
        self._called_at_us = get_monotonic_us()
        if not self._pending:
            self._waiting_since_us = None
        if all(task.done() for task in self._epoch_polls):
            self._epoch_polls = [asyncio.create_task(self._poll_epochs())]
        with self._pending.track_changes(changes):
            yield

    def build_change(self, prefix: Prefix, route: Route | None, issued_at_us: int) -> Change:
        """Raises for a value that would make a whole request invalid."""
        if route is not None:
            if not isinstance(route, Route):
                raise TypeError(f"route is {route!r}, expected a Route or None")
            route.check_next_hops()
        return Change(normalize_prefix(prefix), route, issued_at_us)

    def compute_call_timeout_s(self, issued_at_us: int) -> float:
        """Returns the remaining time of a call that shares a batch, or waits behind others.

        Only time in which no batch gets a result counts, or a long queue would always fail.
        """
        now_us = get_monotonic_us()
        waited_us = now_us - max(issued_at_us, self._waiting_since_us or now_us)
        deadline_s = self._session.compute_write_deadline_s(min(len(self._pending), MAX_BATCH_SIZE))
        return deadline_s + BATCH_ERROR_DELAY_S - (now_us + waited_us) / 1e6

    def compute_deadline_unix_us(self, deadline_s: float) -> int:
        return self._clock.compute_deadline_unix_us(deadline_s)

    def find_violation(self, change: Change | Update) -> str | None:
        operator_id = self._get_key().operator_id
        return self._session.config.cluster.find_violation(operator_id, change.prefix, change.route)

    def has_expired(self, request: Request, error: RequestError) -> bool:
        minimum_epoch = self._session.config.cluster.minimum_request_epoch
        return request.epoch < minimum_epoch and self._is_refusal(error)

    async def sign_changes(self, changes: Sequence[Change]) -> Write:
        write = (await self.sign_batch(changes, is_atomic=True)).write
        assert write is not None
        return write

    async def sign_batch(self, changes: Sequence[Change], *, is_atomic: bool = False) -> Batch:
        """Ranks each change by the time of its issue, and above each entry that is not later."""
        key, prefixes = self._get_key(), dict.fromkeys(change.prefix for change in changes).keys()
        # These may be decided, and removed, before the read below returns without them.
        undecided = self._undecided.find_entries(prefixes)
        started_at_us = get_monotonic_us()
        self._waiting_since_us = self._waiting_since_us or started_at_us
        deadline_s = self._session.compute_write_deadline_s(len(changes))
        if is_atomic and changes:
            timeout_s = self.compute_call_timeout_s(changes[0].issued_at_us)
            deadline_s = min(deadline_s, started_at_us / 1e6 + timeout_s)
        with apply_deadline(deadline_s):
            pairs = zip(prefixes, await self._read_entries(list(prefixes)), strict=True)
            read_at_us = get_monotonic_us()
            self._epoch_confirmed_at_us = max(self._epoch_confirmed_at_us, started_at_us)
            await self._clock.synchronize()
            issued_at_us = min((change.issued_at_us for change in changes), default=read_at_us)
            await self._epoch_starts.confirm_starts(issued_at_us)
        current_entries = {prefix: entry for prefix, entry in pairs if entry}
        cluster = self._session.config.cluster
        self._undecided.remove_dominated(current_entries, cluster.minimum_request_epoch)
        undecided += self._undecided.find_entries(prefixes)
        known_entries = defaultdict(list)
        for prefix, entry in current_entries.items():
            known_entries[prefix].append((entry, self._clock.get_time_us(read_at_us), True))
        for prefix, entry in undecided:
            known_entries[prefix].append((entry, self._get_time_us() + MAX_RECORD_LEAD_US, False))

        request_epoch, updates, errors = cluster.epoch, [], list[RequestError | None]()
        for change in changes:
            try:
                epoch, version = self._rank_change(change, known_entries.get(change.prefix, ()))
            except RequestError as error:
                if is_atomic:
                    raise
                errors.append(error)
                continue
            errors.append(None)
            request_epoch = min(request_epoch, epoch)
            updates.append(Update(change.prefix, version, change.route))
        if errors and not updates:
            return Batch(None, errors)
        request = key.sign_request(cluster.select_epoch(request_epoch), updates)
        await self._undecided.add_request(request)
        signed = [change for change, error in zip(changes, errors, strict=True) if not error]
        return Batch(Write(request, signed, current_entries, deadline_s), errors)

    async def commit_batch(self, batch: Batch) -> list[ChangeResult | Exception]:
        results = iter(await self._commit_separately(batch.write) if batch.write else ())
        return [error or next(results) for error in batch.errors]

    async def commit_atomically(self, write: Write) -> Commit:
        try:
            return await self.commit_request(write.request, write.deadline_s)
        except RequestError as error:
            if self.has_expired(write.request, error):
                indexes = await self._find_renewable_indexes(write)
                if len(indexes) == len(write.changes):
                    return await self.commit_atomically(await self._renew_write(write, indexes))
            if not all(self._is_blocked_withdrawal(change, error) for change in write.changes):
                raise
        indexes = list(range(len(write.changes)))
        absent_indexes, certificate = await self._prove_absence(write, indexes)
        indexes = [index for index in indexes if index not in absent_indexes]
        commit = Commit(None, [], certificate)
        if updates := [write.request.updates[index] for index in indexes]:
            commit = await self._commit_updates(updates, write.request.epoch)
        outcomes: list[Outcome] = ["applied"] * len(write.changes)
        for index, outcome in zip(indexes, commit.outcomes, strict=True):
            outcomes[index] = outcome
        return replace(commit, outcomes=outcomes)

    async def commit_request(self, request: Request, deadline_s: float = math.inf) -> Commit:
        """Submits a recorded request. Signs its updates again if their rank was too low."""
        try:
            with apply_deadline(deadline_s):
                commit = await self._submit_request(request)
        except RequestError as error:
            if not self._is_refusal(error):
                raise
            self._waiting_since_us = None
            proven = await self._read_outcomes(request)
            if proven or not self._may_be_admitted(request, error):
                self._undecided.remove_request(request)
            elif error.count_refusals() >= len(error.errors_by_node.keys() - error.unreached_nodes):
                self._undecided.mark_refused(request)
            if proven is None:
                raise
            return proven
        self._waiting_since_us = None
        self._undecided.remove_request(request)
        minimum_epoch = self._session.config.cluster.minimum_request_epoch
        self._undecided.remove_dominated(request.build_entries(), minimum_epoch)
        updates = {index: request.updates[index] for index in self._find_outdated_updates(commit)}
        updates |= self._outrank_future_versions(commit)
        if not updates:
            return commit
        try:
            later = await self._commit_updates(
                list(updates.values()), commit.certificate.height.epoch
            )
        except RequestError as error:
            if self._is_refusal(error):
                return commit
            raise
        outcomes = dict(enumerate(commit.outcomes)) | dict(
            zip(updates, later.outcomes, strict=True)
        )
        receipts = tuple(filter(None, (later.receipt, *later.later_receipts)))
        return Commit(commit.receipt, list(outcomes.values()), later.certificate, receipts)

    async def _commit_separately(self, write: Write) -> list[ChangeResult | Exception]:
        """Like `commit_request`, but after a refusal commits the updates that did not cause it."""
        updates = write.request.updates
        if len(updates) == 1:
            commit = await self.commit_atomically(write)
            return [ChangeResult(commit.outcomes[0], commit)]
        try:
            commit = await self.commit_request(write.request, write.deadline_s)
            return [ChangeResult(outcome, commit) for outcome in commit.outcomes]
        except RequestError as error:
            if not self._is_refusal(error):
                raise
            results: list[ChangeResult | Exception] = [error] * len(updates)
            has_expired = self.has_expired(write.request, error)
            is_full = self._is_full_table(error)
        if has_expired and (indexes := await self._find_renewable_indexes(write)):
            renewed = await self._commit_separately(await self._renew_write(write, indexes))
            for index, result in zip(indexes, renewed, strict=True):
                results[index] = result
            return results

        async def commit_indexes(indexes: list[int]) -> bool:
            """Sets the results of `indexes`, and returns whether they are committed."""
            try:
                part = await self._commit_updates(
                    [updates[i] for i in indexes], write.request.epoch
                )
            except RequestError as error:
                for index in indexes:
                    results[index] = error
                return False
            for index, outcome in zip(indexes, part.outcomes, strict=True):
                results[index] = ChangeResult(outcome, part)
            return True

        replacing_indexes, inserting_indexes = list[int](), list[int]()
        for index, update in enumerate(updates):
            if reason := self.find_violation(update):
                results[index] = ValueError(reason)
            elif update.prefix in write.current_entries:
                replacing_indexes.append(index)
            else:
                inserting_indexes.append(index)
        if replacing_indexes:
            await commit_indexes(replacing_indexes)
        if is_full and inserting_indexes:
            # A table without room for the first new prefix needs no bisection.
            first_index = inserting_indexes.pop(0)
            if not await commit_indexes([first_index]) and self._is_full_table(
                results[first_index]
            ):
                inserting_indexes.clear()
        # Bisects for the leading new prefixes that fit in the table.
        index_count = len(inserting_indexes)
        while inserting_indexes:
            if await commit_indexes(inserting_indexes[:index_count]):
                del inserting_indexes[:index_count]
            else:
                del inserting_indexes[index_count - 1 :]
            index_count = (len(inserting_indexes) + 1) // 2

        blocked_indexes = [
            index
            for index, change in enumerate(write.changes)
            if self._is_blocked_withdrawal(change, results[index])
        ]
        if not blocked_indexes:
            return results
        try:
            absent_indexes, certificate = await self._prove_absence(write, blocked_indexes)
        except RequestError:
            return results
        for index in absent_indexes:
            results[index] = ChangeResult("applied", Commit(None, ["applied"], certificate))
        if remaining_indexes := [i for i in blocked_indexes if i not in absent_indexes]:
            await commit_indexes(remaining_indexes)
        return results

    async def _find_renewable_indexes(self, write: Write) -> list[int]:
        """Returns the changes of an expired `write` that were issued after the collection."""
        minimum_epoch = self._session.config.cluster.minimum_request_epoch
        await self._epoch_starts.confirm_starts(min(item.issued_at_us for item in write.changes))
        start_us = self._epoch_starts.get_starts_us().get(minimum_epoch)
        return [
            index
            for index, update in enumerate(write.request.updates)
            if start_us is not None
            and start_us <= write.changes[index].issued_at_us
            and update.version <= self._get_time_us()
            and not self.find_violation(update)
        ]

    async def _renew_write(self, write: Write, indexes: list[int]) -> Write:
        """Signs the updates of `indexes` for minimum_request_epoch, with the same versions."""
        cluster = self._session.config.cluster
        request = self._get_key().sign_request(
            cluster.select_epoch(cluster.minimum_request_epoch),
            [write.request.updates[index] for index in indexes],
        )
        await self._undecided.add_request(request)
        changes = [write.changes[index] for index in indexes]
        return Write(request, changes, write.current_entries, math.inf)

    async def _read_outcomes(self, request: Request) -> Commit | None:
        """An epoch's nodes refuse a revoked or expired request, even if their table holds it."""
        if self._session.config.cluster.epoch == request.epoch:
            return None
        prefixes = [update.prefix for update in request.updates]
        held_entries, certificate = await self._read_fresh_entries(prefixes)
        pairs = [
            (Entry(request.epoch, update.version, request.operator_id, update.route), held)
            for update, held in zip(request.updates, held_entries, strict=True)
        ]
        has_expired = request.epoch < self._session.config.cluster.minimum_request_epoch
        is_decided = any(entry == held for entry, held in pairs)
        outcomes: list[Outcome] = []
        for entry, held in pairs:
            # A collection may have removed its tombstone, or that of a later withdrawal.
            if held == entry or (has_expired and held is None and entry.route is None):
                outcomes.append("applied")
            elif is_decided or (
                held and held.epoch >= entry.epoch and held.version > entry.version
            ):
                outcomes.append("superseded")
            else:
                return None
        return Commit(None, outcomes, certificate)

    def _is_blocked_withdrawal(self, change: Change, result: ChangeResult | Exception) -> bool:
        """Whether a full table may be the only reason that `change` has failed with `result`."""
        return (
            change.route is None and self._is_full_table(result) and not self.find_violation(change)
        )

    def _is_full_table(self, result: ChangeResult | Exception) -> bool:
        """An expired request has the same status."""
        return (
            isinstance(result, RequestError)
            and result.count_refusals([Status.FAILED_PRECONDITION])
            > self._session.config.cluster.max_faulty_count
        )

    async def _prove_absence(
        self, write: Write, indexes: list[int]
    ) -> tuple[set[int], Certificate]:
        """Returns those `indexes` whose prefix has no entry and no undecided announcement."""
        withdrawals = [write.changes[index] for index in indexes]
        await self._pending.wait_for_announcements(withdrawals, write.changes)
        prefixes = list({change.prefix for change in withdrawals})
        undecided = self._undecided.find_entries(prefixes)
        entries, certificate = await self._read_fresh_entries(prefixes)
        absent = {prefix for prefix, entry in zip(prefixes, entries, strict=True) if not entry}
        absent -= {prefix for prefix, entry in undecided if entry.route is not None}
        return {index for index in indexes if write.changes[index].prefix in absent}, certificate

    async def _commit_updates(self, updates: list[Update], epoch: int | None = None) -> Commit:
        cluster = self._session.config.cluster
        request = self._get_key().sign_request(
            cluster.select_epoch(epoch or cluster.epoch), updates
        )
        await self._undecided.add_request(request)
        return await self.commit_request(request)

    def _find_outdated_updates(self, commit: Commit) -> list[int]:
        """Returns the indexes of updates that an earlier write can outrank only by its epoch."""
        assert commit.receipt is not None
        request, now_us = commit.receipt.request, self._get_time_us()
        if request.epoch == commit.certificate.height.epoch:
            return []
        proof = Proof(commit.receipt.proof, commit.certificate.root)
        return [
            index
            for index, update in enumerate(request.updates)
            if (entry := proof.get_entry(update.prefix))
            and entry.version <= update.version
            and (
                update.version <= now_us or (entry.epoch > request.epoch and entry.version > now_us)
            )
        ]

    def _outrank_future_versions(self, commit: Commit) -> dict[int, Update]:
        """By index, returns a new update for each one whose read has missed a future version."""
        assert commit.receipt is not None
        request, now_us, updates = commit.receipt.request, self._get_time_us(), dict[int, Update]()
        if "superseded" not in commit.outcomes:
            return updates
        proof = Proof(commit.receipt.proof, commit.certificate.root)
        for index, update in enumerate(request.updates):
            entry, newest = (
                proof.get_entry(update.prefix),
                self._pending.get_newest_change(update.prefix),
            )
            if (
                entry
                and newest
                and newest.version == update.version <= now_us < entry.version
                and not is_issued_between(entry.version, update.version, now_us)
                and get_monotonic_us() <= newest.issued_at_us + MAX_CORRECTION_DELAY_US
            ):
                change = Change(update.prefix, update.route, newest.issued_at_us)
                successor = compute_successor(entry.version, update.version)
                _, version = self._pending.order_rank(change, newest.epoch, successor)
                if version > entry.version:
                    updates[index] = Update(update.prefix, version, update.route)
        return updates

    def _rank_change(
        self, change: Change, entries: Sequence[tuple[Entry, int, bool]]
    ) -> tuple[int, int]:
        """Returns the epoch and the version.

        Each of `entries` has the latest time of its issue, and whether it is certified.
        """
        cluster = self._session.config.cluster
        issued_us = self._clock.get_time_us(change.issued_at_us)
        issue_epoch = cluster.epoch
        starts_us = self._epoch_starts.get_starts_us()
        for epoch, start_us in starts_us.items():
            if change.issued_at_us < start_us:
                issue_epoch = min(issue_epoch, epoch - 1)
        epoch, version = issue_epoch, issued_us
        for entry, seen_us, is_certified in entries:
            if is_issued_between(entry.version, issued_us, seen_us):
                # It is later, but any version of a later epoch would outrank it.
                epoch = min(epoch, entry.epoch)
            elif entry.epoch >= issue_epoch:
                successor = compute_successor(entry.version, issued_us)
                version = max(version, successor if is_certified else entry.version + 1)
        epoch, version = self._pending.order_rank(change, epoch, version)
        # A tombstone collection may have removed a withdrawal that was issued after the change.
        minimum_epoch = cluster.minimum_request_epoch
        learned_at_us = self._session.epoch_learned_at_ns.get(minimum_epoch, 0) // 1000
        is_late = change.issued_at_us + MAX_EPOCH_DELAY_US < learned_at_us
        if epoch < minimum_epoch or (is_late and minimum_epoch not in starts_us):
            reason = f"{change.prefix} may predate minimum_request_epoch {minimum_epoch}"
            raise RequestError({}, f"nothing was signed: the change of {reason}")
        return epoch, version

    async def _poll_epochs(self) -> None:
        """A call must learn its epoch in time, also while it waits behind a slow one."""
        while (started_at_us := get_monotonic_us()) < self._called_at_us + MAX_EPOCH_DELAY_US:
            await asyncio.sleep(EPOCH_POLL_DELAY_S)
            if self._pending and self._epoch_confirmed_at_us < min(
                self._called_at_us, started_at_us
            ):
                await self._session.poll_epoch()

    def _get_key(self) -> OperatorKey:
        if self._session.config.operator_key is None:
            raise ValueError("the client configuration has no operator_key_file")
        return self._session.config.operator_key

    def _get_time_us(self) -> int:
        return self._clock.get_time_us(get_monotonic_us())

    def _may_be_admitted(self, request: Request, error: RequestError) -> bool:
        """Voters ignore the table's size, so a faulty node can add a route that all refused."""
        reached_count = len(error.errors_by_node.keys() - error.unreached_nodes)
        refusal_count = error.count_refusals([Status.FAILED_PRECONDITION])
        cluster = self._session.config.cluster
        has_route = any(update.route is not None for update in request.updates)
        return refusal_count > cluster.max_faulty_count and (
            refusal_count < reached_count
            or (has_route and request.epoch >= cluster.minimum_request_epoch)
        )

    def _is_refusal(self, error: RequestError) -> bool:
        return error.count_refusals() > self._session.config.cluster.max_faulty_count
