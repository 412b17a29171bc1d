import codecs
import dataclasses
import shutil
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import asdict, replace
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from roundledger.harness.behaviors import CorruptOperation
from roundledger.owner.setup.parent import load_parent_checkpoint
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy, ParentLink, Run, sign_manifest
from roundledger.protocol.orders import AmendAuditPolicy, Pause, Resume, Withdraw
from roundledger.protocol.recipe import ModelFile, RecipeV2, TensorSpec
from roundledger.protocol.replies import Position
from roundledger.training.program import split_tensors
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights
from roundledger.verify.checkpoints.checkpoint_directory import FILE_NAMES, verify_companion_files
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint, save_checkpoint
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.checkpoints.generation import generate_text
from roundledger.verify.checkpoints.model_card import (
    describe_audits,
    describe_withdrawal,
    format_model_card,
)
from roundledger.verify.evidence.findings import verify_file
from roundledger.verify.exporting.export_directory import open_export
from tests.client.scenarios import ROUND_MS, create_cluster, start_auditors
from tests.referee.scenarios import ManualAuditor
from tests.replica.test_due_rechecks import submit_order
from tests.simulation.cluster import SimulatedCluster
from tests.support.commands import run_command
from tests.support.interruptions import interrupt_rename
from tests.support.mutation import flip_bit
from tests.support.runs import derive_key
from tests.verify.conftest import FAKE_ROUND, ROUND_COUNT, SAMPLE_ONLY


@pytest.fixture(scope="module")
def checkpoint_path(finished_run, tmp_path_factory):
    directory = tmp_path_factory.mktemp("checkpoint")
    finished_run.query_cluster(fetch_checkpoint, directory, Selection(FAKE_ROUND - 1))
    return directory / "model.safetensors"


def test_fetched_tensors_are_the_certified_weights(finished_run, checkpoint_path):
    assert "weights" in verify_file(checkpoint_path.parent, finished_run.owner_key).checks_run
    loaded = load_checkpoint(checkpoint_path, finished_run.owner_key)
    next_round = finished_run.cluster.observer.final_rounds[FAKE_ROUND - 1]
    assert loaded.weights.digest == next_round.commit.parent_digest
    shapes = load_program(loaded.run.manifest.recipe).tensor_shapes
    expected = split_tensors(shapes, loaded.weights.concatenate_stripes() / 2**16)
    np.testing.assert_equal(load_file(checkpoint_path), expected)


def test_fetch_refuses_an_advisory_unless_asked_and_overwrites_nothing(finished_run, tmp_path):
    with pytest.raises(CheckpointRefusedError, match=f"round {FAKE_ROUND} holds a proved fake"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection())
    assert not list(tmp_path.iterdir())
    progress = []
    selection = Selection(allow_advisory=True)
    loaded = finished_run.query_cluster(
        fetch_checkpoint, tmp_path, selection, lambda *amounts: progress.append(amounts)
    )
    assert loaded.round_number == ROUND_COUNT
    assert progress[-1] == (4 * loaded.run.manifest.recipe.parameter_count,) * 2
    assert f"in round {FAKE_ROUND} is a proved fake" in (tmp_path / "README.md").read_text()
    result = run_command("verify", tmp_path, "--owner-key", finished_run.owner_key.hex())
    assert result.returncode == 3 and "is a proved fake" in result.stdout
    with pytest.raises(ConfigurationError, match="exists"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, selection)


def test_fetch_refuses_a_non_final_round_that_follows_an_advisory(tmp_path):
    async def play_scenario(cluster):
        """Return False if the sample found the fake before it was final."""
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0, behaviors=[CorruptOperation(0, 0, last_round=1)])
        for index in range(1, 4):
            cluster.start_participant(index)
        if (await cluster.wait_for_state(lambda state: state.final_round)).convictions:
            return False
        await (await ManualAuditor(cluster, 50).enroll()).open_challenge(1, 0)
        state = await cluster.wait_for_state(
            lambda state: state.advisories and state.head_round > state.final_round + 1
        )
        session = cluster.create_session("user")
        session.observe_position(Position(state.epoch, state.log_index))
        fetch = partial(fetch_checkpoint, session, cluster.run, tmp_path)
        with pytest.raises(CheckpointRefusedError, match="round 1 holds a proved fake"):
            await fetch(Selection(allow_non_final=True))
        loaded = await fetch(Selection(allow_non_final=True, allow_advisory=True))
        assert loaded.certificate is None
        return True

    policy = {"start_host_count": 4, "window_ms": 3 * ROUND_MS, "audit": SAMPLE_ONLY}
    clusters = (create_cluster(seed, **policy) for seed in range(10))
    assert any(cluster.loop.run(play_scenario(cluster)) for cluster in clusters)


