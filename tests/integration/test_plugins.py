"""Plug-ins with mistakes, on real processes. Nobody is convicted, and status names the cause."""

import asyncio
import importlib
import os
import py_compile
import select
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from random import Random
from unittest.mock import Mock, patch

import pytest

from roundledger.client.duties.context import RunResources
from roundledger.client.enrollment.invitation import format_invitation
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.worker import LENGTH_BYTES, Setup, VerifyProgram, WorkerRequest
from roundledger.harness.cluster import LocalCluster
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, VerificationError
from roundledger.server.referee.conviction_guard import MIN_MASS_CONVICTION_COUNT
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.settings import RefereeSettings
from roundledger.storage.installed_programs import (
    ReleaseGuard,
    compute_installed_digest,
    compute_release_digest,
    has_release_changed,
    import_release,
    verify_installed_program,
)
from roundledger.training.registry import build_recipe, compute_known_answer, load_program
from roundledger.training.self_test import compute_program_digest
from roundledger.verify.programs import load_verified_program
from tests.support.commands import (
    TIMEOUT_SECONDS,
    run_json,
    start_cluster,
    start_command,
    wait_for_status,
)
from tests.support.runs import TEST_TEXT

HOST_COUNT = 3
RARE_ENVIRONMENT = {"PYTHONHASHSEED": "123456"}
PLUGIN_SOURCE = """
import os
import numpy as np
from roundledger.training.graph import Operation, Step, ValueType
from roundledger.training.program import Program, build_encode_step, build_load_operation

def train_weights(context, weights):
    round_number, host_index = context.slot.round_number, context.slot.host_index
    return (weights + ({expression})).astype(np.int32)

class ToyProgram(Program):
    KNOWN_ANSWER = "{known_answer}"
    get_tensor_shapes = classmethod(lambda cls, settings: dict(weights=(64,)))

    def build_steps(self):
        load = build_load_operation(self.recipe, "loaded", 2**19)
        train = Operation("trained", ("loaded",), ValueType((64,)), train_weights)
        return [Step([load, train]), build_encode_step(self.recipe, "trained")]
"""
SET_ORDER = "ord(next(iter(set('abcdefghijklmnopqrstuvwxyz')))) * (np.arange(64) > 0) + 9"


@pytest.fixture
def install_plugin(tmp_path, monkeypatch):
    """Return a function that installs a plug-in which adds `expression` to the weights."""
    site_directory = tmp_path / "site"
    (metadata_directory := site_directory / "toy-1.dist-info").mkdir(parents=True)
    entry_points = "[roundledger.programs]\ntoy = toy:ToyProgram\n"
    (metadata_directory / "entry_points.txt").write_text(entry_points)
    monkeypatch.setenv("PYTHONPATH", str(site_directory))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setattr("sys.dont_write_bytecode", True)

    def write_source(**fields):
        (site_directory / "toy.py").write_text(PLUGIN_SOURCE.format(**fields))
        monkeypatch.syspath_prepend(site_directory)
        sys.modules.pop("toy", None)

    def install_release(expression):
        write_source(expression=expression, known_answer="")
        write_source(expression=expression, known_answer=compute_known_answer("toy"))

    return install_release


def create_toy_run(path, host_count=HOST_COUNT, replica_count=1):
    settings = RunSettings(
        training=TrainingSettings("toy"),
        rounds=RoundSettings(
            round_seconds=1,
            start_host_count=host_count,
            min_contributions=max(1, host_count - 1),
        ),
        audits=AuditSettings(audit_rate=1),
        cluster=ClusterSettings(replica_count=replica_count, beacon_length=4096),
    )
    return create_run(path, settings, text=TEST_TEXT)


def start_volunteer(path, owner, is_auditor=True):
    return start_join(path, *owner.create_invitations(1, is_auditor=is_auditor))


def start_join(path, invitation):
    directory = path / f"volunteer-{invitation.invite.body.participant_index}"
    arguments = ("join", format_invitation(invitation), "--state-directory", directory)
    return start_command(path / "volunteers.log", *arguments)


def get_problems(status):
    return {item["code"]: item["message"] for node in status["nodes"] for item in node["problems"]}


def wait_for_finality(path, round_number):
    """Return the status once `round_number` is final or somebody is convicted."""
    return wait_for_status(
        path, lambda item: item["final_round"] >= round_number or item["conviction_count"]
    )


