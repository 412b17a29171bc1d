"""A host's retry completes a write that failed, although the links are full."""

import asyncio

from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.endpoints import RELAY_UPDATES
from roundledger.server.aggregator.ingest.admission import UploadAdmission
from roundledger.server.aggregator.peers import PeerGroup
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_upload_admission import ROUND_MS, deliver_update, start_cluster

OUTAGE_MS = ROUND_MS // 10


@run_simulated
async def test_retry_does_not_wait_for_adoption_after_lost_relay_replies(monkeypatch):
    cluster = await start_cluster()
    loop, call_peer = asyncio.get_running_loop(), PeerGroup.call
    outage_end_time = loop.time() + OUTAGE_MS / 1000

    async def lose_reply(peers, name, endpoint, request, **options):
        reply = await call_peer(peers, name, endpoint, request, **options)
        if endpoint is RELAY_UPDATES and loop.time() < outage_end_time:
            raise UnavailableError("the reply is lost")
        return reply

    monkeypatch.setattr(PeerGroup, "call", lose_reply)
    monkeypatch.setattr(UploadAdmission, "is_congested", lambda admission: True)
    duration_ms, _ = await deliver_update(cluster, 0, is_congested=True)
    assert OUTAGE_MS < duration_ms < 2 * OUTAGE_MS
