"""`restore` reads the archive with any working key, and outlasts its single errors."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.owner.recovery import archive_source
from roundledger.owner.recovery.history import describe_round, recover_history
from roundledger.owner.recovery.sources import DerivationRequest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store.archive import ThrottledError, encode_checked
from roundledger.server.aggregator.store.recovery_archive import RecoveryObjects, StateRecord
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.config import write_manifest
from tests.owner.lost_runs import LostRun
from tests.support.commands import create_small_run


@pytest.fixture
def script(tmp_path):
    script = LostRun(tmp_path)
    script.finalize_round()
    return script


def test_each_present_aggregators_key_is_tried_and_no_removed_ones(script, tmp_path, monkeypatch):
    def open_archive(settings, _):
        tried_ids.append(settings.access_key_id)
        if settings.access_key_id not in valid_ids:
            raise UnavailableError("InvalidAccessKeyId")
        return script.archive

    directory, tried_ids, valid_ids = create_small_run(tmp_path / "real").directory, [], set()
    write_manifest(directory.path, script.run)
    for name in ("aggregator-0", "aggregator-1", "aggregator-2"):
        settings = (config := (node := directory.get_node_directory(name)).read_config()).settings
        archive = ArchiveSettings("https://archive.invalid", "bucket", name)
        settings = replace(settings, aggregator=replace(settings.aggregator, archive=archive))
        node.write_config(replace(config, settings=settings))
    del (urls := directory.read_urls()).urls["aggregator-0"]
    urls.write(directory.urls_path)
    script.save_archive()
    monkeypatch.setattr(archive_source, "S3Archive", open_archive)
    with pytest.raises(ConfigurationError, match=r"aggregator-1/node\.toml, InvalidAccessKeyId"):
        archive_source.download_archive_sources([directory], tmp_path)
    valid_ids.add("aggregator-2")
    (source,) = archive_source.download_archive_sources([directory], tmp_path)
    assert source.last_round == 1 and "aggregator-0" not in tried_ids


def test_throttled_reads_are_repeated_in_every_derivation(script):
    source, refused_keys = script.save_archive(), set()
    objects, commit = RecoveryObjects(None, script.run.run_id), script.state.final_commit
    record = StateRecord(StripeCommit(1, 1, 1, commit.results[0]), ((bytes(32),) * 40, ()))
    key = f"{objects.format_states_prefix(0)}{0:010}/commit"
    script.archive.objects[key] = encode_checked(record)

    async def read_object(key, max_bytes):
        await asyncio.sleep(0)
        if key.endswith("/weights-000001") and key not in refused_keys:
            refused_keys.add(key)
            raise ThrottledError("SlowDown")
        return script.archive.objects.get(key)

    script.archive.read_object = read_object
    target = describe_round(recover_history(script.run, [source]), 1).target
    for _ in range(2):
        refused_keys.clear()
        with pytest.raises(NotFoundError):  # The blocks are absent.
            source.derive_stripes(DerivationRequest(target, lambda _: (), lambda: None))
        assert refused_keys
