"""`watch`, and witnesses in `fetch` and `verify`, on real processes."""

import asyncio
import copy
import filecmp
import shutil
import time
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch
from urllib.request import urlopen

import pytest
from prometheus_client.parser import text_string_to_metric_families

from roundledger.client.duties.context import RunResources
from roundledger.client.execution import memory_budget
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import CorruptOperation
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.upload_credentials import (
    FIRST_WITNESS_INDEX,
    CredentialVerifier,
    list_witness_keys,
)
from roundledger.protocol.witnessing import GET_COSIGNATURE, CosignatureReply
from roundledger.training.registry import load_program
from roundledger.verify.watch import supervisor
from roundledger.verify.watch.watcher import Depth, WatchSettings
from tests.cluster.support import start_test_run
from tests.owner.test_restore import TEXT, create_synthetic_run, pause_after_round
from tests.support.commands import (
    TIMEOUT_SECONDS,
    edit_run_file,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_command,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.restores import imitate_volume_snapshot


class WitnessProcess:
    def __init__(self, directory):
        self.directory, self.address = directory, f"127.0.0.1:{find_free_ports()}"
        self.key = run_json("witness-key", directory.name, "--state-directory", directory)[
            "witness"
        ]
        self.text = f"{self.key}@http://{self.address}"
        self.log_path = directory.with_suffix(".log")

    @contextmanager
    def start(self, reader_options, *options):
        options += "--witness", "--listen", self.address, "--state-directory", self.directory
        with start_command(self.log_path, "watch", *reader_options, *options) as child:
            yield child

    def read_metrics(self):
        with urlopen(f"http://{self.address}/metrics", timeout=TIMEOUT_SECONDS) as response:
            families = text_string_to_metric_families(response.read().decode())
        samples = (sample for family in families for sample in family.samples)
        return {item.name.removeprefix("roundledger_watch_"): item.value for item in samples}

    def wait_for_metrics(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            with suppress(OSError, KeyError):
                if condition(metrics := self.read_metrics()):
                    return metrics
            assert time.monotonic() < deadline, self.log_path.read_text()
            time.sleep(0.1)

    def wait_for_round(self, run_id, round_number):
        """Wait until it has cosigned that round of that run."""
        url = f"http://{self.address}/v1/cosignatures/{run_id}/{round_number}"

        def has_note(_):
            with urlopen(url, timeout=TIMEOUT_SECONDS) as response:
                return b"roundledger/" in response.read()

        return self.wait_for_metrics(has_note)


def list_witness_options(*witnesses):
    return [option for item in witnesses for option in ("--witness", item.text)]


@pytest.fixture(scope="module")
def witnessed(tmp_path_factory):
    """A paused run whose owner names three witnesses: a current, a lagging and a silent one."""
    root = tmp_path_factory.mktemp("witnessed")
    current, lagging, silent = witnesses = [WitnessProcess(root / name) for name in "abc"]
    settings = RunSettings(
        witnesses=tuple(f" {item.text}" for item in witnesses),
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 64}),
        rounds=RoundSettings(round_seconds=0.3, window_seconds=0.1, audit_timeout_seconds=30),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096, first_port=find_free_ports()),
    )
    run_id = create_run(path := root / "run", settings, text=TEXT.encode()).run.run_id.hex()
    options = list_reader_options(path)
    with start_nodes(path), current.start(options, "--round", 0), start_volunteer(path, "host"):
        lagging_round = pause_after_round(path, 3)
        arguments = "--state-directory", lagging.directory, "--witness", "--once"
        run_json("watch", *options, *arguments, "--round", 1)
        run_json("resume", path)
        last_round = pause_after_round(path, lagging_round + 2)
        current.wait_for_round(run_id, last_round)
        # It serves its cosignatures although no run answers at its URL.
        (lagging.directory / "location.bin").unlink()
        with lagging.start((f"http://{silent.address}", *options[1:])):
            lagging.wait_for_round(run_id, lagging_round)
            rounds = {"lagging_round": lagging_round, "last_round": last_round}
            yield SimpleNamespace(path=path, options=options, witnesses=witnesses, **rounds)


