"""Shows that each check can fail, on histories signed with a quorum of known keys."""

from dataclasses import replace
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest
from py_arkworks_bls12381 import G1Point, G2Point

from audit.checker import PROMISES, Checker
from audit.formats.certificate import HEADER, VOTE_TAG, Height
from audit.formats.cluster import Cluster, Node, Origin
from audit.formats.control import Drain, Renewal
from audit.formats.encoding import compute_hash, encode_bytes, encode_integer
from audit.formats.table import TICK_KIND, Entry, Route, encode_control_key, encode_key
from audit.history import (
    ArchivedChange,
    Call,
    CandidateRead,
    Command,
    ControlRead,
    Delivery,
    Fault,
    HealthyPeriod,
    History,
    Interval,
    NodeSample,
    OrderedWrite,
    SelectionRead,
    SessionRead,
    TableRead,
    TimedWrite,
    Write,
)
from audit.report import read_promises
from audit.server_checks import OBSERVED_PROMISES
from audit.sessions import classify_output

# Every node's secret key is 1.
CLUSTER = Cluster(bytes(32), bytes(32), 1, 1, [Node("", "", b"", G2Point())] * 4, {})
CLUSTER = replace(CLUSTER, origins={1: Origin("near", 1, lease_s=10), 2: Origin("far", 2)})
NEXT_CLUSTER = replace(CLUSTER, cluster_hash=b"2" * 32, epoch=2)
COLLECTING_CLUSTER = replace(NEXT_CLUSTER, minimum_request_epoch=2)
ROUTE = Route((ip_address("192.0.2.1"),))
LOW, HIGH = (Entry(1, version, 0, ROUTE).encode() for version in (1, 2))
TOMBSTONE = Entry(1, 3, 0, None).encode()
A, B, C, D = (encode_key(ip_network(f"10.{index}.0.0/16")) for index in range(4))
SAVED_TABLE = {A: HIGH}
FULL_TABLE = {A: HIGH, B: LOW, C: LOW}
ORIGIN_PREFIX = ip_network("10.9.0.0/16")
FAR_ROUTE = Route((ip_address("192.0.2.2"),))
CANDIDATES = {
    encode_key(ORIGIN_PREFIX, origin_id): Entry(1, 1, 0, route).encode()
    for origin_id, route in ((1, ROUTE), (2, FAR_ROUTE))
}
NEAR_FIRST, FAR_FIRST = (
    Route(first.next_hops + second.next_hops)
    for first, second in ((ROUTE, FAR_ROUTE), (FAR_ROUTE, ROUTE))
)
DRAIN_RECORD = Drain(1, 1).build_record(1, 0)


def build_interval(time_s):
    return {"start_us": time_s * 10**6, "end_us": time_s * 10**6 + 1000}


def build_answer(time_s, sequence, table, timestamp_s=None, cluster=CLUSTER):
    leaf = b"".join(bytes([1 + len(key + value)]) + key + value for key, value in table.items())
    timestamp_us = (timestamp_s or sequence) * 10**6
    height = (cluster.epoch, 1, sequence)
    header = HEADER.pack(cluster.cluster_hash, *height, timestamp_us, compute_hash(leaf))
    vote = G1Point.hash_to_curve(header, VOTE_TAG)
    return build_interval(time_s) | {
        "status": "OK",
        "certificate": header + b"\7".ljust(32, b"\0") + (vote + vote + vote).to_xy_bytes_be(),
        "proof": encode_bytes(b"\1\1" + encode_integer(len(leaf)) + leaf),
    }


def add_table_read(history, node, *answer):
    history.table_reads.append(TableRead(node=node, **build_answer(*answer)))


def add_session_read(history, time_s, sequence, table, **fields):
    read = SessionRead(
        session="client",
        routes={A: ROUTE},
        certificate=build_answer(time_s, sequence, table)["certificate"],
        age_ms=(time_s - sequence) * 1000,
        **build_interval(time_s),
    )
    history.session_reads.append(replace(read, **fields))


def add_pruned_read(history):
    add_table_read(history, 0, 30, 30, FULL_TABLE)
    read = history.table_reads[-1]
    read.proof = encode_bytes(b"\1\2" + HEADER.unpack_from(read.certificate)[-1])


def add_next_epoch(history, cluster, table, *, withdraws=True):
    history.clusters.append(cluster)
    if withdraws:
        answer = build_answer(26, 26, FULL_TABLE | {A: TOMBSTONE})
        history.writes.append(Write(node=0, records=[(A, TOMBSTONE)], **answer))
    add_table_read(history, 0, 30, 1, table, 30, cluster)


