"""The route that a reader selects (docs/origins.md), from a proof that must cover its inputs."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from ipaddress import ip_network

from audit.formats.cluster import Cluster, Origin
from audit.formats.control import Drain, encode_drain_key
from audit.formats.encoding import Reader
from audit.formats.table import (
    LEASE_KIND,
    MAX_NEXT_HOP_COUNT,
    MAX_WEIGHT,
    TICK_KIND,
    Address,
    Entry,
    Prefix,
    Proof,
    Route,
    encode_control_key,
    encode_key,
)


@dataclass(frozen=True)
class Candidate:
    origin_id: int
    route: Route
    is_stale: bool
    is_drained: bool
    # By position in `route.next_hops`: what the drains leave there.
    next_hops: tuple[Address | None, ...]

    @property
    def unavailability(self) -> tuple[bool, bool, bool]:
        lacks_next_hop = not (self.route.discard or any(self.next_hops))
        return lacks_next_hop, self.is_stale, self.is_drained


def read_clock_fields(value: bytes) -> tuple[int, int]:
    """Returns the epoch and `clock_ms` of a lease or a tick."""
    reader = Reader(value)
    return reader.read_integer(), reader.read_integer()


class Selector:
    """`cluster` is the epoch of the proof's view."""

    def __init__(
        self, proof: Proof, cluster: Cluster, region: str, labels: Mapping[str, str]
    ) -> None:
        self._proof = proof
        self._cluster = cluster
        self._region = region
        self._origins = {
            origin_id: origin
            for origin_id, origin in ({0: Origin("default")} | cluster.origins).items()
            if origin.relay_selector.items() <= labels.items()
        }

    def compute_lease_clock_ms(self) -> int:
        ticks = map(read_clock_fields, self._proof.get_range(bytes([TICK_KIND])).values())
        clocks_ms = sorted(
            (ms for epoch, ms in ticks if epoch == self._cluster.epoch), reverse=True
        )
        index = self._cluster.max_faulty_count
        return max([self._cluster.starting_lease_clock_ms, *clocks_ms[index : index + 1]])

    def list_candidates(self, prefix: Prefix) -> list[Candidate]:
        """Applies rules 1 to 3."""
        values = {0: self._proof.get_value(encode_key(prefix))}
        for key, value in self._proof.get_range(encode_key(prefix, 1)[:-2]).items():
            values[int.from_bytes(key[-2:])] = value
        routes = {
            origin_id: route
            for origin_id, value in values.items()
            if value and origin_id in self._origins and (route := Entry.decode(value).route)
        }

        def build_sort_key(origin_id: int) -> tuple[int, ...]:
            origin, metric = self._origins[origin_id], routes[origin_id].metric
            is_remote = origin.region != self._region
            return origin.distance, not origin.relay_selector, metric, is_remote, origin_id

        candidates = list[Candidate]()
        for origin_id in sorted(routes, key=build_sort_key):
            route = routes[origin_id]
            if not route.discard or all(other.route.discard for other in candidates):
                is_drained = bool(origin_id) and self._read_drain(origin_id).is_drained
                next_hops = tuple(map(self._substitute_next_hop, route.next_hops))
                is_stale = self._is_stale(origin_id)
                candidates.append(Candidate(origin_id, route, is_stale, is_drained, next_hops))
        return sorted(candidates, key=lambda candidate: candidate.unavailability)

    def select_route(self, prefix: Prefix) -> Route | None:
        """Applies rule 4."""
        if not (candidates := self.list_candidates(prefix)):
            return None
        first, *others = candidates
        if first.route.discard:
            return first.route
        own = first.next_hops
        if not any(own):
            own = tuple(
                self._read_drain(item).replacement or item for item in first.route.next_hops
            )
        weights = dict[Address, int]()
        for next_hop, weight in zip(own, first.route.weights, strict=False):
            if next_hop:
                weights[next_hop] = min(MAX_WEIGHT, weights.get(next_hop, 0) + weight)
        backups = (next_hop for other in others for next_hop in other.next_hops)
        next_hops = tuple(dict.fromkeys(filter(None, (*own, *backups))))[:MAX_NEXT_HOP_COUNT]
        return replace(first.route, next_hops=next_hops, weights=tuple(weights.values()))

    def find_longest_match(self, address: Address) -> Prefix | None:
        """Applies rule 5."""
        longest = None
        for length in range(address.max_prefixlen, -1, -1):
            prefix = ip_network((address, length), strict=False)
            for first in self.list_candidates(prefix)[:1]:
                if not any(first.unavailability):
                    return longest or prefix if first.route.discard else prefix
                longest = longest or prefix
        return longest

    def is_lease_live(self, key: bytes, value: bytes) -> bool:
        """Returns whether the lease record `key`, `value` is live by the proof's clock."""
        lease_ms = 1000 * self._cluster.origins[int.from_bytes(key[1:])].lease_s
        return 0 <= self.compute_lease_clock_ms() - read_clock_fields(value)[1] <= lease_ms

    def _is_stale(self, origin_id: int) -> bool:
        if not self._origins[origin_id].lease_s:
            return False
        key = encode_control_key(LEASE_KIND, origin_id)
        return not ((value := self._proof.get_value(key)) and self.is_lease_live(key, value))

    def _read_drain(self, target: int | Address) -> Drain:
        return Drain.decode_value(target, self._proof.get_value(encode_drain_key(target)))

    def _substitute_next_hop(self, next_hop: Address) -> Address | None:
        drain = self._read_drain(next_hop)
        if not drain.is_drained:
            return next_hop
        replacement = drain.replacement
        return replacement if replacement and not self._read_drain(replacement).is_drained else None
