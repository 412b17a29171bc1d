"""A gateway gives an aggregator's answers, and spares it signatures and calls."""

import asyncio
from collections import Counter
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api import stripes
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.api.stripes import ContributionStatus
from roundledger.protocol.replies import InvalidRequestError, RoundClosedError, UnavailableError
from roundledger.protocol.rpc import caller_address, is_request_abandoned
from roundledger.protocol.signatures import SigningKey
from roundledger.server.aggregator.gateway import endpoints
from roundledger.server.aggregator.gateway.backend import AggregatorBackend
from roundledger.server.aggregator.gateway.node import MAX_BATCH_COUNT, AggregatorGateway
from roundledger.server.aggregator.ingest import decisions, payload_checks
from roundledger.server.gateway.endpoints import RELAY_REQUEST
from tests.aggregator.cluster import Cluster, run_simulated
from tests.simulation.loop import wait_until
from tests.simulation.network import SimulatedNetwork

NAME = "aggregator-0"


class GatewayCluster(Cluster):
    async def start(self):
        await super().start()
        self.loopback, self.call_counts = SimulatedNetwork(self.loop), Counter()
        self.loopback.observe_call = lambda *call: self.call_counts.update([call[2]])
        backend = AggregatorBackend(self.nodes[0])
        self.loopback.attach(NAME, backend.service, self.processes[0])
        transport, limits = self.loopback.create_transport("gateway"), backend.list_request_limits()
        self.gateway = AggregatorGateway(self.keyed_run.run, Random(0), transport, NAME, limits)
        self.loop.create_process("gateway").start(self.gateway.run())
        self.replica.open_round()
        await wait_until(lambda: self.gateway.find_key(0) and self.nodes[0].state.open_round)
        return self

    async def forward_upload(self, upload, address="host"):
        caller_address.set(address)
        request = replace(upload, wait_ms=5_000)
        return (await self.gateway.service.dispatch(stripes.UPLOAD_STRIPE, request)).status


@run_simulated
async def test_uploads_share_calls_and_the_aggregator_repeats_no_check():
    cluster = await GatewayCluster(host_count=40).start()
    uploads = [cluster.build_uploads(index)[0] for index in range(40)]
    with (
        patch.object(decisions, "verify_signature") as verify_signature,
        patch.object(payload_checks, "verify_update", wraps=payload_checks.verify_update) as verify,
    ):
        statuses = await asyncio.gather(*map(cluster.forward_upload, uploads))
    assert set(statuses) == {ContributionStatus.ACCEPTED} and not verify_signature.called
    assert verify.call_count == len(uploads)
    assert cluster.call_counts[endpoints.START_UPLOADS] == 1
    assert cluster.call_counts[endpoints.TAKE_OUTCOMES] <= 3


@run_simulated
async def test_wrong_key_in_a_gateway_neither_admits_a_forgery_nor_refuses_its_owner():
    cluster = await GatewayCluster().start()
    (upload,), forger_key = cluster.build_uploads(0), SigningKey(bytes(32))
    cluster.gateway._keys[0] = forger_key.public_key
    forged = replace(upload, header=forger_key.sign(cluster.state.run_id, upload.header.body))
    with pytest.raises(InvalidRequestError, match="signature is not valid"):
        await cluster.forward_upload(forged)
    assert await cluster.forward_upload(upload) is ContributionStatus.ACCEPTED


@pytest.mark.parametrize("is_damaged_in_gateway", [False, True])
@run_simulated
async def test_wrong_payload_is_refused_also_if_it_changed_after_its_check(is_damaged_in_gateway):
    cluster = await GatewayCluster().start()
    (upload,), (other,) = cluster.build_uploads(0), cluster.build_uploads(1)
    wrong = replace(upload, payload=other.payload)
    check = cluster.gateway._verify_payload(upload if is_damaged_in_gateway else wrong)
    assert bool(check) == is_damaged_in_gateway
    with (
        patch.object(cluster.gateway, "_verify_payload", return_value=check),
        pytest.raises(InvalidRequestError),
    ):
        await cluster.forward_upload(wrong)
    assert not cluster.nodes[0].members[0].store.rounds.list_digests(1)
    assert await cluster.forward_upload(upload) is ContributionStatus.ACCEPTED


@run_simulated
async def test_check_of_one_stripe_does_not_pass_its_payload_as_another():
    cluster = await GatewayCluster(parameter_count=8192, stripe_groups=((0, 1, 2),) * 2).start()
    upload, _ = cluster.build_uploads(0)
    check, wrong = cluster.gateway._verify_payload(upload), replace(upload.proof, leaf_index=1)
    with (
        patch.object(cluster.gateway, "_verify_payload", return_value=check),
        pytest.raises(InvalidRequestError),
    ):
        await cluster.forward_upload(replace(upload, proof=wrong))


@run_simulated
async def test_refusal_reaches_its_own_client_with_its_position():
    cluster = await GatewayCluster().start()
    uploads = [cluster.build_uploads(index)[0] for index in range(4)]
    await asyncio.gather(*map(cluster.forward_upload, uploads[:3]))
    cluster.replica.seal_round()
    results = await asyncio.gather(
        *map(cluster.forward_upload, uploads[2:]), return_exceptions=True
    )
    assert results[0] is ContributionStatus.ACCEPTED and isinstance(results[1], RoundClosedError)
    assert results[1].position == cluster.state.position


