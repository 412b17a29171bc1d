"""An invite has a random id, so no copy or restore of the run directory confuses two volunteers."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster
from roundledger.client.calls.reader import Reader
from roundledger.client.enrollment.invitation import format_invitation, parse_invitation
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import open_session
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import SigningKey
from roundledger.verify.evidence.findings import verify_evidence
from roundledger.verify.evidence.proof_files import read_proof_file
from tests.support.commands import create_small_run, run_failing, run_json, start_cluster
from tests.support.runs import derive_key


def issue_invite(path):
    report = run_json("invite", path)
    return report["invite_ids"][0], report["invites"][0]


def build_token_enrollment(owner, token, key):
    invitation = parse_invitation(token)
    return build_enrollment(
        owner.run, invitation.invite, SigningKey(invitation.invite_key_seed), key
    )


def enroll_token(owner, token):
    async def call_replica():
        request = EnrollRequest(build_token_enrollment(owner, token, derive_key(token)))
        async with open_session(owner.directory) as session:
            return await session.call_replica(ENROLL, request)

    return asyncio.run(call_replica()).participant_index


def fetch_participant(owner, index):
    return query_cluster(owner.directory, lambda session: Reader(session).fetch_participant(index))


def test_invites_of_a_restored_directory_enroll_and_are_revoked_separately(tmp_path):
    owner = create_small_run(path := tmp_path / "run", replica_count=1)
    earlier_token = format_invitation(*owner.create_invitations(1))  # As release 0.3.0 wrote it.
    backup = shutil.copytree(path, tmp_path / "backup")
    (first_id, first), (second_id, second), (third_id, third) = map(
        issue_invite, (path, backup, backup)
    )
    with start_cluster(path):
        run_json("revoke", path, third_id.upper())
        with pytest.raises(InvalidRequestError, match="is revoked"):
            enroll_token(owner, third)
        assert "has not enrolled" in run_failing("revoke", path, 1)
        assert [enroll_token(owner, item) for item in (second, first, second)] == [1, 2, 1]
        assert enroll_token(owner, earlier_token) == 0

        run_json("revoke", backup, 2, "--output", tmp_path / "order")
        run_json("submit", path, tmp_path / "order")
        run_json("reinstate", path, third_id)

        assert enroll_token(owner, third) == 3
        replies = [fetch_participant(owner, index) for index in (1, 2)]
        assert [(f"id_{item.invite_id.hex()}", item.is_revoked) for item in replies] == [
            (second_id, False),
            (first_id, True),
        ]
        assert "participant 1 is not convicted" in run_failing("pardon", path, second_id)
    typo = first_id[:-1] + ("0" if first_id[-1] != "0" else "1")
    assert "is mistyped" in run_failing("revoke", path, typo)


def test_inclusion_proof_names_only_the_key_that_the_ledger_enrolled(tmp_path):
    create_small_run(path := tmp_path / "run", last_round=1, replica_count=1)
    with start_cluster(path) as cluster:
        (_, token), (_, other_token), owner = issue_invite(path), issue_invite(path), Owner(path)
        report = run_json("join", token, "--state-directory", tmp_path / "host")
        assert (report["participant_index"], report["credited_rounds"]) == (0, 1)
        options = ("--owner-key", owner.key.public_key.hex(), "--round", 1, "--participant", 0)
        run_json(
            "proof", cluster["node_urls"]["replica-0"], *options, "--output", tmp_path / "proof"
        )
    evidence = read_proof_file(tmp_path / "proof")
    assert verify_evidence(evidence, owner.key.public_key).kind == "inclusion"

    key, proof = derive_key("other"), evidence.inclusion.proof
    forged = replace(
        evidence.inclusion,
        enrollment=build_token_enrollment(owner, other_token, key),
        proof=replace(proof, header=key.sign(owner.run.run_id, proof.header.body)),
    )
    for item in (forged, replace(evidence, inclusion=forged)):
        with pytest.raises(VerificationError, match=r"the ledger (did not )?enroll"):
            verify_evidence(item, owner.key.public_key)
