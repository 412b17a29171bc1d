"""The steps of docs/guides/operations.md that move a stopped run, on a run with non-final
rounds."""

import re
import shutil
import subprocess
from contextlib import ExitStack

from tests.support.commands import (
    create_small_run,
    run_command,
    run_json,
    start_command,
    wait_for_status,
)
from tests.support.ports import find_free_ports

HELD_CODE = "ledger_restored"


def test_restored_run_continues_with_its_volunteer(tmp_path, pytestconfig):
    page = (pytestconfig.rootpath / "docs/guides/operations.md").read_text()
    section = page.partition("## Moving a stopped run")[2]
    backup, restore = re.findall(r"^ +(.* tar --.*)$", section, re.MULTILINE)
    path, restored_path = tmp_path / "my-run", tmp_path / "moved/my-run"
    owner = create_small_run(path, first_port=find_free_ports())
    options = ("--url", owner.directory.read_urls().urls["replica-0"])
    options += ("--owner-key", owner.key.public_key.hex())
    join = ("join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host")
    with ExitStack() as stack:
        with start_command(tmp_path / "up.log", "up", path, "--json") as cluster:
            cluster.stdout.readline()
            stack.enter_context(start_command(tmp_path / "host.log", *join))
            status = wait_for_status(path, lambda status: status["final_round"] >= 2)
            run_json("export", tmp_path / "export", *options)
        subprocess.run(["sh", "-c", backup], cwd=tmp_path, check=True)
        shutil.rmtree(path)
        subprocess.run(["sh", "-c", restore], cwd=tmp_path, check=True)
        with start_command(tmp_path / "up.log", "up", restored_path, "--json") as cluster:
            cluster.stdout.readline()
            held = wait_for_status(
                restored_path, lambda item: (item["waiting_for"] or {}).get("code") == HELD_CODE
            )
            last_round = held["head_round"]
            assert run_json("continue", restored_path)["orders"]
            assert not run_json("continue", restored_path)["orders"]
            wait_for_status(restored_path, lambda item: item["final_round"] > last_round + 1)
            run_json("pause", restored_path)
            run_json("export", tmp_path / "export", *options)
    [certificate_path] = (tmp_path / "host").glob("*.certificate")
    run_json("verify", certificate_path, *options[2:])
    assert (
        run_json("replay", tmp_path / "export", "--reexecute")["final_rounds"]
        > status["head_round"]
    )
