"""Files change under a running plug-in. Only those that can reach a result stop the signing."""

import asyncio
import hashlib
import importlib
import os
import select
import shutil
import subprocess
import sys
from base64 import urlsafe_b64encode
from contextlib import ExitStack
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock, Mock, patch

import numpy as np
import pytest
import safetensors.numpy

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import ProgramRunner
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import CorruptMemoryError, VerificationError
from roundledger.server.referee.confirmer import ProcessConfirmer
from roundledger.server.referee.evaluator import Evaluator, NoResultError
from roundledger.server.referee.settings import RefereeSettings
from roundledger.storage import imported_files, load_monitor
from roundledger.storage.installed_programs import (
    ReleaseGuard,
    find_outdated_import,
    import_release,
)
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.registry import build_initial_weights, build_recipe, load_program
from tests.integration.test_plugins import (
    HOST_COUNT,
    JOIN_SCRIPT,
    create_toy_run,
    install_plugin,  # noqa: F401
    start_volunteer,
    wait_for_finality,
)
from tests.support.commands import start_cluster, wait_for_status
from tests.support.runs import TEST_TEXT

READ_RESOURCE = "__import__('pkgutil').get_data('{}', 'offset.txt').split()[-1]"
# By file: the expression with which the plug-in loads its offset from there.
LOADERS = {
    "toy/lazy.py": "__import__('toy.lazy').lazy.OFFSET",
    "toy/nested/__init__.py": "__import__('toy.nested').nested.OFFSET",
    "toy/offset.txt": READ_RESOURCE.format("toy"),
    "toy_module.py": "__import__('toy_module').OFFSET",
    "toy_library/lazy.py": "__import__('toy_library.lazy').lazy.OFFSET",
    "toy_library/offset.txt": READ_RESOURCE.format("toy_library"),
}


def forget_modules():
    for name in [name for name in sys.modules if name.startswith("toy")]:
        del sys.modules[name]
    for name in [name for name in imported_files._imported_files if name.startswith("toy")]:
        del imported_files._imported_files[name]
    imported_files._searches.clear()
    imported_files.import_times.clear()
    load_monitor._monitors.clear()
    importlib.invalidate_caches()


def write_offset(path, offset):
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    path.write_text(f"OFFSET = {offset}")


def write_record(site):
    """List every file with its digest, as an installer does."""
    rows = []
    for path in [path for path in site.rglob("*") if path.is_file()]:
        digest = urlsafe_b64encode(hashlib.sha256(path.read_bytes()).digest()).decode().rstrip("=")
        rows.append(f"{path.relative_to(site)},sha256={digest},{path.stat().st_size}\n")
    (site / "toy-1.dist-info" / "RECORD").write_text("".join(rows))


@pytest.fixture
def install_package(tmp_path, install_plugin):  # noqa: F811
    """Return a function that installs a package which evaluates `loader` once `trigger` exists."""

    def install_files(loader, has_record=True):
        install_plugin(f"int({loader}) if os.path.exists('{tmp_path}/trigger') else 100")
        site = tmp_path / "site"
        for name in (*LOADERS, "toy_library/__init__.py"):
            write_offset(site / name, 100)
        (site / "toy.py").rename(site / "toy" / "__init__.py")
        (site / "toy-1.dist-info" / "METADATA").write_text("Name: toy\nVersion: 1\n")
        if has_record:
            write_record(site)
        forget_modules()
        return site

    yield install_files
    forget_modules()


def start_guarded_program(tmp_path):
    """Return a function that computes a slot as a volunteer does, with the late load."""
    import_release("toy")
    program, engine = load_program(build_recipe("toy", text=TEST_TEXT)), ComputeEngine()
    engine.verify_environment = ReleaseGuard("toy").verify_unchanged
    weights, runner = build_initial_weights(program), ProgramRunner(program, engine)
    (tmp_path / "trigger").touch()
    slot = Slot(1, weights.digest, 0)
    return lambda: asyncio.run(runner.execute_slot(slot, weights, WholeDataset(TEST_TEXT)))


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("file_name", LOADERS)
def test_late_load_of_a_changed_file_gives_no_result(
    tmp_path, install_package, file_name, has_record
):
    site = install_package(LOADERS[file_name], has_record)
    compute_slot = start_guarded_program(tmp_path)
    for offset in (200, 100):
        write_offset(site / file_name, offset)
        os.utime(site / file_name, (1, 1))  # uv and rsync keep an old modification time.
        with pytest.raises(VerificationError, match="no result is signed"):
            compute_slot()


