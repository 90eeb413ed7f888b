"""Routes and table entries."""

from dataclasses import dataclass
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from numbers import Integral
from typing import Self

from curlew._native import CheckedRoute

Address = IPv4Address | IPv6Address
Prefix = IPv4Network | IPv6Network

MAX_METRIC = 2**32 - 1
MAX_WEIGHT = 255


@dataclass(frozen=True)
class Route:
    """The leading next hops that have `weights` share the traffic, and later ones are backups.

    Without weights the first next hop carries all traffic. `Route(discard=True)` drops it.
    """

    next_hops: tuple[Address, ...] = ()
    metric: int = 0
    weights: tuple[int, ...] = ()
    discard: bool = False

    def __post_init__(self) -> None:
        next_hops, weights = tuple(self.next_hops), tuple(self.weights)
        if not all(isinstance(next_hop, Address) for next_hop in next_hops):
            raise TypeError(f"next_hops is {self.next_hops!r}, expected results of ip_address")
        if not isinstance(self.metric, int | Integral):
            raise TypeError(f"metric is {self.metric!r}, expected an integer")
        if not 0 <= self.metric <= MAX_METRIC:
            raise ValueError(f"metric is {self.metric}, expected 0 to {MAX_METRIC}")
        for weight in weights:
            if not isinstance(weight, int | Integral):
                raise TypeError(f"weights is {weights!r}, expected integers")
            if not 1 <= weight <= MAX_WEIGHT:
                raise ValueError(f"weights is {weights}, expected values from 1 to {MAX_WEIGHT}")
        checked = CheckedRoute(next_hops, self.metric, weights, bool(self.discard))
        vars(self).update(next_hops=next_hops, weights=weights, _checked=checked)

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        return type(self), (self.next_hops, self.metric, self.weights, self.discard)

    @classmethod
    def _from_checked(
        cls,
        next_hops: tuple[Address, ...],
        metric: int,
        weights: tuple[int, ...],
        discard: bool,
        checked: CheckedRoute,
    ) -> Self:
        """The extension module builds the routes of a view with this, without a second check."""
        # `vars` would create a dictionary, which the cycle collector has to traverse.
        route, set_field = object.__new__(cls), object.__setattr__
        set_field(route, "next_hops", next_hops)
        set_field(route, "metric", metric)
        set_field(route, "weights", weights)
        set_field(route, "discard", discard)
        set_field(route, "_checked", checked)
        return route


@dataclass(frozen=True)
class Entry:
    """The value of a prefix. `route` is None in a tombstone."""

    epoch: int
    version: int
    operator_id: int
    route: Route | None
