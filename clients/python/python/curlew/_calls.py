"""Awaits the calls of the extension module, in any event loop."""

import asyncio
import logging
import os
from collections.abc import Callable
from contextlib import suppress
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
        self._loop = loop
        self._process_id = os.getpid()
        loop.add_reader(self.queue.fileno(), self._wake_futures)

    def _wake_futures(self) -> None:
        """A forked child that runs this loop leaves the shared descriptor to a living parent."""
        if os.getpid() == self._process_id:
            self.queue.wake_futures(self.futures)
            for message in _native.take_warnings():
                logger.warning("%s", message)
        elif os.getppid() != self._process_id:
            self._loop.remove_reader(self.queue.fileno())


_dispatchers = WeakValueDictionary[asyncio.AbstractEventLoop, Dispatcher]()


def fail_inherited_calls() -> None:
    """Call it in a forked child, in which the tasks of the parent's calls never run."""
    for dispatcher in list(_dispatchers.values()):
        for future in dispatcher.futures.values():
            # The future may be done, and its loop closed.
            with suppress(asyncio.InvalidStateError, RuntimeError):
                future.set_exception(RuntimeError("this call belongs to the parent process"))
    _dispatchers.clear()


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
    # The collector would traverse them for as long as the call waits.
    del start_call, arguments
    try:
        while (result := call.poll_result()) is ...:
            dispatcher.futures[call.id] = future = loop.create_future()
            await future
        return result
    finally:
        call.cancel()
        dispatcher.futures.pop(call.id, None)
