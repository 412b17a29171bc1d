"""What a cluster of real processes trains."""

import asyncio
import statistics

import pytest
from msgspec.structs import replace

from benchmarks.training_quality import measure_float_loss
from roundledger.owner.setup.settings import TrainingSettings
from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.training.aggregation import deserialize_weights
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights
from tests.client.scenarios import SMALL_DECODER
from tests.cluster.support import IS_FULL_SIZE, REPLICA_COUNT, start_test_run
from tests.support.convictions import get_convictions

HOST_COUNT, ROUND_COUNT = (32, 100) if IS_FULL_SIZE else (3, 4)
# Four stripes need more parameters than `SMALL_DECODER` has.
TRAINING = TrainingSettings(
    program_settings={"shard_count": HOST_COUNT} if IS_FULL_SIZE else SMALL_DECODER | {"width": 32}
)


async def train_weights(path, **changes):
    """Return the recipe and the final weights, as the aggregators serve them."""
    async with start_test_run(
        path,
        HOST_COUNT,
        training=replace(TRAINING, **changes),
        text=load_default_text(),
        replica_count=REPLICA_COUNT,
        last_round=ROUND_COUNT,
    ) as test_run:
        await test_run.start_hosts(HOST_COUNT)
        await test_run.start_auditors(2)
        state = await test_run.wait_for_state(lambda state: state.is_run_complete)
        digests, stripes = state.build_checkpoint(state.final_commit).stripe_weights, []
        for index, digest in enumerate(digests):
            group_names = test_run.run.manifest.list_group_names(index)
            request = ObjectRead(index, ROUND_COUNT, digest)
            reply = await test_run.connection.session.call(group_names, GET_WEIGHTS, request)
            stripes.append(deserialize_weights(reply.data))
    assert (state.lineage_contribution_count, get_convictions(state)) == (
        HOST_COUNT * ROUND_COUNT,
        {},
    )
    return test_run.run.manifest.recipe, Weights(digests, tuple(stripes))


def test_stripe_count_and_blas_kernel_do_not_change_the_weights(tmp_path, monkeypatch):
    _, one_stripe = asyncio.run(train_weights(tmp_path / "one"))
    monkeypatch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    _, four_stripes = asyncio.run(train_weights(tmp_path / "four", stripe_count=4))
    assert len(four_stripes.stripe_digests) == 4
    assert b"".join(four_stripes.get_stripes()) == b"".join(one_stripe.get_stripes())


@pytest.mark.skipif(not IS_FULL_SIZE, reason="tests/training checks the loss of a short run")
def test_mean_loss_of_three_seeds_matches_floating_point(tmp_path):
    seeds, dataset, losses = range(3), WholeDataset(load_default_text()), []
    for seed in seeds:
        recipe, weights = asyncio.run(train_weights(tmp_path / str(seed), seed=seed))
        losses.append(load_program(recipe).compute_loss(weights, dataset))
    float_losses = [measure_float_loss(seed, HOST_COUNT, ROUND_COUNT) for seed in seeds]
    print(f"{losses=} {float_losses=}")
    assert statistics.mean(losses) <= 1.70
    assert statistics.mean(losses) == pytest.approx(statistics.mean(float_losses), rel=0.02)