def test_init_refuses_a_dependence_on_set_order_in_4_percent_of_slots(tmp_path, install_plugin):
    install_plugin(f"{SET_ORDER} if (7 * round_number + 3 * host_index) % 25 == 3 else 100")
    with pytest.raises(ConfigurationError, match="'toy' is not deterministic"):
        create_toy_run(tmp_path / "run")
    assert not (tmp_path / "run").exists()


@pytest.mark.long
def test_slot_that_depends_on_set_order_is_struck(tmp_path, install_plugin):
    install_plugin(f"{SET_ORDER} if round_number in (3, 4, 5, 6) and host_index == 0 else 100")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        volunteers = [stack.enter_context(start_volunteer(path, owner)) for _ in range(HOST_COUNT)]
        status = wait_for_finality(path, 8)
        assert [volunteer.get_exit_status() for volunteer in volunteers] == [None] * HOST_COUNT
    assert status["conviction_count"] == 0
    assert "'toy' is not deterministic" in get_problems(status)["varying_result"]


def test_another_release_stops_the_referee_and_new_volunteers_only(tmp_path, install_plugin):
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run")
    install_plugin("200")
    with start_cluster(path), ExitStack() as stack:
        wait_for_status(path, lambda item: "program_mismatch" in get_problems(item))
        with start_volunteer(path, owner) as volunteer:
            volunteer.stdout.read()
        assert "install the release that `init` used" in (path / "volunteers.log").read_text()
        install_plugin("100")
        for _ in range(HOST_COUNT):
            stack.enter_context(start_volunteer(path, owner))
        status = wait_for_status(path, lambda item: item["head_round"] > 5)
    assert status["conviction_count"] == 0
    assert "program_mismatch" in get_problems(status)


def test_value_of_a_rare_hash_seed_convicts_nobody(tmp_path, install_plugin):
    """Only the hash seed in the environment of host 0 gives another value."""
    code = "print(hash('toy'))"
    rare_hash = int(subprocess.check_output([sys.executable, "-c", code], env=RARE_ENVIRONMENT))
    install_plugin(f"101 if hash('toy') == {rare_hash} and round_number == 3 else 100")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        with patch.dict("os.environ", RARE_ENVIRONMENT):
            stack.enter_context(start_volunteer(path, owner))
        for _ in range(1, HOST_COUNT):
            stack.enter_context(start_volunteer(path, owner))
        assert wait_for_finality(path, 5)["conviction_count"] == 0


@pytest.mark.long
def test_value_of_one_volunteer_hash_seed_is_struck(tmp_path, install_plugin):
    install_plugin("101 if os.getenv('PYTHONHASHSEED') == '1' and round_number in (3, 4) else 100")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        for _ in range(HOST_COUNT):
            stack.enter_context(start_volunteer(path, owner))
        status = wait_for_finality(path, 5)
    assert status["conviction_count"] == 0
    assert "gave 2 different results" in get_problems(status)["varying_result"]


def test_slot_that_raises_everywhere_but_on_its_host_is_struck(tmp_path, install_plugin):
    is_affected = "round_number in (3, 4) and host_index == 0 and not os.getenv('TOY_SUCCEEDS')"
    install_plugin(f"[][0] if {is_affected} else 100")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        with patch.dict("os.environ", TOY_SUCCEEDS="1"):
            stack.enter_context(start_volunteer(path, owner))
        auditors = [stack.enter_context(start_volunteer(path, owner)) for _ in range(1, HOST_COUNT)]
        status = wait_for_finality(path, 5)
        assert [auditor.get_exit_status() for auditor in auditors] == [None] * len(auditors)
    assert status["conviction_count"] == 0
    assert "IndexError" in get_problems(status)["varying_result"]


