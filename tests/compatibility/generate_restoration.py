"""Writes the current release's restored run: `python -m tests.compatibility.generate_restoration`.

`run/` archived sums, added a dataset, put a key on probation, and added a replica and an
aggregator. `backup/` and `export/` are of that run, `witness/` watched it, and `next/` was restored
from the backup. `bucket/` has the archive's objects. It needs `weed` on PATH.
"""

import asyncio
import os
import random
import shutil
import subprocess
import sys
from contextlib import ExitStack
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.fleet import Fleet
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import RoundSettings, TrainingSettings
from roundledger.server.aggregator.settings import AggregatorSettings
from tests.client.scenarios import SMALL_DECODER
from tests.compatibility.generate import RELEASES_DIRECTORY, SETTINGS, write_archive
from tests.compatibility.generate_lineage import download_bucket, wait_for_final_rounds
from tests.integration.test_server_changes import wait_for_next_final_round
from tests.support.commands import (
    list_reader_options,
    run_json,
    start_command,
    start_nodes,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.runs import TEST_TEXT
from tests.support.seaweedfs import start_seaweedfs

RESTORATIONS_DIRECTORY = RELEASES_DIRECTORY / "restorations"
ADDED_TEXT = bytes(random.Random(0).choices(b"abcdefgh \n", k=30_000))
FORGER, HOST_COUNT = 0, 4


def create_lost_run(root, archive):
    shutil.copy(archive.secret_key_file, root / "secret")
    aggregator = AggregatorSettings(
        archive=replace(archive, secret_key_file="../../../secret"),
        archive_durability_ms=0,
        retention_rounds=2,
        archive_sums=True,
    )
    settings = replace(
        SETTINGS,
        training=TrainingSettings(program_settings=SMALL_DECODER, stripe_count=2),
        rounds=RoundSettings(round_seconds=3, window_seconds=0.2, start_host_count=HOST_COUNT),
        cluster=replace(
            SETTINGS.cluster, first_port=find_free_ports(), replica_count=2, tls_on_loopback=True
        ),
        nodes=replace(SETTINGS.nodes, aggregator=aggregator),
    )
    return create_run(root / "run", settings, text=TEST_TEXT)


def pause_run(path):
    run_json("pause", path)
    wait_for_status(path, lambda status: status["final_round"] == status["head_round"])


def add_server(stack, path, role):
    name = run_json("servers", "add", path, role)["node"]
    stack.enter_context(start_command(path / f"{name}.log", "node", path / "nodes" / name))
    wait_for_status(
        path,
        lambda status: any(
            node["node_name"] == name and node["state"] in ("active", "learner")
            for node in status["nodes"]
        ),
    )
    return name


def run_restoration(root, owner, invitation):
    run, successor = root / "run", root / "next"
    url, *key = list_reader_options(run)
    (root / "owner-key.txt").write_text(key[1])
    (root / "added.txt").write_bytes(ADDED_TEXT)
    join = "join", format_invitation(invitation), "--state-directory", root / "volunteer"
    with start_command(root / "join.log", *join):
        with ExitStack() as stack:
            for path in sorted((run / "nodes").iterdir()):
                stack.enter_context(start_command(run / f"{path.name}.log", "node", path))
            wait_for_next_final_round(run)
            wait_for_status(run, lambda status: status["final_round"] >= 2)
            run_json("data", "add", run, "--data", root / "added.txt", "--weight", 0.5, "--yes")
            run_json("servers", "promote", run, add_server(stack, run, "replica"))
            add_server(stack, run, "aggregator")
            run_json("servers", "balance", run)
            wait_for_final_rounds(run, 2)
            pause_run(run)
            run_json("witness-key", "witness.example.org", "--state-directory", root / "witness")
            options = "--once", "--round", "0", "--witness"
            # `watch` installs signal handlers, which only a main thread can do.
            command = sys.executable, "-m", "roundledger", "watch", url, *key, *options
            subprocess.run([*command, "--state-directory", root / "witness"], check=True)
            run_json("backup", run, root / "backup")
            run_json("export", root / "export", "--url", url, *key)
        run_json("restore", root / "backup", successor)
        with start_nodes(successor):
            run_json("resume", successor)
            wait_for_final_rounds(successor, 1)
            pause_run(successor)
            url = list_reader_options(successor)[0]
            run_json("export", root / "next-export", "--url", url, *key)
            run_json("fetch", url, *key, "--output", root / "checkpoint")


async def write_restoration(root):
    with (
        TemporaryDirectory() as directory,
        start_seaweedfs(Path(directory)) as archive,
        patch.dict(os.environ, XDG_STATE_HOME=str(root / "state")),
    ):
        owner = create_lost_run(root, archive)
        forger, *others, volunteer = owner.create_invitations(HOST_COUNT, is_auditor=True)
        specs = [ParticipantSpec(forger, (CorruptOperation(first_round=2, last_round=2),))]
        urls = owner.directory.read_urls().urls
        fleet = Fleet(owner.run, urls, Path(directory), process_count=1, on_event=lambda _: None)
        async with fleet:
            await asyncio.gather(
                fleet.start_participants([*specs, *map(ParticipantSpec, others)]),
                asyncio.to_thread(run_restoration, root, owner, volunteer),
            )
        download_bucket(root / "bucket", archive)
    for path in list(root.glob("**/logs")):
        shutil.rmtree(path)
    for path in root.glob("**/*.log"):
        path.unlink()


if __name__ == "__main__":
    if not (archive_path := RESTORATIONS_DIRECTORY / f"{version('roundledger')}.tar.xz").exists():
        write_archive(archive_path, write_restoration)
