"""Runs `curlew archive` through the faults, and records the history that it reports at the end."""

import asyncio

from audit.deployment import Deployment, run_successfully
from audit.formats.certificate import encode_json_certificate
from audit.history import ArchivedChange, get_time_us
from audit.processes import kill_process, start_curlew
from audit.sessions import parse_routes
from audit.workload import ORDERED_PREFIX

REGION = 3


class Archiver:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._directory = deployment.directory / "archive"
        self._process: asyncio.subprocess.Process | None = None

    def _list_options(self) -> list[object]:
        return ["--config", self._deployment.get_config_path("archive", REGION)]

    async def stop(self) -> None:
        await kill_process(self._process)

    async def restart(self) -> None:
        assert not self._process or self._process.returncode is None, "the archiver has exited"
        await self.stop()
        with self._directory.with_suffix(".log").open("a") as log:
            self._process = await start_curlew(
                "archive", "--data-directory", self._directory, *self._list_options(), stderr=log
            )

    async def record_changes(self) -> None:
        await self.stop()
        start_us, options = get_time_us(), self._list_options()
        await run_successfully("verify", self._directory, *options)
        output = await run_successfully(
            "route", "history", ORDERED_PREFIX, "--archive", self._directory, *options
        )
        self._deployment.history.session_reads += [
            ArchivedChange(
                start_us=start_us,
                end_us=get_time_us(),
                session="archive",
                routes=parse_routes(change),
                certificate=encode_json_certificate(change["certificate"]),
                age_ms=change["age_ms"],
                metric=change["metric"],
                follows_gap=change["follows_gap"] or change["is_initial"],
            )
            for change in output["changes"]
        ]
