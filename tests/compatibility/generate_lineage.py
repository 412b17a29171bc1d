"""Writes the current release's lineage: `python -m tests.compatibility.generate_lineage`.

It holds the formats that the plain runs lack. A run with an archive and retention replaced a
replica's keys, removed a document, withdrew a round and handed over to a successor, which its
volunteer joined. `bucket/` has the archive's objects, `state/` the owner's state directory, and
`files/` what only plug-in and Llama runs write. It needs `weed` on PATH.
"""

import asyncio
import json
import os
import shutil
from contextlib import ExitStack
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from roundledger.client.duties.signing_history import SigningHistory
from roundledger.client.enrollment.invitation import format_invitation
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import RoundSettings, TrainingSettings
from roundledger.protocol.recipe import ShardSpec
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.problems import ProblemRegistry
from roundledger.server.referee.cases import Case
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.storage.dataset_shards import write_shards
from roundledger.storage.disk import FileDisk
from roundledger.training.dataset import DEFAULT_CHUNK_BYTES
from tests.client.scenarios import SMALL_DECODER
from tests.compatibility.generate import RELEASES_DIRECTORY, SETTINGS, write_archive
from tests.ledger.script import LedgerScript
from tests.support.commands import run_json, start_command, wait_for_status
from tests.support.ports import find_free_ports
from tests.support.runs import TEST_TEXT
from tests.support.seaweedfs import create_s3_client, start_seaweedfs

LINEAGES_DIRECTORY = RELEASES_DIRECTORY / "lineages"
DOCUMENT = TEST_TEXT[2 * DEFAULT_CHUNK_BYTES + 9 : 4 * DEFAULT_CHUNK_BYTES - 9]
SHARD_DATA, SHARDS = TEST_TEXT[:20_000], ShardSpec(chunks_per_shard=2)
EXCLUSIONS_DIGEST = bytes(range(32))


def create_parent(root, archive):
    shutil.copy(archive.secret_key_file, root / "secret")
    archive = replace(archive, secret_key_file="../../../secret")
    aggregator = AggregatorSettings(archive=archive, archive_durability_ms=0, retention_rounds=3)
    settings = replace(
        SETTINGS,
        training=TrainingSettings(program_settings=SMALL_DECODER),
        rounds=RoundSettings(round_seconds=2, window_seconds=0.2, start_host_count=4),
        cluster=replace(SETTINGS.cluster, first_port=find_free_ports()),
        nodes=replace(SETTINGS.nodes, aggregator=aggregator),
    )
    return create_run(root / "run", settings, text=TEST_TEXT)


def wait_for_final_rounds(path, round_count):
    last_round = run_json("status", path)["head_round"] + round_count
    wait_for_status(path, lambda status: status["final_round"] >= last_round)


def draft_successor(root):
    run_json("hand-over", root / "run", root / "next", "--draft")
    (root / "text.txt").write_bytes(TEST_TEXT[5 * DEFAULT_CHUNK_BYTES :])
    values = {"text_file": '"../text.txt"', "first_port": find_free_ports(), "replica_count": 1}
    lines = (root / "next/run.toml").read_text().splitlines()
    for index, line in enumerate(lines):
        if (name := line.lstrip("#").partition(" =")[0]) in values:
            lines[index] = f"{name} = {values.pop(name)}"
    (root / "next/run.toml").write_text("\n".join(lines))


def start_nodes(path):
    return start_command(path / "up.log", "up", path, "--json")


def run_lineage(root, archive):
    owner, run, successor = create_parent(root, archive), root / "run", root / "next"
    key = "--owner-key", owner.key.public_key.hex()
    (root / "owner-key.txt").write_text(key[1])
    (root / "document.txt").write_bytes(DOCUMENT)
    run_json("amend", "keys", run, "replica-1", "--output", root / "keys.orders")
    joins = [
        (root / f"join-{index}.log", "join", format_invitation(item), "--state-directory")
        for index, item in enumerate(owner.create_invitations(4, is_auditor=True))
    ]
    (root / "volunteer.invite").write_text(joins[0][2])
    with (
        start_nodes(run) as nodes,
        start_command(*joins[0], root / "volunteer"),
        ExitStack() as stack,
    ):
        for index, join in enumerate(joins[1:]):
            stack.enter_context(start_command(*join, root / "others" / str(index)))
        url = json.loads(nodes.stdout.readline())["node_urls"]["replica-0"]
        run_json("submit", run, root / "keys.orders")
        run_json("invite", run, "--count", 3)
        wait_for_status(run, lambda _: any("/sum-" in key for key in list_keys(archive)))
        run_json("data", "exclude", run, "--document", root / "document.txt")
        wait_for_final_rounds(run, 2)
        run_json("data", "remove", run, "--yes")
        run_json("withdraw", run, 1, "--reason", "fixture", "--yes")
        wait_for_final_rounds(run, 4)
        draft_successor(root)
        run_json("hand-over", run, successor, "--yes")
        with start_nodes(successor) as nodes:
            next_url = json.loads(nodes.stdout.readline())["node_urls"]["replica-0"]
            wait_for_final_rounds(successor, 2)
            run_json("pause", successor)
            wait_for_status(successor, lambda status: status["final_round"] == status["head_round"])
            run_json("resume", successor, "--output", root / "resume.orders")
            run_json("export", root / "export", "--url", url, *key)
            run_json("export", root / "next-export", "--url", next_url, *key)
            run_json("fetch", next_url, *key, "--output", root / "checkpoint")
    for path in [*root.glob("**/logs"), root / "others"]:
        shutil.rmtree(path)
    for path in root.glob("**/*.log"):
        path.unlink()


def list_keys(archive):
    listing = create_s3_client(archive).list_objects_v2(Bucket=archive.bucket)
    return [item["Key"] for item in listing["Contents"]]


def download_bucket(directory, archive):
    client, metadata = create_s3_client(archive), {}
    for key in list_keys(archive):
        reply = client.get_object(Bucket=archive.bucket, Key=key)
        (path := directory / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(reply["Body"].read())
        metadata[key] = reply["Metadata"]
    (directory / "metadata.json").write_text(json.dumps(metadata))


def build_sample_header():
    script = LedgerScript(1)
    script.open_round()
    return script.build_header(0)


async def write_rare_files(directory):
    directory.mkdir()
    header = build_sample_header()
    spec = write_shards(directory / "shards", [SHARD_DATA], SHARDS)
    (directory / "shards.spec").write_bytes(msgspec.msgpack.encode(spec))
    await SigningHistory(directory / "0.headers").register_header(header.body, EXCLUSIONS_DIGEST)
    cases = SuspectCases(FileDisk(directory), ProblemRegistry(), lambda: None)
    await cases.load_cases()
    await cases.add_case(Case(header, (header.body.slot.base_digest,)))


async def write_lineage(root):
    await write_rare_files(root / "files")
    with (
        TemporaryDirectory() as directory,
        start_seaweedfs(Path(directory)) as archive,
        patch.dict(os.environ, XDG_STATE_HOME=str(root / "state")),
    ):
        await asyncio.to_thread(run_lineage, root, archive)
        download_bucket(root / "bucket", archive)


if __name__ == "__main__":
    if not (archive_path := LINEAGES_DIRECTORY / f"{version('roundledger')}.tar.xz").exists():
        write_archive(archive_path, write_lineage)
