"""Orders and the divergence pause, on a simulated cluster."""

import asyncio
from functools import cache
from itertools import count

import pytest
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.harness.behaviors import Equivocate
from roundledger.protocol import orders
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.errors import ForkError
from roundledger.protocol.manifest import Policy, PolicyV2
from roundledger.protocol.replies import InvalidRequestError
from roundledger.training.synthetic import SyntheticProgram
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.evidence.certificates import check_succession
from roundledger.verify.exporting.export import export_run
from tests.client.scenarios import ROUND_MS
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.commands import run_command
from tests.support.runs import build_test_run


def run_scenario(play_scenario, policy_type=PolicyV2, **policy_fields):
    """Call `play_scenario(cluster, submit_order)` while host 0 trains."""
    policy = policy_type(round_ms=ROUND_MS, window_ms=ROUND_MS // 2, **policy_fields)
    cluster = SimulatedCluster(SimulatedLoop(0), build_test_run(policy, replica_count=1))

    async def submit_order(sequence_number, action):
        order = orders.Order(sequence_number, action)
        request = OrderRequest(cluster.keyed_run.owner_key.sign(cluster.run.run_id, order))
        await cluster.create_session("owner").call_replica(SUBMIT_ORDER, request)

    async def start_and_play():
        cluster.start_nodes()
        cluster.start_participant(0)
        await play_scenario(cluster, submit_order)

    cluster.loop.run(start_and_play())
    return cluster


def test_order_succeeds_only_while_its_effect_holds():
    async def play_scenario(cluster, submit_order):
        cluster.start_participant(1, behaviors=[Equivocate()])
        await cluster.wait_for_state(lambda state: state.convictions)
        with pytest.raises(InvalidRequestError, match="participant 1 is convicted"):
            await submit_order(1, orders.Reinstate((1,)))
        with pytest.raises(InvalidRequestError, match="version 1 run is fixed"):
            await submit_order(1, orders.AmendTiming(1, 1, 1, 1, 1))
        policy = cluster.run.manifest.policy.audit
        for number, (action, undoing) in zip(
            count(1, 2),
            [
                (orders.Revoke((0,)), orders.Reinstate((0,))),
                (orders.Pause(), orders.Resume()),
                (
                    orders.AmendAuditPolicy(replace(policy, screen_count=11)),
                    orders.AmendAuditPolicy(replace(policy, screen_count=12)),
                ),
                (orders.Resume(), orders.EndRun()),
            ],
        ):
            await submit_order(number, action)
            await submit_order(number, action)
            await submit_order(number + 1, undoing)
            with pytest.raises(InvalidRequestError, match="has been undone"):
                await submit_order(number, action)

    run_scenario(play_scenario, Policy)


def test_amended_round_length_applies_from_the_next_round():
    async def play_scenario(cluster, submit_order):
        await cluster.wait_for_state(lambda state: state.last_opened_round == 2)
        await submit_order(1, orders.AmendTiming(*[3 * ROUND_MS] * 5))
        await cluster.wait_for_state(lambda state: state.is_run_complete)

    cluster = run_scenario(play_scenario, last_round=3)
    first, second, third = (item.commit.committed_ms for item in cluster.observer.final_rounds)
    assert [round(gap_ms / ROUND_MS) for gap_ms in (second - first, third - second)] == [1, 3]


@pytest.mark.parametrize("policy_type", [Policy, PolicyV2])
def test_withdrawn_rounds_are_refused_and_shown(tmp_path, policy_type):
    async def play_scenario(cluster, submit_order):
        session, run = cluster.create_session("user"), cluster.run
        await submit_order(1, orders.Withdraw(2, None, "bad data", 1, None))
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        await fetch_checkpoint(session, run, tmp_path / "head", Selection(1, allow_non_final=True))
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        for selection in (Selection(allow_non_final=True), Selection()):
            with pytest.raises(CheckpointRefusedError, match=r"bad data.*Use round 1"):
                await fetch_checkpoint(session, run, tmp_path / "2", selection)
            await cluster.wait_for_state(lambda state: state.is_run_complete)
        await fetch_checkpoint(session, run, tmp_path / "1", Selection(1))
        await fetch_checkpoint(session, run, tmp_path / "2", Selection(allow_advisory=True))
        await submit_order(2, orders.Withdraw(1, 1, "licence", None, bytes(32)))
        with pytest.raises(CheckpointRefusedError, match=r"licence.*Use run 0000"):
            await fetch_checkpoint(session, run, tmp_path / "refused", Selection(1))
        held = (await export_run(session, run, tmp_path / "export")).finalization
        with pytest.raises(ForkError):
            check_succession(held, replace(held, orders=()))

    cluster = run_scenario(play_scenario, policy_type, last_round=2)
    key = ("--owner-key", cluster.run.manifest.owner_key.hex())
    assert run_command("verify", tmp_path / "1", *key).returncode == 0
    for command in (("verify", tmp_path / "2"), ("replay", tmp_path / "export")):
        result = run_command(*command, *key)
        assert result.returncode == 3 and "Withdrawn by the owner" in result.stdout


def test_diverged_run_pauses_until_the_owner_resumes_it(tmp_path, monkeypatch):
    losses = iter([2.0, 1.0, 1.3, 1.2, 1.3, float("nan")])
    get_loss = cache(lambda weights_digest: next(losses, 5.0))
    monkeypatch.setattr(SyntheticProgram, "get_held_out_ranges", lambda _: [range(8)])
    monkeypatch.setattr(
        SyntheticProgram, "compute_loss", lambda _, weights, __: get_loss(weights.digest)
    )

    async def play_scenario(cluster, submit_order):
        state = await cluster.wait_for_state(lambda state: state.is_paused)
        assert state.final_round == 6
        await asyncio.sleep(5 * ROUND_MS / 1000)
        session = cluster.create_session("user")
        status = await Reader(session).fetch_status()
        assert (status.final_round, status.best_loss.round_number) == (7, 2)
        assert "fetch --round 2" in status.waiting_for.message
        await fetch_checkpoint(session, cluster.run, tmp_path, Selection())
        await submit_order(1, orders.Resume())
        await cluster.wait_for_state(lambda state: state.is_run_complete)

    run_scenario(play_scenario, divergence_loss_count=2, last_round=11)
    expected = "5.0000 in round 7, best 1.0000 in round 2; training may have diverged"
    assert expected in (tmp_path / "README.md").read_text()
