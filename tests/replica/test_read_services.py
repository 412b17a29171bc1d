"""The reads of rounds, participants and evidence, on hand-written ledgers."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api import browsing, ownership, reads
from roundledger.protocol.api.browsing import HOST_PAGE_ROUNDS, AuditCounts, HostSlotsRead
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.orders import Pause
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.server.replica.admission.succession import SuccessionService
from roundledger.server.replica.api import activity
from roundledger.server.replica.api import reads as read_service
from roundledger.server.replica.api.ownership import OwnershipService
from tests.audits.script import FIRST_AUDITOR
from tests.replica.services import ScriptedReplica, run_simulated
from tests.simulation.loop import SimulatedLoop


@run_simulated
async def test_every_read_checks_its_log_index_and_epoch_first():
    replica = ScriptedReplica()
    replica.prepare_read.side_effect = replica.synchronize.side_effect = UnavailableError("behind")
    owner_reads = OwnershipService(replica)
    for handle_read, request in [
        (replica.reads.get_run, Empty()),
        (replica.reads.list_rounds, reads.RoundsRead()),
        (replica.reads.get_round, reads.RoundRead(1)),
        (replica.reads.get_participant, reads.ParticipantRead(0)),
        (replica.reads.get_incidents, Read()),
        (replica.browsing.list_participants, browsing.PageRead()),
        (replica.browsing.list_round_slots, browsing.RoundSlotsRead(1)),
        (replica.browsing.list_host_slots, HostSlotsRead(0)),
        (replica.browsing.list_disputes, Read()),
        (replica.browsing.get_evidence, browsing.EvidenceRead(1)),
        (owner_reads.get_used_numbers, Empty()),
        (owner_reads.get_takedowns, Empty()),
    ]:
        with pytest.raises(UnavailableError, match="behind"):
            await handle_read(request)


@run_simulated
async def test_reads_find_the_latest_round_and_nothing_beyond_the_ledger():
    replica = ScriptedReplica()
    replica.open_round()
    assert (await replica.reads.get_round(reads.RoundRead(1))).summary.phase == "open"
    assert (await replica.browsing.list_round_slots(browsing.RoundSlotsRead(1))).total_count == 0
    with pytest.raises(NotFoundError):
        await replica.browsing.list_round_slots(browsing.RoundSlotsRead(2))
    with pytest.raises(NotFoundError):
        await replica.reads.get_participant(reads.ParticipantRead(77))


@pytest.mark.parametrize(
    ("max_count", "max_result_count", "expected_count"), [(2, 9, 2), (9, 2, 2), (9, 0, 1)]
)
def test_list_of_rounds_is_limited(monkeypatch, max_count, max_result_count, expected_count):
    monkeypatch.setattr(read_service, "MAX_LISTED_RESULTS", max_result_count)
    replica = ScriptedReplica()
    replica.run_rounds(3)
    reply = SimulatedLoop().run(replica.reads.list_rounds(reads.RoundsRead(1, max_count)))
    assert len(reply.rounds) == expected_count


@run_simulated
async def test_summaries_show_late_losses_and_no_loss_that_is_not_finite():
    replica = ScriptedReplica()
    replica.finalize_rounds(2)
    replica.run_rounds(2)
    state = replica.state
    commits = [item.commit for item in (*replica.final_rounds, *state.rounds.values())]
    for commit, loss in zip(commits, [7, NON_FINITE_MICRONATS] * 2, strict=True):
        replica.apply(entries.RecordLateLoss(commit.round_number, commit.seal_index, loss))
    rounds = (await replica.reads.list_rounds(reads.RoundsRead())).rounds
    assert [item.loss_micronats for item in rounds] == [7, None, 7, None]
    assert rounds[-1].checkpoint_digest == state.build_checkpoint(commits[-1]).compute_digest()


@run_simulated
async def test_round_names_only_hosts_with_a_standing_pass():
    replica = ScriptedReplica()
    replica.run_rounds()
    replica.answer_audits(lambda _, task: task.header.body.slot.host_index == 1)
    assert (await replica.reads.get_round(reads.RoundRead(1))).reexecuted_hosts == (1,)


@run_simulated
async def test_final_passes_are_recounted_before_a_certificate_may_count_them():
    replica = ScriptedReplica(auditor_count=1)
    replica.finalize_rounds(1)
    scanner = asyncio.create_task(replica.voided_passes.run())
    replica.has_history = False
    replica.convict_participant(FIRST_AUDITOR)
    replica.convict_participant(0)
    with pytest.raises(UnavailableError, match="being recounted"):
        await replica.voided_passes.wait_until_current()
    replica.has_history = True
    await replica.voided_passes.wait_until_current()
    [summary] = (await replica.reads.list_rounds(reads.RoundsRead())).rounds
    assert (summary.contribution_count, summary.reexecuted_count) == (3, 2)
    scanner.cancel()


@run_simulated
async def test_readers_share_one_recount_of_each_round_per_conviction():
    replica = ScriptedReplica(auditor_count=1)
    replica.finalize_rounds(3)

    async def list_counts():
        reply = await replica.reads.list_rounds(reads.RoundsRead())
        return [summary.reexecuted_count for summary in reply.rounds[:3]]

    assert await list_counts() == [3, 3, 3]
    replica.convict_participant(FIRST_AUDITOR)
    for host_index, expected_count in [(0, 2), (1, 1)]:
        replica.convict_participant(host_index)
        replica.loaded_rounds.clear()
        replies = await asyncio.gather(*(list_counts() for _ in range(20)))
        assert [*replies, await list_counts()] == [[expected_count] * 3] * 21
        assert replica.loaded_rounds == [1, 2, 3]


@run_simulated
async def test_pages_of_a_participants_work():
    replica = ScriptedReplica(auditor_count=1)
    replica.finalize_rounds(2)
    replica.finalize_rounds(HOST_PAGE_ROUNDS - 1, hosts=[0, 2])
    replica.run_rounds(2, hosts=[0, 2])
    replica.answer_audits(lambda _, task: task.header.body.slot.round_number == 14)
    replica.enroll(5)

    async def list_page(index, **fields):
        reply = await replica.browsing.list_host_slots(HostSlotsRead(index, **fields))
        numbers = [item.round_number for item in reply.slots]
        return (reply.first_round, reply.last_round), numbers, list(reply.audits)

    await list_page(0, last_round=2)
    assert replica.loaded_rounds == [2, 1]
    assert await list_page(0) == ((4, 15), list(range(4, 16)), [])
    assert await list_page(0, last_round=99) == await list_page(0)
    assert await list_page(0, last_round=2, skips_idle_rounds=True) == ((1, 2), [1, 2], [])
    assert await list_page(1) == await list_page(5, skips_idle_rounds=True) == ((4, 15), [], [])
    assert await list_page(1, skips_idle_rounds=True) == ((1, 2), [1, 2], [])
    *_, audits = await list_page(FIRST_AUDITOR)
    assert audits[-3:] == [AuditCounts(13, 2, 0), AuditCounts(14, 2, 0), AuditCounts(15, 0, 2)]
    assert await list_page(FIRST_AUDITOR, last_round=1) == ((1, 1), [], [AuditCounts(1, 3, 0)])


def test_scan_for_a_participants_last_work_reads_each_round_once(monkeypatch):
    monkeypatch.setattr(activity, "MAX_SCANNED_ROUNDS_PER_REQUEST", 2)
    replica = ScriptedReplica()
    replica.finalize_rounds(1)
    replica.finalize_rounds(3, hosts=[0])
    index = activity.ActivityIndex(replica, replica)

    async def scan_history():
        await asyncio.gather(index.scan_history(0), index.scan_history(0))
        assert replica.loaded_rounds == [4]
        await index.scan_history(77)
        assert replica.loaded_rounds == [4, 3, 2]
        await index.scan_history(77)
        assert [index.get_latest_round(host) for host in (0, 1, 77)] == [4, 1, None]

    SimulatedLoop().run(scan_history())


@run_simulated
async def test_evidence_names_its_kind():
    replica = ScriptedReplica()
    replica.run_rounds(fakes=[1])
    state, headers = replica.state, [replica.get_header(1, host) for host in range(2)]

    async def get_evidence():
        request = browsing.EvidenceRead(state.log_index)
        return (await replica.browsing.get_evidence(request)).evidence

    replica.apply(entries.RecordVariation(headers[0]))
    assert await get_evidence() == browsing.EvidenceSummary(headers[0].body, is_varying=True)
    replica.reexecute_header(headers[1])
    evidence = await get_evidence()
    assert (evidence.header, bool(evidence.reexecution)) == (headers[1].body, True)
    replica.apply(entries.Tick())
    state.rollbacks.append(replace(state.rollbacks[0], log_index=state.log_index))
    with pytest.raises(NotFoundError, match="holds no evidence"):
        await get_evidence()


@run_simulated
async def test_inherited_invite_goes_only_to_its_key():
    replica = ScriptedReplica()
    keyed_run = replica.keyed_run
    inherited = Mock(public_key=keyed_run.get_participant_key(0).public_key)
    service = SuccessionService(Mock(inherited_invites={0: inherited}), replica, AsyncMock())

    async def claim_invite(signer_index, index):
        claim = keyed_run.sign_as(signer_index, ownership.InviteClaim(index))
        return (await service.claim_invite(ownership.ClaimRequest(claim))).invite

    assert await claim_invite(0, 0) is inherited.invite
    with pytest.raises(VerificationError):
        await claim_invite(1, 0)
    with pytest.raises(InvalidRequestError):
        await claim_invite(1, 1)


@run_simulated
async def test_used_numbers_count_the_orders():
    replica = ScriptedReplica()
    service = OwnershipService(replica)
    assert (await service.get_used_numbers(Empty())).last_order_number == 0
    replica.apply_order(Pause())
    assert (await service.get_used_numbers(Empty())).last_order_number == 1