@pytest.mark.parametrize("file_name", ["toy/lazy.py", "toy/offset.txt", "toy_library/lazy.py"])
def test_volunteer_that_loads_a_changed_file_late_is_not_convicted(
    tmp_path, install_package, file_name
):
    own_site = shutil.copytree(install_package(LOADERS[file_name]), tmp_path / "volunteer-site")
    owner, output = create_toy_run(path := tmp_path / "run"), bytearray()

    def has_refused_or_convicted(status):
        if select.select([volunteer.stdout], [], [], 0)[0]:
            output.extend(os.read(volunteer.stdout.fileno(), 2**16))
        return b"no result is signed" in output or status["conviction_count"]

    with start_cluster(path), ExitStack() as stack:
        with patch.dict("os.environ", PYTHONPATH=str(own_site)):
            volunteer = stack.enter_context(start_volunteer(path, owner))
        for _ in range(1, HOST_COUNT):
            stack.enter_context(start_volunteer(path, owner))
        wait_for_finality(path, 1)
        write_offset(own_site / file_name, 200)
        (tmp_path / "trigger").touch()
        status = wait_for_status(path, has_refused_or_convicted)
        assert wait_for_finality(path, status["head_round"] + 2)["conviction_count"] == 0
        assert volunteer.get_exit_status() is None


@pytest.mark.parametrize("file_name", ["toy/lazy.py", "toy/nested/__init__.py"])
def test_change_between_the_import_and_the_guard_is_noticed(tmp_path, install_package, file_name):
    site = install_package(LOADERS[file_name])
    import_release("toy")
    write_offset(site / file_name, 200)
    compute_slot = start_guarded_program(tmp_path)
    with pytest.raises(VerificationError, match="no result is signed"):
        compute_slot()


def test_changed_module_is_not_executed(tmp_path, install_package):
    site = install_package(LOADERS["toy/lazy.py"])
    compute_slot = start_guarded_program(tmp_path)
    write_offset(site / "toy/lazy.py", 200)
    with pytest.raises(VerificationError, match="no result is signed"):
        compute_slot()
    assert "toy.lazy" not in sys.modules


def test_changed_extension_module_is_noticed(tmp_path, install_package):
    site = install_package("__import__('toy_library._speedups') and 100")
    path = shutil.copy(
        importlib.import_module("markupsafe._speedups").__file__, site / "toy_library"
    )
    write_record(site)
    compute_slot = start_guarded_program(tmp_path)
    with Path(path).open("ab") as file:
        file.write(b"another build")
    with pytest.raises(VerificationError, match=r"_speedups.* has changed"):
        compute_slot()


@pytest.mark.parametrize(
    ("package_name", "has_record"), [("toy", True), ("toy_library", True), ("toy", False)]
)
def test_changed_file_that_native_code_reads_is_noticed(
    tmp_path, install_package, package_name, has_record
):
    path = tmp_path / "site" / package_name / "offset.safetensors"
    site = install_package(
        f"__import__('safetensors').numpy.load_file('{path}')['offset'][0]", has_record
    )
    safetensors.numpy.save_file({"offset": np.array([100])}, path)
    if has_record:
        write_record(site)
    compute_slot = start_guarded_program(tmp_path)
    safetensors.numpy.save_file({"offset": np.array([200])}, path)
    with pytest.raises(VerificationError, match=r"offset\.safetensors has changed"):
        compute_slot()


@pytest.mark.parametrize("file_name", LOADERS)
def test_same_release_may_be_removed_and_installed_again(tmp_path, install_package, file_name):
    site = install_package(LOADERS[file_name])
    compute_slot = start_guarded_program(tmp_path)
    backup = site.rename(tmp_path / "backup")
    if not file_name.endswith(".py"):  # A failed read stops the signing, as the next test shows.
        (tmp_path / "trigger").unlink()
    for action in (compute_slot, lambda: ReleaseGuard("toy")):
        with pytest.raises(VerificationError, match="'toy' is not installed"):
            action()
    shutil.copytree(backup, site, copy_function=shutil.copy)
    (tmp_path / "trigger").touch()
    compute_slot()


