"""Cuts the leader's power at every disk write, under the default rules of a new run."""

import dataclasses

import pytest
from msgspec.structs import asdict

from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.manifest import PolicyV2
from tests.simulation.test_leader_crashes import OPERATIONS, CrashRun, build_configuration
from tests.support.convictions import get_convictions


def build_default_configuration(operation, replica_count):
    configuration = build_configuration(operation, replica_count)
    fields = asdict(configuration.policy) | {"audit": RunSettings().build_policy().audit}
    return dataclasses.replace(configuration, policy=PolicyV2(**fields))


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("operation_name", OPERATIONS)
def test_no_crash_changes_the_final_checkpoint(operation_name, replica_count):
    """The simulation's own checkers compare each run with a single-process computation."""
    operation = OPERATIONS[operation_name]

    def check_run(run):
        assert len(get_convictions(run.state)) == len(operation.conviction_conditions)
        assert (
            run.state.lineage_contribution_count == run.state.final_round == operation.round_count
        )
        return build_checkpoint(run.state.final_commit.results)

    run = CrashRun(operation, build_default_configuration(operation, replica_count))
    checkpoints = run.check_branches(check_run)
    assert len(checkpoints) >= 3
    assert len(set(checkpoints)) == 1
