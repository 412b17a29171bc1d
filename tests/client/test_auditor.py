"""Auditors against real nodes in the simulator."""

import asyncio
from dataclasses import replace
from itertools import pairwise

import pytest
from msgspec import structs

from roundledger.client.duties.context import ParticipantContext, ParticipantSettings
from roundledger.client.events import (
    AuditPassed,
    ChallengeOpened,
    RequestFailed,
)
from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.behaviors.base import Behavior, RunnerWrapper, TransportWrapper
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage, Policy, PolicyV2
from roundledger.protocol.replies import NotFoundError
from roundledger.training.registry import build_recipe
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.adversaries import PaceDevice
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT


def list_event_times(cluster, event_type, participant_index):
    return [
        recorded.time_seconds
        for recorded in cluster.events
        if isinstance(recorded.event, event_type)
        and recorded.participant_index == participant_index
    ]


# With one more queued audit per four passes, 8 passes take up to 1 + 1 + 1 + 1 + 2 + 2.
@pytest.mark.parametrize(
    ("host_count", "sample_count", "max_batch_count"), [(8, 1, 6), (24, 2, 12)]
)
def test_auditor_runs_required_audits_first_and_batches_passes(
    host_count, sample_count, max_batch_count
):
    audit_policy = AuditPolicy(screen_count=2)
    cluster = create_cluster(last_round=1, start_host_count=host_count, audit=audit_policy)
    batch_sizes = []

    def record_batch(source, target, endpoint, request, reply):
        if endpoint.name == "submit_passes" and source.startswith("participant"):
            batch_sizes.append(len(request.passes))

    async def run_scenario():
        cluster.network.observe_call = record_batch
        cluster.start_nodes()
        cluster.start_participant(100, is_host=False, is_auditor=True)
        for index in range(host_count):
            cluster.start_participant(index)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    passes = cluster.list_events(AuditPassed)
    assert sorted(event.slot.host_index for event in passes) == list(range(host_count))
    assert passes[0].reason is AuditReason.SAMPLE
    assert sum(batch_sizes) == host_count
    assert len(batch_sizes) <= max_batch_count
    # The queue starts with the sample and grows with the passes. Screens join it at the commit,
    # which may precede the first batch.
    first_reasons = [event.reason for event in passes[: batch_sizes[0]]]
    screen_reasons = [AuditReason.SCREEN] * (len(first_reasons) - sample_count)
    assert first_reasons == [AuditReason.SAMPLE] * sample_count + screen_reasons
    assert sample_count < max(batch_sizes[1:])


def test_capped_auditor_keeps_its_pace():
    cluster = create_cluster(last_round=3, start_host_count=6)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster, ParticipantSettings(max_audits_per_round=2))
        for index in range(6):
            cluster.start_participant(index)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    times = list_event_times(cluster, AuditPassed, AUDITOR_INDEXES[0])
    assert len(times) >= 4
    assert all(later - earlier > 1.4 for earlier, later in pairwise(times))


def test_download_for_a_withdrawn_audit_does_not_block_later_audits(monkeypatch):
    cluster = create_cluster(last_round=8, start_host_count=3)
    load_inputs, stalled_slots = ParticipantContext.load_inputs, []

    async def stall_first_load(context, slot, *digests):
        if context.participant_index == AUDITOR_INDEXES[0] and not stalled_slots:
            stalled_slots.append(slot)
            await asyncio.Future()
        return await load_inputs(context, slot, *digests)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        await wait_for_completion(cluster)

    monkeypatch.setattr(ParticipantContext, "load_inputs", stall_first_load)
    cluster.loop.run(run_scenario())
    assert stalled_slots
    assert cluster.list_events(AuditPassed, AUDITOR_INDEXES[0])