def test_release_that_differs_only_in_a_future_slot_signs_nothing(tmp_path, install_plugin):
    """No test of its results can tell this release from the run's."""
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run")

    async def upgrade_referee():
        async with LocalCluster(path) as cluster:
            with ExitStack() as stack:
                for _ in range(HOST_COUNT):
                    stack.enter_context(start_volunteer(path, owner, is_auditor=False))
                status = await asyncio.to_thread(wait_for_finality, path, 2)
                round_number = status["head_round"] + 6
                install_plugin(f"200 if round_number == {round_number} and host_index < 9 else 100")
                cluster.restart_nodes("referee-0")
                volunteer = stack.enter_context(start_volunteer(path, owner))
                await asyncio.wait_for(volunteer.wait_for_exit(), TIMEOUT_SECONDS)
                status = await asyncio.to_thread(
                    wait_for_status,
                    path,
                    lambda item: (
                        "program_mismatch" in get_problems(item) or item["conviction_count"]
                    ),
                )
                await asyncio.to_thread(stack.close)
                return status

    status = asyncio.run(upgrade_referee())
    assert status["conviction_count"] == 0
    for text in (get_problems(status)["program_mismatch"], (path / "volunteers.log").read_text()):
        assert "another version or other source files" in text
    load_verified_program(owner.run.manifest)


def test_release_is_its_version_and_sources_with_any_line_ends(tmp_path, install_plugin):
    install_plugin("100")
    digest, source_path = compute_release_digest("toy"), tmp_path / "site" / "toy.py"
    source_path.write_bytes(source_path.read_bytes().replace(b"\n", b"\r\n"))
    assert compute_release_digest("toy") == digest
    (tmp_path / "site" / "toy-1.dist-info" / "METADATA").write_text("Version: 2\n")
    assert compute_release_digest("toy") != digest


@pytest.mark.parametrize("is_during_import", [False, True])
def test_process_that_imported_an_earlier_release_signs_nothing(
    tmp_path, install_plugin, is_during_import
):
    install_plugin("101 if round_number == 3 else 100")
    recipe, source_path = build_recipe("toy", text=TEST_TEXT), tmp_path / "site" / "toy.py"
    program_digest, source = compute_installed_digest(load_program(recipe)), source_path.read_text()
    install_plugin("100")
    if is_during_import:
        installation = f"import pathlib; pathlib.Path(__file__).write_text({source!r})"
        source_path.write_text(source_path.read_text() + installation)
    program = RunResources(Mock(manifest=Mock(recipe=recipe, format_version=2)), ()).program
    source_path.write_text(source)
    with pytest.raises(VerificationError, match="start it again"):
        verify_installed_program(program, program_digest)
    del sys.modules["toy"]
    verify_installed_program(load_program(recipe), program_digest)


@pytest.mark.parametrize("entry_point", ["other = toy:ToyProgram", "toy = toy:NewProgram"])
def test_new_release_is_noticed_under_another_name(tmp_path, install_plugin, entry_point):
    install_plugin("100")
    import_release("toy")
    assert not has_release_changed("toy")
    site, program_name = tmp_path / "site", entry_point.split()[0]
    (site / "toy.py").write_text((site / "toy.py").read_text() + "NewProgram = ToyProgram")
    (site / "toy-1.dist-info/entry_points.txt").write_text(f"[roundledger.programs]\n{entry_point}")
    assert has_release_changed(program_name)
    import_release(program_name)
    assert has_release_changed(program_name)


def test_installation_during_a_run_stops_the_signing_of_results(tmp_path, install_plugin):
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run")
    output = bytearray()

    def has_refused_or_convicted(status):
        for pipe in select.select([item.stdout for item in volunteers], [], [], 0)[0]:
            output.extend(os.read(pipe.fileno(), 2**16))
        return b"no result is signed" in output or status["conviction_count"]

    with start_cluster(path), ExitStack() as stack:
        volunteers = [stack.enter_context(start_volunteer(path, owner)) for _ in range(HOST_COUNT)]
        wait_for_finality(path, 1)
        (tmp_path / "site" / "toy-1.dist-info" / "METADATA").write_text("Version: 2\n")
        assert wait_for_status(path, has_refused_or_convicted)["conviction_count"] == 0
        assert [item.get_exit_status() for item in volunteers] == [None] * HOST_COUNT


def test_referee_returns_no_result_after_an_installation(tmp_path, install_plugin):
    install_plugin("100")
    context = Mock(
        run=create_toy_run(tmp_path / "run").run,
        node_urls={},
        random=Random(0),
        nodes=Mock(voter_names=[]),
    )

    def install_during_computation():
        yield 1, None
        (tmp_path / "site" / "toy-1.dist-info" / "METADATA").write_text("Version: 2\n")

    async def compute_result():
        engine = ComputeEngine()
        await Evaluator(context, RefereeSettings(), engine, Mock(), Mock()).run_self_test()
        await engine.run_computation(Mock(purpose=0), install_during_computation())

    with pytest.raises(CorruptMemoryError, match="no result is signed"):
        asyncio.run(compute_result())


