"""Cases of the core that need forged or reordered messages. `transcripts/` has the others."""

import pytest

from roundledger.consensus.log import LogDivergedError
from roundledger.consensus.messages import AppendRequest, VoteReply
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.replies import UnavailableError
from tests.consensus.cores import EMPTY_DISK, Group


def start_group(replica_count=3, **settings):
    """Return a group whose replicas are all active and follow A."""
    group = Group(replica_count, **settings)
    group.elect(group.nodes[0])
    return group, *group.nodes


def elect_with_voter(group, candidate, voter, max_log_index):
    """Connect only these two, and drop requests that would append beyond `max_log_index`."""
    candidate.core.yield_leadership()
    while not candidate.is_leader:
        candidate.core._start_campaign(is_pre_vote=False)
        candidate.collect_output()
        while group.envelopes or candidate.write or voter.write:
            for node in (candidate, voter):
                if node.write:
                    node.finish_write()
            envelopes, group.envelopes = group.envelopes, []
            for envelope in envelopes:
                message, entries = envelope.message, ()
                if isinstance(message, AppendRequest) and voter.core.log.contains(message.previous):
                    entries = message.entries
                is_connected = envelope.target_index in (candidate.index, voter.index)
                if is_connected and all(entry.log_index <= max_log_index for entry in entries):
                    group.deliver(envelope)


def test_entry_of_an_earlier_term_does_not_commit_by_its_own_majority():
    """Figure 8 of the Raft paper."""
    group, a, b, c = start_group(max_batch_bytes=1)
    log_index = a.propose("x")
    group.envelopes.clear()
    a.finish_write()
    elect_with_voter(group, b, c, log_index - 1)
    elect_with_voter(group, a, c, log_index)
    assert c.get_entry(log_index).payload == b"x"
    elect_with_voter(group, b, c, log_index + 1)
    assert group.format_committed().endswith("rejoin(C) term(2) term(4)")


def test_new_nonce_voids_earlier_acknowledgements():
    group, a, b, c = start_group()
    old_disk = b.disk
    c.stop()
    a.propose("x")
    group.deliver_all()
    b.finish_write()
    group.deliver_all()
    acknowledgement = group.transcript[-1]

    b.restart(old_disk)
    a.tick()
    group.deliver_all()
    group.deliver(acknowledgement)  # A delayed duplicate changes nothing either.
    a.finish_write()
    assert a.core.log.commit_index == 4


def test_vote_of_a_replaced_incarnation_does_not_count():
    group, a, b, c = start_group()
    old_incarnation = c.core.own
    c.restart()
    group.run_for(100)
    a.stop()
    b.expire_election_timeout()
    group.deliver_all()
    b.finish_write()

    for voter in old_incarnation, c.core.own:
        assert not b.is_leader
        vote = VoteReply(voter, 2, b.core.own.nonce, is_pre_vote=False, is_granted=True)
        b.core.receive(vote, group.now_ms)
    assert b.is_leader


def test_cold_start_does_not_wait_for_a_suspended_replica():
    group, a, b, c = start_group(suspend_timeout_ms=1000)
    c.stop()
    group.run_for(1000)
    assert group.format_committed().endswith("suspend(C) confirm_suspend(C)")

    a.restart()
    b.restart(EMPTY_DISK)
    group.elect(a)
    assert group.format_committed().endswith("term(2) rejoin(A) rejoin(B)")

    old_nonce = c.core.own.nonce
    c.is_up = True
    group.run_for(200)
    assert group.format_committed().endswith("rejoin(B) rejoin(C)")
    assert c.is_active and c.core.own.nonce != old_nonce


def test_late_ticks_of_a_busy_leader_do_not_delay_a_suspension():
    group, a, _, c = start_group(suspend_timeout_ms=1000)
    c.stop()
    for _ in range(10):
        group.now_ms += 2 * group.settings.heartbeat_interval_ms
        assert "suspend(C)" not in group.format_committed()
        a.tick()
        group.settle()
    assert group.format_committed().endswith("suspend(C) confirm_suspend(C)")


@pytest.mark.parametrize("receives_old_replies", [False, True])
def test_leader_that_receives_nothing_new_suspends_nobody(receives_old_replies):
    group, a, b, c = start_group(suspend_timeout_ms=100)
    group.run_for(group.settings.heartbeat_interval_ms)
    old_reply = group.transcript[-1]
    a.stop()  # Messages to it are lost, but it keeps ticking and sending.
    for _ in range(100):
        group.run_for(group.settings.heartbeat_interval_ms)
        if receives_old_replies:
            a.core.receive(old_reply.message, group.now_ms)
        a.tick()
    assert b.is_leader or c.is_leader
    expected = "rejoin(C) term(2) term(2) suspend(A) confirm_suspend(A)"
    assert group.format_committed().endswith(expected)


def test_memory_is_bounded_while_a_disk_stalls():
    group, a, b, c = start_group(max_unsaved_bytes=1000, max_tail_bytes=1000, max_batch_bytes=1)
    for _ in range(100):
        a.propose("x")
        group.deliver_all()
        a.finish_write()
        b.finish_write()
    assert all(node.core.log.last_index - node.core.log.first_tail_index < 20 for node in (a, c))
    with pytest.raises(UnavailableError, match="disk has not caught up"):
        for _ in range(10):
            a.propose("y")

    group.run_for(100)
    assert c.core.log.commit_index == a.core.log.last_index


def test_committed_entry_is_never_truncated():
    _, a, _, _ = start_group()
    with pytest.raises(LogDivergedError, match="committed entry 4"):
        a.core.log.truncate(3)


def test_election_timeout_must_span_several_heartbeats():
    with pytest.raises(ValueError, match="must be at least 400"):
        LogSettings(heartbeat_interval_ms=100)


@pytest.mark.parametrize("is_reordered", [False, True])
def test_followers_that_time_out_together_do_not_split_the_vote(is_reordered):
    group, a, b, c = start_group()
    a.stop()
    c.expire_election_timeout()
    b.expire_election_timeout()
    if is_reordered:
        while group.envelopes:
            group.deliver(group.envelopes.pop())
    group.settle()
    assert b.is_leader and b.core.term == 2
