"""Known limits of a restore. See journal/restore-limits.md."""

import shutil

import pytest

from roundledger.owner.signing import Owner
from tests.support.commands import (
    create_small_run,
    run_command,
    run_json,
    start_cluster,
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("nothing outside the run directory records an unredeemed invite")
def test_a_restored_run_directory_repeats_no_invite_index(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    [first], [second] = (item.create_invitations(1) for item in (owner, Owner(tmp_path / "backup")))
    assert first.invite.body.participant_index != second.invite.body.participant_index


@expect_failure("a restored cluster cannot know of the rounds after its backup")
def test_a_restored_cluster_certifies_no_other_checkpoint(tmp_path):
    create_small_run(tmp_path / "run", last_round=1, replica_count=1)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    digests = set()
    for index, path in enumerate((tmp_path / "run", tmp_path / "backup")):
        with start_cluster(path):
            invite = run_command("invite", path, "--count", 2).stdout.split()[index]
            run_json("join", invite, "--state-directory", path / "host")
            digests.add(run_json("status", path)["final_checkpoint_digest"])
    assert len(digests) == 1
