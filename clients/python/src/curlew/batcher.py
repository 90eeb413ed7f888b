"""Gathers the items of concurrent callers into batches, without a timer."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack
from typing import Generic, TypeVar

from curlew.pool import ErrorFinder, RequestError, cancel_tasks

Item = TypeVar("Item")
Prepared = TypeVar("Prepared")
Result = TypeVar("Result")

MAX_BATCH_SIZE = 1000
MAX_CONCURRENT_BATCH_COUNT = 8
# A shorter wait may end before the clock has advanced.
MIN_TIMEOUT_S = 0.001


async def wait_for_result(
    future: asyncio.Future[Result], get_timeout_s: Callable[[], float], find_errors: ErrorFinder
) -> Result:
    """Cancels `future` and raises `RequestError` once `get_timeout_s` has reached 0."""
    started_s = time.monotonic()
    try:
        while not future.done():
            if (timeout_s := get_timeout_s()) <= 0:
                reason = "the write has no receipt at its deadline"
                raise RequestError(find_errors(started_s), reason)
            await asyncio.wait([future], timeout=max(timeout_s, MIN_TIMEOUT_S))
        return future.result()
    finally:
        future.cancel()


class Batcher(Generic[Item, Prepared, Result]):
    """Runs `prepare` for one batch at a time, in the order of the items, and `submit` concurrently.

    A batch holds the items that arrived while the previous one was being prepared.
    """

    def __init__(
        self,
        prepare: Callable[[Sequence[Item]], Awaitable[Prepared]],
        submit: Callable[[Prepared], Awaitable[Result]],
        find_errors: ErrorFinder,
    ) -> None:
        self._prepare = prepare
        self._submit = submit
        self._find_errors = find_errors
        self._queue: deque[tuple[Item, asyncio.Future[tuple[Result, int]], ExitStack]] = deque()
        self._prepare_lock = asyncio.Lock()
        self._workers: list[asyncio.Task[None]] = []

    async def submit_item(
        self, item: Item, resources: ExitStack, get_timeout_s: Callable[[], float]
    ) -> tuple[Result, int]:
        """Returns the result of the batch, and the index of `item` in it.

        `resources` is closed at the end of the batch, which goes on if the caller is cancelled,
        or gets `RequestError` because `get_timeout_s` has reached 0.
        """
        future: asyncio.Future[tuple[Result, int]] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future, resources))
        self._workers = [worker for worker in self._workers if not worker.done()]
        if len(self._workers) < MAX_CONCURRENT_BATCH_COUNT:
            self._workers.append(asyncio.create_task(self._run_worker()))
        return await wait_for_result(future, get_timeout_s, self._find_errors)

    async def close(self) -> None:
        while self._queue:
            _, future, resources = self._queue.pop()
            future.cancel()
            resources.close()
        await cancel_tasks(self._workers)

    async def _run_worker(self) -> None:
        while self._queue:
            await self._run_batch()

    async def _run_batch(self) -> None:
        items: list[Item] = []
        futures, batch_resources = [], ExitStack()
        try:
            async with self._prepare_lock:
                while self._queue and len(items) < MAX_BATCH_SIZE:
                    item, future, resources = self._queue.popleft()
                    if future.cancelled():
                        resources.close()
                    else:
                        batch_resources.enter_context(resources)
                        items.append(item)
                        futures.append(future)
                if not items:
                    return
                prepared = await self._prepare(items)
            result = await self._submit(prepared)
            for index, future in enumerate(futures):
                if not future.done():
                    future.set_result((result, index))
        except Exception as error:
            for future in futures:
                if not future.done():
                    future.set_exception(error)
        finally:
            for future in futures:
                future.cancel()
            batch_resources.close()
