"""An advisory that a run logs after a download reaches the users of its successor."""

import asyncio
import subprocess
import sys

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.setup.settings import AuditSettings
from tests.cluster.support import start_test_run
from tests.support.commands import run_command, run_failing, run_json, start_cluster
from tests.support.runs import TEST_TEXT


def run_process(*arguments):
    """`join` and `audit` handle signals, which only a main thread can."""
    subprocess.run([sys.executable, "-m", "roundledger", *map(str, arguments)], check=True)


def check_successor(root, parent_url, parent_key):
    (root / "text").write_bytes(TEST_TEXT)
    run_json("fetch", parent_url, "--owner-key", parent_key, "--output", root / "model")
    options = ("--from", root / "model", "--owner-key", parent_key, "--parent-url", parent_url)
    options += ("--text", root / "text", "--replicas", 1, "--rounds", 1, "--round-seconds", 0.2)
    key = ("--owner-key", run_json("init", root / "child", *options)["owner_key"])
    with start_cluster(root / "child") as cluster:
        invite = run_command("invite", root / "child").stdout
        run_process("join", invite, "--state-directory", root / "host")
        url = cluster["node_urls"]["replica-0"]
        assert not run_json("fetch", url, *key, "--output", root / "child-model")["checks_not_run"]
        verify = ("verify", root / "child-model", *key, "--url", url)
        assert "ancestors" in run_json(*verify)["checks_run"]

        invite = run_command("invite", root / "parent", "--role", "auditor").stdout
        run_process(
            "audit", invite, "--round", 1, "--host", 1, "--state-directory", root / "auditor"
        )
        result = run_command(*verify)
        assert result.returncode == 3 and "is a proved fake" in result.stdout
        assert "has an advisory" in run_failing("fetch", url, *key, "--output", root / "refused")
    assert "has an advisory" in run_failing("init", root / "second-child", *options)


async def finalize_fake_and_check_successor(root):
    audits = AuditSettings(audit_rate=0.05, repeat_rate=0)
    async with start_test_run(root / "parent", 1, audits=audits, last_round=1) as parent:
        (colluder,) = parent.owner.create_invitations(1, is_host=False, is_auditor=True)
        await parent.fleet.start_participants([ParticipantSpec(colluder, (PassFakes(),))])
        await parent.wait_for_state(lambda state: state.active_auditors)
        await parent.start_hosts(1, {1: [CorruptOperation()]})
        await parent.wait_for_state(lambda state: state.is_run_complete)
        url, key = parent.cluster.node_urls["replica-0"], parent.owner.key.public_key.hex()
        await asyncio.to_thread(check_successor, root, url, key)


def test_advisory_of_the_parent_run_reaches_the_successor(tmp_path):
    asyncio.run(finalize_fake_and_check_successor(tmp_path))
