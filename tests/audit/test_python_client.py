"""Checks the Python client against real nodes, of which the nearest is behind a faulty proxy."""

import asyncio
import itertools
import logging
import pickle
import struct
from contextlib import aclosing, closing
from dataclasses import asdict, replace
from ipaddress import ip_address, ip_network

import pytest

from audit.client_calls import OTHER_ROUTE, ROUTE
from audit.deployment import run_successfully
from audit.faulty_proxy import refuse_call, wait_forever
from audit.formats import receipt as audit_receipt
from audit.formats import table as audit_table
from audit.formats.certificate import verify_certificate
from audit.formats.request import Request
from audit.formats.trie import compute_root
from audit.processes import TIMEOUT_S, wait_until
from audit.rpc.views_pb2 import GetCertificateRequest, GetEntriesRequest
from curlew import Client, ClientConfig, RequestError, Route, VerificationError

pytestmark = pytest.mark.xdist_group("python_client")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)


async def collect_changes(updates, commit):
    changes = {}
    async for update in updates:
        changes |= update.changes
        if update.certificate.height >= commit.certificate.height:
            return changes


async def test_client_announces_withdraws_and_reads(config):
    short, long = ip_network("172.16.0.0/12"), ip_network("172.16.1.0/24")
    async with Client(config, TIMEOUT_S) as client:
        commit = await client.submit_changes({short: ROUTE, long: OTHER_ROUTE})
        assert commit.outcomes == ["applied", "applied"]
        prefix, entry = (await client.lookup_address(long[1])).value
        assert (prefix, entry.route) == (long, OTHER_ROUTE)

        assert (await client.submit_change(long, None)).outcome == "applied"
        assert (await client.lookup_address(long[1])).value[0] == short
        assert (await client.lookup_address(ip_address("192.0.2.1"))).value is None
        entries = (await client.get_entries([short, long, next(PREFIXES)], fresh=True)).value
        assert [entry and entry.route for entry in entries] == [ROUTE, None, None]
        assert entries[1].version > entries[0].version and entries[2] is None


async def test_audit_and_command_line_accept_receipt(deployment, config, tmp_path):
    next_hops = tuple(map(ip_address, ["192.0.2.1", "2001:db8::1", "192.0.2.3"]))
    changes = {
        next(PREFIXES): Route(discard=True, metric=5),
        ip_network("2001:db9::/32"): Route(next_hops, weights=(3, 1)),
        next(PREFIXES): None,
    }
    async with Client(config, TIMEOUT_S) as client:
        commit = pickle.loads(pickle.dumps(await client.submit_changes(changes)))
        table = (await client.read_table()).value
    assert {prefix: table.get_entry(prefix).route for prefix in changes} == changes
    receipt = commit.receipt
    assert {update.prefix: update.route for update in receipt.request.updates} == changes
    assert receipt.verify(client.config.cluster) == commit.outcomes == ["applied"] * 3

    request = Request.decode(receipt.request.data)
    audited = audit_receipt.Receipt(request, receipt.certificate, receipt.proof)
    assert audited.verify(deployment.cluster) == commit.outcomes
    expected = asdict(verify_certificate(commit.certificate.data, deployment.cluster))
    assert expected.items() <= asdict(commit.certificate).items()
    (tmp_path / "receipt").write_text(receipt.to_json())
    await run_successfully("verify", tmp_path / "receipt", "--config", deployment.config_path)


@pytest.mark.parametrize(
    ("prefix", "route", "error_type", "message"),
    [
        ("10.0.0.0/8", ROUTE, TypeError, "prefix is '10.0.0.0/8'"),
        (next(PREFIXES), ip_address("192.0.2.1"), TypeError, "route is IPv4Address"),
        (next(PREFIXES), Route((ip_address("127.0.0.1"),)), ValueError, r"next hop 127\.0\.0\.1"),
    ],
)
async def test_invalid_change_is_refused(config, prefix, route, error_type, message):
    async with Client(config) as client:
        with pytest.raises(error_type, match=message):
            await client.submit_change(prefix, route)
        with pytest.raises(error_type, match=message):
            await client.submit_changes({next(PREFIXES): ROUTE, prefix: route})


