"""Records sequential writes through each interface, fresh reads, and waits for relays."""

import asyncio
import itertools
import json
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

from audit.deployment import Deployment
from audit.formats.certificate import Height, encode_json_certificate
from audit.formats.request import Request
from audit.formats.table import Route, encode_key
from audit.history import Delivery, OrderedWrite, SessionRead, Write, get_time_us
from audit.processes import TIMEOUT_S, kill_process, run_curlew, start_curlew
from audit.sessions import SESSION_INTERVAL_S, parse_routes
from audit.settings import ALL_REGIONS, SEED
from audit.workload import DELIVERED_PREFIX, ORDERED_PREFIX, TIMED_ROUTE
from curlew import Client, ClientConfig, RequestError
from curlew import Route as ClientRoute

NEXT_HOP = TIMED_ROUTE.next_hops[0]
PYTHON_REGION = 5
RELAY_TIMEOUT_MS = 2000
# Another state directory outranks an undecided write after this time (docs/write-order.md).
CANCELLATION_DELAY_US = 2_000_000

# The `result` and `height` of an `OrderedWrite`.
WriteResult = tuple[str, Height | None]
WriteFunction = Callable[[int], Awaitable[WriteResult]]


def parse_result(output: dict[str, object]) -> WriteResult:
    height = output.get("height")
    result = str(output.get("error") or output["outcome"])
    return result, Height(*height) if isinstance(height, list) else None


class WriteSessions:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._history = deployment.history
        self._history.ordered_key = encode_key(ORDERED_PREFIX)
        self._history.command_routes.add((encode_key(DELIVERED_PREFIX), TIMED_ROUTE))
        self._random = random.Random(SEED)

    def build_clients(self) -> list[Coroutine[None, None, None]]:
        return [self._run_ordered_writer(), self._run_fresh_reader(), self._run_delivery_writer()]

    def _open_client(self, name: str, region: int) -> Client:
        return Client(ClientConfig.load(self._deployment.get_config_path(name, region)))

    async def _write_with_command(self, metric: int) -> WriteResult:
        config_path = self._deployment.get_config_path("ordered", self._random.choice(ALL_REGIONS))
        _, output = await run_curlew(
            *("route", "add", ORDERED_PREFIX, "--next-hop", NEXT_HOP, "--metric", metric),
            *("--config", config_path),
            launch_prefix=self._deployment.ordered_launch_prefix,
        )
        return parse_result(output)

    async def _write_with_python(self, client: Client, metric: int) -> WriteResult:
        start_us = get_time_us()
        try:
            result = await client.submit_change(ORDERED_PREFIX, ClientRoute((NEXT_HOP,), metric))
        except RequestError as error:
            return error.kind, None
        for receipt in filter(None, (result.commit.receipt, *result.commit.later_receipts)):
            write = Write(
                start_us=start_us,
                end_us=get_time_us(),
                node=PYTHON_REGION,
                status="OK",
                certificate=receipt.certificate,
                proof=receipt.proof,
                records=Request.decode(receipt.request.data).build_records(),
            )
            self._history.session_receipts.append(write)
        return result.outcome, Height(*result.commit.certificate.height)

    @asynccontextmanager
    async def _open_stream(self) -> AsyncIterator[WriteFunction]:
        """One `route stream` process lasts through all faults."""
        config_path = self._deployment.get_config_path("stream", 3)
        process = await start_curlew(
            "route", "stream", "--config", config_path, stdin=asyncio.subprocess.PIPE
        )

        async def write_line(metric: int) -> WriteResult:
            assert process.stdin and process.stdout
            line = {"prefix": str(ORDERED_PREFIX), "next_hops": [str(NEXT_HOP)], "metric": metric}
            process.stdin.write(json.dumps(line).encode() + b"\n")
            async with asyncio.timeout(TIMEOUT_S):
                return parse_result(json.loads(await process.stdout.readline()))

        try:
            yield write_line
        finally:
            await kill_process(process)

    async def _run_ordered_writer(self) -> None:
        """Each interface has another region and another state directory."""
        async with AsyncExitStack() as stack:
            client = await stack.enter_async_context(
                self._open_client("ordered-python", PYTHON_REGION)
            )
            functions: dict[str, WriteFunction] = {
                "add": self._write_with_command,
                "stream": await stack.enter_async_context(self._open_stream()),
                "python": partial(self._write_with_python, client),
            }
            for metric, session in zip(itertools.count(1), itertools.cycle(functions)):
                route = Route((NEXT_HOP,), metric)
                self._history.command_routes.add((self._history.ordered_key, route))
                start_us = get_time_us()
                result, height = await functions[session](metric)
                write = OrderedWrite(
                    start_us=start_us, session=session, metric=metric, result=result, height=height
                )
                write.end_us = get_time_us()
                self._history.ordered_writes.append(write)
                if not height:
                    await asyncio.sleep((start_us + CANCELLATION_DELAY_US - write.end_us) / 1e6)

    async def read_fresh_route(self, *options: object, region: int) -> None:
        config_path = self._deployment.get_config_path("fresh", region)
        start_us = get_time_us()
        _, output = await run_curlew(
            "route", "get", ORDERED_PREFIX, "--fresh", "--config", config_path, *options
        )
        if output.get("certificate"):
            read = SessionRead(
                start_us=start_us,
                end_us=get_time_us(),
                session=f"fresh {start_us}",
                routes=parse_routes(output),
                certificate=encode_json_certificate(output["certificate"]),
                age_ms=output["age_ms"],
                is_fresh=True,
            )
            self._history.session_reads.append(read)

    async def _run_fresh_reader(self) -> None:
        """`--node` also selects stale and Byzantine nodes."""
        async with self._open_client("fresh-python", 7) as client:
            while True:
                region, start_us = self._random.choice(ALL_REGIONS), get_time_us()
                with suppress(RequestError):
                    certificate = (await client.get_entries([], fresh=True)).certificate
                    age_ms = certificate.get_age_ms()
                    read = SessionRead(
                        start_us=start_us,
                        end_us=get_time_us(),
                        session="fresh-python",
                        routes={},
                        certificate=certificate.data,
                        age_ms=age_ms,
                        is_fresh=True,
                    )
                    self._history.session_reads.append(read)
                await self.read_fresh_route("--node", region, region=region)
                await asyncio.sleep(SESSION_INTERVAL_S)

    async def record_delivery(self, region: int) -> Delivery | None:
        """Writes with `--wait-for-relays`. Returns None unless the write is certified."""
        start_us = get_time_us()
        exit_code, output = await run_curlew(
            *("route", "add", DELIVERED_PREFIX, "--next-hop", NEXT_HOP),
            *("--wait-for-relays", "--relay-timeout-ms", RELAY_TIMEOUT_MS),
            *("--config", self._deployment.get_config_path("delivery", region)),
        )
        if not (fields := output.get("delivery")):
            return None
        assert exit_code == (0 if fields["confirmed"] else 10), output
        delivery = Delivery(
            start_us=start_us,
            end_us=get_time_us(),
            height=Height(*output["height"]),
            is_confirmed=fields["confirmed"],
            relay_count=fields["relay_count"],
            installed_count=fields["installed_count"],
        )
        self._history.deliveries.append(delivery)
        return delivery

    async def _run_delivery_writer(self) -> None:
        while True:
            await self.record_delivery(self._random.choice(ALL_REGIONS))
            await asyncio.sleep(SESSION_INTERVAL_S)
