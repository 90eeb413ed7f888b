"""Checks that the Python client orders its writes as the command line does."""

import asyncio
import errno
import fcntl
import itertools
import os
import selectors
import signal
import socket
import time
from contextlib import closing, suppress
from dataclasses import replace
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest
from grpclib import GRPCError, Status
from grpclib.client import Channel

from audit.deployment import Deployment
from audit.faulty_proxy import run_proxy
from audit.processes import TIMEOUT_S, kill_process, run_curlew, start_curlew, wait_until
from audit.test_api import ROUTE, retry_write
from audit.test_python_client import run_in_event_loop, write_routes
from curlew import Client, ClientConfig, RequestError, Route
from curlew.certificate import Height
from curlew.clock import Clock, get_monotonic_us
from curlew.deadline import limit_timeout
from curlew.pool import cancel_tasks
from curlew.request import Request, Update
from curlew.session import WRITE_TIMEOUT_S
from curlew.state import HeightRecord
from curlew.table import Entry
from curlew.undecided import UndecidedRequests
from curlew.writer import Commit, Writer

pytestmark = pytest.mark.xdist_group("second_worker")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
MAX_ENTRY_COUNT = 30
HOUR_US = 3600 * 10**6


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    deployment = Deployment(tmp_path_factory.mktemp("writer") / "testnet")
    with asyncio.Runner() as runner:
        try:
            runner.run(deployment.start("--max-entry-count", MAX_ENTRY_COUNT))
            yield deployment
        finally:
            runner.run(deployment.stop())


@pytest.fixture
def config(deployment, tmp_path):
    return replace(ClientConfig.load(deployment.config_path), state_directory=tmp_path)


async def lose_write(config, changes):
    """Returns the request of a client that ended before it could send it."""
    requests = []

    async def lose_request(request):
        requests.append(request)
        raise RequestError({})

    async with Client(config, TIMEOUT_S) as client:
        client.submit_request = lose_request
        with pytest.raises(RequestError):
            await client.submit_changes(changes)
    return requests[0]


async def deliver_request(client, request):
    return (await retry_write(lambda: client.submit_request(request))).outcomes


async def write_future_version(client, prefix):
    # The successors of this version are far from the tags of gateways, which a writer skips.
    updates = [Update(prefix, time.time_ns() // 10**6 * 1000 + HOUR_US, None)]
    key = client.config.operator_key
    await deliver_request(client, key.sign_request(client.config.cluster, updates))


@pytest.mark.parametrize("offset_us", [HOUR_US, -HOUR_US])
@run_in_event_loop
async def test_version_follows_clocks_of_nodes(config, monkeypatch, offset_us):
    get_time_ns, issued_us = time.time_ns, time.time_ns() // 1000
    monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + offset_us * 1000)
    request = await lose_write(config, {next(PREFIXES): ROUTE})
    assert abs(request.updates[0].version - issued_us) < HOUR_US / 60


@run_in_event_loop
async def test_node_admits_no_request_that_waited_beyond_its_deadline(config, monkeypatch):
    prefix, messages = next(PREFIXES), []

    async def hold_message(message):
        messages.append(message)
        raise ConnectionError

    # The deadline follows the nodes' clocks.
    get_time_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + HOUR_US * 1000)
    async with Client(config) as client:
        submit_message = client.connections[0].submit
        for connection in client.connections:
            connection.submit = hold_message
        while not messages:
            with pytest.raises(RequestError):
                await client.submit_changes({prefix: ROUTE})
        await asyncio.sleep(WRITE_TIMEOUT_S + 1.1)

        async def is_refused():
            with pytest.raises(GRPCError) as error:
                await submit_message(messages[0])
            return error.value.status == Status.DEADLINE_EXCEEDED

        await wait_until("the refusal of a node with a quorum", is_refused)
        read = await retry_write(lambda: client.get_entries([prefix], fresh=True))
    assert read.value == [None]


@run_in_event_loop
async def test_write_commits_while_clocks_of_nodes_are_ahead(config, monkeypatch):
    async with Client(config) as client:
        await retry_write(client._writer._clock.synchronize)
        monkeypatch.setattr(Clock, "synchronize", lambda _: asyncio.sleep(0))
        client._writer._clock._offset_us -= HOUR_US
        assert (await write_routes(client, {next(PREFIXES): None})).outcomes == ["applied"]


@run_in_event_loop
async def test_version_skips_tags_of_gateways(config, monkeypatch):
    monkeypatch.setattr("curlew.writer.compute_successor", lambda version, _: version + 1)
    prefix, base = next(PREFIXES), time.time_ns() // 10**6 * 1000 + HOUR_US
    async with Client(config) as client:
        for current, expected in ((996, 997), (1997, 2000), (2998, 3000)):
            updates = [Update(prefix, base + current, None)]
            request = config.operator_key.sign_request(client.config.cluster, updates)
            await deliver_request(client, request)
            request = await lose_write(config, {prefix: ROUTE})
            assert request.updates[0].version == base + expected