async def test_invalid_calls_are_refused(config):
    many = ip_network("2001:db8::/32").subnets(new_prefix=48)
    async with Client(config) as client, Client(replace(config, operator_key_file=None)) as reader:
        for changes in ({}, dict.fromkeys(itertools.islice(many, 10_001))):
            with pytest.raises(ValueError, match="expected 1 to 10000"):
                await client.submit_changes(changes)
        with pytest.raises(TypeError, match="address is"):
            await client.lookup_address("10.0.0.1")
        with pytest.raises(TypeError, match="prefix is"):
            await client.get_entries(["10.0.0.0/8"])
        with pytest.raises(ValueError, match="no operator_key_file"):
            await reader.submit_change(next(PREFIXES), None)
    for timeout_s in (0, float("nan")):
        with pytest.raises(ValueError, match="timeout_s is"):
            Client(config, timeout_s)


async def test_change_out_of_scope_fails_alone(deployment, config):
    config = replace(config, operator_key_file=deployment.directory / "keys/restricted.toml")
    allowed, forbidden = ip_network("198.51.100.0/24"), next(PREFIXES)
    async with Client(config, float("inf")) as client:
        calls = [client.submit_change(prefix, ROUTE) for prefix in (allowed, forbidden, allowed)]
        _, error, result = await asyncio.gather(*calls, return_exceptions=True)
        assert (type(error), result.outcome) == (ValueError, "applied")
        with pytest.raises(RequestError, match="outside the scopes") as raised:
            await client.submit_changes({allowed: None, forbidden: None})
    assert pickle.loads(pickle.dumps(raised.value)).kind == "unauthorized"


def build_raw_answer(body, headers=((":status", "200"),), trailers=()):
    async def answer_call(stream):
        await stream._stream.send_headers([*headers, ("content-type", "application/grpc")])
        await stream._stream.send_data(body)
        await stream._stream.send_headers([("grpc-status", "0"), *trailers], end_stream=True)
        await wait_forever(stream)

    return answer_call


@pytest.mark.parametrize(
    "answer_call",
    [
        pytest.param(build_raw_answer(b""), id="no_message"),
        pytest.param(build_raw_answer(b"\1\0\0\0\0"), id="compressed"),
        pytest.param(build_raw_answer(b"\0\0"), id="truncated_header"),
        pytest.param(build_raw_answer(b"\0\0\0\0\x09a"), id="truncated_message"),
        pytest.param(build_raw_answer(b"\0\0\0\0\1\xff"), id="invalid_protobuf"),
        pytest.param(build_raw_answer(bytes(10)), id="two_empty_messages"),
        pytest.param(build_raw_answer(struct.pack(">BI", 0, 2**32 - 1)), id="oversized"),
        pytest.param(build_raw_answer(bytes(5), headers=()), id="no_http_status"),
        pytest.param(build_raw_answer(bytes(5), trailers=[("a-bin", "a")]), id="invalid_base64"),
        pytest.param(build_raw_answer(bytes(5), trailers=[("a", "\xff")]), id="invalid_ascii"),
        pytest.param(wait_forever, id="silence"),
    ],
)
async def test_client_fails_over_after_malformed_reply(proxy, answer_call):
    prefix, proxy.answer_call = next(PREFIXES), answer_call
    async with Client(proxy.config, TIMEOUT_S) as client:
        assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["applied"]
        assert (await client.get_entries([prefix])).value[0].route == ROUTE
    assert proxy.call_counts["GetEntries"] and proxy.call_counts["SubmitStream"]


async def test_reads_return_to_own_region(proxy):
    prefix, proxy.answer_call = next(PREFIXES), refuse_call
    async with Client(proxy.config, TIMEOUT_S) as client:
        await client.get_entries([prefix])
        proxy.answer_call = None
        proxy.call_counts.clear()
        while proxy.call_counts["GetEntries"] < 10:
            await client.get_entries([prefix])


