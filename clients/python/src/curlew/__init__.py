"""A Curlew client that trusts the cluster file and no node."""

from curlew.client import Client, Commit, Read, RequestError
from curlew.config import ClientConfig
from curlew.encoding import VerificationError
from curlew.receipt import Receipt
from curlew.table import Entry, Route

__all__ = [
    "Client",
    "ClientConfig",
    "Commit",
    "Entry",
    "Read",
    "Receipt",
    "RequestError",
    "Route",
    "VerificationError",
]
