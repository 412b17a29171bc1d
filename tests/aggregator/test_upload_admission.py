"""On full links, hosts take turns, so whole updates finish one after another and travel once."""

import asyncio
from collections import Counter, defaultdict
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.client.duties.uploads import Upload
from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import QueuedError
from roundledger.server.aggregator.endpoints import RELAY_UPDATES
from roundledger.server.aggregator.ingest import admission as admission_module
from roundledger.server.aggregator.ingest.admission import UploadAdmission
from roundledger.server.aggregator.ingest.uploads import UploadHandler
from roundledger.server.aggregator.peers import PeerGroup
from tests.aggregator.cluster import POLICY, Cluster, run_simulated

ROUND_MS = 10_000
HOST_COUNT = 24
STRIPE_COUNT = 8
STRIPE_PARAMETER_COUNT = 4096
PAYLOAD_BYTES = 100_000
# For one copy of one stripe, so that the relays of all hosts take two round lengths.
COPY_SECONDS = 2 * ROUND_MS / 1000 / (HOST_COUNT * STRIPE_COUNT * 2 / 3)


@pytest.fixture
def payload_counts(monkeypatch):
    """Give each aggregator a slow outgoing link, and count the payloads that hosts send."""
    counts, links = Counter(), defaultdict(asyncio.Lock)
    call_peer, handle_upload = PeerGroup.call, UploadHandler.handle_upload

    async def call_slowly(peers, name, endpoint, request, **options):
        if endpoint is RELAY_UPDATES and (count := sum(map(bool, request.payloads))):
            async with links[peers.own_name]:
                await asyncio.sleep(count * COPY_SECONDS)
        return await call_peer(peers, name, endpoint, request, **options)

    def count_payload(handler, upload):
        counts[upload.header.body.executor_index, upload.proof.leaf_index] += bool(upload.payload)
        return handle_upload(handler, upload)

    monkeypatch.setattr(PeerGroup, "call", call_slowly)
    monkeypatch.setattr(UploadHandler, "handle_upload", count_payload)
    monkeypatch.setattr(admission_module, "MIN_QUEUED_PAYLOAD_BYTES", STRIPE_PARAMETER_COUNT)
    return counts


async def start_cluster():
    groups, policy = ((0, 1, 2),) * STRIPE_COUNT, replace(POLICY, round_ms=ROUND_MS)
    cluster = Cluster(HOST_COUNT, STRIPE_COUNT * STRIPE_PARAMETER_COUNT, groups, policy=policy)
    await cluster.start()
    cluster.replica.open_round()
    return cluster


async def deliver_update(cluster, host_index, *, is_congested):
    """Return the milliseconds until the update was accepted, and the host's session."""
    uploads, start_ms = cluster.build_uploads(host_index), get_monotonic_ms()
    payloads = [bytes(upload.payload) for upload in uploads]
    digests = list(map(hash_object, payloads))
    transport = cluster.network.create_transport(f"host-{host_index}")
    session = Session(transport, [], Random(host_index), affinity=host_index)
    session.min_hedge_ms, session.is_congested = 200, is_congested
    await Upload(
        session,
        cluster.state.manifest,
        uploads[0].header,
        SimpleNamespace(stripe_payloads=payloads, stripe_digests=digests),
        lambda: start_ms + ROUND_MS / 2 - get_monotonic_ms(),
    ).deliver_update()
    return get_monotonic_ms() - start_ms, session


async def deliver_updates(cluster, *, is_congested):
    calls = (deliver_update(cluster, i, is_congested=is_congested) for i in range(HOST_COUNT))
    return sorted(time_ms for time_ms, _ in await asyncio.gather(*calls))


