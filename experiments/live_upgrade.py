"""Upgrade a run of release 0.1.0 by the changelog's steps, under load and with a dispute open.

python -m experiments.live_upgrade RELEASED/.venv/bin/roundledger DIRECTORY

The old release creates the run, and its load test records and checks the whole history.
"""

import json
import re
import shlex
import shutil
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.owner.signing import Owner

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "upgrade.toml"
NEW_COMMAND = [sys.executable, "-m", "roundledger"]
TIMEOUT_SECONDS = 600


def run_command(command, *arguments):
    line = [*command, *map(str, arguments), "--json"]
    result = subprocess.run(line, stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_SECONDS)
    return json.loads(result.stdout.splitlines()[-1])


class LiveUpgrade(ExitStack):
    def __init__(self, old_command, scenario_path, directory):
        super().__init__()
        self._old_command, self._directory = old_command, directory
        self._run_path = directory / "run"
        self._load_arguments = "loadtest", scenario_path, "--directory", self._run_path
        directory.mkdir(parents=True)
        subprocess.run([*old_command, *self._load_arguments, "--create-only"], check=True)
        owner = Owner(self._run_path)
        self._url = owner.directory.read_urls().urls["replica-0"]
        self._key_options = "--owner-key", owner.key.public_key.hex()

    def run(self):
        old_command = self._old_command
        nodes = self._start_nodes(old_command)
        self._wait_for_status(lambda status: status["is_serving"])
        load = self._start_process("load", old_command, *self._load_arguments, "--attach", "--json")
        self._wait_for_status(lambda status: status["head_round"])
        volunteer_outputs = {"old": self._start_volunteer("old", old_command)}
        status = self._wait_for_status(
            lambda status: status["final_round"] and status["open_dispute_count"]
        )
        print_progress(f"upgrading at head_round={status['head_round']}")
        stop_seconds = time.monotonic()
        for node in nodes:
            node.terminate()
        exit_codes = {node.wait(TIMEOUT_SECONDS) for node in nodes}
        self._start_nodes(NEW_COMMAND, ("replica", "aggregator"))
        resumed_status = self._wait_for_status(lambda status: status["is_serving"])
        # Only now, so that resumed_status shows whether the dispute was still open.
        self._start_nodes(NEW_COMMAND, ("referee",))
        outage_seconds = time.monotonic() - stop_seconds
        for path in self._run_path.glob("nodes/replica-*/data/history-1"):
            shutil.rmtree(path)
        volunteer_outputs["new"] = self._start_volunteer("new", NEW_COMMAND)
        load.wait(TIMEOUT_SECONDS)
        report = json.loads((self._directory / "load.out").read_text().splitlines()[-1])
        result = {
            "upgrade_round": status["head_round"] + 1,
            "open_disputes_after_upgrade": resumed_status["open_dispute_count"],
            "outage_seconds": round(outage_seconds, 1),
            **{
                name: report[name] for name in ("violation_messages", "due_slots", "lost_due_slots")
            },
            "fakes_finalized": report["fakes_finalized"],
            "convictions": self._wait_for_status(bool)["conviction_count"],
            "volunteers_in_last_round": [
                name for name, path in volunteer_outputs.items() if self._is_in_last_round(path)
            ],
            **self._verify_result(),
        }
        return result | {
            "is_passed": exit_codes == {0}
            and load.returncode == 0
            and result["open_disputes_after_upgrade"] > 0
            and len(result["volunteers_in_last_round"]) == len(volunteer_outputs)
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

    def _start_volunteer(self, name, command):
        report = run_command(command, "invite", self._run_path, "--role", "both")
        state_path = self._directory / f"{name}-volunteer"
        arguments = "join", *report["invites"], "--audit", "--state-directory", state_path
        self._start_process(state_path.name, command, *arguments)
        return self._directory / f"{state_path.name}.out"

    def _wait_for_status(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            url = f"{self._url}/v1/status"
            with suppress(OSError), urllib.request.urlopen(url, timeout=5) as reply:
                if condition(status := json.load(reply)):
                    return status
            time.sleep(0.05)
        raise TimeoutError(f"{self._url} had no matching status for {TIMEOUT_SECONDS} s")

    def _is_in_last_round(self, output_path):
        participant_index = re.search(r"as participant ([0-9]+)", output_path.read_text())[1]
        round_number = self._wait_for_status(bool)["final_round"]
        options = "--participant", participant_index, "--round", round_number
        output_options = "--output", self._directory / f"{participant_index}.proof"
        with suppress(subprocess.CalledProcessError):
            return run_command(
                NEW_COMMAND, "proof", self._url, *self._key_options, *options, *output_options
            )
        return False

    def _verify_result(self):
        """Raise unless both releases fetch, export and re-execute the run from round 1."""
        url, key_options, replays = self._url, self._key_options, {}
        for name, command in {"old": self._old_command, "new": NEW_COMMAND}.items():
            checkpoint_path, export_path = (
                self._directory / f"{name}-{kind}" for kind in ("checkpoint", "export")
            )
            run_command(command, "fetch", url, *key_options, "--output", checkpoint_path)
            run_command(NEW_COMMAND, "verify", checkpoint_path, *key_options, "--url", url)
            run_command(command, "export", export_path, "--url", url, *key_options)
            replay = run_command(NEW_COMMAND, "replay", export_path, *key_options, "--reexecute")
            replays[f"replayed_rounds_of_{name}_export"] = replay["final_rounds"]
        return replays


def main():
    parser = create_parser(__doc__)
    parser.add_argument("old_command", type=shlex.split, help="`roundledger` of release 0.1.0")
    parser.add_argument("directory", type=Path, help="a new directory for the run and the logs")
    parser.add_argument("--scenario", type=Path, default=SCENARIO_PATH, help="the load")
    arguments = parser.parse_args()
    with LiveUpgrade(arguments.old_command, arguments.scenario, arguments.directory) as upgrade:
        result = upgrade.run()
    print_result(result, arguments.json)
    return not result["is_passed"]


if __name__ == "__main__":
    sys.exit(main())