@pytest.mark.parametrize("contents", [None, b"", bytes(64)], ids=["intact", "empty", "zeroed"])
async def test_new_client_does_not_read_backward(proxy, contents):
    prefix, replies = next(PREFIXES), []

    async def replay_first_reply(reply):
        replies.append(reply.SerializeToString())
        reply.ParseFromString(replies[0])

    proxy.reply_hooks["GetEntries"] = replay_first_reply
    async with Client(proxy.config, TIMEOUT_S) as client:
        while not replies:
            await client.get_entries([prefix])
        await client.submit_changes({prefix: ROUTE})
    if contents is not None:
        next(proxy.config.state_directory.glob("*.height")).write_bytes(contents)
    async with Client(proxy.config, TIMEOUT_S) as client:
        reply_count = len(replies)
        while len(replies) == reply_count:
            assert (await client.get_entries([prefix])).value[0].route == ROUTE


async def test_concurrent_reads_do_not_go_backward(proxy):
    prefix, replies = next(PREFIXES), []

    async def replay_first_reply(reply):
        replies.append(reply.SerializeToString())
        reply.ParseFromString(replies[0])

    proxy.reply_hooks["GetEntries"] = replay_first_reply
    async with Client(proxy.config, TIMEOUT_S) as client:
        await asyncio.gather(*(client.get_entries([prefix]) for _ in range(100)))
        async with Client(proxy.config, TIMEOUT_S) as writer:
            await writer.submit_changes({prefix: ROUTE})
        reads = await asyncio.gather(*(client.get_entries([prefix]) for _ in range(100)))
    assert replies and {read.value[0].route for read in reads} == {ROUTE}


async def test_fresh_read_needs_quorum(proxy):
    # The proxy has the key of node 0, so the handshakes for nodes 5 and above fail.
    addresses = proxy.config.node_addresses
    addresses = addresses[:5] + addresses[:1] * (len(addresses) - 5)
    async with Client(replace(proxy.config, node_addresses=addresses)) as client:
        with pytest.raises(RequestError) as raised:
            await client.get_entries([next(PREFIXES)], fresh=True)
    assert raised.value.kind == "unavailable"


async def test_read_is_repeated_until_its_timeout(full_proxy):
    full_proxy.answer_call, prefixes = refuse_call, [next(PREFIXES)]
    async with Client(full_proxy.config) as client:
        with pytest.raises(RequestError, match="unavailable"):
            await client.get_entries(prefixes)
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        full_proxy.call_counts.clear()
        read = asyncio.create_task(client.get_entries(prefixes))
        max_call_count = 2 * len(full_proxy.config.node_addresses)
        await wait_until("a retry", lambda: full_proxy.call_counts["GetEntries"] > max_call_count)
        full_proxy.answer_call = None
        assert (await read).value == [None]


async def test_concurrent_changes_share_signature(config):
    prefixes = list(itertools.islice(PREFIXES, 1500))
    changes = [(prefixes[0], OTHER_ROUTE), *((prefix, ROUTE) for prefix in prefixes)]
    async with Client(config, TIMEOUT_S) as client:
        results = await asyncio.gather(*itertools.starmap(client.submit_change, changes))
        assert (await client.get_entries(prefixes[:1])).value[0].route == ROUTE
    assert [result.outcome for result in results[1:]] == ["applied"] * 1500
    requests = {result.commit.receipt.request for result in results}
    assert len({id(result.commit) for result in results}) == len(requests) < 150
    signed = [(update.prefix, update.route) for request in requests for update in request.updates]
    assert set(signed) == set(changes)


async def truncate_chunk(reply):
    name = "chunk" if hasattr(reply, "chunk") else "chunk_part"
    setattr(reply, name, getattr(reply, name)[:-1])


async def omit_later_chunks(reply):
    """A chunk begins with the end of its key range."""
    name = "chunk" if hasattr(reply, "chunk") else "chunk_part"
    setattr(reply, name, b"\xff" * 33 + getattr(reply, name)[33:])


