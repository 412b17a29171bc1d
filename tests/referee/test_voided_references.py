"""The referee's check of itself, after convictions have voided the passes of its references."""

import asyncio

import pytest

from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.referee.conviction_guard import MIN_MASS_CONVICTION_COUNT
from tests.client.scenarios import ROUND_MS
from tests.referee import test_final_fakes
from tests.referee.test_final_fakes import install_wrong_release
from tests.referee.test_repaired_updates import build_request, dispatch_request
from tests.replica.test_due_rechecks import (
    convict_participants,
    create_single_auditor_cluster,
    finalize_fakes,
    log_recheck,
    set_recheck_capacity,
)
from tests.support.convictions import get_convictions

plugin_referee = test_final_fakes.plugin_referee
ROUND_NUMBERS = 1, 2, 3


async def start_referee(cluster):
    cluster.start_node("referee-0")
    await asyncio.sleep(ROUND_MS / 1000)


async def request_repair_of_fake(cluster, round_number):
    with pytest.raises(InvalidRequestError, match="false header"):
        await dispatch_request(cluster, await build_request(cluster, 0, round_number))


@pytest.mark.usefixtures("plugin_referee")
def test_referee_settles_fakes_that_occupy_every_recheck(monkeypatch):
    set_recheck_capacity(monkeypatch, len(ROUND_NUMBERS))
    cluster = create_single_auditor_cluster(host_count=2)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=[2])
        for round_number in ROUND_NUMBERS:
            await log_recheck(cluster, round_number, 0)
        await convict_participants(cluster, cluster.create_session("replica-0"), range(3))
        await start_referee(cluster)
        await asyncio.sleep(20 * ROUND_MS / 1000)
        return await find_disputed_round(cluster.create_session("owner"), 3)

    assert cluster.loop.run(run_scenario()) is None
    assert [item.slot.host_index for item in cluster.observer.state.advisories] == [0, 0, 0]


@pytest.mark.usefixtures("plugin_referee")
def test_waiting_fakes_do_not_take_the_leaders_reserve(monkeypatch):
    set_recheck_capacity(monkeypatch, 6)
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await finalize_fakes(cluster)
        await start_referee(cluster)
        for round_number in ROUND_NUMBERS:
            await request_repair_of_fake(cluster, round_number)
        await asyncio.sleep(5 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert len(cluster.observer.state.audits.rechecks) == 2


@pytest.mark.parametrize("is_referee_wrong", [False, True])
def test_built_in_referee_tests_itself_although_every_round_is_final(is_referee_wrong):
    cluster = create_single_auditor_cluster(host_count=8)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=range(2, 9))
        await start_referee(cluster)
        if is_referee_wrong:
            install_wrong_release(cluster)
        await request_repair_of_fake(cluster, 1)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    expected_count = MIN_MASS_CONVICTION_COUNT - 1 if is_referee_wrong else 2
    assert len(get_convictions(cluster.observer.state)) == expected_count


def test_built_in_referee_finds_an_honest_header_without_a_recheck(monkeypatch):
    monkeypatch.setattr("roundledger.server.referee.conviction_guard.MIN_MASS_CONVICTION_COUNT", 1)
    monkeypatch.setattr("roundledger.client.execution.reference.MAX_SEARCHED_ROUNDS", 0)
    cluster = create_single_auditor_cluster(host_count=2)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=[2])
        await start_referee(cluster)
        await request_repair_of_fake(cluster, 1)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert len(cluster.observer.state.advisories) == 3
