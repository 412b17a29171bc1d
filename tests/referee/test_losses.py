import asyncio

from roundledger.client.calls.reader import Reader
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.losses import LossRecorder
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import build_decoder_recipe, create_cluster
from tests.support.runs import TEST_TEXT


def test_loss_is_recorded_when_evaluation_outlasts_finality(monkeypatch):
    compute_micronats = LossRecorder._compute_micronats

    async def compute_slowly(recorder, commit):
        await cluster.wait_for_state(lambda state: state.is_run_complete)
        await asyncio.sleep(1)
        return await compute_micronats(recorder, commit)

    monkeypatch.setattr(LossRecorder, "_compute_micronats", compute_slowly)
    cluster = create_cluster(recipe=build_decoder_recipe(), policy_type=PolicyV2, last_round=3)

    async def fetch_losses():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: 3 in state.late_losses)
        reader = Reader(cluster.create_session("reader"))
        return [(await reader.fetch_round(number)).summary.loss_micronats for number in (1, 2, 3)]

    dataset, expected = WholeDataset(TEST_TEXT), []
    oracle = SequentialRun(cluster.run.manifest.recipe, dataset)
    for _ in range(3):
        oracle.advance_round([0])
        expected.append(round(1e6 * oracle.program.compute_loss(oracle.weights, dataset)))
    assert cluster.loop.run(fetch_losses()) == [expected[0], None, expected[2]]
