"""Checks the Python client against real nodes, of which the nearest is behind a faulty proxy."""

import asyncio
import functools
import itertools
import struct
import time
from contextlib import AsyncExitStack, aclosing, suppress
from dataclasses import replace
from ipaddress import ip_address, ip_network

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from grpclib import GRPCError, Status

from audit.deployment import Deployment, run_successfully
from audit.faulty_proxy import run_proxy, wait_forever
from audit.processes import TIMEOUT_S, run_curlew, wait_until
from audit.test_api import ROUTE, retry_write
from curlew import Client, ClientConfig, Receipt, RequestError, Route, VerificationError
from curlew.certificate import Height
from curlew.cluster import Cluster
from curlew.v1.epochs_pb2 import GetClusterFileRequest
from curlew.v1.views_pb2 import GetEntriesRequest

pytestmark = pytest.mark.xdist_group("second_worker")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
OTHER_ROUTE = Route((ip_address("192.0.2.2"),))


@pytest.fixture(scope="module")
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture(scope="module")
def deployment(runner, tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("client") / "testnet")
    try:
        runner.run(deployment.start())
        yield deployment
    finally:
        runner.run(deployment.stop())


@pytest.fixture
def proxy(runner, deployment, tmp_path):
    config = replace(ClientConfig.load(deployment.config_path), state_directory=tmp_path)
    stack, key_path = AsyncExitStack(), deployment.directory / "nodes/0/keys.toml"
    yield runner.run(stack.enter_async_context(run_proxy(config, key_path)))
    runner.run(stack.aclose())


def run_in_event_loop(test):
    """Runs `test` in the loop of the `runner` fixture."""

    @functools.wraps(test)
    def run_test(**arguments):
        asyncio.get_event_loop().run_until_complete(
            asyncio.wait_for(test(**arguments), 2 * TIMEOUT_S)
        )

    return run_test


async def write_routes(client, changes):
    return await retry_write(lambda: client.submit_changes(changes))


async def collect_changes(updates, commit):
    changes = {}
    async for update in updates:
        changes |= update.changes
        if update.certificate.height >= commit.certificate.height:
            return changes


def build_raw_answer(body, headers=((":status", "200"),), trailers=()):
    async def answer_call(stream):
        await stream._stream.send_headers([*headers, ("content-type", "application/grpc")])
        await stream._stream.send_data(body)
        await stream._stream.send_headers([("grpc-status", "0"), *trailers], end_stream=True)
        await wait_forever(stream)

    return answer_call


async def refuse_call(_):
    raise GRPCError(Status.UNAVAILABLE, "refused by the proxy")


@pytest.mark.parametrize(
    "answer_call",
    [
        pytest.param(build_raw_answer(b""), id="no_message"),
        pytest.param(build_raw_answer(b"\1\0\0\0\0"), id="compressed"),
        pytest.param(build_raw_answer(b"\0\0"), id="truncated_header"),
        pytest.param(build_raw_answer(b"\0\0\0\0\x09a"), id="truncated_message"),
        pytest.param(build_raw_answer(b"\0\0\0\0\1\xff"), id="invalid_protobuf"),
        pytest.param(build_raw_answer(bytes(10)), id="two_empty_messages"),
        pytest.param(build_raw_answer(bytes(5), headers=()), id="no_http_status"),
        pytest.param(build_raw_answer(bytes(5), trailers=[("a-bin", "a")]), id="invalid_base64"),
        pytest.param(build_raw_answer(bytes(5), trailers=[("a", "\xff")]), id="invalid_ascii"),
        pytest.param(wait_forever, id="silence"),
    ],
)
@run_in_event_loop
async def test_client_fails_over_after_malformed_reply(proxy, answer_call):
    prefix, proxy.answer_call = next(PREFIXES), answer_call
    async with Client(proxy.config) as client:
        commit = await write_routes(client, {prefix: ROUTE})
    async with Client(proxy.config) as client:
        replay = await retry_write(lambda: client.submit_request(commit.receipt.request))
    assert commit.outcomes == replay.outcomes == ["applied"]
    assert proxy.call_counts["get_entries"] and proxy.call_counts["submit"]


@run_in_event_loop
async def test_client_refuses_receipt_below_height_that_no_node_serves(proxy):
    async with Client(proxy.config) as client:
        commit = await write_routes(client, {next(PREFIXES): ROUTE})
        lost_height = Height(commit.certificate.height.epoch, 2**40, 0)
        await client.record_height(lost_height, is_durable=True)
    async with Client(proxy.config) as client:
        with pytest.raises(RequestError):
            await client.submit_request(commit.receipt.request)


