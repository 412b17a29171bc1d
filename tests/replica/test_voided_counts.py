"""The counts from the index of each key's work equal those from a scan of the whole history."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.ledger import certification
from roundledger.ledger.audits.final_audits import is_slot_settled
from roundledger.ledger.audits.pardons import find_conviction, includes_false_pass
from roundledger.ledger.audits.state import DisprovedPass
from roundledger.protocol import entries
from roundledger.protocol.api.reads import CertificateRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.history import (
    ChainLink,
    Conviction,
    FinalContribution,
    Offence,
    PardonedConviction,
)
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RoundReaders
from roundledger.server.replica.state import work_index, work_rows
from tests.audits.test_revision import REVISION, reexecute_final_header
from tests.compatibility.generate_version2_ledgers import RandomScript, list_voided
from tests.replica.services import ScriptedReplica
from tests.simulation.loop import SimulatedLoop


class RandomReplica(RandomScript, ScriptedReplica):
    pass


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(work_index, "MAX_BLOCK_ROUNDS", 3)


def build_expected(replica, round_number):
    voided = list_voided(replica.state, replica.final_rounds)
    final_round = replica.final_rounds[round_number - 1]
    return certification.build_finalization(replica.state, final_round, bytes(32), {}, voided)


async def check_counts(replica):
    """Return the number of voided contributions."""
    state, voided_passes = replica.state, replica.voided_passes
    task = asyncio.create_task(voided_passes.run())
    await voided_passes.wait_until_current()
    task.cancel()
    voided = list_voided(state, replica.final_rounds)
    for number, items in voided.items():
        assert voided_passes.find_round_count(number) == len(items)
    for number in list(voided)[::-4]:
        derived = await replica.certificates.derive_finalization(number)
        assert derived == build_expected(replica, number)
    assert list(voided_passes.iterate_due_rechecks()) == [
        (number, item.host_index)
        for number, items in voided.items()
        for item in items
        if not is_slot_settled(
            state,
            Slot(number, replica.final_rounds[number - 1].compute_base_digest(), item.host_index),
        )
    ]
    return sum(map(len, voided.values()))


@pytest.mark.parametrize("seed", range(6))
def test_counts_follow_a_random_ledger_across_restarts(seed):
    async def run_scenario():
        replica, generator, counts = RandomReplica(seed), random.Random(seed), []
        for step in range(70):
            if step == seed % 3 * 20:
                replica.append(entries.ActivateRevision(3))
            replica.run_actions(10)
            if generator.random() < 0.2:
                replica.start_services()
            counts.append(await check_counts(replica))
        assert any(counts)

    SimulatedLoop().run(run_scenario())


@pytest.mark.parametrize("seed", range(20))
def test_selection_of_rows_equals_the_plain_rule(seed):
    generator, replica = random.Random(seed), ScriptedReplica(1, 1)
    if seed % 2:
        replica.apply(REVISION)
    replica.finalize_rounds(1)
    state, indexes, slot = replica.state, [*range(7), MAX_INTEGER], Slot(1, bytes(32), 0)
    for index in generator.sample(indexes, 6):
        *ended, current = (
            Conviction(index, number, generator.choice(list(Offence)[3:]), slot, None)
            for number in range(generator.randint(1, 3))
        )
        if ended:
            pardons = (PardonedConviction(item, 0, 2 * item.log_index + 1) for item in ended)
            state.audits.pardons[index] = list(pardons)
        if generator.random() < 0.7:
            state.convictions[index] = current
        state.audits.disproved_passes[index] = [DisprovedPass(slot, generator.randrange(6))]
    items = tuple(
        FinalContribution(
            host_index,
            generator.choice(indexes),
            1,
            tuple(generator.sample(indexes, generator.randrange(4))),
            generator.random() < 0.9,
            tuple(generator.sample(indexes, generator.randrange(2))),
            generator.random() < 0.1,
        )
        for host_index in range(200)
    )
    [final_round] = replica.final_rounds
    for number in range(1, 6):
        commit = replace(final_round.commit, round_number=number)
        rows = work_rows.build_rows(replace(final_round, commit=commit, contributions=items))
        voided = work_rows.ConvictedRounds(state).select_voided(rows)
        expected = certification.list_voided_contributions(state, number, items)
        assert list(map(work_rows.build_contribution, voided.rows)) == expected
        assert voided.has_convicted_executor.tolist() == [
            certification.count_voided(state, number, {number: [item]}).convicted_count
            for item in expected
        ]
        assert voided.has_unproved_passer.tolist() == [
            not all(
                (found := find_conviction(state, index, number))
                and includes_false_pass(state, found)
                for index in item.auditor_indexes + item.uncounted_indexes
            )
            for item in expected
        ]


def create_voided_replica(round_count=7):
    """The passes of host 0 are void. Return the replica, and that host's headers."""
    replica, headers = ScriptedReplica(host_count=2, auditor_count=1), []
    replica.apply(REVISION)
    for number in range(1, round_count + 1):
        replica.run_rounds()
        headers.append(replica.get_header(number, 0))
        replica.settle_rounds()
    for index in (0, 1000):
        replica.convict_participant(index)
    return replica, headers


def delete_files(replica, names):
    """An earlier release has left the same."""
    for name in names:
        replica.disk.delete_file(name)


