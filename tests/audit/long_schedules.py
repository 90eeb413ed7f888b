"""The schedules that only `scripts/audit` runs, as root of a new network namespace."""

import socket

from audit.administration import Administration
from audit.file_probes import probe_receipt, probe_secrets
from audit.kernel_schedule import start_kernel_schedule
from audit.limit_schedule import LimitSchedule, limit_operator
from audit.server_checks import KERNEL_PROMISES, OBSERVED_PROMISES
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
    assert {"rate_limit", "readiness", *OBSERVED_PROMISES}.isdisjoint(
        list_unchecked_promises(checker)
    )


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
