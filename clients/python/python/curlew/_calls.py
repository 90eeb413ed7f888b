"""Awaits the calls of the extension module, in any event loop."""

import asyncio
import logging
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple
from weakref import WeakValueDictionary

from curlew import _native

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

logger = logging.getLogger("curlew")


class Dispatcher:
    """Wakes the calls of one event loop, which keeps this object until it is closed."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CallQueue()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.queue.fileno(), self._wake_futures)

    def _wake_futures(self) -> None:
        self.queue.wake_futures(self.futures)
        for message in _native.take_warnings():
            logger.warning("%s", message)


_dispatchers = WeakValueDictionary[asyncio.AbstractEventLoop, Dispatcher]()


async def run_call(
    start_call: "Callable[[_native.CallQueue, *Arguments], _native.Call[Result]]",
    *arguments: *Arguments,
) -> Result:
    """Calls `start_call` before the first suspension, which keeps writes in the order of tasks."""
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = Dispatcher(loop)
    call = start_call(dispatcher.queue, *arguments)
    try:
        dispatcher.futures[call.id] = future = loop.create_future()
        await future
    except BaseException:
        call.cancel()
        raise
    finally:
        dispatcher.futures.pop(call.id, None)
    return call.take_result()
