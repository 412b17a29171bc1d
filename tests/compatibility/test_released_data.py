"""This code opens what each release wrote. After a failure, fix the reader and keep the archive."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.download.weights_cache import DEFAULT_CACHE_BYTES, WeightsCache
from roundledger.client.download.weights_files import WeightsFiles
from roundledger.client.duties.context import RunResources
from roundledger.client.enrollment.invitation import parse_invitation
from roundledger.client.volunteer import join_run
from roundledger.concurrency import TaskScope
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner, read_order_file
from roundledger.owner.requests import submit_orders
from roundledger.owner.setup.fixed_settings import check_fixed_settings
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.orders import EndRun
from roundledger.server.ledger_identity.markers import write_stamp
from roundledger.storage.disk import FileDisk
from roundledger.storage.settings_files import read_settings
from tests.cluster.support import ProcessRun
from tests.compatibility.generate import ACCUSED, DISPUTED_ROUND, EQUIVOCATOR, FORGER, VOLUNTEER
from tests.support.commands import run_command, run_failing, run_json
from tests.support.convictions import get_convictions


def restore_weights(root):
    """Return the version of the weights in the volunteer's state directory."""
    run = RunDirectory(root / "run").read_run()
    cache = WeightsCache(run.manifest.recipe, DEFAULT_CACHE_BYTES)
    files = WeightsFiles(FileDisk(root / "volunteer"), RunResources(run, {}, cache))
    asyncio.run(files.restore_stripes())
    return cache.get_newest_stripe(0)[0]


def test_export_replays(root, key_option):
    report = run_json("replay", root / "export", *key_option, "--reexecute")
    assert report["final_checkpoint_digest"] == (root / "checkpoint-digest.txt").read_text()


@pytest.mark.parametrize(
    "name",
    [
        "checkpoint",
        "checkpoint/certificate.proof",
        "fraud.proof",
        "equivocation.proof",
        "inclusion.proof",
    ],
)
def test_file_verifies(root, key_option, name):
    run_id = RunDirectory(root / "run").read_run().run_id
    assert run_json("verify", root / name, *key_option)["run_id"] == run_id.hex()


def test_only_a_proof_with_a_conviction_notice_accuses_a_participant(root, key_option):
    report = run_json("verify", root / "equivocation.proof", *key_option)
    has_notice = RunDirectory(root / "run").read_run().manifest.format_version > 1
    assert report["statement"].startswith(
        f"Participant {EQUIVOCATOR} " if has_notice else "A signer"
    )
    assert ("conviction" in report["checks_not_run"]) != has_notice


def test_run_file_describes_the_same_run(root):
    directory = RunDirectory(root / "run")
    settings = read_settings(directory.run_file_path, RunSettings)
    check_fixed_settings(directory.run_file_path, settings)
    manifest = directory.read_run().manifest
    text = (root / "export/dataset.bin").read_bytes()
    for built, signed in (
        (settings.build_policy(), manifest.policy),
        (settings.training.build_recipe(text), manifest.recipe),
    ):
        for name in signed.__struct_fields__:
            assert getattr(built, name) == getattr(signed, name)


def test_handwritten_parent_table_does_not_repeat_the_data_order(root, key_option):
    (root / "run.toml").write_text(
        (root / "run/run.toml")
        .read_text()
        .replace("#text_file =", 'text_file = "export/dataset.bin"')
        + f'[parent]\ncheckpoint = "checkpoint"\nowner_key = "{key_option[1]}"\n'
    )
    assert "set seed = 1" in run_failing("init", root)


def test_volunteer_restores_its_weights(root):
    assert restore_weights(root).round_number >= 1


async def resume_run(root, key_option, last_round, invitations, has_pardon):
    owner = Owner(root / "run")
    async with start_local_run(owner, process_count=1, on_event=lambda event: None) as local_run:
        test_run = ProcessRun(local_run, [])
        # The stored invites name ports that this test does not own.
        urls = tuple(map(local_run.cluster.node_urls.get, owner.run.manifest.list_replica_names()))
        host, auditor = (replace(invitation, replica_urls=urls) for invitation in invitations)
        await local_run.fleet.start_participants([ParticipantSpec(auditor)])
        await submit_orders(owner.directory, read_order_file(root / "resume.orders", owner.run))
        async with join_run(host, root / "volunteer") as volunteer, TaskScope() as scope:
            scope.create_task(volunteer.run())
            await test_run.wait_for_state(lambda state: state.head_round > last_round)
            await submit_orders(owner.directory, [owner.sign_order(EndRun())])
            await test_run.wait_for_state(lambda state: state.is_run_complete)
        state = local_run.observer.state
        if owner.run.manifest.policy.start_host_count == 4:
            assert set(get_convictions(state)) == {FORGER, EQUIVOCATOR, ACCUSED}
            assert state.convictions.keys() >= {FORGER, EQUIVOCATOR}
            assert state.final_round >= DISPUTED_ROUND + 3
        elif has_pardon:
            assert (set(state.convictions), set(state.audits.pardons)) == ({EQUIVOCATOR}, {FORGER})
        else:
            assert set(state.convictions) == {FORGER, EQUIVOCATOR}
        assert not state.advisories
        assert state.participants[VOLUNTEER].credited_round_count == state.final_round
        await asyncio.to_thread(run_json, "export", root / "resumed", "--url", urls[0], *key_option)


def test_cluster_and_volunteer_resume(archive_path, root, key_option):
    last_round = run_json("replay", root / "export", *key_option)["final_rounds"]
    # An upgrade leaves the directories in place, whereas unpacking has made them copies.
    # Up to 0.3.0, it also needs `continue`, whose number would supersede resume.orders.
    for path in root.glob("run/nodes/replica-*/data"):
        write_stamp(FileDisk(path))
    invitations = [
        parse_invitation((root / name).read_text())
        for name in ("volunteer.invite", "unredeemed.invite")
    ]
    asyncio.run(
        resume_run(root, key_option, last_round, invitations, "pardoned" in archive_path.name)
    )
    report = run_json("replay", root / "resumed", *key_option, "--reexecute")
    assert report["final_rounds"] > last_round
    output = run_command("replay", root / "resumed").stdout
    assert f"Convicted: participant {FORGER}, for false_" in output
    lines = [item for item in output.splitlines() if f"Convicted: participant {FORGER}," in item]
    # From 0.4.0 on, an earlier conviction has led to a probation.
    [line] = [item for item in lines if "readmitted on probation" not in item]
    assert ("and pardoned." in line) == ("pardoned" in archive_path.name)
    version = RunDirectory(root / "run").read_run().manifest.format_version
    assert (
        (root / "resumed/manifest.bin")
        .read_bytes()
        .startswith(b"roundledger export %d\n" % version)
    )
    for path in (root / "export/updates").iterdir():
        assert (root / "resumed/updates" / path.name).read_bytes() == path.read_bytes()
