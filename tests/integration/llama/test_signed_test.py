"""`init` signs the digests of two whole steps, and every device must match them."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.harness import fleet_worker
from roundledger.owner.directory import RunDirectory
from roundledger.owner.models import signed_test
from roundledger.owner.models.signed_test import SignedTest
from roundledger.protocol.errors import VerificationError
from roundledger.storage.installed_programs import verify_installed_program
from roundledger.training.device_test import verify_device
from roundledger.training.llama import fused
from roundledger.training.llama.runtime import load_backend
from roundledger.training.registry import load_program
from tests.integration.llama.test_creation import JSON_LINES, get_creation_error
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import run_failing, run_json


def draft_run(path, model_path):
    (path / "a.jsonl").write_bytes(JSON_LINES)
    run_json("init", path, "--draft", "--model", model_path, "--data", path / "a.jsonl")


@pytest.fixture(scope="module")
def manifest(tmp_path_factory, model_path):
    draft_run(path := tmp_path_factory.mktemp("run"), model_path)
    run_json("init", path)
    return RunDirectory(path).read_run().manifest


def test_a_device_is_tested_without_a_step_on_the_cpu(manifest, monkeypatch):
    cpu, compute_step = load_backend("cpu"), Mock(wraps=fused.compute_step)
    monkeypatch.setattr(fused, "load_backend", lambda _: cpu)
    monkeypatch.setattr(fused, "compute_step", compute_step)
    program = load_program(manifest.recipe)
    program.device = "other"
    verify_device(program, manifest.extensions.self_test_digests)
    assert [call.args[0] for call in compute_step.call_args_list] == ["other", "other"]


@pytest.mark.parametrize("step_index", range(3))
def test_a_cpu_must_match_each_signed_digest(manifest, step_index):
    digests = list(manifest.extensions.self_test_digests)
    digests[step_index] = bytes(32)
    with pytest.raises(VerificationError, match=f"step {step_index} differently from the owner's"):
        verify_installed_program(load_program(manifest.recipe), manifest.program_digest, digests)


def test_a_fleet_worker_checks_the_signed_digests(manifest, monkeypatch):
    extensions = replace(manifest.extensions, self_test_digests=(bytes(32),) * 3)
    body = Mock(
        recipe=manifest.recipe, program_digest=manifest.program_digest, extensions=extensions
    )
    monkeypatch.setattr(asyncio, "open_unix_connection", AsyncMock(return_value=(None, None)))
    monkeypatch.setattr(fleet_worker, "socket", Mock())
    monkeypatch.setattr(
        fleet_worker, "read_message", AsyncMock(return_value=Mock(manifest=Mock(body=body)))
    )
    with pytest.raises(VerificationError, match="differently from the owner's"):
        asyncio.run(fleet_worker.serve_fleet(0, Mock(side_effect=AssertionError)))


def test_a_successor_inherits_the_digests_only_of_the_same_steps(manifest):
    recipe, digests = manifest.recipe, manifest.extensions.self_test_digests

    def compute_digests(**changes):
        program = replace(recipe.program, settings=recipe.program.settings | changes)
        successor, notes = replace(recipe, program=program, seed=7), []
        result = SignedTest(successor, manifest).compute_digests(notes.append)
        verify_device(load_program(successor), result)
        return result == digests, len(notes)

    assert compute_digests(local_steps=9, slot_count=3, training_tokens=999) == (True, 0)
    assert compute_digests(learning_rate_ppb=5000) == (False, 2)


def test_init_signs_nothing_if_its_two_executions_differ(tmp_path, model_path, monkeypatch):
    results = [(bytes(32),), (b"a" * 32,)]
    monkeypatch.setattr(signed_test, "compute_test_digests", Mock(side_effect=results))
    draft_run(tmp_path, model_path)
    assert "check this machine's memory" in get_creation_error("init", tmp_path)
    assert not (tmp_path / "manifest.bin").exists()


def test_a_small_machine_can_create_a_run_without_the_digests(tmp_path, model_path, monkeypatch):
    monkeypatch.setattr(signed_test, "read_memory_limit_bytes", lambda: 1)
    draft_run(tmp_path, model_path)
    assert "sign_self_test = false" in run_failing("init", tmp_path)
    edit_run_file(tmp_path, sign_self_test="false")
    run_json("init", tmp_path)
    assert RunDirectory(tmp_path).read_run().manifest.format_version == 2
