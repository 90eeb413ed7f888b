"""Verified writes and monotonic reads."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Generic, NoReturn, Self, TypeVar

from curlew import _native
from curlew._calls import run_call
from curlew._fork import register_fork_handlers
from curlew.certificate import Certificate, Height, build_certificate
from curlew.config import ClientConfig
from curlew.origins import Origin, OriginStates, Selection
from curlew.receipt import ChangeResult, Commit
from curlew.relays import RelayReport
from curlew.route import Address, Entry, Prefix, Route
from curlew.table import Table

Value = TypeVar("Value")
# A mapping's key type is invariant, and callers have mappings of one address family.
PrefixKey = TypeVar("PrefixKey", bound=Prefix)

follower_logger = logging.getLogger("curlew.follower")
register_fork_handlers()


@dataclass(frozen=True)
class Read(Generic[Value]):
    value: Value
    certificate: Certificate


@dataclass(frozen=True)
class TableUpdate:
    """`changes` has the new route of each prefix whose route differs from the previous update's."""

    table: Table
    changes: dict[Prefix, Route | None]
    certificate: Certificate


class Client:
    """With `fresh`, a read includes every receipt that existed at its start, and needs a quorum.

    A call is repeated for `timeout_s` while the nodes are unavailable, and a write for at least
    3.3 s. Any thread, event loop or forked child may use a client. Reads select routes for the
    configured region and for `labels`.
    """

    def __init__(
        self,
        config: ClientConfig,
        timeout_s: float | None = None,
        *,
        labels: Mapping[str, str] | None = None,
    ) -> None:
        if timeout_s is not None and not timeout_s > 0:
            raise ValueError(f"timeout_s is {timeout_s}, expected a positive number or None")
        self._config = config
        self._open_session = partial(_native.Session, config, timeout_s or 0.0, dict(labels or {}))
        self._session = self._open_session()
        self._is_closed = False

    @property
    def config(self) -> ClientConfig:
        """Its `cluster` is the newest verified epoch, which also verifies earlier receipts."""
        return replace(self._config, cluster=self._session.cluster)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends the reads and watches, and waits until each write has its result."""
        self._is_closed = True
        if not self._session.is_inherited:
            await run_call(self._session.close)

    async def submit_changes(
        self, changes: Mapping[PrefixKey, Route | None], *, origin: str = "default"
    ) -> Commit:
        """Commits `changes` atomically, above earlier writes and below later ones."""
        return await run_call(self._get_session().submit_changes, changes.items(), origin)

    async def submit_change(
        self, prefix: Prefix, route: Route | None, *, origin: str = "default"
    ) -> ChangeResult:
        """Commits one change, in one signed request with those of concurrent calls.

        Of two concurrent changes of a prefix, that of the later call wins. An invalid or refused
        change fails alone.
        """
        return await run_call(self._get_session().submit_change, prefix, route, origin)

    async def renew_lease(self, origin: str) -> Commit:
        return await run_call(self._get_session().renew_lease, origin)

    async def keep_lease(self, origin: str) -> NoReturn:
        """Renews the lease until it is cancelled, or the event loop stops running.

        It logs the failures that a later renewal may not have, and raises the others.
        """
        while True:
            await run_call(self._get_session().keep_lease, origin)

    async def drain_origin(self, origin: str) -> Commit:
        return await run_call(self._get_session().set_origin_drain, origin, True)

    async def undrain_origin(self, origin: str) -> Commit:
        return await run_call(self._get_session().set_origin_drain, origin, False)

    async def drain_next_hop(self, next_hop: Address, *, to: Address | None = None) -> Commit:
        """Makes readers leave `next_hop` out of every route, or replace it with `to`."""
        return await run_call(self._get_session().set_next_hop_drain, next_hop, True, to)

    async def undrain_next_hop(self, next_hop: Address) -> Commit:
        return await run_call(self._get_session().set_next_hop_drain, next_hop, False, None)

    async def get_origin_states(self, *, fresh: bool = False) -> Read[OriginStates]:
        states, certificate = await run_call(self._get_session().get_origin_states, fresh)
        lease_clock_ms, origins, drains = states
        origins_by_name = {fields[0]: Origin(*fields) for fields in origins}
        value = OriginStates(lease_clock_ms, origins_by_name, dict(drains))
        return Read(value, build_certificate(certificate))

    async def get_entries(
        self, prefixes: Iterable[Prefix], *, fresh: bool = False, origin: str | None = None
    ) -> Read[list[Entry | None]]:
        """Reads the selected entries, or with `origin` that origin's own."""
        start_call = self._get_session().get_entries
        entries, certificate = await run_call(start_call, prefixes, origin, fresh)
        return Read(entries, build_certificate(certificate))

    async def get_candidates(self, prefix: Prefix, *, fresh: bool = False) -> Read[Selection]:
        fields, certificate = await run_call(self._get_session().get_candidates, prefix, fresh)
        return Read(Selection._from_fields(*fields), build_certificate(certificate))

    async def lookup_address(
        self, address: Address, *, fresh: bool = False
    ) -> Read[tuple[Prefix, Entry] | None]:
        match, certificate = await run_call(self._get_session().lookup_address, address, fresh)
        return Read(match, build_certificate(certificate))

    async def read_table(self, *, fresh: bool = False) -> Read[Table]:
        """Downloads the whole table of one certified view."""
        table, certificate = await run_call(self._get_session().read_table, fresh)
        return Read(Table(table), build_certificate(certificate))

    async def watch_table(self, *, fresh: bool = False) -> AsyncGenerator[TableUpdate, None]:
        """Yields the current view, without `changes`, and then later views.

        A slow consumer gets merged changes. After a second without a new view, the last one is
        repeated, so that the consumer sees its age. Only the first update can raise `RequestError`.
        """
        watch, table = await run_call(self._get_session().open_watch, fresh), None
        try:
            while True:
                changes: dict[Prefix, Route | None] = {}
                if view := await run_call(watch.receive_view, table):
                    table, cursor, certificate_data = view
                    certificate = build_certificate(certificate_data)
                    while cursor.read_changes(changes):
                        await asyncio.sleep(0)
                else:
                    follower_logger.warning("%s", watch.describe_stall())
                assert table is not None
                yield TableUpdate(Table(table), changes, certificate)
        finally:
            watch.close()

    async def wait_for_relays(self, height: Height, percent: float = 100) -> None:
        """Waits until that share of the known relays, and at least one, has installed `height`.

        It has no timeout of its own, so call it within `asyncio.timeout`.
        """
        if not 0 < percent <= 100:
            raise ValueError(f"percent is {percent}, expected above 0 and at most 100")
        await run_call(self._get_session().wait_for_relays, height, percent)

    async def list_relays(self) -> list[RelayReport]:
        """Returns the reports that a quorum of nodes holds, sorted by name."""
        reports = await run_call(self._get_session().list_relays)
        return [
            RelayReport(name, Height(*height) if height else None, lag_ms, is_silent, labels, error)
            for name, height, lag_ms, is_silent, labels, error in reports
        ]

    def _get_session(self) -> _native.Session:
        """A forked child opens its own connections at its first call."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if self._session.is_inherited:
            self._session = self._open_session()
        return self._session
