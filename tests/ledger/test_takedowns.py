from types import SimpleNamespace

import pytest

from roundledger.ledger.disputes import check_challenge
from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.participants import apply_order
from roundledger.ledger.state import RejectedCommandError
from roundledger.ledger.takedowns import awaits_removal, check_pending_rechecks, check_removal
from roundledger.owner.takedown.planner import MAX_REMOVAL_BYTES
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.draws import Recheck
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import ActivateRevision, FinalSlot, OpenDispute
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import ExcludeData, Order, RemoveData
from roundledger.protocol.removals import NO_REMOVAL, split_removal
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import (
    MAX_EXCLUDED_RANGES,
    ChunkRange,
    Exclusion,
    RemovedChunks,
    RoundReaders,
)
from roundledger.server.referee.cases import list_cases
from tests.audits.script import AuditScript
from tests.audits.test_presumptions import list_violations
from tests.ledger.script import SIGNATURE, LedgerScript
from tests.support.runs import build_test_run

RANGES = (ChunkRange(0, 1),)
REMOVAL = RemoveData(RemovedChunks(RANGES, (bytes(32),)), (RoundReaders(1, (0,)),))


def apply_action(state, action):
    """The script drives version 1 audits, so only this order sees a version 2 manifest."""
    manifest, state.manifest = state.manifest, build_test_run(PolicyV2()).run.manifest
    try:
        apply_order(state, Signed(Order(len(state.orders) + 1, action), SIGNATURE))
    finally:
        state.manifest = manifest


@pytest.mark.parametrize(
    ("action", "message"),
    [
        (ExcludeData(RANGES, 1), "no training data"),
        (ExcludeData((), 2), "must name chunks"),
        (ExcludeData((ChunkRange(1, 2**40),), 2), "must name chunks"),
        (ExcludeData(RANGES, 2**40), "must name chunks"),
        (REMOVAL, "exactly the excluded chunks"),
        (RemoveData(RemovedChunks(), ()), "exactly the excluded chunks"),
    ],
)
def test_invalid_orders_are_rejected(action, message):
    with pytest.raises(RejectedCommandError, match=message):
        apply_action(LedgerScript().state, action)


def test_a_version_1_run_takes_no_exclusion():
    with pytest.raises(RejectedCommandError, match="version 1"):
        apply_order(LedgerScript().state, Signed(Order(1, ExcludeData(RANGES, 2)), SIGNATURE))


def test_a_removal_waits_for_finality_and_then_bars_challenges():
    script = LedgerScript()
    script.run_rounds()
    header = script.state.rounds[1].contributions[0].signed_header
    apply_action(script.state, ExcludeData(RANGES, 2))
    assert [awaits_removal(script.state, number) for number in (1, 2)] == [True, False]
    with pytest.raises(RejectedCommandError, match="not final"):
        apply_action(script.state, REMOVAL)
    script.settle_rounds()
    apply_action(script.state, REMOVAL)
    assert not awaits_removal(script.state, 1)

    challenger_index = max(script.state.active_auditors)
    challenge = Challenge(challenger_index, header, SlotResult(bytes(32), bytes(32)))
    command = OpenDispute(Signed(challenge, SIGNATURE), FinalSlot((), ()))
    with pytest.raises(RejectedCommandError, match="removed data"):
        check_challenge(script.state, command)


def test_only_a_dispute_about_a_reader_delays_a_removal():
    script = LedgerScript()
    script.run_rounds()
    headers = [script.get_header(1, host_index) for host_index in range(3)]
    challenges = [
        script.build_challenge(1000 + index, header, "false", FinalSlot((), ()))
        for index, header in enumerate(headers)
    ]
    script.settle_rounds()
    assert not awaits_removal(script.state, 1)
    apply_action(script.state, ExcludeData(RANGES, 2))
    script.apply(challenges[0])
    script.apply(challenges[1])
    with pytest.raises(RejectedCommandError, match="open dispute"):
        apply_action(script.state, REMOVAL)
    script.reexecute_header(headers[0])
    apply_action(script.state, REMOVAL)
    script.apply(challenges[2])


def test_a_recheck_of_a_reader_delays_a_removal_and_is_no_case_after_one():
    script = LedgerScript()
    script.run_rounds()
    reader, other = (Recheck(script.get_header(1, host_index), ()) for host_index in range(2))
    script.settle_rounds()
    state, order = script.state, Signed(Order(2, REMOVAL), SIGNATURE)
    apply_action(state, ExcludeData(RANGES, 2))
    state.audits.rechecks = [other]
    assert needs_entry(state, order)
    state.audits.rechecks = [reader, other]
    with pytest.raises(RejectedCommandError, match="the referee needs the data"):
        needs_entry(state, order)
    apply_action(state, REMOVAL)
    state.manifest = build_test_run(PolicyV2()).run.manifest
    assert [case.header for case in list_cases(state)] == [other.header]
    check_pending_rechecks(state, REMOVAL)  # A later removal lists the same readers again.


