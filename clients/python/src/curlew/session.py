"""What a client knows about its cluster: the newest epoch and the highest height."""

import asyncio
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from functools import partial

from curlew.certificate import Certificate, Height, read_unverified_height, verify_certificate
from curlew.cluster import Cluster
from curlew.config import ClientConfig
from curlew.connection import Connection
from curlew.deadline import limit_timeout
from curlew.encoding import T, VerificationError
from curlew.pool import FAILOVER_DELAY_S, NodeCall, NodePool, RequestError, cancel_tasks
from curlew.state import StateDirectory, warn_of_storage_error
from curlew.v1.epochs_pb2 import GetClusterFileRequest, GetClusterFileResponse
from curlew.v1.views_pb2 import GetCertificateRequest, ViewHeight

DEFAULT_TIMEOUT_S = 5.0
# A write gives up after this long without a receipt, plus the time to sign and verify its updates.
WRITE_TIMEOUT_S = 3.3
WRITE_TIMEOUT_PER_UPDATE_S = 0.0005
# Limit on asking all nodes for a later cluster file after a call has failed.
EPOCH_POLL_TIMEOUT_S = 1.0
# Limit on a handshake of that poll. A slow one continues, and serves the next poll.
EPOCH_HANDSHAKE_TIMEOUT_S = 5.0
# Pause between attempts while the nodes of a new epoch connect to each other.
RETRY_INTERVAL_S = 0.1
# A healthy cluster certifies a view every 250 ms. An older one starts a search for a newer one.
STALE_AGE_MS = 1500
SEARCH_TIMEOUT_S = 1.0
# After a search that found only stale views, such views are accepted at once for this long.
SEARCH_INTERVAL_S = 2.0


def encode_height(height: Height) -> ViewHeight:
    return ViewHeight(**height._asdict())


