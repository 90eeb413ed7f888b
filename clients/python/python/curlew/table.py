"""A whole verified table."""

from collections.abc import Iterator
from functools import cached_property

from curlew import _native
from curlew.origins import Selection
from curlew.route import Address, Entry, Prefix, Route


class Table:
    """One view's selected entries. Tables share their unchanged parts, so keeping one is cheap."""

    def __init__(self, table: _native.Table) -> None:
        self._table = table

    @property
    def root(self) -> bytes:
        return self._table.root

    @cached_property
    def route_count(self) -> int:
        return self._table.count_routes()

    def get_entry(self, prefix: Prefix) -> Entry | None:
        return self._table.get_entry(prefix)

    def get_candidates(self, prefix: Prefix) -> Selection:
        return Selection._from_fields(*self._table.get_candidates(prefix))

    def lookup_address(self, address: Address) -> tuple[Prefix, Entry] | None:
        """Returns the longest prefix that contains `address` and has a route."""
        return self._table.lookup_address(address)

    def iter_entries(self, *, origin: str | None = None) -> Iterator[tuple[Prefix, Entry]]:
        """Yields routes and tombstones in prefix order, IPv4 first. With `origin`, only its own."""
        cursor = self._table.open_cursor(origin)
        while (entries := cursor.read_entries()) is not None:
            yield from entries

    def iter_routes(self, *, origin: str | None = None) -> Iterator[tuple[Prefix, Route]]:
        cursor = self._table.open_cursor(origin)
        while (routes := cursor.read_routes()) is not None:
            yield from routes

    def find_changes(self, previous: "Table") -> dict[Prefix, Route | None]:
        """Returns this table's route for each prefix whose route differs in `previous`."""
        cursor, changes = self._table.find_changes(previous._table), dict[Prefix, Route | None]()
        while cursor.read_changes(changes):
            pass
        return changes
