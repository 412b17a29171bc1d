"""What each rule of `priorities.py` gains, in simulated time. See journal/compute-engine.md.

Run it as `python -m experiments.device_priorities`.
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import product
from unittest.mock import patch

from roundledger.client.duties.priorities import DevicePriorities
from roundledger.client.execution.compute import ComputeEngine
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.training.registry import build_recipe
from tests.client.scenarios import ROUND_MS, create_cluster, wait_for_completion
from tests.client.test_auditor import SlowDevice
from tests.support.runs import TEST_TEXT

ROUND_COUNT = 24
# Each host's contribution time, in round lengths.
FLEETS = {"mixed": (0.19, 0.26, 0.36, 0.49, 0.68) * 3, "slow": (0.75,) * 15}
SELECT_TASKS = ComputeEngine._select_tasks


def select_without_suspension(engine):
    return [task for task in engine._running_tasks if not task.result.done()] or SELECT_TASKS(
        engine
    )


def keep_reservation(priorities, opening_time):
    """Treat every moment of a delay as the opening, so that no audit begins a long step."""
    start_time = priorities._find_latest_start(opening_time + priorities.round_seconds)
    priorities._engine.reserve_device(
        max(opening_time, start_time), opening_time + ROUND_COUNT * priorities.round_seconds
    )


NO_RESERVATION = (ComputeEngine, "reserve_device", lambda engine, *_: engine.reschedule_jobs())
SLOT_FIRST = (DevicePriorities, "_rank_job", lambda _, job: (job.purpose, job.slot.round_number))
NO_SUSPENSION = (ComputeEngine, "_select_tasks", select_without_suspension)
VARIANTS = {
    "all rules": [],
    "no step during a delay": [(DevicePriorities, "expect_slot", keep_reservation)],
    "no reservation": [NO_RESERVATION],
    "slot always first": [SLOT_FIRST],
    "no suspension": [NO_RESERVATION, SLOT_FIRST, NO_SUSPENSION],
}


def measure_run(case):
    fleet_name, local_steps, variant = case
    fleet, settings = FLEETS[fleet_name], {"parameter_count": 64, "local_steps": local_steps}
    cluster = create_cluster(
        recipe=build_recipe("synthetic", settings, TEST_TEXT),
        replica_count=1,
        policy_type=PolicyV2,
        last_round=ROUND_COUNT,
        start_host_count=len(fleet),
        audit=AuditPolicy(sample_ppm=MILLION),
    )

    async def run_fleet():
        cluster.start_nodes()
        for index, round_share in enumerate(fleet):
            cluster.start_participant(index, is_auditor=True, behaviors=[SlowDevice(round_share)])
        await wait_for_completion(cluster)

    with ExitStack() as stack:
        for replacement in VARIANTS[variant]:
            stack.enter_context(patch.object(*replacement))
        try:
            cluster.loop.run(run_fleet())
        except TimeoutError:
            return f"{case}: did not finish"
    rounds = cluster.observer.final_rounds
    filled_share = statistics.mean(len(item.contributions) for item in rounds) / len(fleet)
    round_rate = ROUND_COUNT * ROUND_MS / rounds[-1].commit.committed_ms
    lag = (
        statistics.mean(item.finalized_ms - item.commit.committed_ms for item in rounds) / ROUND_MS
    )
    return f"{case}: {filled_share=:.3f} {round_rate=:.3f} finality {lag=:.1f} rounds"


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        print(*pool.map(measure_run, product(FLEETS, (4, 1), VARIANTS)), sep="\n")