async def test_table_equals_export_and_certified_root_despite_faulty_chunks(proxy, deployment):
    ipv6_prefixes = ip_network("2001:db8::/32").subnets(new_prefix=47)
    prefixes = [*itertools.islice(PREFIXES, 6000), *itertools.islice(ipv6_prefixes, 3000)]
    async with Client(proxy.config, TIMEOUT_S) as client:
        empty = (await client.read_table()).value
        await client.submit_changes(dict.fromkeys([*prefixes, ip_network("::/0")], ROUTE))
        await client.submit_changes({prefixes[0]: None})
    command = ("route", "export", "--fresh", "--config", deployment.config_path)
    routes = (await run_successfully(*command))["routes"]
    expected = [(item["prefix"], item["next_hops"]) for item in routes]
    for hook in (truncate_chunk, omit_later_chunks, None):
        proxy.reply_hooks = {"GetChunk": hook, "GetSnapshot": hook}
        async with Client(proxy.config, TIMEOUT_S) as client:
            read = await client.read_table()
        routes = read.value.iter_routes()
        assert [(str(key), list(map(str, route.next_hops))) for key, route in routes] == expected
    assert proxy.call_counts["GetChunk"] + proxy.call_counts["GetSnapshot"]

    table = read.value
    assert table.route_count == len(expected)
    assert table.find_changes(empty) == dict.fromkeys([*prefixes[1:], ip_network("::/0")], ROUTE)
    assert table.lookup_address(ip_address("3fff::1"))[0] == ip_network("::/0")
    values = {}
    for prefix, entry in table.iter_entries():
        route = entry.route and audit_table.Route(**asdict(entry.route))
        audited = audit_table.Entry(entry.epoch, entry.version, entry.operator_id, route)
        values[audit_table.encode_key(prefix)] = audited.encode()
    assert table.root == read.certificate.root
    # The root also covers the nodes' boot records. A proof has the hash of the other IP version.
    for kind, other_prefix in enumerate(["::/0", "0.0.0.0/0"]):
        with closing(deployment.connect_node(0)) as connection:
            reply = await connection.get_entries(GetEntriesRequest(prefixes=[other_prefix]))
        subtree_root = compute_root({key: value for key, value in values.items() if key[0] == kind})
        assert subtree_root in audit_table.Proof(reply.proof, table.root).pruned_hashes.values()


async def omit_delta(reply):
    reply.delta_part = b""


async def claim_huge_delta(reply):
    reply.delta_part = b"\1\xfb\xff\xff\xff\xff"


@pytest.mark.parametrize("hook", [None, omit_delta, claim_huge_delta, wait_forever, refuse_call])
async def test_watch_reports_every_change_despite_faulty_source(proxy, hook):
    withdrawn, changed, unchanged, added = itertools.islice(PREFIXES, 4)
    expected = {withdrawn: None, changed: OTHER_ROUTE, added: ROUTE}
    async with Client(proxy.config, TIMEOUT_S) as client, aclosing(client.watch_table()) as updates:
        await client.submit_changes(dict.fromkeys([withdrawn, changed, unchanged], ROUTE))
        first = await anext(updates)
        assert (first.table.get_entry(changed).route, first.changes) == (ROUTE, {})
        proxy.reply_hooks["Subscribe"] = hook
        commit = await client.submit_changes(expected | {unchanged: ROUTE})
        assert await collect_changes(updates, commit) == expected
        assert first.table.get_entry(changed).route == ROUTE


async def test_slow_consumer_gets_merged_changes(config):
    transient, *prefixes = itertools.islice(PREFIXES, 5001)
    async with Client(config, TIMEOUT_S) as client, aclosing(client.watch_table()) as updates:
        await anext(updates)
        await client.submit_changes(dict.fromkeys([transient, *prefixes], OTHER_ROUTE))
        commit = await client.submit_changes({transient: None} | dict.fromkeys(prefixes, ROUTE))
        changes = await collect_changes(updates, commit)
    # The watch may lag behind the receipt, and then shows the transient route first.
    assert changes.pop(transient, None) is None
    assert changes == dict.fromkeys(prefixes, ROUTE)


