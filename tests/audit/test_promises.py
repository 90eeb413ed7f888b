"""Records histories on real 8-node testnets, and checks them. `pytest -rP` prints the counts."""

import asyncio
from collections import Counter

import pytest

from audit.checker import PROMISES, Checker
from audit.scenario import ALL_NODES, start_scenario

SESSIONS = {"command line", "edge relay", "Python client"}


def run_audit(directory, inject_faults):
    async def record_history():
        async with start_scenario(directory / "testnet") as scenario:
            await inject_faults(scenario)
        return scenario

    scenario = asyncio.run(record_history())
    history = scenario.history
    checker = Checker(history, scenario.cluster)
    print("writes:", Counter(write.status for write in history.writes if write.is_authorized))
    refusals = Counter(write.status for write in history.writes if not write.is_authorized)
    print("unauthorized writes:", refusals)
    print("table reads:", Counter(read.status for read in history.table_reads))
    print("session reads:", Counter(read.session for read in history.session_reads))
    print("checks:", checker.check_counts)
    for promise, violations in checker.violations.items():
        print(f"{promise}: {len(violations)} violations", *violations[:3], sep="\n  ")
    assert refusals["PERMISSION_DENIED"] > 0
    assert {read.session for read in history.session_reads} == SESSIONS
    return checker


@pytest.mark.xdist_group("first_worker")
def test_promises_hold_under_crashes_partitions_and_disk_faults(tmp_path):
    async def inject_faults(scenario):
        await scenario.stop_proposers("kill", "restart")
        await scenario.stop_proposers("pause", "resume")
        await scenario.isolate_proposers()
        await scenario.split_without_quorum()
        await scenario.degrade_links()
        await scenario.restart_with_old_disks(await scenario.select_nodes(2))
        await scenario.erase_proposer_disks()
        await scenario.erase_disk_without_quorum()
        await scenario.kill_all_nodes()

    checker = run_audit(tmp_path, inject_faults)
    assert list(checker.violations) == []
    assert [promise for promise in PROMISES if not checker.check_counts[promise]] == []


@pytest.mark.xdist_group("second_worker")
def test_promises_hold_with_byzantine_nodes(tmp_path):
    async def inject_faults(scenario):
        await scenario.deployment.relaunch_as_faulty_nodes()
        await scenario.wait_for_recovery()
        for behavior in ("equivocate", "bad_signature", "stale_read", "withhold", "slow", "silent"):
            await scenario.run_attack(behavior)
            await scenario.reinstall_attackers()
        # Last, since these nodes sign boot records that no later fence with their keys can outrank.
        await scenario.run_attack("flood")

    checker = run_audit(tmp_path, inject_faults)
    assert list(checker.violations) == []
    assert checker.check_counts["rejected_answers"] > 0


@pytest.mark.xdist_group("first_worker")
def test_checker_detects_real_data_loss_beyond_the_fault_bound(tmp_path):
    checker = run_audit(tmp_path, lambda scenario: scenario.restart_with_old_disks(ALL_NODES))
    assert {"saved", "comparable"} <= checker.violations.keys()
