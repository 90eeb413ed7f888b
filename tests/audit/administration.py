"""Steps of the fault schedule in which administrators and operators make mistakes."""

import asyncio
import json
import random
import tomllib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import tomli_w

from audit.deployment import run_successfully
from audit.formats.request import Update
from audit.formats.table import Prefix, Route, encode_key
from audit.history import get_time_us
from audit.limit_schedule import LIMITED_OPERATOR_ID
from audit.processes import run_curlew, wait_until
from audit.rpc.epochs_pb2 import GetClusterFileRequest
from audit.scenario import Scenario
from audit.sessions import parse_routes
from audit.settings import ALL_NODES, NODE_COUNT, SEED
from audit.workload import REVERTED_PREFIXES, TIMED_ROUTE

INTERRUPTION_COUNT = 5
MAX_INTERRUPTION_DELAY_S = 0.4
# `revert` takes a rewrite within 1 s for the undo of an earlier command (docs/history.md).
WRITE_INTERVAL_S = 1.5

Plan = dict[str, Any]


def merge_regions(plan: Plan) -> None:
    """Moves a third of the nodes to one region, and drops the regions that have become empty."""
    nodes = sorted(plan["nodes"], key=lambda node: node["region"])
    for node in nodes[: -(-NODE_COUNT // 3)]:
        node["region"] = 0
    regions = sorted({node["region"] for node in nodes})
    plan["regions"] = [plan["regions"][region] for region in regions]
    for node in nodes:
        node["region"] = regions.index(node["region"])


class Administration:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._deployment = scenario.deployment
        self._history = scenario.history
        self._random = random.Random(SEED)

    async def _record_refusal(
        self, promise: str, cause: str, plan: Plan, key_path: Path | None = None
    ) -> None:
        """The change to `plan` must fail with a message that has `cause`, and stop no writes."""
        path = self._deployment.directory / "refused.toml"
        path.write_text(tomli_w.dumps(plan))
        exit_code, output = await self._deployment.run_coordinator(path, key_path)
        is_refused = exit_code != 0 and cause in output["message"]
        self._history.record_observation(promise, str(output), True, is_refused)
        await self._scenario.wait_for_recovery()

    async def attempt_invalid_changes(self) -> None:
        key_path = self._deployment.directory / "keys/foreign-administrator.toml"
        await run_successfully("admin", "generate-key", "administrator", key_path)
        public_fields = tomllib.loads(Path(f"{key_path}.pub").read_text())
        plan = self._deployment.build_plan()
        plan["administrator_keys"] = [public_fields["administrator_key"]]
        cause = "no --key is among the administrator_keys"
        await self._record_refusal("administrator_threshold", cause, plan, key_path)
        plan = self._deployment.build_plan()
        merge_regions(plan)
        await self._record_refusal("region_limit", "less than a third of the votes", plan)

    async def interrupt_change(self, edit_plan: Callable[[Plan], None]) -> None:
        """Kills each coordinator later than the previous one, and then tries a second plan."""
        deployment, plan = self._deployment, self._deployment.build_plan()
        other_plan = deployment.build_plan() | {"max_entry_count": plan["max_entry_count"] + 1}
        edit_plan(plan)
        path = deployment.write_plan(plan)
        timeout_s = 0.0
        for _ in range(INTERRUPTION_COUNT):
            timeout_s += self._random.uniform(0, MAX_INTERRUPTION_DELAY_S)
            self._scenario.log_event(f"change-epoch, killed after {timeout_s:.2f} s")
            with suppress(TimeoutError):
                await asyncio.wait_for(deployment.run_coordinator(path), timeout_s)
        await deployment.finish_change(path)
        await self._record_refusal("single_cluster_file", "does not follow the current", other_plan)
        message, files = GetClusterFileRequest(epoch=plan["epoch"]), set()
        for node in ALL_NODES:
            reply = await self._scenario.workload.connections[node].get_cluster_file(message)
            files.add(reply.cluster_file)
        self._history.record_observation("single_cluster_file", "distinct files", 1, len(files))

    async def _write_routes(self, operator_id: int, routes: dict[Prefix, Route | None]) -> None:
        key, version = self._deployment.load_operator_key(operator_id), get_time_us()
        updates = [Update(prefix, version, route) for prefix, route in routes.items()]
        await self._scenario.workload.commit_request(
            key.sign_request(self._deployment.cluster, updates)
        )
        await asyncio.sleep(WRITE_INTERVAL_S)

    async def _attempt_revert(self) -> bool:
        """Returns False if a gap in the archive leaves the result open."""
        replaced, withdrawn, added, overwritten, alternating, untouched = REVERTED_PREFIXES
        first, wrong, second, last = (
            replace(TIMED_ROUTE, metric=metric) for metric in self._random.sample(range(2**31), 4)
        )
        await self._write_routes(0, {**dict.fromkeys(REVERTED_PREFIXES, first), added: None})
        since_s = get_time_us() // 10**6
        wrong_routes = dict.fromkeys([replaced, added, overwritten, alternating], wrong)
        await self._write_routes(LIMITED_OPERATOR_ID, {**wrong_routes, withdrawn: None})
        await self._write_routes(0, dict.fromkeys([overwritten, alternating, untouched], second))
        await self._write_routes(LIMITED_OPERATOR_ID, {alternating: last})
        routes = (first, first, None, second, second, second)
        expected = dict(zip(map(encode_key, REVERTED_PREFIXES), routes, strict=True))
        self._history.command_routes |= {
            (key, route) for key in expected for route in (first, second, None)
        }
        options = ("--config", self._deployment.get_config_path("revert", 0))
        exit_code, output = await run_curlew(
            *("route", "revert", "--since", since_s, "--operator", LIMITED_OPERATOR_ID),
            *("--archive", self._deployment.directory / "archive", *options),
        )
        self._scenario.log_event("revert", exit_code, json.dumps(output)[:300])
        if output.get("gaps") or "gap" in output.get("message", "") or exit_code in (4, 5):
            return False
        table = await run_successfully("route", "export", *options)
        actual = parse_routes(*table["routes"])
        self._history.record_observation("revert", "exit code", 0, exit_code)
        for key, route in expected.items():
            self._history.record_observation("revert", key.hex(), route, actual.get(key))
        return True

    async def revert_operator(self) -> None:
        await wait_until("a revert of a period without a gap", self._attempt_revert)
