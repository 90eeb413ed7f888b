"""Checks that the Python client replaces a connection whose packets are lost."""

import asyncio
from contextlib import suppress
from dataclasses import replace

import pytest
from grpclib import GRPCError
from grpclib.exceptions import StreamTerminatedError
from grpclib.utils import Wrapper

from audit.deployment import Deployment
from audit.processes import wait_until
from curlew import ClientConfig
from curlew.cluster import split_address
from curlew.connection import compute_fingerprint
from curlew.pool import NodePool, cancel_tasks
from curlew.v1.views_pb2 import GetCertificateRequest


async def copy_stream(reader, writer):
    while data := await reader.read(1 << 16):
        writer.write(data)


async def check_reconnection(config):
    copy_tasks, writers = [], []

    async def forward_connection(reader, writer):
        address = split_address(config.node_addresses[0])
        node_reader, node_writer = await asyncio.open_connection(*address)
        writers.extend([writer, node_writer])
        copy_tasks.append(asyncio.create_task(copy_stream(reader, node_writer)))
        copy_tasks.append(asyncio.create_task(copy_stream(node_reader, writer)))

    async def get_certificate(connection):
        return await connection.get_certificate(GetCertificateRequest())

    async def is_answered():
        # Like a fresh read, this cancels the call before the call's own timeout.
        with suppress(GRPCError, TimeoutError):
            return bool(await asyncio.wait_for(pool.call_node(0, get_certificate, 4), 3))

    server = await asyncio.start_server(forward_connection, "127.0.0.1", 0)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    pool = NodePool(replace(config, node_addresses=[address, *config.node_addresses[1:]]))
    try:
        await wait_until("an answer before the cut", is_answered)
        await cancel_tasks(copy_tasks)
        await wait_until("an answer on a new connection", is_answered)
    finally:
        await pool.close()
        for resource in [server, *writers]:
            resource.close()


@pytest.mark.xdist_group("second_worker")
def test_silent_connection_is_replaced_although_its_calls_are_cancelled(tmp_path):
    async def run_test():
        deployment = Deployment(tmp_path / "testnet")
        try:
            await deployment.start()
            await check_reconnection(ClientConfig.load(deployment.config_path))
        finally:
            await deployment.stop()

    asyncio.run(run_test())


def test_offered_fingerprint_is_that_of_the_command_line(tmp_path):
    path, expected = asyncio.run(Deployment(tmp_path).issue_credential("client", is_foreign=True))
    assert compute_fingerprint(path).hex() == expected


def test_cancellation_ends_task_whose_connection_fails_at_same_time():
    async def poll_node(wrapper):
        with suppress(StreamTerminatedError), wrapper:
            await asyncio.Event().wait()
        await asyncio.Event().wait()

    async def run_test():
        wrapper = Wrapper()
        task = asyncio.create_task(poll_node(wrapper))
        await asyncio.sleep(0)
        wrapper.cancel(StreamTerminatedError("Connection lost"))
        async with asyncio.timeout(10):
            await cancel_tasks([task])
        assert task.cancelled()

    asyncio.run(run_test())