@run_simulated
async def test_whole_updates_finish_in_turn_at_the_rate_of_the_links(payload_counts):
    times_ms = await deliver_updates(await start_cluster(), is_congested=True)
    assert max(payload_counts.values()) == 1
    assert times_ms[HOST_COUNT // 3] < ROUND_MS and times_ms[-1] < 2.4 * ROUND_MS


@run_simulated
async def test_hosts_that_first_meet_full_links_send_few_second_copies(payload_counts):
    await deliver_updates(await start_cluster(), is_congested=False)
    assert payload_counts.total() < 1.2 * HOST_COUNT * STRIPE_COUNT


@run_simulated
async def test_hosts_that_first_meet_full_incoming_links_send_few_second_copies(
    payload_counts, monkeypatch
):
    handle_upload, links = UploadHandler.handle_upload, defaultdict(asyncio.Lock)

    async def receive_slowly(handler, upload):
        reply = handle_upload(handler, upload)
        with closing(reply):
            if upload.payload:
                async with links[handler._ledger]:
                    await asyncio.sleep(3 * COPY_SECONDS)
            return await reply

    monkeypatch.setattr(UploadHandler, "handle_upload", receive_slowly)
    await deliver_updates(await start_cluster(), is_congested=False)
    assert payload_counts.total() < 1.2 * HOST_COUNT * STRIPE_COUNT


@run_simulated
async def test_all_stripes_pass_a_silent_aggregator_before_the_deadline(monkeypatch):
    handle_upload, ledgers = UploadHandler.handle_upload, []

    async def ignore_at_first_member(handler, upload):
        ledgers.append(handler._ledger)
        await asyncio.sleep(1000 if handler._ledger is ledgers[0] else 0.3 * bool(upload.payload))
        return await handle_upload(handler, upload)

    monkeypatch.setattr(UploadHandler, "handle_upload", ignore_at_first_member)
    assert (await deliver_updates(await start_cluster(), is_congested=False))[-1] < ROUND_MS / 2


@run_simulated
async def test_waiting_hosts_move_on_when_their_aggregator_dies(payload_counts):
    cluster = await start_cluster()
    cluster.loop.call_later(ROUND_MS / 3000, cluster.crash_node, 0)
    await deliver_updates(cluster, is_congested=True)
    assert len(cluster.state.open_round.contributions) == HOST_COUNT


@pytest.mark.parametrize("congested_name", ["", "stripe 0"])
@run_simulated
async def test_host_asks_for_turns_until_no_stripe_meets_congestion(monkeypatch, congested_name):
    handle_upload = UploadHandler.handle_upload

    async def report_congestion(handler, upload):
        is_congested = congested_name == f"stripe {upload.proof.leaf_index}"
        return replace(await handle_upload(handler, upload), is_congested=is_congested)

    monkeypatch.setattr(UploadHandler, "handle_upload", report_congestion)
    _, session = await deliver_update(await start_cluster(), 1, is_congested=True)
    assert session.is_congested == bool(congested_name)


@run_simulated
async def test_host_keeps_an_aggregator_that_was_slow_on_full_links(monkeypatch):
    handle_upload, slow_handlers = UploadHandler.handle_upload, []

    async def delay_first_payload(handler, upload):
        reply = await handle_upload(handler, upload)
        if upload.payload and not slow_handlers:
            slow_handlers.append(handler)
            await asyncio.sleep(1.5 * ROUND_MS / 1000)
        return replace(reply, is_congested=True)

    monkeypatch.setattr(UploadHandler, "handle_upload", delay_first_payload)
    time_ms, session = await deliver_update(await start_cluster(), 1, is_congested=True)
    assert ROUND_MS / 2 < time_ms < 1.5 * ROUND_MS
    assert not session.suspects.is_suspected("aggregator-1", get_monotonic_ms())


def build_header(host_index):
    return Header(Slot(1, bytes(32), host_index), host_index, bytes(32), bytes(32))


def create_admission():
    admission = UploadAdmission()
    admission.update_parameters(PAYLOAD_BYTES, ROUND_MS)
    return admission


@run_simulated
async def test_key_that_takes_turns_and_sends_nothing_delays_neither_others_nor_the_seal():
    admission = create_admission()

    async def take_turns():
        while True:
            await asyncio.gather(
                *(admission.wait_for_turn(build_header(0), 0, ROUND_MS) for _ in range(10)),
                return_exceptions=True,
            )

    async def retry_turn(host_index):
        while True:
            try:
                return await admission.wait_for_turn(build_header(host_index), 0, ROUND_MS)
            except QueuedError:
                continue

    task = asyncio.create_task(take_turns())
    await asyncio.sleep(5)
    assert admission.count_waiting_uploads() <= 1 and not admission.is_delaying_uploads()
    async with asyncio.timeout(3):
        await asyncio.gather(*map(retry_turn, range(1, 9)))
    task.cancel()


@run_simulated
async def test_congestion_ends_with_the_slow_writes_and_a_failed_write_leaves_none():
    admission = create_admission()
    for is_durable in (False, True):
        admission.start_write("write", PAYLOAD_BYTES)
        assert not admission.is_congested()
        await asyncio.sleep(1)
        assert admission.is_congested()
        admission.finish_write("write", is_durable=is_durable)
        assert admission.is_congested() == is_durable
    await asyncio.sleep(2 * ROUND_MS / 1000)
    assert not admission.is_congested()


@run_simulated
async def test_requests_that_coincide_on_idle_links_show_no_congestion():
    admission = create_admission()
    for burst_index in range(20):
        admission.start_write(burst_index, PAYLOAD_BYTES)
        await asyncio.sleep(0.05)
        admission.finish_write(burst_index, is_durable=True)
        headers = (build_header(4 * burst_index + offset) for offset in range(4))
        await asyncio.gather(*(admission.wait_for_turn(item, 0, ROUND_MS) for item in headers))
        await asyncio.sleep(0.2)
    assert not admission.is_congested()


@run_simulated
async def test_small_payloads_wait_for_no_turn_after_a_slow_write():
    admission = UploadAdmission()
    admission.update_parameters(1300, ROUND_MS)
    admission.start_write("write", 1300)
    await asyncio.sleep(20)
    admission.finish_write("write", is_durable=True)
    start_ms = get_monotonic_ms()
    await asyncio.gather(
        *(admission.wait_for_turn(build_header(i), 0, ROUND_MS) for i in range(99))
    )
    assert get_monotonic_ms() == start_ms and not admission.is_congested()
