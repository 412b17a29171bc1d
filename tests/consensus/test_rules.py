"""One safety rule of the core per test, mostly against a message that arrives late."""

import pytest
from msgspec.structs import force_setattr, replace

from roundledger.consensus.log import Log, Outline, StoredState
from roundledger.consensus.membership import Membership
from roundledger.consensus.messages import (
    AppendRequest,
    LogPosition,
    MembershipChange,
    MembershipKind,
    VoteReply,
    VoteRequest,
    create_entry,
)
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import UnavailableError
from tests.consensus.cores import EMPTY_DISK
from tests.consensus.test_scenarios import start_group

REJOIN, SUSPEND, CONFIRM_SUSPEND, *_ = MembershipKind
# The end of every log after `start_group`.
LAST = LogPosition(1, 4)


def send_message(node, message):
    """Return what `node` sends in response, without delivering it."""
    node.group.envelopes.clear()
    node.core.receive(message, node.group.now_ms)
    node.collect_output()
    return [envelope.message for envelope in node.group.envelopes]


def build_heartbeat(leader, **changes):
    return replace(AppendRequest(leader.core.own, 1, 100, 0.0, LAST, 4, None), **changes)


@pytest.mark.parametrize("is_pre_vote", [False, True])
@pytest.mark.parametrize(
    ("term", "last"), [(2, LogPosition(1, 3)), (2, LogPosition(0, 9)), (1, LAST)]
)
def test_no_vote_for_a_shorter_log_or_an_earlier_term(is_pre_vote, term, last):
    _, _, b, c = start_group()
    send_message(b, VoteRequest(c.core.own, 2, True, LAST))
    [reply] = send_message(b, VoteRequest(c.core.own, term, is_pre_vote, last))
    assert not reply.is_granted and b.core.log.hard_state.voted_for is None


def test_vote_is_not_sent_at_the_end_of_an_earlier_write():
    group, a, b, c = start_group()
    a.propose("x")
    group.deliver_all()
    assert send_message(b, VoteRequest(c.core.own, 2, False, LogPosition(1, 5))) == []
    b.finish_write()
    assert group.envelopes == []
    b.finish_write()
    assert group.envelopes[0].message.is_granted


@pytest.mark.parametrize(
    "changes", [{"term": 1}, {"requester_nonce": 1}, {"is_pre_vote": True}, {}]
)
def test_only_a_vote_of_this_campaign_counts(changes):
    _, _, b, c = start_group()
    b.core.take_over(1)
    b.collect_output()
    b.finish_write()
    send_message(b, replace(VoteReply(c.core.own, 2, b.core.own.nonce, False, True), **changes))
    assert b.core.leader_index == (None if changes else b.index)


def test_wiped_follower_gives_no_second_vote_in_its_leaders_term():
    _, a, b, c = start_group()
    b.restart(EMPTY_DISK)
    send_message(b, build_heartbeat(a))
    b.finish_write()
    [reply] = send_message(b, VoteRequest(c.core.own, 1, False, LAST))
    assert not reply.is_granted


def test_take_over_needs_a_request_of_the_current_leader():
    _, a, b, _ = start_group()
    a.core.take_over(1)
    b.core.take_over(0)
    assert a.core.term == b.core.term == 1
    a.core.role.refuses_proposals = True
    with pytest.raises(UnavailableError, match="transferring its leadership"):
        a.propose("x")


def test_failed_write_ends_a_leadership_but_not_a_following():
    group, a, b, _ = start_group()
    a.propose("x")
    group.deliver_all()
    assert not a.core.log.is_durable and a.core.begin_write() is None
    for node in a, b:
        node.finish_write(has_succeeded=False)
    assert not a.is_leader and b.core.leader_index == a.index


def test_replica_is_inactive_until_its_rejoin_is_on_its_own_disk():
    group, a, b, c = start_group()
    c.restart()
    a.tick()
    for node in a, b:
        group.deliver_all()
        node.finish_write()
    group.deliver_all()
    assert c.core.log.commit_index == 5 and not c.is_active
    group.settle()
    assert c.is_active


def test_late_request_lowers_neither_commit_index_nor_contact():
    group, a, b, _ = start_group()
    send_message(b, build_heartbeat(a, commit_index=1, echo=(b.core.own.nonce, -1e6)))
    assert b.core.log.commit_index == 4 and b.core.has_quorum_contact(group.now_ms)


