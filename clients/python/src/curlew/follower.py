"""Keeps a verified copy of the table, from one node at a time (docs/protocol.md section 8)."""

import asyncio
import itertools
import logging
import random
import time
from contextlib import closing, suppress
from typing import NoReturn

from curlew.certificate import Certificate, Height
from curlew.connection import Connection
from curlew.encoding import VerificationError
from curlew.pool import NodePool, RequestError, cancel_tasks
from curlew.session import Session, encode_height
from curlew.transfer import (
    END_KEY,
    FIRST_KEY,
    DeltaTooLargeError,
    compute_memory_size,
    decode_delta,
    encode_chunk_query,
    verify_chunk,
)
from curlew.trie import Table
from curlew.v1.views_pb2 import EndTransferRequest, GetChunkRequest, SubscribeRequest, ViewUpdate

logger = logging.getLogger(__name__)

# Interval of comparisons with another node, and of repeated views while no new one arrives.
CHECK_INTERVAL_S = 1.0
# A subscription in another region lasts this long before the follower tries its own again.
MIN_REMOTE_DURATION_S = 30.0
# A source must send this many chunks per `timeout_s` on average.
CHUNK_COUNT_PER_TIMEOUT = 5
# Received messages of up to 16 KiB that wait while the follower computes.
MAX_QUEUED_MESSAGE_COUNT = 2048
# Bytes of deltas, encoded and again decoded, that the follower holds before it checks a root.
MAX_UNVERIFIED_SIZE = 128 << 20


class Subscription:
    """One `Subscribe` call. It fails if the node keeps the follower behind another node."""

    def __init__(self, session: Session, connection: Connection, height: Height | None) -> None:
        self._session = session
        self._connection = connection
        self._height = height or Height()
        self._messages: asyncio.Queue[ViewUpdate | Exception] = asyncio.Queue(
            MAX_QUEUED_MESSAGE_COUNT
        )
        # The start of the current wait for a message, and the total duration of the earlier waits.
        self._wait_start_s: float | None = None
        self._waited_s = 0.0
        request = SubscribeRequest(height=encode_height(height) if height else None)
        self._tasks = [
            asyncio.create_task(self._queue_messages(request)),
            asyncio.create_task(self._compare_heights()),
        ]

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def receive_update(self) -> tuple[Certificate, bytes, int]:
        """Returns the next verified certificate, with its encoded delta or its transfer_id."""
        delta = bytearray()
        while True:
            self._wait_start_s = time.monotonic()
            message = await self._messages.get()
            self._waited_s, self._wait_start_s = self._get_waited_s(), None
            if isinstance(message, Exception):
                raise message
            # A part at a wrong offset gives a delta that fails the comparison of the root.
            delta[message.delta_offset :] = message.delta_part
            if len(delta) > MAX_UNVERIFIED_SIZE:
                raise DeltaTooLargeError(MAX_UNVERIFIED_SIZE)
            if message.certificate:
                next_height = self._height._replace(sequence=self._height.sequence + 1)
                certificate = await self._session.verify_certificate(
                    self._connection, message.certificate, next_height
                )
                self._height = certificate.height
                return certificate, bytes(delta), message.transfer_id

    def _get_waited_s(self) -> float:
        start_s = self._wait_start_s
        return self._waited_s + (0 if start_s is None else time.monotonic() - start_s)

    async def _queue_messages(self, request: SubscribeRequest) -> None:
        try:
            async with self._connection.subscribe.open_stream(request) as stream:
                async for message in stream:
                    await self._messages.put(message)
            raise ConnectionError("the node ended the subscription")
        except Exception as error:
            await self._messages.put(error)

    async def _compare_heights(self) -> None:
        """Counts only the time spent waiting for the node, so a slow follower keeps its source."""
        session = self._session
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            try:
                certificate = await session.pool.call_node(
                    random.randrange(len(session.connections)),
                    lambda connection: session.fetch_certificate(connection, Height()),
                    session.timeout_s,
                )
            except Exception:
                continue
            deadline_s = self._get_waited_s() + 2 * CHECK_INTERVAL_S
            while self._height < certificate.height:
                if self._get_waited_s() > deadline_s:
                    message = f"the subscription is at {self._height}, below {certificate.height}"
                    return await self._messages.put(TimeoutError(message))
                await asyncio.sleep(CHECK_INTERVAL_S / 4)