@pytest.mark.parametrize("canceller", ["python", "command_line"])
@run_in_event_loop
async def test_later_process_cancels_undecided_write(deployment, canceller):
    config, prefix = ClientConfig.load(deployment.config_path), next(PREFIXES)
    weighted = Route(ROUTE.next_hops, weights=(3,))
    async with Client(config) as client:
        update = Update(prefix, time.time_ns() // 1000 + HOUR_US, None)
        await deliver_request(
            client, config.operator_key.sign_request(client.config.cluster, [update])
        )
        requests = [
            await lose_write(config, {prefix: route}) for route in (Route(discard=True), weighted)
        ]
        paths = list(config.state_directory.glob("*.undecided/*"))
        assert set(map(Request.load, paths)) == set(requests)
        if canceller == "python":
            await write_routes(client, {prefix: None})
        else:
            await retry_command(
                "route", "drain", ROUTE.next_hops[0], "--config", deployment.config_path
            )
        for request in requests:
            assert await deliver_request(client, request) == ["superseded"]
    assert not any(path.exists() for path in paths)


@pytest.mark.parametrize("delayed_method", ["call_with_failover", "submit_request"])
@run_in_event_loop
async def test_delayed_write_keeps_its_order_across_epochs(deployment, config, delayed_method):
    withdrawn, other = itertools.islice(PREFIXES, 2)
    is_waiting, may_continue = asyncio.Event(), asyncio.Event()
    later_config = replace(config, state_directory=config.state_directory / "later")
    async with Client(config, TIMEOUT_S) as client, Client(later_config) as later_client:
        method = getattr(client, delayed_method)

        async def delay_call(argument, **options):
            is_waiting.set()
            await may_continue.wait()
            return await method(argument, **options)

        setattr(client, delayed_method, delay_call)
        write = asyncio.create_task(client.submit_changes({withdrawn: ROUTE, other: ROUTE}))
        await is_waiting.wait()
        await asyncio.sleep(2)
        await write_routes(later_client, {withdrawn: None})
        await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=False)
        await write_routes(later_client, {next(PREFIXES): None})
        may_continue.set()
        assert (await write).outcomes == ["superseded", "applied"]
        earlier = config.operator_key.sign_request(deployment.cluster, [Update(other, 1, None)])
        assert await deliver_request(later_client, earlier) == ["superseded"]


async def retry_command(*arguments):
    """Like `retry_write`, for the exit codes of `unavailable`, `overloaded` and `behind`."""
    async with asyncio.timeout(TIMEOUT_S):
        while (result := await run_curlew(*arguments))[0] in (4, 5, 9):
            print(result)
    assert result[0] == 0, result


def delay_first_call(client):
    """Returns the events that show its start and let it continue."""
    is_waiting, may_continue = asyncio.Event(), asyncio.Event()
    call_with_failover = client.call_with_failover

    async def delay_call(call):
        client.call_with_failover = call_with_failover
        is_waiting.set()
        await may_continue.wait()
        return await call_with_failover(call)

    client.call_with_failover = delay_call
    return is_waiting, may_continue


