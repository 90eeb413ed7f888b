"""The one path of all writes, on which a later call outranks an earlier one."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from curlew.certificate import Certificate
from curlew.clock import MAX_OFFSET_US, Clock, get_monotonic_us
from curlew.pool import RequestError
from curlew.receipt import Outcome, Receipt
from curlew.request import OperatorKey, Request, Update
from curlew.session import Session
from curlew.table import Entry, Prefix, Proof, Route, normalize_prefix
from curlew.undecided import UndecidedRequests

MAX_VERSION = 2**64 - 1
# A version that ends in these three digits marks a route of a BGP gateway.
VERSION_TAGS = (998, 999)
# An epoch that is learned within this time after a change was issued counts as its epoch.
MAX_EPOCH_DELAY_US = 1_500_000


@dataclass(frozen=True)
class Commit:
    """`receipt` covers all changes, and `later_receipts` those that were signed again."""

    receipt: Receipt
    outcomes: list[Outcome]
    certificate: Certificate
    later_receipts: tuple[Receipt, ...] = ()


@dataclass(frozen=True)
class ChangeResult:
    """`commit` also covers the other changes of the same request."""

    outcome: Outcome
    commit: Commit


@dataclass(frozen=True)
class Change:
    prefix: Prefix
    route: Route | None
    # The monotonic time at which the caller asked for it.
    issued_at_us: int


@dataclass(frozen=True)
class Write:
    """A recorded request, and the entries that were read for it."""

    request: Request
    current_entries: dict[Prefix, Entry] = field(repr=False)


class Writer:
    def __init__(
        self,
        session: Session,
        read_entries: Callable[[Sequence[Prefix]], Awaitable[list[Entry | None]]],
        submit_request: Callable[[Request], Awaitable[Commit]],
    ) -> None:
        self._session = session
        self._read_entries = read_entries
        self._submit_request = submit_request
        self._clock = Clock(session)
        name = f"{session.config.cluster.cluster_id.hex()}.undecided"
        self._undecided = UndecidedRequests(session.config.state_directory / name)

    def build_change(self, prefix: Prefix, route: Route | None, issued_at_us: int) -> Change:
        """Raises for a value that would make a whole request invalid."""
        if route is not None:
            if not isinstance(route, Route):
                raise TypeError(f"route is {route!r}, expected a Route or None")
            route.check_next_hops()
        return Change(normalize_prefix(prefix), route, issued_at_us)

    def find_violation(self, change: Change | Update) -> str | None:
        operator_id = self._get_key().operator_id
        return self._session.config.cluster.find_violation(operator_id, change.prefix, change.route)

    async def sign_changes(self, changes: Sequence[Change]) -> Write:
        """Ranks each change by the time of its issue, and above each entry that is not later."""
        key, prefixes = self._get_key(), dict.fromkeys(change.prefix for change in changes).keys()
        # These may be decided, and removed, before the read below returns without them.
        undecided = self._undecided.find_entries(prefixes)
        pairs = zip(prefixes, await self._read_entries(list(prefixes)), strict=True)
        current_entries = {prefix: entry for prefix, entry in pairs if entry}
        await self._clock.synchronize()
        cluster, now_us = self._session.config.cluster, self._get_time_us()
        self._check_expiry(changes)
        self._undecided.remove_dominated(current_entries, cluster.minimum_request_epoch)
        undecided += self._undecided.find_entries(prefixes)
        known_entries = defaultdict(list)
        for prefix, entry in (*current_entries.items(), *undecided):
            known_entries[prefix].append(entry)

        epoch, updates, versions = cluster.epoch, [], dict[Prefix, int]()
        for change in changes:
            issued_us = self._clock.get_time_us(change.issued_at_us)
            version = max(issued_us, versions.get(change.prefix, 0) + 1)
            for entry in known_entries.get(change.prefix, ()):
                if issued_us + 2 * MAX_OFFSET_US < entry.version <= now_us:
                    # It is later, but any version of a later epoch would outrank it.
                    epoch = min(epoch, entry.epoch)
                elif entry.epoch >= cluster.epoch:
                    version = max(version, entry.version + 1)
            while version % 1000 in VERSION_TAGS:
                version += 1
            versions[change.prefix] = version
            updates.append(Update(change.prefix, min(version, MAX_VERSION), change.route))
        request = key.sign_request(cluster.select_epoch(epoch), updates)
        await self._undecided.add_request(request)
        return Write(request, current_entries)

    async def commit_request(self, request: Request) -> Commit:
        """Submits a recorded request. After an epoch change, signs its updates again."""
        try:
            commit = await self._submit_request(request)
        except RequestError as error:
            if self._is_refusal(error):
                self._undecided.remove_request(request)
            raise
        self._undecided.remove_request(request)
        minimum_epoch = self._session.config.cluster.minimum_request_epoch
        self._undecided.remove_dominated(request.build_entries(), minimum_epoch)
        indexes = self._find_outdated_updates(commit)
        if not indexes:
            return commit
        later = await self._commit_updates([request.updates[index] for index in indexes])
        outcomes = dict(enumerate(commit.outcomes)) | dict(
            zip(indexes, later.outcomes, strict=True)
        )
        receipts = (later.receipt, *later.later_receipts)
        return Commit(commit.receipt, list(outcomes.values()), later.certificate, receipts)

    async def commit_separately(self, write: Write) -> list[ChangeResult | Exception]:
        """Like `commit_request`, but after a refusal commits the updates that did not cause it."""
        updates = write.request.updates
        try:
            commit = await self.commit_request(write.request)
            return [ChangeResult(outcome, commit) for outcome in commit.outcomes]
        except RequestError as error:
            if len(updates) == 1 or not self._is_refusal(error):
                raise
            results: list[ChangeResult | Exception] = [error] * len(updates)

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
        # Bisects for the leading new prefixes that fit in the table.
        index_count = len(inserting_indexes)
        while inserting_indexes:
            if await commit_indexes(inserting_indexes[:index_count]):
                del inserting_indexes[:index_count]
            else:
                del inserting_indexes[index_count - 1 :]
            index_count = (len(inserting_indexes) + 1) // 2
        return results

    async def _commit_updates(self, updates: list[Update], epoch: int | None = None) -> Commit:
        cluster = self._session.config.cluster
        request = self._get_key().sign_request(
            cluster.select_epoch(epoch or cluster.epoch), updates
        )
        await self._undecided.add_request(request)
        return await self.commit_request(request)

    def _find_outdated_updates(self, commit: Commit) -> list[int]:
        """Returns the indexes of updates that an earlier write can outrank only by its epoch."""
        request, now_us = commit.receipt.request, self._get_time_us()
        if request.epoch == commit.certificate.height.epoch:
            return []
        proof = Proof(commit.receipt.proof, commit.certificate.root)
        return [
            index
            for index, update in enumerate(request.updates)
            if (entry := proof.get_entry(update.prefix))
            and entry.version <= update.version <= now_us
        ]

    def _check_expiry(self, changes: Sequence[Change]) -> None:
        """A tombstone collection may have removed a withdrawal that was issued after a change."""
        epoch = self._session.config.cluster.minimum_request_epoch
        learned_at_us = self._session.epoch_learned_at_ns.get(epoch, 0) // 1000
        for change in changes:
            if change.issued_at_us + MAX_EPOCH_DELAY_US < learned_at_us:
                reason = f"the change of {change.prefix} may predate minimum_request_epoch {epoch}"
                raise RequestError({}, f"nothing was signed: {reason}")

    def _get_key(self) -> OperatorKey:
        if self._session.config.operator_key is None:
            raise ValueError("the client configuration has no operator_key_file")
        return self._session.config.operator_key

    def _get_time_us(self) -> int:
        return self._clock.get_time_us(get_monotonic_us())

    def _is_refusal(self, error: RequestError) -> bool:
        return error.count_refusals() > self._session.config.cluster.max_faulty_count
