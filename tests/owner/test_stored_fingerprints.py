"""The aggregators keep the hashes of excluded documents for an `owner/` that lacks them."""

import asyncio
import shutil

import pytest

from roundledger.owner.takedown.documents import DocumentRecord
from roundledger.owner.takedown.fingerprints import build_fingerprint
from roundledger.owner.takedown.sealed_fingerprints import FINGERPRINTS_PER_PART, seal_records
from roundledger.protocol.api.fingerprints import (
    MAX_SEALED_BYTES,
    READ_FINGERPRINTS,
    STORE_FINGERPRINTS,
    FingerprintsRead,
    ReadFingerprintsRequest,
    SealedFingerprints,
    StoreFingerprintsRequest,
)
from roundledger.protocol.encoding import encode
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.takedowns import MAX_EXCLUDED_RANGES, ChunkRange
from roundledger.server.aggregator.fingerprints import DIRECTORY_NAME
from tests.cluster.support import start_test_run
from tests.owner.test_hand_over import (  # noqa: F401
    DOCUMENT,
    TEXT,
    assert_refused_before_the_end,
    fetch_parent,
    old,
)
from tests.support.commands import create_small_run, run_failing, run_json
from tests.support.runs import derive_key


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("command", ["hand-over", "init"])
def test_an_old_owner_directory_recognizes_a_document(old, tmp_path, is_offline, command):  # noqa: F811
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    shutil.copytree(old / "owner", tmp_path / "backup")
    (tmp_path / "document").write_text(DOCUMENT)
    exclusion = "data", "exclude", old, "--document", tmp_path / "document"
    if is_offline:
        run_json(*exclusion, "--output", tmp_path / "order")
        run_json("submit", old, tmp_path / "order")
    else:
        run_json(*exclusion)
        run_json("data", "remove", old)
    shutil.rmtree(old / "owner")
    shutil.copytree(tmp_path / "backup", old / "owner")
    (tmp_path / "text").write_text(f"{TEXT[:8000]} {DOCUMENT} {TEXT[30_000:]}")
    if command == "init":
        assert "excluded data" in run_failing("init", tmp_path / "next", *options)
    else:
        assert_refused_before_the_end(old, tmp_path / "next", "excluded data")


def test_the_largest_part_fits_a_request_and_hides_its_hashes(tmp_path):
    fingerprint, limit = build_fingerprint(DOCUMENT.encode()), 2**53 - 2
    count = FINGERPRINTS_PER_PART + 1
    ranges = [ChunkRange(limit, limit + 1)] * MAX_EXCLUDED_RANGES
    record = DocumentRecord(ranges, [fingerprint] * count, [(limit, limit)] * count)
    first, _ = seal_records(create_small_run(tmp_path / "run"), [record])
    request = encode(StoreFingerprintsRequest(first))
    assert len(request) <= MAX_SEALED_BYTES and fingerprint.digest not in request


def test_a_replaced_member_copies_the_records_and_only_the_owner_has_access(tmp_path):
    async def check_members():
        async with start_test_run(tmp_path / "run", 1) as test_run:
            owner, run_id = test_run.owner, test_run.run.run_id
            test_run.cluster.kill_nodes("aggregator-2")
            await asyncio.to_thread(
                run_json, "data", "exclude", tmp_path / "run", "--bytes", "0-99"
            )
            await test_run.cluster.wipe_node("aggregator-2")
            test_run.cluster.start_nodes("aggregator-2")
            request = ReadFingerprintsRequest(owner.key.sign(run_id, FingerprintsRead()))
            await test_run.wait_for_reply(
                "aggregator-2", READ_FINGERPRINTS, request, lambda reply: reply.digests
            )
            assert len(list(tmp_path.glob(f"run/nodes/*/data/{DIRECTORY_NAME}/*"))) == 3

            stranger = derive_key("stranger")
            read = ReadFingerprintsRequest(stranger.sign(run_id, FingerprintsRead()))
            store = StoreFingerprintsRequest(
                stranger.sign(run_id, SealedFingerprints(ciphertext=b""))
            )
            for endpoint, request in (READ_FINGERPRINTS, read), (STORE_FINGERPRINTS, store):
                with pytest.raises(InvalidRequestError, match="signature"):
                    await test_run.call_node("aggregator-0", endpoint, request)

    asyncio.run(check_members())
