import os
import re
import shutil
from functools import partial, reduce
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.harness.scripted import ParticipantSpec
from roundledger.protocol import entries
from roundledger.protocol.api.attestations import GET_ATTESTATION, GET_LEDGER_NOTICE
from roundledger.protocol.api.reads import READ_ENTRIES
from roundledger.protocol.api.stripes import GET_UPDATES
from roundledger.protocol.certificates import Cosignature
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import (
    ConfigurationError,
    ForkError,
    RoundledgerError,
    VerificationError,
)
from roundledger.protocol.history import ChainLink
from roundledger.protocol.replies import UnavailableError
from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting import export_ledger, export_updates
from roundledger.verify.exporting.export import LOCK_NAME, export_run
from roundledger.verify.exporting.export_directory import ExportDirectory, open_export
from roundledger.verify.exporting.export_index import write_index
from roundledger.verify.replaying.replay import ReexecutionMismatchError, replay_export
from tests.support.commands import run_command
from tests.support.runs import build_test_run, derive_key
from tests.verify.conftest import FAKE_ROUND, LATE_CHEATER, OFFENCES, ROUND_COUNT


def list_files(root):
    return sorted(
        path for path in root.rglob("*") if path.is_file() and path.parent.name != LOCK_NAME
    )


@pytest.mark.parametrize("thread_count", [1, 4])
def test_replay_reproduces_the_run(finished_run, thread_count):
    report = replay_export(finished_run.export, finished_run.owner_key, thread_count=thread_count)
    state = finished_run.cluster.observer.state
    expected_digest = state.build_checkpoint(state.final_commit).compute_digest()
    assert (report.final_rounds, report.final_checkpoint_digest) == (ROUND_COUNT, expected_digest)
    assert {item.participant_index: item.offence for item in report.convictions} == OFFENCES
    assert [advisory.slot.round_number for advisory in report.advisories] == [FAKE_ROUND]
    expected_counts = {
        "stored_updates": state.lineage_contribution_count,
        "fraud_proofs": 1,
        "equivocation_proofs": 1,
        "referee_reexecutions": 3,
    }
    assert expected_counts.items() <= report.checked_counts.items()


def test_export_holds_the_abandoned_delta_that_a_verdict_needs(finished_run):
    abandoned = finished_run.cluster.observer.state.rollbacks[-1].abandoned[0]
    assert open_export(finished_run.export, None).read_delta(1, abandoned.results[1].delta)


def test_reexecution_names_the_finalized_fake(finished_run):
    expected = f"in round {FAKE_ROUND}, host {LATE_CHEATER}: executor 2 signed a false result$"
    with pytest.raises(ReexecutionMismatchError, match=expected):
        replay_export(finished_run.early_export, reexecute=True, thread_count=2)


def test_replay_refuses_another_owner(finished_run):
    with pytest.raises(VerificationError, match="manifest has owner key"):
        replay_export(finished_run.export, derive_key("stranger").public_key)


def test_any_changed_or_missing_file_is_named(export_copy):
    random = Random(0)
    for path in list_files(export_copy):
        original = path.read_bytes()
        # Replay needs no list of convictions, and the exports of earlier releases have none.
        variants = [None] * (path.name != "convictions.bin") + [original[:-1], original + b"\0"]
        for offset in (0, random.randrange(len(original)), len(original) - 1):
            variants.append(bytearray(original))
            variants[-1][offset] ^= 1 << random.randrange(8)
        for variant in variants:
            path.unlink() if variant is None else path.write_bytes(variant)
            with pytest.raises(RoundledgerError, match=re.escape(str(path))):
                replay_export(export_copy)
        path.write_bytes(original)


def test_replay_of_an_interrupted_export_names_the_remedy(export_copy):
    open_export(export_copy, None).certificate_path.unlink()
    with pytest.raises(VerificationError, match="incomplete; repeat `roundledger export`"):
        replay_export(export_copy)


def test_swapped_updates_fail_although_their_sum_is_right(export_copy):
    path = open_export(export_copy, None).get_updates_path(3, 0)
    data = path.read_bytes()
    update_bytes = len(data) // 5
    path.write_bytes(data[update_bytes:] + data[:update_bytes])
    with pytest.raises(VerificationError, match="host 2 in round 3 does not match its signed"):
        replay_export(export_copy)


