"""The connections to one epoch's nodes, and the order in which calls try them."""

import asyncio
import math
import random
import time
import traceback
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any

from grpclib.const import Status
from grpclib.exceptions import GRPCError

from curlew.config import ClientConfig
from curlew.connection import Connection
from curlew.deadline import limit_timeout
from curlew.encoding import T, VerificationError

NodeCall = Callable[[Connection], Coroutine[None, None, T]]
# `NodePool.find_errors` of the newest epoch.
ErrorFinder = Callable[[float], dict[int, Exception]]

# A call goes to one more node after each failure, and after this long without an answer.
FAILOVER_DELAY_S = 0.5
# Outside its region, a client probes that region at intervals that double between these values.
MIN_PROBE_INTERVAL_S = 1.0
MAX_PROBE_INTERVAL_S = 8.0
# A holder with the same deadline ends first, so that the waiter's error can name each node.
LOCK_GRACE_S = 0.05
CANCEL_INTERVAL_S = 0.5
# Characters of one node's error that a message repeats, since a faulty node chooses the text.
MAX_ERROR_LENGTH = 300
REFUSALS = (Status.FAILED_PRECONDITION, Status.INVALID_ARGUMENT, Status.PERMISSION_DENIED)


def is_refusal(error: Exception, statuses: Collection[Status] = REFUSALS) -> bool:
    return isinstance(error, GRPCError) and error.status in statuses


class RequestError(Exception):
    """No node gave a valid answer. A write that ends this way may still be decided."""

    def __init__(self, errors_by_node: dict[int, Exception], reason: str = "") -> None:
        messages = (f"node {node}: {error!r}" for node, error in errors_by_node.items())
        super().__init__("; ".join(text[:MAX_ERROR_LENGTH] for text in (reason, *messages) if text))
        self.errors_by_node = errors_by_node
        # The nodes to which a write was never sent.
        self.unreached_nodes: set[int] = set()

    def count_refusals(self, statuses: Collection[Status] = REFUSALS) -> int:
        """Returns the number of nodes that refused the request for its contents."""
        return sum(is_refusal(error, statuses) for error in self.errors_by_node.values())


def _cancel_task(task: asyncio.Task[Any]) -> None:
    """Repeats until `task` ends: if its connection fails too, grpclib raises that error instead."""
    if task.cancel():
        task.get_loop().call_later(CANCEL_INTERVAL_S, _cancel_task, task)


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        _cancel_task(task)
    await asyncio.gather(*tasks, return_exceptions=True)


@asynccontextmanager
async def hold_lock(lock: asyncio.Lock, find_errors: ErrorFinder) -> AsyncIterator[None]:
    """Waits for `lock` only until the write's deadline, since its holder may have a later one."""
    started_s, timeout_s = time.monotonic(), limit_timeout(math.inf) + LOCK_GRACE_S
    try:
        async with asyncio.timeout(None if timeout_s == math.inf else timeout_s):
            await lock.acquire()
    except TimeoutError:
        reason = "nothing was signed before the write's deadline"
        raise RequestError(find_errors(started_s), reason) from None
    try:
        yield
    finally:
        lock.release()


