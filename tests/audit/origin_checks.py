"""Checks the lease clock, and each reader's selection among origins (docs/origins.md)."""

from bisect import bisect_left, bisect_right
from collections import Counter
from typing import NamedTuple

from audit.client_checks import Answers
from audit.formats.certificate import Certificate
from audit.formats.encoding import VerificationError
from audit.formats.selection import Candidate, Selector
from audit.formats.table import LEASE_KIND, TICK_KIND, Prefix, Proof, encode_control_key
from audit.history import (
    Call,
    CandidateRead,
    CheckFunction,
    ControlRead,
    History,
    Interval,
    SelectionRead,
)

ORIGIN_PROMISES = ("selection", "lease_clock", "lease_kept")
# A tick leads the lease clock by up to 1 s, and can count a stall of up to 3 s afterward.
# A certified timestamp can be 0.5 s ahead.
MAX_CLOCK_LEAD_MS = 4500
# After a cut of its region, a writer has reconnected and renewed within this time.
RENEWAL_RECOVERY_US = 10_000_000


class ProvenView(NamedTuple):
    certificate: Certificate
    call: Call
    proof: Proof


class RecordingProof(Proof):
    """`inputs` has the records that the lookups in `proof` have returned."""

    def __init__(self, proof: Proof) -> None:
        self.records, self.pruned_hashes = proof.records, proof.pruned_hashes
        self.inputs: dict[bytes, bytes] = {}

    def get_value(self, key: bytes) -> bytes:
        self.inputs[key] = super().get_value(key)
        return self.inputs[key]

    def get_range(self, key_start: bytes) -> dict[bytes, bytes]:
        records = super().get_range(key_start)
        self.inputs |= records
        return records


class ViewSelector(Selector):
    """Reads all inputs at once, so it raises `VerificationError` unless the proof has them."""

    def __init__(self, history: History, view: ProvenView, region: str, labels: dict[str, str]):
        proof = RecordingProof(view.proof)
        super().__init__(proof, history.clusters[view.certificate.height.epoch - 1], region, labels)
        self.candidates = {
            prefix: Selector.list_candidates(self, prefix) for prefix in history.origin_prefixes
        }
        self.inputs = proof.inputs

    def list_candidates(self, prefix: Prefix) -> list[Candidate]:
        return self.candidates.get(prefix, [])

    def has_expired_lease(self, candidate: Candidate) -> bool:
        """A candidate is also stale if its origin has never had a lease."""
        key = encode_control_key(LEASE_KIND, candidate.origin_id)
        return candidate.is_stale and bool(self.inputs[key])


def omit_kinds(records: dict[bytes, bytes], *kinds: int) -> dict[bytes, bytes]:
    return {key: value for key, value in records.items() if key[0] not in kinds}


def build_selector(
    history: History, lower: ProvenView, upper: ProvenView, read: SelectionRead
) -> ViewSelector | None:
    """Returns None unless all views from `lower` to `upper` have the same selection."""
    first, last = (ViewSelector(history, view, read.region, read.labels) for view in (lower, upper))
    if lower.certificate.height.epoch != upper.certificate.height.epoch or (
        omit_kinds(first.inputs, LEASE_KIND, TICK_KIND)
        != omit_kinds(last.inputs, LEASE_KIND, TICK_KIND)
    ):
        return None
    # A renewal between the views changes nothing only if the earlier lease lasts until `upper`.
    for key, value in omit_kinds(first.inputs, TICK_KIND).items():
        if value != last.inputs[key] and not (value and last.is_lease_live(key, value)):
            return None
    return first if first.candidates == last.candidates else None


def check_selections(
    history: History, answers: Answers, views: list[ProvenView], check: CheckFunction
) -> Counter[str]:
    """Checks each read whose nearest proven views, below and above it, determine the selection.

    Returns how many reads were undetermined, and how many had an expired or a drained candidate.
    """
    views = [view for view in views if isinstance(view.call, CandidateRead)]
    heights = [view.certificate.height for view in views]
    counts = Counter[str]()
    for certificate, read in answers:
        if not isinstance(read, SelectionRead):
            continue
        lower = bisect_right(heights, certificate.height) - 1
        upper = bisect_left(heights, certificate.height)
        if lower < 0 or upper == len(views):
            continue
        try:
            selector = build_selector(history, views[lower], views[upper], read)
        except VerificationError as error:
            calls = [views[lower].call, views[upper].call]
            is_attack = any(fault.overlaps(call) for fault in history.attacks for call in calls)
            check("selection", is_attack, read, f"a proof lacks an input: {error}")
            continue
        if not selector:
            counts["undetermined_selections"] += 1
            continue
        for address, match in read.matches.items():
            prefix = selector.find_longest_match(address)
            expected = prefix and (prefix, selector.select_route(prefix))
            check("selection", match == expected, read, f"{match} for {address}, not {expected}")
            candidates = selector.list_candidates(prefix) if prefix else []
            counts["expired_selections"] += any(map(selector.has_expired_lease, candidates))
            counts["drained_selections"] += any(item.is_drained for item in candidates)
    return counts


def count_quorum_time_ms(history: History, time_us: int) -> int:
    """Returns `time_us` without the earlier periods that had no quorum."""
    cluster = history.clusters[0]
    outage_us = sum(
        max(0, min(fault.end_us, time_us) - fault.start_us)
        for fault in history.isolations
        if len(cluster.nodes) - len(fault.nodes) < cluster.quorum
    )
    return (time_us - outage_us) // 1000


def is_cut_from_quorum(history: History, node: int, period: Interval) -> bool:
    """Returns whether a partition during `period` left a quorum without `node`."""
    cluster = history.clusters[0]
    return any(
        node in fault.nodes
        and fault.overlaps(period)
        and len(cluster.nodes) - len(fault.nodes) >= cluster.quorum
        for fault in history.partitions
    )


def check_leases(history: History, views: list[ProvenView], check: CheckFunction) -> None:
    """The clock counts only time with a quorum, and a lease that is being renewed stays live."""
    previous_clock_ms = 0
    # The least lead of the clock over the time with a quorum, in any earlier view.
    min_lead_ms = 2**63
    for certificate, read, proof in views:
        if not isinstance(read, ControlRead):
            continue
        selector = Selector(proof, history.clusters[certificate.height.epoch - 1], "", {})
        clock_ms = selector.compute_lease_clock_ms()
        # The view was certified between these two times.
        earliest_ms = count_quorum_time_ms(history, certificate.timestamp_us)
        latest_ms = count_quorum_time_ms(history, read.end_us)
        gain_ms = clock_ms - latest_ms - min_lead_ms
        failure = f"the lease clock is {clock_ms} ms after {previous_clock_ms} ms"
        check("lease_clock", clock_ms >= previous_clock_ms, read, failure)
        failure = f"the lease clock has gained {gain_ms} ms"
        check("lease_clock", gain_ms <= MAX_CLOCK_LEAD_MS, read, failure)
        previous_clock_ms, min_lead_ms = clock_ms, min(min_lead_ms, clock_ms - earliest_ms)
        recent = Interval(
            start_us=certificate.timestamp_us - RENEWAL_RECOVERY_US, end_us=read.end_us
        )
        for origin_id, node in history.lease_keepers.items():
            key = encode_control_key(LEASE_KIND, origin_id)
            if (value := proof.get_value(key)) and not is_cut_from_quorum(history, node, recent):
                failure = f"the lease of origin {origin_id} is stale at {clock_ms} ms"
                check("lease_kept", selector.is_lease_live(key, value), read, failure)