def add_older_relay_view(history):
    add_table_read(history, -1, 26, 25, FULL_TABLE)
    add_table_read(history, -1, 27, 4, SAVED_TABLE)


def add_old_view_during_catch_up(history, target_height=(1, 1, 4), sequences=range(7, 12)):
    """Node 0 refuses a read at 8 s, and serves its old view at 10 s. Node 2 shows new views."""
    refusal = TableRead(node=0, status="UNAVAILABLE", **build_interval(8))
    history.table_reads.append(replace(refusal, target_height=target_height))
    for sequence in sequences:
        answer = build_answer(sequence, sequence, SAVED_TABLE)
        time_us = (sequence + 7) * 500_000 + 500_000
        history.table_reads.append(
            TableRead(node=2, **answer | {"start_us": time_us, "end_us": time_us})
        )
    add_table_read(history, 0, 10, 2, SAVED_TABLE)


def remove_signer(history):
    """Leaves a valid aggregate of q - 1 votes."""
    header = history.writes[0].certificate[: HEADER.size]
    vote = G1Point.hash_to_curve(header, VOTE_TAG)
    history.writes[0].certificate = header + b"\3".ljust(32, b"\0") + (vote + vote).to_xy_bytes_be()


def add_command(history, time_s, result, exit_code):
    fields = build_interval(time_s) | {"result": result, "exit_code": exit_code}
    history.commands.append(Command(name="add", node=1, **fields))


def build_origin_table(clock_s, lease_s=0):
    """Has the ticks of f + 1 nodes, and a renewal of the origin `near`."""
    tick = encode_integer(1) + encode_integer(1000 * clock_s)
    ticks = {encode_control_key(TICK_KIND, node): tick for node in range(2)}
    return FULL_TABLE | CANDIDATES | ticks | dict([Renewal(1, 1000 * lease_s).build_record(1, 0)])


def add_origin_read(history, read_type, time_s, table):
    history.origin_reads.append(read_type(node=0, **build_answer(time_s, time_s, table)))


def add_selection(history, route, lower_table, upper_table):
    """A reader selects `route` at 52 s, between proven views at 51 and 53 s."""
    add_origin_read(history, CandidateRead, 51, lower_table)
    add_origin_read(history, CandidateRead, 53, upper_table)
    read = SelectionRead(
        session="selecting",
        routes={},
        certificate=build_answer(52, 52, lower_table)["certificate"],
        age_ms=0,
        region="",
        labels={},
        matches={ORIGIN_PREFIX[1]: (ORIGIN_PREFIX, route)},
        **build_interval(52),
    )
    history.session_reads.append(read)


def add_clock_gain(history, gain_s, outage_nodes=()):
    """The clock advances by `gain_s` from 60 to 70 s, while `outage_nodes` have no quorum."""
    history.isolations.append(Fault(nodes=outage_nodes, start_us=61 * 10**6, end_us=69 * 10**6))
    add_origin_read(history, ControlRead, 60, build_origin_table(1))
    add_origin_read(history, ControlRead, 70, build_origin_table(1 + gain_s, 1))


def add_saved_drain(history):
    answer = build_answer(60, 60, build_origin_table(1) | dict([DRAIN_RECORD]))
    history.writes.append(Write(node=0, records=[DRAIN_RECORD], **answer))
    add_origin_read(history, ControlRead, 61, build_origin_table(1))


def add_ordered_write(history, metric, result="applied"):
    fields = {"metric": metric, "result": result, "height": Height(1, 1, 2)}
    history.ordered_writes.append(OrderedWrite(session="add", **fields, **build_interval(2)))


def add_archived_change(history, sequence, table):
    """Replaces the archive's first view that has the ordered write."""
    change = ArchivedChange(
        session="archive",
        routes={A: ROUTE},
        certificate=build_answer(sequence, sequence, table)["certificate"],
        age_ms=(40 - sequence) * 1000,
        metric=ROUTE.metric,
        follows_gap=False,
        **build_interval(40),
    )
    history.session_reads[:] = [read for read in history.session_reads if read.session != "archive"]
    history.session_reads.append(change)