@pytest.mark.parametrize("lead_us", [-HOUR_US, HOUR_US])
@run_in_event_loop
async def test_later_call_wins_over_slow_read(config, lead_us):
    prefix = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        updates = [Update(prefix, time.time_ns() // 1000 + lead_us, None)]
        await deliver_request(
            client, config.operator_key.sign_request(client.config.cluster, updates)
        )
        is_waiting, may_continue = delay_first_call(client)
        earlier = asyncio.create_task(client.submit_change(prefix, ROUTE))
        await is_waiting.wait()
        await write_routes(client, {prefix: None})
        may_continue.set()
        assert (await earlier).outcome == "superseded"


@pytest.mark.parametrize("later_writer", ["python", "command_line"])
@run_in_event_loop
async def test_slow_read_outranks_no_later_process_above_future_version(
    deployment, config, later_writer
):
    prefix, later_config = next(PREFIXES), ClientConfig.load(deployment.config_path)
    async with Client(config, TIMEOUT_S) as client, Client(later_config, TIMEOUT_S) as later_client:
        await write_future_version(client, prefix)
        submit_request = client.submit_request
        client.submit_request = lambda request: retry_write(lambda: submit_request(request))
        is_waiting, may_continue = delay_first_call(client)
        earlier = asyncio.create_task(client.submit_change(prefix, ROUTE))
        await is_waiting.wait()
        await asyncio.sleep(2.1)
        if later_writer == "python":
            await write_routes(later_client, {prefix: None})
        else:
            await retry_command("route", "withdraw", prefix, "--config", deployment.config_path)
        may_continue.set()
        assert (await earlier).outcome == "superseded"


@pytest.mark.parametrize("offset_us", [450_000, -450_000])
@run_in_event_loop
async def test_clock_error_below_500_ms_is_corrected(config, monkeypatch, offset_us):
    get_time_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + offset_us * 1000)
    monkeypatch.setattr("curlew.clock.CORRECTION_TIMEOUT_S", TIMEOUT_S, raising=False)
    async with Client(config, TIMEOUT_S) as client:
        await retry_write(client.read_fresh_certificate)
        clock, started_us, expected_us = Clock(client), get_monotonic_us(), get_time_ns() // 1000
        await clock.synchronize()
        max_error_us = get_monotonic_us() - started_us + 10_000
        assert abs(clock.get_time_us(started_us) - expected_us) <= max_error_us


@run_in_event_loop
async def test_later_call_outranks_undecided_write_above_future_version(config):
    prefix, later_config = (
        next(PREFIXES),
        replace(config, state_directory=config.state_directory / "b"),
    )
    async with Client(later_config, TIMEOUT_S) as client:
        await write_future_version(client, prefix)
        requests = [await lose_write(config, {prefix: ROUTE}) for _ in range(2)]
        await asyncio.sleep(2)
        await write_routes(client, {prefix: None})
        for request in requests:
            assert await deliver_request(client, request) == ["superseded"]


@run_in_event_loop
async def test_change_takes_no_epoch_that_began_after_its_issue(deployment, config):
    prefix, synchronize = next(PREFIXES), Clock.synchronize
    async with Client(config, TIMEOUT_S) as client, Client(config, TIMEOUT_S) as later_client:

        async def change_epoch_after_read():
            await write_routes(later_client, {prefix: None})
            await deployment.change_epoch(
                f"{deployment.cluster.epoch:064}", collects_tombstones=False
            )
            await retry_write(client.read_fresh_certificate)
            await synchronize(client._writer._clock)

        client._writer._clock.synchronize = change_epoch_after_read
        assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["superseded"]


@run_in_event_loop
async def test_write_outranks_future_version_that_its_read_has_missed(config, monkeypatch):
    monkeypatch.setattr("curlew.writer.MAX_CORRECTION_DELAY_US", HOUR_US, raising=False)

    async def read_lagging_view(_, prefixes):
        return [None] * len(prefixes)

    monkeypatch.setattr(Client, "_read_entries_for_write", read_lagging_view)
    prefix = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        await write_future_version(client, prefix)
        calls = [client.submit_change(prefix, route) for route in (ROUTE, None)]
        outcomes = [result.outcome for result in await asyncio.gather(*calls)]
    assert outcomes == ["superseded", "applied"]


@run_in_event_loop
async def test_cancelled_call_holds_queue_lock_until_its_batch_ends(config):
    def is_queue_locked():
        with lock_path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    is_submitted, may_fail = asyncio.Event(), asyncio.Event()

    async def hold_request(_):
        is_submitted.set()
        await may_fail.wait()
        raise RequestError({})

    async with Client(config, TIMEOUT_S) as client:
        client.submit_request = hold_request
        call = asyncio.create_task(client.submit_change(next(PREFIXES), ROUTE))
        # A later command renames the file after the call has started, and before its batch does.
        await asyncio.sleep(0)
        current_path = next(config.state_directory.glob("*.queued/current"))
        lock_path = current_path.rename(current_path.with_name("earlier"))
        await asyncio.wait_for(is_submitted.wait(), TIMEOUT_S)
        await cancel_tasks([call])
        assert is_queue_locked()
        may_fail.set()
        await wait_until("the release of the queue lock", lambda: not is_queue_locked())


@run_in_event_loop
async def test_height_of_receipt_is_synced_before_write_returns(config, monkeypatch):
    path = config.state_directory / f"{config.cluster.cluster_id.hex()}.height"
    synced_heights, sync_file = [], os.fsync

    def record_sync(file):
        if str(getattr(file, "name", "")) == str(path):
            synced_heights.append(HeightRecord.decode(path.read_bytes()).height)
        sync_file(file)

    monkeypatch.setattr(os, "fsync", record_sync)
    async with Client(config, TIMEOUT_S) as client:
        commit = await write_routes(client, {next(PREFIXES): None})
    assert commit.certificate.height in synced_heights


@run_in_event_loop
async def test_withdrawal_needs_no_disk_space(config, monkeypatch, caplog):
    def refuse_file(**_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("curlew.state.tempfile.NamedTemporaryFile", refuse_file)
    async with Client(config) as client:
        assert (await write_routes(client, {next(PREFIXES): None})).outcomes == ["applied"]
    assert "without a record" in caplog.text


@run_in_event_loop
async def test_refused_write_keeps_record_while_one_node_holds_it(config):
    async def refuse_request(_):
        errors = dict.fromkeys(range(1, 8), GRPCError(Status.FAILED_PRECONDITION))
        raise RequestError({0: TimeoutError()} | errors)

    directory = config.state_directory / f"{config.cluster.cluster_id.hex()}.undecided"
    directory.mkdir()
    (directory / "damaged.request").touch()
    async with Client(config, TIMEOUT_S) as client:
        client.submit_request = refuse_request
        with pytest.raises(RequestError):
            await client.submit_changes({next(PREFIXES): ROUTE})
    assert len(list(directory.iterdir())) == 2


@run_in_event_loop
async def test_refused_change_fails_alone(config):
    existing = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        await write_routes(client, {existing: ROUTE})
        table = (await client.read_table()).value
        free_count = MAX_ENTRY_COUNT - len(list(table.iter_entries()))
        changes = [
            *((next(PREFIXES), ROUTE) for _ in range(free_count + 2)),
            ("192.0.2.0/24", ROUTE),
            (next(PREFIXES), ip_address("192.0.2.1")),
            (existing, None),
        ]
        calls = itertools.starmap(client.submit_change, changes)
        results = await asyncio.gather(*calls, return_exceptions=True)
    expected = ["applied"] * free_count + [RequestError] * 2 + [TypeError] * 2 + ["applied"]
    assert [getattr(result, "outcome", type(result)) for result in results] == expected


@run_in_event_loop
async def test_full_table_proves_absence_of_withdrawn_prefix(config):
    absent, undecided, refused, overtaken = itertools.islice(PREFIXES, 4)
    async with Client(config, TIMEOUT_S) as client:
        entries = dict((await client.read_table(fresh=True)).value.iter_entries())
        new_prefixes = list(itertools.islice(PREFIXES, MAX_ENTRY_COUNT - len(entries)))
        existing = [*entries, *new_prefixes][0]
        await write_routes(client, dict.fromkeys([existing, *new_prefixes], ROUTE))

        result = await client.submit_change(absent, None)
        assert (result.outcome, result.commit.receipt) == ("applied", None)
        commit = await client.submit_changes({absent: None, existing: None})
        assert commit.outcomes == ["applied"] * 2
        assert [update.prefix for update in commit.receipt.request.updates] == [existing]
        with pytest.raises(RequestError):
            await client.submit_changes({absent: None, existing: ROUTE})

        await lose_write(config, {undecided: ROUTE})
        changes = [(refused, ROUTE), (refused, None), (absent, None), (undecided, None)]
        changes.append((existing, ROUTE))
        calls = itertools.starmap(client.submit_change, changes)
        results = await asyncio.gather(*calls, return_exceptions=True)
        outcomes = [getattr(result, "outcome", type(result)) for result in results]
        assert outcomes == [RequestError, RequestError, "applied", RequestError, "applied"]

        records = set()
        while len(records) < 2:
            with pytest.raises(RequestError):
                await client.submit_changes({refused: Route(discard=True)})
            paths = config.state_directory.glob("*.undecided/*.refused")
            repetitions = [
                path for path in paths if Request.load(path).updates[0].route == Route(discard=True)
            ]
            assert len(repetitions) <= 1
            records.update(repetitions)

        submit_request, is_refused = client.submit_request, asyncio.Event()

        async def submit_withdrawal_first(request):
            if request.updates[0].route:
                await is_refused.wait()
            try:
                return await submit_request(request)
            finally:
                is_refused.set()

        client.submit_request = submit_withdrawal_first
        calls = (client.submit_changes({overtaken: route}) for route in (ROUTE, None))
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(result) for result in results] == [RequestError] * 2


@run_in_event_loop
async def test_refused_write_has_no_record_despite_unanswered_handshake(config):
    async with Client(config, TIMEOUT_S) as client:
        entries = dict((await client.read_table(fresh=True)).value.iter_entries())
        new_prefixes = itertools.islice(PREFIXES, MAX_ENTRY_COUNT - len(entries))
        commit = await write_routes(client, dict.fromkeys([*entries, *new_prefixes]))

        async def is_full_at_every_node():
            reads = (client.fetch_certificate(item, Height()) for item in client.connections)
            return all(
                read.height >= commit.certificate.height for read in await asyncio.gather(*reads)
            )

        await wait_until("a full table at every node", is_full_at_every_node)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = (*config.node_addresses[:-1], f"127.0.0.1:{listener.getsockname()[1]}")
        async with Client(replace(config, node_addresses=addresses), 10) as client:
            assert (await client.submit_changes({next(PREFIXES): None})).receipt is None
    assert not list(config.state_directory.glob("*.undecided/*"))


@pytest.mark.parametrize("handshake_delay_s", [0, 1.2])
@run_in_event_loop
async def test_only_change_from_before_collection_expires(
    deployment, config, monkeypatch, handshake_delay_s
):
    create_connection = Channel._create_connection

    async def connect_slowly(channel):
        await asyncio.sleep(handshake_delay_s)
        return await create_connection(channel)

    async with Client(config, TIMEOUT_S) as client:
        prefix, submit_request = next(PREFIXES), client.submit_request
        await write_routes(client, {prefix: None})
        monkeypatch.setattr(Channel, "_create_connection", connect_slowly)
        client.submit_request = lambda request: retry_write(lambda: submit_request(request))
        is_waiting, may_continue = delay_first_call(client)
        calls = [asyncio.create_task(client.submit_change(prefix, None))]
        await is_waiting.wait()
        calls.append(asyncio.create_task(client.submit_change(prefix, None)))
        await asyncio.sleep(2)
        await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=True)

        # These share a batch with the second call, and no running read would show the epoch.
        def has_new_epoch():
            calls.append(asyncio.create_task(client.submit_change(prefix, None)))
            return client.config.cluster.epoch == deployment.cluster.epoch

        await wait_until("the client to learn the epoch", has_new_epoch)
        may_continue.set()
        results = await asyncio.gather(*calls, return_exceptions=True)
    assert [type(result) for result in results[:2]] == [RequestError] * 2
    assert all("may predate minimum_request_epoch" in str(error) for error in results[:2])
    assert results[-1].outcome == "applied"


