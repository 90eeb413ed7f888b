"""A node bounds the memory of the proofs that it builds for copies of a decided request."""

import asyncio
import itertools
import re
from contextlib import closing, suppress
from ipaddress import ip_network
from pathlib import Path

from grpclib.const import Cardinality

from audit.connection import CALL_ERRORS
from audit.formats.request import Update
from audit.processes import retry_command
from audit.rpc.updates_pb2 import SubmitStreamRequest, SubmitStreamResponse, TaggedBytes

STREAM_COUNT, COPY_COUNT = 8, 33
# A node holds at most 128 MiB of requests and 96 MiB of unsent responses.
MAX_GROWTH_MIB = 350


async def test_unread_proofs_of_repeated_request_take_bounded_memory(deployment):
    """Each copy has 50 KB, and its proof 3.7 MB."""
    prefixes = list(itertools.islice(ip_network("8.0.0.0/6").subnets(new_prefix=24), 160_000))
    path = deployment.directory / "routes.csv"
    path.write_text("".join(f"{prefix},192.0.2.1\n" for prefix in prefixes))
    await retry_command("route", "import", path, "--config", deployment.config_path)
    request = deployment.sign_request(Update(prefix, 2**63, None) for prefix in prefixes[::16])
    await deployment.deliver_request(request)
    copies = [TaggedBytes(tag=tag, bytes=request.encode()) for tag in range(COPY_COUNT)]
    process_id = (await deployment.run_command("status"))["nodes"][0]["pid"]
    sent_streams = []

    def read_resident_mib():
        status = Path(f"/proc/{process_id}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024

    async def send_copies(channel):
        path, types = "/curlew.v1.Updates/SubmitStream", (SubmitStreamRequest, SubmitStreamResponse)
        with suppress(*CALL_ERRORS):
            async with channel.request(path, Cardinality.STREAM_STREAM, *types) as stream:
                await stream.send_message(SubmitStreamRequest(requests=copies))
                sent_streams.append(stream)
                await asyncio.Event().wait()

    initial_mib = peak_mib = read_resident_mib()
    with closing(deployment.connect_node(0)) as connection:
        tasks = [asyncio.create_task(send_copies(connection.channel)) for _ in range(STREAM_COUNT)]
        for _ in range(150):
            await asyncio.sleep(0.1)
            peak_mib = max(peak_mib, read_resident_mib())
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    print(f"growth of {peak_mib - initial_mib} MiB after {len(sent_streams)} streams")
    assert sent_streams
    assert peak_mib - initial_mib <= MAX_GROWTH_MIB
