"""A statement from a history with other exclusions counts against nobody."""

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import participation
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import verify_signature
from tests.ledger.script import POLICY, build_cached_run
from tests.replica.cluster import AUDITOR, simulate
from tests.simulation.loop import wait_until

LOST_DIGEST = bytes([1]) * 32


def sign_in_lost_history(keyed_run, index, statement):
    return keyed_run.get_participant_key(index).sign(keyed_run.run.run_id, statement, LOST_DIGEST)


@simulate()
async def test_pass_of_a_lost_history_does_not_count_for_the_same_header(cluster):
    await cluster.commit_round()
    presented = cluster.build_pass((await cluster.wait_for_audits())[0])
    lost_pass = sign_in_lost_history(cluster.keyed_run, AUDITOR, presented.audit_pass.body)
    request = participation.PassesRequest((replace(presented, audit_pass=lost_pass),))
    with pytest.raises(InvalidRequestError, match="other exclusions"):
        await cluster.session.call_replica(participation.SUBMIT_PASSES, request)


@simulate()
async def test_challenge_of_a_lost_history_opens_no_dispute(cluster):
    header = cluster.build_header(0).body
    lost_header = sign_in_lost_history(cluster.keyed_run, 0, header)
    challenge = Challenge(AUDITOR, lost_header, SlotResult(bytes(32), bytes(32)))
    request = participation.ChallengeRequest(cluster.keyed_run.sign_as(AUDITOR, challenge))

    async def expect_refusal():
        with pytest.raises(InvalidRequestError, match="other exclusions"):
            await cluster.session.call_replica(participation.SUBMIT_CHALLENGE, request)

    await cluster.commit_round()
    await expect_refusal()
    await cluster.pass_audits()
    await wait_until(lambda: cluster.state.final_round)
    await expect_refusal()


@simulate()
async def test_headers_conflict_only_under_equal_exclusions(cluster):
    first, second = (cluster.build_header(0, variant) for variant in "ab")
    lost = [sign_in_lost_history(cluster.keyed_run, 0, item.body) for item in (first, second)]
    assert EquivocationProof(*lost).is_conflicting
    assert not EquivocationProof(lost[0], second).is_conflicting
    key = cluster.keyed_run.get_participant_key(0).public_key
    verify_signature(cluster.run.run_id, lost[0], key)
    for suffix in (b"", bytes(32)):
        edited = replace(lost[0], signature=lost[0].signature[:64] + suffix)
        with pytest.raises(VerificationError):
            verify_signature(cluster.run.run_id, edited, key)


def test_no_other_statement_names_exclusions():
    keyed_run = build_cached_run(POLICY)
    signed = sign_in_lost_history(keyed_run, 0, participation.Presence(0, 0, False))
    with pytest.raises(VerificationError, match="exceeds 64 bytes"):
        verify_signature(keyed_run.run.run_id, signed, keyed_run.get_participant_key(0).public_key)
