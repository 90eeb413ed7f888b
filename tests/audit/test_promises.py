"""Records histories on real testnets, and checks them. `pytest -rP` prints the counts."""

import asyncio
from collections import Counter
from functools import partial
from statistics import median

import pytest

from audit import report
from audit.checker import (
    COLLUDING_OPERATOR_ID,
    PROMISES,
    TIMING_PROMISES,
    Checker,
    list_latencies_us,
)
from audit.file_probes import probe_evidence
from audit.formats.table import encode_key
from audit.host_schedule import HOUR_S, HostSchedule
from audit.origin_checks import ORIGIN_PROMISES
from audit.processes import wait_until
from audit.scenario import FOLLOWER_SESSIONS, start_scenario
from audit.server_checks import OBSERVED_PROMISES
from audit.settings import ALL_NODES, CHECKS_LATENCY
from audit.slow_catch_up import record_slow_catch_up
from audit.timed_writer import WRITE_TIMEOUT_S
from audit.workload import FORBIDDEN_PREFIXES, RESTRICTED_PREFIX

# A fork closes its owners' lanes until the next epoch, so they stay faulty with new disks.
LANE_BEHAVIORS = (
    *("hide_batches", "false_bases", "drop_batches", "false_reports"),
    *("private_proposals", "split_batches", "fork_lanes"),
)


def list_unchecked_promises(checker):
    return [promise for promise in PROMISES if not checker.check_counts[promise]]


def print_summary(history, checker):
    writes = history.writes
    update_count = sum(len(write.records) for write in writes if write.is_authorized)
    duration_s = (writes[-1].start_us - writes[0].start_us) / 1e6
    print(f"submitted {update_count} updates in {duration_s:.0f} s")
    print("writes:", Counter(write.status for write in writes if write.is_authorized))
    print("unauthorized:", Counter(write.status for write in writes if not write.is_authorized))
    print("invalid credentials:", Counter(call.status for call in history.unauthenticated_calls))
    print("table reads:", Counter(read.status for read in history.table_reads))
    print("session reads:", Counter(read.session.split()[0] for read in history.session_reads))
    print("commands:", Counter(f"{item.name} {item.result}" for item in history.commands))
    print("ordered:", Counter(f"{item.session} {item.result}" for item in history.ordered_writes))
    print("confirmed deliveries:", Counter(item.is_confirmed for item in history.deliveries))
    for period in history.healthy_periods:
        if latencies_us := list_latencies_us(history, period):
            lateness_us = max(
                write.lateness_us for write in history.timed_writes if period.overlaps(write)
            )
            print(
                f"{len(latencies_us):4} timed writes: median {median(latencies_us) / 1e6:.2f} s, "
                f"maximum {latencies_us[-1] / 1e6:.2f} s, "
                f"client lateness up to {lateness_us / 1e6:.2f} s, after {period.name}"
            )
    print("checks:", checker.check_counts)
    print("unchecked:", list_unchecked_promises(checker))
    for promise, violations in checker.violations.items():
        print(f"{promise}: {len(violations)} violations", *violations[:5], sep="\n  ")


def run_audit(directory, inject_faults, operator_count=2):
    async def record_history():
        async with start_scenario(directory / "testnet", operator_count) as scenario:
            await inject_faults(scenario)
        return scenario.history

    history = asyncio.run(record_history())
    checker = Checker(history)
    print_summary(history, checker)
    assert any(
        write.status == "PERMISSION_DENIED"
        for write in history.writes
        if write.records[0][0] == encode_key(FORBIDDEN_PREFIXES[0])
    )
    sessions = {read.session for read in history.session_reads}
    assert sessions >= {"command-line", "python", *FOLLOWER_SESSIONS}
    assert "invalid_input" not in {command.result for command in history.commands}
    return history, checker


def check_promises(directory, inject_faults, operator_count=2):
    async def run_scenario(scenario):
        await inject_faults(scenario)
        await scenario.wait_for_sessions({"command-line", "python", *FOLLOWER_SESSIONS})
        if CHECKS_LATENCY:
            # A timed write is recorded when it ends.
            await asyncio.sleep(WRITE_TIMEOUT_S)

    history, checker = run_audit(directory, run_scenario, operator_count)
    report.add_results(checker)
    assert checker.violations.keys() - (set() if CHECKS_LATENCY else TIMING_PROMISES) == set()
    if CHECKS_LATENCY:
        assert checker.check_counts["latency"] == len(history.healthy_periods)
    revoked_operator_results = {
        (write.is_authorized, write.status)
        for write in history.writes
        if write.records[0][0] == encode_key(RESTRICTED_PREFIX)
    }
    if len(history.clusters) > 1:
        assert {(True, "OK"), (False, "PERMISSION_DENIED")} <= revoked_operator_results
    return checker