@run_simulated
async def test_lost_outcome_fails_its_upload_and_a_repeat_succeeds():
    cluster = await GatewayCluster().start()
    (upload,), cluster.replica.is_accepting = cluster.build_uploads(0), False
    attempt = asyncio.create_task(cluster.forward_upload(upload))
    await wait_until(lambda: cluster.replica.durable_stripes)
    cluster.loopback.block([NAME], ["gateway"])
    cluster.replica.accept_reported_headers()
    with pytest.raises(UnavailableError):
        await attempt
    cluster.loopback.heal()
    assert await cluster.forward_upload(upload) is ContributionStatus.ACCEPTED


@run_simulated
async def test_upload_passes_the_queued_uploads_of_another_address():
    cluster = await GatewayCluster().start()
    (repeated,), (other,) = cluster.build_uploads(0), cluster.build_uploads(1)
    addresses = []
    cluster.loopback.observe_call = lambda _, __, ___, request, ____: addresses.extend(
        item.address for item in getattr(request, "uploads", ())
    )
    repeats = [cluster.forward_upload(repeated, "busy") for _ in range(4 * MAX_BATCH_COUNT)]
    await asyncio.gather(*repeats, cluster.forward_upload(other, "other"))
    assert addresses.index("other") < 2 * MAX_BATCH_COUNT


@pytest.mark.parametrize("leaves_before_check", [True, False])
@run_simulated
async def test_upload_whose_client_has_left_does_not_reach_the_aggregator(leaves_before_check):
    cluster = await GatewayCluster().start()
    (abandoned,), (other,) = cluster.build_uploads(0), cluster.build_uploads(1)
    gateway = cluster.gateway

    async def send_and_leave():
        own_task = asyncio.current_task()
        is_request_abandoned.set(
            lambda task: task is own_task and (leaves_before_check or verify.called)
        )
        return await cluster.forward_upload(abandoned)

    with (
        patch.object(gateway, "_verify_header", wraps=gateway._verify_header) as verify,
        pytest.raises(UnavailableError, match="closed its connection"),
    ):
        await asyncio.create_task(send_and_leave())
    assert verify.called != leaves_before_check
    assert not cluster.call_counts[endpoints.START_UPLOADS]
    for upload in other, abandoned:
        assert await cluster.forward_upload(upload) is ContributionStatus.ACCEPTED


@pytest.mark.parametrize(("key_count", "is_slow"), [(256, True), (8, False)])
@run_simulated
async def test_queue_in_a_gateway_delays_the_seal_only_if_it_holds_many_new_updates(
    key_count, is_slow
):
    cluster = await GatewayCluster(host_count=key_count).start()
    uploads = [cluster.build_uploads(index % key_count)[0] for index in range(256)]
    cluster.loopback.delay_ms, reports = (100, 100), []
    cluster.network.observe_call = lambda *call: reports.append(call[3])
    await asyncio.gather(*map(cluster.forward_upload, uploads))
    assert any(getattr(item, "has_slow_writes", False) for item in reports) == is_slow


@run_simulated
async def test_end_of_a_queue_is_reported_soon_after_its_last_write():
    cluster = await GatewayCluster(host_count=256).start()
    uploads = [cluster.build_uploads(index)[0] for index in range(256)]
    # That of a large fleet.
    cluster.nodes[0]._reporter._interval_ms = 800
    cluster.loopback.delay_ms, reports = (100, 100), []
    cluster.network.observe_call = lambda *call: (
        call[0] == NAME
        and isinstance(call[3], AggregatorReport)
        and reports.append((get_monotonic_ms(), call[3]))
    )
    await asyncio.gather(*map(cluster.forward_upload, uploads))
    await asyncio.sleep(1)
    written_ms = max(time_ms for time_ms, item in reports if item.stripes[0].durable_headers)
    flags = [(time_ms, item.has_slow_writes) for time_ms, item in reports if time_ms >= written_ms]
    end_ms = min(time_ms for time_ms, is_slow in flags if not is_slow)
    assert written_ms < end_ms <= written_ms + 200


@run_simulated
async def test_payload_for_a_closed_round_is_refused_without_a_check():
    cluster = await GatewayCluster().start()
    *uploads, late = (cluster.build_uploads(index)[0] for index in range(4))
    await asyncio.gather(*map(cluster.forward_upload, uploads))
    cluster.replica.seal_round()
    await wait_until(lambda: not cluster.nodes[0].state.open_round)
    with patch.object(payload_checks, "verify_update") as verify, pytest.raises(RoundClosedError):
        await cluster.send_upload(0, late)
    assert not verify.called


@run_simulated
async def test_gateway_learns_a_new_key_at_once_and_forgets_a_convicted_one():
    cluster = await GatewayCluster().start()
    cluster.replica.enroll(50)
    await wait_until(lambda: 50 in cluster.nodes[0].state.participants, interval_ms=1)
    assert cluster.gateway.find_key(50) is None
    await cluster.gateway.refresh_keys()
    assert cluster.gateway.find_key(50) == cluster.state.participants[50].public_key
    await cluster.fill_round()
    cluster.replica.convict_participant(0)
    await wait_until(lambda: cluster.gateway.find_key(0) is None, 40_000, interval_ms=1_000)
    assert cluster.gateway.find_key(1)


@run_simulated
async def test_equal_downloads_share_a_call():
    cluster = await GatewayCluster().start()
    digest = cluster.state.open_round.base.stripe_weights[0]
    read = stripes.ObjectRead(0, 0, digest, offset=8, max_bytes=16)
    calls = (cluster.gateway.service.dispatch(stripes.GET_WEIGHTS, read) for _ in range(50))
    expected = await cluster.call(0, stripes.GET_WEIGHTS, read)
    assert await asyncio.gather(*calls) == [expected] * 50
    assert cluster.call_counts[RELAY_REQUEST] == 1
