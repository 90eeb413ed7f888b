"""What clients sent and received, unverified, and the faults that were in effect."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from audit.formats.certificate import Height
from audit.formats.cluster import Cluster
from audit.formats.table import Address, Prefix, Route

Record = tuple[bytes, bytes]
# By table key. None means that the prefix has no route.
Routes = dict[bytes, Route | None]
# The longest match of each address.
Matches = dict[Address, tuple[Prefix, Route] | None]
# The `Call.node` of each relay.
RELAY_NODES = (-1, -2)


def get_time_us() -> int:
    """Returns Unix time, which the nodes on this machine also put in certificates."""
    return time.time_ns() // 1000


def format_relay_name(node: int) -> str:
    """Returns the relay's `--name`, which is also the session of its lookups."""
    return f"relay-{-1 - node}"


@dataclass(kw_only=True)
class Interval:
    start_us: int = field(default_factory=get_time_us)
    end_us: int = 2**63

    def contains(self, other: "Interval") -> bool:
        return self.start_us <= other.start_us and other.end_us <= self.end_us

    def overlaps(self, other: "Interval") -> bool:
        return self.start_us <= other.end_us and other.start_us <= self.end_us


# Counts one check. Takes the promise, whether it was kept, the event and the failure's description.
CheckFunction = Callable[[str, bool, Interval, str], None]


@dataclass(kw_only=True)
class Call(Interval):
    """One call to `node`, without failover and without `minimum_height`."""

    # Negative for an edge relay.
    node: int
    # The name of a gRPC status or of a transport error.
    status: str = "PENDING"
    certificate: bytes = b""
    proof: bytes = b""


@dataclass(kw_only=True)
class Write(Call):
    records: list[Record]
    is_authorized: bool = True


@dataclass(kw_only=True)
class TableRead(Call):
    # Whether the read named every prefix that was submitted before it ended.
    is_complete: bool = True
    # After a refused read, the target of the catch-up that the node reported before this one.
    target_height: tuple[int, ...] = ()


@dataclass(kw_only=True)
class CandidateRead(Call):
    """Proves the candidates of `History.origin_prefixes`, with their leases and drains."""


@dataclass(kw_only=True)
class ControlRead(Call):
    """Proves all leases, ticks and drains."""


@dataclass(kw_only=True)
class SessionRead(Interval):
    """What a verifying client reported to its user. The reads of one `session` are sequential."""

    session: str
    routes: Routes
    # Whether the client also reported that the view has no other route.
    is_complete: bool = False
    certificate: bytes
    age_ms: int
    is_fresh: bool = False


@dataclass(kw_only=True)
class SelectionRead(SessionRead):
    """The routes that a reader with this region and these labels selected among origins."""

    region: str
    labels: dict[str, str]
    matches: Matches


@dataclass(kw_only=True)
class ArchivedChange(SessionRead):
    """A change of `History.ordered_key` that `route history` lists."""

    metric: int
    follows_gap: bool


@dataclass(kw_only=True)
class OrderedWrite(Interval):
    """Sets `History.ordered_key`. It starts after the previous one, with a higher `metric`."""

    session: str
    metric: int
    # Its `error` or `outcome`.
    result: str
    height: Height | None


@dataclass(kw_only=True)
class Delivery(Interval):
    """A write that was certified at `height`, and the result of its `--wait-for-relays`."""

    height: Height
    is_confirmed: bool
    relay_count: int
    installed_count: int


@dataclass(kw_only=True)
class Command(Interval):
    """One `curlew route` process."""

    name: str
    # A node of the region in which it ran.
    node: int
    exit_code: int = 0
    # Its `error` or `outcome`, or another key of the checker's `EXIT_CODES`.
    result: str = ""


@dataclass(kw_only=True)
class TimedWrite(Interval):
    """From the scheduled submission to a verified receipt, or to a timeout above 2 s."""

    region: int
    # How long after `start_us` the client submitted it.
    lateness_us: int = 0