def test_promises_hold_under_crashes_partitions_and_disk_faults(tmp_path):
    async def inject_faults(scenario):
        await scenario.stop_proposers("kill", "restart")
        await scenario.stop_proposers("pause", "resume")
        await scenario.isolate_proposers()
        await scenario.split_without_quorum()
        await scenario.degrade_links()
        await scenario.replace_relay_disks()
        await scenario.roll_back_proposer_disks()
        await scenario.erase_proposer_disks()
        await scenario.erase_disk_without_quorum()
        await scenario.inject_random_faults()
        await scenario.change_epoch(collects_tombstones=True)
        await scenario.kill_all_nodes()
        await scenario.kill_all_nodes_and_roll_back_disk()

    checker = check_promises(tmp_path, inject_faults)
    assert set(list_unchecked_promises(checker)) == {
        *("rate_limit", *ORIGIN_PROMISES, *OBSERVED_PROMISES)
    }


@pytest.mark.xdist_group("rollback")
def test_promises_hold_under_power_loss_and_clock_faults(tmp_path):
    async def inject_faults(scenario):
        schedule = HostSchedule(scenario)
        await schedule.move_to_hosts()
        await schedule.cut_power_repeatedly()
        await schedule.step_proposer_clocks(HOUR_S)
        await schedule.step_proposer_clocks(-HOUR_S)
        await schedule.step_proposer_clocks(HOUR_S, cuts_power=True)
        await schedule.skew_all_clocks()
        assert schedule.changed_file_count > 0

    check_promises(tmp_path, inject_faults)


@pytest.mark.xdist_group("rollback")
def test_checker_detects_power_loss_on_disks_that_ignore_syncs(tmp_path):
    async def inject_faults(scenario):
        schedule = HostSchedule(scenario)
        await schedule.move_to_hosts()
        await schedule.cut_power_after_ignored_syncs()

    _, checker = run_audit(tmp_path, inject_faults)
    assert {"saved", "node_monotonic"} <= checker.violations.keys()


def test_promises_hold_with_origins(tmp_path):
    def collect_earlier_tombstones(plan):
        plan["minimum_request_epoch"] = plan["epoch"] - 1
        plan["lagging_collection_epoch"] = plan["epoch"]

    async def inject_faults(scenario):
        await scenario.prepare_attacks()
        await scenario.start_origins()
        # This outlasts the leases of 10 s.
        await scenario.split_without_quorum(min_duration_s=12)
        await scenario.start_attack("equivocate")
        await scenario.reinstall_attackers()
        await scenario.change_epoch(collects_tombstones=False, edit_plan=collect_earlier_tombstones)
        await scenario.kill_all_nodes()
        writes.extend(scenario.history.writes)

    writes = []
    checker = check_promises(tmp_path, inject_faults)
    names = [*ORIGIN_PROMISES, "expired_selections", "drained_selections"]
    assert [name for name in names if not checker.check_counts[name]] == []
    # A collection of the epochs before the current one expires no request in flight.
    assert "FAILED_PRECONDITION" not in {write.status for write in writes if write.is_authorized}


def test_promises_hold_under_attacks_on_lanes(tmp_path):
    async def inject_faults(scenario):
        await scenario.prepare_attacks()
        await scenario.cut_off_relay()
        for behavior in LANE_BEHAVIORS:
            await scenario.start_attack(behavior)
            await scenario.reinstall_attackers()

    check_promises(tmp_path, inject_faults, operator_count=COLLUDING_OPERATOR_ID + 1)


def test_promises_hold_with_byzantine_nodes(tmp_path):
    async def inject_faults(scenario):
        await scenario.prepare_attacks()
        for behavior in ("stale_read", "bad_signature", "withhold", "flood", "slow", "silent"):
            await scenario.start_attack(behavior)
            await scenario.reinstall_attackers()
        await scenario.start_attack("equivocate")
        await wait_until("evidence", partial(probe_evidence, scenario.deployment))
        await scenario.split_without_quorum()
        await scenario.inject_random_faults()
        await scenario.change_epoch(collects_tombstones=False)
        await scenario.reinstall_attackers()

    assert check_promises(tmp_path, inject_faults).check_counts["rejected_answers"] > 0


def test_old_disk_serves_no_view_during_slow_catch_up(tmp_path):
    """Has no writers, whose load would not fit the links that keep the transfer slow."""
    checker = Checker(asyncio.run(record_slow_catch_up(tmp_path / "testnet")))
    assert checker.check_counts["old_disk"] == 1
    assert checker.violations["old_disk"] == []


@pytest.fixture(scope="module")
def rollback_violations(tmp_path_factory):
    async def inject_faults(scenario):
        await scenario.roll_back_all_disks()
        await scenario.wait_until_voting()
        await scenario.wait_for_calls(ALL_NODES)

    _, checker = run_audit(tmp_path_factory.mktemp("rollback"), inject_faults)
    return checker.violations


@pytest.mark.xdist_group("rollback")
def test_checker_detects_real_data_loss_beyond_the_fault_bound(rollback_violations):
    assert {"saved", "comparable"} <= rollback_violations.keys()


@pytest.mark.xdist_group("rollback")
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="old disks vote through a cold start")
def test_saved_updates_survive_rollback_of_all_disks(rollback_violations):
    assert "saved" not in rollback_violations