def test_next_audit_loads_its_inputs_while_the_device_computes(monkeypatch):
    policy = AuditPolicy(sample_ppm=MILLION, repeat_ppm=0, screen_count=0)
    cluster = create_cluster(policy_type=PolicyV2, last_round=1, start_host_count=6, audit=policy)
    load_inputs = ParticipantContext.load_inputs

    async def load_slowly(context, *arguments):
        await asyncio.sleep(0.2)
        return await load_inputs(context, *arguments)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(100, is_host=False, is_auditor=True, behaviors=[PaceDevice(300)])
        for index in range(6):
            cluster.start_participant(index)
        await wait_for_completion(cluster)

    monkeypatch.setattr(ParticipantContext, "load_inputs", load_slowly)
    cluster.loop.run(run_scenario())
    times = list_event_times(cluster, AuditPassed, 100)
    assert len(times) == 6 and times[-1] - times[0] < 5 * 0.35


def test_repeat_by_an_honest_auditor_convicts_a_colluder():
    colluder_index, honest_index, *_ = AUDITOR_INDEXES
    audit_policy = AuditPolicy(sample_ppm=MILLION, repeat_ppm=MILLION)

    async def run_scenario(cluster):
        """Return whether the beacon gave the first audit of the fake to the colluder."""
        cluster.start_nodes()
        for index, behaviors in ((colluder_index, [PassFakes()]), (honest_index, [])):
            cluster.start_participant(index, behaviors=behaviors, is_host=False, is_auditor=True)
        cluster.start_participant(0, behaviors=[CorruptOperation(0, 0)])
        cluster.start_participant(1)
        state = await cluster.wait_for_state(lambda state: get_convictions(state))
        assert cluster.list_events(ChallengeOpened, honest_index)
        conviction = get_convictions(state).get(colluder_index)
        return (
            conviction and conviction.offence is Offence.FALSE_PASS and 0 in get_convictions(state)
        )

    clusters = (create_cluster(seed, start_host_count=2, audit=audit_policy) for seed in range(20))
    assert any(cluster.loop.run(run_scenario(cluster)) for cluster in clusters)


def test_challenge_of_choice_against_a_final_round_appends_an_advisory():
    audit_policy = AuditPolicy(screen_count=0, coverage=Coverage.NONE, best_effort=False)
    cluster = create_cluster(start_host_count=12, audit=audit_policy)

    async def run_scenario():
        cluster.start_nodes()
        auditor = cluster.start_participant(100, is_host=False, is_auditor=True).participant
        for index in range(11):
            cluster.start_participant(index)
        cluster.start_participant(11, behaviors=[CorruptOperation(first_round=2, last_round=2)])
        state = await cluster.wait_for_state(lambda state: state.final_round == 2)
        assert not get_convictions(state)
        assert await auditor.audit_contribution(2, 0)
        with pytest.raises(NotFoundError, match="no contribution of host 50"):
            await auditor.audit_contribution(2, 50)
        assert not await auditor.audit_contribution(2, 11)
        return await cluster.wait_for_state(lambda state: state.advisories)

    state = cluster.loop.run(run_scenario())
    assert list(get_convictions(state)) == [11]
    assert [advisory.slot.round_number for advisory in state.advisories] == [2]


class TransientlyFaultyRunner(RunnerWrapper):
    has_failed = False

    async def reexecute_header(self, header, weights, dataset):
        execution = await self.inner.reexecute_header(header, weights, dataset)
        if self.has_failed:
            return execution
        self.has_failed = True
        return replace(execution, update_digest=bytes(32))


class TransientFault(Behavior, frozen=True):
    def install_wrappers(self, context):
        context.runner = TransientlyFaultyRunner(context)


def test_auditor_with_a_transient_fault_warns_instead_of_challenging():
    cluster = create_cluster(last_round=1)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(100, is_host=False, is_auditor=True, behaviors=[TransientFault()])
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert not cluster.list_events(ChallengeOpened)
    messages = [event.message for event in cluster.list_events(RequestFailed, 100)]
    assert any("two executions of round 1, host 0" in message for message in messages)


