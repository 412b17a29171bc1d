import asyncio

from roundledger.protocol.rpc import caller_address
from roundledger.server.aggregator.ingest.backpressure import (
    MAX_BACKLOG_BYTES_PER_STRIPE,
    UPLOADS_PER_ITERATION,
    WriteBacklog,
)
from tests.aggregator.cluster import run_simulated


@run_simulated
async def test_an_upload_passes_the_queued_uploads_of_another_address():
    backlog, addresses = WriteBacklog(stripe_count=1), []

    async def admit_upload(address):
        caller_address.set(address)
        await backlog.wait_for_capacity()
        addresses.append(address)

    backlog.admission.start_write("write", MAX_BACKLOG_BYTES_PER_STRIPE)
    uploads = asyncio.gather(*map(admit_upload, ["busy"] * 1000 + ["other"]))
    await asyncio.sleep(0)
    assert not addresses
    backlog.finish_write("write", is_durable=True)
    await uploads
    assert addresses.index("other") <= 2 * UPLOADS_PER_ITERATION
