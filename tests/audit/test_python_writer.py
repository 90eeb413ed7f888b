"""Checks that the Python client orders its writes as the command line does."""

import asyncio
import itertools
import os
import signal
import struct
import time
import zlib
from contextlib import suppress
from dataclasses import replace
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest

from audit.client_calls import OTHER_ROUTE, ROUTE, load_records
from audit.config import AuditConfig
from audit.deployment import run_successfully
from audit.faulty_proxy import refuse_call, wait_forever
from audit.formats import table as audit_table
from audit.formats.request import Request, Update
from audit.processes import (
    TIMEOUT_S,
    kill_process,
    retry_command,
    run_curlew,
    start_curlew,
    wait_until,
)
from curlew import Client, ClientConfig, Receipt, RequestError, Route

pytestmark = pytest.mark.xdist_group("python_writer")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
HOUR_US = 3600 * 10**6


async def lose_write(full_proxy, changes, **fields):
    """Returns the request of a write that reached no node before its timeout."""
    requests = full_proxy.block_submissions()
    async with Client(replace(full_proxy.config, **fields)) as client:
        while not requests:
            with pytest.raises(RequestError):
                await client.submit_changes(changes)
    full_proxy.request_hooks.clear()
    return requests[0]


async def start_held_write(full_proxy, client, changes):
    """Returns the task of a signed write that reaches no node until `request_hooks` is cleared."""
    requests = full_proxy.block_submissions()
    write = asyncio.create_task(client.submit_changes(changes))
    await wait_until("the submission", lambda: bool(requests))
    return write


