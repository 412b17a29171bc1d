"""`export` changes only its own files, and succeeds only if the result replays."""

import os
import shutil

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.attestations import GET_ATTESTATION, GET_LEDGER_NOTICE
from roundledger.protocol.api.reads import READ_ENTRIES
from roundledger.protocol.api.stripes import GET_UPDATES
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.storage.disk import lock_directory
from roundledger.storage.local_files import write_file
from roundledger.training.layout import get_update_bytes
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.exporting.export_index import read_snapshot_index, write_index
from roundledger.verify.replaying.replay import replay_export
from tests.verify.conftest import ROUND_COUNT
from tests.verify.test_replay import read_files


def rotate_updates(finished_run, data, stripe_index):
    """Return other bytes with the same sum."""
    size = get_update_bytes(finished_run.cluster.run.manifest.recipe, stripe_index)
    return bytes(data[size:]) + bytes(data[:size])


@pytest.fixture
def early_copy(finished_run, tmp_path):
    return shutil.copytree(finished_run.early_export, tmp_path / "export")


@pytest.mark.parametrize("name", ["snapshots", "ledger", ".download", "shards/shard.bin"])
def test_link_to_other_files_is_refused(finished_run, early_copy, tmp_path, name):
    outside = shutil.copytree(early_copy / "updates", tmp_path / "models")
    expected_files = read_files(outside)
    shutil.rmtree(early_copy / name, ignore_errors=True)
    (early_copy / name).parent.mkdir(exist_ok=True)
    (early_copy / name).symlink_to(outside)
    with pytest.raises(ConfigurationError, match="is a symbolic link"):
        finished_run.query_cluster(export_run, early_copy)
    assert read_files(outside) == expected_files


def test_files_with_other_names_are_kept(finished_run, early_copy):
    paths = [early_copy / name / "model.bin" for name in ("snapshots", "ledger")]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"weights")
    finished_run.query_cluster(export_run, early_copy)
    assert [path.read_bytes() for path in paths] == [b"weights"] * 2


def test_linked_updates_are_completed_but_never_replaced(finished_run, export_copy, tmp_path):
    shutil.move(export_copy / "updates", tmp_path / "volume")
    (export_copy / "updates").symlink_to(tmp_path / "volume")
    finished_run.query_cluster(export_run, export_copy)
    path = open_export(export_copy, None).get_updates_path(2, 0)
    path.unlink()
    finished_run.query_cluster(export_run, export_copy)
    assert replay_export(export_copy).final_rounds == ROUND_COUNT
    path.write_bytes(b"another export's file")
    with pytest.raises(ConfigurationError, match="replaces nothing through a symbolic link"):
        finished_run.query_cluster(export_run, export_copy)
    assert path.read_bytes() == b"another export's file"


def test_stored_updates_with_the_right_sum_are_repaired(finished_run, export_copy):
    path = open_export(export_copy, None).get_updates_path(3, 1)
    expected = path.read_bytes()
    path.write_bytes(rotate_updates(finished_run, expected, 1))
    finished_run.query_cluster(export_run, export_copy)
    assert path.read_bytes() == expected


@pytest.mark.parametrize("correct_members", [(0, 1), (2, 0), (1, None)])
def test_served_updates_must_match_their_headers(finished_run, tmp_path, correct_members):
    async def export_from_wrong_members(session, run):
        call_node = session.transport.call

        async def reorder_updates(node_name, endpoint, request, *, timeout_ms):
            reply = await call_node(node_name, endpoint, request, timeout_ms=timeout_ms)
            if endpoint is not GET_UPDATES:
                return reply
            index = request.stripe_index
            if run.manifest.list_group_names(index).index(node_name) == correct_members[index]:
                return reply
            return replace(reply, data=memoryview(rotate_updates(finished_run, reply.data, index)))

        session.transport.call = reorder_updates
        await export_run(session, run, tmp_path)

    if None in correct_members:
        with pytest.raises(VerificationError, match="that the headers of round"):
            finished_run.query_cluster(export_from_wrong_members)
    else:
        finished_run.query_cluster(export_from_wrong_members)
        assert replay_export(tmp_path).final_rounds == ROUND_COUNT


