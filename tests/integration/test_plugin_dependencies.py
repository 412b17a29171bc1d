"""A plug-in's dependency changes in ways that raise no audit event."""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from unittest.mock import patch

import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.storage.installed_files import hash_file
from roundledger.storage.installed_programs import ReleaseGuard, import_release
from tests.integration.test_plugin_installations import (
    LOADERS,
    forget_modules,
    install_package,  # noqa: F401
    start_guarded_program,
    write_offset,
    write_record,
)
from tests.integration.test_plugins import (
    HOST_COUNT,
    create_toy_run,
    get_problems,
    install_plugin,  # noqa: F401
    start_volunteer,
    wait_for_finality,
)
from tests.support.commands import start_cluster, wait_for_status

# ruff: noqa: F811
TABLE_LOADER = (
    "import os\ndef load(): return 100 if os.path.exists(__path__[0] + '/table') else 200"
)
TABLE_FILES = {"toy_table/__init__.py": TABLE_LOADER, "toy_table/table": "1"}


def install_distribution(site, name, files, version=1):
    uninstall_distribution(site, name)
    directory_name = f"{name}-{version}.dist-info"
    files = files | {f"{directory_name}/METADATA": f"Name: {name}\nVersion: {version}\n"}
    for file_name, text in files.items():
        (site / file_name).parent.mkdir(exist_ok=True)
        (site / file_name).write_text(text)
    rows = (f"{file_name},{hash_file(site / file_name)},\n" for file_name in files)
    (site / directory_name / "RECORD").write_text("".join(rows))


def uninstall_distribution(site, name):
    for path in (site / name, *site.glob(f"{name}-*")):
        shutil.rmtree(path, ignore_errors=True)


def append_text(path, text):
    path.write_text(f"{path.read_text()}{text}\n")


def install_conda_table(site, recorded_source="# unpatched"):
    """Return the path of a module that was written again after its `RECORD`."""
    files = TABLE_FILES | {"toy_table/__init__.py": recorded_source}
    install_distribution(site, "toy_table", files)
    (site / "toy_table-1.dist-info/INSTALLER").write_text("conda")
    (path := site / "toy_table/__init__.py").write_text(TABLE_LOADER)
    return path


@contextmanager
def start_single_host_run(path, own_site, **environment):
    """Yield a volunteer that imports from `own_site`, once round 1 is final."""
    owner = create_toy_run(path, host_count=1)
    with start_cluster(path), ExitStack() as stack:
        with patch.dict("os.environ", PYTHONPATH=str(own_site), **environment):
            volunteer = stack.enter_context(start_volunteer(path, owner))
        wait_for_finality(path, 1)
        yield volunteer


def start_guard():
    forget_modules()
    import_release("toy")
    return ReleaseGuard("toy")