@run_in_event_loop
async def test_write_that_was_decided_before_collection_is_applied(deployment, config):
    async with Client(config, TIMEOUT_S) as client:
        submit_request = client.submit_request

        async def lose_first_receipt(request):
            await retry_write(lambda: submit_request(request))
            await deployment.change_epoch(
                f"{deployment.cluster.epoch:064}", collects_tombstones=True
            )
            await retry_write(client.read_fresh_certificate)
            return await submit_request(request)

        client.submit_request = lose_first_receipt
        commit = await client.submit_changes({next(PREFIXES): ROUTE, next(PREFIXES): None})
    assert commit.outcomes == ["applied"] * 2


@run_in_event_loop
async def test_briefly_delayed_call_restores_no_collected_route(deployment, config, monkeypatch):
    monkeypatch.setattr("curlew.writer.MAX_EPOCH_DELAY_US", HOUR_US)
    prefix = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client, Client(config, TIMEOUT_S) as later_client:
        is_waiting, may_continue = delay_first_call(client)
        earlier = asyncio.create_task(client.submit_changes({prefix: ROUTE}))
        await is_waiting.wait()
        await write_routes(later_client, {prefix: None})
        await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=True)
        may_continue.set()
        with pytest.raises(RequestError, match="may predate minimum_request_epoch"):
            await earlier


