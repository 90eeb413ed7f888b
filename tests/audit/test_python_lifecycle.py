"""Checks the Python client under cancellation, Ctrl-C, ended event loops, threads and `fork`."""

import asyncio
import gc
import itertools
import json
import os
import signal
import sys
import textwrap
from contextlib import aclosing
from dataclasses import asdict, replace
from ipaddress import ip_network

import pytest

from audit.client_calls import ROUTE, is_locked, load_records
from audit.faulty_proxy import wait_forever
from audit.processes import TIMEOUT_S, kill_process, start_process, wait_until
from audit.test_python_writer import start_held_write
from curlew import Client

pytestmark = pytest.mark.xdist_group("python_lifecycle")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
PROGRAM_HEADER = f"""
import asyncio, json, os, signal, sys
from ipaddress import ip_address, ip_network
from curlew import Client, ClientConfig, Route

# The background job of a shell script inherits an ignored SIGINT.
signal.signal(signal.SIGINT, signal.default_int_handler)
client = Client(ClientConfig(None, **json.loads(sys.argv[1])), {TIMEOUT_S})
prefix, route = ip_network(sys.argv[2]), Route((ip_address("192.0.2.1"),))
"""


@pytest.fixture
def start_program(runner):
    """Starts a program that has a `client`, and its own `prefix` and `route`."""
    processes = []

    async def start_program(config, prefix, source):
        fields = asdict(replace(config, cluster=None))
        del fields["cluster"]
        arguments = (PROGRAM_HEADER + textwrap.dedent(source), json.dumps(fields, default=str))
        options = {"stdin": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.PIPE}
        command = (sys.executable, "-u", "-W", "error::ResourceWarning", "-c", *arguments, prefix)
        processes.append(await start_process(*command, **options))
        return processes[-1]

    yield start_program
    for process in processes:
        runner.run(kill_process(process))


async def read_output(process):
    output, error_output = await process.communicate()
    assert (process.returncode, error_output.decode()) == (0, "")
    return output.decode().split()


async def is_routed(config, prefix):
    """The read is not fresh, so it relies on the height in the state directory."""
    async with Client(config, TIMEOUT_S) as client:
        return (await client.get_entries([prefix])).value[0] is not None


def get_lock_path(config):
    return next(config.state_directory.glob("*.queued/current"))


async def test_cancelled_write_holds_lock_and_record_until_its_receipt(full_proxy):
    config, prefix = full_proxy.config, next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        write = await start_held_write(full_proxy, client, {prefix: ROUTE})
        write.cancel()
        await asyncio.wait([write])
        assert write.cancelled() and is_locked(get_lock_path(config))
        assert len(load_records(config)) == 1
        full_proxy.request_hooks.clear()
    assert not is_locked(get_lock_path(config)) and load_records(config) == []
    assert await is_routed(config, prefix)


async def test_cancelled_calls_cost_no_other_call_its_receipt(config):
    async with Client(config, TIMEOUT_S) as client:
        for delay_s in (0, 0.001, 0.02, 0.1, 0.2):
            prefixes = itertools.islice(PREFIXES, 400)
            calls = [asyncio.create_task(client.submit_change(item, ROUTE)) for item in prefixes]
            await asyncio.sleep(delay_s)
            for call in calls[::2]:
                call.cancel()
            results = await asyncio.gather(*calls[1::2])
            assert {result.outcome for result in results} == {"applied"}
    assert load_records(config) == []


async def test_cancelled_queued_write_is_never_signed(full_proxy):
    prefixes = list(itertools.islice(PREFIXES, 300))
    requests = full_proxy.block_submissions()
    async with Client(full_proxy.config, TIMEOUT_S) as client:
        calls = [asyncio.create_task(client.submit_changes({item: ROUTE})) for item in prefixes]
        await wait_until("a submission", lambda: bool(requests))
        calls[-1].cancel()
        await asyncio.wait(calls[-1:])
        full_proxy.request_hooks.clear()
        await asyncio.gather(*calls[:-1])
    assert not await is_routed(full_proxy.config, prefixes[-1])