def test_fetch_takes_the_latest_round_of_a_majority_and_verify_needs_no_witness(
    witnessed, tmp_path
):
    output = tmp_path / "checkpoint"
    report = run_json("fetch", *witnessed.options, "--owner-witnesses", "--output", output)
    assert report["round_number"] == witnessed.lagging_round
    assert f"Round {witnessed.last_round} is final, but" in report["notices"][0]
    arguments = "verify", output, *witnessed.options[1:]
    assert "witnesses" in run_json(*arguments)["checks_not_run"]
    offline = [option for item in witnessed.witnesses for option in ("--witness", item.key)]
    assert "witnesses" in run_json(*arguments, *offline)["checks_run"]
    (output / ".cosignatures").unlink()
    assert run_command(*arguments, *offline).returncode == 5
    assert "witnesses" in run_json(*arguments, "--owner-witnesses")["checks_run"]


def test_round_without_a_majority_is_not_fetched(witnessed, tmp_path):
    arguments = "fetch", *witnessed.options, "--output", tmp_path / "checkpoint"
    current, _, silent = witnessed.witnesses
    for options in (
        ("--owner-witnesses", "--round", witnessed.last_round),
        list_witness_options(current, silent),
        ("--owner-witnesses", *list_witness_options(silent)),
    ):
        result = run_command(*arguments, *options)
        assert result.returncode == 5 and "no cosignature came from" in result.stderr
        assert not any(tmp_path.iterdir())
    assert "same key" in run_failing(*arguments, *list_witness_options(current, current, silent))
    assert "final" in run_failing(*arguments, "--owner-witnesses", "--allow-non-final")
    report = run_json(*arguments, *list_witness_options(current))
    assert report["round_number"] == witnessed.last_round


def test_fetch_steps_back_for_each_list_of_witnesses(witnessed, tmp_path):
    """The user's witness lags by less than the owner's majority."""
    current, call, last_round = (
        witnessed.witnesses[0],
        HttpTransport.call,
        witnessed.lagging_round + 1,
    )

    async def hide_later_rounds(transport, name, endpoint, request, *, timeout_ms):
        reply = await call(transport, name, endpoint, request, timeout_ms=timeout_ms)
        if endpoint is GET_COSIGNATURE and request.round_number > last_round:
            return CosignatureReply(None, min(reply.last_round, last_round))
        return reply

    options = "--owner-witnesses", *list_witness_options(current), "--output", tmp_path
    with patch.object(HttpTransport, "call", hide_later_rounds):
        report = run_json("fetch", *witnessed.options, *options)
    assert report["round_number"] == witnessed.lagging_round


def test_witness_of_both_lists_is_asked_at_the_given_url(witnessed, tmp_path):
    moved = copy.copy(witnessed.witnesses[2])
    moved.address = f"127.0.0.1:{find_free_ports()}"
    options = "--owner-witnesses", "--witness", f"{moved.key}@http://{moved.address}"
    run_id = run_json("status", witnessed.path)["run_id"]
    with moved.start(witnessed.options, "--samples", 0):
        moved.wait_for_round(run_id, witnessed.last_round)
        report = run_json("fetch", *witnessed.options, *options, "--output", tmp_path)
    assert report["round_number"] == witnessed.last_round


def test_once_samples_every_round_or_fails(witnessed, tmp_path):
    arguments = "watch", *witnessed.options, "--once", "--round", 0, "--state-directory"
    finalization = run_json("fetch", *witnessed.options, "--output", tmp_path / "model")[
        "finalization"
    ]
    with patch.object(RunResources, "load_inputs", side_effect=NotFoundError("withheld")):
        assert run_command(*arguments, tmp_path / "state").returncode == 5
    report = run_json(*arguments, tmp_path / "state")
    assert report["samples"] == finalization["lineage_contribution_count"] > 4
    with patch.object(supervisor, "plan_memory", side_effect=ConfigurationError("no memory")):
        assert run_command(*arguments, tmp_path / "first").returncode == 0
        assert run_command(*arguments, tmp_path / "second", "--samples", 1).returncode == 5