def test_failed_download_is_retried_while_the_ledger_is_idle(monkeypatch):
    cluster = create_cluster(last_round=1, audit_timeout_ms=10**9)
    load_inputs, repair_time = ParticipantContext.load_inputs, 20

    async def fail_until_repair(context, slot, *digests):
        if cluster.loop.time() < repair_time:
            raise VerificationError("the download does not match its digest")
        return await load_inputs(context, slot, *digests)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    monkeypatch.setattr(ParticipantContext, "load_inputs", fail_until_repair)
    cluster.loop.run(run_scenario())
    assert repair_time < cluster.loop.time() < repair_time + 10


class SlowDevice(Behavior, frozen=True):
    round_share: float

    def install_wrappers(self, context):
        context.engine.pace = lambda job: self.round_share * ROUND_MS / 1000


@pytest.mark.parametrize("policy_type", [Policy, PolicyV2])
@pytest.mark.parametrize("round_share", [0.55, 0.8])
def test_audits_of_two_long_steps_cost_no_volunteer_its_deadline(policy_type, round_share):
    cluster = create_cluster(
        recipe=build_recipe("synthetic", {"parameter_count": 64, "local_steps": 1}, TEST_TEXT),
        replica_count=1,
        policy_type=policy_type,
        last_round=6,
        start_host_count=3,
        audit=AuditPolicy(sample_ppm=MILLION),
    )

    async def run_scenario():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index, is_auditor=True, behaviors=[SlowDevice(round_share)])
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(3)] * 6)
    assert cluster.list_events(AuditPassed)


@pytest.mark.parametrize("damaged_part", ["link", "weights"])
def test_audit_of_choice_loads_damaged_inputs_again(damaged_part):
    cluster = create_cluster(recipe=build_decoder_recipe(), start_host_count=1)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        auditor = cluster.start_participant(100, is_host=False, is_auditor=True)
        await cluster.wait_for_state(lambda state: state.final_round == 3)
        cache = auditor.resources.weights_cache
        links, versions = cache._lineage.links, cache._stripes[0].versions
        assert await auditor.participant.audit_contribution(3, 0)
        by_round = {version.round_number: version for version in versions}
        if damaged_part == "link":
            del versions[by_round[1]], versions[by_round[2]]
            for number in by_round.keys() - {0, 1, 2}:
                del versions[by_round[number]]
            links[by_round[1]] = links[by_round[1]]._replace(stripe_weights=(bytes(32),))
        else:
            versions[by_round[2]] = versions[by_round[2]] ^ 1
        assert await auditor.participant.audit_contribution(3, 0)

    cluster.loop.run(run_scenario())


class _WrongHeaderTransport(TransportWrapper):
    has_edited = False

    def edit_message(self, message):
        if self.has_edited or not getattr(message, "audits", None):
            return message
        self.has_edited, task = True, message.audits[0]
        body = structs.replace(task.header.body, update_digest=bytes(32))
        task = structs.replace(task, header=structs.replace(task.header, body=body))
        return structs.replace(message, audits=(task,))


class ReceiveWrongHeader(Behavior, frozen=True, tag="receive_wrong_header"):
    def install_wrappers(self, context):
        context.transport = _WrongHeaderTransport(context)


def test_auditor_starts_again_when_a_wrong_header_is_corrected():
    cluster = create_cluster(last_round=1, start_host_count=1, policy_type=PolicyV2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(
            100, is_host=False, is_auditor=True, behaviors=[ReceiveWrongHeader()]
        )
        await cluster.wait_for_state(lambda state: state.active_auditors)
        cluster.start_participant(0)
        return await wait_for_completion(cluster)

    assert not get_convictions(cluster.loop.run(run_scenario()))
    assert cluster.list_events(RequestFailed, 100) and cluster.list_events(AuditPassed, 100)