def test_fetch_selects_by_finality_and_audit_coverage(tmp_path):
    cluster = create_cluster(start_host_count=3, audit=AuditPolicy(sample_ppm=MILLION))

    async def play_scenario():
        session = cluster.create_session("user")

        async def fetch_round(name, **selection):
            return await fetch_checkpoint(
                session, cluster.run, tmp_path / name, Selection(**selection)
            )

        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.last_opened_round == 2)
        await submit_order(cluster, 1, Pause())
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        with pytest.raises(CheckpointRefusedError, match="round 2 is not final"):
            await fetch_round("refused", round_number=2)
        assert (await fetch_round("head", round_number=2, allow_non_final=True)).certificate is None

        await cluster.wait_for_state(lambda state: state.final_round == 2)
        await submit_order(cluster, 2, AmendAuditPolicy(SAMPLE_ONLY))
        await submit_order(cluster, 3, Resume())
        await cluster.wait_for_state(lambda state: state.open_round)
        with pytest.raises(CheckpointRefusedError, match="round 3 is open"):
            await fetch_round("refused", round_number=3, allow_non_final=True)
        await cluster.wait_for_state(lambda state: state.final_round == 5)
        assert (await fetch_round("verified", fully_verified=True)).round_number == 2
        with pytest.raises(CheckpointRefusedError, match="nobody re-executed 2 of the 9"):
            await fetch_round("refused", round_number=3, fully_verified=True)

        await fetch_round("parent", round_number=3)
        parent = load_parent_checkpoint(tmp_path / "parent", cluster.run.manifest.owner_key)
        child_run = sign_manifest(
            replace(cluster.run.manifest, parent=parent.link), cluster.keyed_run.owner_key
        )
        child = SimulatedCluster(
            cluster.loop, dataclasses.replace(cluster.keyed_run, run=child_run)
        )
        child.start_nodes()
        for index in range(child_run.manifest.policy.start_host_count):
            child.start_participant(index)
        await child.wait_for_state(lambda state: state.final_round)
        with pytest.raises(CheckpointRefusedError, match="continues from a checkpoint with 2 "):
            await fetch_checkpoint(
                child.create_session("user"),
                child_run,
                tmp_path / "refused",
                Selection(fully_verified=True),
            )

    cluster.loop.run(play_scenario())
    for read_file in (load_checkpoint, verify_file):
        with pytest.raises(VerificationError, match="no certificate"):
            read_file(tmp_path / "head", cluster.run.manifest.owner_key)
    with pytest.raises(ConfigurationError, match="generates no text"):
        generate_text(load_checkpoint(tmp_path / "head", None), b"", 1, temperature=1, seed=0)


@pytest.mark.parametrize(
    ("edit_tensor", "expected"),
    [
        (lambda tensor: tensor + 2**-16, "not the weights of round"),
        (lambda tensor: tensor + 2**-20, "not a Q16 number"),
        (lambda tensor: tensor * np.nan, "not a Q16 number"),
        (lambda tensor: tensor.reshape(1, 1, -1), "names, shapes or types"),
        (lambda tensor: tensor.view(np.int32), "names, shapes or types"),
    ],
)
def test_edited_tensor_is_rejected(checkpoint_path, tmp_path, edit_tensor, expected):
    tensors = load_file(checkpoint_path)
    tensors[min(tensors)] = edit_tensor(tensors[min(tensors)])
    with safe_open(checkpoint_path, framework="numpy") as file:
        save_file(tensors, tmp_path / "model.safetensors", file.metadata())
    with pytest.raises(VerificationError, match=expected):
        load_checkpoint(tmp_path, None)