@pytest.mark.parametrize(("nonce_offset", "commit_index"), [(0, 4), (1, 4), (0, 5)])
def test_contact_needs_the_own_echo_and_every_committed_entry(nonce_offset, commit_index):
    group, a, b, _ = start_group()
    group.now_ms += 10_000
    echo = (b.core.own.nonce + nonce_offset, group.now_ms)
    send_message(b, build_heartbeat(a, commit_index=commit_index, echo=echo))
    assert b.core.has_quorum_contact(group.now_ms) == ((nonce_offset, commit_index) == (0, 4))


def test_leader_without_a_quorum_gives_no_follower_contact():
    group, a, _, _ = start_group()
    group.now_ms += 10_000
    a.tick()
    assert [envelope.message.echo for envelope in group.envelopes] == [None, None]


def test_late_reply_of_an_earlier_incarnation_is_ignored():
    group, a, _, c = start_group()
    a.tick()
    [late_reply] = send_message(c, group.envelopes[-1].message)
    c.restart(EMPTY_DISK)
    group.run_for(500)
    last_index = a.core.log.last_index
    send_message(a, late_reply)
    assert a.core.role.progress[c.index].reply.sender == c.core.own
    assert a.core.log.last_index == last_index


def test_leaders_commit_index_stays_when_followers_lose_their_entries():
    group, a, b, c = start_group()
    c.stop()
    a.propose("x")
    group.settle()
    b.restart(EMPTY_DISK)
    a.tick()
    group.deliver_all()
    assert a.core.log.commit_index == 5


def test_suspension_is_confirmed_only_after_it_commits():
    group, a, b, c = start_group()
    c.stop()
    a.propose("x")
    group.deliver_all()
    a.core.role._append_change(SUSPEND, c.index, c.core.own.nonce)
    for node in a, b:
        node.finish_write()
    group.deliver_all()
    assert group.format_committed().endswith(" x")
    assert c.index in a.core.log.membership.cold_quorum


def test_backlogged_follower_takes_no_more_entries():
    _, a, b, _ = start_group(max_unsaved_bytes=1000)
    for log_index in 5, 6:
        entries, previous = (
            (create_entry(1, log_index, bytes(1000)),),
            LogPosition(1, log_index - 1),
        )
        send_message(b, build_heartbeat(a, previous=previous, entries=entries))
    assert b.core.log.last_index == 5


def test_suspensions_leave_a_majority():
    membership = Membership(5, [MembershipChange(SUSPEND, 4, 0)])
    assert membership.can_suspend(3) and not membership.can_suspend(4)
    assert not Membership(3, [MembershipChange(SUSPEND, 2, 0)]).can_suspend(1)


def test_outline_answers_for_any_prefix():
    changes = [(REJOIN, 0, 10), (REJOIN, 1, 11), (CONFIRM_SUSPEND, 0, 10)]
    log = Log(3, StoredState(), LogSettings())
    for log_index, change in enumerate(changes, 1):
        log.append((create_entry(1, log_index, change=MembershipChange(*change)),))
    assert list(map(log.outline.find_rejoin_nonce, range(4))) == [0, 10, 11, 11]
    assert [log.build_membership(index).cold_quorum for index in (2, 3)] == [[0, 1, 2], [1, 2]]
    assert len(log.outline.term_starts) == 2


def test_truncation_marks_nothing_durable_and_keeps_the_rest_of_the_tail():
    log = Log(3, StoredState(outline=Outline(), last_index=2), LogSettings())
    entries = tuple(create_entry(1, log_index) for log_index in range(3, 8))
    log.append(entries[:1])
    log.begin_write()
    log.append(entries[1:])
    log.truncate(5)
    assert log.durable_index == 2 and log.begin_write() is None
    log.end_write(True)
    assert log.durable_index == 3 and log.begin_write().entries == entries[1:3]
    log.truncate(1)
    assert log.first_tail_index == 2


@pytest.mark.parametrize(
    "use_log", [Log.begin_write, lambda log: log.append((create_entry(2, 2),))]
)
def test_changed_outline_is_neither_written_nor_extended(use_log):
    log = Log(3, StoredState(), LogSettings())
    log.append((create_entry(1, 1),))
    force_setattr(log.outline, "term_starts", (LogPosition(0, 0),))
    with pytest.raises(CorruptMemoryError):
        use_log(log)


def test_a_wrong_sequence_number_in_the_leaders_memory_does_not_hide_later_replies():
    group, a, _, _ = start_group()
    progress = a.core.role.progress[1]
    wrong_reply = progress.reply = replace(progress.reply, sequence=2**30)
    group.run_for(1000)
    assert progress.reply.sent_ms > wrong_reply.sent_ms
