"""Runs coroutine tests, and gives each module that asks for one its own testnet."""

import asyncio
import inspect
from contextlib import AsyncExitStack
from dataclasses import replace

import pytest

from audit import report
from audit.deployment import Deployment
from audit.faulty_proxy import run_proxy
from audit.processes import TIMEOUT_S
from curlew import ClientConfig


def pytest_collection_modifyitems(items):
    """The fault schedules take minutes, so each starts at once, in a worker of its own."""
    items.sort(key=lambda item: item.path.name != "test_promises.py")


def pytest_terminal_summary(terminalreporter):
    if report.check_counts:
        terminalreporter.section("promises")
        for promise in report.read_promises():
            terminalreporter.line(report.format_result(promise))


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """A coroutine test runs in the loop of `runner`, which it must request through a fixture."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    test = pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names})
    pyfuncitem.funcargs["runner"].run(asyncio.wait_for(test, 2 * TIMEOUT_S))
    return True


@pytest.fixture(scope="module")
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture(scope="module")
def deployment(request, runner, tmp_path_factory):
    """A module's `TESTNET_OPTIONS` go to `testnet up`."""
    deployment = Deployment(tmp_path_factory.mktemp("deployment") / "testnet")
    try:
        runner.run(deployment.start(*getattr(request.module, "TESTNET_OPTIONS", ())))
        yield deployment
    finally:
        runner.run(deployment.stop())


@pytest.fixture
def config(deployment, tmp_path):
    """Has the newest cluster file, and an empty state directory."""
    return replace(
        ClientConfig.load(deployment.config_path),
        cluster_file=deployment.cluster_path,
        state_directory=tmp_path / "state",
    )


def start_proxy(runner, deployment, config, nodes):
    stack = AsyncExitStack()
    yield runner.run(stack.enter_async_context(run_proxy(deployment, config, nodes)))
    runner.run(stack.aclose())


@pytest.fixture
def proxy(runner, deployment, config):
    """Stands before the node of the client's region."""
    yield from start_proxy(runner, deployment, config, [0])


@pytest.fixture
def full_proxy(runner, deployment, config):
    """Stands before every node."""
    yield from start_proxy(runner, deployment, config, range(len(deployment.cluster.nodes)))