@settings(max_examples=150)
@given(data=st.data())
def test_flipped_bit_in_a_checkpoint_is_rejected(finished_run, checkpoint_path, data):
    original = checkpoint_path.read_bytes()
    header_bytes = 8 + int.from_bytes(original[:8], "little")
    bit_index = data.draw(st.integers(0, 8 * header_bytes) | st.integers(0, 8 * len(original) - 1))
    mutated_path = checkpoint_path.with_name("mutated.safetensors")
    mutated_path.write_bytes(flip_bit(original, bit_index))
    with pytest.raises(VerificationError):
        verify_file(mutated_path, finished_run.owner_key)


def test_directory_without_a_checkpoint_names_the_command_for_it(finished_run):
    with pytest.raises(ConfigurationError, match="`roundledger fetch` writes"):
        verify_file(finished_run.export, finished_run.owner_key)


def test_generation_follows_the_logits_and_the_seed(checkpoint_path):
    loaded = load_checkpoint(checkpoint_path, None)
    logits = load_program(loaded.run.manifest.recipe).compute_logits(loaded.weights, b"line")
    assert generate_text(loaded, b"line", 1, temperature=0, seed=0) == bytes([logits.argmax()])
    samples = [generate_text(loaded, b"", 20, temperature=1, seed=seed) for seed in (0, 0, 1)]
    assert samples[0] == samples[1] != samples[2]
    with pytest.raises(ConfigurationError, match="temperature=nan"):
        generate_text(loaded, b"", 1, temperature=float("nan"), seed=0)


def test_model_card_escapes_only_invisible_characters_and_markup(checkpoint_path):
    loaded = load_checkpoint(checkpoint_path, None)
    manifest = replace(loaded.run.manifest, name="Modèle 模型 `|\n\u202e\x9b")
    run = sign_manifest(manifest, derive_key("owner"))
    card = format_model_card(dataclasses.replace(loaded, run=run))
    assert r'| Run name | `"Modèle 模型 \u0060\u007c\n\u202e\u009b"` |' in card


def test_verify_checks_every_file_of_the_directory(finished_run, checkpoint_path, tmp_path):
    directory, owner_key = tmp_path / "copy", finished_run.owner_key
    shutil.copytree(checkpoint_path.parent, directory, ignore=shutil.ignore_patterns("mutated*"))
    card = (directory / "README.md").read_bytes()
    (directory / "README.md").write_bytes(codecs.BOM_UTF8 + card.replace(b"\n", b"\r\n"))
    (directory / ".gitattributes").touch()
    assert "companion_files" in verify_file(directory, owner_key).checks_run
    (directory / "README.md").write_bytes(card.replace(b"re-executed ", b"re-executed 1"))
    with pytest.raises(VerificationError, match="is not the model card"):
        verify_file(directory, owner_key)
    shutil.copy(finished_run.export / "certificate.proof", directory)
    with pytest.raises(VerificationError, match="is not the certificate in"):
        verify_file(directory, owner_key)
    assert (
        "companion_files" not in verify_file(directory / "model.safetensors", owner_key).checks_run
    )
    for name in FILE_NAMES[:-1]:
        (directory / name).unlink()
    verify_file(directory, owner_key)
    with pytest.raises(VerificationError, match="manifest has owner key"):
        verify_file(directory, derive_key("stranger").public_key)


def replace_recipe(loaded, **changes):
    recipe = RecipeV2(**asdict(loaded.run.manifest.recipe), **changes)
    signed = loaded.run.signed_manifest
    run = Run(loaded.run.run_id, replace(signed, body=replace(signed.body, recipe=recipe)))
    return dataclasses.replace(loaded, run=run)


@pytest.mark.parametrize("content", [None, b"[]", b"{ }"])
def test_model_file_must_be_the_one_in_the_manifest(checkpoint_path, tmp_path, content):
    file = ModelFile("config.json", 0, 2, hash_object(b"{}"))
    loaded = replace_recipe(load_checkpoint(checkpoint_path, None), files=(file,))
    if content:
        (tmp_path / file.name).write_bytes(content)
    with pytest.raises(VerificationError, match=r"config\.json is"):
        verify_companion_files(tmp_path, loaded)


