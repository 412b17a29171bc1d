"""With an archive, a run completes on disks that hold fewer than `coverage_rounds` rounds."""

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.manifest import AuditPolicy, Coverage, Policy
from roundledger.server.aggregator.settings import AggregatorSettings
from tests.simulation.configuration import Configuration, ParticipantPlan
from tests.simulation.simulation import Simulation

HOST_COUNT = 8
MAX_STORED_ROUNDS = 2


def create_simulation(coverage, behaviors=()):
    policy = Policy(
        round_ms=500,
        window_ms=500,
        start_host_count=HOST_COUNT,
        last_round=2 * MAX_STORED_ROUNDS + 1,
        audit=AuditPolicy(screen_count=0, coverage=coverage, coverage_rounds=12),
    )
    participants = (ParticipantPlan(behaviors=behaviors), *[ParticipantPlan()] * (HOST_COUNT - 1))
    settings = AggregatorSettings(archive_durability_ms=0)
    simulation = Simulation(
        0, Configuration(policy, participants, has_archive=True, aggregator_settings=settings)
    )
    for name in simulation.run.manifest.list_group_names(0):
        disk = simulation.disks[name]

        def get_free_bytes(disk=disk):
            names = [name for name in disk.copy_image() if name.endswith(("uploads", "compacted"))]
            return settings.min_free_bytes * (1 if len(names) >= MAX_STORED_ROUNDS else 2)

        disk.get_free_bytes = get_free_bytes
    return simulation


@pytest.mark.parametrize("coverage", [Coverage.LATEST, Coverage.BLOCK])
def test_coverage_audits_start_when_a_full_disk_delays_the_next_round(coverage):
    simulation = create_simulation(coverage)

    async def run_to_completion():
        simulation.start_processes()
        await simulation.check_completion()

    simulation.run_scenario(run_to_completion())
    assert simulation.archive.objects


def test_rounds_are_rederived_after_a_conviction_on_a_full_disk():
    simulation = create_simulation(Coverage.LATEST, (CorruptOperation(),))

    async def run_to_completion():
        simulation.start_processes()
        # The referee is the only auditor.
        simulation.processes["referee-0"].pause()
        await simulation.wait_for_ledger(lambda: state.head_round == MAX_STORED_ROUNDS, "the head")
        simulation.processes["referee-0"].resume()
        await simulation.check_completion()

    state = simulation.monitor.state
    simulation.run_scenario(run_to_completion())
    assert [rollback.first_round for rollback in state.rollbacks] == [1]