@pytest.mark.parametrize("file_name", ["toy/offset.txt", "toy_library/offset.txt"])
def test_default_for_a_removed_file_gives_no_result(tmp_path, install_package, file_name):
    site = install_package(LOADERS["toy/lazy.py"])
    (site / "toy/lazy.py").write_text(
        f"try: exec(open('{site / file_name}').read())\nexcept OSError: OFFSET = 200"
    )
    compute_slot = start_guarded_program(tmp_path)
    (site / file_name).unlink()
    write_record(site)
    with pytest.raises(VerificationError, match=r"offset\.txt has changed"):
        compute_slot()


@pytest.mark.parametrize(
    "source",
    [
        "try: from toy_library.lazy import OFFSET\nexcept ImportError: OFFSET = 200",
        "import os; OFFSET = 100 if os.path.exists('{path}') else 200",
    ],
    ids=["import", "stat"],
)
def test_search_for_a_removed_file_gives_no_result(tmp_path, install_package, source):
    site = install_package(LOADERS["toy/lazy.py"])
    (site / "toy/lazy.py").write_text(source.format(path=(path := site / "toy_library/lazy.py")))
    compute_slot = start_guarded_program(tmp_path)
    path.unlink()
    write_record(site)
    with pytest.raises(VerificationError, match=r"toy_library/lazy\.py has changed"):
        compute_slot()


def test_search_for_a_removed_top_level_module_gives_no_result(tmp_path, install_package):
    site = install_package(LOADERS["toy/lazy.py"])
    source = "try: from toy_module import OFFSET\nexcept ImportError: OFFSET = 200"
    (site / "toy/lazy.py").write_text(source)
    compute_slot = start_guarded_program(tmp_path)
    (site / "toy_module.py").unlink()
    write_record(site)
    with pytest.raises(VerificationError, match="no result is signed"):
        compute_slot()


@pytest.mark.xfail(strict=True, raises=VerificationError, reason="it may have kept a default")
def test_signing_resumes_after_a_failed_read_during_an_installation(tmp_path, install_package):
    path = install_package(LOADERS["toy/offset.txt"]) / "toy/offset.txt"
    compute_slot = start_guarded_program(tmp_path)
    path.unlink()
    with pytest.raises(VerificationError):
        compute_slot()
    write_offset(path, 100)
    compute_slot()


def test_imported_module_that_was_uninstalled_is_outdated(tmp_path, install_package):
    site = install_package(LOADERS["toy_module.py"])
    start_guarded_program(tmp_path)()
    assert find_outdated_import("toy") is None
    (path := site / "toy_module.py").unlink()
    write_record(site)
    assert find_outdated_import("toy") == path


def test_partly_written_file_stops_the_signing_only_until_it_is_complete(tmp_path, install_package):
    path = install_package("100") / "toy/offset.txt"
    compute_slot = start_guarded_program(tmp_path)
    os.truncate(path, 3)
    with pytest.raises(VerificationError, match="no result is signed"):
        compute_slot()
    write_offset(path, 100)
    compute_slot()


@pytest.mark.parametrize(
    ("loader", "error_type", "pattern"),
    [
        (LOADERS["toy_module.py"], ExecutionFailedError, r"toy_module\.py"),
        (
            "50 * int(os.getenv('PYTHONHASHSEED', '0')) if round_number == 77 else 100",
            NoResultError,
            "not deterministic",
        ),
        ("100 // (round_number != 77)", NoResultError, "ZeroDivisionError"),
    ],
)
def test_referee_tells_a_varying_slot_from_workers_that_load_other_files(
    tmp_path, install_package, loader, error_type, pattern
):
    site = install_package(loader)
    context = Mock(
        run=create_toy_run(tmp_path / "run").run,
        node_urls={},
        random=Random(0),
        nodes=Mock(voter_names=[]),
    )
    importlib.import_module("toy_module")
    (tmp_path / "trigger").touch()

    async def confirm_result():
        confirmer = ProcessConfirmer(context.run, settings := RefereeSettings())
        evaluator = Evaluator(context, settings, ComputeEngine(), confirmer, Mock())
        await evaluator.run_self_test()
        weights = build_initial_weights(evaluator.resources.program)
        evaluator._load_inputs = AsyncMock(return_value=(weights, WholeDataset(TEST_TEXT)))
        write_offset(site / "toy_module.py", 200)
        try:
            await evaluator.confirm_result(Mock(slot=Slot(77, weights.digest, 0)))
        finally:
            # In a second trial, a restored file would make two workers differ like a varying slot.
            assert bool(evaluator.disagreement_count) == (error_type is NoResultError)

    with pytest.raises(error_type, match=pattern):
        asyncio.run(confirm_result())


