"""Tokens, the learning rate and rankings follow from the rounds, also across amendments."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import astuple

from roundledger.harness.behaviors import Equivocate
from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.rankings import LIST_RANKINGS
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.orders import AmendSchedule, AmendTraining, Order
from roundledger.protocol.schedule import Schedule
from tests.client.scenarios import (
    ROUND_MS,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)

# Of the small decoder, whose contributions have 2 steps at first.
STEP_TOKENS, CHEATER, LAST_ROUND = 16, 2, 7


def test_status_and_rankings_count_the_steps_of_each_round():
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        replica_count=1,
        policy_type=PolicyV2,
        audit=AuditPolicy(sample_ppm=MILLION),
        last_round=LAST_ROUND,
    )
    actions = (
        AmendTraining(TrainingChange(local_steps=3)),
        AmendSchedule(Schedule(warmup_steps=100)),
    )

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            behaviors = [Equivocate("committed", first_round=4)] * (index == CHEATER)
            cluster.start_participant(index, behaviors=behaviors)
        session = cluster.create_session("owner")
        await cluster.wait_for_state(lambda state: state.final_round)
        early = await session.call_replica(LIST_RANKINGS, PageRead())
        assert CHEATER in [item.participant_index for item in early.rankings]
        for number, action in enumerate(actions, 1):
            order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
            await session.call_replica(SUBMIT_ORDER, OrderRequest(order))
        await cluster.wait_for_state(lambda state: state.head_round == LAST_ROUND)
        speed = (await session.call_replica(GET_STATUS, Read())).training.tokens_per_second
        assert speed == pytest.approx(2 * 3 * STEP_TOKENS / (ROUND_MS / 1000), rel=0.1)
        await wait_for_completion(cluster)
        pages = [PageRead(), PageRead(offset=1, max_count=2)]
        replies = [await session.call_replica(LIST_RANKINGS, page) for page in pages]
        return (await session.call_replica(GET_STATUS, Read())).training, *replies

    training, whole, page = cluster.loop.run(run_scenario())
    (amendment,), executed, audited = (
        cluster.observer.state.training_amendments,
        Counter(),
        Counter(),
    )
    for number, final_round in enumerate(cluster.observer.final_rounds, 1):
        steps = 3 if number >= amendment.first_round else 2
        for item in final_round.contributions:
            executed[item.executor_index] += steps
            audited.update(dict.fromkeys(item.auditor_indexes, steps))
    assert training.final_token_count == STEP_TOKENS * executed.total()
    assert (training.step_count, training.tokens_per_second) == (LAST_ROUND, None)
    rate_shift = cluster.run.manifest.recipe.optimizer.rate_shift
    assert training.learning_rate == pytest.approx((LAST_ROUND + 1) / 100 / 2**rate_shift)
    totals = executed + audited
    del totals[CHEATER]
    expected = sorted(
        (
            1 + sum(other > total for other in totals.values()),
            index,
            executed[index],
            audited[index],
        )
        for index, total in totals.items()
    )
    assert [astuple(item)[:4] for item in whole.rankings] == expected and audited
    assert (page.total_count, page.rankings) == (len(expected), whole.rankings[1:3])


def test_status_has_no_throughput_while_new_rounds_wait_for_audits():
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        replica_count=1,
        policy_type=PolicyV2,
        audit=AuditPolicy(sample_ppm=MILLION),
        backlog_bound=2,
    )

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.final_round)
        cluster.kill_process("referee-0")
        await asyncio.sleep(10 * ROUND_MS / 1000)
        return await cluster.create_session("reader").call_replica(GET_STATUS, Read())

    status = cluster.loop.run(run_scenario())
    assert status.head_round > status.final_round
    assert (status.waiting_for.code, status.training.tokens_per_second) == ("backlog_bound", None)
