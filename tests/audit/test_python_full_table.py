"""Checks the Python client's writes to a table that has no room for new prefixes."""

import asyncio
import itertools
from ipaddress import ip_address, ip_network

import pytest

from audit.client_calls import ROUTE, load_records
from audit.faulty_proxy import refuse_call
from audit.processes import TIMEOUT_S, wait_until
from audit.test_python_writer import lose_write
from curlew import Client, RequestError, Route

pytestmark = pytest.mark.xdist_group("python_full_table")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
MAX_ENTRY_COUNT = 30
TESTNET_OPTIONS = ("--max-entry-count", MAX_ENTRY_COUNT)


async def fill_table(client, free_count=0):
    """Returns a prefix that the table has."""
    entries = dict((await client.read_table(fresh=True)).value.iter_entries())
    new_prefixes = itertools.islice(PREFIXES, MAX_ENTRY_COUNT - free_count - len(entries))
    prefixes = [*entries, *new_prefixes]
    await client.submit_changes(dict.fromkeys(prefixes, ROUTE))
    # Every node has the table before it has a view that was proposed after the receipt.
    await client.submit_changes({prefixes[0]: ROUTE})
    return prefixes[0]


async def submit_concurrently(client, changes):
    calls = itertools.starmap(client.submit_change, changes)
    results = await asyncio.gather(*calls, return_exceptions=True)
    return [getattr(result, "outcome", type(result)) for result in results]


async def test_refused_change_fails_alone(config):
    async with Client(config, TIMEOUT_S) as client:
        existing = await fill_table(client)
        changes = [
            *((next(PREFIXES), ROUTE) for _ in range(2)),
            ("192.0.2.0/24", ROUTE),
            (next(PREFIXES), ip_address("192.0.2.1")),
            (existing, None),
        ]
        outcomes = await submit_concurrently(client, changes)
    assert outcomes == [RequestError] * 2 + [TypeError] * 2 + ["applied"]


async def test_full_table_proves_absence_of_withdrawn_prefix(full_proxy, config):
    absent, undecided, refused, overtaken = itertools.islice(PREFIXES, 4)
    await lose_write(full_proxy, {undecided: ROUTE})
    async with Client(config, TIMEOUT_S) as client:
        existing = await fill_table(client)
        result = await client.submit_change(absent, None)
        assert (result.outcome, result.commit.receipt) == ("applied", None)
        commit = await client.submit_changes({absent: None, existing: None})
        assert commit.outcomes == ["applied"] * 2
        assert [update.prefix for update in commit.receipt.request.updates] == [existing]
        with pytest.raises(RequestError):
            await client.submit_changes({absent: None, existing: ROUTE})

        changes = [(refused, ROUTE), (refused, None), (absent, None), (undecided, None)]
        outcomes = await submit_concurrently(client, [*changes, (existing, ROUTE)])
        assert outcomes == [RequestError, RequestError, "applied", RequestError, "applied"]

        calls = (client.submit_changes({overtaken: route}) for route in (ROUTE, None))
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(result) for result in results] == [RequestError] * 2


async def test_repeated_refusals_keep_one_record(config):
    prefix, records = next(PREFIXES), set()
    async with Client(config, TIMEOUT_S) as client:
        await fill_table(client)
        while len(records) < 2:
            with pytest.raises(RequestError):
                await client.submit_changes({prefix: Route(discard=True)})
            assert len(load_records(config, "refused")) <= 1
            records.update(load_records(config, "refused"))


async def test_write_does_not_wait_for_batches_with_new_prefixes(full_proxy):
    """A refusal makes each earlier batch read its prefixes, and the proxy withholds those reads."""
    may_read, tasks = asyncio.Event(), []

    async def withhold_read(message):
        if str(existing) not in message.prefixes:
            await may_read.wait()

    async with Client(full_proxy.config, TIMEOUT_S) as client:
        existing = await fill_table(client)
        full_proxy.request_hooks["GetEntries"] = withhold_read
        for _ in range(16):
            changes = [(next(PREFIXES), ROUTE) for _ in range(2)]
            tasks.append(asyncio.create_task(submit_concurrently(client, changes)))
            await asyncio.sleep(0.01)
        changes = [(prefix, ROUTE) for prefix in itertools.islice(PREFIXES, 100)]
        sharing_calls = [asyncio.create_task(client.submit_change(*change)) for change in changes]
        await asyncio.sleep(0)
        assert (await client.submit_change(existing, ROUTE)).outcome == "applied"
        assert not tasks[0].done()
        may_read.set()
        errors = await asyncio.gather(*sharing_calls, return_exceptions=True)
        assert {type(error) for error in errors} == {RequestError}
        assert await asyncio.gather(*tasks) == [[RequestError] * 2] * 16


async def test_write_beside_refused_one_outlasts_failed_reads(full_proxy):
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        existing = await fill_table(client)
        full_proxy.request_hooks["GetEntries"] = refuse_call
        changes = [(prefix, ROUTE) for prefix in (*itertools.islice(PREFIXES, 20), existing)]
        outcomes = asyncio.create_task(submit_concurrently(client, changes))
        call_count = full_proxy.call_counts["GetEntries"] + 4 * len(
            full_proxy.config.node_addresses
        )
        await wait_until("retries", lambda: full_proxy.call_counts["GetEntries"] > call_count)
        full_proxy.request_hooks.clear()
        assert await outcomes == [RequestError] * 20 + ["applied"]
