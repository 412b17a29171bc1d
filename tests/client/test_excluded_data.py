import asyncio
from contextlib import suppress
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client import responder
from roundledger.client.exclusions import KnownExclusions
from roundledger.client.session import Session
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.replies import Position, UnavailableError
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, ChunkRange, Exclusion
from roundledger.training.exclusions import MappedDataset
from tests.simulation.loop import SimulatedLoop


def test_a_party_signs_no_claim_that_an_excluded_chunk_would_disprove(monkeypatch):
    monkeypatch.setattr(responder, "hash_header", Mock())
    context = Mock(load_inputs=AsyncMock(return_value=(Mock(), MappedDataset(Mock(), Mock()))))
    with pytest.raises(responder.WithdrawalError, match="excluded data"):
        asyncio.run(responder.DisputeResponder(context, Mock())._build_move(Mock()))
    context.sign_statement.assert_not_called()


EXCLUSIONS = (Exclusion(2, (ChunkRange(0, 1),), 4),)
WRONG_EXCLUSIONS = (Exclusion(2, (ChunkRange(0, 3),), 4),)
LATER_EXCLUSION = Exclusion(9, (ChunkRange(2, 3),), 4)


def create_session(lists_by_name):
    """A replica whose list is None never answers."""

    async def call_replica(node_name, endpoint, request, *, timeout_ms):
        if (exclusions := lists_by_name[node_name]) is None:
            await asyncio.Event().wait()
        return Takedowns(Position(0, 1), 5, exclusions, NO_REMOVED_CHUNKS)

    transport = Mock(call=AsyncMock(side_effect=call_replica))
    return Session(transport, list(lists_by_name), Random(0), affinity=0)


@pytest.mark.parametrize("faulty_name", ["replica-0", "replica-1", "replica-2"])
def test_no_slot_is_computed_with_the_wrong_exclusions_of_one_replica(faulty_name):
    lists_by_name = {f"replica-{index}": EXCLUSIONS for index in range(3)}
    session, known = create_session(lists_by_name), KnownExclusions(manifest_version=2)
    lists_by_name[faulty_name] = WRONG_EXCLUSIONS
    known.observe_ledger(WRONG_EXCLUSIONS, opened_round=5)

    async def fetch_chunk_maps():
        for _ in range(3):
            with suppress(UnavailableError):
                assert (await known.fetch_chunk_map(session, 5)).exclusions == EXCLUSIONS
        lists_by_name[faulty_name] = EXCLUSIONS
        assert (await known.fetch_chunk_map(session, 5)).exclusions == EXCLUSIONS

    SimulatedLoop().run(fetch_chunk_maps())


@pytest.mark.parametrize(
    "lists", [[EXCLUSIONS], [None, EXCLUSIONS, (*EXCLUSIONS, LATER_EXCLUSION)]]
)
def test_exclusions_are_confirmed_once_and_despite_a_silent_replica(lists):
    session = create_session({f"replica-{index}": item for index, item in enumerate(lists)})
    known = KnownExclusions(manifest_version=2)

    async def fetch_chunk_maps():
        known.observe_ledger((), opened_round=1)
        assert (await known.fetch_chunk_map(session, 1)).exclusions == ()
        assert session.transport.call.call_count == 0
        known.observe_ledger(EXCLUSIONS, opened_round=5)
        for _ in range(2):
            # A poll repeats no exclusions, and may name only an earlier round.
            known.observe_ledger((), opened_round=3)
            assert (await known.fetch_chunk_map(session, 5)).exclusions == EXCLUSIONS
            assert session.transport.call.call_count == len(lists)

    SimulatedLoop().run(fetch_chunk_maps())


@pytest.mark.parametrize(("held", "round_number"), [((), 6), ((*EXCLUSIONS, LATER_EXCLUSION), 5)])
def test_a_reply_that_does_not_cover_the_round_or_the_held_list_is_not_used(held, round_number):
    session, known = create_session({"replica-0": EXCLUSIONS}), KnownExclusions(manifest_version=2)
    known.observe_ledger(held, opened_round=4)
    with pytest.raises(UnavailableError, match="not known yet"):
        SimulatedLoop().run(known.fetch_chunk_map(session, round_number))


@pytest.mark.parametrize(("manifest_version", "assignment"), [(1, None), (2, Mock(round_number=5))])
def test_run_without_exclusions_needs_no_request(manifest_version, assignment):
    session, known = create_session({"replica-0": ()}), KnownExclusions(manifest_version)
    fields = {"final_round": 0, "audits": (), "disputes": (), "exclusions": ()}
    known.observe_duties(Mock(assignment=assignment, **fields))
    assert SimulatedLoop().run(known.fetch_chunk_map(session, 5)).exclusions == ()
    session.transport.call.assert_not_called()