@pytest.mark.parametrize("name", ["ledger/000000000001.bin", "certificate.proof", "index.bin"])
@pytest.mark.parametrize("version", [b"q", b"0", b""])
def test_version_that_no_release_writes_is_repaired(finished_run, export_copy, name, version):
    path = export_copy / name
    path.write_bytes(path.read_bytes().replace(b" 1\n", b" %s\n" % version, 1))
    finished_run.query_cluster(export_run, export_copy)
    assert replay_export(export_copy).final_rounds == ROUND_COUNT


def test_second_export_of_one_directory_is_refused(finished_run, early_copy):
    temporary_path = early_copy / ".dataset.bin.1.tmp"
    temporary_path.touch()
    with lock_directory(early_copy / ".lock"), pytest.raises(ConfigurationError, match="another"):
        finished_run.query_cluster(export_run, early_copy)
    assert temporary_path.exists()


def test_mirror_without_the_end_of_the_ledger_is_unavailable(finished_run, tmp_path):
    request_count = 0

    def truncate_entries(endpoint, request, reply):
        nonlocal request_count
        if endpoint is not READ_ENTRIES:
            return reply
        request_count += 1
        assert request_count < 1000
        return replace(reply, entries=reply.entries[: max(0, 11 - request.first_index)])

    async def export_with_timeout(session, run):
        session.retry_timeout_ms = 15_000
        await export_run(session, run, tmp_path)

    with pytest.raises(UnavailableError, match="lacks the certified log_index=11"):
        finished_run.query_mirror(truncate_entries, export_with_timeout)


def empty_updates(directory, last_index):
    directory.get_updates_path(2, 0).write_bytes(b"")


def append_segment(directory, last_index):
    directory.write_segment(last_index + 1, [b"junk"])


def extend_segment(directory, last_index):
    first_index = int(max(directory.list_segment_paths()).stem)
    directory.write_segment(first_index, [*directory.read_segment(first_index), b"junk"])


def overlap_segment(directory, last_index):
    directory.write_segment(last_index, [b"junk"] * 2)


@pytest.mark.parametrize("edit", [empty_updates, append_segment, extend_segment, overlap_segment])
def test_export_repairs_a_file_whose_author_rewrote_the_index(finished_run, export_copy, edit):
    directory = open_export(export_copy, None)
    edit(directory, directory.read_certificate().finalization.as_of.log_index)
    write_index(directory, read_snapshot_index(directory))
    finished_run.query_cluster(export_run, export_copy)
    assert replay_export(export_copy).final_rounds == ROUND_COUNT


def test_stale_mirror_does_not_hide_a_stored_advisory(finished_run, export_copy):
    shutil.copy(finished_run.early_export / "certificate.proof", export_copy)
    early = open_export(export_copy, None).read_certificate().certificate

    def serve_early(endpoint, request, reply):
        if endpoint in (GET_ATTESTATION, GET_LEDGER_NOTICE):
            raise NotFoundError("a mirror cannot sign")
        return replace(reply, certificate=early) if hasattr(reply, "certificate") else reply

    with pytest.raises(VerificationError, match="stored ledger has a later advisory"):
        finished_run.query_mirror(serve_early, export_run, export_copy)


def test_hidden_downloads_of_another_program_are_kept(finished_run, tmp_path):
    (path := tmp_path / ".download/part-1.txt").parent.mkdir()
    path.touch()
    with pytest.raises(ConfigurationError, match="is not empty"):
        finished_run.query_cluster(export_run, tmp_path)
    assert path.exists()


def test_first_export_can_use_linked_updates(finished_run, tmp_path):
    for name in ("export", "volume"):
        (tmp_path / name).mkdir()
    (tmp_path / "export/updates").symlink_to(tmp_path / "volume")
    finished_run.query_cluster(export_run, tmp_path / "export")
    assert replay_export(tmp_path / "export").final_rounds == ROUND_COUNT
    assert any(tmp_path.glob("volume/*.bin"))


def test_first_export_refuses_the_linked_updates_of_another(finished_run, export_copy, tmp_path):
    (tmp_path / "second").mkdir()
    (tmp_path / "second/updates").symlink_to(export_copy / "updates")
    with pytest.raises(ConfigurationError, match="is not empty"):
        finished_run.query_cluster(export_run, tmp_path / "second")


def test_killed_writer_with_the_same_process_id_blocks_no_file(tmp_path):
    (tmp_path / f".file.{os.getpid()}.tmp").touch()
    write_file(tmp_path / "file", b"content")
    assert (tmp_path / "file").read_bytes() == b"content"
