"""The history checker excuses what the rules excuse, and no more."""

from contextlib import nullcontext

import pytest

from roundledger.harness.checker.downloads import DownloadChecker
from roundledger.harness.checker.violations import ViolationError
from roundledger.ledger.duties import list_struck_checks
from roundledger.protocol import entries
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import Pardon
from tests.audits.script import FIRST_AUDITOR, AuditScript
from tests.audits.test_revision import build_final_slot, reexecute_final_header
from tests.harness.test_checker_rules import build_timeline, list_violations


@pytest.mark.parametrize("is_pardoned", [False, True])
@pytest.mark.parametrize("has_first_pass", [False, True])
def test_conviction_ends_the_audit_of_abandoned_work_but_not_its_repeat(
    has_first_pass, is_pardoned
):
    script = AuditScript(3, 3, repeat_ppm=MILLION)
    script.run_rounds(hosts=[0, 1], fakes=[0])
    script.run_rounds(hosts=[1, 2])
    abandoned = script.get_contribution(2, 2)
    script.answer_audits(
        lambda _, task: (
            has_first_pass
            and task.contribution_id == abandoned.contribution_id
            and not abandoned.is_reexecuted
        )
    )
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.run_rounds(hosts=[1, 2])
    script.convict_participant(2)
    script.reexecute_header(list_struck_checks(script.state)[0].header)
    script.close_round()
    if is_pardoned:
        script.apply_order(Pardon((2,)))
    script.time_ms += script.state.policy.window_ms
    for _ in range(2):
        script.answer_audits(lambda _, task: task.contribution_id != abandoned.contribution_id)
        script.finalize_ready_rounds()
    assert script.state.final_round == 2 - has_first_pass
    is_final = not script.state.rounds
    script.append(
        entries.Tick() if is_final else entries.Finalize(script.state.rounds[2].seal_index)
    )
    messages = [item.message for item in list_violations(script)]
    assert any("repeated the pass of host 2" in item for item in messages) == has_first_pass
    assert bool(messages) == has_first_pass


def test_challenge_does_not_hold_a_round_that_its_accused_left_by_a_variation():
    script = AuditScript(2, 2)
    script.run_rounds(2)
    script.apply(entries.RecordVariation(script.get_header(1, 0)))
    script.close_round()
    script.run_rounds()
    script.apply(script.build_challenge(1000, script.get_header(2, 0), "false"))
    script.settle_rounds()
    assert script.state.final_round == 1
    assert list_violations(script) == []


@pytest.mark.parametrize("is_varying", [False, True])
@pytest.mark.parametrize("is_held_in_time", [False, True])
def test_round_that_is_held_in_time_keeps_its_updates(is_held_in_time, is_varying):
    script = AuditScript(2, 2)
    script.run_rounds(fakes=[0])
    header, commit = script.get_header(1, 0), script.state.head_commit
    script.settle_rounds()

    def finalize_second_round():
        script.run_rounds(hosts=[1])
        script.settle_rounds()

    if not is_held_in_time:
        finalize_second_round()
    if is_varying:
        script.apply(script.build_challenge(1000, header, "b", build_final_slot(script, header)))
        script.apply(entries.RecordVariation(header))
    else:
        reexecute_final_header(script, header)
    if is_held_in_time:
        finalize_second_round()
    assert script.state.final_round == 2
    checker = DownloadChecker(build_timeline(script), retention_rounds=1)
    request = UpdatesRead(0, 1, commit.results[0].aggregate)
    with pytest.raises(ViolationError, match="not_found") if is_held_in_time else nullcontext():
        checker.check_not_found(GET_UPDATES.name, request, script.state.log_index)


@pytest.mark.parametrize("archive_sums", [False, True])
def test_round_that_a_rollback_summed_again_may_be_pruned_only_with_archive_sums(archive_sums):
    script = AuditScript(3, 3)
    script.run_rounds(fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    commit = script.state.head_commit
    script.run_rounds(hosts=[1, 2])
    script.settle_rounds()
    assert script.state.final_round == 2 and script.state.rollbacks[0].abandoned
    checker = DownloadChecker(build_timeline(script), 1, archive_sums=archive_sums)
    request = UpdatesRead(0, 1, commit.results[0].aggregate)
    with nullcontext() if archive_sums else pytest.raises(ViolationError, match="not_found"):
        checker.check_not_found(GET_UPDATES.name, request, script.state.log_index)


def test_only_the_commit_that_a_seal_index_names_must_be_served():
    script = AuditScript(2, 2)
    script.run_rounds()
    commit, log_index = script.state.head_commit, script.state.log_index
    checker = DownloadChecker(build_timeline(script), retention_rounds=None)
    request = UpdatesRead(0, 1, commit.results[0].aggregate, commit.seal_index)
    with pytest.raises(ViolationError, match="not_found"):
        checker.check_not_found(GET_UPDATES.name, request, log_index)
    other = UpdatesRead(0, 1, request.digest, commit.seal_index - 1)
    checker.check_not_found(GET_UPDATES.name, other, log_index)


@pytest.mark.parametrize("is_convicted_later", [False, True])
def test_only_a_conviction_after_its_challenge_ends_the_check_of_a_winner(is_convicted_later):
    """The pardon of such a conviction covers the challenge, so no check could convict again."""
    script, winner = AuditScript(3, 3), FIRST_AUDITOR

    def convict_and_pardon_winner():
        script.convict_participant(winner)
        script.apply_order(Pardon((winner,)))

    if not is_convicted_later:
        convict_and_pardon_winner()
    script.run_rounds(fakes=[0])
    header = script.get_header(1, 0)
    script.apply(script.build_challenge(winner, header))
    script.apply(script.build_proved_verdict(header))
    script.close_round()
    if is_convicted_later:
        convict_and_pardon_winner()
    script.append(entries.Finalize(script.state.rounds[1].seal_index))
    messages = " ".join(item.message for item in list_violations(script))
    assert ("no second auditor checked" in messages) != is_convicted_later
    # The struck header needs the referee in either case.
    assert "no referee checked the struck slot" in messages


def test_round_keeps_its_updates_if_a_later_one_rests_on_a_commit_that_lacks_some():
    script = AuditScript(3, 3)
    script.run_rounds()
    script.run_rounds(hosts=[1, 2])
    script.convict_participant(0)
    for check in list_struck_checks(script.state):
        script.reexecute_header(check.header)
    while round_ := script.state.current_round:
        script.apply(entries.Seal(round_.open_index))
        script.apply(script.build_commit())
    script.settle_rounds()
    timeline, log_index = build_timeline(script), script.state.log_index
    abandoned, final = timeline.attempts[1]
    checker = DownloadChecker(timeline, 1, archive_sums=True)
    request = UpdatesRead(0, 1, final.commit.results[0].aggregate)
    checker.check_not_found(GET_UPDATES.name, request, log_index)
    del abandoned.slots[1]
    with pytest.raises(ViolationError, match="not_found"):
        checker.check_not_found(GET_UPDATES.name, request, log_index)
