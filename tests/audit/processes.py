"""Runs `curlew` processes, and waits for conditions."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

from audit.settings import BINARY_DIRECTORY

# The longest wait for any condition. It detects a hang, and is not a speed target.
TIMEOUT_S = 120
POLL_INTERVAL_S = 0.1
MIN_LOGGED_WAIT_S = 3


async def wait_until(description: str, is_satisfied: Callable[[], bool | Awaitable[bool]]) -> None:
    start_s = time.monotonic()
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                result = is_satisfied()
                if result if isinstance(result, bool) else await result:
                    break
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        raise AssertionError(f"timeout after {TIMEOUT_S} s, expected {description}") from None
    if (duration_s := time.monotonic() - start_s) > MIN_LOGGED_WAIT_S:
        print(f"  waited {duration_s:.1f} s for {description}")


async def start_process(*arguments: object, **options: Any) -> asyncio.subprocess.Process:
    """Starts a process that the kernel kills if the test dies."""
    command = ("setpriv", "--pdeathsig", "KILL", "--", *arguments)
    return await asyncio.create_subprocess_exec(
        *map(str, command), stdout=asyncio.subprocess.PIPE, **options
    )


async def start_curlew(
    *arguments: object, launch_prefix: Sequence[object] = (), **options: Any
) -> asyncio.subprocess.Process:
    """`launch_prefix` is a command that replaces itself with the program."""
    return await start_process(*launch_prefix, BINARY_DIRECTORY / "curlew", *arguments, **options)


async def kill_process(process: asyncio.subprocess.Process | None) -> None:
    if process:
        with suppress(ProcessLookupError):
            process.kill()
        # `wait` alone never returns while unread output has paused the pipe.
        await process.communicate()


async def run_curlew(*arguments: object, **options: Any) -> tuple[int, dict[str, Any]]:
    """Returns the exit code and the JSON output, which has the key `error` after a failure."""
    process = await start_curlew(*arguments, "--json", stderr=asyncio.subprocess.PIPE, **options)
    try:
        output, error_output = await process.communicate()
        assert output, f"curlew {arguments} printed no JSON: {error_output!r}"
        # A write that fails in `--wait-for-relays` prints its result, and then the error.
        return await process.wait(), dict(json.JSONDecoder().raw_decode(output.decode())[0])
    finally:
        await kill_process(process)


async def retry_command(*arguments: object) -> None:
    """Repeats a command after the exit codes of `unavailable`, `overloaded` and `behind`."""
    async with asyncio.timeout(TIMEOUT_S):
        while (result := await run_curlew(*arguments))[0] in (4, 5, 9):
            print(result)
    assert result[0] == 0, result
