"""Shared set-up for tests that run participants against a simulated cluster."""

from concurrent.futures import ThreadPoolExecutor

from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.manifest import Policy
from roundledger.training.dataset import WholeDataset
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import compute_checkpoints
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import TEST_TEXT, build_test_run

ROUND_MS = 3_000
AUDITOR_INDEXES = (100, 101)
SMALL_DECODER = {
    "width": 16,
    "layer_count": 1,
    "context_length": 16,
    "batch_size": 1,
    "local_steps": 2,
}


def build_decoder_recipe(stripe_count=1):
    return build_recipe("decoder", SMALL_DECODER, TEST_TEXT, stripe_count=stripe_count)


def create_cluster(
    seed=0,
    *,
    recipe=None,
    replica_count=3,
    policy_type=Policy,
    upper_step_factor=0,
    **policy_fields,
):
    defaults = {
        "round_ms": ROUND_MS,
        "window_ms": ROUND_MS,
        "substitute_timeout_ms": 500,
        "audit_timeout_ms": 2 * ROUND_MS,
        "move_timeout_ms": ROUND_MS,
    }
    policy = policy_type(**(defaults | policy_fields))
    keyed_run = build_test_run(
        policy,
        recipe=recipe,
        replica_count=replica_count,
        seed=seed,
        upper_step_factor=upper_step_factor,
    )
    return SimulatedCluster(SimulatedLoop(seed), keyed_run)


def start_auditors(cluster, settings=None):
    for index in AUDITOR_INDEXES:
        cluster.start_participant(index, is_host=False, is_auditor=True, settings=settings)


async def wait_for_completion(cluster):
    return await cluster.wait_for_state(lambda state: state.is_run_complete)


def assert_final_lineage(cluster, hosts_per_round):
    """Compare the final rounds with a single-process run of exactly `hosts_per_round`."""
    final_rounds = cluster.observer.final_rounds
    assert [
        [contribution.host_index for contribution in final_round.contributions]
        for final_round in final_rounds
    ] == [list(hosts) for hosts in hosts_per_round]
    recipe = cluster.run.manifest.recipe
    with ThreadPoolExecutor(4) as pool:
        expected = compute_checkpoints(recipe, WholeDataset(TEST_TEXT), hosts_per_round, pool.map)
    assert [build_checkpoint(item.commit.results) for item in final_rounds] == expected[1:]
