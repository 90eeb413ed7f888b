"""Origins, and the candidates among which a reader selects (docs/origins.md)."""

from dataclasses import dataclass
from typing import Literal, Self

from curlew.route import Address, Entry

OriginState = Literal["live", "stale", "drained"]
CandidateState = OriginState | Literal["ignored", "excluded"]


@dataclass(frozen=True)
class Candidate:
    """`entry` has the route as its origin wrote it."""

    origin: str
    state: CandidateState
    entry: Entry


@dataclass(frozen=True)
class Selection:
    """The candidates that have a route, best first. `reason` says why the first one wins."""

    candidates: list[Candidate]
    reason: str | None

    @classmethod
    def _from_fields(
        cls, candidates: list[tuple[str, CandidateState, Entry]], reason: str | None
    ) -> Self:
        return cls([Candidate(*fields) for fields in candidates], reason)


@dataclass(frozen=True)
class Origin:
    """`lease_s` is 0 without a lease, and `remaining_lease_ms` is None without a live one."""

    name: str
    id: int
    distance: int
    lease_s: int
    state: OriginState
    remaining_lease_ms: int | None


@dataclass(frozen=True)
class OriginStates:
    """`origins` omits `default`. `drained_next_hops` has each one's replacement, if it has one."""

    lease_clock_ms: int
    origins: dict[str, Origin]
    drained_next_hops: dict[Address, Address | None]
