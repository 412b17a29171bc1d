import asyncio
from random import Random
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.client.duties import responder
from roundledger.client.duties.exclusions import KnownExclusions
from roundledger.client.duties.host import Host
from roundledger.protocol.amendments import NO_AMENDMENTS
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.replies import Position, UnavailableError
from roundledger.protocol.takedowns import (
    NO_REMOVED_CHUNKS,
    ChunkRange,
    Exclusion,
    hash_exclusions,
    select_exclusions,
)
from roundledger.training.exclusions import MappedDataset
from tests.simulation.loop import SimulatedLoop


def test_a_party_signs_no_claim_that_an_excluded_chunk_would_disprove(monkeypatch):
    monkeypatch.setattr(responder, "hash_header", Mock())
    context = Mock(load_inputs=AsyncMock(return_value=(Mock(), MappedDataset(Mock(), Mock()))))

    async def build_move():
        await responder.DisputeResponder(context, Mock())._build_move(Mock())

    with pytest.raises(responder.WithdrawalError, match="excluded data"):
        asyncio.run(build_move())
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


NAMES = ["replica-0", "replica-1", "replica-2"]


def observe_duties(known, replica_name, exclusions, round_number=5):
    digest = hash_exclusions(exclusions) if exclusions else None
    fields = {"final_round": 0, "audits": (), "disputes": (), "exclusions": ()}
    duties = Mock(assignment=Mock(round_number=round_number), exclusions_digest=digest, **fields)
    known.observe_duties(duties, replica_name)


def fetch_exclusions(known, session, round_number=5):
    return SimulatedLoop().run(known.fetch_chunk_map(session, round_number)).exclusions


@pytest.mark.parametrize("wrong_list", [WRONG_EXCLUSIONS, (), (*EXCLUSIONS, *WRONG_EXCLUSIONS)])
@pytest.mark.parametrize("polled_name", NAMES)
@pytest.mark.parametrize("faulty_name", NAMES)
def test_no_slot_is_computed_with_the_wrong_exclusions_of_one_replica(
    faulty_name, polled_name, wrong_list
):
    lists_by_name = dict.fromkeys(NAMES, EXCLUSIONS) | {faulty_name: wrong_list}
    session, known = create_session(lists_by_name), KnownExclusions(manifest_version=2)
    for _ in range(3):
        observe_duties(known, polled_name, lists_by_name[polled_name])
        assert fetch_exclusions(known, session) == EXCLUSIONS
    assert known.revision == 0


@pytest.mark.parametrize("wrong_list", [WRONG_EXCLUSIONS, ()])
def test_nothing_is_computed_while_the_only_two_live_replicas_differ(wrong_list):
    lists_by_name = dict(zip(NAMES, [wrong_list, EXCLUSIONS, None], strict=True))
    session, known = create_session(lists_by_name), KnownExclusions(manifest_version=2)
    observe_duties(known, NAMES[0], wrong_list)
    with pytest.raises(UnavailableError, match="not known yet"):
        fetch_exclusions(known, session)
    lists_by_name[NAMES[0]] = EXCLUSIONS
    assert fetch_exclusions(known, session) == EXCLUSIONS


@pytest.mark.parametrize("expected", [(), EXCLUSIONS])
def test_host_computes_during_the_confirmation_and_uses_only_a_confirmed_result(expected):
    """The polled replica reports no exclusions. The others answer 10 s after the first work."""
    session = create_session(dict.fromkeys(NAMES, expected) | {NAMES[0]: ()})
    known, reply_event, applied_lists = KnownExclusions(manifest_version=2), asyncio.Event(), []
    call_replica = session.transport.call.side_effect

    async def call_after_event(*arguments, **options):
        await reply_event.wait()
        return await call_replica(*arguments, **options)

    async def execute_slot(slot, weights, chunk_map):
        asyncio.get_running_loop().call_later(10, reply_event.set)
        applied_lists.append(chunk_map.exclusions)
        return Mock(exclusions=chunk_map.exclusions)

    session.transport.call.side_effect = call_after_event
    observe_duties(known, NAMES[0], ())
    resources = AsyncMock(exclusions=known, program=Mock())
    resources.load_mapped_ranges.side_effect = lambda downloader, chunk_map, ranges: chunk_map
    context = Mock(session=session, resources=resources, runner=Mock(execute_slot=execute_slot))
    context.retry_computation = lambda attempt: attempt()
    job = Mock(slot=Mock(round_number=5), execution=None, load_failure_count=0)
    update = Host(context, Mock(), MagicMock(), Mock(), Mock())._compute_update(job)
    assert SimulatedLoop().run(asyncio.wait_for(update, 100)).exclusions == expected
    assert reply_event.is_set()
    assert applied_lists == ([(), expected] if expected else [()])


def test_wrong_list_in_a_node_s_own_ledger_is_not_used():
    session = create_session(dict.fromkeys(NAMES, EXCLUSIONS))
    known = KnownExclusions(manifest_version=2)
    known.observe_ledger(NO_AMENDMENTS, opened_round=5)
    assert fetch_exclusions(known, session) == EXCLUSIONS


@pytest.mark.parametrize("lists", [[EXCLUSIONS], [EXCLUSIONS, None, EXCLUSIONS]])
def test_a_round_is_confirmed_once_and_despite_a_silent_replica(lists):
    session = create_session(dict(zip(NAMES, lists, strict=False)))
    known = KnownExclusions(manifest_version=2)
    # A poll may name only an earlier round.
    for polled_round in (5, 3, 5):
        observe_duties(known, NAMES[0], EXCLUSIONS, polled_round)
        assert fetch_exclusions(known, session) == EXCLUSIONS
        assert session.transport.call.call_count == max(1, len(lists) - 1)


def test_a_reply_that_does_not_cover_the_round_is_not_used():
    session, known = create_session({"replica-0": EXCLUSIONS}), KnownExclusions(manifest_version=2)
    with pytest.raises(UnavailableError, match="not known yet"):
        fetch_exclusions(known, session, 6)


@pytest.mark.parametrize(
    ("old", "new", "expected_revision"),
    [
        (EXCLUSIONS, (), 1),
        (EXCLUSIONS, (replace(EXCLUSIONS[0], first_round=3),), 1),
        ((), EXCLUSIONS, 1),
        (EXCLUSIONS, (*EXCLUSIONS, LATER_EXCLUSION), 0),
    ],
)
def test_another_list_replaces_the_confirmed_one(old, new, expected_revision):
    known = KnownExclusions(manifest_version=2)
    for exclusions in (old, new):
        observe_duties(known, NAMES[0], exclusions)
        session = create_session(dict.fromkeys(NAMES, exclusions))
        assert fetch_exclusions(known, session) == select_exclusions(exclusions, 5)
    assert known.revision == expected_revision


@pytest.mark.parametrize(("manifest_version", "replica_count"), [(1, 3), (2, 1)])
def test_run_without_a_second_opinion_needs_no_request(manifest_version, replica_count):
    session = create_session(dict.fromkeys(NAMES[:replica_count], ()))
    known = KnownExclusions(manifest_version)
    observe_duties(known, NAMES[0], ())
    assert fetch_exclusions(known, session) == ()
    session.transport.call.assert_not_called()