def test_listed_witness_reports_a_fake_with_its_credential(witnessed, tmp_path):
    shutil.copy(witnessed.witnesses[2].directory / supervisor.KEY_NAME, tmp_path)
    run, transport = RunDirectory(witnessed.path).read_run(), AsyncMock()
    transport.call.return_value.is_taken = True
    settings = WatchSettings(Depth.LEDGER, is_witness=True)
    watching = supervisor.Supervisor(
        witnessed.options[0],
        run.manifest.owner_key,
        tmp_path,
        supervisor.SupervisorSettings(settings, sample_count=0),
    )

    async def report_fake():
        watcher = await watching._create_watcher(SimpleNamespace(run=run))
        watcher.fakes.add_header(Mock())
        await watcher.fakes.report_next(
            transport, watcher.state, AsyncMock(return_value=["referee-0"])
        )

    asyncio.run(report_fake())
    verifier = CredentialVerifier(run.run_id, list_witness_keys(run.manifest).get)
    assert (
        verifier.find_signer(transport.call.call_args.args[2].credential) == FIRST_WITNESS_INDEX + 2
    )


def test_fake_is_reported_to_the_present_referees(tmp_path):
    path = tmp_path / "run"
    owner_key = create_synthetic_run(path, first_port=find_free_ports()).run.manifest.owner_key
    settings = supervisor.SupervisorSettings(WatchSettings(Depth.LEDGER))
    watching = supervisor.Supervisor(list_reader_options(path)[0], owner_key, tmp_path, settings)

    async def wait_for_count(name):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not watching.counts[name]:  # noqa: ASYNC110
                await asyncio.sleep(0.1)

    def replace_referee(stack):
        run_json("amend", "add-referee", path)
        stack.enter_context(start_command(tmp_path / "log", "node", path / "nodes/referee-1"))
        run_json("amend", "remove-referee", path, "referee-0")

    async def call_without_first_referee(transport, name, *arguments, **options):
        if name == "referee-0":
            raise UnavailableError("its machine is gone")
        return await call(transport, name, *arguments, **options)

    async def run_scenario(stack):
        async with TaskScope() as scope:
            scope.create_task(watching.run())
            await wait_for_count("samples")
            await asyncio.to_thread(replace_referee, stack)
            # To this watcher, every further contribution is a fake.
            with (
                patch("roundledger.verify.watch.sampler.get_claimed_result"),
                patch.object(HttpTransport, "call", call_without_first_referee),
            ):
                await wait_for_count("fake_reports")

    call = HttpTransport.call
    with start_nodes(path), start_volunteer(path, "host"), ExitStack() as stack:
        asyncio.run(run_scenario(stack))
    assert watching.counts["fakes"]


def test_watch_starts_from_a_fetched_checkpoint_and_resumes(witnessed, tmp_path):
    run_json("fetch", *witnessed.options, "--round", 2, "--output", tmp_path / "checkpoint")
    arguments = "watch", *witnessed.options, "--once", "--state-directory", tmp_path / "state"
    assert "not final" in run_command(*arguments, "--round", 999).stderr
    assert "witness-key" in run_failing(*arguments, "--witness")
    report = run_json(*arguments, "--from", tmp_path / "checkpoint")
    assert report["checked_round"] == witnessed.last_round
    assert report["checked_sums"] == report["checked_deltas"] == witnessed.last_round - 2
    assert report["samples"] and not report["fakes"]
    assert run_json(*arguments)["checked_rounds"] == 0
    next(tmp_path.glob("state/*/progress.bin")).write_bytes(b"damaged")
    assert "Delete that file" in run_command(*arguments).stderr
    busy = "--state-directory", witnessed.witnesses[0].directory
    assert "another process" in run_failing("watch", *witnessed.options, *busy)