CHANGES = {
    "uninstall": lambda site: uninstall_distribution(site, "toy_table"),
    "remove": lambda site: (site / "toy_table/table").unlink(),
    "overwrite": lambda site: (site / "toy_table/table").write_text("22"),
    "add": partial(
        install_distribution, name="toy_table", files=TABLE_FILES | {"toy_table/new": ""}, version=2
    ),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("relation", ["named", "required", "indirect"])
def test_any_change_of_a_dependency_stops_the_signing(install_package, relation, change):
    site = install_package("100")
    install_distribution(site, "toy_table", TABLE_FILES)
    install_distribution(site, "toy_wrapper", {"toy_wrapper/__init__.py": "import toy_table"})
    file_name, text = {
        "named": ("toy/__init__.py", "def load(): import toy_table"),
        "required": ("toy-1.dist-info/METADATA", "Requires-Dist: Toy.Table>=1"),
        "indirect": ("toy/__init__.py", "import toy_wrapper"),
    }[relation]
    append_text(site / file_name, text)
    (guard := start_guard()).verify_never_changed()
    CHANGES[change](site)
    with pytest.raises(VerificationError, match=r"toy_table.* has changed"):
        guard.verify_unchanged()
    assert guard.read_restored_state() is None


@pytest.mark.parametrize("is_installed", [False, True])
def test_search_for_a_package_by_a_computed_name_gives_no_result(
    tmp_path, install_package, is_installed
):
    site = install_package("100 + bool(__import__('importlib').util.find_spec('toy_' + 'table'))")
    if is_installed:
        install_distribution(site, "toy_table", TABLE_FILES)
    compute_slot = start_guarded_program(tmp_path)
    uninstall_distribution(site, "toy_table")
    if not is_installed:
        install_distribution(site, "toy_table", TABLE_FILES)
        os.utime(site, (1, 1))  # Python caches a directory's entries by this time.
    with pytest.raises(VerificationError, match=r"toy_table.* has changed"):
        compute_slot()


def test_upgrade_of_another_imported_package_stops_nothing(install_package):
    install_distribution(site := install_package("100"), "toy_other", {"toy_other/__init__.py": ""})
    guard = start_guard()
    __import__("toy_other")
    install_distribution(site, "toy_other", {"toy_other/table": ""}, version=2)
    guard.verify_never_changed()


def test_files_that_an_editable_plugin_generates_stop_nothing(install_package):
    site = install_package("100", has_record=False)
    command = f"sleep 0.1; date +%N >> {site}/toy/debug.log"
    append_text(site / "toy/__init__.py", f"os.system('{command}')")
    guard = start_guard()
    subprocess.run(command, shell=True, check=True)
    guard.verify_never_changed()


@pytest.mark.parametrize("file_name", ["toy/offset.txt", "toy_library/offset.txt"])
def test_editable_file_that_was_changed_and_restored_needs_only_a_restart(
    install_package, file_name
):
    site = install_package(LOADERS["toy_library/lazy.py"], has_record=False)
    guard = start_guard()
    for offset in (200, 100):
        write_offset(site / file_name, offset)
    guard.verify_unchanged()
    with pytest.raises(VerificationError, match="before a restart"):
        guard.verify_never_changed()
    assert guard.read_restored_state()


def test_single_module_depends_only_on_siblings_that_it_names(tmp_path, install_plugin):
    install_plugin("100 + 0 * len('table') * len('logits')")
    for name in ("log", "table"):
        (tmp_path / "site" / name).touch()
    guard = start_guard()
    append_text(tmp_path / "site/log", "line")
    guard.verify_never_changed()
    append_text(tmp_path / "site/table", "row")
    with pytest.raises(VerificationError, match="table has changed"):
        guard.verify_unchanged()
    forget_modules()


def test_new_package_that_the_plugin_only_names_stops_the_signing(install_package):
    site = install_package("__import__('importlib.metadata').metadata.version('Toy-Table')")
    guard = start_guard()
    install_distribution(site, "toy_table", TABLE_FILES)
    with pytest.raises(VerificationError, match="toy_table has changed"):
        guard.verify_unchanged()
    assert guard.read_restored_state() is None
    uninstall_distribution(site, "toy_table")
    assert guard.read_restored_state()


def test_restart_is_safe_only_while_every_dependency_is_the_original(install_package):
    site = install_package("__import__('toy_table').load()")
    install_distribution(site, "toy_table", TABLE_FILES)
    guard = start_guard()
    assert guard.read_restored_state() is None
    install_distribution(site, "toy_table", TABLE_FILES)
    guard.verify_unchanged()
    with pytest.raises(VerificationError, match="before a restart"):
        guard.verify_never_changed()
    assert guard.read_restored_state() == (state := guard.read_restored_state()) is not None
    install_distribution(site, "toy_table", TABLE_FILES)
    assert guard.read_restored_state() not in (None, state)
    write_offset(site / "toy_table/__init__.py", 200)
    assert guard.read_restored_state() is None
    install_distribution(site, "toy_table", TABLE_FILES)
    install_distribution(site, "toy_other", {"toy_other/__init__.py": ""})
    changed_names = guard.read_restored_state().changed_names
    (guard := ReleaseGuard("toy", changed_names)).verify_never_changed()
    exec("import toy_other", vars(__import__("toy_table")))
    with pytest.raises(VerificationError, match="toy_other has changed"):
        guard.verify_unchanged()
    assert guard.read_restored_state() is None


@pytest.mark.parametrize("file_name", LOADERS)
def test_volunteer_may_restart_once_the_same_release_is_back(tmp_path, install_package, file_name):
    site, guard = install_package(LOADERS[file_name]), start_guard()
    backup = site.rename(tmp_path / "backup")
    with pytest.raises(VerificationError, match="'toy' is not installed"):
        guard.verify_never_changed()
    assert guard.read_restored_state() is None
    shutil.copytree(backup, site, copy_function=shutil.copy)
    os.truncate(site / file_name, 3)
    assert guard.read_restored_state() is None
    write_offset(site / file_name, 100)
    with pytest.raises(VerificationError, match="before a restart"):
        guard.verify_never_changed()
    ReleaseGuard("toy", guard.read_restored_state().changed_names).verify_never_changed()


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "partly written"])
def test_volunteer_signs_again_once_the_same_release_is_back(tmp_path, install_package, is_removed):
    site = install_package(" and ".join(LOADERS.values()))
    own_site = shutil.copytree(site, tmp_path / "volunteer-site")
    with start_single_host_run(path := tmp_path / "run", own_site) as volunteer:
        if is_removed:
            shutil.rmtree(own_site)
        else:
            os.truncate(own_site / "toy/offset.txt", 3)
        read_until(volunteer, b"no result is signed")
        (tmp_path / "trigger").touch()
        head_round = wait_for_finality(path, 1)["head_round"]
        shutil.copytree(site, own_site, copy_function=shutil.copy, dirs_exist_ok=True)
        assert wait_for_finality(path, head_round + 3)["conviction_count"] == 0


