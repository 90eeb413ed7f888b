"""Shows that each check can fail, on histories signed with a quorum of known keys."""

from dataclasses import replace
from ipaddress import ip_address, ip_network

import pytest
from py_arkworks_bls12381 import G1Point, G2Point

from audit.checker import PROMISES, Checker
from audit.history import Fault, History, SessionRead, TableRead, Write
from curlew import Entry, Route
from curlew.certificate import HEADER, VOTE_TAG
from curlew.cluster import Cluster, Node
from curlew.encoding import compute_hash, encode_bytes, encode_integer
from curlew.table import encode_key

# Every node's secret key is 1.
CLUSTER = Cluster(bytes(32), bytes(32), 1, 1, [Node("", "", b"", G2Point())] * 4, {})
ROUTE = Route((ip_address("192.0.2.1"),))
LOW, HIGH = (Entry(1, version, 0, ROUTE).encode() for version in (1, 2))
A, B, C, D = (encode_key(ip_network(f"10.{index}.0.0/16")) for index in range(4))
SAVED_TABLE = {A: HIGH}
FULL_TABLE = {A: HIGH, B: LOW, C: LOW}


def build_interval(time_s):
    return {"start_us": time_s * 10**6, "end_us": time_s * 10**6 + 1000}


def build_answer(time_s, sequence, table, timestamp_s=None):
    leaf = b"".join(bytes([1 + len(key + value)]) + key + value for key, value in table.items())
    timestamp_us = (timestamp_s or sequence) * 10**6
    header = HEADER.pack(CLUSTER.cluster_hash, 1, 1, sequence, timestamp_us, compute_hash(leaf))
    vote = G1Point.hash_to_curve(header, VOTE_TAG)
    return build_interval(time_s) | {
        "status": "OK",
        "certificate": header + b"\7".ljust(32, b"\0") + (vote + vote + vote).to_xy_bytes_be(),
        "proof": encode_bytes(b"\1\1" + encode_integer(len(leaf)) + leaf),
    }


def add_table_read(history, node, *answer):
    history.table_reads.append(TableRead(node=node, **build_answer(*answer)))


def add_session_read(history, time_s, sequence, table, route=ROUTE, age_ms=None):
    read = SessionRead(
        session="client",
        key=A,
        route=route,
        certificate=build_answer(time_s, sequence, table)["certificate"],
        age_ms=age_ms or (time_s - sequence) * 1000,
        **build_interval(time_s),
    )
    history.session_reads.append(read)


def add_pruned_read(history):
    add_table_read(history, 0, 30, 30, FULL_TABLE)
    read = history.table_reads[-1]
    read.proof = encode_bytes(b"\1\2" + HEADER.unpack_from(read.certificate)[-1])


def build_history():
    """Returns a correct history, in which the view with sequence N is proposed at N seconds."""
    history = History(
        writes=[
            Write(node=0, records=[(A, LOW), (A, HIGH)], **build_answer(2, 2, SAVED_TABLE)),
            Write(node=1, records=[(B, LOW), (C, LOW)], status="UNAVAILABLE", **build_interval(12)),
        ],
        paired_keys={B: C},
        isolations=[Fault(nodes=[1], start_us=10 * 10**6, end_us=20 * 10**6)],
        disk_losses=[Fault(nodes=[2], start_us=11 * 10**6)],
        disk_rollbacks=[Fault(nodes=[0], start_us=7 * 10**6)],
        attacks=[Fault(nodes=[3], start_us=0)],
    )
    history.writes.append(replace(history.writes[0], node=3, proof=b"invalid"))
    add_table_read(history, 1, 13, 4, SAVED_TABLE)
    add_table_read(history, 1, 5, 4, SAVED_TABLE)
    add_table_read(history, 0, 5, 4, SAVED_TABLE)
    add_table_read(history, 0, 25, 25, FULL_TABLE)
    history.table_reads.append(TableRead(node=2, status="UNAVAILABLE", **build_interval(14)))
    add_session_read(history, 3, 2, SAVED_TABLE)
    add_session_read(history, 5, 4, SAVED_TABLE)
    return history


def test_correct_history_passes_every_check():
    checker = Checker(build_history(), CLUSTER)
    assert checker.violations == {}
    assert all(checker.check_counts[promise] for promise in PROMISES)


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
    ("unavailable", lambda history: add_table_read(history, 1, 15, 15, SAVED_TABLE)),
    ("last_view", lambda history: setattr(history.table_reads[0], "status", "UNAVAILABLE")),
    ("age", lambda history: add_session_read(history, 9, 4, SAVED_TABLE, age_ms=1)),
    ("atomic", lambda history: add_table_read(history, 0, 22, 22, SAVED_TABLE | {B: LOW})),
    ("valid_answer", lambda history: history.attacks.clear()),
    ("valid_answer", lambda history: history.writes[0].records.append((B, LOW))),
    ("certified_route", lambda history: add_session_read(history, 6, 4, SAVED_TABLE, route=None)),
    ("later_height", lambda history: add_table_read(history, 3, 30, 24, FULL_TABLE, 30)),
    ("node_monotonic", lambda history: add_table_read(history, 0, 30, 4, SAVED_TABLE)),
    ("lost_disk", lambda history: add_table_read(history, 2, 15, 15, SAVED_TABLE)),
    ("lost_disk", lambda history: add_table_read(history, 2, 30, 4, SAVED_TABLE)),
    ("old_disk", lambda history: add_table_read(history, 0, 8, 2, SAVED_TABLE)),
]


@pytest.mark.parametrize(("promise", "modify_history"), VIOLATIONS)
def test_violation_is_detected(promise, modify_history):
    history = build_history()
    modify_history(history)
    assert promise in Checker(history, CLUSTER).violations


def test_every_promise_has_a_violation_case():
    assert {promise for promise, _ in VIOLATIONS} == set(PROMISES)
