"""Upgrade a run of an earlier release by the changelog's steps, under load and in a dispute.

python -m experiments.live_upgrade RELEASED/.venv/bin/roundledger DIRECTORY

The old release creates the run. From 0.4.0 on, the load of `upgrade_load` continues to the last
round, and the history checker judges it. The load of an earlier release ends at the upgrade, and
its volunteers must be told to upgrade. All volunteers must finish the run with this release and
the same state directories.
"""

import json
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.harness.loadtest.history import read_summary
from roundledger.harness.loadtest.runner import HISTORY_DIRECTORY
from roundledger.owner.ordering.signing import Owner

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "upgrade.toml"
NEW_COMMAND = [sys.executable, "-m", "roundledger"]
LOAD_COMMAND = [sys.executable, "-m", "experiments.upgrade_load"]
LOAD_REPORT_FIELDS = (
    "violation_messages",
    "due_slots",
    "lost_due_slots",
    "fakes_finalized",
    "convicted_participants",
)
VOLUNTEER_COUNT = 4
TIMEOUT_SECONDS = 600
# The first release whose volunteers speak this release's protocol.
FIRST_COMPATIBLE_RELEASE = (0, 4, 0)


def run_command(command, *arguments):
    line = [*command, *map(str, arguments), "--json"]
    result = subprocess.run(line, stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_SECONDS)
    return json.loads(result.stdout.splitlines()[-1])


def read_release(command):
    output = subprocess.check_output([*command, "--version"], text=True)
    return tuple(map(int, output.split()[-1].split(".")))


