"""Hosts, the referee and `fetch` read the shards from whichever source has them intact."""

import asyncio
import shutil

import pytest
from aiohttp import test_utils, web

from roundledger.harness.local_run import start_local_run
from roundledger.owner.setup import settings
from roundledger.owner.setup.creation import create_run
from tests.cluster.support import TIMEOUT_SECONDS, ProcessRun
from tests.support.commands import run_json
from tests.support.runs import TEST_TEXT


def damage_shards(directory):
    for path in directory.iterdir():
        content = bytes(path.stat().st_size)
        path.unlink()  # It is a hard link to the other copies.
        path.write_bytes(content)


async def train_and_fetch(path, model_path, damaged_names):
    application = web.Application()
    application.router.add_static("/files", path)
    async with test_utils.TestServer(application) as server:
        url = str(server.make_url("/files/mirror"))
        run_settings = settings.RunSettings(
            training=settings.TrainingSettings("llama"),
            model=settings.ModelSettings(
                str(model_path),
                (str(path / "text"),),
                license_file=str(path / "terms"),
                dataset_url=url,
            ),
            rounds=settings.RoundSettings(
                TIMEOUT_SECONDS, 0.2, last_round=2, seal_when_complete=True
            ),
            cluster=settings.ClusterSettings(beacon_length=4096),
        )
        owner = create_run(path / "run", run_settings)
        shutil.copytree(owner.directory.shards_path, path / "mirror")
        for name in damaged_names:
            damage_shards(path / name)
        async with start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run:
            test_run = ProcessRun(local_run, [])
            await test_run.start_hosts(1)
            await test_run.wait_for_state(lambda state: state.is_run_complete)
            options = "--owner-key", owner.run.manifest.owner_key.hex(), "--output", path / "output"
            await asyncio.to_thread(
                run_json, "fetch", local_run.cluster.node_urls["replica-0"], *options
            )


COPIES = ["mirror", *(f"run/nodes/aggregator-{index}/shards" for index in range(3))]


@pytest.mark.parametrize("intact_name", COPIES[:2])
def test_one_intact_copy_suffices(tmp_path, model_path, intact_name):
    (tmp_path / "text").write_bytes(TEST_TEXT)
    (tmp_path / "terms").write_text("The owner's terms.")
    asyncio.run(train_and_fetch(tmp_path, model_path, set(COPIES) - {intact_name}))
    assert (tmp_path / "output" / "LICENSE").read_text() == "The owner's terms."
