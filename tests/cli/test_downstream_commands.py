"""A downstream user's commands against real processes."""

import asyncio

from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.client.scenarios import SMALL_DECODER
from tests.support.commands import run_command, run_failing, run_json, start_cluster
from tests.support.runs import TEST_TEXT

SETTINGS = RunSettings(
    training=TrainingSettings(program_settings=SMALL_DECODER),
    rounds=RoundSettings(
        window_seconds=0.1, seal_when_complete=True, start_host_count=2, last_round=2
    ),
    audits=AuditSettings(audit_rate=1),
    cluster=ClusterSettings(beacon_length=4096, replica_count=1),
)


async def train_and_download(owner, download_files):
    async with start_local_run(owner, process_count=1, on_event=lambda event: None) as local_run:
        cheater, host = owner.create_invitations(2, is_host=True, is_auditor=False)
        [auditor] = owner.create_invitations(1, is_host=False, is_auditor=True)
        await local_run.fleet.start_participants([ParticipantSpec(auditor)])
        await local_run.observer.wait_for_state(lambda state: state.active_auditors)
        await local_run.fleet.start_participants(
            [ParticipantSpec(cheater, (CorruptOperation(),)), ParticipantSpec(host)]
        )
        await local_run.observer.wait_for_state(lambda state: state.is_run_complete)
        return await asyncio.to_thread(download_files, local_run.cluster.node_urls["replica-0"])


def check_continued_run(tmp_path, key):
    path, export = tmp_path / "continued", tmp_path / "continued-export"
    options = ("--replicas", 1, "--rounds", 1, "--round-seconds", 0.2)
    init = ("init", path, "--from", tmp_path / "model", *key, *options)
    assert "not trained on the default text; give --text" in run_failing(*init)
    assert not path.exists()
    assert "Not checked" in run_command(*init, "--text", tmp_path / "export/dataset.bin").stdout
    owner_key = RunDirectory(path).read_run().manifest.owner_key.hex()
    with start_cluster(path) as cluster:
        run_json("join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host")
        url = cluster["node_urls"]["replica-0"]
        arguments = "export", export, "--url", url, "--owner-key", owner_key
        assert run_command(*arguments).returncode == 5
        assert run_json(*arguments, "--skip-ancestors")["checks_not_run"] == ["ancestors"]
        model, child_key = tmp_path / "continued-model", ("--owner-key", owner_key)
        refusal = run_command("fetch", url, *child_key, "--output", model)
        assert refusal.returncode == 5 and "--skip-ancestors" in refusal.stderr
        assert not model.exists()
        fetched = run_json("fetch", url, *child_key, "--output", model, "--skip-ancestors")
        assert fetched["checks_not_run"] == ["ancestors"]
        verify = ("verify", model, *child_key, "--url", url)
        result = run_command(*verify)
        assert result.returncode == 5 and "does not account for ancestor run" in result.stdout
        assert "ancestors" in run_json(*verify, "--skip-ancestors")["checks_not_run"]
        assert "no replica of ancestor run" in run_failing("hand-over", path, tmp_path / "next")
        assert run_json("status", path)["last_order_number"] == 0
        assert run_json("hand-over", path, tmp_path / "next", "--skip-ancestors")["run_id"]
    assert run_json("replay", export, "--reexecute")["final_rounds"] == 1
    (export / "initial-weights/0000.bin").unlink()
    assert "initial-weights/0000.bin: No such file" in run_failing("replay", export)


def test_download_everything_and_check_it_offline(tmp_path):
    owner = create_run(tmp_path / "run", SETTINGS, text=TEST_TEXT)
    key = ("--owner-key", owner.key.public_key.hex())
    model, proof, export = tmp_path / "model", tmp_path / "fraud.proof", tmp_path / "export"

    def download_files(url):
        assert "not the base URL of a replica" in run_failing("fetch", f"{url}/v1/status", *key)
        fetched = run_json("fetch", url, *key, "--fully-verified", "--output", model)
        assert "newer_advisories" in run_json("verify", model, *key, "--url", url)["checks_run"]
        output = run_command("verify", model, *key, "--url", url).stdout
        assert "Checked: advisories" in output and "Not checked: advisories" not in output
        run_json("proof", url, *key, "--participant", 0, "--output", proof)
        for kind, *options in (("credit", "--credit"), ("absence", "--absent", "--round", 1)):
            run_json("proof", url, *key, "--participant", 0, *options, "--output", tmp_path / kind)
            assert run_json("verify", tmp_path / kind, *key)["kind"] == kind
        assert run_json("export", export, "--url", url, *key, "--round", 1)["final_rounds"] == 1
        run_json("export", export, "--url", url, *key)
        return fetched["checkpoint_digest"]

    checkpoint_digest = asyncio.run(train_and_download(owner, download_files))
    findings = run_command("verify", proof, *key).stdout
    assert "false result of operation load_weights" in findings
    assert "Checked: the ledger convicted" in findings
    replay = run_json("replay", export, *key, "--reexecute", "--checkpoint", model)
    assert (replay["final_rounds"], replay["final_checkpoint_digest"]) == (2, checkpoint_digest)
    text = run_json("generate", model, "--prompt", "line", "--length", 8)["text"]
    assert text.startswith("line") and len(text) > len("line")
    check_continued_run(tmp_path, key)