async def test_watch_repeats_last_view_and_logs_cause(full_proxy, caplog):
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        updates = client.watch_table()
        await anext(updates)
        full_proxy.answer_call = full_proxy.reply_hooks["Subscribe"] = refuse_call
        with caplog.at_level(logging.WARNING, "curlew.follower"):
            while "no node serves views: " not in caplog.text:
                last = await anext(updates)
        age_ms, repeated = last.certificate.get_age_ms(), await anext(updates)
        assert (repeated.certificate, repeated.changes) == (last.certificate, {})
        assert repeated.certificate.get_age_ms() > age_ms
        full_proxy.answer_call = full_proxy.reply_hooks["Subscribe"] = None
        while (await anext(updates)).certificate == last.certificate:
            pass


@pytest.mark.parametrize("method", ["get_entries", "read_table"])
async def test_read_leaves_node_whose_view_is_stale(proxy, deployment, method):
    prefix = next(PREFIXES)
    with closing(deployment.connect_node(0)) as connection:
        replies = {
            "GetEntries": await connection.get_entries(GetEntriesRequest(prefixes=[str(prefix)])),
            "GetCertificate": await connection.get_certificate(GetCertificateRequest()),
        }
    stale = verify_certificate(replies["GetCertificate"].certificate, deployment.cluster)

    async def repeat_stale_reply(reply):
        reply.CopyFrom(next(other for other in replies.values() if type(other) is type(reply)))

    proxy.reply_hooks = dict.fromkeys(replies, repeat_stale_reply)
    # A view is stale after 1.5 s.
    await asyncio.sleep(2)
    async with Client(proxy.config, TIMEOUT_S) as client:
        await client.lookup_address(prefix[1])
        call = client.read_table() if method == "read_table" else client.get_entries([prefix])
        assert (await call).certificate.height > stale.height
    assert not proxy.call_counts["Subscribe"]


async def test_client_waits_for_relays(deployment, config):
    async def list_heights():
        return [report.installed_height for report in await client.list_relays()]

    async def has_both_relays():
        heights = await list_heights()
        return len(heights) == 2 and all(heights)

    await deployment.start_relays()
    async with Client(config, TIMEOUT_S) as client:
        await wait_until("the reports of both relays", has_both_relays)
        await deployment.relays[1].stop()
        height = (await client.submit_changes({next(PREFIXES): ROUTE})).certificate.height
        full_delivery = asyncio.create_task(client.wait_for_relays(height))
        await client.wait_for_relays(height, 50)
        assert sorted(other >= height for other in await list_heights()) == [False, True]
        assert not full_delivery.done()
        await deployment.relays[1].restart()
        await full_delivery
        with pytest.raises(ValueError, match="percent is 0"):
            await client.wait_for_relays(height, 0)
    for relay in deployment.relays:
        await relay.stop()


async def test_client_follows_epoch_changes(deployment, config):
    withdrawn, added = itertools.islice(PREFIXES, 2)
    first_cluster = ClientConfig.load(deployment.config_path).cluster
    async with Client(config, TIMEOUT_S) as client, Client(config, TIMEOUT_S) as watcher:
        first_commit = await client.submit_changes({withdrawn: ROUTE})
        updates = watcher.watch_table()
        await anext(updates)
        await client.submit_changes({withdrawn: None})
        for epoch in (2, 3):
            await deployment.change_epoch(f"{epoch:064}", collects_tombstones=epoch == 3)
        await client.get_entries([added], fresh=True)
        commit = await client.submit_changes({added: ROUTE})
        assert (commit.receipt.request.epoch, commit.outcomes) == (3, ["applied"])
        assert await collect_changes(updates, commit) == {withdrawn: None, added: ROUTE}
        assert first_commit.receipt.verify(client.config.cluster) == ["applied"]
    with pytest.raises(VerificationError, match="cluster_hash is"):
        commit.receipt.verify(first_cluster)
    for cluster_file in (config.cluster_file, deployment.cluster_path):
        async with Client(replace(config, cluster_file=cluster_file)) as client:
            assert client.config.cluster.cluster_hash == deployment.cluster.cluster_hash
            assert first_commit.receipt.verify(client.config.cluster) == ["applied"]
