"""Hosts, substitutes and dispute parties against real nodes in the simulator."""

import asyncio
from collections import Counter
from functools import partial
from itertools import product

import pytest

from roundledger.client.duties.participant import Departure
from roundledger.client.duties.uploads import Upload
from roundledger.client.events import HeaderSigned, SlotEnded, SlotOutcome, SlotStarted
from roundledger.harness.behaviors import CorruptOperation, Equivocate, Leave, Straggle
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.scripted import ParticipantEnded
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.encoding import decode
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.server.aggregator.derive.deriver import Deriver
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.cluster import format_participant_name
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions


def test_honest_hosts_finalize_every_round_with_few_requests():
    cluster = create_cluster(last_round=10, start_host_count=3)
    request_counts = Counter()

    def count_request(source, target, endpoint, request, reply):
        # Round 1 opens once a majority of the aggregators is ready, and the third refuses at once.
        is_refused = isinstance(reply, Exception) and "aggregator is catching up" in str(reply)
        if source == format_participant_name(0):
            request_counts["refused" if is_refused else endpoint.name] += 1

    async def run_scenario():
        cluster.network.observe_call = count_request
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        await wait_for_completion(cluster)
        await wait_until(lambda: len(cluster.list_events(ParticipantEnded)) == 5)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(3)] * 10)
    assert set(cluster.list_events(ParticipantEnded)) == {ParticipantEnded(Departure.RUN_COMPLETE)}
    assert request_counts["refused"] <= 1
    assert request_counts["upload_stripe"] == 10
    assert request_counts["get_weights"] == 1
    assert request_counts["get_delta"] == 0
    assert request_counts["poll_duties"] < 30


@pytest.mark.parametrize("stripe_count", [1, 3])
def test_rollback_keeps_every_honest_slot_and_uses_substitutes(stripe_count):
    recipe = build_decoder_recipe(stripe_count)
    # The window keeps the offender's honest first round non-final until the auditors reach a fake.
    cluster = create_cluster(
        recipe=recipe, last_round=6, start_host_count=5, window_ms=6 * ROUND_MS
    )

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        cluster.start_participant(3, behaviors=[Leave(round_number=4)])
        fault = CorruptOperation(step_index=1, operation_index=9, first_round=2)
        cluster.start_participant(4, behaviors=[fault])
        await cluster.wait_for_state(lambda state: len(state.active_auditors) == 2)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].pause()
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].resume()
        await wait_for_completion(cluster)
        fakes = [event.header for event in cluster.list_events(FakeCreated)]
        assert len(fakes) >= 3
        assert await cluster.observer.count_finalized(fakes) == 0

    cluster.loop.run(run_scenario())
    (conviction,) = get_convictions(cluster.observer.state).values()
    assert (conviction.participant_index, conviction.offence) == (4, Offence.FALSE_OPERATION)
    assert cluster.list_events(ParticipantEnded, 4) == [ParticipantEnded(Departure.CONVICTED)]
    assert_final_lineage(cluster, [range(4)] * 3 + [range(3)] * 3)


def test_equivocator_is_convicted():
    cluster = create_cluster(last_round=3, start_host_count=3, window_ms=4 * ROUND_MS)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1)
        cluster.start_participant(2, behaviors=[Equivocate(first_round=2)])
        return await wait_for_completion(cluster)

    (conviction,) = cluster.loop.run(run_scenario()).convictions.values()
    assert (conviction.participant_index, conviction.offence) == (2, Offence.EQUIVOCATION)
    assert_final_lineage(cluster, [range(2)] * 3)


def test_host_abandons_a_stale_base_at_once():
    cluster = create_cluster(last_round=2, start_host_count=2, window_ms=4 * ROUND_MS)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0, behaviors=[Straggle(duration_ms=2_500, first_round=2)])
        cluster.start_participant(1, behaviors=[Equivocate(first_round=2)])
        await cluster.wait_for_state(lambda state: state.epoch == 1)
        await asyncio.sleep(0.1)
        outcomes = [(e.slot.round_number, e.outcome) for e in cluster.list_events(SlotEnded, 0)]
        assert outcomes == [(1, SlotOutcome.ACCEPTED), (2, SlotOutcome.CANCELLED)]
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert len(cluster.list_events(HeaderSigned, 0)) == 2
    assert_final_lineage(cluster, [[0]] * 2)