def test_a_removal_has_one_digest_per_chunk_of_a_text_and_none_for_shards():
    state = LedgerScript().state
    apply_action(state, ExcludeData(RANGES, 2))
    with pytest.raises(RejectedCommandError, match="must have 1 chunk digests"):
        check_removal(state, RemoveData(RemovedChunks(RANGES), ()))
    recipe, rules = SimpleNamespace(shards=object()), state.manifest.RULES_BY_REVISION
    state.manifest = SimpleNamespace(RULES_BY_REVISION=rules, recipe=recipe)
    with pytest.raises(RejectedCommandError, match="must have 0 chunk digests"):
        check_removal(state, REMOVAL)


@pytest.mark.parametrize("revision", [2, 3])
def test_revision_3_takes_a_part_of_the_exclusions_without_added_digests(revision):
    def is_accepted(ranges, digest_count):
        try:
            check_removal(state, RemoveData(RemovedChunks(ranges, (bytes(32),) * digest_count), ()))
        except RejectedCommandError:
            return False
        return True

    (script := AuditScript(1, 1)).apply(ActivateRevision(revision))
    state, added = script.state, ChunkRange(DATASET_STRIDE_CHUNKS, DATASET_STRIDE_CHUNKS + 5)
    state.exclusions = (Exclusion(1, (*RANGES, added), 2),)
    assert is_accepted((*RANGES, added), 6) and not is_accepted((*RANGES, added), 2)
    assert is_accepted((*RANGES, added), 1) == is_accepted(RANGES, 1) == (revision == 3)
    assert not is_accepted((ChunkRange(0, 2),), 2) and not is_accepted((), 0)
    assert not is_accepted((added, *RANGES), 1)


@pytest.mark.parametrize("is_sharded", [False, True])
def test_exclusion_that_half_a_million_contributions_read_can_be_removed(is_sharded):
    """Its 160 MiB of text also need more digests than one order holds."""
    (script := AuditScript(1, 1)).apply(ActivateRevision(3))
    state, added = script.state, ChunkRange(DATASET_STRIDE_CHUNKS, 2 * DATASET_STRIDE_CHUNKS)
    ranges = (added,) if is_sharded else (*RANGES, ChunkRange(2, 40_000), added)
    state.exclusions = (Exclusion(1, ranges, 2),)
    digests = () if is_sharded else tuple(index.to_bytes(32) for index in range(39_999))
    readers = tuple(RoundReaders(number, tuple(range(600))) for number in range(1, 1000))
    removal = RemoveData(RemovedChunks(ranges, digests), readers)
    parts = split_removal(removal, NO_REMOVAL, MAX_REMOVAL_BYTES)
    for index, part in enumerate(parts):
        assert len(encode(part)) <= MAX_REMOVAL_BYTES
        remaining = split_removal(removal, state.removal or NO_REMOVAL, MAX_REMOVAL_BYTES)
        assert remaining == parts[index:]
        apply_order(state, Signed(Order(len(state.orders) + 1, part), SIGNATURE))
        assert not state.removed_chunks.ranges or state.removal.readers == readers
    assert state.removal == removal


def test_revision_3_forgets_no_removed_chunk_or_reader():
    (script := AuditScript(1, 1)).apply(ActivateRevision(3))
    state, later = script.state, RemovedChunks((ChunkRange(1, 2),), (b"1" * 32,))
    state.exclusions = (Exclusion(1, (ChunkRange(0, 2),), 3),)
    for number, action in enumerate((REMOVAL, RemoveData(later, (RoundReaders(1, (4,)),))), 1):
        apply_order(state, Signed(Order(number, action), SIGNATURE))
    chunks = RemovedChunks((ChunkRange(0, 2),), (bytes(32), b"1" * 32))
    assert state.removal == RemoveData(chunks, (RoundReaders(1, (0, 4)),))


@pytest.mark.parametrize("revision", [2, 3])
def test_checker_accepts_a_partial_removal_only_under_revision_3(monkeypatch, revision):
    monkeypatch.setattr("roundledger.ledger.participants.check_removal", lambda *_: None)
    (script := AuditScript(1, 1)).apply(ActivateRevision(revision))
    script.apply_order(ExcludeData((ChunkRange(0, 2),), 3))
    script.apply_order(REMOVAL)
    assert ("order 2 is void" in list_violations(script, None)) == (revision == 2)


def test_exclusions_may_reach_the_last_chunk_and_the_maximum_range_count():
    state = LedgerScript().state
    dataset = state.manifest.recipe.dataset
    chunk_count = -(-dataset.byte_count // dataset.chunk_bytes)
    ranges = (ChunkRange(1, chunk_count),)
    apply_action(state, ExcludeData(ranges * MAX_EXCLUDED_RANGES, chunk_count))
    with pytest.raises(RejectedCommandError, match="at most"):
        apply_action(state, ExcludeData(ranges, chunk_count))