class NodePool:
    def __init__(self, config: ClientConfig, *, checks_identity: bool = True) -> None:
        self._config = config
        self._checks_identity = checks_identity
        nodes = config.cluster.nodes
        self.connections = [self.open_connection(node) for node in range(len(nodes))]
        self._remote_nodes = {i for i, node in enumerate(nodes) if node.region != config.region}
        self._node_order = sorted(
            range(len(nodes)), key=lambda node: (node in self._remote_nodes, random.random())
        )
        self._probes: list[asyncio.Task[None]] = []
        self._probe_interval_s = MIN_PROBE_INTERVAL_S
        self._next_probe_s = 0.0
        # By node whose last call has no valid answer: that call's monotonic end and its error.
        self._failures: dict[int, tuple[float, Exception]] = {}

    def open_connection(self, node: int) -> Connection:
        config = self._config
        identity_key = config.cluster.nodes[node].identity_key if self._checks_identity else None
        return Connection(
            config.node_addresses[node],
            identity_key,
            config.credential_file,
            config.cluster.cluster_id,
        )

    async def close(self) -> None:
        await cancel_tasks(self._probes)
        for connection in self.connections:
            connection.close()

    def find_errors(self, since_s: float) -> dict[int, Exception]:
        """Returns the errors of other calls, for a write that has waited for them since `since_s`.

        It omits refusals, which concern the contents of another request.
        """
        return {
            node: error
            for node, (ended_s, error) in self._failures.items()
            if ended_s >= since_s and not is_refusal(error)
        }

    async def call_node(self, node: int, call: NodeCall[T], timeout_s: float) -> T:
        if (remaining_s := limit_timeout(timeout_s)) <= 0:
            raise TimeoutError("the write's deadline has passed")
        unanswered = TimeoutError("no answer to the last call")
        self._failures[node] = (math.inf, unanswered)
        try:
            async with asyncio.timeout(remaining_s) as timeout:
                result = await call(self.connections[node])
        except asyncio.CancelledError:
            if self._failures.get(node) == (math.inf, unanswered):
                self._failures[node] = (time.monotonic(), unanswered)
            raise
        except Exception as error:
            # The frames of a stored error would keep a reply of any size.
            traceback.clear_frames(error.__traceback__)
            self._failures[node] = (time.monotonic(), error)
            # After a timeout or a protocol violation, the state of the connection is unknown.
            # A deadline says nothing about it, and other calls may be using it.
            if not isinstance(error, GRPCError | VerificationError) and (
                remaining_s == timeout_s or not timeout.expired()
            ):
                self.connections[node].close()
            raise
        self._failures.pop(node, None)
        return result

    async def call_with_failover(
        self,
        call: NodeCall[T],
        timeout_s: float,
        excluded_nodes: Collection[int] = (),
        failover_delay_s: float = FAILOVER_DELAY_S,
        wait_for_epoch_end: Callable[[], Coroutine[None, None, None]] | None = None,
    ) -> tuple[int, T]:
        """Returns the first node for which `call` returns, and the result. Later calls start there.

        Every exception is a failure of its node: a hostile reply can make the TLS, HTTP/2 and gRPC
        libraries raise any type. Once most nodes have failed, the others count as failed when
        `wait_for_epoch_end` returns.
        """
        untried_nodes = [node for node in self._node_order if node not in excluded_nodes]
        preferred_node = self._node_order[0]
        pending_calls: dict[asyncio.Task[T], int] = {}
        errors: dict[int, Exception] = {}
        epoch_waits: list[asyncio.Task[Any]] = []
        try:
            while untried_nodes or pending_calls:
                # Doubling the number of silent nodes leaves a silent region in a few steps.
                # A true refusal needs every node's answer, so that number doubles too.
                refusal_count = sum(map(is_refusal, errors.values()))
                for node in untried_nodes[: max(1, len(pending_calls), refusal_count)]:
                    untried_nodes.remove(node)
                    pending_calls[asyncio.create_task(self.call_node(node, call, timeout_s))] = node
                has_failed_majority = not untried_nodes and len(errors) > len(pending_calls)
                if wait_for_epoch_end and has_failed_majority and not epoch_waits:
                    epoch_waits.append(asyncio.create_task(wait_for_epoch_end()))
                finished_calls, _ = await asyncio.wait(
                    [*pending_calls, *epoch_waits],
                    timeout=failover_delay_s if untried_nodes else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for task in finished_calls.difference(epoch_waits):
                    node = pending_calls.pop(task)
                    try:
                        result = task.result()
                    except Exception as error:
                        errors[node] = error
                        continue
                    if node != preferred_node:
                        self._node_order.remove(node)
                        self._node_order.insert(0, node)
                    return node, result
                if finished_calls.intersection(epoch_waits):
                    silence = TimeoutError("no answer before the end of the epoch")
                    errors |= dict.fromkeys(pending_calls.values(), silence)
                    break
            raise RequestError(errors)
        finally:
            await cancel_tasks([*pending_calls, *epoch_waits])

    def has_nearer_node(self, node: int) -> bool:
        """Returns whether `node` is in another region, while calls start in the client's own."""
        return node in self._remote_nodes and self._node_order[0] not in self._remote_nodes

    def probe_own_region(self, probe: NodeCall[object], timeout_s: float) -> None:
        """If calls start in another region, tries `probe` on this region in the background."""
        now_s = time.monotonic()
        if (
            self._node_order[0] not in self._remote_nodes
            or now_s < self._next_probe_s
            or not all(task.done() for task in self._probes)
        ):
            return
        # A node that answers probes but no other call must not delay a call every second.
        is_repeated = now_s < self._next_probe_s + MAX_PROBE_INTERVAL_S
        doubled_interval_s = min(2 * self._probe_interval_s, MAX_PROBE_INTERVAL_S)
        self._probe_interval_s = doubled_interval_s if is_repeated else MIN_PROBE_INTERVAL_S
        self._next_probe_s = now_s + self._probe_interval_s

        async def run_probe() -> None:
            with suppress(RequestError):
                await self.call_with_failover(probe, timeout_s, self._remote_nodes)

        self._probes = [asyncio.create_task(run_probe())]
