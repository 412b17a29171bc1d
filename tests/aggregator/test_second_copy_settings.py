"""A new run has a second copy of its backups or keeps them. An earlier run keeps its eviction."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.owner.setup import archive_defaults
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.aggregator.settings import AggregatorSettings, ArchiveSettings
from roundledger.server.config import NodeSettings
from roundledger.server.node import NodeContext
from roundledger.server.roles import build_node

ARCHIVE = ArchiveSettings("https://s3.example.org", "updates", "id", "secret")
PARAMETER_COUNT = 1000


def create_node_directory(path, audit_rate=1.0, **settings):
    run_settings = RunSettings(
        training=TrainingSettings(
            "synthetic", program_settings={"parameter_count": PARAMETER_COUNT}
        ),
        rounds=RoundSettings(round_seconds=90),
        audits=AuditSettings(audit_rate=audit_rate),
        cluster=ClusterSettings(beacon_length=4096),
        nodes=NodeSettings(aggregator=AggregatorSettings(**settings)),
    )
    owner = create_run(path, run_settings)
    return owner.run, owner.directory.get_node_directory("aggregator-0")


def test_a_large_run_with_an_archive_needs_a_second_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_defaults, "LARGE_RUN_PARAMETER_COUNT", PARAMETER_COUNT)
    with pytest.raises(ConfigurationError, match="backup_archive"):
        create_node_directory(tmp_path / "refused", archive=ARCHIVE)
    second = replace(ARCHIVE, bucket="backups")
    create_node_directory(tmp_path / "second", archive=ARCHIVE, backup_archive=second)
    create_node_directory(tmp_path / "declared", archive=ARCHIVE, is_archive_replicated=True)


@pytest.mark.parametrize(
    ("large_count", "options", "expected"),
    [
        (PARAMETER_COUNT, {}, (True, 7)),
        (PARAMETER_COUNT, {"retention_rounds": 3}, (True, 3)),
        (PARAMETER_COUNT, {"archive_sums": False}, (False, None)),
        (PARAMETER_COUNT, {"audit_rate": 0.5}, (None, None)),
        (PARAMETER_COUNT, {"backup_archive": None, "is_archive_replicated": True}, (True, 7)),
        (PARAMETER_COUNT, {"archive": None, "backup_archive": None}, (None, None)),
        (PARAMETER_COUNT + 1, {}, (None, None)),
    ],
)
def test_a_large_audited_run_archives_sums(tmp_path, monkeypatch, large_count, options, expected):
    monkeypatch.setattr(archive_defaults, "LARGE_RUN_PARAMETER_COUNT", large_count)
    options = {"archive": ARCHIVE, "backup_archive": replace(ARCHIVE, bucket="backups")} | options
    settings = create_node_directory(tmp_path, **options)[1].read_config().settings.aggregator
    assert (settings.archive_sums, settings.retention_rounds) == expected


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_no_node_evicts_by_default(tmp_path, is_earlier_release):
    run, directory = create_node_directory(tmp_path)
    if is_earlier_release:
        text = directory.config_path.read_text()
        directory.config_path.write_text(text.replace("is_archive_replicated = false", ""))
    with patch("roundledger.server.aggregator.node.Aggregator") as aggregator_type:
        build_node(directory, directory.read_config(), NodeContext(run, 0, {}, None, None, None))
    assert aggregator_type.call_args.args[1].is_archive_replicated is False


def test_the_second_bucket_must_be_another_one():
    with pytest.raises(ValueError, match="same bucket"):
        AggregatorSettings(archive=ARCHIVE, backup_archive=ARCHIVE)
    with pytest.raises(ValueError, match="needs an archive"):
        AggregatorSettings(backup_archive=ARCHIVE)
