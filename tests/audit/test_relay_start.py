"""A relay whose disk is slow must refuse a connection, or answer it."""

import asyncio
from ipaddress import ip_address

from audit.host import Host
from audit.processes import wait_until
from audit.sessions import fetch_lookup

SERVING_SYNC_COUNT = 5


async def test_relay_leaves_no_lookup_waiting_for_any_sync_of_its_restart(deployment, runner):
    await deployment.start_relays()
    relay, answered_count, sync_count = deployment.relays[0], 0, 0
    await relay.stop()
    host = Host(deployment.directory / "hosts/relay", relay.data_directory)
    host.configure(max_sync_count=0)
    relay.launch_prefix = host.launch_prefix
    restart = asyncio.create_task(relay.restart())
    while answered_count < SERVING_SYNC_COUNT:
        await wait_until(f"sync {sync_count} to block", host.take_blocked_sync)
        output = await asyncio.to_thread(fetch_lookup, relay.http_port, ip_address("192.0.2.1"))
        assert "timed out" not in str(output), f"no answer during sync {sync_count}"
        answered_count += bool(output.get("certificate"))
        sync_count += 1
        host.configure(max_sync_count=sync_count)
    await restart
    assert sync_count > SERVING_SYNC_COUNT, "no sync preceded the first view"
