"""What a replica or follower refuses while it is behind, cut off or no longer the leader."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import force_setattr, replace

from roundledger.ledger.state import ChallengeLimitError
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries
from roundledger.protocol.api import attestations, nodes, participation, reads
from roundledger.protocol.api.common import Empty
from roundledger.protocol.certificates import NONCE_BYTES
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    Position,
    UnavailableError,
)
from roundledger.server.replica import peer_api, request_checks
from roundledger.server.replica.api import cosigning, ledger_notices
from roundledger.server.replica.api.pass_batches import Stage
from roundledger.server.replica.leader import driver
from roundledger.server.replica.peer_api import PassBatch
from tests.replica.cluster import simulate
from tests.replica.test_participation import build_challenge_request
from tests.simulation.loop import wait_until

NONCE = bytes(NONCE_BYTES)
SCREENS = entries.RecordScreens(1, ())


async def call_as_replica(cluster, name, endpoint, request):
    return await cluster.network.create_transport(name).call(
        name, endpoint, request, timeout_ms=20_000
    )


def cut_off_replica(cluster, name):
    cluster.network.partition([name], set(cluster.replica_names) - {name})


@simulate()
async def test_nothing_is_signed_or_served_from_below_min_log_index(cluster):
    await cluster.finalize_rounds(1)
    await cluster.convict_participant(0)
    for endpoint, request in [
        (reads.GET_CERTIFICATE, reads.CertificateRead(1)),
        (reads.GET_INCLUSION_PROOF, reads.InclusionRead(1, 1)),
        (attestations.GET_ATTESTATION, attestations.AttestationRead(1, NONCE)),
        (attestations.GET_CONVICTION, reads.ParticipantRead(0)),
        (attestations.GET_CREDIT, reads.ParticipantRead(1)),
        (attestations.GET_LEDGER_NOTICE, attestations.LedgerNoticeRead(NONCE)),
        (ledger_notices.COSIGN_LEDGER_NOTICE, attestations.LedgerNoticeRead(NONCE)),
        (peer_api.COSIGN_ROUND, reads.RoundRead(1)),
        (cosigning.COSIGN_ATTESTATION, attestations.AttestationRead(1, NONCE)),
        (cosigning.COSIGN_CONVICTION, reads.ParticipantRead(0)),
        (cosigning.COSIGN_CREDIT, reads.ParticipantRead(1)),
        (participation.SUBMIT_PASSES, participation.PassesRequest(())),
    ]:
        name = cluster.get_leader_name()
        await call_as_replica(cluster, name, endpoint, request)
        with pytest.raises(UnavailableError, match="is behind"):
            await call_as_replica(cluster, name, endpoint, replace(request, min_log_index=10**6))


@simulate()
async def test_statements_about_what_has_not_happened_are_not_found(cluster):
    for endpoint, request in [
        (reads.GET_CERTIFICATE, reads.CertificateRead(None)),
        (peer_api.COSIGN_ROUND, reads.RoundRead(1)),
        (attestations.GET_CONVICTION, reads.ParticipantRead(0)),
    ]:
        with pytest.raises(NotFoundError):
            await call_as_replica(cluster, "replica-0", endpoint, request)
    await cluster.convict_participant(0)
    await cluster.finalize_rounds(1)
    with pytest.raises(NotFoundError):
        await cluster.session.call_replica(reads.GET_INCLUSION_PROOF, reads.InclusionRead(1, 0))


@simulate()
async def test_replica_that_was_just_cut_off_gives_no_answer_that_needs_freshness(cluster):
    name = cluster.list_follower_names()[0]
    await asyncio.sleep(0.1)
    cut_off_replica(cluster, name)
    next_index, term = cluster.state.log_index + 1, cluster.nodes[name].log.term
    calls = [
        call_as_replica(cluster, name, *call)
        for call in [
            (nodes.GET_COMMIT_POSITION, Empty()),
            (
                participation.ENROLL,
                participation.EnrollRequest(cluster.keyed_run.build_enrollment(0)),
            ),
            (attestations.GET_CONVICTION, reads.ParticipantRead(0)),
            (attestations.GET_ATTESTATION, attestations.AttestationRead(1, NONCE)),
            (reads.READ_ENTRIES, reads.EntriesRead(next_index, wait_ms=10_000)),
            (nodes.FOLLOW_LEDGER, nodes.FollowRequest("referee-0", next_index, term, 2_000)),
        ]
    ]
    async with asyncio.timeout(6):
        results = await asyncio.gather(*calls, return_exceptions=True)
    assert list(map(type, results)) == [UnavailableError] * len(calls)


@simulate()
async def test_certificate_needs_valid_signatures_of_a_majority(cluster):
    async def sign_wrongly(_):
        return peer_api.CosignReply(bytes(64))

    await cluster.finalize_rounds(2)
    cluster.nodes["replica-0"].service.bind(peer_api.COSIGN_ROUND, sign_wrongly)
    reply = await cluster.call_node("replica-0", reads.GET_CERTIFICATE, reads.CertificateRead(1))
    assert [item.replica_index for item in reply.certificate.cosignatures] == [1, 2]
    cluster.nodes["replica-1"].service.bind(peer_api.COSIGN_ROUND, sign_wrongly)
    with pytest.raises(UnavailableError, match="no majority signed"):
        await cluster.call_node("replica-0", reads.GET_CERTIFICATE, reads.CertificateRead(2))


@simulate()
async def test_deposed_leader_does_not_confirm_a_proposal_by_its_successors_entry(cluster):
    name, request = cluster.get_leader_name(), nodes.ProposeRequest(SCREENS)
    successor = cluster.nodes[successor_name := cluster.list_follower_names()[0]]
    with pytest.raises(UnavailableError, match="not a leader"):
        await call_as_replica(cluster, successor_name, peer_api.LEADER_PROPOSE, request)
    cut_off_replica(cluster, name)
    proposal = asyncio.create_task(call_as_replica(cluster, name, peer_api.LEADER_PROPOSE, request))
    await asyncio.sleep(0.02)
    cluster.processes[successor_name].call(successor.log.take_over, successor.log.term)
    await wait_until(successor.log.is_ready_leader)
    cluster.network.heal()
    with pytest.raises(UnavailableError, match="could not commit"):
        await asyncio.wait_for(proposal, 1)


@simulate()
async def test_unsigned_or_changed_requests_log_nothing(cluster):
    await cluster.commit_round()
    presented = cluster.build_pass((await cluster.wait_for_audits())[0])
    unsigned = replace(presented, audit_pass=replace(presented.audit_pass, signature=bytes(64)))
    enrollment = cluster.keyed_run.build_enrollment(9)
    enrollment = replace(enrollment, invite=replace(enrollment.invite, signature=bytes(64)))
    commands, leader = cluster.record_commands(), cluster.nodes[cluster.get_leader_name()]
    for endpoint, request in [
        (participation.ENROLL, participation.EnrollRequest(enrollment)),
        (participation.SUBMIT_PASSES, participation.PassesRequest((unsigned,))),
    ]:
        with pytest.raises(InvalidRequestError, match="signature"):
            await cluster.call_node("replica-0", endpoint, request)
    # These two changed after the checks at their arrival.
    force_setattr(batch := PassBatch((presented.audit_pass,)), "passes", (unsigned.audit_pass,))
    with pytest.raises(UnavailableError, match="PassBatch fails its checksum"):
        await leader._merger.record_passes(batch, Stage.FROM_CLIENT)
    force_setattr(request := nodes.ProposeRequest(entries.Tick()), "command", SCREENS)
    with pytest.raises(UnavailableError, match="fails its checksum"):
        await leader._leader.propose(request)
    assert not {entries.Enroll, entries.RecordPasses, entries.RecordScreens} & set(
        map(type, commands)
    )


@simulate()
async def test_request_succeeds_only_once_this_replica_has_applied_it(cluster):
    async def reject_proposal(_):
        return nodes.ProposeReply(leader.state.position, "rejected")

    leader, name = cluster.nodes[cluster.get_leader_name()], cluster.list_follower_names()[0]
    request = participation.EnrollRequest(cluster.keyed_run.build_enrollment(9))
    leader.service.bind(peer_api.LEADER_PROPOSE, reject_proposal)
    with pytest.raises(UnavailableError, match="the ledger changed"):
        await cluster.call_node(name, participation.ENROLL, request)
    reply = nodes.ProposeReply(Position(0, 10**6), None)
    leader.service.bind(peer_api.LEADER_PROPOSE, AsyncMock(return_value=reply))
    with pytest.raises(UnavailableError, match="is behind"):
        await cluster.call_node(name, participation.ENROLL, request)


@simulate()
async def test_pass_without_an_audit_is_dropped_only_if_signed_and_behind_a_barrier(cluster):
    await cluster.commit_round()
    presented = cluster.build_pass((await cluster.wait_for_audits())[0])
    unsigned = replace(presented, audit_pass=replace(presented.audit_pass, signature=bytes(64)))
    name, endpoint = cluster.list_follower_names()[0], participation.SUBMIT_PASSES
    for _ in range(2):
        await cluster.call_node(name, endpoint, participation.PassesRequest((presented,)))
    with pytest.raises(InvalidRequestError, match="signature"):
        await cluster.call_node(name, endpoint, participation.PassesRequest((unsigned,)))
    cut_off_replica(cluster, name)
    with pytest.raises(UnavailableError):
        await cluster.call_node(name, endpoint, participation.PassesRequest((presented,)))


@simulate()
async def test_challenge_of_a_convicted_executor_is_settled_unless_its_round_is_final(cluster):
    final_header = cluster.build_header(0)
    await cluster.finalize_rounds(1)
    open_header = cluster.build_header(0)
    await cluster.convict_participant(0)
    for header in open_header, final_header:
        request = build_challenge_request(cluster, header)
        await cluster.session.call_replica(participation.SUBMIT_CHALLENGE, request)
    assert [dispute.header for dispute in cluster.state.disputes] == [final_header.body]
    request = build_challenge_request(cluster, final_header, challenger_index=1)
    with pytest.raises(InvalidRequestError, match="not an active auditor"):
        await cluster.session.call_replica(participation.SUBMIT_CHALLENGE, request)
    absent_header = cluster.build_header(1, slot=replace(final_header.body.slot, host_index=7))
    request = build_challenge_request(cluster, absent_header)
    with pytest.raises(NotFoundError):
        await cluster.session.call_replica(participation.SUBMIT_CHALLENGE, request)


@simulate()
async def test_leader_checks_an_auditors_challenges_one_at_a_time(cluster):
    def allow_one_dispute(state, *_):
        if state.disputes:
            raise ChallengeLimitError("one is open")

    await cluster.upload_headers(headers := list(map(cluster.build_header, (0, 1))))
    await asyncio.sleep(0.2)
    leader, commands = cluster.nodes[cluster.get_leader_name()]._leader, cluster.record_commands()
    challenges = [build_challenge_request(cluster, header).challenge for header in headers]
    requests = [nodes.ProposeRequest(entries.OpenDispute(item, None)) for item in challenges]
    with patch.multiple(
        request_checks, check_assigned_limit=allow_one_dispute, check_challenge=Mock()
    ):
        await asyncio.gather(*map(leader.propose, requests))
    assert list(map(type, commands)).count(entries.OpenDispute) == 1


@simulate()
async def test_follower_without_entries_is_stale_and_passes_no_barrier(cluster):
    async def refuse_poll(_):
        raise UnavailableError("no entries")

    follower = cluster.aggregators[0].follower
    await follower.wait_for_index(follower.state.log_index, timeout_ms=0)
    for node in cluster.nodes.values():
        node.service.bind(nodes.FOLLOW_LEDGER, refuse_poll)
    await asyncio.sleep(0.2)
    await cluster.enroll_participant(9)
    with pytest.raises(UnavailableError, match="is behind"):
        await follower.synchronize()
    with pytest.raises(UnavailableError, match="is behind"):
        await follower.propose(SCREENS)
    assert not follower.is_current


@simulate()
async def test_replica_serves_only_what_it_has_applied_and_only_while_it_is_available(cluster):
    node = cluster.nodes[name := cluster.list_follower_names()[0]]
    with patch.object(node.log, "read_entries", AsyncMock(return_value=[b""] * 3)):
        request = reads.EntriesRead(node.state.log_index)
        assert len((await node.service.dispatch(reads.READ_ENTRIES, request)).entries) == 1
    request = nodes.FollowRequest("referee-0", None, 0, 0)
    with patch.object(node.log, "is_available", bool), pytest.raises(UnavailableError):
        await call_as_replica(cluster, name, nodes.FOLLOW_LEDGER, request)


@simulate()
async def test_certificate_is_not_newer_than_the_position_of_its_reply(cluster):
    await cluster.finalize_rounds(1)
    await asyncio.sleep(0.1)
    cluster.processes[name := cluster.list_follower_names()[0]].thread_delay_ms = (200, 200)
    request = reads.CertificateRead(1)
    read = asyncio.create_task(cluster.call_node(name, reads.GET_CERTIFICATE, request))
    await asyncio.sleep(0.01)
    await cluster.convict_participant(0)
    with pytest.raises(UnavailableError, match="has just changed"):
        await read


@simulate()
async def test_entry_of_a_later_term_answers_no_proposal(cluster):
    node = cluster.nodes[cluster.get_leader_name()]
    proposal = node._leader._proposals_by_index[node.state.log_index] = driver._Proposal(b"")
    node._leader._proposals_by_command[b""] = proposal
    node._leader._planner.leadership_id -= 1
    node._leader._observe_entry(Outcome(None))
    assert proposal.reply is None


@simulate()
async def test_replica_that_does_not_serve_checks_no_anchor(cluster):
    name = cluster.list_follower_names()[0]
    cut_off_replica(cluster, name)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError):
        await call_as_replica(cluster, name, nodes.CHECK_ANCHOR, nodes.AnchorRequest(None))
