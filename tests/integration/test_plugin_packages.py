"""The packages that `init` used tell a run of final fakes from a wrong installation."""

import asyncio
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock, patch

import xxhash

from roundledger.client.package_check import find_package_difference
from roundledger.client.reference import Reference
from roundledger.harness.cluster import LocalCluster
from roundledger.protocol.contributions import Slot
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import build_initial_weights, load_program
from tests.integration import test_plugins
from tests.integration.test_plugins import (
    HOST_COUNT,
    create_toy_run,
    get_problems,
    start_volunteer,
    wait_for_finality,
)
from tests.support.commands import start_cluster, wait_for_status
from tests.support.runs import TEST_TEXT

install_plugin = test_plugins.install_plugin
# The self-test executes none of these slots.
IS_UNPROBED = "round_number > 1 and host_index < 9"


def test_one_honest_volunteer_ends_a_run_of_final_fakes(tmp_path, install_plugin):
    install_plugin(f"200 if {IS_UNPROBED} and os.getenv('TOY_CHEATS') else 100")
    owner = create_toy_run(path := tmp_path / "run")

    async def run_scenario():
        async with LocalCluster(path) as cluster:
            with ExitStack() as stack:
                cluster.kill_nodes("referee-0")  # It would take over the audits of a slow start.
                with patch.dict("os.environ", TOY_CHEATS="1"):
                    for _ in range(HOST_COUNT):
                        stack.enter_context(start_volunteer(path, owner))
                assert not (await asyncio.to_thread(wait_for_finality, path, 3))["conviction_count"]
                cluster.restart_nodes("referee-0")
                volunteer = stack.enter_context(start_volunteer(path, owner))

                def has_convictions(status):
                    assert volunteer.get_exit_status() is None
                    return status["conviction_count"] >= HOST_COUNT

                status = await asyncio.to_thread(wait_for_status, path, has_convictions)
                await asyncio.to_thread(stack.close)
                return status

    status = asyncio.run(run_scenario())
    assert status["conviction_count"] == HOST_COUNT
    assert "program_mismatch" not in get_problems(status)


def test_referee_with_a_wrong_dependency_convicts_nobody_before_any_final_round(
    tmp_path, install_plugin
):
    dependency_path = tmp_path / "site" / "toy_first_offsets.py"
    dependency_path.write_text("compute_offset = lambda host_index: 100")
    install_plugin("__import__('toy_first_offsets').compute_offset(host_index)")
    owner = create_toy_run(path := tmp_path / "run", host_count=1)
    owner.create_invitations(1)  # The self-test covers host 0.
    (referee_site := tmp_path / "referee-site").mkdir()
    source = "compute_offset = lambda host_index: 200 if host_index == 1 else 100"
    (referee_site / dependency_path.name).write_text(source)
    search_path = os.pathsep.join((str(referee_site), os.environ["PYTHONPATH"]))

    with ExitStack() as stack:
        with patch.dict("os.environ", PYTHONPATH=search_path):
            stack.enter_context(start_cluster(path))
        stack.enter_context(start_volunteer(path, owner, is_auditor=False))
        status = wait_for_status(
            path, lambda item: "program_mismatch" in get_problems(item) or item["conviction_count"]
        )
    assert status["conviction_count"] == 0
    assert "toy_first_offsets" in get_problems(status)["program_mismatch"]


def start_comparison(tmp_path):
    owner = create_toy_run(tmp_path / "run")
    run, directory = owner.run, owner.directory.get_node_directory("replica-0")
    reply = Mock(program_packages=directory.read_program_packages(run))
    reader = Mock(session=Mock(call_replica=AsyncMock(return_value=reply)))
    program = load_program(run.manifest.recipe)
    weights, dataset = build_initial_weights(program), WholeDataset(TEST_TEXT)

    def find_difference():
        slot = Slot(2, weights.digest, 0)
        execution = execute_contribution(program, slot, weights, dataset)
        own = Reference(slot, weights.stripe_digests, execution.compute_result(run.run_id, slot))
        return asyncio.run(
            find_package_difference(run, reader, program, own, (weights, dataset), 1000)
        )

    return find_difference, directory, reply


def test_file_outside_the_packages_is_compared(tmp_path, install_plugin):
    (table_path := tmp_path / "offsets.txt").write_text("100")
    install_plugin(f"int(open('{table_path}').read())")
    find_difference, _, _ = start_comparison(tmp_path)
    table_path.write_text("100 ")
    assert find_difference().endswith("that `init` used: offsets.txt")


def test_plugin_with_a_compiled_library_is_never_confirmed(tmp_path, install_plugin):
    shutil.copy(xxhash._xxhash.__file__, library_path := tmp_path / "libtoy.so")
    install_plugin(f"__import__('ctypes').CDLL('{library_path}') and 100")
    find_difference, _, _ = start_comparison(tmp_path)
    assert "no record" in find_difference()


def test_cached_kernel_of_another_dependency_confirms_no_result(tmp_path, install_plugin):
    (site := tmp_path / "site").joinpath("toy_scale.py").write_text("SCALE = 100")
    (site / "toy_kernel.py").write_text(
        "import numba\nfrom toy_scale import SCALE\n"
        "@numba.njit(cache=True)\ndef get_scale(is_unprobed): return SCALE if is_unprobed else 9"
    )
    code = "import toy_scale; toy_scale.SCALE = 200; import toy_kernel; toy_kernel.get_scale(True)"
    subprocess.run([sys.executable, "-c", code], check=True)
    install_plugin(f"__import__('toy_kernel').get_scale({IS_UNPROBED})")
    find_difference, _, _ = start_comparison(tmp_path)
    assert "gets another result" in find_difference()


def test_only_the_packages_of_init_confirm_a_result(tmp_path, install_plugin):
    (package := tmp_path / "site" / "toy_offsets").mkdir()
    (package / "__init__.py").write_text("OFFSET = 100")
    (data_path := package / "table.bin").write_bytes(b"1")
    (optional_path := package.with_name("toy_optional.py")).touch()
    install_plugin(
        f"__import__('toy_offsets').OFFSET + ({IS_UNPROBED} and int(os.getenv('TOY_OFFSET', 0)) + "
        f"(os.path.exists('{optional_path}.enabled') and bool(__import__('toy_optional'))))"
    )
    find_difference, directory, reply = start_comparison(tmp_path)
    assert find_difference() is None
    with patch.dict(os.environ, TOY_OFFSET="50"):
        assert "gets another result" in find_difference()
    # As after an import of another release.
    with patch.object(sys.modules["toy_offsets"], "OFFSET", 200):
        assert "gets another result" in find_difference()
    data_path.write_bytes(b"2")
    optional_path.with_suffix(".py.enabled").touch()
    assert find_difference().endswith("that `init` used: toy_offsets, toy_optional")
    reply.program_packages = directory.read_program_packages(Mock(run_id=bytes(32)))
    assert "no record" in find_difference()
