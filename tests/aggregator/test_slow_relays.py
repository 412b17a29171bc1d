"""On a full link, nobody sends or fetches a second copy of an update that is still on its way."""

import asyncio
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace

from roundledger.protocol.replies import NotFoundError, QueuedError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_UPDATES, RELAY_UPDATES
from roundledger.server.aggregator.peers import PeerGroup
from tests.aggregator.cluster import Cluster, run_simulated
from tests.simulation.loop import wait_until

RELAY_SECONDS = 8


def delay_relays(monkeypatch, slow_names):
    """Delay the payloads from aggregator-0 to `slow_names`, and count all transfers by sender."""
    counts, call_peer = Counter(), PeerGroup.call

    async def call_slowly(peers, name, endpoint, request, **options):
        if endpoint is FETCH_UPDATES or (endpoint is RELAY_UPDATES and any(request.payloads)):
            counts[peers.own_name] += 1
            if peers.own_name == "aggregator-0" and name in slow_names:
                await asyncio.sleep(RELAY_SECONDS)
        return await call_peer(peers, name, endpoint, request, **options)

    monkeypatch.setattr(PeerGroup, "call", call_slowly)
    return counts


async def start_upload(cluster):
    async def send_upload():
        with suppress(UnavailableError):
            await cluster.send_upload(0, *cluster.build_uploads(0))

    round_ = cluster.replica.open_round()
    return round_, asyncio.create_task(send_upload())


@run_simulated
async def test_member_adopts_an_update_only_once_its_source_has_stopped(monkeypatch):
    counts = delay_relays(monkeypatch, ("aggregator-2", "aggregator-3", "aggregator-4"))
    cluster = await Cluster(stripe_groups=(tuple(range(5)),)).start()
    round_, _ = await start_upload(cluster)
    await asyncio.sleep(RELAY_SECONDS / 2)
    assert counts == {"aggregator-0": 4}
    cluster.crash_node(0)
    await wait_until(lambda: round_.contributions)


@run_simulated
async def test_repair_waits_for_an_arriving_relay_but_not_for_a_broken_one(monkeypatch):
    counts, is_arriving = delay_relays(monkeypatch, ("aggregator-2",)), True
    cluster = Cluster()
    cluster.is_receiving = lambda: is_arriving
    await cluster.start()
    round_, _ = await start_upload(cluster)
    await asyncio.sleep(RELAY_SECONDS / 2)
    assert round_.contributions and counts == {"aggregator-0": 2}
    is_arriving = False
    await asyncio.sleep(RELAY_SECONDS / 4)
    assert counts["aggregator-2"] == 1


@run_simulated
async def test_host_is_asked_for_a_second_copy_only_once_the_first_has_stopped(monkeypatch):
    delay_relays(monkeypatch, ("aggregator-1", "aggregator-2"))
    cluster = Cluster()
    cluster.is_receiving = lambda: True
    await cluster.start()
    await start_upload(cluster)
    await asyncio.sleep(0.05)
    query = replace(*cluster.build_uploads(0), payload=memoryview(b""), omits_payload=True)
    with pytest.raises(QueuedError):
        await cluster.send_upload(1, query)
    cluster.crash_node(0)
    with pytest.raises(NotFoundError, match="send the payload"):
        await cluster.send_upload(1, query)
