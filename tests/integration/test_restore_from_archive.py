"""`restore` continues from the archive, with nothing else but the run directory's own files."""

import asyncio
import shutil
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock

from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import issue_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.orders import AmendSchedule
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.schedule import Schedule
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.recovery_archive import RecoveryArchive, RecoveryObjects
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.server.config import NodeSettings
from roundledger.storage.closing_files import PARENT_CLOSING_NAME, read_closing_file
from tests.support.commands import (
    TIMEOUT_SECONDS,
    run_command,
    run_json,
    start_cluster,
    start_volunteer,
    wait_for_status,
)
from tests.support.seaweedfs import start_seaweedfs


async def wait_for_archive(run, settings, round_number):
    archive = RecoveryArchive(S3Archive(settings, Path()), run)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            for certificate in await archive.list_certificates(1):
                if certificate.finalization.round_number == round_number:
                    with suppress(NotFoundError):
                        state = create_state(run)
                        async for entry in archive.iterate_entries(1):
                            apply_entry(state, entry)
                        return await archive.rebuild_stripe(
                            certificate.finalization, 0, list_schedules=state.list_schedules
                        )
            await asyncio.sleep(0.2)


def test_archive_supplies_the_rounds_participants_and_orders_after_the_backup(
    tmp_path, monkeypatch
):
    path, backup, new = tmp_path / "run", tmp_path / "backup", tmp_path / "new"
    (tmp_path / "seaweedfs").mkdir()
    with start_seaweedfs(tmp_path / "seaweedfs") as archive:
        settings = RunSettings(
            training=TrainingSettings("synthetic", program_settings={"parameter_count": 64}),
            rounds=RoundSettings(round_seconds=0.5, window_seconds=0.2, audit_timeout_seconds=30),
            cluster=ClusterSettings(replica_count=1, beacon_length=4096),
            nodes=NodeSettings(aggregator=AggregatorSettings(archive=archive)),
        )
        create_run(path, settings)
        with start_cluster(path), start_volunteer(path, "first"):
            wait_for_status(path, lambda status: status["final_round"])
            backup_round = run_json("backup", path, backup)["round_number"]
            with start_volunteer(path, "second"):
                wait_for_status(path, lambda status: status["host_count"] == 2)
                run_json("revoke", path, 0)
                asyncio.run(issue_orders(Owner(path), [AmendSchedule(Schedule(peak_ppm=300_000))]))
                amended_round = run_json("status", path)["head_round"] + 2
                wait_for_status(path, lambda status: status["final_round"] > amended_round)
                run_json("pause", path)
                status = wait_for_status(path, lambda status: not status["non_final_round_count"])
            asyncio.run(wait_for_archive(Owner(path).run, archive, status["final_round"]))
        shutil.rmtree(path)
        run_json("restore", backup, new)
        with monkeypatch.context() as patches:  # Only the backup's state precedes that round.
            patches.setattr(RecoveryObjects, "find_state_record", AsyncMock(return_value=None))
            run_json("restore", backup, tmp_path / "earlier", "--round", backup_round + 1)
    assert Owner(tmp_path / "earlier").run.manifest.initial_step_count > 1
    manifest = Owner(new).run.manifest
    assert manifest.parent.round_number == status["final_round"]
    assert manifest.initial_checkpoint.compute_digest().hex() == status["final_checkpoint_digest"]
    assert read_closing_file(new / PARENT_CLOSING_NAME).body.final_round == status["final_round"]
    replica = Owner(new).directory.get_node_directory("replica-0")
    assert list(replica.read_inherited_invites()) == [1]

    result = run_command("restore", backup, tmp_path / "other")
    assert result.returncode == 1 and "--skip-archive" in result.stderr
    # The first restore has left its statement, which names the archive's rounds.
    options = "--skip-archive", "--round", backup_round
    report = run_json("restore", backup, tmp_path / "other", *options)
    closing = read_closing_file(tmp_path / "other" / PARENT_CLOSING_NAME).body
    assert closing.final_round == status["final_round"]
    assert report["manifest"]["parent"]["round_number"] == backup_round