async def learn_epoch_from_first_node(deployment, client):
    async def has_new_epoch():
        with suppress(Exception):
            await client.fetch_certificate(client.connections[0], Height())
        return client.config.cluster.epoch == deployment.cluster.epoch

    await wait_until("the cluster file of the faulty node", has_new_epoch)


@run_in_event_loop
async def test_false_age_of_one_node_expires_no_write(deployment, config, monkeypatch):
    monkeypatch.setattr("curlew.writer.MAX_EPOCH_DELAY_US", HOUR_US)

    async def reset_age(reply):
        reply.age_us = 0

    async with Client(config, TIMEOUT_S) as client:
        await retry_write(client.read_fresh_certificate)
    await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=True)
    key_path = deployment.directory / "nodes/0/keys.toml"
    async with run_proxy(config, key_path) as proxy, Client(proxy.config, TIMEOUT_S) as client:
        proxy.reply_hooks = {"get_cluster_file": reset_age}
        is_waiting, may_continue = delay_first_call(client)
        write = asyncio.create_task(client.submit_changes({next(PREFIXES): ROUTE}))
        await is_waiting.wait()
        await learn_epoch_from_first_node(deployment, client)
        may_continue.set()
        try:
            await write
        except RequestError as error:
            assert "may predate minimum_request_epoch" in str(error)
            pytest.fail("the write has expired")


@run_in_event_loop
async def test_false_age_of_one_node_restores_no_collected_route(deployment, config, monkeypatch):
    monkeypatch.setattr("curlew.writer.MAX_EPOCH_DELAY_US", HOUR_US)
    monkeypatch.setattr("curlew.writer.EPOCH_POLL_DELAY_S", 3600)

    async def raise_age(reply):
        reply.age_us = HOUR_US

    prefix, key_path = next(PREFIXES), deployment.directory / "nodes/0/keys.toml"
    async with Client(config, TIMEOUT_S) as later_client, run_proxy(config, key_path) as proxy:
        await retry_write(later_client.read_fresh_certificate)
        proxy.reply_hooks = {"get_cluster_file": raise_age}
        async with Client(proxy.config, TIMEOUT_S) as client:
            is_waiting, may_continue = delay_first_call(client)
            earlier = asyncio.create_task(client.submit_changes({prefix: ROUTE}))
            await is_waiting.wait()
            await write_routes(later_client, {prefix: None})
            await deployment.change_epoch(
                f"{deployment.cluster.epoch:064}", collects_tombstones=True
            )
            await learn_epoch_from_first_node(deployment, client)
            may_continue.set()
            with pytest.raises(RequestError, match="may predate minimum_request_epoch"):
                await earlier


@pytest.mark.parametrize("is_batched", [False, True])
@run_in_event_loop
async def test_stale_read_expires_only_changes_from_before_collection(
    deployment, config, monkeypatch, is_batched
):
    monkeypatch.setattr("curlew.writer.EPOCH_POLL_DELAY_S", 3600)

    async def read_stale_view(_, prefixes):
        return [None] * len(prefixes)

    monkeypatch.setattr(Client, "_read_entries_for_write", read_stale_view)
    async with Client(config, TIMEOUT_S) as client:
        await retry_write(client.read_fresh_certificate)
        writer = client._writer
        await writer._clock.synchronize()
        earlier = writer.build_change(next(PREFIXES), ROUTE, get_monotonic_us())
        await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=True)
        # A node's report of the start is late by the delay of its answer.
        await asyncio.sleep(2)
        if is_batched:
            changes = [earlier, writer.build_change(next(PREFIXES), ROUTE, get_monotonic_us())]
            with writer.track_call(changes):
                error, result = await writer.commit_batch(await writer.sign_batch(changes))
            assert "request expired" in str(error)
            commit = result.commit
        else:
            commit = await client.submit_changes({next(PREFIXES): ROUTE})
    assert commit.outcomes == ["applied"]


