"""A whole verified table."""

from collections.abc import Iterator

from curlew import _native
from curlew.route import Address, Entry, Prefix, Route


class Table:
    """The entries of one view. Tables share their unchanged parts, so keeping one is cheap."""

    def __init__(self, table: _native.Table) -> None:
        self._table = table

    @property
    def root(self) -> bytes:
        return self._table.root

    @property
    def route_count(self) -> int:
        return self._table.route_count

    def get_entry(self, prefix: Prefix) -> Entry | None:
        return self._table.get_entry(prefix)

    def lookup_address(self, address: Address) -> tuple[Prefix, Entry] | None:
        """Returns the longest prefix that contains `address` and has a route."""
        return self._table.lookup_address(address)

    def iter_entries(self) -> Iterator[tuple[Prefix, Entry]]:
        """Yields routes and tombstones in prefix order, IPv4 first."""
        cursor = self._table.open_cursor()
        while (entries := cursor.read_entries()) is not None:
            yield from entries

    def iter_routes(self) -> Iterator[tuple[Prefix, Route]]:
        cursor = self._table.open_cursor()
        while (routes := cursor.read_routes()) is not None:
            yield from routes

    def find_changes(self, previous: "Table") -> dict[Prefix, Route | None]:
        """Returns this table's route for each prefix whose route differs in `previous`."""
        cursor, changes = self._table.find_changes(previous._table), dict[Prefix, Route | None]()
        while cursor.read_changes(changes):
            pass
        return changes