def forge_export(keyed_run, root, edit_command=lambda command: command, **finalization_fields):
    """Rewrite an export as replicas that all lie would: with a valid chain and certificate."""
    directory, run_id = open_export(root, None), keyed_run.run.run_id
    certificate = directory.read_certificate().certificate
    ledger = list(directory.iterate_entries(certificate.finalization.as_of))
    for index, encoded_entry in enumerate(ledger):
        if encoded_entry:
            entry = decode(encoded_entry, entries.Entry)
            ledger[index] = encode(replace(entry, command=edit_command(entry.command)))
    directory.write_segment(1, ledger)
    write_index(directory, [])
    link = ChainLink(len(ledger), reduce(entries.extend_chain, ledger, run_id))
    finalization = replace(certificate.finalization, **{"as_of": link, **finalization_fields})
    cosignatures = tuple(
        Cosignature(index, key.sign(run_id, finalization).signature)
        for index, key in enumerate(keyed_run.replica_keys)
    )
    forged = replace(certificate, finalization=finalization, cosignatures=cosignatures)
    write_proof_file(directory.certificate_path, CertificateEvidence(forged))


def forge_command(case, command):
    match case, command:
        case "header signature", entries.Accept(headers):
            return entries.Accept(tuple(replace(item, signature=bytes(64)) for item in headers))
        case "redemption signature", entries.Enroll(enrollment):
            return entries.Enroll(replace(enrollment, invite_key_signature=bytes(64)))
        case "has no state at", entries.RecordVerdict(verdict):
            proofs = tuple(replace(item, operation_index=1000) for item in verdict.fraud_proofs)
            return entries.RecordVerdict(replace(verdict, fraud_proofs=proofs))
        case "referee's re-execution", entries.RecordVerdict(verdict) if (
            verdict.header.body.executor_index == LATE_CHEATER
        ):
            result = replace(verdict.reexecution, update_digest=bytes(32))
            return entries.RecordVerdict(replace(verdict, reexecution=result))
        case "final_slot", entries.OpenDispute(challenge, final_slot) if final_slot:
            return entries.OpenDispute(challenge, replace(final_slot, auditor_indexes=(100,)))
        case "challenge signature", entries.OpenDispute(challenge, final_slot):
            return entries.OpenDispute(replace(challenge, signature=bytes(64)), final_slot)
        case "does not describe", entries.RecordVerdict(verdict):
            return entries.RecordVerdict(verdict, entries.FinalSlot((), ()))
        case "do not give the checkpoint", entries.Commit(seal_index, (first, second)):
            return entries.Commit(seal_index, (first, replace(second, optimizer=bytes(32))))
    return command


@pytest.mark.parametrize(
    "case",
    [
        "header signature",
        "redemption signature",
        "has no state at",
        "referee's re-execution",
        "final_slot",
        "challenge signature",
        "does not describe",
        "do not give the checkpoint",
    ],
)
def test_replay_exposes_a_false_entry_that_replicas_certified(finished_run, export_copy, case):
    keyed_run = finished_run.cluster.keyed_run
    forge_export(keyed_run, export_copy, lambda command: forge_command(case, command))
    with pytest.raises(VerificationError, match=f": .*{case}"):
        replay_export(export_copy)


@pytest.mark.parametrize("case", ["enrollment", "header signature", "referee's re-execution"])
def test_uncertified_edit_is_reported_as_a_broken_chain(finished_run, export_copy, case):
    def edit_command(command):
        is_erased = case == "enrollment" and isinstance(command, entries.Enroll)
        return entries.Tick() if is_erased else forge_command(case, command)

    path = open_export(export_copy, None).certificate_path
    certificate = path.read_bytes()
    forge_export(finished_run.cluster.keyed_run, export_copy, edit_command)
    path.write_bytes(certificate)
    with pytest.raises(VerificationError, match="the hash chain does not end"):
        replay_export(export_copy)


@pytest.mark.parametrize(
    ("field", "value", "expected"),
    [
        ("round_number", 4, "fields checkpoint"),
        ("round_number", 6, "no final round 6"),
        ("as_of", ChainLink(9, bytes(32)), "hash chain does not end"),
        ("contribution_root", bytes(32), None),
        ("contribution_count", 99, None),
        ("reexecuted_count", 99, None),
        ("lineage_contribution_count", 99, None),
        ("lineage_reexecuted_count", 99, None),
        ("unaudited_convicted_count", 0, None),
        ("advisories", (), None),
    ],
)
def test_replay_exposes_a_false_certificate(finished_run, export_copy, field, value, expected):
    forge_export(finished_run.cluster.keyed_run, export_copy, **{field: value})
    with pytest.raises(VerificationError, match=expected or f"fields {field}$"):
        replay_export(export_copy)