def add_lower_metric(history):
    """The higher version is of the earlier write."""
    history.ordered_key = D
    for time_s, metric in ((30, 2), (31, 1)):
        route = replace(ROUTE, metric=metric)
        history.command_routes.add((D, route))
        add_table_read(
            history, 0, time_s, time_s, FULL_TABLE | {D: Entry(1, time_s, 0, route).encode()}
        )


def add_delivery(history, time_s, sequence, installed_count=2):
    fields = {"is_confirmed": True, "relay_count": 2, "installed_count": installed_count}
    history.deliveries.append(
        Delivery(height=Height(1, 1, sequence), **fields, **build_interval(time_s))
    )


def add_undelivered_view(history):
    add_delivery(history, 26, 25)
    add_table_read(history, -2, 27, 4, SAVED_TABLE)


def add_early_overload(history):
    history.writes[1] = replace(
        history.writes[1], status="RESOURCE_EXHAUSTED", **build_interval(10)
    )


def add_node_sample(history, time_s, **fields):
    defaults = {"node": 1, "is_read_ready": True, "is_write_ready": True, "disk_bytes": 0}
    history.node_samples.append(NodeSample(**defaults | fields, **build_interval(time_s)))


def add_limited_writes(history, *times_s):
    history.limited_writes += [
        Write(node=0, records=[(A, LOW)], **build_interval(time_s)) for time_s in times_s
    ]


def build_history():
    """Returns a correct history, in which the view with sequence N is proposed at N seconds."""
    history = History(
        clusters=[CLUSTER],
        unauthenticated_calls=[Call(node=0, status="SSLError")],
        relay_lookups=[
            Call(node=-1, status=status, **build_interval(time_s))
            for time_s, status in enumerate(["503", "OK", "OK"])
        ],
        relay_uptimes=[Fault(nodes=[-1], start_us=0)],
        healthy_periods=[HealthyPeriod(name="heal", regions=[0], start_us=0, end_us=3 * 10**6)],
        timed_writes=[
            TimedWrite(region=0, start_us=0, end_us=end_us) for end_us in [2_000_000] * 99 + [2**63]
        ],
        writes=[
            Write(node=0, records=[(A, LOW), (A, HIGH)], **build_answer(2, 2, SAVED_TABLE)),
            Write(node=1, records=[(B, LOW), (C, LOW)], status="UNAVAILABLE", **build_interval(12)),
        ],
        paired_keys={B: C},
        isolations=[Fault(nodes=[1], start_us=10 * 10**6, end_us=20 * 10**6)],
        disk_losses=[Fault(nodes=[2], start_us=11 * 10**6)],
        disk_rollbacks=[Fault(nodes=[0], start_us=7 * 10**6)],
        attacks=[Fault(nodes=[3], start_us=10**6)],
        rate_limit=1,
        relay_outages=[Fault(nodes=[-1], start_us=8 * 10**6, end_us=10 * 10**6)],
        ordered_key=A,
        origin_prefixes=[ORIGIN_PREFIX],
        lease_keepers={1: 0},
    )
    add_node_sample(history, 0)
    add_node_sample(history, 14, is_write_ready=False)
    add_limited_writes(history, 5)
    for promise in OBSERVED_PROMISES:
        history.record_observation(promise, "", 0, 0)
    history.writes.append(replace(history.writes[0], node=3, proof=b"invalid"))
    add_table_read(history, 1, 13, 4, SAVED_TABLE)
    add_table_read(history, 1, 5, 4, SAVED_TABLE)
    add_table_read(history, 0, 5, 4, SAVED_TABLE)
    add_table_read(history, 0, 25, 25, FULL_TABLE)
    history.table_reads.append(TableRead(node=2, status="UNAVAILABLE", **build_interval(14)))
    add_session_read(history, 3, 2, SAVED_TABLE)
    add_session_read(history, 5, 4, SAVED_TABLE)
    add_command(history, 12, "unavailable", 4)
    add_ordered_write(history, ROUTE.metric)
    add_archived_change(history, 2, SAVED_TABLE)
    add_delivery(history, 3, 2)
    history.session_reads[0].is_fresh = True
    history.command_routes |= {
        (key, Entry.decode(value).route) for key, value in CANDIDATES.items()
    }
    return history


def test_correct_history_passes_every_check():
    history = build_history()
    add_selection(history, NEAR_FIRST, build_origin_table(0), build_origin_table(1))
    add_clock_gain(history, 10)
    checker = Checker(history)
    assert checker.violations == {}
    assert all(checker.check_counts[promise] for promise in PROMISES)


