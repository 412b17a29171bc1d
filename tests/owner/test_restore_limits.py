"""Known limits of a restore and of a key rotation. See journal/restore-limits.md."""

import shutil
import ssl

import pytest

from roundledger.network.tls import create_server_context, get_client_context
from roundledger.owner.credentials import rotate_node_keys
from roundledger.owner.signing import Owner
from roundledger.server.config import SERVER_IDENTITY_FILE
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


def is_accepted(identity_path, trust):
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = get_client_context(trust).wrap_bio(to_client, to_server, server_hostname="127.0.0.1")
    context = create_server_context(identity_path, identity_path)
    for endpoint in (client, context.wrap_bio(to_server, to_client, server_side=True), client):
        try:
            endpoint.do_handshake()
        except ssl.SSLWantReadError:
            continue
        except ssl.SSLCertVerificationError:
            return False
    return True


@expect_failure("a client knows only the owner's key, and no revocation")
def test_a_replaced_server_certificate_is_refused(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    path = owner.directory.get_node_directory("referee-0").path / SERVER_IDENTITY_FILE
    shutil.copy(path, tmp_path / "stolen.pem")
    rotate_node_keys(owner, "referee-0")
    assert not is_accepted(tmp_path / "stolen.pem", owner.directory.read_trust())
