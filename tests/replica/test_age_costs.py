"""The work of a replica at two ages and two fleet sizes, each ten times apart."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api.common import Read
from roundledger.protocol.contributions import Slot
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RoundReaders
from roundledger.server.replica.leader.rechecks import RecheckRequester
from roundledger.server.replica.state import work_index
from roundledger.server.replica.state.final_rounds import FinalRounds
from tests.audits.test_revision import reexecute_final_header
from tests.replica.services import ScriptedReplica
from tests.simulation.loop import SimulatedLoop
from tests.support.work import measure_work

# As (round count, host count).
YOUNG, OLD, LARGE = (8, 30), (80, 30), (8, 300)


def create_aged_replica(round_count, host_count):
    """Auditor 1000 has passed everything, including the fake of host 0 in round 1."""
    replica = ScriptedReplica(host_count=2, auditor_count=1)
    replica.apply(entries.ActivateRevision(3))
    replica.run_rounds(fakes=[0])
    replica.headers = [replica.get_header(1, index) for index in (0, 1)]
    replica.settle_rounds()
    [first] = replica.final_rounds
    items = tuple(FinalContribution(i, i, 1, (1000,), True) for i in range(host_count))
    replica.final_rounds += (
        replace(first, commit=replace(first.commit, round_number=number), contributions=items)
        for number in range(2, round_count + 1)
    )
    replica.state.final_commit = replica.final_rounds[-1].commit
    return replica


async def recount_passes(replica):
    task = asyncio.create_task(replica.voided_passes.run())
    await replica.voided_passes.wait_until_current()
    task.cancel()


def count_lines(measure_operation):
    """Return the results for a young, an old and a large run. The first call fills caches."""
    sizes = YOUNG, YOUNG, OLD, LARGE
    return [SimulatedLoop().run(measure_operation(*size)) for size in sizes][1:]


@pytest.mark.parametrize("is_restart", [False, True])
def test_conviction_and_restart_read_only_the_work_of_convicted_keys(monkeypatch, is_restart):
    monkeypatch.setattr(work_index, "MAX_BLOCK_ROUNDS", 4)

    async def measure_recount(round_count, host_count):
        replica = create_aged_replica(round_count, host_count)
        replica.convict_participant(1000)
        await recount_passes(replica)
        replica.convict_participant(1)
        if is_restart:
            replica.start_services()
        replica.loaded_rounds.clear()
        with measure_work() as work:
            await recount_passes(replica)
        assert replica.loaded_rounds == [round_count] * is_restart
        assert len(list(replica.voided_passes.iterate_due_rechecks())) == round_count
        return work.line_count

    young, old, large = count_lines(measure_recount)
    assert large <= 1.1 * young
    assert old <= 10 * young


def test_block_yields_the_rows_of_one_key_without_reading_the_others(monkeypatch):
    monkeypatch.setattr(work_index, "MAX_BLOCK_ROUNDS", 80)

    async def measure_read(host_count):
        index = create_aged_replica(80, host_count).index
        [block] = await index.list_blocks(range(1, 81))
        with measure_work() as work:
            assert len(await index.load_rows(block, [1])) == 80
        return work.peak_bytes

    small, large = (SimulatedLoop().run(measure_read(count)) for count in (200, 2_000))
    # Far below the 7.7 MB of all rows.
    assert large <= small + 200_000


async def derive_certificate(replica):
    await replica.certificates.derive_finalization(1)


async def list_disputes(replica):
    assert (await replica.browsing.list_disputes(Read())).first_recheck_round == 1


async def request_rechecks(replica):
    requester = RecheckRequester(
        Mock(call_leader=AsyncMock()), replica.state, Mock(), Mock(), replica.voided_passes, Mock()
    )
    requester._build_rechecks = AsyncMock(side_effect=lambda _, host_indexes: host_indexes)
    requester._select_executable = Mock(return_value=())
    await requester._request_batch()
    assert len(requester._select_executable.call_args.args[0]) == 47


async def complete_recheck(replica):
    reexecute_final_header(replica, replica.headers[1])
    await derive_certificate(replica)


@pytest.mark.parametrize(
    "run_operation", [derive_certificate, list_disputes, request_rechecks, complete_recheck]
)
def test_voided_passes_are_not_counted_again(run_operation):
    async def measure_operation(round_count, host_count):
        replica = create_aged_replica(round_count, host_count)
        reexecute_final_header(replica, replica.headers[0])
        replica.apply(RequestRechecks((Recheck(replica.headers[1], ()),)))
        await recount_passes(replica)
        assert replica.voided_passes.find_round_count(round_count) == host_count
        with measure_work() as work:
            await run_operation(replica)
        return work.line_count

    young, old, large = count_lines(measure_operation)
    assert max(old, large) <= 1.1 * young


def test_final_audits_read_only_the_headers_of_their_executor():
    async def measure_request(host_count):
        replica = ScriptedReplica(host_count, auditor_count=1, sample_ppm=0)
        replica.apply(entries.ActivateRevision(3))
        headers = []
        for number in (1, 2):
            replica.open_round()
            for index in range(host_count):
                replica.accept_hosts([index])
            headers.insert(0, replica.get_header(number, 3))
            replica.close_round()
            replica.settle_rounds()
        replica.convict_participant(3)
        await replica.index.list_blocks(range(1, 3))
        cluster = Mock(call_leader=AsyncMock())
        log = Mock(
            read_entries=AsyncMock(side_effect=lambda i, _: [replica.encoded_entries[i - 1]])
        )
        final_rounds = FinalRounds(replica.state.run_id, log, replica)
        requester = RecheckRequester(
            cluster, replica.state, final_rounds, replica.index, Mock(), AsyncMock()
        )
        with measure_work() as work:
            await requester._request_final_audits()
        command = cluster.call_leader.call_args.args[1].command
        replica.apply(command)
        assert [
            item.target.header for item in replica.state.audits.final_audits.values()
        ] == headers
        return work.line_count

    _, small, large = (SimulatedLoop().run(measure_request(count)) for count in (10, 10, 100))
    assert large <= 1.1 * small


def test_lookup_of_a_reader_of_removed_data_does_not_scan_all_rounds():
    def measure_lookup(round_count):
        readers = tuple(RoundReaders(number, (3, 4)) for number in range(1, round_count + 1))
        removal = RemoveData(NO_REMOVED_CHUNKS, (*readers, RoundReaders(1, (6,))))
        assert all(removal.includes_slot(Slot(1, bytes(32), index)) for index in (3, 6))
        with measure_work() as work:
            assert not removal.includes_slot(Slot(round_count, bytes(32), 5))
        return work.line_count

    assert measure_lookup(1_000) == measure_lookup(100)