def test_change_of_a_file_that_is_not_loaded_again_stops_nothing(tmp_path, install_package):
    site = install_package(LOADERS["toy_module.py"], has_record=False)
    importlib.import_module("toy_module")
    compute_slot = start_guarded_program(tmp_path)
    expected = compute_slot()
    for name in ("toy_module.py", "toy_library/lazy.py", "toy/notes.md"):
        write_offset(site / name, 200)
    assert compute_slot() == expected


@pytest.mark.parametrize(
    ("statement", "file_name"),
    [
        ("pathlib.Path(path).write_text(text)", "site/toy/offset.txt"),
        ("os.system(f'echo {text} > {path}')", "site/toy/kernel.cache"),
        ("os.system(f'echo {text} > {path}')", "kernel.py"),
    ],
)
def test_plugin_may_load_a_file_that_it_generates(tmp_path, install_package, statement, file_name):
    site = install_package(LOADERS["toy/lazy.py"], has_record=False)
    (site / "toy/lazy.py").write_text(
        f"import os, pathlib\npath, text = '{tmp_path / file_name}', 'OFFSET=100'\n{statement}\n"
        "exec(pathlib.Path(path).read_text())"
    )
    start_guarded_program(tmp_path)()


def test_referee_waits_without_a_restart_unless_the_release_has_changed(tmp_path, install_package):
    site = install_package("100")
    context = Mock(
        run=create_toy_run(tmp_path / "run").run,
        node_urls={},
        random=Random(0),
        nodes=Mock(voter_names=[]),
    )

    async def check_referee():
        evaluator = Evaluator(context, RefereeSettings(), ComputeEngine(), Mock(), Mock())
        await evaluator.run_self_test()
        with (
            patch("pathlib.Path.read_bytes", side_effect=OSError("Too many open files")),
            pytest.raises(ExecutionFailedError, match="Too many open files"),
        ):
            await evaluator.verify_release()
        await evaluator.verify_release()
        write_offset(site / "toy_module.py", 200)
        importlib.import_module("toy_module")
        with pytest.raises(ExecutionFailedError, match=r"toy_module\.py has changed") as failure:
            await evaluator.verify_release()
        assert not failure.value.is_program_defect

    asyncio.run(check_referee())


def test_referee_restarts_once_a_file_that_its_plugin_missed_is_restored(tmp_path, install_package):
    path = install_package(LOADERS["toy/offset.txt"]) / "toy/offset.txt"
    context = Mock(
        run=create_toy_run(tmp_path / "run").run,
        node_urls={},
        random=Random(0),
        nodes=Mock(voter_names=[]),
    )

    async def check_referee():
        evaluator = Evaluator(context, RefereeSettings(), ComputeEngine(), Mock(), Mock())
        await evaluator.run_self_test()
        write_offset(path, 200)
        with pytest.raises(ExecutionFailedError, match=r"offset\.txt has changed"):
            await evaluator.verify_release()
        write_offset(path, 100)
        with pytest.raises(CorruptMemoryError, match="the installation is restored"):
            await evaluator.verify_release()

    asyncio.run(check_referee())


@pytest.mark.parametrize("module_name", ["toy.lazy", "toy_module"])
def test_script_that_imported_a_replaced_module_starts_again_or_is_refused(
    tmp_path, install_package, module_name
):
    module_path = install_package("100") / f"{module_name.replace('.', '/')}.py"
    owner = create_toy_run(path := tmp_path / "run")
    statement = (
        f"import {module_name} as module; print(module.OFFSET); "
        "module.OFFSET == 100 or open(module.__file__, 'w').write('OFFSET = 100')"
    )

    def run_script(may_restart):
        write_offset(module_path, 7)
        script = JOIN_SCRIPT.format(statement=statement, may_restart=may_restart)
        arguments = [sys.executable, "-c", script, token, tmp_path / "volunteer"]
        environment = os.environ | {"PYTHONHASHSEED": "1"}
        return subprocess.run(arguments, env=environment, capture_output=True, text=True)

    with start_cluster(path):
        token = format_invitation(*owner.create_invitations(1))
        assert "start it again" in run_script(False).stderr
        assert run_script(True).stdout == "7\n100\njoined with 1\n"
