"""The schedules that only `scripts/audit` runs, as root of a new network namespace."""

import asyncio
import socket

from audit import report
from audit.administration import Administration
from audit.bgp_router import Router
from audit.checker import Checker
from audit.file_probes import probe_receipt, probe_secrets
from audit.gateway_schedule import start_gateway_schedule
from audit.kernel_schedule import start_kernel_schedule
from audit.limit_schedule import LimitSchedule, limit_operator
from audit.rejoin_cost import record_rejoins
from audit.server_checks import KERNEL_PROMISES, LIMIT_PROMISES
from audit.settings import ALL_NODES
from audit.test_promises import check_promises, list_unchecked_promises

ROUND_COUNT = 4


def test_promises_hold_at_limits_and_after_mistakes(tmp_path):
    async def inject_faults(scenario):
        administration, limits = Administration(scenario), LimitSchedule(scenario)
        await administration.revert_operator()
        await probe_receipt(scenario.deployment)
        await scenario.probe_foreign_directories()
        await administration.attempt_invalid_changes()
        await administration.interrupt_change(limit_operator)
        await limits.cut_proposer_links()
        await limits.fill_connection_limit()
        await scenario.prepare_attacks()
        await limits.disturb_voters()
        await limits.exceed_rate_limit()
        await probe_secrets(scenario.deployment)

    checker = check_promises(tmp_path, inject_faults)
    assert {"rate_limit", "readiness", *LIMIT_PROMISES}.isdisjoint(list_unchecked_promises(checker))


def test_promises_hold_in_kernel_table(tmp_path):
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "expected an empty namespace"

    async def inject_faults(scenario):
        async with start_kernel_schedule(scenario) as kernel:
            for _ in range(ROUND_COUNT):
                await kernel.write_routes()
                await kernel.record_installed_routes()
                await kernel.fail_links()
                await kernel.delete_routes()
                await kernel.stop_relay()
                await kernel.write_routes()
                await kernel.start_relay()
                await kernel.record_installed_routes()
            await scenario.run_command("partition", "0,1,2,3")
            await scenario.wait_until_ready(ALL_NODES, is_write_ready=False)
            await kernel.fail_links()
            await scenario.run_command("heal")
            await scenario.stop_proposers("kill", "restart")
            await kernel.write_routes()
            await kernel.record_installed_routes()

    checker = check_promises(tmp_path, inject_faults)
    assert set(KERNEL_PROMISES).isdisjoint(list_unchecked_promises(checker))


def test_promises_hold_with_gateway(tmp_path):
    async def inject_faults(scenario):
        router = Router()
        async with start_gateway_schedule(scenario, router) as gateway:
            for _ in range(ROUND_COUNT):
                gateway.change_router_routes()
                await gateway.record_routes("changes of the router")
                await gateway.change_other_routes()
                await gateway.record_routes("changes of another writer")
                async with gateway.record_difference("a crash"):
                    await gateway.stop_gateway()
                    gateway.change_router_routes()
                    await gateway.start_gateway()
            async with gateway.record_difference("a lost connection"):
                router.drop_connection()
                gateway.change_router_routes()
            async with gateway.record_difference("a restart without a quorum"):
                await gateway.restart_without_quorum()

    assert check_promises(tmp_path, inject_faults).check_counts["gateway"] > 0


def test_rejoin_costs_only_the_difference(tmp_path):
    checker = Checker(asyncio.run(record_rejoins(tmp_path / "testnet")))
    report.add_results(checker)
    assert (checker.check_counts["rejoin_cost"], checker.violations) == (3, {})