class Follower:
    def __init__(self, session: Session, minimum_height: Height) -> None:
        self._session = session
        self._minimum_height = minimum_height
        self._view: tuple[Table, Certificate] | None = None
        self._has_new_view = asyncio.Event()
        self._task = asyncio.create_task(self._follow_nodes())
        self._task.add_done_callback(lambda _: self._has_new_view.set())

    async def close(self) -> None:
        await cancel_tasks([self._task])

    async def wait_for_view(self) -> tuple[Table, Certificate]:
        """Returns the newest view once it changes, or after `CHECK_INTERVAL_S` without a change."""
        while not self._task.done():
            with suppress(TimeoutError):
                async with asyncio.timeout(CHECK_INTERVAL_S):
                    await self._has_new_view.wait()
            self._has_new_view.clear()
            if self._view:
                return self._view
        if self._task.cancelled():
            raise RuntimeError("the client is closed")
        return self._task.result()

    async def _follow_nodes(self) -> NoReturn:
        errors: dict[int, Exception] = {}
        pool, needs_transfer = self._session.pool, False
        while True:
            try:
                selected_pool, node = await self._select_node(errors)
            except RequestError as error:
                if not self._view:
                    raise RequestError(errors | error.errors_by_node) from None
                logger.warning("no node serves views: %s", error)
                errors.clear()
                await asyncio.sleep(CHECK_INTERVAL_S)
                continue
            if selected_pool is not pool:
                pool, errors = selected_pool, {}
            view = self._view
            try:
                # Unread deltas fill a connection's flow-control window, so no other call shares it.
                with closing(pool.open_connection(node)) as connection:
                    await self._follow_node(pool, node, connection, needs_transfer)
                errors, needs_transfer = {}, False
            except Exception as error:
                logger.info("subscription failed: %s", RequestError({node: error}))
                errors[node] = error
                needs_transfer &= self._view is view
                needs_transfer |= isinstance(error, DeltaTooLargeError)

    async def _select_node(self, errors: dict[int, Exception]) -> tuple[NodePool, int]:
        """Finds a node outside `errors` that is not behind this follower."""

        async def check_node(connection: Connection) -> tuple[Certificate, NodePool, int]:
            certificate = await self._session.fetch_certificate(connection, self._minimum_height)
            pool = self._session.pool
            if connection not in pool.connections:
                raise VerificationError("the connection belongs to an earlier epoch")
            return certificate, pool, pool.connections.index(connection)

        return (await self._session.search_nodes(check_node, lambda item: item[0], errors))[1:]

    async def _follow_node(
        self, pool: NodePool, node: int, connection: Connection, needs_transfer: bool
    ) -> None:
        """Returns once a node of the client's own region can replace `node`."""
        return_s = time.monotonic() + MIN_REMOTE_DURATION_S
        table, height = Table(), None
        # An older table may hold routes whose tombstones have been collected.
        minimum_epoch = self._session.config.cluster.minimum_request_epoch
        if self._view and self._view[1].height.epoch >= minimum_epoch and not needs_transfer:
            table, height = self._view[0], self._view[1].height
        # The table equals no view until the deltas have reached the height of every chunk.
        required_height, unverified_size = self._minimum_height, 0
        subscription = Subscription(self._session, connection, height)
        try:
            for update_index in itertools.count():
                certificate, delta, transfer_id = await subscription.receive_update()
                if transfer_id:
                    if update_index > 0:
                        raise VerificationError("the node has no delta from its previous update")
                    table, chunk_height = await self._fetch_table(connection, transfer_id)
                    required_height = max(required_height, chunk_height)
                elif delta:
                    max_size = MAX_UNVERIFIED_SIZE - unverified_size
                    records = await asyncio.to_thread(decode_delta, delta, max_size)
                    unverified_size += compute_memory_size(records)
                    table = await asyncio.to_thread(table.join_records, records)
                if certificate.height >= required_height:
                    self._publish_view(table, certificate)
                    unverified_size = 0
                    self._session.probe_own_region()
                    if time.monotonic() > return_s and pool.has_nearer_node(node):
                        return
        finally:
            await subscription.close()

    def _publish_view(self, table: Table, certificate: Certificate) -> None:
        if table.root != certificate.root:
            raise VerificationError(
                f"table root is {table.root.hex()}, expected {certificate.root.hex()}"
            )
        self._view, self._minimum_height = (table, certificate), certificate.height
        self._has_new_view.set()

    async def _fetch_table(self, connection: Connection, transfer_id: int) -> tuple[Table, Height]:
        """Returns the joined chunks, and the greatest of their heights."""
        session, table, start_key, height = self._session, Table(), FIRST_KEY, Height()
        timeout_s = session.timeout_s
        while start_key != END_KEY:
            request = GetChunkRequest(transfer_id=transfer_id, query=encode_chunk_query(start_key))
            deadline_s = time.monotonic() + timeout_s
            async with asyncio.timeout(timeout_s):
                reply = await connection.get_chunk(request)
            timeout_s = deadline_s - time.monotonic() + session.timeout_s / CHUNK_COUNT_PER_TIMEOUT
            timeout_s = min(timeout_s, session.timeout_s)
            certificate = await session.verify_certificate(connection, reply.certificate, Height())
            records, start_key = await asyncio.to_thread(
                verify_chunk, reply.chunk, start_key, certificate.root
            )
            table = await asyncio.to_thread(table.join_records, records)
            height = max(height, certificate.height)
        async with asyncio.timeout(session.timeout_s):
            await connection.end_transfer(EndTransferRequest(transfer_id=transfer_id))
        return table, height