@dataclass(kw_only=True)
class HealthyPeriod(Interval):
    """Healthy links connected a quorum of honest nodes and the clients of `regions`."""

    name: str
    regions: list[int]


@dataclass(kw_only=True)
class NodeSample(Interval):
    node: int
    is_read_ready: bool
    is_write_ready: bool
    # Without the `*.damaged` files.
    disk_bytes: int


@dataclass(kw_only=True)
class Observation(Interval):
    """An outcome that `promise` determines without the rest of the history."""

    promise: str
    name: str
    expected: object
    actual: object


@dataclass(kw_only=True)
class Fault(Interval):
    nodes: list[int]


@dataclass
class History:
    # The cluster file of each epoch.
    clusters: list[Cluster] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    table_reads: list[TableRead] = field(default_factory=list)
    session_reads: list[SessionRead] = field(default_factory=list)
    # Receipts that a verifying client accepted, after any failover.
    session_receipts: list[Write] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    timed_writes: list[TimedWrite] = field(default_factory=list)
    ordered_key: bytes = b""
    ordered_writes: list[OrderedWrite] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    # The only prefixes with candidates of other origins than `default`.
    origin_prefixes: list[Prefix] = field(default_factory=list)
    origin_reads: list[CandidateRead | ControlRead] = field(default_factory=list)
    # By origin id: a node of the region in which a client of the product renews the lease.
    lease_keepers: dict[int, int] = field(default_factory=dict)
    # Calls with a revoked credential, or with one from an unknown authority.
    unauthenticated_calls: list[Call] = field(default_factory=list)
    # HTTP lookups. Their answers are in `session_reads`.
    relay_lookups: list[Call] = field(default_factory=list)
    # These relays were listening.
    relay_uptimes: list[Fault] = field(default_factory=list)
    # These relays could install no view, and no node restarted, so the nodes still knew them.
    relay_outages: list[Fault] = field(default_factory=list)
    healthy_periods: list[HealthyPeriod] = field(default_factory=list)
    # Routes given to `curlew route`, which chooses their versions.
    command_routes: set[tuple[bytes, Route | None]] = field(default_factory=set)
    # Pairs of keys that every request sets together, to one value.
    paired_keys: dict[bytes, bytes] = field(default_factory=dict)
    # These nodes could not reach a quorum of voting nodes.
    isolations: list[Fault] = field(default_factory=list)
    # The links between these nodes and the others were cut, in one direction or both.
    partitions: list[Fault] = field(default_factory=list)
    # These nodes were Byzantine.
    attacks: list[Fault] = field(default_factory=list)
    # These nodes or relays were down at `start_us`, and then started with an empty disk.
    disk_losses: list[Fault] = field(default_factory=list)
    # The same, with an old disk.
    disk_rollbacks: list[Fault] = field(default_factory=list)
    node_samples: list[NodeSample] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    # The applied writes of an operator whose `max_updates_per_second` is `rate_limit`.
    limited_writes: list[Write] = field(default_factory=list)
    rate_limit: int = 0
    # The restarts and epoch changes during those writes.
    burst_renewals: list[Interval] = field(default_factory=list)

    def record_observation(self, promise: str, name: str, expected: object, actual: object) -> None:
        item = Observation(promise=promise, name=name, expected=expected, actual=actual)
        item.end_us = item.start_us
        self.observations.append(item)

    def is_attacker(self, node: int, period: Interval) -> bool:
        return any(node in attack.nodes and attack.overlaps(period) for attack in self.attacks)

    def has_disk_fault(self, node: int, period: Interval) -> bool:
        """Returns whether `node` got an old or an empty disk during `period`."""
        return any(
            node in fault.nodes and period.start_us <= fault.start_us <= period.end_us
            for fault in (*self.disk_losses, *self.disk_rollbacks)
        )


# A server's or a client's answer that has a certificate.
Answer = Call | SessionRead