@pytest.mark.parametrize("is_linked", [True, False], ids=["linked", "installed again"])
def test_file_that_conda_has_patched_is_unchanged(tmp_path, install_package, is_linked):
    site = install_package("__import__('toy_table').load()")
    path = install_conda_table(site)
    guard = start_guard()
    if is_linked:
        (tmp_path / "link").hardlink_to(path)
    else:
        for file_name, text in TABLE_FILES.items():
            (site / file_name).write_text(text)
    __import__("toy_table")
    guard.verify_unchanged()
    assert bool(guard.read_restored_state()) != is_linked


def test_conda_file_that_is_overwritten_with_its_size_and_mtime_is_noticed(install_package):
    site = install_package("__import__('toy_table').load()")
    path = install_conda_table(site, recorded_source=TABLE_LOADER)
    guard, status = start_guard(), path.stat()
    path.write_text(TABLE_LOADER.replace("100", "300"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    __import__("toy_table")
    with pytest.raises(VerificationError, match="toy_table"):
        guard.verify_never_changed()


@pytest.mark.parametrize("is_changed", [False, True])
def test_content_of_an_unnamed_conda_dependency_decides(install_package, is_changed):
    site = install_package("__import__('toy_' + 'table').load()")
    path = install_conda_table(site)
    guard, status = start_guard(), path.stat()
    path.write_text(TABLE_LOADER.replace("100", "300") if is_changed else TABLE_LOADER)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + (0 if is_changed else 10**9)))
    __import__("toy_table")
    is_accepted = False
    with suppress(VerificationError):
        guard.verify_unchanged()
        is_accepted = True
    assert is_accepted != is_changed


@pytest.mark.parametrize("name", ["'toy_table'", "'toy_' + 'table'"])
def test_new_link_to_a_dependency_without_a_record_stops_nothing(tmp_path, install_package, name):
    site = install_package(f"__import__({name}).load()")
    path = install_conda_table(site)
    shutil.rmtree(site / "toy_table-1.dist-info")
    compute_slot = start_guarded_program(tmp_path)
    (tmp_path / "link").hardlink_to(path)
    compute_slot()


@pytest.mark.parametrize("file_name", ["METADATA", "RECORD", "INSTALLER"])
def test_dependency_with_latin_1_metadata_is_compared(install_package, file_name):
    site = install_package("__import__('toy_table').load()")
    install_distribution(site, "toy_table", TABLE_FILES)
    with (site / "toy_table-1.dist-info" / file_name).open("ab") as file:
        file.write(b"Author: Andr\xe9\n")
    (guard := start_guard()).verify_never_changed()
    CHANGES["overwrite"](site)
    with pytest.raises(VerificationError, match="toy_table/table has changed"):
        guard.verify_unchanged()


@pytest.mark.parametrize("stale_version", [1, 2])  # The file system decides which is listed first.
@pytest.mark.parametrize("stale_name", ["toy_table/__init__.py", "toy_table/table"])
def test_stale_metadata_of_a_dependency_hides_no_change(install_package, stale_version, stale_name):
    site = install_package("__import__('toy_table').load()")
    install_distribution(site, "toy_table", TABLE_FILES)
    shutil.copytree(site / "toy_table-1.dist-info", site / "toy_table-2.dist-info")
    (site / f"toy_table-{stale_version}.dist-info/RECORD").write_text(f"{stale_name},sha256=old,\n")
    (guard := start_guard()).verify_never_changed()
    CHANGES["overwrite"](site)
    with pytest.raises(VerificationError, match="toy_table/table has changed"):
        guard.verify_unchanged()
    (site / "toy_table/table").write_text(TABLE_FILES["toy_table/table"])
    assert guard.read_restored_state()


@pytest.mark.parametrize("package_name", ["toy", "toy_library"])
def test_files_of_an_editor_in_an_editable_package_stop_nothing(install_package, package_name):
    directory = install_package(LOADERS["toy_library/lazy.py"], has_record=False) / package_name
    (directory / ".lazy.py.swp").write_text("before the start")
    guard = start_guard()
    (directory / ".lazy.py.swp").unlink()
    (directory / ".#lazy.py").symlink_to("user@host.1")
    for name in ("lazy.py~", "#lazy.py#"):
        (directory / name).write_text("backup")
    guard.verify_never_changed()


def read_until(volunteer, phrase):
    assert any(phrase in line for line in volunteer.stdout)


