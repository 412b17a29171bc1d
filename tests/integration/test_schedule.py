"""`amend schedule` on a cluster of real processes."""

import asyncio

from msgspec.structs import replace

from roundledger.owner.setup.settings import ScheduleSettings
from roundledger.protocol.schedule import Schedule
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import compute_checkpoints
from tests.cluster.support import DECODER_TRAINING, start_test_run
from tests.support.commands import run_json
from tests.support.runs import TEST_TEXT


async def train_with_amendment(path):
    training = replace(DECODER_TRAINING, schedule=ScheduleSettings(warmup_rounds=3))
    settings = {"training": training, "last_round": 5, "history_bound": 2, "backlog_bound": 2}
    async with start_test_run(path / "run", 2, **settings) as test_run:
        auditor_index = await test_run.start_paused_auditor()
        await test_run.start_hosts(2)
        await test_run.wait_for_state(lambda state: state.head_round == 2)
        run_file = path / "run" / "run.toml"
        run_file.write_text(run_file.read_text().replace("peak_rate = 1.0", "peak_rate = 0.25"))
        await asyncio.to_thread(run_json, "amend", "schedule", path / "run")
        await test_run.fleet.resume_participants([auditor_index])
        await test_run.wait_for_state(lambda state: state.is_run_complete)
        manifest, url = test_run.run.manifest, test_run.cluster.node_urls["replica-0"]
        options = "--url", url, "--owner-key", manifest.owner_key.hex()
        await asyncio.to_thread(run_json, "export", path / "export", *options)
    return manifest.recipe


def test_amendment_changes_exactly_the_rounds_that_had_not_opened(tmp_path):
    recipe = asyncio.run(train_with_amendment(tmp_path))
    amended = replace(recipe, schedules=(Schedule(warmup_steps=3), Schedule(3, 250_000)))
    expected, original = (
        compute_checkpoints(item, WholeDataset(TEST_TEXT), [[1, 2]] * 5)[-1].compute_digest().hex()
        for item in (amended, recipe)
    )
    replayed = run_json("replay", tmp_path / "export", "--reexecute")["final_checkpoint_digest"]
    assert replayed == expected != original
