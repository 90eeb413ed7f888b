"""Checks readiness, disk use, rate limits, and the outcomes that a schedule has recorded."""

from audit.history import CheckFunction, History, Interval

LIMIT_PROMISES = (
    *("offline_verification", "fair_limits", "term_kept", "foreign_data", "single_cluster_file"),
    *("administrator_threshold", "region_limit", "secrets", "revert"),
)
KERNEL_PROMISES = ("next_hop", "kernel_table", "control_path", "weights")
# The promises that only `Observation` events check.
OBSERVED_PROMISES = (*LIMIT_PROMISES, *KERNEL_PROMISES, "gateway", "rejoin_cost")
# `/ready/write` needs a view of at most 3 s, whose timestamp can be 0.5 s ahead.
MAX_READY_DURATION_US = 3_500_000
# Two segments of the least log limit, 4 MiB, and as much again for what is logged during a
# snapshot. The two snapshots of the audit's table have under 1 MiB.
MAX_DISK_BYTES = 17 << 20
BURST_DURATION_S = 2


def check_readiness(history: History, check: CheckFunction) -> None:
    """A node without a quorum is ready only for reads, and one with a lost disk for nothing."""
    for isolation in history.isolations:
        for sample in history.node_samples:
            if not isolation.contains(sample) or history.is_attacker(sample.node, sample):
                continue
            period = Interval(start_us=isolation.start_us, end_us=sample.start_us)
            if history.has_disk_fault(sample.node, period):
                check("readiness", not sample.is_read_ready, sample, "ready without a view")
            elif sample.node in isolation.nodes:
                check("readiness", sample.is_read_ready, sample, "not ready for reads")
                if sample.start_us > isolation.start_us + MAX_READY_DURATION_US:
                    check("readiness", not sample.is_write_ready, sample, "ready without a quorum")


def check_disk_use(history: History, check: CheckFunction) -> None:
    """Faulty nodes can enlarge the table and the proposals, so this ends at the first attack."""
    end_us = min((attack.start_us for attack in history.attacks), default=2**63)
    for sample in history.node_samples:
        if sample.end_us < end_us:
            failure = f"the data directory has {sample.disk_bytes} bytes"
            check("disk_use", sample.disk_bytes <= MAX_DISK_BYTES, sample, failure)


def check_rate_limit(history: History, check: CheckFunction) -> None:
    """Checks every period from the submission of an applied request to the receipt of another."""
    writes = sorted(history.limited_writes, key=lambda write: write.end_us)
    for first in writes:
        update_count, max_excess = 0, 0.0
        for last in writes:
            if last.start_us >= first.start_us:
                period = Interval(start_us=first.start_us, end_us=last.end_us)
                burst_count = 1 + sum(map(period.overlaps, history.burst_renewals))
                duration_s = (period.end_us - period.start_us) / 1e6
                allowance = history.rate_limit * (duration_s + BURST_DURATION_S * burst_count)
                # The count omits the one request that may exceed the burst.
                max_excess = max(max_excess, update_count - allowance)
                update_count += len(last.records)
        check("rate_limit", max_excess == 0, first, f"{max_excess:.0f} updates above the limit")


def check_servers(history: History, check: CheckFunction) -> None:
    check_readiness(history, check)
    check_disk_use(history, check)
    check_rate_limit(history, check)
    for item in history.observations:
        failure = f"got {item.actual!r}, expected {item.expected!r}"
        check(item.promise, item.actual == item.expected, item, failure)
