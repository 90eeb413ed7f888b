"""Checks the limits of docs/api.md against real nodes."""

import time
from contextlib import closing
from dataclasses import replace
from ipaddress import IPv6Network, ip_address, ip_network

import pytest
from grpclib.exceptions import GRPCError

from audit.config import AuditConfig
from audit.connection import Connection
from audit.formats.encoding import compute_hash
from audit.formats.request import REQUEST_TAG, Update
from audit.formats.table import Route
from audit.processes import wait_until
from audit.rpc.monitor_pb2 import GetStatusRequest
from audit.rpc.updates_pb2 import SubmitRequest

pytestmark = pytest.mark.xdist_group("api")

ROUTE = Route((ip_address("192.0.2.1"), ip_address("2001:db8::1")), 10)
PREFIX = ip_network("10.0.0.0/8")


@pytest.fixture
def key(deployment):
    return AuditConfig.load(deployment.config_path).operator_key


async def test_repeated_request_is_harmless(deployment):
    withdrawn = ip_network("10.1.0.0/16")
    request = deployment.sign_request([Update(PREFIX, 1, ROUTE), Update(withdrawn, 1, ROUTE)])
    assert await deployment.deliver_request(request) == ["applied", "applied"]
    withdrawal = deployment.sign_request([Update(withdrawn, 2, None)])
    assert await deployment.deliver_request(withdrawal) == ["applied"]

    async def is_withdrawal_kept():
        return await deployment.deliver_request(request) == ["applied", "superseded"]

    # A node answers a decided request from its own view, which may lack the withdrawal for now.
    await wait_until("a receipt from a view with the withdrawal", is_withdrawal_kept)


async def test_largest_request_commits(deployment):
    route = Route(tuple(ip_address(f"2001:db8::{index + 1}") for index in range(8)), 2**32 - 1)
    request = deployment.sign_request(
        Update(IPv6Network(f"2001:db8::{index:x}/128"), 2**64 - 1 - index, route)
        for index in range(10_000)
    )
    assert await deployment.deliver_request(request) == ["applied"] * 10_000


async def test_connection_refuses_the_key_of_another_node(deployment):
    nodes, config = deployment.cluster.nodes, AuditConfig.load(deployment.config_path)
    connection = Connection(nodes[0].api_address, nodes[1].identity_key, config.credential_file)
    with pytest.raises(OSError, match="is not identity_key"):
        await connection.get_status(GetStatusRequest())


async def fetch_refusal(deployment, request_bytes, expected_text="", **fields):
    with closing(deployment.connect_node(0)) as connection, pytest.raises(GRPCError) as refusal:
        await connection.submit(SubmitRequest(request=request_bytes, **fields))
    assert expected_text in refusal.value.message
    return refusal.value.status.name


@pytest.mark.parametrize(
    ("update_count", "updates_hex"),
    [
        pytest.param(0, "", id="no_updates"),
        pytest.param(10_001, "00080a" * 10_001, id="too_many_updates"),
        pytest.param(2, "00080a", id="truncated"),
        pytest.param(1, "00080a00", id="trailing_byte"),
        pytest.param(1, "00070b", id="host_bit"),
        pytest.param(1, "00210a00000000", id="prefix_length_33"),
        pytest.param(1, "40080a", id="unknown_flag"),
        pytest.param(1, "20080a" + "00" * 8, id="redundant_version"),
        pytest.param(1, "01080a0000000002c0000201", id="unused_family_bit"),
        pytest.param(1, "09080a0000000000" + "c0000201" * 9, id="nine_next_hops"),
    ],
)
async def test_node_refuses_signed_malformed_request(deployment, key, update_count, updates_hex):
    cluster = deployment.cluster
    body = key.sign_request(cluster, []).encode_body()[:-2]
    body += update_count.to_bytes(2, "little") + bytes.fromhex(updates_hex)
    signature = key.secret.sign(REQUEST_TAG + cluster.cluster_id + compute_hash(body))
    assert await fetch_refusal(deployment, body + signature) == "INVALID_ARGUMENT"


@pytest.mark.parametrize(
    ("cluster_fields", "expected_status"),
    [
        ({"cluster_id": bytes(32)}, "PERMISSION_DENIED"),
        ({"epoch": 0}, "FAILED_PRECONDITION"),
    ],
)
async def test_node_refuses_other_cluster_or_epoch(
    deployment, key, cluster_fields, expected_status
):
    cluster = replace(deployment.cluster, **cluster_fields)
    request = key.sign_request(cluster, [Update(PREFIX, 2**63, ROUTE)])
    assert await fetch_refusal(deployment, request.encode()) == expected_status


async def test_node_is_unavailable_for_request_of_later_epoch(deployment, key):
    cluster = replace(deployment.cluster, epoch=2)
    request = key.sign_request(cluster, [Update(PREFIX, 2**63, ROUTE)])
    expected_text = "expected at most the cluster's epoch"
    assert await fetch_refusal(deployment, request.encode(), expected_text) == "UNAVAILABLE"


async def test_node_admits_no_request_after_its_deadline(deployment):
    request = deployment.sign_request([Update(ip_network("10.2.0.0/16"), 1, ROUTE)])

    async def is_refused():
        deadline_us = time.time_ns() // 1000 - 1
        status = await fetch_refusal(deployment, request.encode(), deadline_unix_us=deadline_us)
        return status == "DEADLINE_EXCEEDED"

    await wait_until("the refusal of a node with a quorum", is_refused)