async def test_close_ends_reads_and_watches_and_awaits_writes(full_proxy):
    prefix, client = next(PREFIXES), Client(full_proxy.config, TIMEOUT_S)
    async with aclosing(client.watch_table()) as updates:
        await anext(updates)
        write = await start_held_write(full_proxy, client, {prefix: ROUTE})
        full_proxy.request_hooks["GetEntries"] = wait_forever
        read = asyncio.create_task(client.get_entries([prefix]))
        await asyncio.sleep(0)
        closing = asyncio.create_task(client.close())
        with pytest.raises(RuntimeError, match="the client is closed"):
            await read
        with pytest.raises(RuntimeError, match="the client is closed"):
            async for _ in updates:
                pass
    with pytest.raises(RuntimeError, match="the client is closed"):
        await client.submit_change(prefix, None)
    closing.cancel()
    closing = asyncio.create_task(client.close())
    await asyncio.wait([closing], timeout=0.1)
    assert not closing.done()
    full_proxy.request_hooks.clear()
    await closing
    assert (await write).outcomes == ["applied"]
    await client.close()


async def test_threads_with_own_event_loops_share_client(config):
    async def write_and_read(prefix):
        await client.submit_change(prefix, ROUTE)
        return (await client.lookup_address(prefix[1])).value[0]

    prefixes = list(itertools.islice(PREFIXES, 8))
    async with Client(config, TIMEOUT_S) as client:
        calls = (asyncio.to_thread(asyncio.run, write_and_read(prefix)) for prefix in prefixes)
        assert await asyncio.gather(*calls) == prefixes


async def test_ended_loops_and_clients_leave_no_descriptor(config):
    async def use_client():
        async with Client(config, TIMEOUT_S) as client, aclosing(client.watch_table()) as updates:
            await client.submit_change(next(PREFIXES), ROUTE)
            await anext(updates)

    def list_descriptors():
        gc.collect()
        return set(os.listdir("/proc/self/fd"))

    await use_client()
    descriptors = list_descriptors()
    await asyncio.gather(*(asyncio.to_thread(asyncio.run, use_client()) for _ in range(10)))
    await wait_until("closed descriptors", lambda: len(list_descriptors()) <= len(descriptors))


async def test_write_of_closed_event_loop_gets_its_receipt(config, start_program):
    prefix = next(PREFIXES)
    source = """
        loop = asyncio.new_event_loop()
        write = loop.create_task(client.submit_changes({prefix: route}))
        loop.run_until_complete(asyncio.sleep(0))
        loop.close()
        asyncio.run(client.close())
        os._exit(0)
    """
    await read_output(await start_program(config, prefix, source))
    assert load_records(config) == []
    assert await is_routed(config, prefix)


@pytest.mark.parametrize("signal_count", [1, 2])
async def test_interrupt_leaves_write_decided_or_recorded(full_proxy, start_program, signal_count):
    config, prefix, requests = full_proxy.config, next(PREFIXES), full_proxy.block_submissions()
    source = """
        async def main():
            async with client:
                try:
                    await client.submit_changes({prefix: route})
                finally:
                    print("closing")

        asyncio.run(main())
    """
    process = await start_program(config, prefix, source)
    await wait_until("the submission", lambda: bool(requests))
    process.send_signal(signal.SIGINT)
    assert await process.stdout.readline() == b"closing\n"
    if signal_count == 1:
        full_proxy.request_hooks.clear()
    else:
        process.send_signal(signal.SIGINT)
    _, error_output = await process.communicate()
    assert process.returncode == -signal.SIGINT, error_output
    assert load_records(config) == ([] if signal_count == 1 else requests)
    assert await is_routed(config, prefix) == (signal_count == 1)