def test_reexecution_exposes_a_pass_without_knowledge(finished_run, export_copy):
    cluster = finished_run.cluster

    def sign_blind_pass(signed):
        spec = ParticipantSpec(cluster.build_invitation(signed.body.auditor_index))
        key = spec.derive_signing_key()
        return key.sign(cluster.run.run_id, replace(signed.body, knowledge_digest=bytes(32)))

    def edit_command(command):
        if isinstance(command, entries.RecordPasses):
            return entries.RecordPasses(tuple(map(sign_blind_pass, command.passes)))
        return command

    forge_export(cluster.keyed_run, export_copy, edit_command)
    assert replay_export(export_copy).final_rounds == ROUND_COUNT
    with pytest.raises(ReexecutionMismatchError, match="pass without the true step digests"):
        replay_export(export_copy, reexecute=True)


def test_export_extends_and_repairs_and_downloads_nothing_twice(
    finished_run, tmp_path, monkeypatch
):
    root = shutil.copytree(finished_run.early_export, tmp_path / "export")
    directory = open_export(root, None)
    directory.get_updates_path(2, 0).unlink()
    damaged_path = directory.get_updates_path(3, 1)
    damaged_path.write_bytes(bytes(damaged_path.stat().st_size))
    directory.dataset_path.write_bytes(b"other text")
    leftover_path = damaged_path.with_name(f".{damaged_path.name}.1.tmp")
    leftover_path.touch()
    downloads = set()

    def record_download(source, target, endpoint, request, reply):
        if endpoint is GET_UPDATES:
            downloads.add((request.round_number, request.stripe_index))

    monkeypatch.setattr(finished_run.cluster.network, "observe_call", record_download)
    monkeypatch.setattr(export_updates, "UPDATES_RANGE_BYTES", 1000)
    monkeypatch.setattr(export_ledger, "SEGMENT_BYTES", 100)
    finished_run.query_cluster(export_run, root)
    assert downloads == {(2, 0), (3, 1)}
    assert not leftover_path.exists()
    assert replay_export(root) == replay_export(finished_run.export)

    list_files(root / "ledger")[0].write_bytes(b"damaged")
    finished_run.query_cluster(export_run, root)
    assert replay_export(root) == replay_export(finished_run.export)


def test_export_leaves_other_directories_alone(finished_run, tmp_path):
    (tmp_path / "notes.txt").write_text("mine")
    with pytest.raises(ConfigurationError, match="is not empty"):
        finished_run.query_cluster(export_run, tmp_path)
    ExportDirectory(tmp_path, build_test_run().run).write_manifest()
    with pytest.raises(ConfigurationError, match="holds an export of run"):
        finished_run.query_cluster(export_run, tmp_path)
    assert [path.name for path in list_files(tmp_path)] == ["manifest.bin", "notes.txt"]


@pytest.mark.parametrize("faulty_count", [2, 3])
def test_export_keeps_no_wrong_bytes_from_an_aggregator(finished_run, tmp_path, faulty_count):
    async def export_through_faulty_links(session, run):
        call_node = session.transport.call

        async def corrupt_updates(node_name, endpoint, request, *, timeout_ms):
            reply = await call_node(node_name, endpoint, request, timeout_ms=timeout_ms)
            is_faulty = endpoint is GET_UPDATES and int(node_name[-1]) < faulty_count
            return replace(reply, data=memoryview(bytes(len(reply.data)))) if is_faulty else reply

        session.transport.call = corrupt_updates
        await export_run(session, run, tmp_path)

    if faulty_count < 3:
        finished_run.query_cluster(export_through_faulty_links)
        assert replay_export(tmp_path).final_rounds == ROUND_COUNT
    else:
        with pytest.raises(VerificationError, match="no aggregator sent the committed updates"):
            finished_run.query_cluster(export_through_faulty_links)
        assert not list_files(tmp_path / "updates")


def read_files(root):
    return {path: path.read_bytes() for path in list_files(root)}


def test_repeated_export_downloads_only_the_certificate(finished_run, export_copy):
    endpoints = set()

    def record_call(endpoint, request, reply):
        endpoints.add(endpoint)
        return reply

    finished_run.query_mirror(record_call, export_run, export_copy)
    assert endpoints == {GET_ATTESTATION, GET_LEDGER_NOTICE}


def change_loss(command):
    is_loss = isinstance(command, entries.RecordLoss)
    return replace(command, loss_micronats=1) if is_loss else command


@pytest.mark.parametrize("name", ["early_export", "export"])
def test_export_from_a_fork_changes_nothing(finished_run, tmp_path, name):
    root = shutil.copytree(getattr(finished_run, name), tmp_path / "export")
    forge_export(finished_run.cluster.keyed_run, root, change_loss)
    expected_files = read_files(root)
    with pytest.raises(ForkError, match="fork"):
        finished_run.query_cluster(export_run, root)
    assert read_files(root) == expected_files


