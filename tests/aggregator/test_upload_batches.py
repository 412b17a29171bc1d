"""The uploads of a large fleet wait for each other, but not near the deadline."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.network.peer_bulk import MIN_BULK_REQUEST_BYTES
from roundledger.server.aggregator.ingest.admission import MIN_QUEUED_PAYLOAD_BYTES
from roundledger.server.aggregator.ingest.upload_batches import MAX_BATCH_COUNT, UploadBatches
from tests.aggregator.cluster import run_simulated

ARRIVALS_MS = [0, 10, 60, 130, 500]
LARGE = {"payload_bytes": MIN_BULK_REQUEST_BYTES, "remaining_ms": 60_000}


async def list_start_times_ms(
    arrivals_ms,
    remaining_ms=5000,
    payload_bytes=1,
    stripe_count=1,
    seal_when_complete=False,
    batch_count=1024,
    is_congested=False,
):
    state = SimpleNamespace(
        active_hosts=range(6000),
        time_ms=0,
        policy=SimpleNamespace(seal_when_complete=seal_when_complete, round_ms=90_000),
        open_round=SimpleNamespace(deadline_ms=remaining_ms, has_roster=False),
    )
    recipe = SimpleNamespace(stripe_count=stripe_count)
    stripe = SimpleNamespace(payload_bytes=payload_bytes, recipe=recipe, batch_count=batch_count)
    admission = SimpleNamespace(is_congested=lambda: is_congested)
    batches = UploadBatches(SimpleNamespace(state=state), stripe, admission)
    first_ms = get_monotonic_ms()

    async def send_upload(arrival_ms):
        await asyncio.sleep(arrival_ms / 1000)
        await batches.wait_for_batch()
        return get_monotonic_ms() - first_ms

    return await run_concurrently(map(send_upload, arrivals_ms))


@pytest.mark.parametrize(
    ("options", "expected_ms"),
    [
        ({}, [0, 100, 100, 200, 500]),
        ({"stripe_count": 4}, [0, 25, 60, 130, 500]),
        ({"remaining_ms": 320}, [0, 20, 60, 130, 500]),
        ({"payload_bytes": MIN_QUEUED_PAYLOAD_BYTES}, ARRIVALS_MS),
        ({"seal_when_complete": True}, ARRIVALS_MS),
        (LARGE, [0, 600, 600, 600, 600]),
        (LARGE | {"batch_count": 3}, [0, 130, 130, 130, 730]),
        (LARGE | {"remaining_ms": 16_600}, [0, 100, 100, 200, 500]),
        (LARGE | {"remaining_ms": 15_000}, ARRIVALS_MS),
        (LARGE | {"is_congested": True}, ARRIVALS_MS),
        (LARGE | {"seal_when_complete": True}, ARRIVALS_MS),
    ],
)
@run_simulated
async def test_uploads_start_together(options, expected_ms):
    assert await list_start_times_ms(ARRIVALS_MS, **options) == expected_ms


@run_simulated
async def test_a_full_batch_starts_at_once():
    start_times_ms = await list_start_times_ms([0, *[10] * MAX_BATCH_COUNT, 20])
    assert start_times_ms == [0, *[10] * MAX_BATCH_COUNT, 110]