async def test_interpreter_exits_during_calls(config, start_program):
    source = """
        import threading

        async def use_client():
            async for _ in client.watch_table():
                await asyncio.gather(*(client.lookup_address(prefix[0]) for _ in range(100)))
                is_busy.set()

        is_busy = threading.Event()
        threading.Thread(target=asyncio.run, args=[use_client()], daemon=True).start()
        is_busy.wait()
    """
    process = await start_program(config, next(PREFIXES), source)
    _, error_output = await process.communicate()
    assert process.returncode == 0, error_output


async def test_parent_and_forked_children_use_client_under_load(config, start_program):
    source = """
        import multiprocessing

        async def use_in_child(subnet):
            async with client:
                commit = await client.submit_changes({subnet: route})
                assert (await client.read_table()).value.get_entry(subnet).route == route
                assert commit.receipt.verify(client.config.cluster) == ["applied"]

        async def load_client():
            async for _ in client.watch_table():
                writes = (client.submit_change(prefix, route) for _ in range(200))
                reads = (client.lookup_address(prefix[0]) for _ in range(50))
                await asyncio.gather(*writes, *reads)
                is_loaded.set()

        async def main():
            context, children = multiprocessing.get_context("fork"), []
            async with client, asyncio.TaskGroup() as tasks:
                load = tasks.create_task(load_client())
                await is_loaded.wait()
                for subnet in prefix.subnets(new_prefix=28):
                    children.append(context.Process(target=run_child, args=[subnet]))
                    children[-1].start()
                    await asyncio.sleep(0.03)
                for child in children:
                    await asyncio.to_thread(child.join)
                    print(child.exitcode)
                is_loaded.clear()
                await is_loaded.wait()
                load.cancel()

        def run_child(subnet):
            asyncio.run(use_in_child(subnet))

        is_loaded = asyncio.Event()
        asyncio.run(main())
    """
    assert await read_output(await start_program(config, next(PREFIXES), source)) == ["0"] * 16
    assert load_records(config) == []


async def test_forked_child_holds_no_lock_and_no_watch(full_proxy, start_program):
    config, requests = full_proxy.config, full_proxy.block_submissions()
    source = """
        loop, updates = asyncio.new_event_loop(), client.watch_table()
        loop.run_until_complete(anext(updates))
        write = loop.create_task(client.submit_changes({prefix: route}))
        loop.run_until_complete(asyncio.sleep(0))
        if os.fork() == 0:
            try:
                asyncio.new_event_loop().run_until_complete(anext(updates))
            except RuntimeError as error:
                print(error)
            sys.stdin.read()
            os._exit(0)
        print(*loop.run_until_complete(write).outcomes)
        os.wait()
        os._exit(0)
    """
    process = await start_program(config, next(PREFIXES), source)
    assert b"belongs to the parent process" in await process.stdout.readline()
    await wait_until("the submission", lambda: bool(requests))
    assert is_locked(get_lock_path(config))
    full_proxy.request_hooks.clear()
    assert await process.stdout.readline() == b"applied\n"
    await wait_until("the release of the lock", lambda: not is_locked(get_lock_path(config)))
    process.stdin.close()
    await read_output(process)


async def test_child_continues_event_loop_of_parent_that_has_exited(full_proxy, start_program):
    config, prefix, requests = full_proxy.config, next(PREFIXES), full_proxy.block_submissions()
    source = """
        loop = asyncio.new_event_loop()
        write = loop.create_task(client.submit_changes({prefix: route}))
        loop.run_until_complete(asyncio.sleep(0))
        sys.stdin.readline()
        if os.fork():
            os._exit(0)
        print(*loop.run_until_complete(asyncio.gather(write, return_exceptions=True)))
        print(*loop.run_until_complete(client.submit_changes({prefix: None})).outcomes)
        os._exit(0)
    """
    process = await start_program(config, prefix, source)
    await wait_until("the submission", lambda: bool(requests))
    process.stdin.write(b"\n")
    assert await process.stdout.readline() == b"this call belongs to the parent process\n"
    full_proxy.request_hooks.clear()
    assert await read_output(process) == ["applied"]
    assert not is_locked(get_lock_path(config))
    async with Client(config, TIMEOUT_S) as client:
        assert (await client.get_entries([prefix])).value[0].route is None