def test_export_replaces_entries_that_no_certificate_covers(finished_run, tmp_path):
    root = shutil.copytree(finished_run.early_export, tmp_path / "export")
    directory = open_export(root, None)
    directory.write_segment(directory.read_certificate().finalization.as_of.log_index + 1, [b""])
    finished_run.query_cluster(export_run, root)
    assert replay_export(root) == replay_export(finished_run.export)


def test_export_stores_no_entry_that_contradicts_the_certificate(finished_run, tmp_path):
    def erase_entries(endpoint, request, reply):
        is_ledger = endpoint is READ_ENTRIES
        return replace(reply, entries=(b"",) * len(reply.entries)) if is_ledger else reply

    with pytest.raises(VerificationError, match="do not lead to its certificate"):
        finished_run.query_mirror(erase_entries, export_run, tmp_path)
    assert [path.name for path in list_files(tmp_path)] == ["manifest.bin"]


def test_older_certificate_does_not_hide_an_advisory(finished_run, export_copy):
    assert run_command("replay", export_copy).returncode == 3
    result = run_command("replay", finished_run.early_export)
    assert result.returncode == 0 and "Not checked: advisories" in result.stdout
    shutil.copy(finished_run.early_export / "certificate.proof", export_copy)
    with pytest.raises(VerificationError, match="stored ledger has a later advisory"):
        replay_export(export_copy)


def test_fifo_in_an_export_is_refused(split_export):
    for path in {path.parent / path.name[:3]: path for path in list_files(split_export)}.values():
        original = path.read_bytes()
        path.unlink()
        os.mkfifo(path)
        with pytest.raises(VerificationError, match=f"{re.escape(str(path))} is not a regular"):
            replay_export(split_export)
        path.unlink()
        path.write_bytes(original)


def test_replay_ties_a_fetched_checkpoint_to_its_history(finished_run, tmp_path):
    root, second, third = (tmp_path / name for name in ("export", "second", "third"))
    finished_run.query_cluster(fetch_checkpoint, second, Selection(2))
    finished_run.query_cluster(fetch_checkpoint, third, Selection(3))
    finished_run.query_cluster(partial(export_run, round_number=2), root)
    finished_run.query_cluster(partial(export_run, round_number=2), root)
    assert replay_export(root, checkpoint=second).checkpoint_round == 2
    with pytest.raises(VerificationError, match="the export ends with round 2"):
        replay_export(root, checkpoint=third)
    with pytest.raises(ConfigurationError, match="already holds 2 rounds"):
        finished_run.query_cluster(partial(export_run, round_number=1), root)


def test_export_keeps_an_advisory_and_follows_a_newer_certificate(
    finished_run, export_copy, tmp_path
):
    early = open_export(finished_run.early_export, None).read_certificate().certificate

    def serve_early(endpoint, request, reply):
        return replace(reply, certificate=early) if hasattr(reply, "certificate") else reply

    with pytest.raises(UnavailableError, match="older"):
        finished_run.query_mirror(serve_early, export_run, export_copy)
    root = shutil.copytree(finished_run.early_export, tmp_path / "early")
    assert finished_run.query_cluster(export_run, root).finalization.advisories


@pytest.mark.parametrize("segment_bytes", [1, 10**6])
def test_advisory_in_a_later_segment_is_found(finished_run, tmp_path, monkeypatch, segment_bytes):
    root = shutil.copytree(finished_run.early_export, tmp_path / "export")
    monkeypatch.setattr(export_ledger, "SEGMENT_BYTES", segment_bytes)
    finished_run.query_cluster(export_run, root)
    open_export(root, None).write_segment(10**6, [b""])
    shutil.copy(finished_run.early_export / "certificate.proof", root)
    with pytest.raises(VerificationError, match="stored ledger has a later advisory"):
        replay_export(root)


def test_export_resumes_after_entries_beyond_its_certificate(finished_run, tmp_path):
    root = shutil.copytree(finished_run.early_export, tmp_path / "export")
    early, late = open_export(root, None), open_export(finished_run.export, None)
    log_index = early.read_certificate().finalization.as_of.log_index
    ledger = list(late.iterate_entries(late.read_certificate().finalization.as_of))
    early.write_segment(log_index + 1, [ledger[log_index]])
    assert finished_run.query_cluster(export_run, root).finalization.advisories


def test_certificate_of_a_fork_is_not_replaced_silently(finished_run, export_copy, tmp_path):
    fork = shutil.copytree(finished_run.early_export, tmp_path / "fork")
    forge_export(finished_run.cluster.keyed_run, fork, change_loss)
    shutil.copy(fork / "certificate.proof", export_copy)
    with pytest.raises(ForkError):
        finished_run.query_cluster(export_run, export_copy)