@run_in_event_loop
async def test_connection_refuses_oversized_reply_before_buffering_it(proxy):
    proxy.answer_call = build_raw_answer(struct.pack(">BI", 0, 2**32 - 1))
    async with Client(proxy.config) as client:
        with pytest.raises(Exception, match="reply size is 4294967295"):
            await client.connections[0].get_cluster_file(GetClusterFileRequest(epoch=1))


@run_in_event_loop
async def test_calls_and_watch_return_to_own_region(proxy, monkeypatch):
    monkeypatch.setattr("curlew.follower.MIN_REMOTE_DURATION_S", 0)
    prefix, proxy.answer_call = next(PREFIXES), refuse_call
    async with Client(proxy.config) as client, aclosing(client.watch_table()) as updates:
        await anext(updates)
        proxy.answer_call = None
        proxy.call_counts.clear()
        while not (proxy.call_counts["subscribe"] and proxy.call_counts["get_entries"] >= 10):
            await client.get_entries([prefix])


@pytest.mark.parametrize("contents", [None, b"", bytes(64)], ids=["intact", "empty", "zeroed"])
@run_in_event_loop
async def test_new_client_does_not_read_backward(proxy, contents):
    prefix, replies = next(PREFIXES), []

    async def replay_first_reply(reply):
        replies.append(reply.SerializeToString())
        reply.ParseFromString(replies[0])

    proxy.reply_hooks["get_entries"] = replay_first_reply
    async with Client(proxy.config) as client:
        await write_routes(client, {prefix: ROUTE})
    if contents is not None:
        next(proxy.config.state_directory.glob("*.height")).write_bytes(contents)
    async with Client(proxy.config, TIMEOUT_S) as client:
        assert (await client.get_entries([prefix])).value[0].route == ROUTE
    assert len(replies) >= 2


@run_in_event_loop
async def test_client_shares_height_file_with_command_line(deployment):
    command = ("route", "export", "--config", deployment.config_path)
    output = await run_successfully(*command)
    async with Client(ClientConfig.load(deployment.config_path)) as client:
        assert list(await client.find_minimum_height(fresh=False)) == output["height"]
        commit = await write_routes(client, {next(PREFIXES): ROUTE})
    assert (await run_successfully(*command))["height"] >= list(commit.certificate.height)


@run_in_event_loop
async def test_fresh_read_needs_quorum(proxy):
    # The proxy has the key of node 0, so the handshakes for nodes 5 and above fail.
    addresses = proxy.config.node_addresses
    addresses = addresses[:5] + addresses[:1] * (len(addresses) - 5)
    async with Client(replace(proxy.config, node_addresses=addresses), timeout_s=2) as client:
        with pytest.raises(RequestError):
            await client.get_entries([next(PREFIXES)], fresh=True)


@run_in_event_loop
async def test_concurrent_changes_share_signature(proxy):
    prefixes = list(itertools.islice(PREFIXES, 1500))
    async with Client(proxy.config, TIMEOUT_S) as client:

        async def submit_all():
            changes = [(prefixes[0], OTHER_ROUTE), *((prefix, ROUTE) for prefix in prefixes)]
            calls = asyncio.gather(*itertools.starmap(client.submit_change, changes))
            with pytest.raises(ValueError, match=r"next hop is 127\.0\.0\.1"):
                await client.submit_change(prefixes[1], Route((ip_address("127.0.0.1"),)))
            return await calls

        results = await retry_write(submit_all)
    assert [result.outcome for result in results] == ["superseded"] + ["applied"] * 1500
    assert len({result.commit.receipt.request.signature for result in results}) == 2


@run_in_event_loop
async def test_cancellation_outranks_undecided_write_of_fast_clock(proxy, monkeypatch):
    prefix, requests, fast_time_ns = next(PREFIXES), [], time.time_ns() + 3600 * 10**9

    async def lose_request(request):
        requests.append(request)
        raise RequestError({})

    async with Client(proxy.config) as client:
        with monkeypatch.context() as patch, suppress(RequestError):
            patch.setattr(client, "submit_request", lose_request)
            patch.setattr(time, "time_ns", lambda: fast_time_ns)
            await client.submit_changes({prefix: ROUTE})
        await write_routes(client, {prefix: None})
        commit = await retry_write(lambda: client.submit_request(requests[0]))
    assert commit.outcomes == ["superseded"]


