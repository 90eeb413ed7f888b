"""Checks the Python client and the limits of docs/api.md against real nodes."""

import asyncio
from dataclasses import replace
from ipaddress import IPv6Network, ip_address, ip_network

import pytest
from grpclib.exceptions import GRPCError

from audit.deployment import Deployment
from audit.processes import TIMEOUT_S
from curlew import Client, ClientConfig, RequestError, Route
from curlew.certificate import Height
from curlew.connection import Connection
from curlew.encoding import compute_hash
from curlew.request import REQUEST_TAG, Update
from curlew.v1.monitor_pb2 import GetStatusRequest
from curlew.v1.updates_pb2 import SubmitRequest

pytestmark = pytest.mark.xdist_group("second_worker")

ROUTE = Route((ip_address("192.0.2.1"), ip_address("2001:db8::1")), 10)
PREFIX = ip_network("10.0.0.0/8")


@pytest.fixture(scope="module")
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture(scope="module")
def client(runner, tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("api") / "testnet")

    async def start_client():
        await deployment.start()
        return Client(ClientConfig.load(deployment.config_path), TIMEOUT_S)

    try:
        client = runner.run(start_client())
        yield client
        runner.run(client.__aexit__())
    finally:
        runner.run(deployment.stop())


async def retry_write(submit):
    """On an overloaded machine a write may take over 3 s, which nodes report as unavailable."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            try:
                return await submit()
            except RequestError as error:
                print(error)
                await asyncio.sleep(1)


def test_client_announces_withdraws_and_reads(runner, client):
    longer_prefix, address = ip_network("10.1.0.0/16"), ip_address("10.1.2.3")
    changes = {PREFIX: ROUTE, longer_prefix: ROUTE}
    commit = runner.run(retry_write(lambda: client.submit_changes(changes)))
    assert commit.outcomes == ["applied", "applied"]
    prefix, entry = runner.run(client.lookup_address(address)).value
    assert (prefix, entry.route) == (longer_prefix, ROUTE)

    runner.run(retry_write(lambda: client.submit_changes({longer_prefix: None})))
    replay = runner.run(retry_write(lambda: client.submit_request(commit.receipt.request)))
    assert replay.outcomes == ["applied", "superseded"]
    assert runner.run(client.lookup_address(address)).value[0] == PREFIX
    assert runner.run(client.lookup_address(ip_address("192.0.2.1"))).value is None


def test_largest_request_commits(runner, client):
    route = Route(tuple(ip_address(f"2001:db8::{index + 1}") for index in range(8)), 2**32 - 1)
    updates = [
        Update(IPv6Network(f"2001:db8::{index:x}/128"), 2**64 - 1 - index, route)
        for index in range(10_000)
    ]
    request = client.config.operator_key.sign_request(client.config.cluster, updates)
    commit = runner.run(retry_write(lambda: client.submit_request(request)))
    assert commit.outcomes == ["applied"] * 10_000


def test_client_refuses_views_below_its_minimum_height(runner, client, monkeypatch):
    monkeypatch.setattr(client, "minimum_height", Height(2, 0, 0))
    with pytest.raises(RequestError, match="is below"):
        runner.run(client.get_entries([PREFIX]))


def test_connection_refuses_the_key_of_another_node(runner, client):
    async def fetch_status():
        nodes, credential_file = client.config.cluster.nodes, client.config.credential_file
        connection = Connection(nodes[0].api_address, nodes[1].identity_key, credential_file)
        await connection.get_status(GetStatusRequest())

    with pytest.raises(OSError, match="is not identity_key"):
        runner.run(fetch_status())


def fetch_refusal(runner, client, request_bytes, expected_text=""):
    with pytest.raises(GRPCError) as refusal:
        runner.run(client.connections[0].submit(SubmitRequest(request=request_bytes)))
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
def test_node_refuses_signed_malformed_request(runner, client, update_count, updates_hex):
    key, cluster = client.config.operator_key, client.config.cluster
    body = key.sign_request(cluster, []).encode_body()[:-2]
    body += update_count.to_bytes(2, "little") + bytes.fromhex(updates_hex)
    signature = key.secret.sign(REQUEST_TAG + cluster.cluster_id + compute_hash(body))
    assert fetch_refusal(runner, client, body + signature) == "INVALID_ARGUMENT"


@pytest.mark.parametrize(
    ("cluster_fields", "expected_status"),
    [
        ({"cluster_id": bytes(32)}, "PERMISSION_DENIED"),
        ({"epoch": 0}, "FAILED_PRECONDITION"),
    ],
)
def test_node_refuses_other_cluster_or_epoch(runner, client, cluster_fields, expected_status):
    cluster = replace(client.config.cluster, **cluster_fields)
    request = client.config.operator_key.sign_request(cluster, [Update(PREFIX, 2**63, ROUTE)])
    assert fetch_refusal(runner, client, request.encode()) == expected_status


def test_node_is_unavailable_for_request_of_later_epoch(runner, client):
    cluster = replace(client.config.cluster, epoch=2)
    request = client.config.operator_key.sign_request(cluster, [Update(PREFIX, 2**63, ROUTE)])
    expected_text = "expected at most the cluster's epoch"
    assert fetch_refusal(runner, client, request.encode(), expected_text) == "UNAVAILABLE"
