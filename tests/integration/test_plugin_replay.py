"""Replay accuses nobody of a result that one of the volunteers' hash seeds gives."""

import asyncio

import pytest

from roundledger.owner.setup.settings import AuditSettings, TrainingSettings
from roundledger.protocol.errors import VerificationError
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import start_test_run
from tests.integration.test_plugins import install_plugin  # noqa: F401

# `init` runs without the marker, so it accepts every release below.
MARKER = "round_number == 2 and os.getenv('TOY_MARKER')"


async def train_and_export(path):
    settings = {"training": TrainingSettings("toy"), "audits": AuditSettings(), "last_round": 3}
    async with start_test_run(path / "run", 1, replica_count=1, **settings) as test_run:
        await test_run.start_hosts(1)
        await test_run.wait_for_state(lambda state: state.is_run_complete)
        await export_run(test_run.connection.session, test_run.run, path / "export")


@pytest.mark.parametrize(("hash_seed", "is_reproduced"), [("5", True), ("99", False)])
def test_result_of_a_volunteer_hash_seed_is_accepted(
    tmp_path,
    monkeypatch,
    install_plugin,  # noqa: F811
    hash_seed,
    is_reproduced,
):
    """The run's processes have no marker. With it, only `hash_seed` gives their result."""
    install_plugin(f"101 if {MARKER} and os.getenv('PYTHONHASHSEED') != '{hash_seed}' else 100")
    asyncio.run(train_and_export(tmp_path))
    monkeypatch.setenv("TOY_MARKER", "1")
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    if is_reproduced:
        report = replay_export(tmp_path / "export", reexecute=True)
        assert report.checked_counts["reexecuted_contributions"] == 3
        assert report.checked_counts["referee_reexecutions"] == 3
    else:
        with pytest.raises(VerificationError, match="in round 2"):
            replay_export(tmp_path / "export", reexecute=True)
