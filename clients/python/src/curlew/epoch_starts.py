"""When each epoch began, for a change that was issued before its client learned of that epoch.

Each node states how long it has held the cluster file. One of any f + 1 nodes is honest, so the
epoch had begun by the latest of the f + 1 earliest times.
"""

import asyncio
from contextlib import suppress

from curlew.clock import get_monotonic_us
from curlew.connection import Connection
from curlew.deadline import limit_timeout
from curlew.encoding import VerificationError
from curlew.pool import RequestError, cancel_tasks
from curlew.session import RETRY_INTERVAL_S, Session
from curlew.v1.epochs_pb2 import GetClusterFileRequest

# Limit on asking about an epoch whose nodes also accept requests of the one before.
OPTIONAL_REPORT_TIMEOUT_S = 1.0
# Stands for the report of a node whose release states no age. It precedes every other time.
UNKNOWN_START_US = -(2**65)


class EpochStarts:
    def __init__(self, session: Session) -> None:
        self._session = session
        # Held while the nodes are asked, so that callers keep their order and share the reports.
        self._lock = asyncio.Lock()
        self._reported_us: dict[int, int] = {}
        # The nodes need not be asked about these again for an earlier change.
        self._final_epochs: set[int] = set()

    def get_starts_us(self) -> dict[int, int]:
        """Returns a monotonic time by which each fetched epoch had begun, newest first."""
        starts_us: dict[int, int] = {}
        for epoch, learned_at_ns in reversed(self._session.epoch_learned_at_ns.items()):
            reported_us = self._reported_us.get(epoch, learned_at_ns // 1000)
            if reported_us != UNKNOWN_START_US:
                starts_us[epoch] = min(reported_us, learned_at_ns // 1000, *starts_us.values())
        return starts_us

    async def confirm_starts(self, issued_at_us: int) -> None:
        """Asks the nodes about the epochs that may have begun after `issued_at_us`."""
        async with self._lock:
            while epochs := [
                epoch
                for epoch, start_us in self.get_starts_us().items()
                if start_us > issued_at_us
                and epoch >= self._session.config.cluster.minimum_request_epoch
                and epoch not in self._final_epochs
            ]:
                await self._fetch_start(epochs[0], issued_at_us)

    async def _fetch_start(self, epoch: int, issued_at_us: int) -> None:
        """Waits for f + 1 reports of a start by `issued_at_us`, or else for a quorum's reports."""
        cluster, pool = self._session.config.cluster, self._session.pool
        is_optional = epoch > cluster.minimum_request_epoch
        timeout_s = OPTIONAL_REPORT_TIMEOUT_S if is_optional else self._session.timeout_s
        reports_us: list[int] = []
        errors: dict[int, Exception] = {}

        async def fetch_report(connection: Connection) -> int:
            request = GetClusterFileRequest(epoch=epoch, omits_file=True)
            reply = await connection.get_cluster_file(request)
            if reply.HasField("age_us"):
                return int(get_monotonic_us() - reply.age_us)
            if not reply.cluster_file:
                raise VerificationError(f"the node has no cluster file of epoch {epoch}")
            return UNKNOWN_START_US

        async def poll_node(node: int) -> int:
            while True:
                try:
                    return await pool.call_node(node, fetch_report, self._session.timeout_s)
                except Exception as error:
                    errors[node] = error
                await asyncio.sleep(RETRY_INTERVAL_S)

        tasks = [asyncio.create_task(poll_node(node)) for node in range(len(cluster.nodes))]
        try:
            with suppress(TimeoutError):
                for task in asyncio.as_completed(tasks, timeout=limit_timeout(timeout_s)):
                    reports_us = sorted([*reports_us, await task])
                    if len(reports_us) > cluster.max_faulty_count:
                        start_us = reports_us[cluster.max_faulty_count]
                        if len(reports_us) == cluster.quorum:
                            self._final_epochs.add(epoch)
                        if epoch in self._final_epochs or start_us <= issued_at_us:
                            known_us = self._reported_us.get(epoch, start_us)
                            self._reported_us[epoch] = min(start_us, known_us)
                            return
        finally:
            await cancel_tasks(tasks)
        if not is_optional or limit_timeout(timeout_s) <= 0:
            reason = f"the age of epoch {epoch} needs {cluster.quorum} nodes"
            raise RequestError(errors, reason)
        self._final_epochs.add(epoch)