class SimulatedTimeSelector(selectors.DefaultSelector):
    """Advances its time instead of waiting, so that no result depends on the machine's speed."""

    time_s = 1000.0

    def select(self, timeout=None):
        events = super().select(timeout and 0)
        if timeout and not events:
            self.time_s += timeout
        return events


def write_to_silent_nodes(config, monkeypatch, silent_step):
    """Returns each call's delay, its duration, and the number of nodes that its error names."""
    selector, prefix = SimulatedTimeSelector(), next(PREFIXES)
    monkeypatch.setattr("curlew.client.MAX_CONCURRENT_WRITE_COUNT", 1)
    # The simulated time would advance while a thread writes the record.
    monkeypatch.setattr(UndecidedRequests, "add_request", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(time, "monotonic", lambda: selector.time_s)
    monkeypatch.setattr(time, "monotonic_ns", lambda: int(selector.time_s * 1e9))

    async def read_slowly(_, prefixes):
        await asyncio.sleep(limit_timeout(1))
        return [None] * len(prefixes)

    if silent_step in ("clock", "submission"):
        monkeypatch.setattr(Client, "_read_entries_for_write", read_slowly)
    if silent_step == "submission":
        monkeypatch.setattr(Clock, "synchronize", lambda _: asyncio.sleep(0))
    if silent_step == "fresh_read":
        (config.state_directory / f"{config.cluster.cluster_id.hex()}.height").touch()

    async def measure_failure(write, delay_s):
        await asyncio.sleep(delay_s)
        started_s = time.monotonic()
        with pytest.raises(RequestError) as error:
            await write()
        return delay_s, time.monotonic() - started_s, len(error.value.errors_by_node)

    async def measure_failures(addresses):
        async with Client(replace(config, node_addresses=addresses)) as client:
            return await asyncio.gather(
                measure_failure(lambda: client.submit_changes({prefix: ROUTE}), 0),
                measure_failure(lambda: client.submit_change(prefix, ROUTE), 0),
                measure_failure(lambda: client.submit_change(prefix, None), 0.9),
                measure_failure(lambda: client.submit_change(prefix, None), 3.0),
                measure_failure(lambda: client.submit_changes({prefix: None}), 0.5),
            )

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        closing(asyncio.SelectorEventLoop(selector)) as loop,
    ):
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"] * len(config.node_addresses)
        return loop.run_until_complete(measure_failures(addresses))


@pytest.mark.parametrize("silent_step", ["read", "fresh_read", "clock", "submission"])
def test_write_to_silent_nodes_fails_within_promised_time(config, monkeypatch, silent_step):
    for delay_s, duration_s, node_count in write_to_silent_nodes(config, monkeypatch, silent_step):
        assert 3.2 <= duration_s <= 3.5
        assert delay_s or node_count == len(config.node_addresses)


@pytest.mark.parametrize("silent_step", ["read", "fresh_read", "clock", "submission"])
def test_error_of_queued_write_names_silent_nodes(config, monkeypatch, silent_step):
    failures = write_to_silent_nodes(config, monkeypatch, silent_step)
    assert [node_count for *_, node_count in failures] == [len(config.node_addresses)] * 5


