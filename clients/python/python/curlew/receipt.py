"""Signed requests, and the evidence that they are decided."""

from dataclasses import dataclass, field
from functools import cached_property
from os import PathLike
from typing import Literal, Self

from curlew import _native
from curlew.certificate import Certificate, build_certificate
from curlew.route import Prefix, Route

Outcome = Literal["applied", "superseded"]


@dataclass(frozen=True)
class Update:
    """An announcement, or a withdrawal if `route` is None."""

    prefix: Prefix
    version: int
    route: Route | None


@dataclass(frozen=True)
class Request:
    """A signed request. Its fields are decoded from the canonical `data` at their first use."""

    data: bytes = field(repr=False)

    @property
    def epoch(self) -> int:
        return self._fields[0]

    @property
    def operator_id(self) -> int:
        return self._fields[1]

    @property
    def updates(self) -> tuple[Update, ...]:
        return self._fields[2]

    @cached_property
    def _fields(self) -> tuple[int, int, tuple[Update, ...]]:
        epoch, operator_id, updates = _native.decode_request(self.data)
        return epoch, operator_id, tuple(Update(*update) for update in updates)


@dataclass(frozen=True)
class Receipt:
    request: Request
    certificate: bytes = field(repr=False)
    proof: bytes = field(repr=False)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads, but does not verify, a file that `curlew route add --receipt` wrote."""
        request, certificate, proof = _native.load_receipt(path)
        return cls(Request(request), certificate, proof)

    def to_json(self) -> str:
        """Returns the text of a file that `load` and `curlew verify` read."""
        return _native.format_receipt(self.request.data, self.certificate, self.proof)

    def verify(self, cluster: _native.Cluster) -> list[Outcome]:
        """Returns the outcome of each update, or raises `VerificationError`."""
        return _native.verify_receipt(self.request.data, self.certificate, self.proof, cluster)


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


def build_change_results(commit: Commit) -> tuple[ChangeResult, ChangeResult]:
    """The extension module calls this once for all callers that have shared a request."""
    return ChangeResult("applied", commit), ChangeResult("superseded", commit)


def build_commit(
    receipt_parts: list[tuple[bytes, bytes, bytes]], outcomes: list[Outcome], certificate: bytes
) -> Commit:
    """The extension module calls this once for each verified result."""
    receipts = tuple(Receipt(Request(request), *parts) for request, *parts in receipt_parts)
    first = receipts[0] if receipts else None
    return Commit(first, outcomes, build_certificate(certificate), receipts[1:])
