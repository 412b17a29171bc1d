"""The package works outside the checkout. These tests need git, a package index and Python 3.15."""

import json
import os
import subprocess
import sys

import pytest

# Users install without the lock file, and a newer Python gets newer dependencies.
NEWEST_PYTHON = "python3.15"


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_wheel(checkout, directory):
    run_program(sys.executable, "-m", "pip", "wheel", "--no-deps", "-w", directory, checkout)
    (wheel_path,) = directory.glob("*.whl")
    return wheel_path


def create_git_url(checkout, directory):
    """Commit the working tree to a new repository, so that uncommitted changes are tested too."""
    run_program("git", "init", "--bare", directory)
    git = ("git", "--git-dir", directory, "--work-tree", checkout)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    run_program(*git, "add", "--all")
    run_program(*git, *identity, "commit", "--no-gpg-sign", "--message", "Working tree")
    return f"git+{directory.as_uri()}"


def list_package_files(directory):
    paths = (path for path in directory.rglob("*") if "__pycache__" not in path.parts)
    return {path.relative_to(directory) for path in paths if path.is_file()}


@pytest.mark.parametrize(
    ("create_source", "python", "is_locked"),
    [(build_wheel, sys.executable, True), (create_git_url, NEWEST_PYTHON, False)],
    ids=["locked-wheel", "unlocked-git-url"],
)
@pytest.mark.long
# On busy cores, the installation alone has taken seven minutes.
@pytest.mark.timeout(1800)
def test_installed_demo_runs_with_a_cold_kernel_cache(
    create_source, python, is_locked, tmp_path, pytestconfig
):
    checkout, prefix = pytestconfig.rootpath, tmp_path / "virtual environment"
    expected_files = list_package_files(checkout / "src" / "roundledger")
    source = create_source(checkout, tmp_path / "source")
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("PYTHON", "NUMBA"))
    }
    options = {"cwd": tmp_path, "env": environment}
    constraint = ("--constraint", checkout / "requirements.lock") if is_locked else ()
    run_program(python, "-m", "venv", prefix, **options)
    run_program(prefix / "bin" / "pip", "install", *constraint, source, **options)
    (package,) = prefix.glob("lib/*/site-packages/roundledger")
    assert list_package_files(package) == expected_files
    assert not list(package.rglob("*.nbi"))

    sizes = ("--hosts", "6", "--rounds", "5")
    demo = (prefix / "bin" / "roundledger", "demo", *sizes, "--directory", "run", "--json")
    report = json.loads(run_program(*demo, **options).splitlines()[-1])
    assert (report["final_rounds"], report["fakes_finalized"]) == (5, 0)
    assert report["convicted_hosts"] == report["cheating_hosts"] != []
    assert report["final_loss"] < report["initial_loss"]
    assert list(package.rglob("*.nbi"))