async def write_future_version(deployment, prefix):
    # The successors of this version are far from the tags of gateways, which a writer skips.
    update = Update(prefix, time.time_ns() // 10**6 * 1000 + HOUR_US, None)
    await deployment.deliver_request(deployment.sign_request([update]))


async def check_superseded(deployment, request):
    """A node that lacks the later write proposes the request, and its receipt shows that write."""
    assert await deployment.deliver_request(request) == ["superseded"] * len(request.updates)


async def change_epoch(deployment, *, collects_tombstones=False):
    fingerprint = f"{deployment.cluster.epoch:064}"
    await deployment.change_epoch(fingerprint, collects_tombstones=collects_tombstones)


@pytest.mark.parametrize("canceller", ["python", "command_line"])
async def test_later_process_cancels_undecided_write(deployment, full_proxy, canceller):
    config, prefix = ClientConfig.load(deployment.config_path), next(PREFIXES)
    requests = [
        await lose_write(full_proxy, {prefix: route}, state_directory=config.state_directory)
        for route in (Route(discard=True), Route(ROUTE.next_hops, weights=(3,)))
    ]
    assert set(load_records(config)) >= set(requests)
    if canceller == "python":
        async with Client(config, TIMEOUT_S) as client:
            await client.submit_changes({prefix: None})
    else:
        options = ("--config", deployment.config_path)
        await retry_command("route", "drain", ROUTE.next_hops[0], *options)
    for request in requests:
        await check_superseded(deployment, request)
    assert load_records(config) == []


async def test_later_call_outranks_undecided_write_above_future_version(
    deployment, config, full_proxy
):
    prefix = next(PREFIXES)
    await write_future_version(deployment, prefix)
    request = await lose_write(full_proxy, {prefix: ROUTE})
    later_config = replace(config, state_directory=config.state_directory / "later")
    async with Client(later_config, TIMEOUT_S) as client:
        assert (await client.submit_changes({prefix: OTHER_ROUTE})).outcomes == ["applied"]
    await check_superseded(deployment, request)


async def test_write_outranks_future_version(deployment, config):
    prefix = next(PREFIXES)
    await write_future_version(deployment, prefix)
    async with Client(config, TIMEOUT_S) as client:
        calls = [client.submit_change(prefix, route) for route in (OTHER_ROUTE, ROUTE)]
        earlier, later = await asyncio.gather(*calls)
    assert (earlier.outcome, later.outcome) == ("superseded", "applied")
    assert later.commit.later_receipts[-1].verify(client.config.cluster) == ["applied"]


@pytest.mark.parametrize("lead_us", [-HOUR_US, HOUR_US])
async def test_later_call_wins_over_delayed_one(deployment, config, full_proxy, lead_us):
    prefix = next(PREFIXES)
    update = Update(prefix, time.time_ns() // 1000 + lead_us, None)
    await deployment.deliver_request(deployment.sign_request([update]))
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        earlier = await start_held_write(full_proxy, client, {prefix: ROUTE})
        await asyncio.sleep(2.1)
        async with Client(config, TIMEOUT_S) as later_client:
            await later_client.submit_changes({prefix: None})
        full_proxy.request_hooks.clear()
        assert (await earlier).outcomes == ["superseded"]


async def test_delayed_write_keeps_its_order_across_epochs(deployment, config, full_proxy):
    withdrawn, other = itertools.islice(PREFIXES, 2)
    later_config = replace(config, state_directory=config.state_directory / "later")
    async with (
        Client(full_proxy.config, TIMEOUT_S) as client,
        Client(later_config, TIMEOUT_S) as later_client,
    ):
        write = await start_held_write(full_proxy, client, {withdrawn: ROUTE, other: ROUTE})
        await later_client.submit_changes({withdrawn: None})
        await change_epoch(deployment)
        await later_client.submit_changes({next(PREFIXES): None})
        full_proxy.request_hooks.clear()
        assert (await write).outcomes == ["superseded", "applied"]
    await check_superseded(deployment, deployment.sign_request([Update(other, 1, None)]))


async def test_write_that_was_decided_before_collection_is_applied(deployment, full_proxy):
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        changes = {next(PREFIXES): ROUTE, next(PREFIXES): None}
        write = await start_held_write(full_proxy, client, changes)
        await deployment.deliver_request(*load_records(full_proxy.config))
        await change_epoch(deployment, collects_tombstones=True)
        full_proxy.request_hooks.clear()
        assert (await write).outcomes == ["applied"] * 2


async def test_delayed_write_restores_no_collected_route(deployment, config, full_proxy):
    prefix = next(PREFIXES)
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        earlier = await start_held_write(full_proxy, client, {prefix: ROUTE})
        async with Client(config, TIMEOUT_S) as later_client:
            await later_client.submit_changes({prefix: None})
        await change_epoch(deployment, collects_tombstones=True)
        full_proxy.request_hooks.clear()
        with pytest.raises(RequestError, match="request expired"):
            await earlier
        assert (await client.get_entries([prefix], fresh=True)).value == [None]
        assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["applied"]


@pytest.mark.parametrize("silent_step", ["clock", "submission"])
async def test_running_and_queued_writes_fail_on_silent_nodes(full_proxy, silent_step):
    if silent_step == "clock":
        full_proxy.answer_call = wait_forever
    else:
        full_proxy.request_hooks["SubmitStream"] = wait_forever
    async with Client(full_proxy.config) as client:
        calls = [client.submit_changes({next(PREFIXES): ROUTE}) for _ in range(600)]
        calls += [client.submit_change(next(PREFIXES), ROUTE) for _ in range(3000)]
        errors = await asyncio.gather(*calls, return_exceptions=True)
    assert {(type(error), error.kind) for error in errors} == {(RequestError, "unavailable")}


async def test_write_has_deadline_of_promised_timeout(full_proxy):
    """A version is the time of the issue, and nodes get the deadline plus 1 s."""
    timeouts_us = []

    async def drop_requests(message):
        for item in message.requests:
            version = Request.decode(item.bytes).updates[-1].version
            timeouts_us.append(item.deadline_unix_us - 10**6 - version)
        del message.requests[:]

    async def submit_later(delay_s, call):
        await asyncio.sleep(delay_s)
        await call

    full_proxy.request_hooks["SubmitStream"] = drop_requests
    while not timeouts_us:
        async with Client(full_proxy.config) as client:
            calls = [
                submit_later(delay_s, client.submit_changes({next(PREFIXES): None}))
                for delay_s in (0, 0.5)
            ]
            for delay_s in (0, 0.9, 3.0):
                calls.append(submit_later(delay_s, client.submit_change(next(PREFIXES), None)))
            errors = await asyncio.gather(*calls, return_exceptions=True)
        assert {type(error) for error in errors} == {RequestError}
    assert 3_200_000 <= min(timeouts_us) <= max(timeouts_us) <= 3_500_000


async def test_small_write_passes_stalled_bulk_calls(full_proxy):
    """The bulk calls have 150,000 changes, of which a third wait for their first submission."""
    prefixes = itertools.islice(ip_network("2001:db8::/32").subnets(new_prefix=48), 10_000)
    changes, prefix = dict.fromkeys(prefixes, OTHER_ROUTE), ip_network("2001:db8::/48")

    async def drop_bulk_requests(message):
        small = [item for item in message.requests if len(item.bytes) < 1000]
        del message.requests[:]
        message.requests.extend(small)

    full_proxy.request_hooks["SubmitStream"] = drop_bulk_requests
    client = Client(full_proxy.config, TIMEOUT_S)
    bulk_calls = [asyncio.create_task(client.submit_changes(changes)) for _ in range(15)]
    await asyncio.sleep(0)
    assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["applied"]
    assert not any(call.done() for call in bulk_calls)
    full_proxy.request_hooks["SubmitStream"] = refuse_call
    await wait_until("new streams", lambda: full_proxy.call_counts["SubmitStream"] > 8)
    full_proxy.request_hooks.clear()
    commits = await asyncio.gather(*bulk_calls)
    assert {commit.outcomes[0] for commit in commits} == {"superseded"}
    assert commits[-1].outcomes[1:] == ["applied"] * 9999
    await client.close()


async def test_write_needs_no_state_directory_but_read_does(config, tmp_path, caplog):
    (tmp_path / "file").touch()
    config, prefix = replace(config, state_directory=tmp_path / "file/state"), next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        commit = await client.submit_changes({prefix: ROUTE})
        assert commit.outcomes == ["applied"]
        assert "Not a directory" in caplog.text
        with pytest.raises(OSError, match=f"cannot create {tmp_path}"):
            await client.get_entries([prefix])
        (tmp_path / "file").unlink()
        assert (await client.get_entries([prefix])).certificate.height >= commit.certificate.height


async def test_client_shares_cluster_files_with_command_line(deployment, tmp_path):
    await change_epoch(deployment)
    path, receipt_path = deployment.get_config_path("shares-epochs", 0), tmp_path / "receipt"
    arguments = ("10.255.0.0/24", "--next-hop", "192.0.2.1", "--receipt", receipt_path)
    await retry_command("route", "add", *arguments, "--config", path)
    assert Receipt.load(receipt_path).verify(ClientConfig.load(path).cluster) == ["applied"]

    path = deployment.get_config_path("stores-epochs", 0)
    async with Client(ClientConfig.load(path), TIMEOUT_S) as client:
        await client.get_entries([next(PREFIXES)], fresh=True)
    await run_successfully("verify", receipt_path, "--config", path)


def encode_height_file(height):
    payload = struct.pack("<QQQ", *height)
    headers = (
        struct.pack("<8sI", b"CURLEWHT", 1),
        struct.pack("<8sQI", b"CURLEWFR", len(payload), zlib.crc32(payload)),
    )
    return b"".join(item + struct.pack("<I", zlib.crc32(item)) for item in headers) + payload


@pytest.mark.parametrize("is_height_pending", [False, True])
async def test_state_directory_of_release_0_4_opens_whole(deployment, config, is_height_pending):
    """That release's Python client wrote these files, and stored cluster files as Borsh."""
    if deployment.cluster.epoch == 1:
        await change_epoch(deployment)
    config = replace(config, cluster_file=ClientConfig.load(deployment.config_path).cluster_file)
    prefix, epoch = next(PREFIXES), deployment.cluster.epoch
    update = Update(prefix, time.time_ns() // 1000 + HOUR_US, audit_table.Route(ROUTE.next_hops))
    request, stem = deployment.sign_request([update]), deployment.cluster.cluster_id.hex()
    files = {f"undecided/{request.compute_id().hex()}.request": request.encode()}
    for cluster in deployment.history.clusters:
        files[f"epoch-{cluster.epoch}.borsh"] = cluster.canonical_bytes
    files["height"] = encode_height_file((1, 0, 0) if is_height_pending else (epoch, 2**40, 0))
    if is_height_pending:
        files[f"pending-heights/{epoch}-{2**40}-0"] = b""
    for name, data in files.items():
        path = config.state_directory / f"{stem}.{name}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)

    async def is_every_node_behind():
        with pytest.raises(RequestError) as raised:
            await client.get_entries([prefix])
        return raised.value.kind == "behind"

    async with Client(config) as client:
        assert client.config.cluster.cluster_hash == deployment.cluster.cluster_hash
        await wait_until("the refusal of every view", is_every_node_behind)
        with pytest.raises(RequestError):
            await client.submit_changes({next(PREFIXES): None})
    # A new epoch is above the stored height.
    await change_epoch(deployment)
    assert request in load_records(config)
    async with Client(config, TIMEOUT_S) as client:
        await client.get_entries([prefix], fresh=True)
        await client.submit_changes({prefix: None})
    await check_superseded(deployment, request)
    assert request not in load_records(config)


async def test_drain_skips_only_route_with_impossible_next_hop(deployment, config):
    prefixes, drained = list(itertools.islice(PREFIXES, 2)), ip_address("192.0.2.77")
    backups = map(ip_address, ("192.0.2.1", "127.0.0.1"))
    routes = [audit_table.Route((drained, backup)) for backup in backups]
    key, cluster = AuditConfig.load(deployment.config_path).operator_key, deployment.cluster
    updates = tuple(map(Update, prefixes, (1, 1), routes))
    request = Request(cluster.epoch, key.operator_id, updates, b"")
    signature = key.secret.sign(request.build_signed_message(cluster))
    await deployment.deliver_request(replace(request, signature=signature))
    await retry_command("route", "export", "--fresh", "--config", deployment.config_path)

    async def run_drain(*options):
        arguments = ("route", "drain", drained, "--config", deployment.config_path)
        exit_code, _ = await run_curlew(*arguments, *options)
        assert exit_code in (1, 4)
        return exit_code == 1

    await wait_until("the dry run", lambda: run_drain("--dry-run"))
    await wait_until("the drain", run_drain)
    async with Client(config, TIMEOUT_S) as client:
        entries = (await client.get_entries(prefixes, fresh=True)).value
    assert [drained in entry.route.next_hops for entry in entries] == [False, True]


async def test_waiting_lines_of_terminal_outrank_no_later_command(deployment, config):
    prefixes = list(itertools.islice(PREFIXES, 2))
    terminal, stream_input = os.openpty()
    options = ("--config", deployment.config_path)
    stream = await start_curlew("route", "stream", *options, stdin=stream_input)

    def is_stopped():
        paths = Path(f"/proc/{stream.pid}/task").glob("*/status")
        with suppress(OSError):
            return all("T (stopped)" in path.read_text() for path in paths)
        return False

    try:
        os.write(terminal, b"{}\n")
        assert b"invalid_input" in await stream.stdout.readline()
        stream.send_signal(signal.SIGSTOP)
        await wait_until("the stop of all threads", is_stopped)
        for prefix in prefixes:
            os.write(terminal, f'{{"prefix": "{prefix}", "next_hops": ["192.0.2.1"]}}\n'.encode())
        async with Client(config, TIMEOUT_S) as client:
            await client.submit_changes(dict.fromkeys(prefixes))
        stream.send_signal(signal.SIGCONT)
        for _ in prefixes:
            assert b"keeps another write" in await stream.stdout.readline()
    finally:
        await kill_process(stream)
        os.close(terminal)
        os.close(stream_input)
