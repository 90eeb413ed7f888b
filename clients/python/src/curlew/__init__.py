"""A Curlew client that trusts the cluster file and no node."""

from curlew.client import Client, Read, TableUpdate
from curlew.config import ClientConfig
from curlew.encoding import VerificationError
from curlew.pool import RequestError
from curlew.receipt import Receipt
from curlew.table import Entry, Route
from curlew.trie import Table
from curlew.writer import ChangeResult, Commit

__all__ = [
    "ChangeResult",
    "Client",
    "ClientConfig",
    "Commit",
    "Entry",
    "Read",
    "Receipt",
    "RequestError",
    "Route",
    "Table",
    "TableUpdate",
    "VerificationError",
]
