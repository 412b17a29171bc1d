"""What `backup` saves from a run that keeps training, and a warning of `data remove`."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery import history_directory
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RoundSettings, RunSettings
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.config import NodeDirectory
from roundledger.storage.local_files import write_file
from tests.owner.test_restore import TEXT, pause_after_round
from tests.support.commands import (
    run_command,
    run_json,
    start_cluster,
    start_volunteer,
    wait_for_status,
)


@pytest.fixture(scope="module")
def run_path(tmp_path_factory):
    """It has the decoder, because the synthetic program reads no data."""
    rounds = RoundSettings(round_seconds=0.5, window_seconds=0.1, audit_timeout_seconds=30)
    cluster = ClusterSettings(replica_count=1, beacon_length=4096)
    path = tmp_path_factory.mktemp("backup") / "run"
    create_run(path, RunSettings(rounds=rounds, cluster=cluster), text=TEXT.encode())
    with start_cluster(path), start_volunteer(path, "host"):
        wait_for_status(path, lambda status: status["final_round"])
        yield path


def test_round_that_becomes_final_during_a_backup_does_not_replace_its_certificate(
    run_path, tmp_path, monkeypatch
):
    download_checkpoint = history_directory._download_checkpoint

    async def download_and_wait(session, directory):
        certificate = await download_checkpoint(session, directory)
        round_number = certificate.finalization.round_number
        while (await Reader(session).fetch_status()).final_round == round_number:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return certificate

    monkeypatch.setattr(history_directory, "_download_checkpoint", download_and_wait)
    round_number = run_json("backup", run_path, tmp_path / "backup")["round_number"]
    history = history_directory.open_history(tmp_path / "backup", Owner(run_path).run)
    assert history.read_certificate().finalization.round_number == round_number


def test_backup_downloads_with_the_credential_of_the_owner(run_path, tmp_path, monkeypatch):
    call, credentials = HttpTransport.call, set()

    def record_call(transport, *arguments, **options):
        credentials.add(transport.credential)
        return call(transport, *arguments, **options)

    monkeypatch.setattr(HttpTransport, "call", record_call)
    run_json("backup", run_path, tmp_path / "backup")
    assert credentials == {Owner(run_path).format_credential()}


def add_archives(monkeypatch, **secret_files):
    """Only this process sees the archives, so the running nodes need no bucket."""
    read_config = NodeDirectory.read_config
    archives = {
        name: ArchiveSettings("https://archive.invalid", name, "key", secret_key_file=file_name)
        for name, file_name in secret_files.items()
    }

    def read_with_archives(node):
        settings = (config := read_config(node)).settings
        aggregator = replace(settings.aggregator, **archives)
        return replace(config, settings=replace(settings, aggregator=aggregator))

    monkeypatch.setattr(NodeDirectory, "read_config", read_with_archives)


def test_backup_has_the_secrets_of_both_archives(run_path, tmp_path, monkeypatch):
    secret_files = {"archive": "keys/first.secret", "backup_archive": "keys/second.secret"}
    add_archives(monkeypatch, **secret_files)
    for name, file_name in secret_files.items():
        write_file(run_path / "nodes/aggregator-0" / file_name, name.encode(), is_secret=True)
    run_json("backup", run_path, tmp_path / "backup")
    for name, file_name in secret_files.items():
        assert (tmp_path / "backup/nodes/aggregator-0" / file_name).read_text() == name


def test_data_remove_saves_updates_only_without_an_archive(run_path, tmp_path, monkeypatch):
    pause_after_round(run_path, 3)
    run_json("data", "exclude", run_path, "--bytes", f"0-{len(TEXT) // 2}")
    result = run_command("data", "remove", run_path, "--output", tmp_path / "first.order")
    assert result.returncode == 0 and "have no archive" in result.stderr, result.stderr
    assert list((run_path / "removed-updates").iterdir())
    add_archives(monkeypatch, archive="keys/first.secret")
    result = run_command("data", "remove", run_path, "--output", tmp_path / "second.order")
    assert result.returncode == 0 and "have no archive" not in result.stderr, result.stderr
    run_json("resume", run_path)
