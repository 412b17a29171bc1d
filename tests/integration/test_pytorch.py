"""The PyTorch example computes the loss that the run logged. It needs torch."""

import asyncio
import codecs
import subprocess
import sys

import pytest

from roundledger.owner.setup.settings import TrainingSettings
from roundledger.training.dataset import load_default_text
from tests.cluster.support import start_test_run
from tests.support.commands import run_json

HOST_COUNT = 4
LAST_ROUND = 20


async def train_and_fetch(path, text):
    """Return the logged loss of the last round, in nats per byte."""
    settings = {"training": TrainingSettings(), "last_round": LAST_ROUND, "replica_count": 1}
    # The ledger takes a loss only for a round that is not final yet.
    bounds = {"history_bound": LAST_ROUND, "backlog_bound": LAST_ROUND}
    async with start_test_run(
        path / "run", HOST_COUNT, text=text, **settings, **bounds
    ) as test_run:
        auditor_index = await test_run.start_paused_auditor()
        await test_run.start_hosts(HOST_COUNT)
        state = await test_run.wait_for_state(
            lambda state: LAST_ROUND in state.rounds and state.rounds[LAST_ROUND].loss_micronats
        )
        loss = state.rounds[LAST_ROUND].loss_micronats / 1e6
        await test_run.fleet.resume_participants([auditor_index])
        await test_run.wait_for_state(lambda state: state.is_run_complete)
        url, owner_key = test_run.cluster.node_urls["replica-0"], test_run.run.manifest.owner_key
        options = ("--owner-key", owner_key.hex(), "--output", path / "checkpoint")
        await asyncio.to_thread(run_json, "fetch", url, *options)
    return loss


def test_example_computes_the_logged_loss(tmp_path, pytestconfig):
    text = load_default_text()
    (tmp_path / "text.txt").write_bytes(text)
    expected_loss = asyncio.run(train_and_fetch(tmp_path, text))
    example_path = pytestconfig.rootpath / "examples" / "pytorch_loss.py"
    command = [sys.executable, example_path, "checkpoint", "text.txt"]
    loss = float(subprocess.check_output(command, cwd=tmp_path).split()[0])
    print(f"{loss=}, {expected_loss=}")
    assert expected_loss < 3.5  # Far below the initial 5.5, so every layer has an effect.
    assert loss == pytest.approx(expected_loss, abs=1e-4)
    (tmp_path / "text.txt").write_bytes(codecs.BOM_UTF8 + text.replace(b"\n", b"\r\n"))
    assert float(subprocess.check_output(command, cwd=tmp_path).split()[0]) == loss