def test_release_guard_still_raises_after_the_files_are_restored(tmp_path, install_plugin):
    install_plugin("100")
    import_release("toy")
    guard, source = ReleaseGuard("toy"), (path := tmp_path / "site" / "toy.py").read_text()
    guard.verify_unchanged()
    path.unlink()
    with pytest.raises(VerificationError, match="cannot read"):
        guard.verify_unchanged()
    for text in (source + "RELEASE = 2", source):
        path.write_text(text)
        with pytest.raises(VerificationError, match="no result is signed"):
            guard.verify_unchanged()


def test_new_release_is_noticed_after_a_script_has_imported_the_plugin(tmp_path, install_plugin):
    install_plugin("101 if round_number == 3 else 100")
    source = (source_path := tmp_path / "site" / "toy.py").read_text()
    install_plugin("100")
    importlib.import_module("toy")
    source_path.write_text(source)
    import_release("toy")
    assert has_release_changed("toy")


@pytest.mark.parametrize("module_name", ["toy_dependency", "toy.compiled"])
def test_replacement_of_an_unpinned_module_is_noticed(tmp_path, install_plugin, module_name):
    # Another test on this worker may have imported a different module of that name.
    sys.modules.pop(module_name, None)
    install_plugin("100")
    (package := tmp_path / "site" / "toy").mkdir()
    package.with_suffix(".py").rename(package / "__init__.py")

    def install_modules(source):
        (path := package.with_name("toy_dependency.py")).write_text(source)
        py_compile.compile(path, package / "compiled.pyc", doraise=True)
        importlib.invalidate_caches()

    install_modules("RELEASE = 1")
    import_release("toy")
    guard = ReleaseGuard("toy")
    install_modules("RELEASE = 22")
    importlib.import_module(module_name)
    release = sys.modules.pop(module_name).RELEASE
    with suppress(VerificationError):
        guard.verify_unchanged()
        assert release == 1


def test_manifest_that_pins_no_release_still_verifies(install_plugin):
    install_plugin("100")
    program = load_program(build_recipe("toy", text=TEST_TEXT))
    program_digest = compute_program_digest(program)
    assert program_digest != compute_installed_digest(program)
    verify_installed_program(program, program_digest)


JOIN_SCRIPT = """
import asyncio, os, sys
import roundledger

async def join_run():
    {statement}
    async with roundledger.join_run(*sys.argv[1:], may_restart_process={may_restart}):
        print("joined with", os.environ["PYTHONHASHSEED"])

import roundledger.client.volunteer
asyncio.run(join_run())
"""


def test_no_script_runs_a_plugin_under_an_unpinned_hash_seed(tmp_path, install_plugin):
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run")
    set_platform = "from roundledger.client.execution import hash_seeds as module; " + (
        "module.sys = type('System', (), vars(sys) | dict(platform='win32'))"
    )

    def run_script(statement, may_restart):
        script = JOIN_SCRIPT.format(statement=statement, may_restart=may_restart)
        arguments = [sys.executable, "-c", script, token, tmp_path / "volunteer"]
        result = subprocess.run(
            arguments, env=os.environ | RARE_ENVIRONMENT, capture_output=True, text=True
        )
        return result.stderr if result.returncode else result.stdout

    with start_cluster(path):
        token = format_invitation(*owner.create_invitations(1))
        for statement in ("pass", "os.environ['PYTHONHASHSEED'] = '1'"):
            assert "start Python with PYTHONHASHSEED=1" in run_script(statement, False)
        for statement in ("pass", set_platform):
            assert run_script(statement, True) == "joined with 1\n"


def test_worker_exits_quietly_when_its_parent_dies(tmp_path, install_plugin):
    install_plugin("100")
    setup = Setup(create_toy_run(tmp_path / "run").run.manifest, "cpu")
    frames = map(encode, (setup, WorkerRequest(VerifyProgram())))
    data = b"".join(len(frame).to_bytes(LENGTH_BYTES) + frame for frame in frames)
    for sent_data in (b"", data[:-1], data):
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        command = [sys.executable, "-m", Setup.__module__, str(os.getpid())]
        with subprocess.Popen(command, **pipes) as worker:
            worker.stdout.close()
            worker.stdin.write(sent_data)
            worker.stdin.close()
            assert (worker.stderr.read(), worker.wait()) == (b"", 0)