def truncate_file(replica, names):
    replica.disk.open_file(names[0]).truncate(replica.disk.get_size(names[0]) - 1)


def swap_files(replica, names):
    for source, target in (names[0], "swap"), (names[1], names[0]), ("swap", names[1]):
        replica.disk.rename_file(source, target)


def fill_disk(replica, names):
    delete_files(replica, names)
    replica.disk.failure_rate = 1


def replace_ledger(replica, _):
    """In the other ledger, the referee has passed the first round."""
    first, *others = replica.final_rounds
    items = tuple(replace(item, is_passed_by_referee=True) for item in first.contributions)
    rounds = replace(first, contributions=items), *others
    replica.final_rounds = [replace(item, link=ChainLink(1, bytes(32))) for item in rounds]


@pytest.mark.parametrize(
    "apply_fault", [delete_files, truncate_file, swap_files, fill_disk, replace_ledger]
)
def test_missing_damaged_or_foreign_files_are_derived_again(apply_fault):
    async def run_scenario():
        replica, _ = create_voided_replica()
        assert await check_counts(replica) == 7
        names = replica.disk.list_files(work_index.INDEX_DIRECTORY)
        assert len(names) == 2
        apply_fault(replica, [f"{work_index.INDEX_DIRECTORY}/{name}" for name in names])
        replica.start_services()
        assert await check_counts(replica) == 7 - (apply_fault is replace_ledger)
        replica.start_services()
        replica.loaded_rounds.clear()
        await check_counts(replica)
        # The last round of the last file, and the rounds after it.
        assert (replica.loaded_rounds == [6, 7]) == (apply_fault is not fill_disk)

    SimulatedLoop().run(run_scenario())


def test_history_of_an_earlier_release_is_indexed_while_certificates_are_served():
    async def run_scenario():
        replica = ScriptedReplica()
        replica.finalize_rounds(8)
        replica.start_services()
        replica.has_history = False
        task = asyncio.create_task(replica.index.run())
        await asyncio.sleep(1)
        assert await replica.certificates.derive_finalization(7) == build_expected(replica, 7)
        replica.has_history = True
        await asyncio.sleep(1)
        assert len(replica.disk.list_files(work_index.INDEX_DIRECTORY)) == 2
        task.cancel()

    SimulatedLoop().run(run_scenario())


def test_replica_that_is_ahead_by_rechecks_derives_the_requested_statement():
    async def run_scenario():
        replica, headers = create_voided_replica()
        await check_counts(replica)
        replica.apply(RequestRechecks(tuple(Recheck(header, ()) for header in headers)))
        derive_finalization, expected = replica.certificates.derive_finalization, {}
        for header in (headers[3], headers[0], headers[6], headers[4]):
            for number in range(1, 8):
                expected[number, replica.state.log_index] = build_expected(replica, number)
            reexecute_final_header(replica, header)
        assert {key: await derive_finalization(*key) for key in expected} == expected
        # No statement hides a conviction.
        replica.convict_participant(1)
        await check_counts(replica)
        for number, log_index in expected:
            assert await derive_finalization(number, log_index) == build_expected(replica, number)

    SimulatedLoop().run(run_scenario())


@pytest.mark.parametrize("is_restarted", [False, True])
def test_readers_of_removed_data_stay_voided_and_need_no_recheck(is_restarted):
    async def run_scenario():
        replica, _ = create_voided_replica()
        await check_counts(replica)
        removal = RemoveData(NO_REMOVED_CHUNKS, (RoundReaders(2, (0, 1)), RoundReaders(7, (0,))))
        assert replica.voided_passes.list_due_readers(removal) == [(2, 0), (7, 0)]
        replica.state.removal = removal
        replica.append(entries.Tick())
        if is_restarted:
            replica.start_services()
        assert await check_counts(replica) == 7
        assert replica.voided_passes.list_due_readers(removal) == []

    SimulatedLoop().run(run_scenario())


def test_further_disproved_pass_causes_no_recount():
    async def run_scenario():
        replica, fakes = ScriptedReplica(host_count=1, auditor_count=1), []
        replica.apply(REVISION)
        for number in (1, 2, 3):
            replica.run_rounds(fakes=[0])
            fakes.append(replica.get_header(number, 0))
            replica.settle_rounds()
        reexecute_final_header(replica, fakes[0])
        assert await check_counts(replica) == 3
        reexecute_final_header(replica, fakes[1])
        assert len(replica.state.audits.disproved_passes[1000]) == 2
        assert replica.voided_passes.is_current()
        assert await check_counts(replica) == 3

    SimulatedLoop().run(run_scenario())


def test_conviction_during_a_recount_does_not_fail_a_waiting_read():
    async def run_scenario():
        replica, _ = create_voided_replica()
        replica.certificates._cosigner = Mock(
            collect_signatures=AsyncMock(return_value=Mock(cosignatures=()))
        )
        read = asyncio.create_task(replica.certificates.get_certificate(CertificateRead(7)))
        await asyncio.sleep(0.1)
        replica.convict_participant(1)
        assert await check_counts(replica) == 14
        reply = await read
        assert reply.position == replica.state.position
        assert reply.certificate.finalization == build_expected(replica, 7)

    SimulatedLoop().run(run_scenario())
