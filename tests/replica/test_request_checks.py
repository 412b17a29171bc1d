"""Requests that the transition would apply, and that replicas keep out of the log."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.state import RejectedCommandError
from roundledger.network.certificates import build_peer_certificate
from roundledger.protocol import entries, orders
from roundledger.protocol.api import participation
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.replica.leader.pending_headers import PendingHeaders
from roundledger.server.replica.request_checks import check_request
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster
from tests.ledger.test_orders import build_order
from tests.replica.cluster import simulate
from tests.simulation.loop import wait_until

CERTIFICATE = build_peer_certificate("referee-1", bytes(32)).decode()
ADD_REFEREE = orders.AddReferee(1, "http://127.0.0.1:9000", "127.0.0.1:9001", CERTIFICATE)


async def submit_order(cluster, action):
    request = cluster.build_order_request(cluster.state.log_index, action)
    await cluster.session.call_replica(participation.SUBMIT_ORDER, request)


async def expect_refusal(cluster, action, text):
    commands = cluster.record_commands()
    with pytest.raises(InvalidRequestError, match=text):
        await submit_order(cluster, action)
    assert not any(isinstance(command, entries.ApplyOrder) for command in commands)


@simulate()
async def test_malformed_referee_order_is_refused(cluster):
    for field, value, text in [
        ("peer_address", "127.0.0.1:65537", "malformed"),
        ("url", "http://127.0.0.1:65536", "malformed"),
        ("url", "http://example.org:80", "must use https"),
        ("certificate_pem", "", "malformed"),
        ("certificate_pem", f"\xe9\n{CERTIFICATE}", "malformed"),
        ("referee_index", 2, "is for referee-1, not for referee-2"),
    ]:
        await expect_refusal(cluster, replace(ADD_REFEREE, **{field: value}), text)
    await submit_order(cluster, ADD_REFEREE)


@simulate()
async def test_last_referee_stays_and_a_removed_one_never_returns(cluster):
    await expect_refusal(cluster, orders.RemoveReferee(0), "referee-0 is the only referee")
    await submit_order(cluster, ADD_REFEREE)
    await submit_order(cluster, orders.RemoveReferee(1))
    await expect_refusal(cluster, ADD_REFEREE, "removed for good")
    await expect_refusal(cluster, orders.RemoveReferee(0), "referee-0 is the only referee")


@simulate()
async def test_concurrent_removals_leave_one_referee(cluster):
    await submit_order(cluster, ADD_REFEREE)
    requests = (cluster.build_order_request(100 + i, orders.RemoveReferee(i)) for i in (0, 1))
    leader_name = cluster.get_leader_name()
    calls = (cluster.call_node(leader_name, participation.SUBMIT_ORDER, i) for i in requests)
    await asyncio.gather(*calls, return_exceptions=True)
    assert len(cluster.state.orders) == 2


def test_stored_malformed_addition_is_no_referee():
    script = AuditScript(1, 0)
    script.apply_order(replace(ADD_REFEREE, url=""))
    removal = entries.ApplyOrder(build_order(2, orders.RemoveReferee(0)))
    with pytest.raises(RejectedCommandError, match="only referee"):
        check_request(script.state, removal, ["replica-0", "referee-0"])


@simulate()
async def test_replaced_replica_key_never_returns(cluster):
    keys = (cluster.state.nodes.replica_keys[0], b"\1" * 32, b"\2" * 32)
    for key in keys[1:]:
        await submit_order(cluster, orders.ReplaceReplicaKey(0, key))
    for replica_index, key in enumerate(keys[:2]):
        await expect_refusal(cluster, orders.ReplaceReplicaKey(replica_index, key), "for good")
    with pytest.raises(InvalidRequestError, match="has been undone for good"):
        request = participation.OrderRequest(cluster.state.orders[0])
        await cluster.session.call_replica(participation.SUBMIT_ORDER, request)


@simulate()
async def test_equivocation_that_convicts_nobody_is_not_logged(cluster):
    await cluster.convict_participant(0)
    commands = cluster.record_commands()
    await cluster.convict_participant(0)
    assert not any(isinstance(command, entries.RecordEquivocation) for command in commands)


def test_replayed_challenge_does_not_convict_a_pardoned_key():
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1, window_ms=60_000)
    keyed_run, session = cluster.keyed_run, cluster.create_session("reader")

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        enrollment = keyed_run.build_enrollment(7, is_host=False, is_auditor=True)
        await session.call_replica(participation.ENROLL, participation.EnrollRequest(enrollment))
        state = await cluster.wait_for_state(lambda state: state.head_round)
        header = state.rounds[1].contributions[0].signed_header
        challenge = keyed_run.sign_as(7, Challenge(7, header, SlotResult(bytes(32), bytes(32))))
        request = participation.ChallengeRequest(challenge)
        await session.call_replica(participation.SUBMIT_CHALLENGE, request)
        await wait_until(lambda: state.convictions)
        order = keyed_run.owner_key.sign(state.run_id, orders.Order(1, orders.Pardon((7,))))
        await session.call_replica(participation.SUBMIT_ORDER, participation.OrderRequest(order))
        with pytest.raises(InvalidRequestError, match="before the pardon of participant 7"):
            await session.call_replica(participation.SUBMIT_CHALLENGE, request)
        await asyncio.sleep(1)
        assert cluster.nodes["replica-0"].collect_metrics()["roundledger_convictions_total"] == 1

    cluster.loop.run(run_scenario())


def test_challenge_of_a_varying_final_slot_is_not_logged_again():
    script = AuditScript(1, 2)
    script.run_rounds()
    header = script.get_header(1, 0)
    script.settle_rounds()
    script.apply(command := script.build_challenge(1000, header, "b", entries.FinalSlot((), ())))
    script.apply(entries.RecordVariation(header))
    with pytest.raises(RejectedCommandError, match="result varies"):
        check_request(script.state, command, ())


def test_pardoned_equivocation_does_not_hide_a_new_one_from_the_leader():
    script = AuditScript(2, 1)
    script.open_round()
    old_headers = [script.build_header(0, variant) for variant in "ab"]
    script.convict_participant(0)
    script.apply_order(orders.Pardon((0,)))
    script.accept_hosts([1])
    script.close_round()
    script.open_round()
    new_headers = [script.build_header(0, variant) for variant in "ab"]
    pending = PendingHeaders(script.state)
    for header in (*new_headers, *old_headers):
        pending.add_durable_stripe(header, 0)
    assert pending.take_equivocations() == [EquivocationProof(*new_headers)]


def test_replayed_fake_of_a_pardoned_substitute_neither_fills_nor_blocks_its_slot():
    script = AuditScript(3, 1)
    script.run_rounds(fakes=[0])
    script.run_rounds()
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    appointment = entries.Appointment(host_index=1, substitute_index=2)
    appoint = entries.AppointSubstitutes(script.open_round().open_index, (appointment,))
    fake, correct = (script.build_header(1, variant, 2) for variant in ("fake", "honest"))
    script.apply(appoint)
    script.apply(entries.Accept((fake,)))
    script.reexecute_header(fake)
    for item in list_struck_checks(script.state):
        script.reexecute_header(item.header)
    script.apply_order(orders.Pardon((2,)))
    script.apply(appoint)
    assert judge_header(script.state, fake.body) is Admission.ADMISSIBLE
    pending = PendingHeaders(script.state)
    for header in (fake, correct):
        pending.add_durable_stripe(header, 0)
    assert pending.take_admissible() == (correct,)
