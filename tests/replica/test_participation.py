"""Enrollments, orders, passes, challenges and the duties poll."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api import browsing, participation
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import POLL_DUTIES, SUBMIT_CHALLENGE, SUBMIT_PASSES
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.orders import Pause, Resume
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from tests.replica.cluster import AUDITOR, HOSTS, ReplicaCluster
from tests.simulation.loop import wait_until
from tests.support.runs import derive_key


def build_challenge_request(cluster, header, challenger_index=AUDITOR):
    challenge = Challenge(challenger_index, header, SlotResult(bytes(32), bytes(32)))
    return participation.ChallengeRequest(cluster.keyed_run.sign_as(challenger_index, challenge))


async def park_poll(cluster, replica_name, index):
    duties = await cluster.call_node(replica_name, POLL_DUTIES, cluster.build_poll(index))
    request = cluster.build_poll(index, duties.version, wait_ms=30_000)
    return asyncio.create_task(cluster.call_node(replica_name, POLL_DUTIES, request))


def test_requests_repeated_at_every_replica_are_logged_once():
    cluster = ReplicaCluster(window_ms=60_000)

    async def run_scenario():
        header = cluster.build_header(0)
        await cluster.commit_round()
        await wait_until(lambda: cluster.state.rounds[1].audits.is_sample_drawn)
        commands = cluster.record_commands()
        enrollment = participation.EnrollRequest(cluster.keyed_run.build_enrollment(9))
        for endpoint, request in 2 * (
            (participation.ENROLL, enrollment),
            (participation.SUBMIT_ORDER, cluster.build_order_request(1, Pause())),
            (SUBMIT_CHALLENGE, build_challenge_request(cluster, header)),
        ):
            names = 3 * cluster.replica_names
            await asyncio.gather(*(cluster.call_node(name, endpoint, request) for name in names))
        assert list(map(type, commands)) == [
            entries.Enroll,
            entries.ApplyOrder,
            entries.OpenDispute,
        ]

    cluster.run_scenario(run_scenario)


def test_refused_requests_log_nothing():
    cluster = ReplicaCluster()

    async def run_scenario():
        header, call = cluster.build_header(0), cluster.session.call_replica
        await cluster.commit_round()
        await call(participation.SUBMIT_ORDER, cluster.build_order_request(5, Resume()))
        (task,) = await cluster.wait_for_audits()
        commands = cluster.record_commands()
        invite = cluster.keyed_run.sign_invite(0)
        second_key = build_enrollment(cluster.run, invite, derive_key("invite", 0), derive_key("x"))
        unsigned_order = replace(cluster.build_order_request(6, Pause()).order, signature=bytes(64))
        wrong_trace = cluster.build_pass(task, step_digests=(bytes(32),))
        wrong_knowledge = replace(wrong_trace, step_digests=cluster.build_pass(task).step_digests)
        poll = cluster.build_poll(AUDITOR)
        unsigned_poll = replace(poll, presence=replace(poll.presence, signature=bytes(64)))
        for endpoint, request, message in (
            (participation.ENROLL, participation.EnrollRequest(second_key), "already redeemed"),
            (participation.SUBMIT_ORDER, participation.OrderRequest(unsigned_order), "signature"),
            (participation.SUBMIT_ORDER, cluster.build_order_request(4, Pause()), "order 5"),
            (SUBMIT_PASSES, participation.PassesRequest((wrong_trace,)), "trace commitment"),
            (SUBMIT_PASSES, participation.PassesRequest((wrong_knowledge,)), "knowledge_digest"),
            (
                SUBMIT_CHALLENGE,
                build_challenge_request(cluster, header, 1),
                "not an active auditor",
            ),
            (SUBMIT_CHALLENGE, build_challenge_request(cluster, header, 9), "not enrolled"),
            (POLL_DUTIES, cluster.build_poll(9), "not enrolled"),
            (POLL_DUTIES, unsigned_poll, "signature"),
        ):
            with pytest.raises(InvalidRequestError, match=message):
                await call(endpoint, request)
        with pytest.raises(NotFoundError, match="not hold"):
            await call(SUBMIT_CHALLENGE, build_challenge_request(cluster, cluster.build_header(0)))
        assert commands == []

    cluster.run_scenario(run_scenario)


def test_stale_replica_does_not_call_a_new_participant_invalid():
    cluster = ReplicaCluster()

    async def run_scenario():
        stale_name = cluster.list_follower_names()[0]
        request = replace(cluster.build_poll(9), min_log_index=0)
        cluster.isolate_nodes([stale_name])
        enrollment = participation.EnrollRequest(cluster.keyed_run.build_enrollment(9))
        await cluster.call_node(cluster.get_leader_name(), participation.ENROLL, enrollment)
        assert cluster.nodes[stale_name].is_ready()
        with pytest.raises(UnavailableError):
            await cluster.call_node(stale_name, POLL_DUTIES, request)

    cluster.run_scenario(run_scenario)


def test_challenge_of_a_final_round_gets_its_facts_from_the_history():
    cluster = ReplicaCluster()

    async def run_scenario():
        call = cluster.session.call_replica
        await cluster.finalize_rounds(1)
        unaccepted_header = cluster.build_header(0, "other")
        await cluster.commit_round()
        (task,) = await cluster.wait_for_audits()
        await cluster.pass_audits()
        await wait_until(lambda: cluster.state.final_round == 2)
        with pytest.raises(NotFoundError, match="round 2 does not hold"):
            await call(SUBMIT_CHALLENGE, build_challenge_request(cluster, unaccepted_header))
        await call(SUBMIT_CHALLENGE, build_challenge_request(cluster, task.header))
        (dispute,) = cluster.state.disputes
        assert dispute.is_final
        assert (dispute.stripe_weights, dispute.auditor_indexes) == (
            task.stripe_weights,
            (AUDITOR,),
        )
        (summary,) = (await call(browsing.LIST_DISPUTES, Read())).disputes
        assert (summary.header, summary.challenger_index) == (task.header.body, AUDITOR)

    cluster.run_scenario(run_scenario)


def test_challenge_of_a_header_that_the_lineage_lacks_can_succeed_later():
    cluster = ReplicaCluster(round_ms=20_000)

    async def run_scenario():
        header = cluster.build_header(0)
        request = build_challenge_request(cluster, header)
        with pytest.raises(NotFoundError):
            await cluster.session.call_replica(SUBMIT_CHALLENGE, request)
        await cluster.upload_headers([header])
        await wait_until(lambda: cluster.state.find_contribution(header.body))
        await cluster.session.call_replica(SUBMIT_CHALLENGE, request)
        await wait_until(lambda: cluster.state.disputes)

    cluster.run_scenario(run_scenario)


def test_second_challenge_of_choice_is_told_to_retry():
    cluster = ReplicaCluster(round_ms=20_000)

    async def run_scenario():
        name, headers = cluster.list_follower_names()[0], list(map(cluster.build_header, (0, 1)))
        await cluster.upload_headers(headers)
        await asyncio.sleep(1)
        first, second = (build_challenge_request(cluster, header) for header in headers)
        await cluster.call_node(name, SUBMIT_CHALLENGE, first)
        with pytest.raises(UnavailableError, match="unassigned challenge open"):
            await cluster.call_node(name, SUBMIT_CHALLENGE, second)

    cluster.run_scenario(run_scenario)


def test_poll_wakes_only_those_with_something_new():
    cluster = ReplicaCluster(round_ms=20_000)

    async def run_scenario():
        name, header = cluster.list_follower_names()[0], cluster.build_header(1)
        polls = {index: await park_poll(cluster, name, index) for index in (*HOSTS, AUDITOR)}
        await cluster.upload_headers([header])
        await asyncio.sleep(1)
        assert not any(poll.done() for poll in polls.values())

        await cluster.call_node(name, SUBMIT_CHALLENGE, build_challenge_request(cluster, header))
        await asyncio.sleep(0.1)
        assert [index for index, poll in polls.items() if poll.done()] == [1, AUDITOR]
        assert [task.header for task in polls[1].result().disputes] == [header]

        await cluster.commit_round()
        duties = await asyncio.wait_for(polls[0], 0.1)
        assert (duties.assignment.round_number, duties.open_slots) == (2, (0,))

    cluster.run_scenario(run_scenario)


def test_parked_auditor_stays_live_across_a_failover():
    cluster = ReplicaCluster(round_ms=20_000)

    async def run_scenario():
        poll = await park_poll(cluster, cluster.list_follower_names()[0], AUDITOR)
        await asyncio.sleep(5)
        cluster.kill_process(cluster.get_leader_name())
        await cluster.commit_round()
        await poll
        await wait_until(
            lambda: (
                [item.assignees for item in cluster.state.audits.pending.values()] == [[AUDITOR]]
            )
        )

    cluster.run_scenario(run_scenario)


def test_polls_and_status_say_why_the_run_waits():
    cluster = ReplicaCluster(backlog_bound=1, last_round=2)

    async def run_scenario():
        name = cluster.list_follower_names()[0]
        poll = await park_poll(cluster, name, 0)
        await cluster.commit_round()
        assert "backlog bound" in (await asyncio.wait_for(poll, 1)).waiting_for
        assert (await cluster.fetch_status(name)).waiting_for.code == "backlog_bound"

        poll = await park_poll(cluster, name, 0)
        for aggregator in cluster.aggregators[1:]:
            aggregator.has_disk_space = aggregator.holds_bytes = False
        await asyncio.sleep(0.5)
        await cluster.pass_audits()
        assert "disk space" in (await asyncio.wait_for(poll, 1)).waiting_for
        await asyncio.sleep(0.5)
        status = await cluster.fetch_status(name)
        assert status.waiting_for.code == "disk_space"
        assert status.finality_waiting_for.code == "storage"
        node_states = [node.state for node in status.nodes]
        assert node_states == [*["active"] * 4, "disk_full", "disk_full", "unreachable"]

        for aggregator in cluster.aggregators:
            aggregator.has_disk_space = aggregator.holds_bytes = True
        await cluster.commit_round()
        poll = await park_poll(cluster, name, 0)
        await cluster.pass_audits()
        duties = await asyncio.wait_for(poll, 1)
        assert (duties.is_run_complete, duties.credited_round_count) == (True, 2)

    cluster.run_scenario(run_scenario)


def test_polls_say_why_a_sealed_round_is_not_committed():
    cluster = ReplicaCluster()

    async def run_scenario():
        def isolate_aggregators(outcome):
            if isinstance(outcome.command, entries.Seal):
                cluster.isolate_nodes(["aggregator-1", "aggregator-2"])

        for aggregator in cluster.aggregators:
            aggregator.follower.entry_listeners.append(isolate_aggregators)
        await wait_until(lambda: cluster.state.open_round)
        await cluster.upload_headers(map(cluster.build_header, HOSTS))
        await asyncio.sleep(30)
        assert cluster.state.current_round.is_sealed
        duties = await cluster.call_node("replica-0", POLL_DUTIES, cluster.build_poll(0))
        assert "waiting for aggregator-1, aggregator-2" in duties.waiting_for

    cluster.run_scenario(run_scenario)