@pytest.mark.parametrize(
    "earlier_batch_count",
    [0, pytest.param(8, marks=pytest.mark.xfail(raises=pytest.fail.Exception, strict=True))],
)
def test_write_beside_new_prefixes_of_full_table_returns_in_promised_time(
    config, monkeypatch, earlier_batch_count
):
    selector, existing = SimulatedTimeSelector(), next(PREFIXES)
    monkeypatch.setattr(time, "monotonic", lambda: selector.time_s)
    monkeypatch.setattr(time, "monotonic_ns", lambda: int(selector.time_s * 1e9))
    monkeypatch.setattr(Clock, "synchronize", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(Client, "poll_epoch", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(UndecidedRequests, "add_request", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Writer, "_find_outdated_updates", lambda *_: [])
    monkeypatch.setattr(Writer, "_outrank_future_versions", lambda *_: {})

    async def read_entries(_, prefixes):
        return [Entry(1, 1, 0, None) if prefix == existing else None for prefix in prefixes]

    async def submit_request(client, request):
        async def answer_call(_):
            await asyncio.sleep(0.18)
            if [update.prefix for update in request.updates] != [existing]:
                raise GRPCError(Status.FAILED_PRECONDITION)
            return Commit(None, ["applied"], None)

        return await client.call_with_failover(answer_call)

    monkeypatch.setattr(Client, "_read_entries_for_write", read_entries)
    monkeypatch.setattr(Client, "submit_request", submit_request)
    monkeypatch.setattr(Client, "probe_own_region", lambda _: None)

    async def submit_writes():
        async with Client(config) as client:

            def submit_batch(*prefixes):
                calls = (client.submit_change(prefix, ROUTE) for prefix in prefixes)
                return asyncio.gather(*calls, return_exceptions=True)

            for _ in range(earlier_batch_count):
                submit_batch(next(PREFIXES), next(PREFIXES))
                await asyncio.sleep(0.01)
            started_s = time.monotonic()
            results = await submit_batch(existing, *itertools.islice(PREFIXES, 100))
            return time.monotonic() - started_s, *results

    with closing(asyncio.SelectorEventLoop(selector)) as loop:
        duration_s, result, *errors = loop.run_until_complete(submit_writes())
    assert result.outcome == "applied"
    assert {error.count_refusals() for error in errors} == {len(config.node_addresses)}
    if duration_s >= 2:
        pytest.fail(f"duration_s is {duration_s}, expected less than 2")


def test_small_write_meets_its_deadline_beside_later_bulk_calls(config, monkeypatch):
    selector = SimulatedTimeSelector()
    monkeypatch.setattr(time, "monotonic", lambda: selector.time_s)
    monkeypatch.setattr(time, "monotonic_ns", lambda: int(selector.time_s * 1e9))
    monkeypatch.setattr(Writer, "sign_changes", lambda _, changes: asyncio.sleep(0, changes))

    async def use_processor(_, changes):
        selector.time_s += len(changes) * 0.0001
        await asyncio.sleep(0.2)

    monkeypatch.setattr(Writer, "commit_atomically", use_processor)

    async def measure_small_write():
        prefixes = itertools.islice(ip_network("2001:db8::/32").subnets(new_prefix=48), 10_000)
        changes, started_s = dict.fromkeys(prefixes), time.monotonic()
        async with Client(config) as client:
            small_write = asyncio.create_task(client.submit_changes({next(PREFIXES): ROUTE}))
            bulk_writes = asyncio.gather(*(client.submit_changes(changes) for _ in range(5)))
            await small_write
            duration_s = time.monotonic() - started_s
            await bulk_writes
        return duration_s

    with closing(asyncio.SelectorEventLoop(selector)) as loop:
        assert loop.run_until_complete(measure_small_write()) < WRITE_TIMEOUT_S


@run_in_event_loop
async def test_small_write_does_not_wait_for_stalled_bulk_calls(config, monkeypatch):
    monkeypatch.setattr(Writer, "sign_changes", lambda _, changes: asyncio.sleep(0, changes))
    may_continue = asyncio.Event()

    async def stall_bulk_call(_, changes):
        if len(changes) > 1:
            await may_continue.wait()
        return len(changes)

    monkeypatch.setattr(Writer, "commit_atomically", stall_bulk_call)
    prefixes = itertools.islice(ip_network("2001:db8::/32").subnets(new_prefix=48), 10_000)
    changes = dict.fromkeys(prefixes)
    async with Client(config, TIMEOUT_S) as client:
        bulk_writes = asyncio.gather(*(client.submit_changes(changes) for _ in range(3)))
        await asyncio.sleep(0)
        async with asyncio.timeout(TIMEOUT_S):
            assert await client.submit_changes({next(PREFIXES): ROUTE}) == 1
        may_continue.set()
        assert await bulk_writes == [10_000] * 3


@pytest.mark.xfail(raises=RequestError, strict=True, reason="the deadline omits later calls")
def test_deadline_of_running_write_includes_changes_of_later_calls(config, monkeypatch):
    selector, build_change = SimulatedTimeSelector(), Writer.build_change
    monkeypatch.setattr(time, "monotonic", lambda: selector.time_s)
    monkeypatch.setattr(time, "monotonic_ns", lambda: int(selector.time_s * 1e9))
    monkeypatch.setattr(Clock, "synchronize", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(Client, "poll_epoch", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(Client, "probe_own_region", lambda _: None)
    monkeypatch.setattr(UndecidedRequests, "add_request", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Writer, "commit_atomically", lambda *_: asyncio.sleep(0))

    def build_change_slowly(*arguments):
        selector.time_s += 0.0004
        return build_change(*arguments)

    async def read_entries(client, prefixes):
        return await client.call_with_failover(lambda _: asyncio.sleep(0.1, [None] * len(prefixes)))

    monkeypatch.setattr(Writer, "build_change", build_change_slowly)
    monkeypatch.setattr(Client, "_read_entries_for_write", read_entries)

    async def submit_writes():
        prefixes = itertools.islice(ip_network("2001:db8::/32").subnets(new_prefix=48), 10_000)
        async with Client(config) as client:
            small_write = asyncio.create_task(client.submit_changes({next(PREFIXES): ROUTE}))
            await asyncio.sleep(0.05)
            with suppress(RequestError):
                await client.submit_changes(dict.fromkeys(prefixes))
            await small_write

    with closing(asyncio.SelectorEventLoop(selector)) as loop:
        loop.run_until_complete(submit_writes())


@pytest.mark.parametrize(("call_count", "change_count"), [(800, 1), (30, 1000)])
def test_concurrent_writes_outlast_timeout_while_others_get_receipts(
    config, monkeypatch, call_count, change_count
):
    selector = SimulatedTimeSelector()
    monkeypatch.setattr(time, "monotonic", lambda: selector.time_s)
    monkeypatch.setattr(time, "monotonic_ns", lambda: int(selector.time_s * 1e9))
    monkeypatch.setattr(Clock, "synchronize", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(UndecidedRequests, "add_request", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Writer, "_find_outdated_updates", lambda *_: [])
    monkeypatch.setattr(Writer, "_outrank_future_versions", lambda *_: {})

    async def use_processor():
        selector.time_s += 0.01 + change_count * 0.0001
        await asyncio.sleep(0.1)
        if limit_timeout(1) <= 0:
            raise RequestError({})

    async def read_entries(_, prefixes):
        await use_processor()
        return [None] * len(prefixes)

    monkeypatch.setattr(Client, "_read_entries_for_write", read_entries)
    monkeypatch.setattr(Client, "submit_request", lambda *_: use_processor())

    async def submit_writes():
        async with Client(config) as client:
            changes = dict.fromkeys(itertools.islice(PREFIXES, change_count), ROUTE)
            await asyncio.gather(*(client.submit_changes(changes) for _ in range(call_count)))

    with closing(asyncio.SelectorEventLoop(selector)) as loop:
        loop.run_until_complete(submit_writes())


@run_in_event_loop
async def test_future_version_is_not_signed_again_over_later_write(deployment, config):
    prefix, later_config = (
        next(PREFIXES),
        replace(config, state_directory=config.state_directory / "b"),
    )
    async with Client(config, TIMEOUT_S) as client, Client(later_config, TIMEOUT_S) as later_client:
        await retry_write(client.read_fresh_certificate)
        await write_future_version(client, prefix)
        submit_request = client.submit_request

        async def delay_request(request):
            client.submit_request = submit_request
            await deployment.change_epoch(
                f"{deployment.cluster.epoch:064}", collects_tombstones=False
            )
            await write_routes(later_client, {prefix: None})
            return await retry_write(lambda: submit_request(request))

        client.submit_request = delay_request
        assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["superseded"]


@run_in_event_loop
async def test_write_is_signed_again_only_for_epoch_of_its_receipt(deployment, config):
    prefix, later_config = next(PREFIXES), ClientConfig.load(deployment.config_path)

    async def change_epoch():
        await deployment.change_epoch(f"{deployment.cluster.epoch:064}", collects_tombstones=False)

    async with Client(config, TIMEOUT_S) as client, Client(later_config, TIMEOUT_S) as later_client:
        await retry_write(client.read_fresh_certificate)
        submit_request = client.submit_request

        async def delay_receipt(request):
            client.submit_request = lambda request: retry_write(lambda: submit_request(request))
            await change_epoch()
            commit = await client.submit_request(request)
            await write_routes(later_client, {prefix: None})
            await change_epoch()
            await retry_write(client.read_fresh_certificate)
            return commit

        client.submit_request = delay_receipt
        assert (await client.submit_changes({prefix: ROUTE})).outcomes == ["superseded"]


@run_in_event_loop
async def test_drain_skips_only_route_with_impossible_next_hop(deployment, config):
    prefixes, drained = list(itertools.islice(PREFIXES, 2)), ip_address("192.0.2.77")
    routes = [Route((drained, ip_address(backup))) for backup in ("192.0.2.1", "127.0.0.1")]
    async with Client(config, TIMEOUT_S) as client:
        await retry_write(client.read_fresh_certificate)
        key, cluster = config.operator_key, client.config.cluster
        updates = tuple(map(Update, prefixes, (1, 1), routes))
        request = Request(cluster.epoch, key.operator_id, updates, b"")
        signature = key.secret.sign(request.build_signed_message(cluster))
        await deliver_request(client, replace(request, signature=signature))

        async def run_drain(*options):
            arguments = ("route", "drain", drained, "--config", deployment.config_path)
            exit_code, _ = await run_curlew(*arguments, *options)
            assert exit_code in (1, 4)
            return exit_code == 1

        await wait_until("the dry run", lambda: run_drain("--dry-run"))
        await wait_until("the drain", run_drain)
        entries = (await retry_write(lambda: client.get_entries(prefixes, fresh=True))).value
    assert [drained in entry.route.next_hops for entry in entries] == [False, True]


@run_in_event_loop
async def test_waiting_lines_of_terminal_outrank_no_later_command(deployment, config):
    async with Client(config, TIMEOUT_S) as client:
        entries = dict((await retry_write(client.read_table)).value.iter_entries())
    prefixes = list(itertools.islice(itertools.chain(entries, PREFIXES), 2))
    terminal, stream_input = os.openpty()
    options = ("--config", deployment.config_path)
    stream = await start_curlew("route", "stream", *options, stdin=stream_input)

    def is_stopped():
        paths = Path(f"/proc/{stream.pid}/task").glob("*/status")
        with suppress(OSError):
            return all("T (stopped)" in path.read_text() for path in paths)

    try:
        os.write(terminal, b"{}\n")
        assert b"invalid_input" in await stream.stdout.readline()
        stream.send_signal(signal.SIGSTOP)
        await wait_until("the stop of all threads", is_stopped)
        for prefix in prefixes:
            os.write(terminal, f'{{"prefix": "{prefix}", "next_hops": ["192.0.2.1"]}}\n'.encode())
        async with Client(config, TIMEOUT_S) as client:
            await write_routes(client, dict.fromkeys(prefixes))
        stream.send_signal(signal.SIGCONT)
        for _ in prefixes:
            assert b"keeps another write" in await stream.stdout.readline()
    finally:
        await kill_process(stream)
        os.close(terminal)
        os.close(stream_input)