@pytest.mark.parametrize("arguments", [{"target_height": ()}, {"sequences": ()}])
def test_old_view_without_news_or_certificates_is_no_violation(arguments):
    history = build_history()
    add_old_view_during_catch_up(history, **arguments)
    assert "old_disk" not in Checker(history).violations


@pytest.mark.parametrize("clocks_s", [(9, 11, 0), (11, 12, 10)], ids=["expiry", "renewal"])
def test_selection_between_views_that_differ_is_undetermined(clocks_s):
    history, (lower_s, upper_s, lease_s) = build_history(), clocks_s
    add_selection(history, ROUTE, build_origin_table(lower_s), build_origin_table(upper_s, lease_s))
    checker = Checker(history)
    assert (checker.violations, checker.check_counts["undetermined_selections"]) == ({}, 1)


def test_restart_renews_one_burst():
    history = build_history()
    history.burst_renewals.append(Interval(**build_interval(5)))
    add_limited_writes(history, 5, 5, 5, 5)
    assert Checker(history).violations == {}
    add_limited_writes(history, 5)
    assert "rate_limit" in Checker(history).violations


def test_collected_tombstone_is_no_violation():
    history = build_history()
    add_next_epoch(history, COLLECTING_CLUSTER, {B: LOW, C: LOW})
    assert Checker(history).violations == {}


VIOLATIONS = [
    ("saved", lambda history: add_table_read(history, 0, 3, 3, {})),
    ("saved", lambda history: add_table_read(history, 0, 3, 3, {A: LOW})),
    ("comparable", lambda history: add_table_read(history, 0, 30, 30, SAVED_TABLE)),
    ("comparable", lambda history: add_session_read(history, 30, 25, SAVED_TABLE)),
    ("monotonic", lambda history: add_session_read(history, 6, 2, SAVED_TABLE)),
    ("authorized", lambda history: add_table_read(history, 3, 30, 30, FULL_TABLE | {D: LOW})),
    ("authorized", lambda history: setattr(history.writes[0], "is_authorized", False)),
    ("authorized", add_pruned_read),
    ("unavailable", lambda history: setattr(history.writes[1], "status", "TimeoutError")),
    ("unavailable", lambda history: setattr(history.writes[1], "status", "RESOURCE_EXHAUSTED")),
    ("unavailable", lambda history: add_table_read(history, 1, 15, 15, SAVED_TABLE)),
    ("last_view", lambda history: setattr(history.table_reads[0], "status", "UNAVAILABLE")),
    ("age", lambda history: add_session_read(history, 9, 4, SAVED_TABLE, age_ms=1)),
    ("atomic", lambda history: add_table_read(history, 0, 22, 22, SAVED_TABLE | {B: LOW})),
    ("valid_answer", lambda history: history.attacks.clear()),
    ("valid_answer", lambda history: history.writes[0].records.append((B, LOW))),
    (
        "certified_route",
        lambda history: add_session_read(history, 6, 4, SAVED_TABLE, routes={A: None}),
    ),
    ("later_height", lambda history: add_table_read(history, 3, 30, 24, FULL_TABLE, 30)),
    ("node_monotonic", lambda history: add_table_read(history, 0, 30, 4, SAVED_TABLE)),
    ("lost_disk", lambda history: add_table_read(history, 2, 15, 15, SAVED_TABLE)),
    ("lost_disk", lambda history: add_table_read(history, 2, 30, 4, SAVED_TABLE)),
    ("old_disk", lambda history: add_table_read(history, 0, 8, 2, SAVED_TABLE)),
    ("old_disk", add_old_view_during_catch_up),
    ("saved", lambda history: add_next_epoch(history, NEXT_CLUSTER, {B: LOW, C: LOW})),
    ("saved", lambda history: add_next_epoch(history, COLLECTING_CLUSTER, FULL_TABLE)),
    ("saved", lambda history: add_next_epoch(history, COLLECTING_CLUSTER, {}, withdraws=False)),
    ("unavailable", lambda history: add_command(history, 12, "behind", 9)),
    ("valid_answer", remove_signer),
    ("valid_answer", lambda history: history.session_receipts.append(history.writes.pop())),
    (
        "certified_route",
        lambda history: add_session_read(history, 26, 25, FULL_TABLE, is_complete=True),
    ),
    ("node_monotonic", add_older_relay_view),
    ("relay_view", lambda history: setattr(history.relay_lookups[-1], "status", "503")),
    ("credential", lambda history: setattr(history.unauthenticated_calls[0], "status", "OK")),
    ("exit_code", lambda history: add_command(history, 30, "unavailable", 0)),
    ("exit_code", lambda history: add_command(history, 30, "unauthorized", 6)),
    ("exit_code", lambda history: add_command(history, 30, "expired", 1)),
    ("exit_code", lambda history: add_command(history, 30, "unconfirmed_expiry", 4)),
    ("fresh", lambda history: add_session_read(history, 26, 4, SAVED_TABLE, is_fresh=True)),
    ("write_order", lambda history: add_ordered_write(history, 0, "superseded")),
    ("write_order", lambda history: add_ordered_write(history, 1)),
    ("write_order", add_lower_metric),
    ("delivery", lambda history: add_delivery(history, 9, 2)),
    ("delivery", lambda history: add_delivery(history, 3, 2, installed_count=1)),
    ("delivery", add_undelivered_view),
    ("archive", lambda history: add_archived_change(history, 25, FULL_TABLE)),
    ("saved", add_saved_drain),
    (
        "authorized",
        lambda history: add_origin_read(history, ControlRead, 60, dict([DRAIN_RECORD])),
    ),
    ("selection", lambda history: add_selection(history, FAR_FIRST, *[build_origin_table(10)] * 2)),
    (
        "selection",
        lambda history: add_selection(history, NEAR_FIRST, *[build_origin_table(11)] * 2),
    ),
    ("lease_clock", lambda history: add_clock_gain(history, -1)),
    ("lease_clock", lambda history: add_clock_gain(history, 15)),
    ("lease_clock", lambda history: add_clock_gain(history, 10, outage_nodes=[1, 2])),
    ("lease_kept", lambda history: add_clock_gain(history, 11)),
    ("unavailable", add_early_overload),
    ("readiness", lambda history: add_node_sample(history, 14)),
    ("readiness", lambda history: add_node_sample(history, 11, is_read_ready=False)),
    ("readiness", lambda history: add_node_sample(history, 12, node=2)),
    ("disk_use", lambda history: add_node_sample(history, 0, disk_bytes=18 << 20)),
    ("rate_limit", lambda history: add_limited_writes(history, 5, 5, 5)),
    ("rate_limit", lambda history: add_limited_writes(history, *[6, 7, 8, 9] * 2)),
    *(
        (promise, lambda history, promise=promise: history.record_observation(promise, "", 0, 1))
        for promise in OBSERVED_PROMISES
    ),
    ("latency", lambda history: setattr(history.timed_writes[0], "end_us", 2_000_001)),
]


