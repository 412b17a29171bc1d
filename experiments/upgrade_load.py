"""The load of `live_upgrade`: one recorded and checked history across both releases.

This release directs and checks. It also runs the cheaters, whose scripts apply the ledger. The
honest participants run on the earlier release until SIGUSR1. Every second one then restarts on
this release with the same key, and the others keep running.
"""

import asyncio
import signal
import sys
import tomllib
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.concurrency import TaskScope
from roundledger.harness.fleet import Fleet
from roundledger.harness.loadtest import runner
from roundledger.harness.loadtest.history import CALLS_DIRECTORY, write_records
from roundledger.harness.loadtest.plan import PLAN_FILE, read_plan
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json


def write_old_plan(history_directory, scenario_path):
    """Return a view of the history whose plan lacks the settings that this release has added."""
    directory = history_directory / "old"
    plan = replace(read_plan(history_directory), scenario=tomllib.loads(scenario_path.read_text()))
    write_records(directory / PLAN_FILE, [plan])
    (directory / CALLS_DIRECTORY).symlink_to(Path("..", CALLS_DIRECTORY))
    return directory


class MixedFleet(AsyncExitStack):
    """The part of `Fleet` that a scenario without faults uses."""

    def __init__(self, old_python, scenario_path, run, node_urls, log_directory, **options):
        super().__init__()
        self._old_python = old_python
        self._new_fleet = Fleet(run, node_urls, log_directory / "new", **options)
        module, history_directory = options["worker_command"]
        old_directory = write_old_plan(Path(history_directory), scenario_path)
        options["worker_command"] = module, str(old_directory)
        self._old_fleet = Fleet(run, node_urls, log_directory / "old", **options)
        self._upgrade_requested = asyncio.Event()
        # The participants that run on the earlier release and will restart.
        self._upgrading_specs = []

    async def __aenter__(self):
        with patch.object(sys, "executable", self._old_python):
            await self.enter_async_context(self._old_fleet)
        await self.enter_async_context(self._new_fleet)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self._upgrade_requested.set)
        scope = await self.enter_async_context(TaskScope())
        scope.create_task(self._upgrade_participants())
        return self

    async def start_participants(self, specs):
        old_specs, new_specs = [], []
        for spec in specs:
            is_upgrading = spec.participant_index % 2 == 1
            is_new = spec.behaviors or (is_upgrading and self._upgrade_requested.is_set())
            (new_specs if is_new else old_specs).append(spec)
            if is_upgrading and not is_new:
                self._upgrading_specs.append(spec)
        await self._old_fleet.start_participants(old_specs)
        await self._new_fleet.start_participants(new_specs)

    async def stop_participants(self, participant_indexes):
        indexes = list(participant_indexes)
        await self._old_fleet.stop_participants(indexes)
        await self._new_fleet.stop_participants(indexes)

    async def _upgrade_participants(self):
        await self._upgrade_requested.wait()
        specs = self._upgrading_specs
        await self._old_fleet.stop_participants({spec.participant_index for spec in specs})
        await self._new_fleet.start_participants(specs)
        print_progress(f"restarted {len(specs)} participants on this release")


def main():
    parser = create_parser(__doc__)
    parser.add_argument("old_python", help="the interpreter of the earlier release")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path, help="the directory of the running run")
    arguments = parser.parse_args()
    create_fleet = partial(MixedFleet, arguments.old_python, arguments.scenario)
    with patch.object(runner, "Fleet", create_fleet):
        report = runner.run_scenario(
            read_scenario(arguments.scenario),
            arguments.directory,
            is_cluster_running=True,
            report_progress=print_progress,
        )
    print_result(convert_to_json(report), arguments.json)


if __name__ == "__main__":
    main()
