"""The Node.js verifier accepts the exports of the simulator's features and of released lineages."""

import shutil

import pytest

from roundledger.protocol.entries import PresumeFakes
from roundledger.verify.exporting.export import export_run
from tests.compatibility.generate_lineage import LINEAGES_DIRECTORY
from tests.compatibility.generate_restoration import RESTORATIONS_DIRECTORY
from tests.integration.test_node_verifier import run_node
from tests.referee.test_incidents import Incident
from tests.simulation.scenario import Scenario

__all__ = ["run_node"]  # A fixture.


def require_acceptance(run_node, path, owner_key_text):
    result = run_node("verify.js", path, owner_key_text)
    assert result.returncode in (0, 3) and "final contributions" in result.stdout, result.stderr


@pytest.mark.parametrize(
    "feature_name", ["sign_up", "related_runs", "restores", "replica_changes", "owner_orders"]
)
def test_simulated_run(run_node, tmp_path, feature_name):
    scenario = Scenario(1, feature_name=feature_name)
    simulation, check_completion = scenario.simulation, scenario.simulation.check_completion

    async def export_completed_run():
        await check_completion()
        await export_run(simulation.create_session("reader"), simulation.run, tmp_path)

    simulation.check_completion = export_completed_run
    scenario.run()
    require_acceptance(run_node, tmp_path, simulation.run.manifest.owner_key.hex())


def test_run_with_presumed_fakes(run_node, tmp_path):
    incident = Incident(faulty_count=4, check_rounds=1)
    incident.run(export_path=tmp_path)
    assert incident.counts[PresumeFakes]
    require_acceptance(run_node, tmp_path, incident.cluster.run.manifest.owner_key.hex())


@pytest.mark.parametrize(
    "archive_path",
    sorted([*LINEAGES_DIRECTORY.iterdir(), *RESTORATIONS_DIRECTORY.iterdir()]),
    ids=lambda path: f"{path.parent.name}-{path.name}",
)
def test_released_lineage(run_node, tmp_path, archive_path):
    shutil.unpack_archive(archive_path, tmp_path)
    for name in ("export", "next-export"):
        require_acceptance(run_node, tmp_path / name, (tmp_path / "owner-key.txt").read_text())