async def truncate_chunk(reply):
    reply.chunk = reply.chunk[:-1]


async def omit_later_chunks(reply):
    reply.chunk = b"\xff" * 33 + reply.chunk[33:]


@run_in_event_loop
async def test_table_equals_export_despite_faulty_chunks(proxy, deployment):
    ipv6_prefixes = ip_network("2001:db8::/32").subnets(new_prefix=47)
    prefixes = [*itertools.islice(PREFIXES, 6000), *itertools.islice(ipv6_prefixes, 3000)]
    async with Client(proxy.config, TIMEOUT_S) as client:
        await write_routes(client, dict.fromkeys([*prefixes, ip_network("::/0")], ROUTE))
        await write_routes(client, {prefixes[0]: None})
    output = await run_successfully(
        "route", "export", "--fresh", "--config", deployment.config_path
    )
    expected = [(item["prefix"], item["next_hops"]) for item in output["routes"]]
    for hooks in ({}, {"get_chunk": truncate_chunk}, {"get_chunk": omit_later_chunks}):
        proxy.reply_hooks = hooks
        async with Client(proxy.config) as client:
            routes = (await client.read_table()).value.iter_routes()
        assert [(str(key), list(map(str, route.next_hops))) for key, route in routes] == expected
    assert proxy.call_counts["get_chunk"]


async def omit_delta(reply):
    reply.delta_part = b""


async def claim_huge_delta(reply):
    reply.delta_part = b"\1\xfb\xff\xff\xff\xff"


@pytest.mark.parametrize("hook", [None, omit_delta, claim_huge_delta, wait_forever, refuse_call])
@run_in_event_loop
async def test_watch_reports_every_change_despite_faulty_source(proxy, hook):
    withdrawn, changed, unchanged, added = itertools.islice(PREFIXES, 4)
    expected = {withdrawn: None, changed: OTHER_ROUTE, added: ROUTE}
    async with Client(proxy.config) as client, aclosing(client.watch_table()) as updates:
        await write_routes(client, dict.fromkeys([withdrawn, changed, unchanged], ROUTE))
        assert (await anext(updates)).table.get_entry(changed).route == ROUTE
        proxy.reply_hooks["subscribe"] = hook
        commit = await write_routes(client, expected | {unchanged: ROUTE})
        assert await collect_changes(updates, commit) == expected


@pytest.mark.parametrize("method", ["get_entries", "read_table"])
@run_in_event_loop
async def test_read_leaves_node_whose_view_is_stale(proxy, deployment, monkeypatch, method):
    monkeypatch.setattr("curlew.session.SEARCH_TIMEOUT_S", TIMEOUT_S)
    prefix, first_replies = next(PREFIXES), {}

    async def repeat_first_reply(reply):
        reply.CopyFrom(first_replies.setdefault(type(reply), reply))

    proxy.reply_hooks = dict.fromkeys(["get_entries", "get_certificate"], repeat_first_reply)
    async with Client(proxy.config) as client:
        connection = client.connections[0]
        await connection.get_entries(GetEntriesRequest(prefixes=[str(prefix)]))
        stale_certificate = await client.fetch_certificate(connection, Height())
    async with Client(ClientConfig.load(deployment.config_path)) as client:
        await write_routes(client, {prefix: ROUTE})
    await asyncio.sleep(max(0, 2 - stale_certificate.get_age_ms() / 1000))
    async with Client(proxy.config) as client:
        read = await (
            client.read_table() if method == "read_table" else client.get_entries([prefix])
        )
    assert read.certificate.height > stale_certificate.height
    assert not proxy.call_counts["subscribe"]


@run_in_event_loop
async def test_client_follows_epoch_changes(proxy, deployment):
    withdrawn, added = itertools.islice(PREFIXES, 2)
    async with Client(proxy.config) as client, Client(proxy.config) as watcher:
        first_commit = await write_routes(client, {withdrawn: ROUTE})
        updates = watcher.watch_table()
        await anext(updates)
        await write_routes(client, {withdrawn: None})
        for epoch in (2, 3):
            await deployment.change_epoch(f"{epoch:064}", collects_tombstones=epoch == 3)
        commit = await write_routes(client, {added: ROUTE})
        assert (commit.receipt.request.epoch, commit.outcomes) == (3, ["applied"])
        assert await collect_changes(updates, commit) == {withdrawn: None, added: ROUTE}
        assert first_commit.receipt.verify(client.config.cluster) == ["applied"]
    async with Client(proxy.config) as client:
        assert client.config.cluster.cluster_hash == deployment.cluster.cluster_hash
        reply = await client.connections[0].get_cluster_file(GetClusterFileRequest(epoch=3))
    with pytest.raises(VerificationError, match="epoch is 3"):
        Cluster.decode(reply.cluster_file, proxy.config.cluster)