@pytest.mark.parametrize(("promise", "modify_history"), VIOLATIONS)
def test_violation_is_detected(promise, modify_history):
    history = build_history()
    modify_history(history)
    assert promise in Checker(history).violations


@pytest.mark.parametrize(
    ("error", "exit_code", "duration_us", "is_valid"),
    [
        ("other", 1, 1000, True),
        ("other", 4, 3_300_000, False),
        ("unavailable", 4, 3_300_000, True),
        ("unavailable", 1, 3_300_000, False),
        ("unavailable", 4, 1000, False),
    ],
)
def test_only_a_timeout_may_leave_an_expiry_unconfirmed(error, exit_code, duration_us, is_valid):
    output = {"error": error, "message": "node 3: request expired: epoch is 1"}
    history = build_history()
    history.clusters[-1] = replace(history.clusters[-1], minimum_request_epoch=2)
    add_command(history, 30, classify_output(output), exit_code)
    history.commands[-1].end_us = history.commands[-1].start_us + duration_us
    assert ("exit_code" not in Checker(history).violations) == is_valid


def test_expiry_of_more_than_f_nodes_is_confirmed():
    message = "node 3: request expired: epoch is 1 (40 nodes failed this way)"
    assert classify_output({"error": "unavailable", "message": message}) == "expired"


def test_every_promise_has_a_violation_case():
    assert {promise for promise, _ in VIOLATIONS} == set(PROMISES)


def test_documented_evidence_exists():
    root = Path(__file__).parents[2]
    checks = {name for promise in read_promises() for name in promise.checks}
    tests = {name for promise in read_promises() for name in promise.rust_tests}
    paths = [*root.glob("crates/**/*.rs"), *root.glob("testing/**/*.rs")]
    source = "".join(path.read_text() for path in paths)
    assert checks == set(PROMISES)
    assert tests and [name for name in tests if f"fn {name}(" not in source] == []