@pytest.mark.parametrize(
    "source",
    [
        "import toy_table\nOFFSET = toy_table.load()",
        "import toy_table\ntry: OFFSET = 100 * len(open(toy_table.__path__[0] + '/table').read())\n"
        "except OSError: OFFSET = 200",
    ],
    ids=["stat", "open"],
)
def test_volunteer_that_kept_a_default_restarts_once_the_dependency_is_back(
    tmp_path, install_package, source
):
    site = install_package(LOADERS["toy/lazy.py"])
    (site / "toy/lazy.py").write_text(source)
    append_text(site / "toy/__init__.py", "import toy_table")
    write_record(site)
    install_distribution(site, "toy_table", TABLE_FILES)
    own_site = shutil.copytree(site, tmp_path / "volunteer-site")
    with start_single_host_run(path := tmp_path / "run", own_site) as volunteer:
        uninstall_distribution(own_site, "toy_table")
        (tmp_path / "trigger").touch()
        read_until(volunteer, b"no result is signed")
        head_round = wait_for_finality(path, 1)["head_round"]
        install_distribution(own_site, "toy_table", TABLE_FILES)
        assert wait_for_finality(path, head_round + 3)["conviction_count"] == 0
        assert volunteer.get_exit_status() is None


def test_uninstallation_during_the_restart_convicts_nobody(tmp_path, install_package):
    site = install_package("toy_table.load()")
    # The import waits here, while the test changes the installation.
    gate = "while os.path.exists(os.getenv('GATE_PATH', '')): os.system('echo importing; sleep 1')"
    append_text(site / "toy/__init__.py", f"import toy_table\n{gate}")
    write_record(site)
    install_distribution(site, "toy_table", TABLE_FILES)
    own_site, gate_path = shutil.copytree(site, tmp_path / "volunteer-site"), tmp_path / "gate"
    path = tmp_path / "run"
    with start_single_host_run(path, own_site, GATE_PATH=str(gate_path)) as volunteer:
        gate_path.touch()
        install_distribution(own_site, "toy_table", TABLE_FILES)
        read_until(volunteer, b"importing")
        uninstall_distribution(own_site, "toy_table")
        gate_path.unlink()
        read_until(volunteer, b"changed during the restart")
        (tmp_path / "trigger").touch()
        head_round = wait_for_finality(path, 1)["head_round"]
        install_distribution(own_site, "toy_table", TABLE_FILES)
        assert wait_for_finality(path, head_round + 3)["conviction_count"] == 0


def test_fake_is_neither_struck_nor_final_while_the_referee_has_a_replaced_module(
    tmp_path, install_package
):
    site = install_package("toy_module.OFFSET + int(os.getenv('FAKE_OFFSET', '0'))")
    append_text(site / "toy/__init__.py", "import toy_module")
    write_record(site)
    own_site = shutil.copytree(site, tmp_path / "volunteer-site")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        for index in range(HOST_COUNT):
            with patch.dict(
                "os.environ", PYTHONPATH=str(own_site), FAKE_OFFSET=str(50 * (not index))
            ):
                stack.enter_context(start_volunteer(path, owner))
        wait_for_finality(path, 2)
        write_offset(site / "toy_module.py", 200)
        (tmp_path / "trigger").touch()
        fake_round = wait_for_finality(path, 2)["head_round"] + 3
        codes = {"execution_failed", "varying_result"}
        status = wait_for_status(path, lambda item: codes & get_problems(item).keys())
        assert "toy_module.py" in get_problems(status)["execution_failed"]
        assert status["open_dispute_count"] and not status["conviction_count"]
        write_offset(site / "toy_module.py", 100)
        wait_for_status(path, lambda item: item["conviction_count"])
        status = wait_for_status(path, lambda item: item["final_round"] >= fake_round)
    assert (status["conviction_count"], status["advisory_count"]) == (1, 0)
    assert "varying_result" not in get_problems(status)
    log_text = (path / "logs/replica-0.log").read_text()
    assert "participant 0 is convicted" in log_text


@pytest.mark.parametrize("change", ["overwrite", "delete", "add"])
def test_change_of_an_unnamed_dependency_without_a_record_is_noticed(install_package, change):
    site = install_package("__import__('toy_' + 'table').load()")
    path = install_conda_table(site)
    shutil.rmtree(site / "toy_table-1.dist-info")
    guard, status = start_guard(), path.stat()
    path.write_text(TABLE_LOADER.replace("100", "300") if change == "overwrite" else TABLE_LOADER)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    if change == "delete":
        path.with_name("table").unlink()
    elif change == "add":
        path.with_name("other").touch()
    exec("import toy_table", vars(sys.modules["toy"]))
    with pytest.raises(VerificationError, match="no result is signed"):
        guard.verify_unchanged()
