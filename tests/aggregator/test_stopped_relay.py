"""A retry that asks the group about its update must end when the stripe is released."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.aggregator.endpoints import RELAY_UPDATES
from roundledger.server.aggregator.ingest.relay import Relay
from roundledger.server.aggregator.ingest.replication import Replicator
from roundledger.server.aggregator.peers import PeerGroup
from tests.aggregator.cluster import Cluster, run_simulated


@run_simulated
async def test_retry_ends_when_the_relay_stops(monkeypatch):
    relay_tasks, run_relay, call_peer, is_hanging = {}, Relay.run, PeerGroup.call, False

    async def run_stoppable(relay):
        relay_tasks[relay] = asyncio.create_task(run_relay(relay))
        await asyncio.Event().wait()

    async def fail_relay(peers, name, endpoint, request, **options):
        if endpoint is RELAY_UPDATES:
            await asyncio.sleep(2 if is_hanging else 0)
            raise UnavailableError("the peer does not answer")
        return await call_peer(peers, name, endpoint, request, **options)

    monkeypatch.setattr(Relay, "run", run_stoppable)
    monkeypatch.setattr(PeerGroup, "call", fail_relay)
    monkeypatch.setattr(Replicator, "run_adoption", lambda _: asyncio.Event().wait())
    cluster = await Cluster().start()
    cluster.replica.open_round()
    member, (upload,) = cluster.nodes[0].members[0], cluster.build_uploads(0)
    with pytest.raises(RequestError):
        await cluster.call(0, UPLOAD_STRIPE, upload)
    await asyncio.sleep(1)
    is_hanging = True
    retry = asyncio.create_task(
        member.uploads.handle_upload(replace(upload, payload=memoryview(b""), omits_payload=True))
    )
    await asyncio.sleep(0.5)
    # As the end of `GroupMember.run`, and then `close`, do.
    relay_tasks[member.replicator.relay].cancel()
    await asyncio.sleep(0.01)
    member.replicator.fail_writes()
    member.pending.close()
    await asyncio.sleep(600)
    assert retry.done()
    with pytest.raises(RequestError):
        await retry
