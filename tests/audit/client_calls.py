"""What the tests of the Python client share."""

import asyncio
import fcntl
from collections.abc import Awaitable, Callable
from ipaddress import ip_address
from pathlib import Path
from typing import TypeVar

from audit.formats.request import Request
from audit.processes import TIMEOUT_S
from curlew import ClientConfig, RequestError, Route

Result = TypeVar("Result")

ROUTE = Route((ip_address("192.0.2.1"), ip_address("2001:db8::1")), 10)
OTHER_ROUTE = Route((ip_address("192.0.2.2"),))


async def retry_call(call: Callable[[], Awaitable[Result]]) -> Result:
    """On an overloaded machine a call may outlast the default timeout."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            try:
                return await call()
            except RequestError as error:
                print(error)
                await asyncio.sleep(1)


def load_records(config: ClientConfig, extension: str = "request") -> list[Request]:
    """Returns the undecided requests in the state directory."""
    paths = config.state_directory.glob(f"*.undecided/*.{extension}")
    return [Request.decode(path.read_bytes()) for path in paths]


def is_locked(path: Path) -> bool:
    with path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