def test_witness_refuses_an_older_copy_of_its_directory(witnessed, tmp_path):
    directory, backup = WitnessProcess(tmp_path / "witness").directory, tmp_path / "backup"
    arguments = "watch", *witnessed.options, "--witness", "--once", "--samples", 0
    shutil.copytree(directory, backup)
    assert run_json(*arguments, "--state-directory", directory)["cosignatures"]
    shutil.copytree(directory, moved := tmp_path / "moved")
    for path in backup.rglob("*"):  # As `rsync` does, which skips the unchanged files.
        target = directory / path.relative_to(backup)
        if path.is_file() and not (target.exists() and filecmp.cmp(path, target, shallow=False)):
            shutil.copy2(path, target)
    for path in directory, backup, moved:
        assert "is a copy" in run_failing(*arguments, "--state-directory", path)
    for options in ["--moved"], []:
        run_json(*arguments, "--state-directory", moved, *options)


def test_plain_watcher_does_not_renew_the_stamp_of_a_copy(witnessed, tmp_path):
    directory, backup = WitnessProcess(tmp_path / "witness").directory, tmp_path / "backup"
    arguments = "watch", *witnessed.options, "--once", "--samples", 0, "--state-directory"
    assert run_json(*arguments, directory, "--witness")["cosignatures"]
    shutil.copytree(directory, backup)
    report = run_json(*arguments, backup)
    assert "is a copy" in run_failing(*arguments, backup, "--witness")
    assert not report["cosignatures"]


def test_finding_survives_a_restart_and_invalidates_older_copies(witnessed, tmp_path):
    directory = WitnessProcess(tmp_path / "witness").directory
    arguments = "watch", *witnessed.options, "--once", "--round", 0, "--samples", 0, "--witness"
    arguments += "--state-directory", directory, "--depth", "deltas"
    old_stamp = (directory / "stamps/witness").read_bytes()
    with patch("roundledger.verify.watch.tensor_check.hash_weights", return_value=bytes(32)):
        first = run_command(*arguments)
    # As after the servers have pruned what shows the error.
    for result in first, run_command(*arguments):
        assert result.returncode == 1 and "that round 1 committed" in result.stderr
    assert not list(directory.glob("*/cosignatures.bin"))
    next(directory.glob("finding-*.bin")).unlink()
    (directory / "stamps/witness").write_bytes(old_stamp)
    assert "is a copy" in run_failing(*arguments)


def test_wrong_key_ends_the_command_only_before_the_run_has_answered(witnessed, tmp_path):
    url, _, key = witnessed.options
    options = "--state-directory", tmp_path, "--samples", 0
    assert "key" in run_failing("watch", url, "--owner-key", "0" * 64, *options)
    run_json("watch", url, "--owner-key", key, *options, "--once")
    assert "another owner key" in run_failing("watch", url, "--owner-key", "0" * 64, *options)
    with patch(
        "roundledger.client.calls.connection.verify_manifest", side_effect=VerificationError("x")
    ):
        assert run_command("watch", *witnessed.options, *options, "--once").returncode == 5


