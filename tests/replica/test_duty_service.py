"""What a poll returns, and which entries end it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api.participation import PollRequest, Presence
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.digests import hash_object
from roundledger.protocol.orders import AmendTiming, ExcludeData, HandOver, Pause, Revoke
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.takedowns import ChunkRange, hash_exclusions
from roundledger.server.key_limits import BURST_REQUEST_COUNT
from roundledger.server.replica.api.attached_deltas import AttachedDeltas
from roundledger.server.replica.api.duties import MAX_POLLS_PER_PARTICIPANT, DutyService
from roundledger.server.replica.api.duty_versions import DutyVersions
from roundledger.server.replica.peer_api import LeaderView
from tests.audits.script import FIRST_AUDITOR
from tests.replica.services import ScriptedReplica, run_simulated

DELTAS = (b"delta",)


class DutyReplica(ScriptedReplica):
    def __init__(self, **options):
        super().__init__(**options)
        self.deltas = Mock(is_enabled=False, get_deltas=Mock(return_value=DELTAS))
        self.service = DutyService(self, self.liveness, self.deltas)

    async def poll_duties(self, index=0, **fields):
        presence = self.keyed_run.sign_as(index, Presence(index, 0, False))
        return await self.service.poll_duties(PollRequest(presence, **fields))

    async def park_poll(self, index=0):
        version = (await self.poll_duties(index)).version
        task = asyncio.create_task(self.poll_duties(index, known_version=version, wait_ms=5_000))
        await asyncio.sleep(0.1)
        return task


@run_simulated
async def test_poll_waits_only_for_the_current_version():
    replica, loop = DutyReplica(), asyncio.get_running_loop()
    version = (await replica.poll_duties()).version
    for known_version, expected_seconds in [(version, 5), (version - 1, 0), (None, 0)]:
        start_time = loop.time()
        await replica.poll_duties(known_version=known_version, wait_ms=5_000)
        assert loop.time() - start_time == pytest.approx(expected_seconds, abs=0.1)


@run_simulated
async def test_replica_that_is_behind_answers_no_poll():
    replica = DutyReplica()
    await replica.poll_duties(0)
    del replica.state.participants[1]
    replica.wait_for_index.side_effect = UnavailableError("behind")
    for index in (0, 1):
        with pytest.raises(UnavailableError, match="behind"):
            await replica.poll_duties(index, min_log_index=10**6)


@run_simulated
async def test_replica_that_stopped_serving_answers_no_parked_or_delayed_poll():
    replica = DutyReplica()
    poll = await replica.park_poll()
    replica.wait_for_index.side_effect = UnavailableError("no quorum")
    replica.open_round()
    with pytest.raises(UnavailableError, match="no quorum"):
        await poll
    replica.wait_for_index.side_effect = None
    for _ in range(BURST_REQUEST_COUNT + 10):
        await replica.poll_duties()
    poll = asyncio.create_task(replica.poll_duties())
    await asyncio.sleep(0.001)
    replica.wait_for_index.side_effect = UnavailableError("no quorum")
    with pytest.raises(UnavailableError, match="no quorum"):
        await poll


@run_simulated
async def test_parked_polls_of_one_key_are_limited():
    replica = DutyReplica()
    tasks = [await replica.park_poll() for _ in range(MAX_POLLS_PER_PARTICIPANT + 1)]
    with pytest.raises(UnavailableError, match="polls in progress"):
        await tasks.pop()
    await replica.poll_duties(known_version=(await replica.poll_duties()).version)
    await asyncio.gather(*tasks)


@run_simulated
async def test_duties_carry_the_owners_orders():
    replica = DutyReplica()
    replica.apply_order(ExcludeData((ChunkRange(0, 1),), 2))
    replica.apply_order(AmendTiming(2_000, 4_000, 100, 2_000, 1_000))
    replica.run_rounds()
    replica.apply_order(handover := HandOver(("https://successor.invalid",), False))
    duties = await replica.poll_duties()
    digest = hash_exclusions(replica.state.exclusions)
    assert (duties.exclusions_digest, duties.round_ms) == (digest, 2_000)
    assert (duties.handover, duties.waiting_for) == (None, "the run ends with round 1")
    replica.settle_rounds()
    assert (await replica.poll_duties()).handover == handover


@run_simulated
async def test_duties_have_deltas_only_for_a_slot_and_a_delay_only_without_a_round():
    replica = DutyReplica()
    assert (await replica.poll_duties()).waiting_for is None
    replica.open_round()
    replica.accept_hosts([1])
    duties = [await replica.poll_duties(index) for index in (0, 1)]
    assert [(item.deltas, item.waiting_for) for item in duties] == [(DELTAS, None), ((), None)]


@run_simulated
async def test_round_is_announced_once_its_deltas_can_be_attached():
    replica = DutyReplica()
    replica.run_rounds()
    replica.deltas.is_enabled, has_deltas = True, asyncio.Event()
    replica.deltas.fetch_deltas = lambda *_: has_deltas.wait()
    announcer = asyncio.create_task(replica.service._announce_rounds())
    poll = await replica.park_poll()
    replica.open_round()
    await asyncio.sleep(0.1)
    assert not poll.done()
    has_deltas.set()
    await asyncio.sleep(0.1)
    assert poll.result().assignment.round_number == 2
    announcer.cancel()


@run_simulated
async def test_revoked_auditor_has_no_audits():
    replica = DutyReplica(auditor_count=1)
    replica.run_rounds()
    assert (await replica.poll_duties(FIRST_AUDITOR)).audits
    replica.apply_order(Revoke((FIRST_AUDITOR,)))
    assert (await replica.poll_duties(FIRST_AUDITOR)).audits == ()


@run_simulated
async def test_hosts_learn_of_a_new_head_once_every_sealed_round_is_summed_again():
    replica = DutyReplica()
    replica.run_rounds(2)
    replica.open_round()
    assert (await replica.poll_duties()).head_commit is None
    replica.convict_participant(1)
    for round_ in replica.state.open_rounds[:2]:
        replica.apply(entries.Seal(round_.open_index))
    poll = await replica.park_poll()
    replica.apply(replica.build_commit())
    await asyncio.sleep(0.1)
    assert not poll.done()
    replica.apply(replica.build_commit())
    await asyncio.sleep(0.1)
    assert poll.result().head_commit == replica.state.rounds[2].commit


@run_simulated
async def test_leaders_reason_for_a_delay_ends_polls_only_between_rounds():
    replica = DutyReplica()
    for code, has_open_round in [("disk_space", False), ("audit_pace", True)]:
        if has_open_round:
            replica.open_round()
        poll = await replica.park_poll()
        replica.liveness.view = LeaderView(Blocker(code, "a message"))
        replica.liveness.view_listeners[0]()
        await asyncio.sleep(0.1)
        assert poll.done() != has_open_round
        await poll


def test_version_changes_only_for_those_whom_an_entry_concerns():
    replica, affected = ScriptedReplica(), []
    versions = DutyVersions(replica.state)
    replica.entry_listeners.append(lambda outcome: affected.append(versions.observe_entry(outcome)))

    replica.open_round()
    assert affected[-1] is None
    replica.append(entries.OpenRound(1))
    assert affected[-1] == []
    replica.apply_order(Pause())
    assert affected[-1] is None
    replica.convict_participant(2)
    replica.convict_participant(FIRST_AUDITOR)
    assert affected[-1] == [FIRST_AUDITOR]
    header = replica.build_header(0)
    replica.apply(entries.Accept((header,)))
    assert affected[-1] == []
    future_slot = replace(header.body.slot, round_number=9)
    future_header = replace(header, body=replace(header.body, slot=future_slot))
    replica.apply(entries.Accept((replica.build_header(1), future_header)))
    assert affected[-1] == []


def test_host_turns_to_the_next_open_round_after_its_acceptance():
    replica, affected = ScriptedReplica(), []
    replica.run_rounds()
    replica.open_round()
    replica.convict_participant(1)
    versions = DutyVersions(replica.state)
    replica.entry_listeners.append(lambda outcome: affected.append(versions.observe_entry(outcome)))
    replica.accept_hosts([0])
    assert affected == [[0]]


@run_simulated
async def test_only_verified_deltas_from_the_held_weights_are_attached():
    delta, manifest = b"delta", ScriptedReplica().state.manifest
    replies = [SimpleNamespace(data=data) for data in (b"wrong", delta, b"wrong")]
    transport = Mock(call=AsyncMock(side_effect=replies))
    deltas = AttachedDeltas(Mock(transport=transport, **{"run.manifest": manifest}))
    await deltas.fetch_deltas(Mock(round_number=1, results=[Mock(delta=hash_object(delta))]), 2)
    assignment = Mock(parent_digest=b"a", base_digest=b"b", stripe_deltas=(hash_object(delta),))
    assert deltas.get_deltas(assignment, b"a") == (delta,)
    assert deltas.get_deltas(assignment, b"b") == ()
    assignment.stripe_deltas = (hash_object(b"another lineage's"),)
    assert deltas.get_deltas(assignment, b"a") == ()
