"""Writes the current release's missing archives: `python -m tests.compatibility.generate`.

Each holds a run after two convictions, and every file that users keep of it. One run is paused
after a key replacement, and one also after a pardon. The third was killed with
non-final rounds, a rollback of them, an open round and an open dispute. The keys are created
here and protect nothing.
"""

import asyncio
import shutil
import tarfile
from functools import partial
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.client.volunteer import join_run
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import CorruptOperation, Equivocate, SkipRounds, Straggle
from roundledger.harness.local_run import start_local_run
from roundledger.owner.ordering.signing import generate_seed, write_order_file
from roundledger.owner.requests import submit_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.beacon import build_beacon_chain
from roundledger.protocol.orders import (
    Pardon,
    Pause,
    ReplaceBeacon,
    ReplaceReplicaKey,
    Resume,
    Revoke,
)
from roundledger.protocol.signatures import SigningKey
from roundledger.server.config import NodeSettings
from roundledger.server.replica.settings import ReplicaSettings
from tests.client.scenarios import SMALL_DECODER
from tests.cluster.support import SYNTHETIC_TRAINING, ProcessRun
from tests.network.support import wait_until
from tests.support.commands import TIMEOUT_SECONDS, run_json
from tests.support.runs import TEST_TEXT

RELEASES_DIRECTORY = Path(__file__).parent / "releases"
MAX_ARCHIVE_BYTES = 1_000_000
FORGER, EQUIVOCATOR, VOLUNTEER, AUDITOR, ACCUSED = range(5)
DISPUTED_ROUND = 7
SETTINGS = RunSettings(
    name="compatibility fixture",
    training=SYNTHETIC_TRAINING,
    rounds=RoundSettings(
        round_seconds=TIMEOUT_SECONDS,
        window_seconds=1,
        start_host_count=3,
        seal_when_complete=True,
        history_bound=2,
    ),
    audits=AuditSettings(audit_rate=1, repeat_rate=0),
    cluster=ClusterSettings(beacon_length=1024),
    nodes=NodeSettings(replica=ReplicaSettings(snapshot_interval_entries=20)),
)
INTERRUPTED_SETTINGS = replace(
    SETTINGS,
    training=TrainingSettings(program_settings=SMALL_DECODER, stripe_count=2),
    rounds=replace(SETTINGS.rounds, start_host_count=4, history_bound=8, move_timeout_seconds=3),
)


def create_rotation_orders(owner):
    seed, beacon = generate_seed(), build_beacon_chain(generate_seed(), segment_count=4)
    owner.directory.get_node_directory("replica-1").add_replica_key(seed)
    for name in owner.run.manifest.list_replica_names():
        owner.directory.get_node_directory(name).add_beacon(beacon)
    actions = ReplaceReplicaKey(1, SigningKey(seed).public_key), ReplaceBeacon(beacon.commitment)
    return list(map(owner.sign_order, actions))


def is_forger_banned(state):
    """It returns on probation, and then fails its trial."""
    return FORGER in state.audits.pardons and FORGER in state.convictions


def download_files(root, owner, url):
    owner_key = owner.key.public_key.hex()
    key_option = ("--owner-key", owner_key)
    run_json("export", root / "export", "--url", url, *key_option)
    fetched = run_json("fetch", url, *key_option, "--output", root / "checkpoint")
    for kind, options in {
        "fraud": ("--participant", FORGER),
        "equivocation": ("--participant", EQUIVOCATOR),
        "inclusion": ("--participant", VOLUNTEER, "--round", 1),
    }.items():
        run_json("proof", url, *key_option, *options, "--output", root / f"{kind}.proof")
    (root / "owner-key.txt").write_text(owner_key)
    (root / "checkpoint-digest.txt").write_text(fetched["checkpoint_digest"])


async def write_paused_run(root, pardoned_indexes=()):
    owner = create_run(root / "run", SETTINGS, text=TEST_TEXT[:2000])
    rotation_orders = create_rotation_orders(owner)
    async with start_local_run(owner, process_count=1, on_event=lambda event: None) as local_run:
        test_run = ProcessRun(local_run, [])
        behaviors = {
            FORGER: [CorruptOperation(first_round=2)],
            EQUIVOCATOR: [Equivocate(first_round=3)],
        }
        await test_run.start_hosts(2, behaviors)
        (invitation,) = owner.create_invitations(1)
        await test_run.start_auditors(1)
        await test_run.wait_for_state(lambda state: state.active_auditors)
        async with join_run(invitation, root / "volunteer") as volunteer, TaskScope() as scope:
            scope.create_task(volunteer.run())
            await test_run.wait_for_state(lambda state: state.convictions)
            await submit_orders(owner.directory, rotation_orders)
            await test_run.wait_for_state(is_forger_banned)
            await test_run.wait_for_state(
                lambda state: len(state.convictions) == 2 and state.audits.beacon_position
            )
            await submit_orders(owner.directory, [owner.sign_order(Pause())])
            await test_run.wait_for_state(lambda state: state.is_paused and not state.rounds)
            if pardoned_indexes:
                await submit_orders(owner.directory, [owner.sign_order(Pardon(pardoned_indexes))])
            await wait_until(lambda: any(root.glob("volunteer/weights-*/0.stripe")))
        url = local_run.cluster.node_urls["replica-0"]
        await asyncio.to_thread(download_files, root, owner, url)
    write_resumption_files(root, owner, invitation, (AUDITOR, *pardoned_indexes))


