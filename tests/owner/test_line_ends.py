"""Line ends hide no excluded document, also in a dataset in which an earlier release kept CR."""

import random
from types import SimpleNamespace

import pytest

from roundledger.owner.setup.creation import create_run, read_text
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.takedown.documents import DocumentRecord, save_documents
from roundledger.owner.takedown.excluded_data import ExcludedDataError, check_fingerprints
from roundledger.owner.takedown.fingerprints import build_fingerprint
from roundledger.protocol.takedowns import ChunkRange
from roundledger.training.dataset import WholeDataset
from tests.owner.test_hand_over import TEXT, fetch_parent
from tests.support.commands import run_command, run_failing, run_json, start_cluster

LINES = [TEXT[start : start + 50].encode() for start in range(0, 500, 50)]
PADDING = TEXT[500:].encode()
DOCUMENT = b"\n".join(LINES)
MIXED_DOCUMENT = DOCUMENT.replace(b"\n", b"\r", 1)


def create_text_run(path, source_path, text):
    settings = RunSettings(
        training=TrainingSettings(
            "synthetic", str(source_path), program_settings={"parameter_count": 64}
        ),
        rounds=RoundSettings(round_seconds=0.5, window_seconds=0.2, last_round=1),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
    )
    create_run(path, settings, text=text)


def test_every_line_end_becomes_lf(tmp_path):
    (tmp_path / "text").write_bytes(b"a\r\nb\rc\r\r\nd\r\re\n")
    assert read_text(tmp_path / "text") == b"a\nb\nc\nd\n\ne\n"


@pytest.mark.parametrize(
    ("stored_end", "source_end"), [(b"\r", b"\r"), (b"\r\n", b"\r\r\n"), (b"\r\n", b"\r\n")]
)
def test_data_with_a_stored_cr_is_recognized(tmp_path, stored_end, source_end):
    path, source_path = tmp_path / "run", tmp_path / "text"
    create_text_run(path, source_path, stored_end.join(LINES) + PADDING + b"\n".join(LINES))
    source_path.write_bytes(source_end.join(LINES) + PADDING)
    (tmp_path / "document").write_bytes(b"\n".join(LINES))
    with start_cluster(path):
        invite = run_command("invite", path, "--role", "host").stdout
        run_json("join", invite, "--state-directory", tmp_path / "host")
        options = *fetch_parent(path, tmp_path / "checkpoint"), "--parent-directory", path
        run_json("data", "exclude", path, "--bytes", "0-499")
        assert "excluded data" in run_failing("init", tmp_path / "next", *options)
        assert "excluded data" in run_failing("hand-over", path, tmp_path / "new")
        report = run_json("data", "rounds", path, "--document", tmp_path / "document")
    assert len(report["chunks"]) == 2


@pytest.mark.parametrize("is_removed", [False, True])
def test_an_earlier_hash_is_converted_while_its_chunks_exist(tmp_path, is_removed):
    path, source_path = tmp_path / "run", tmp_path / "text"
    create_text_run(path, source_path, MIXED_DOCUMENT + PADDING)
    source_path.write_bytes(PADDING + DOCUMENT)
    with start_cluster(path):
        invite = run_command("invite", path, "--role", "host").stdout
        run_json("join", invite, "--state-directory", tmp_path / "host")
        options = *fetch_parent(path, tmp_path / "checkpoint"), "--parent-directory", path
        run_json("data", "exclude", path, "--bytes", "0-0")
        fingerprint = build_fingerprint(MIXED_DOCUMENT, is_named=True)
        save_documents(path / "owner", DocumentRecord([ChunkRange(0, 1)], [fingerprint], ()))
        if is_removed:
            run_json("data", "remove", path)
        assert "excluded data" in run_failing("init", tmp_path / "next", *options)
        assert "excluded data" in run_failing("hand-over", path, tmp_path / "new")
        source_path.write_bytes(PADDING + DOCUMENT[1:])
        run_json("hand-over", path, tmp_path / "new")


def test_a_range_with_a_cr_is_recognized_without_the_servers(tmp_path):
    path, source_path = tmp_path / "run", tmp_path / "text"
    create_text_run(path, source_path, MIXED_DOCUMENT + PADDING)
    source_path.write_bytes(PADDING + DOCUMENT)
    with start_cluster(path):
        invite = run_command("invite", path, "--role", "host").stdout
        run_json("join", invite, "--state-directory", tmp_path / "host")
        options = *fetch_parent(path, tmp_path / "checkpoint"), "--parent-directory", path
        run_json("data", "exclude", path, "--bytes", "0-499")
    assert "excluded data" in run_failing("init", tmp_path / "next", *options, "--skip-exclusions")


@pytest.mark.parametrize(
    ("line_end", "line_count"),
    [
        (b"\r", len(LINES)),
        (b"\r\n", len(LINES)),
        (b"\r", 1),
    ],
)
def test_an_earlier_hash_with_a_cr_matches_the_converted_text(line_end, line_count):
    fingerprint = build_fingerprint(DOCUMENT.replace(b"\n", line_end, line_count))
    recipe = SimpleNamespace(shards=None)
    with pytest.raises(ExcludedDataError):
        check_fingerprints(WholeDataset(PADDING + DOCUMENT), recipe, [fingerprint])


def check_text(text, fingerprint):
    check_fingerprints(WholeDataset(text), SimpleNamespace(shards=None), [fingerprint])


@pytest.mark.parametrize("line_count", [2, 3, 6, 40])
def test_any_mix_of_line_ends_matches_at_any_offset(line_count):
    generator = random.Random(line_count)
    for offset in range(40):
        lines = [generator.randbytes(generator.randrange(8, 30)).hex() for _ in range(line_count)]
        mixed = "".join(line + generator.choice(["\n", "\r", "\r\n"]) for line in lines).strip()
        with pytest.raises(ExcludedDataError):
            check_text(b"%" * offset + "\n".join(lines).encode(), build_fingerprint(mixed.encode()))


@pytest.mark.parametrize(("line_count", "is_named"), [(4, False), (40, True)])
def test_an_edited_copy_is_accepted_if_its_hash_rules_out_the_document(line_count, is_named):
    document = b"\n".join([bytes(range(48, 120)), *[b"aaaa"] * line_count])
    check_text(document[:-1] + b"b", build_fingerprint(document, is_named=is_named))
