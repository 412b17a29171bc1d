"""A referee whose installation of a plug-in differs on one slot convicts no honest host."""

import pytest

from roundledger.server.referee.settings import RefereeSettings
from tests.client.scenarios import ROUND_MS, wait_for_completion
from tests.referee.test_mistakes import HOSTS, create_audited_cluster, edit_slot
from tests.simulation.cluster import SimulatedCluster
from tests.support.convictions import get_convictions


def run_with_wrong_nodes(monkeypatch, wrong_names, referee_count=2, stop_referee=lambda _: None):
    """`wrong_names` compute another result for the slot of host 0 in round 2."""
    for module in ("conviction_guard", "judge"):
        monkeypatch.setattr(f"roundledger.server.referee.{module}.is_built_in", lambda _: False)
    edit_slot(monkeypatch, lambda name, seed: ~seed if name in wrong_names else seed)
    template = create_audited_cluster()
    cluster = SimulatedCluster(template.loop, template.keyed_run, referee_count)
    cluster.referee_settings = RefereeSettings(standby_delay_ms=60 * ROUND_MS)

    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=index == 1)
        await cluster.wait_for_state(lambda state: state.head_round)
        stop_referee(cluster)
        return await wait_for_completion(cluster)

    return cluster.loop.run(run_scenario())


@pytest.mark.parametrize(
    "referee_count",
    [
        2,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no other trusted machine executes it"
            ),
        ),
    ],
)
def test_wrong_referee_beside_a_wrong_challenger_convicts_nobody(monkeypatch, referee_count):
    state = run_with_wrong_nodes(monkeypatch, ("referee-0", "participant-1"), referee_count)
    assert not get_convictions(state)
    assert [(i.slot.round_number, i.slot.host_index) for i in state.variations] == [(2, 0)]


@pytest.mark.parametrize(
    "stop_referee",
    [
        lambda _: None,
        lambda cluster: cluster.kill_process("referee-1"),
        lambda cluster: cluster.processes["referee-1"].pause(),
    ],
    ids=["running", "killed", "paused"],
)
def test_fake_convicts_whether_or_not_the_second_referee_answers(monkeypatch, stop_referee):
    state = run_with_wrong_nodes(monkeypatch, ("participant-0",), stop_referee=stop_referee)
    assert list(get_convictions(state)) == [0] and not state.variations


def test_wrong_referee_beside_a_wrong_host_convicts_no_challenger(monkeypatch):
    state = run_with_wrong_nodes(monkeypatch, ("referee-0", "participant-0"))
    assert 1 not in get_convictions(state)
    assert [(i.slot.round_number, i.slot.host_index) for i in state.variations] == [(2, 0)]


def test_false_challenge_convicts_although_the_second_referee_is_asked(monkeypatch):
    state = run_with_wrong_nodes(monkeypatch, ("participant-1",))
    assert list(get_convictions(state)) == [1] and not state.variations