def test_weights_that_the_file_cannot_hold_are_refused(checkpoint_path, tmp_path):
    loaded = load_checkpoint(checkpoint_path, None)
    with pytest.raises(VerificationError, match="do not add up"):
        save_checkpoint(tmp_path / "file", replace_recipe(loaded, tensors=(TensorSpec("a", (1,)),)))
    weights = Weights.from_stripes(item * 0 + 2**24 + 1 for item in loaded.weights.get_stripes())
    with pytest.raises(ConfigurationError, match="float32 cannot hold"):
        save_checkpoint(tmp_path / "file", dataclasses.replace(loaded, weights=weights))


def test_non_final_round_is_never_fully_verified():
    with pytest.raises(ConfigurationError, match="excludes"):
        Selection(allow_non_final=True, fully_verified=True)


@pytest.mark.parametrize("name", ["publishing", *FILE_NAMES])
def test_interrupted_fetch_can_be_repeated(finished_run, tmp_path, name):
    with interrupt_rename(name):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(1))
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(2))
    assert verify_file(tmp_path, finished_run.owner_key).certificate.finalization.round_number == 2
    assert {path.name for path in tmp_path.iterdir()} == set(FILE_NAMES)


def test_model_card_states_each_caveat(finished_run, checkpoint_path):
    finalization = open_export(finished_run.export, None).read_certificate().finalization
    assert "convicted later" in describe_audits(finalization)[1]
    assert "(100%)" not in describe_audits(finalization)[0]
    empty = replace(finalization, lineage_contribution_count=0, lineage_reexecuted_count=0)
    assert "0 of 0" in describe_audits(empty)[0]
    for last_round, expected in ((None, "on"), (3, "to 3")):
        text = describe_withdrawal(Withdraw(2, last_round, "x", None, None))
        assert text.endswith(f'from round 2 {expected}: `"x"`.')
    loaded = load_checkpoint(checkpoint_path, None)
    manifest = replace(loaded.run.manifest, parent=ParentLink(bytes(32), 7, bytes(32), 0))
    child = dataclasses.replace(loaded, run=sign_manifest(manifest, derive_key("owner")))
    card = format_model_card(
        replace_recipe(child, base_model="tiny", files=(ModelFile("LICENSE", 0, 1, bytes(32)),))
    )
    assert all(text in card for text in ("round 7 of run", "tiny", "LICENSE"))


def test_oversized_header_is_not_parsed(tmp_path):
    (tmp_path / "model.safetensors").write_bytes((2**26).to_bytes(8, "little"))
    with pytest.raises(VerificationError, match="header exceeds"):
        load_checkpoint(tmp_path, None)


@pytest.mark.parametrize("name", ["adapter_config.json", "added_tokens.json", "pytorch_model.bin"])
def test_directory_with_another_file_is_refused(finished_run, checkpoint_path, tmp_path, name):
    shutil.copy(checkpoint_path, tmp_path)
    (tmp_path / name).write_text("{}")
    with pytest.raises(VerificationError, match=f"did not certify .*{name}"):
        verify_file(tmp_path, finished_run.owner_key)
    assert "weights" in verify_file(tmp_path / FILE_NAMES[-1], finished_run.owner_key).checks_run


def test_weights_file_alone_lists_the_other_files_as_not_checked(finished_run, tmp_path):
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(1))
    assert "roundledger verify . " in (tmp_path / "README.md").read_text()
    assert "companion_files" in verify_file(tmp_path, finished_run.owner_key).checks_run
    findings = verify_file(tmp_path / "model.safetensors", finished_run.owner_key)
    assert "companion_files" in findings.checks_not_run


def test_additions_and_a_missing_card_are_listed_as_not_checked(finished_run, tmp_path):
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(1))
    plain = set(verify_file(tmp_path, finished_run.owner_key).checks_not_run)
    (tmp_path / "eval_results.json").write_text("{}")
    (tmp_path / "README.md").unlink()
    not_run = set(verify_file(tmp_path, finished_run.owner_key).checks_not_run)
    assert not_run - plain == {"additions", "model_card"}