def test_witness_proves_a_real_fork_and_follows_the_restore_and_a_hand_over(tmp_path):
    path, restored, last = tmp_path / "run", tmp_path / "restored", tmp_path / "last"
    run_id = create_synthetic_run(path, first_port=find_free_ports()).run.run_id.hex()
    witness, options = WitnessProcess(tmp_path / "witness"), list_reader_options(path)
    with ExitStack() as stack:
        with start_nodes(path), start_volunteer(path, "first"):
            backup_round = pause_after_round(path, 2)
            run_json("backup", path, tmp_path / "backup")
        shutil.copytree(path / "nodes", tmp_path / "snapshot")
        with start_nodes(path), start_volunteer(path, "second"), witness.start(options) as child:
            run_json("resume", path)
            witness.wait_for_round(run_id, forked_round := backup_round + 3)
            witness.wait_for_round(run_id, pause_after_round(path, forked_round))
            child.kill()
        shutil.rmtree(path / "nodes")
        imitate_volume_snapshot((tmp_path / "snapshot").rename(path / "nodes"))
        with start_nodes(path), start_volunteer(path, "third"), start_volunteer(path, "fourth"):
            run_json("resume", path)
            wait_for_status(path, lambda status: status["final_round"] >= forked_round)
            result = run_command("watch", *options, "--state-directory", witness.directory)
            assert result.returncode == 4, result.stderr
            stack.enter_context(witness.start(options))
            witness.wait_for_metrics(lambda metrics: metrics["forks_total"] == 1)
            fetch = "fetch", *options, *list_witness_options(witness), "--output", tmp_path / "out"
            result = run_command(*fetch, "--round", forked_round)
            assert result.returncode == 4 and "cosigned another checkpoint" in result.stderr
        result = run_command("verify", *witness.directory.glob("fork-*.proof"), *options[1:])
        assert result.returncode == 4 and "The replicas signed" in result.stdout
        shutil.rmtree(path)
        restored_id = run_json("restore", tmp_path / "backup", restored)["run_id"]
        stack.enter_context(start_nodes(restored))
        stack.enter_context(start_volunteer(restored, "fifth"))
        run_json("resume", restored)
        metrics = witness.wait_for_round(restored_id, 1)
        assert metrics["lost_rounds_total"] >= 3 and not metrics["is_stopped"]
        run_json("hand-over", restored, last, "--draft")
        edit_run_file(last, first_port=find_free_ports(), text_file=f'"{path}.txt"')
        last_id = run_json("hand-over", restored, last)["run_id"]
        stack.enter_context(start_nodes(last))
        witness.wait_for_round(last_id, 1)
        witness.wait_for_round(restored_id, run_json("status", restored)["final_round"])
        assert run_json(*fetch)["run_id"] == last_id


def test_witness_cosigns_every_round_across_a_rollback_and_a_failover(tmp_path):
    witness, path = WitnessProcess(tmp_path / "witness"), tmp_path / "run"

    async def run_scenario():
        async with start_test_run(path, 3, round_seconds=2, last_round=8) as test_run:
            run, cluster = test_run.run, test_run.cluster
            options = cluster.node_urls["replica-0"], "--owner-key", run.manifest.owner_key.hex()
            with ExitStack() as stack:
                stack.enter_context(witness.start(options, "--round", 0))
                await asyncio.to_thread(witness.wait_for_metrics, lambda item: item["is_current"])
                await test_run.start_hosts(3, {1: [CorruptOperation(first_round=2)]})
                await test_run.wait_for_state(lambda state: state.epoch and state.final_round >= 2)
                cluster.kill_nodes(await cluster.find_leader(), "aggregator-1")
                await test_run.wait_for_state(lambda state: state.is_run_complete)
                for number in range(1, 9):
                    metrics = await asyncio.to_thread(
                        witness.wait_for_round, run.run_id.hex(), number
                    )
                await asyncio.to_thread(stack.close)
        return metrics

    metrics = asyncio.run(run_scenario())
    assert metrics["checked_steps_total"] == metrics["checked_sums_total"] == 8
    assert metrics["rollbacks"] and not metrics["is_stopped"]


def test_tensors_and_samples_share_the_memory_limit(witnessed, tmp_path):
    recipe = RunDirectory(witnessed.path).read_run().manifest.recipe
    weights_bytes = 4 * recipe.parameter_count
    host_bytes = 2 * weights_bytes + load_program(recipe).fit_memory().execution_bytes

    def run_watcher(spare_bytes, *options):
        limit = Mock(return_value=memory_budget.PROCESS_BYTES + spare_bytes)
        directory = tmp_path / "-".join(map(str, (spare_bytes, *options)))
        with (
            patch.object(memory_budget, "read_memory_limit_bytes", limit),
            patch.object(supervisor, "read_memory_limit_bytes", limit, create=True),
        ):
            arguments = *witnessed.options, "--once", "--state-directory", directory, *options
            return run_command("watch", *arguments)

    assert "--depth updates needs" in run_watcher(weights_bytes).stderr
    assert run_watcher(weights_bytes, "--depth", "ledger").returncode == 0
    assert run_watcher(host_bytes, "--depth", "ledger", "--samples", 1).returncode == 0
    limit_bytes = host_bytes + 2 * weights_bytes
    assert run_watcher(limit_bytes, "--depth", "deltas", "--samples", 1).returncode == 5