def test_dependency_that_passes_the_self_test_convicts_nobody(tmp_path, install_plugin):
    """Its releases differ only in slots that the manifest's `program_digest` does not cover."""

    def install_dependency(expression):
        source = f"compute_offset = lambda round_number, host_index: {expression}"
        (tmp_path / "site" / "toy_dependency.py").write_text(source)

    install_dependency("100")
    install_plugin("__import__('toy_dependency').compute_offset(round_number, host_index)")
    owner = create_toy_run(path := tmp_path / "run")

    async def upgrade_referee():
        async with LocalCluster(path) as cluster:
            with ExitStack() as stack:
                for _ in range(HOST_COUNT):
                    stack.enter_context(start_volunteer(path, owner, is_auditor=False))
                await asyncio.to_thread(wait_for_finality, path, 2)
                install_dependency(
                    f"200 if round_number > 1 and host_index <= {HOST_COUNT} else 100"
                )
                cluster.restart_nodes("referee-0")
                status = await asyncio.to_thread(
                    wait_for_status,
                    path,
                    lambda item: (
                        "program_mismatch" in get_problems(item) or item["conviction_count"]
                    ),
                )
                assert status["conviction_count"] == 0
                volunteer = stack.enter_context(start_volunteer(path, owner))
                await asyncio.wait_for(volunteer.wait_for_exit(), TIMEOUT_SECONDS)
                await asyncio.to_thread(stack.close)

    asyncio.run(upgrade_referee())
    assert "install the release of program 'toy'" in (path / "volunteers.log").read_text()


def test_restarted_host_signs_no_second_value_of_a_varying_slot(tmp_path, install_plugin):
    """The slot reads its value from a FIFO. Its first header reaches one aggregator of three."""
    os.mkfifo(fifo_path := tmp_path / "value")
    is_affected = "(round_number, host_index) == (2, 0)"
    install_plugin(f"int(open('{fifo_path}').read()) if {is_affected} else 100")
    owner = create_toy_run(path := tmp_path / "run", host_count=1, replica_count=3)

    def open_fifo(host):
        while True:
            assert host.get_exit_status() is None
            with suppress(OSError):  # The slot has not opened the other end yet.
                return os.fdopen(os.open(fifo_path, os.O_WRONLY | os.O_NONBLOCK), "w")
            time.sleep(0.05)

    def compute_slot(cluster, invitation, value, expected_text):
        with start_join(path, invitation) as host:
            with open_fifo(host) as fifo:
                cluster.kill_nodes("aggregator-1", "aggregator-2")
                fifo.write(str(value))
            endings = (b"not stored on a majority", b"signed another", b"convicted")
            line = next(line for line in host.stdout if any(text in line for text in endings))
        assert expected_text in line

    async def restart_host():
        async with LocalCluster(path) as cluster:
            compute = partial(compute_slot, cluster, *owner.create_invitations(1))
            await asyncio.to_thread(compute, 50, b"not stored on a majority")
            await asyncio.to_thread(compute, 200, b"this key signed another result")
            return await asyncio.to_thread(run_json, "status", path)

    assert asyncio.run(restart_host())["conviction_count"] == 0


def test_mass_conviction_is_reported_and_proceeds_on_a_correct_referee(tmp_path, install_plugin):
    install_plugin("200 if round_number == 8 and os.getenv('TOY_CHEATS') else 100")
    owner = create_toy_run(path := tmp_path / "run", host_count=MIN_MASS_CONVICTION_COUNT + 1)
    with start_cluster(path), ExitStack() as stack:
        with patch.dict("os.environ", TOY_CHEATS="1"):
            for _ in range(MIN_MASS_CONVICTION_COUNT + 1):
                stack.enter_context(start_volunteer(path, owner, is_auditor=False))
        wait_for_status(path, lambda item: "mass_conviction" in get_problems(item))
        status = wait_for_status(
            path, lambda item: item["conviction_count"] >= MIN_MASS_CONVICTION_COUNT
        )
    assert status["final_round"] > 0
    assert "program_mismatch" not in get_problems(status)