class Session:
    """Reads are at or above `minimum_height`, which every read and receipt raises.

    `timeout_s` bounds the call to each node, and replaces a shorter `WRITE_TIMEOUT_S`.
    `config.cluster` is the newest verified epoch.
    """

    def __init__(self, config: ClientConfig, timeout_s: float | None = None) -> None:
        self._state = StateDirectory(config.state_directory, config.cluster.cluster_id)
        self.config = config.move_to_epoch(self._state.load_newest_cluster(config.cluster))
        self.timeout_s = DEFAULT_TIMEOUT_S if timeout_s is None else timeout_s
        self._write_timeout_s = max(WRITE_TIMEOUT_S, timeout_s or 0)
        # The changes of unfinished atomic calls beyond the first of each. They share the processor.
        self._bulk_change_count = 0
        self.minimum_height = Height()
        # The monotonic time at which each epoch was fetched.
        self.epoch_learned_at_ns: dict[int, int] = {}
        self._written_height = self._synced_height = Height()
        self.pool = NodePool(self.config)
        # Calls may still be using these. The nodes close their connections at an epoch change.
        self._earlier_pools: list[NodePool] = []
        self._cluster_file_pools: dict[int, NodePool] = {}
        self._poll_handshakes: dict[Connection, asyncio.Task[None]] = {}
        # The best height of the last search that found only stale views, and when it expires.
        self._searched_height, self._next_search_s = Height(), 0.0

    @property
    def connections(self) -> list[Connection]:
        return self.pool.connections

    def compute_write_deadline_s(self, update_count: int) -> float:
        update_count = max(update_count, self._bulk_change_count + 1)
        return time.monotonic() + self._write_timeout_s + update_count * WRITE_TIMEOUT_PER_UPDATE_S

    def find_errors(self, since_s: float) -> dict[int, Exception]:
        return self.pool.find_errors(since_s)

    async def close(self) -> None:
        await cancel_tasks(self._poll_handshakes.values())
        for pool in (*self._earlier_pools, *self._cluster_file_pools.values(), self.pool):
            await pool.close()

    async def verify_certificate(
        self, connection: Connection, data: bytes, minimum_height: Height
    ) -> Certificate:
        """Verifies `data`, after fetching its epoch's cluster file from `connection` if needed."""
        epoch = read_unverified_height(data).epoch
        while self.config.cluster.epoch < epoch:
            await self._fetch_next_epoch(connection, self.config.cluster)
        while self.config.cluster.select_epoch(epoch).epoch > epoch:
            await self._fetch_earlier_epoch(connection, self.config.cluster.oldest_epoch - 1)
        certificate = verify_certificate(data, self.config.cluster)
        if certificate.height < minimum_height:
            raise VerificationError(f"{certificate.height} is below {minimum_height}")
        return certificate

    async def fetch_certificate(self, connection: Connection, height: Height) -> Certificate:
        request = GetCertificateRequest(minimum_height=encode_height(height))
        reply = await connection.get_certificate(request)
        return await self.verify_certificate(connection, reply.certificate, height)

    def probe_own_region(self) -> None:
        self.pool.probe_own_region(
            lambda connection: self.fetch_certificate(connection, self.minimum_height),
            self.timeout_s,
        )

    async def call_with_failover(
        self,
        call: NodeCall[T],
        excluded_nodes: Collection[int] = (),
        is_final: Callable[[RequestError], bool] = lambda _: False,
    ) -> T:
        """Like `NodePool.call_with_failover`, but continues in the next epoch if there is one.

        It does not continue after an error that `is_final`.
        """
        first_pool, deadline_s = self.pool, time.monotonic() + limit_timeout(self.timeout_s)
        self.probe_own_region()
        while True:
            pool = self.pool
            try:
                wait_for_end = partial(self._wait_for_epoch_end, pool)
                _, result = await pool.call_with_failover(
                    call, self.timeout_s, excluded_nodes, wait_for_epoch_end=wait_for_end
                )
                return result
            except RequestError as error:
                if self.pool is pool:
                    await self.poll_epoch()
                if is_final(error):
                    raise
                if self.pool is pool and (pool is first_pool or time.monotonic() > deadline_s):
                    raise
            excluded_nodes = ()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _wait_for_epoch_end(self, pool: NodePool) -> None:
        await asyncio.sleep(RETRY_INTERVAL_S)
        while self.pool is pool:
            await self.poll_epoch()
            if self.pool is pool:
                await asyncio.sleep(FAILOVER_DELAY_S)

    async def search_nodes(
        self,
        read: NodeCall[T],
        get_certificate: Callable[[T], Certificate],
        excluded_nodes: Collection[int] = (),
    ) -> T:
        """Like `call_with_failover`, but after a stale view asks all nodes for a newer one."""
        newest = await self.call_with_failover(read, excluded_nodes)

        def is_recent(result: T) -> bool:
            certificate = get_certificate(result)
            return certificate.get_age_ms() <= STALE_AGE_MS or (
                certificate.height >= self._searched_height
                and time.monotonic() < self._next_search_s
            )

        async def read_recent_view(connection: Connection) -> None:
            nonlocal newest
            result = await read(connection)
            newest = max(newest, result, key=lambda item: get_certificate(item).height)
            if not is_recent(result):
                raise VerificationError(f"the view is older than {STALE_AGE_MS} ms")

        if not is_recent(newest):
            try:
                async with asyncio.timeout(SEARCH_TIMEOUT_S):
                    await self.pool.call_with_failover(
                        read_recent_view, self.timeout_s, excluded_nodes, failover_delay_s=0
                    )
            except (RequestError, TimeoutError):
                self._searched_height = get_certificate(newest).height
                self._next_search_s = time.monotonic() + SEARCH_INTERVAL_S
        return newest

    async def find_minimum_height(self, *, fresh: bool) -> Height:
        """Returns the lowest height that a read which starts now may have."""
        record = self._state.read_height()
        if fresh or not record.is_complete:
            await self.read_fresh_certificate()
        return max(self.minimum_height, record.height)

    async def record_height(self, height: Height, *, is_durable: bool) -> None:
        self.minimum_height = max(self.minimum_height, height)
        if is_durable and height > self._synced_height:
            await asyncio.to_thread(self._state.raise_height, height, is_durable=True)
            self._synced_height = max(self._synced_height, height)
        elif height > self._written_height:
            self._state.raise_height(height, is_durable=False)
        self._written_height = max(self._written_height, height)

    async def read_fresh_certificate(self) -> Certificate:
        """Reads a certificate at or above every receipt that existed at the start, by no clock.

        Later reads are at or above it. Raises `RequestError` unless a quorum of nodes is voting.
        """
        while True:
            pool = self.pool
            try:
                certificate = await self._find_fresh_certificate(pool, self.config.cluster)
                break
            except RequestError:
                if self.pool is pool:
                    await self.poll_epoch()
                if self.pool is pool:
                    raise
        height = certificate.height
        self.minimum_height = max(self.minimum_height, height)
        await asyncio.to_thread(self._state.raise_height, height, is_durable=True, is_fresh=True)
        return certificate

    async def _find_fresh_certificate(self, pool: NodePool, cluster: Cluster) -> Certificate:
        """Any quorum includes an honest signer of each earlier certificate of its epoch."""
        signed_heights: dict[Connection, Height] = {}
        errors: dict[int, Exception] = {
            node: TimeoutError(f"a fresh read needs {cluster.quorum} voting nodes")
            for node in range(len(cluster.nodes))
        }

        async def fetch_report(connection: Connection) -> Certificate:
            reply = await connection.get_certificate(GetCertificateRequest())
            certificate = await self.verify_certificate(connection, reply.certificate, Height())
            signed = reply.signed_height
            if signed.epoch != cluster.epoch:
                raise VerificationError(f"the node has no signed_height in epoch {cluster.epoch}")
            signed_heights.setdefault(
                connection, Height(signed.epoch, signed.term, signed.sequence)
            )
            return certificate

        async def poll_node(node: int) -> Certificate | None:
            while self.pool is pool:
                try:
                    certificate = await pool.call_node(node, fetch_report, self.timeout_s)
                    covered_count = sum(map(certificate.height.__ge__, signed_heights.values()))
                    if covered_count >= cluster.quorum:
                        return certificate
                except Exception as error:
                    errors[node] = error
                await asyncio.sleep(RETRY_INTERVAL_S)
            return None

        tasks = [asyncio.create_task(poll_node(node)) for node in errors]
        try:
            finished_tasks, _ = await asyncio.wait(
                tasks, timeout=limit_timeout(self.timeout_s), return_when=asyncio.FIRST_COMPLETED
            )
        finally:
            await cancel_tasks(tasks)
        if finished_tasks and (certificate := finished_tasks.pop().result()):
            return certificate
        raise RequestError(errors)

    async def poll_epoch(self) -> None:
        """Nodes that have left the cluster serve no view, but hold the next cluster file."""
        cluster = self.config.cluster
        # Cluster files authenticate themselves, and the next epoch may have rotated every key.
        if cluster.epoch not in self._cluster_file_pools:
            self._cluster_file_pools[cluster.epoch] = NodePool(self.config, checks_identity=False)

        async def connect_node(connection: Connection) -> None:
            # The poll's call repeats a failed handshake, and reports its error.
            with suppress(Exception):
                async with asyncio.timeout(EPOCH_HANDSHAKE_TIMEOUT_S):
                    await connection.connect()

        async def fetch_file(connection: Connection) -> None:
            if connection not in self._poll_handshakes or self._poll_handshakes[connection].done():
                self._poll_handshakes[connection] = asyncio.create_task(connect_node(connection))
            await asyncio.wait([self._poll_handshakes[connection]])
            await self._fetch_next_epoch(connection, cluster)

        with suppress(RequestError, TimeoutError):
            async with asyncio.timeout(EPOCH_POLL_TIMEOUT_S):
                await self._cluster_file_pools[cluster.epoch].call_with_failover(
                    fetch_file, self.timeout_s, failover_delay_s=0
                )

    async def _fetch_cluster_file(
        self, connection: Connection, epoch: int
    ) -> GetClusterFileResponse:
        async with asyncio.timeout(self.timeout_s):
            reply = await connection.get_cluster_file(GetClusterFileRequest(epoch=epoch))
        if not reply.cluster_file:
            raise VerificationError(f"the node has no cluster file of epoch {epoch}")
        return reply

    def _store_cluster_file(self, cluster: Cluster) -> None:
        with warn_of_storage_error("the next start fetches this cluster file again"):
            self._state.store_cluster_file(cluster)

    async def _fetch_next_epoch(self, connection: Connection, cluster: Cluster) -> None:
        reply = await self._fetch_cluster_file(connection, cluster.epoch + 1)
        if self.config.cluster.epoch == cluster.epoch:
            successor = Cluster.decode(reply.cluster_file, self.config.cluster)
            self.epoch_learned_at_ns[successor.epoch] = time.monotonic_ns()
            self._store_cluster_file(successor)
            self._earlier_pools.append(self.pool)
            self.config = self.config.move_to_epoch(successor)
            self.pool = NodePool(self.config)

    async def _fetch_earlier_epoch(self, connection: Connection, epoch: int) -> None:
        reply = await self._fetch_cluster_file(connection, epoch)
        predecessor = Cluster.decode(reply.cluster_file)
        cluster = self.config.cluster
        if cluster.oldest_epoch > epoch:
            self.config = replace(self.config, cluster=cluster.link_predecessor(predecessor))
            self._store_cluster_file(predecessor)
