"""Limits of witnesses. docs/known-issues.md lists them, and journal/witness-limits.md says why."""

from unittest.mock import patch

import pytest

from roundledger.protocol.replies import NotFoundError
from roundledger.verify.watch import tensor_check
from tests.client.scenarios import wait_for_completion
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import wait_until
from tests.simulation.patching import replace_attribute
from tests.simulation.witness import SimulatedWitness
from tests.watch.test_watcher import build_cluster, catch_up, start_run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a snapshot has the original's bytes")
def test_witness_on_a_snapshot_cosigns_no_second_checkpoint():
    cluster, witness = build_cluster(last_round=1), SimulatedWitness()
    fork = SimulatedCluster(cluster.loop, cluster.keyed_run)

    async def cosign_first_round(servers, host_indexes):
        count = witness.counts["cosignatures"]
        start_run(servers, host_indexes)
        witness.start(servers)
        await wait_until(lambda: witness.counts["cosignatures"] > count)
        return await witness.fetch_digest(servers, 1)

    async def run_scenario():
        image = witness.disk.copy_image()
        first = await cosign_first_round(cluster, (0, 1))
        witness.cut_power()
        witness.disk.restore_image(image)
        return first, await cosign_first_round(fork, (2, 3))

    first, second = cluster.loop.run(run_scenario())
    assert second in (None, first)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="withholding looks like pruning")
def test_witness_cosigns_no_false_step_whose_inputs_are_withheld():
    cluster, witness = build_cluster(), SimulatedWitness()

    def halve_rates(scale):
        return lambda recipe, step: [rate // 2 for rate in scale(recipe, step)]

    async def run_scenario():
        with replace_attribute("training.optimizer:scale_rates", halve_rates):
            start_run(cluster)
            await wait_for_completion(cluster)
        with (
            patch.object(tensor_check, "download_ranges", side_effect=NotFoundError("withheld")),
            patch.object(tensor_check, "fetch_sum", side_effect=NotFoundError("withheld")),
        ):
            await catch_up(witness, cluster)

    cluster.loop.run(run_scenario())
    assert not witness.counts["cosignatures"]