def test_a_slot_that_stays_open_through_a_rollback_is_reported_as_accepted(monkeypatch):
    deliver_update = Upload.deliver_update

    async def deliver_after_the_duties(upload):
        return await asyncio.sleep(0.2, await deliver_update(upload))

    monkeypatch.setattr(Upload, "deliver_update", deliver_after_the_duties)
    cluster = create_cluster(
        policy_type=PolicyV2,
        rederivation=Rederivation.SELECTIVE,
        window_ms=4 * ROUND_MS,
        start_host_count=2,
    )

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0, behaviors=[Straggle(ROUND_MS // 2)])
        cluster.start_participant(1, behaviors=[Straggle(ROUND_MS // 4), Equivocate(first_round=2)])
        await cluster.wait_for_state(lambda state: state.head_round)
        # Round 1 is still being summed again when the slot of round 2 is accepted.
        monkeypatch.setattr(Deriver, "list_seal_results", lambda _: [])
        await wait_until(lambda: len(cluster.list_events(SlotEnded, 0)) == 2)

    cluster.loop.run(run_scenario())
    outcomes = [event.outcome for event in cluster.list_events(SlotEnded, 0)]
    assert outcomes[:2] == [SlotOutcome.ACCEPTED] * 2


async def wait_for_commit(cluster, round_number):
    """Read the replicas' own states, because the observer's poll can be lost."""
    replicas = [cluster.nodes[name] for name in cluster.run.manifest.list_replica_names()]
    await wait_until(lambda: any(node.state.head_round == round_number for node in replicas))


class LossyRun:
    """Three hosts on a network that loses and duplicates 2% of the messages.

    Host 0 restarts, host 1 has a clone, and host 2 sleeps from its upload of round 2 until round 5
    is committed. A slot is a pair of a round number and a host index.
    """

    def __init__(self, seed, does_upload_arrive, are_node_links_lossy):
        self.cluster = cluster = create_cluster(seed, last_round=8, start_host_count=3)
        self.sleep_slots = {(number, 2) for number in range(3 if does_upload_arrive else 2, 6)}
        # By call: the slot of each upload request that has not arrived.
        self.lost_uploads = {}
        self._does_upload_arrive = does_upload_arrive
        self._are_node_links_lossy = are_node_links_lossy
        self._has_woken = False
        self._transmit, cluster.network.transmit = cluster.network.transmit, self._transmit_message
        assert not get_convictions(cluster.loop.run(self._run_scenario()))
        headers = {event.header for event in cluster.list_events(HeaderSigned)}
        assert len(headers) == len({header.slot for header in headers})
        self.final_slots = {
            (final_round.commit.round_number, contribution.host_index)
            for final_round in cluster.observer.final_rounds
            for contribution in final_round.contributions
        }

    def assert_lineage_without(self, slots):
        rosters = [[host for host in range(3) if (n, host) not in slots] for n in range(1, 9)]
        assert_final_lineage(self.cluster, rosters)

    async def _run_scenario(self):
        cluster = self.cluster
        cluster.network.duplication_rate = 0.02
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        cluster.start_participant(1, name="clone")
        await wait_until(lambda: cluster.list_events(HeaderSigned, 0), interval_ms=1)
        cluster.kill_process(format_participant_name(0))
        cluster.start_participant(0)
        await wait_for_commit(cluster, 5)
        self._has_woken = True
        cluster.processes[format_participant_name(2)].resume()
        return await wait_for_completion(cluster)

    def _transmit_message(self, source, target, receive, future, *arguments):
        network, is_node_link = self.cluster.network, {source, target} <= self.cluster.nodes.keys()
        network.loss_rate = 0.02 if self._are_node_links_lossy or not is_node_link else 0
        if receive == network.receive_request and arguments[-2] is UPLOAD_STRIPE:
            slot = decode(arguments[-1], StripeUpload).header.body.slot
            self.lost_uploads[future] = slot.round_number, slot.host_index
            receive = partial(self._receive_upload, self.lost_uploads[future])
        self._transmit(source, target, receive, future, *arguments)

    def _receive_upload(self, slot, future, *arguments):
        if slot == (2, 2) and not self._has_woken:
            self.cluster.processes[format_participant_name(2)].pause()
            if not self._does_upload_arrive:
                return
        self.lost_uploads.pop(future, None)
        self.cluster.network.receive_request(future, *arguments)


@pytest.mark.parametrize("does_upload_arrive", [False, True])
def test_restarted_cloned_and_sleeping_hosts_fill_their_slots_on_lossy_links(
    does_upload_arrive, seed=0
):
    run = LossyRun(seed, does_upload_arrive, are_node_links_lossy=False)
    # A host takes silence from two of three aggregators for overload, and backs off.
    unreachable = {slot for slot, count in Counter(run.lost_uploads.values()).items() if count >= 2}
    run.assert_lineage_without(run.sleep_slots | (unreachable - run.final_slots))


def test_accepted_slots_are_kept_when_links_between_nodes_are_lossy_too(seed=0):
    """A message that the log loses can delay a round's announcement until near its deadline."""
    run = LossyRun(seed, does_upload_arrive=False, are_node_links_lossy=True)
    accepted = {
        (event.slot.round_number, event.slot.host_index)
        for event in run.cluster.list_events(SlotEnded)
        if event.outcome is SlotOutcome.ACCEPTED
    }
    unconfirmed = set(product(range(1, 9), range(3))) - accepted
    lost_slots = unconfirmed - run.final_slots - run.sleep_slots
    run.assert_lineage_without(run.sleep_slots | lost_slots)
    # About one seed in 300 loses a slot.
    assert len(lost_slots) <= 1


@pytest.mark.parametrize("round_fraction", [0.1, 0.5, 0.8])
def test_woken_host_fills_the_open_round_although_its_first_poll_is_lost(round_fraction):
    cluster = create_cluster(last_round=4, start_host_count=2)
    sleeper_name = format_participant_name(1)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(2):
            cluster.start_participant(index)
        await wait_until(lambda: cluster.list_events(SlotEnded, 1))
        cluster.processes[sleeper_name].pause()
        await wait_for_commit(cluster, 3)
        await asyncio.sleep(round_fraction * ROUND_MS / 1000)
        # The host now reads the reply that announced round 2, and polls again.
        cluster.network.block([sleeper_name], cluster.node_names)
        cluster.processes[sleeper_name].resume()
        await asyncio.sleep(0.01)
        cluster.network.heal()
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [[0, 1], [0], [0], [0, 1]])
    # An execution cannot be interrupted, so one for round 2 would delay that of round 4.
    assert [event.slot.round_number for event in cluster.list_events(SlotStarted, 1)] == [1, 4]


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("round_fraction", [0.1, 0.84, 0.99])
@pytest.mark.parametrize("is_leader", [False, True])
def test_slow_hosts_lose_no_slot_when_a_machine_fails(is_silent, round_fraction, is_leader):
    cluster = create_cluster(last_round=4, start_host_count=6)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(6):
            cluster.start_participant(index, behaviors=[Straggle(int(0.85 * ROUND_MS))])
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        leader_index = int((await cluster.observer.reader.fetch_status()).leader_name[-1])
        machine_index = leader_index if is_leader else (leader_index + 1) % 3
        names = [f"replica-{machine_index}", f"aggregator-{machine_index}"]
        await asyncio.sleep(round_fraction * ROUND_MS / 1000)
        if is_silent:
            cluster.isolate_nodes(names)
        else:
            for name in names:
                cluster.kill_process(name)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(6)] * 4)