@run_in_event_loop
async def test_client_shares_cluster_files_with_command_line(deployment, tmp_path):
    await deployment.change_epoch(f"{99:064}", collects_tombstones=False)
    path, receipt_path = deployment.get_config_path("shares-epochs", 0), tmp_path / "receipt"

    async def add_route():
        arguments = ("10.255.0.0/24", "--next-hop", "192.0.2.1", "--receipt", receipt_path)
        return (await run_curlew("route", "add", *arguments, "--config", path))[0] == 0

    await wait_until("a receipt of the new epoch", add_route)
    async with Client(ClientConfig.load(path)) as client:
        assert Receipt.load(receipt_path).verify(client.config.cluster) == ["applied"]

    path = deployment.get_config_path("stores-epochs", 0)
    async with Client(ClientConfig.load(path)) as client:
        await write_routes(client, {next(PREFIXES): ROUTE})
    await run_successfully("verify", receipt_path, "--config", path)


@run_in_event_loop
async def test_client_verifies_epochs_before_its_cluster_file(deployment, tmp_path):
    config = ClientConfig.load(deployment.config_path)
    config = replace(
        config, cluster=Cluster.load(deployment.cluster_path), state_directory=tmp_path
    )
    async with Client(config) as client:
        commit = await write_routes(client, {next(PREFIXES): ROUTE})
    await deployment.change_epoch(f"{98:064}", collects_tombstones=False)
    config = replace(config, cluster=Cluster.load(deployment.cluster_path))
    async with Client(config) as client:
        assert commit.receipt.verify(client.config.cluster) == ["applied"]
    # A node serves a view of the previous epoch until the new one has certified its first.
    async with Client(replace(config, state_directory=tmp_path / "empty")) as client:
        certificate = await client.call_with_failover(
            lambda node: client.verify_certificate(node, commit.receipt.certificate, Height())
        )
    assert certificate == commit.certificate


@run_in_event_loop
async def test_client_follows_epoch_change_when_every_node_has_another_key(deployment, tmp_path):
    config, cluster = ClientConfig.load(deployment.config_path), deployment.cluster
    retired_key = Ed25519PrivateKey.generate().public_key()
    nodes = [replace(node, identity_key=retired_key) for node in cluster.nodes]
    await deployment.change_epoch("f" * 64, collects_tombstones=False)
    config = replace(config, cluster=replace(cluster, nodes=nodes), state_directory=tmp_path)
    async with Client(config) as client, asyncio.timeout(TIMEOUT_S):
        while client.config.cluster.epoch == cluster.epoch:
            with suppress(RequestError):
                await client.get_entries([ip_network("10.0.0.0/8")])


@run_in_event_loop
async def test_discard_and_weighted_routes_are_committed_and_read(proxy):
    next_hops = tuple(map(ip_address, ["192.0.2.1", "2001:db8::1", "192.0.2.3"]))
    routes = {
        next(PREFIXES): Route(discard=True, metric=5),
        next(PREFIXES): Route(next_hops, weights=(3, 1)),
    }
    async with Client(proxy.config) as client:
        commit = await write_routes(client, routes)
        assert commit.outcomes == ["applied", "applied"]
        table = (await client.read_table()).value
    assert {prefix: table.get_entry(prefix).route for prefix in routes} == routes


@run_in_event_loop
async def test_call_leaves_ended_epoch_before_timeout_of_silent_node(proxy, deployment):
    async with Client(proxy.config, TIMEOUT_S) as client:
        await retry_write(client.read_fresh_certificate)
        first_connections, known_epochs = client.connections, []
        await deployment.change_epoch(f"{97:064}", collects_tombstones=False)

        async def call_node(connection):
            if connection is first_connections[0]:
                try:
                    await wait_forever(None)
                finally:
                    known_epochs.append(client.config.cluster.epoch)
            if connection in first_connections:
                raise ConnectionResetError("a node closes its connections at an epoch change")
            return connection

        await client.call_with_failover(call_node)
    assert known_epochs == [deployment.cluster.epoch]
