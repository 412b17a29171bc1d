"""A run diverges, pauses and has its checkpoints withdrawn, through the commands of its owner."""

import asyncio

from msgspec.structs import replace

from roundledger.owner.setup.settings import ScheduleSettings
from tests.cluster.support import DECODER_TRAINING, start_test_run
from tests.support.commands import run_command, run_failing, run_json

PEAK_RATE = 2**-7


def check_commands(path, url, owner_key, best_round):
    key, run_path = ("--owner-key", owner_key), path / "run"
    assert f"fetch --round {best_round}`" in run_command("status", run_path).stdout
    assert "diverged" in run_command("fetch", url, *key, "--output", path / "latest").stdout
    assert "diverged" in (path / "latest" / "README.md").read_text()
    notice = ("--reason", "too high a rate", "--recommend-round", best_round)
    run_json("withdraw", run_path, f"{best_round + 1}-", *notice)
    error = run_failing("fetch", url, *key, "--output", path / "refused")
    assert "too high a rate" in error
    assert f"Use round {best_round}" in error
    run_json("fetch", url, *key, "--round", best_round, "--output", path / "best")
    for name, exit_status in (("latest", 3), ("best", 0)):
        assert run_command("verify", path / name, *key, "--url", url).returncode == exit_status
    run_json("resume", run_path)


def test_a_diverged_run_pauses_and_its_withdrawn_rounds_are_refused(tmp_path):
    training = replace(DECODER_TRAINING, rate_shift=0, schedule=ScheduleSettings(PEAK_RATE))
    settings = {"training": training, "replica_count": 1, "divergence_loss_count": 5}

    async def play_scenario():
        async with start_test_run(tmp_path / "run", 1, **settings) as test_run:
            await test_run.start_hosts(1)
            await test_run.wait_for_state(lambda state: state.losses.best)
            run_file = test_run.owner.directory.run_file_path
            run_file.write_text(run_file.read_text().replace(f"= {PEAK_RATE}", "= 1.0"))
            await asyncio.to_thread(run_json, "amend", "schedule", tmp_path / "run")
            state = await test_run.wait_for_state(
                lambda state: state.losses.is_diverged and not state.rounds
            )
            paused_round, best_round = state.final_round, state.losses.best.round_number
            url, manifest = test_run.cluster.node_urls["replica-0"], test_run.run.manifest
            await asyncio.to_thread(
                check_commands, tmp_path, url, manifest.owner_key.hex(), best_round
            )
            await test_run.wait_for_state(lambda state: state.final_round > paused_round)

    asyncio.run(play_scenario())