class LiveUpgrade(ExitStack):
    def __init__(self, old_executable, scenario_path, directory):
        super().__init__()
        self._old_command, self._directory = [old_executable], directory
        self._scenario_path = scenario_path
        self._run_path = directory / "run"
        self._load_arguments = "loadtest", scenario_path, "--directory", self._run_path
        directory.mkdir(parents=True)
        subprocess.run([old_executable, *self._load_arguments, "--create-only"], check=True)
        owner = Owner(self._run_path)
        self._url = owner.directory.read_urls().urls["replica-0"]
        self._key_options = "--owner-key", owner.key.public_key.hex()

    def run(self):
        old_command = self._old_command
        is_compatible = read_release(old_command) >= FIRST_COMPATIBLE_RELEASE
        nodes = self._start_nodes(old_command)
        self._wait_for_status(lambda status: status["is_serving"])
        load = self._start_load(is_compatible)
        self._wait_for_status(lambda status: status["head_round"])
        options = "--role", "both", "--count", VOLUNTEER_COUNT
        report = run_command(old_command, "invite", self._run_path, *options)
        invites = dict(enumerate(report["invites"]))
        volunteers = [self._start_volunteer(old_command, *item) for item in invites.items()]
        status = self._wait_for_status(
            lambda status: status["final_round"] and status["open_dispute_count"]
        )
        print_progress(f"upgrading at head_round={status['head_round']}")
        stop_seconds = time.monotonic()
        for process in nodes if is_compatible else (*nodes, load):
            process.terminate()
        exit_codes = {node.wait(TIMEOUT_SECONDS) for node in nodes}
        self._start_nodes(NEW_COMMAND, ("replica", "aggregator"))
        resumed_status = self._wait_for_status(lambda status: status["is_serving"])
        run_command(NEW_COMMAND, "continue", self._run_path, "--yes")  # For 0.3.0 and earlier.
        # Only now, so that resumed_status shows whether the dispute was still open.
        self._start_nodes(NEW_COMMAND, ("referee",))
        outage_seconds = time.monotonic() - stop_seconds
        if is_compatible:
            load.send_signal(signal.SIGUSR1)
        for volunteer in volunteers:
            if is_compatible:
                volunteer.terminate()
            volunteer.wait(TIMEOUT_SECONDS)
        logs = [(self._directory / f"volunteer-{index}.log").read_text() for index in invites]
        for item in invites.items():
            self._start_volunteer(NEW_COMMAND, *item)
        final_status = self._wait_for_status(lambda status: status["is_run_complete"])
        indexes = report.get("participant_indexes") or map(self._fetch_index, report["invite_ids"])
        load_result = self._check_load(load) if is_compatible else {}
        result = load_result | {
            "upgrade_round": status["head_round"] + 1,
            "open_disputes_after_upgrade": resumed_status["open_dispute_count"],
            "outage_seconds": round(outage_seconds, 1),
            "convictions": final_status["conviction_count"],
            "volunteers_told_to_upgrade": sum("upgrade the client" in text for text in logs),
            "volunteers_in_last_round": sum(map(bool, map(self._is_in_last_round, indexes))),
            "replayed_rounds": self._verify_result(),
        }
        return result | {
            "is_passed": exit_codes == {0}
            and load_result.get("is_load_passed", True)
            and result["open_disputes_after_upgrade"] > 0
            and result["volunteers_told_to_upgrade"] == (0 if is_compatible else VOLUNTEER_COUNT)
            and result["volunteers_in_last_round"] == VOLUNTEER_COUNT
        }

    def _start_load(self, is_compatible):
        if not is_compatible:
            return self._start_process("load", self._old_command, *self._load_arguments, "--attach")
        old_python = self._old_command[0].with_name("python")
        arguments = old_python, self._scenario_path, self._run_path, "--json"
        return self._start_process("load", LOAD_COMMAND, *arguments)

    def _check_load(self, load):
        """No check may fail, and exactly the scenario's cheaters must be convicted."""
        if load.wait(TIMEOUT_SECONDS):
            raise subprocess.CalledProcessError(load.returncode, load.args)
        report = json.loads((self._directory / "load.out").read_text().splitlines()[-1])
        truths = read_summary(self._run_path / HISTORY_DIRECTORY).participants
        cheater_indexes = [truth.participant_index for truth in truths if not truth.is_honest]
        return {name: report[name] for name in LOAD_REPORT_FIELDS} | {
            "is_load_passed": not report["violations"]
            and not report["fakes_finalized"]
            and report["convicted_participants"] == cheater_indexes
        }

    def _start_process(self, name, command, *arguments):
        output, log = (
            self.enter_context((self._directory / f"{name}.{suffix}").open("a"))
            for suffix in ("out", "log")
        )
        process = self.enter_context(
            subprocess.Popen([*command, *arguments], stdout=output, stderr=log)
        )
        self.callback(process.terminate)
        return process

    def _start_nodes(self, command, roles=("replica", "aggregator", "referee")):
        paths = [path for role in roles for path in self._run_path.glob(f"nodes/{role}-*")]
        return [self._start_process(path.name, command, "node", path) for path in paths]

    def _start_volunteer(self, command, volunteer_index, invite):
        state_path = self._directory / f"volunteer-{volunteer_index}"
        arguments = "join", invite, "--audit", "--state-directory", state_path
        return self._start_process(state_path.name, command, *arguments)

    def _wait_for_status(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            url = f"{self._url}/v1/status"
            with suppress(OSError), urllib.request.urlopen(url, timeout=5) as reply:
                if condition(status := json.load(reply)):
                    return status
            time.sleep(0.05)
        raise TimeoutError(f"{self._url} had no matching status for {TIMEOUT_SECONDS} s")

    def _fetch_index(self, invite_id):
        url = f"{self._url}/v1/invites/{invite_id.removeprefix('id_')}"
        with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as reply:
            return json.load(reply)["participant_index"]

    def _is_in_last_round(self, participant_index):
        round_number = self._wait_for_status(bool)["final_round"]
        options = "--participant", participant_index, "--round", round_number
        output_options = "--output", self._directory / f"{participant_index}.proof"
        with suppress(subprocess.CalledProcessError):
            return run_command(
                NEW_COMMAND, "proof", self._url, *self._key_options, *options, *output_options
            )
        return False

    def _verify_result(self):
        """Fetch, export and re-execute the run from round 1, and return its number of rounds."""
        url, key_options = self._url, self._key_options
        checkpoint_path, export_path = self._directory / "checkpoint", self._directory / "export"
        run_command(NEW_COMMAND, "fetch", url, *key_options, "--output", checkpoint_path)
        run_command(NEW_COMMAND, "verify", checkpoint_path, *key_options, "--url", url)
        run_command(NEW_COMMAND, "export", export_path, "--url", url, *key_options)
        replay = run_command(NEW_COMMAND, "replay", export_path, *key_options, "--reexecute")
        return replay["final_rounds"]


def main():
    parser = create_parser(__doc__)
    parser.add_argument("old_executable", type=Path, help="`roundledger` of an earlier release")
    parser.add_argument("directory", type=Path, help="a new directory for the run and the logs")
    parser.add_argument("--scenario", type=Path, default=SCENARIO_PATH, help="the load")
    arguments = parser.parse_args()
    with LiveUpgrade(arguments.old_executable, arguments.scenario, arguments.directory) as upgrade:
        result = upgrade.run()
    print_result(result, arguments.json)
    return not result["is_passed"]


if __name__ == "__main__":
    sys.exit(main())
