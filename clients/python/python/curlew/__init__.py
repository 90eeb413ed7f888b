"""A Curlew client that trusts the cluster file and no node."""

from curlew._native import Cluster
from curlew.certificate import Certificate, Height
from curlew.client import Client, Read, TableUpdate
from curlew.config import ClientConfig
from curlew.errors import RequestError, VerificationError
from curlew.origins import Candidate, Origin, OriginStates, Selection
from curlew.receipt import ChangeResult, Commit, Receipt, Request, Update
from curlew.relays import RelayReport
from curlew.route import Entry, Route
from curlew.table import Table

__all__ = [
    "Candidate",
    "Certificate",
    "ChangeResult",
    "Client",
    "ClientConfig",
    "Cluster",
    "Commit",
    "Entry",
    "Height",
    "Origin",
    "OriginStates",
    "Read",
    "Receipt",
    "RelayReport",
    "Request",
    "RequestError",
    "Route",
    "Selection",
    "Table",
    "TableUpdate",
    "Update",
    "VerificationError",
]
