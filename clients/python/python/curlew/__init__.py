"""A Curlew client that trusts the cluster file and no node."""

from curlew._native import Cluster
from curlew.certificate import Certificate, Height
from curlew.client import ChangeResult, Client, Read, TableUpdate
from curlew.config import ClientConfig
from curlew.errors import RequestError, VerificationError
from curlew.receipt import Commit, Receipt, Request, Update
from curlew.route import Entry, Route
from curlew.table import Table

__all__ = [
    "Certificate",
    "ChangeResult",
    "Client",
    "ClientConfig",
    "Cluster",
    "Commit",
    "Entry",
    "Height",
    "Read",
    "Receipt",
    "Request",
    "RequestError",
    "Route",
    "Table",
    "TableUpdate",
    "Update",
    "VerificationError",
]