async def write_interrupted_run(root):
    owner = create_run(root / "run", INTERRUPTED_SETTINGS, text=TEST_TEXT)
    last_round = DISPUTED_ROUND + 3
    behaviors = {
        FORGER: [CorruptOperation(first_round=2)],
        EQUIVOCATOR: [Equivocate(phase="committed", first_round=DISPUTED_ROUND + 1)],
        ACCUSED: [
            # The referee is killed during this delay.
            Straggle(5000, first_round=DISPUTED_ROUND - 1, last_round=DISPUTED_ROUND - 1),
            CorruptOperation(first_round=DISPUTED_ROUND, last_round=DISPUTED_ROUND),
            SkipRounds(first_round=last_round),
        ],
    }
    async with start_local_run(owner, process_count=1, on_event=lambda event: None) as local_run:
        test_run, cluster = ProcessRun(local_run, []), local_run.cluster
        await test_run.start_hosts(2, behaviors)
        (invitation,) = owner.create_invitations(1)
        await test_run.start_auditors(1)
        await test_run.wait_for_state(lambda state: state.active_auditors)
        await test_run.start_hosts(1, behaviors)
        async with join_run(invitation, root / "volunteer") as volunteer, TaskScope() as scope:
            scope.create_task(volunteer.run())
            await test_run.wait_for_state(is_forger_banned)
            cluster.kill_nodes("referee-0")
            state = await test_run.wait_for_state(
                lambda state: (
                    state.disputes
                    and len(state.convictions) == 2
                    and state.head_round == last_round - 1
                    and state.open_round
                    and state.open_round.contributions
                )
            )
            await wait_until(lambda: any(root.glob("volunteer/weights-*/1.stripe")))
        await asyncio.to_thread(download_files, root, owner, cluster.node_urls["replica-0"])
        cluster.kill_nodes(*cluster.nodes)
        assert state.disputes and state.rollbacks[-1].first_round > state.final_round
    write_resumption_files(root, owner, invitation, (AUDITOR, ACCUSED))


def write_resumption_files(root, owner, invitation, absent_indexes):
    (unredeemed,) = owner.create_invitations(1, is_host=False, is_auditor=True)
    (root / "volunteer.invite").write_text(format_invitation(invitation))
    (root / "unredeemed.invite").write_text(format_invitation(unredeemed))
    orders = [owner.sign_order(action) for action in (Revoke(absent_indexes), Resume())]
    write_order_file(root / "resume.orders", orders)
    shutil.rmtree(owner.directory.logs_path)


def remove_ownership(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def write_archive(archive_path, write_run):
    """An archive keeps the mode 0600 of key files, which git would lose."""
    with (
        TemporaryDirectory() as directory,
        patch("roundledger.client.download.weights_files.SAVE_INTERVAL_MS", 100),
        patch("roundledger.verify.exporting.export_ledger.SEGMENT_BYTES", 4000),
    ):
        root = Path(directory)
        asyncio.run(write_run(root))
        content_bytes = sum(path.stat().st_size for path in root.rglob("*") if path.is_file())
        archive_path.parent.mkdir(exist_ok=True)
        with tarfile.open(archive_path, f"w:{archive_path.suffix[1:]}") as archive:
            archive.add(root, ".", filter=remove_ownership)
    print(f"{archive_path}: {archive_path.stat().st_size} bytes, {content_bytes} unpacked")
    assert archive_path.stat().st_size <= MAX_ARCHIVE_BYTES


if __name__ == "__main__":
    # xz finds the repetitions between the copies of the three machines.
    writers = {
        ".tar.gz": write_paused_run,
        "-pardoned.tar.xz": partial(write_paused_run, pardoned_indexes=(FORGER,)),
        "-interrupted.tar.xz": write_interrupted_run,
    }
    for suffix, writer in writers.items():
        if not (path := RELEASES_DIRECTORY / f"{version('roundledger')}{suffix}").exists():
            write_archive(path, writer)
