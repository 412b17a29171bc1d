"""A second auditor can copy a winning challenger's result from the ledger."""

from msgspec.structs import replace

from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api import participation
from roundledger.protocol.history import Offence
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_referee import CHALLENGER, SECOND_AUDITOR, Scenario


def test_lying_challenger_is_convicted_although_its_partner_signs_the_same_result():
    async def play_scenario(cluster, auditor):
        partner = await ManualAuditor(cluster, SECOND_AUDITOR).enroll()
        auditor.program = corrupt_operation(auditor.program, 3, 0)
        task = await auditor.open_challenge(1, 0)
        auditor.start_responding(task)
        assert await wait_for_offences(cluster, 1) == {0: Offence.FALSE_OPERATION}
        presence = participation.Presence(SECOND_AUDITOR, 8, False)
        signed_presence, duties = cluster.keyed_run.sign_as(SECOND_AUDITOR, presence), None
        while not (duties and any(item.header == task.header for item in duties.audits)):
            version = duties and duties.version
            request = participation.PollRequest(signed_presence, known_version=version, wait_ms=500)
            duties = await partner.session.call_replica(participation.POLL_DUTIES, request)
        [abandoned] = cluster.observer.state.rounds[1].abandoned.values()
        [challenge] = abandoned.unconfirmed_challenges
        copy = replace(challenge, challenger_index=SECOND_AUDITOR)
        request = participation.ChallengeRequest(cluster.keyed_run.sign_as(SECOND_AUDITOR, copy))
        await partner.session.call_replica(participation.SUBMIT_CHALLENGE, request)
        return await wait_for_offences(cluster, 3)

    offences = Scenario(faulty_step=2, referee_seconds=2).run(play_scenario)
    assert offences[CHALLENGER] is offences[SECOND_AUDITOR] is Offence.FALSE_CHALLENGE
