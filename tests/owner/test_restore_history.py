"""`restore` takes every fact from the union of its sources, and only authentic ones."""

from random import Random

import pytest
from msgspec.structs import replace

from roundledger.cli.recovery_sources import OpenedSources
from roundledger.ledger.certification import list_withdrawals
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.archive_source import download_archive_source
from roundledger.owner.recovery.history import describe_round, recover_history, select_round
from roundledger.owner.recovery.restore import Restoration
from roundledger.protocol import orders
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.takedowns import ChunkRange
from roundledger.server.aggregator.store.archive import encode_checked
from roundledger.server.aggregator.store.recovery_archive import LedgerSegment, RecoveryObjects
from roundledger.server.replica.admission.credit import build_inheritance
from roundledger.server.replica.admission.rankings import rank_participants
from roundledger.verify.exporting.export_directory import ExportDirectory
from tests.audits.test_revision import build_finalization, reexecute_final_header
from tests.owner.lost_runs import LostRun, MemoryArchive

HOST_COUNT = 12


@pytest.fixture
def script(tmp_path):
    script = LostRun(tmp_path)
    script.finalize_round()
    return script


def list_ledger_facts(state):
    credit = ((i, item.credited_round_count) for i, item in state.participants.items())
    return {
        *state.orders,
        *state.exclusions,
        *(("credit", index, number) for index, count in credit for number in range(count + 1)),
    }


def list_stated_facts(final_round, advisories, withdrawals, verdicts=()):
    ids = (item.verdict_id for item in verdicts)
    return {*(("round", i) for i in range(final_round + 1)), *advisories, *withdrawals, *ids}


def list_script_facts(script):
    state = script.state
    stated = state.final_round, state.advisories, list_withdrawals(state), list_verdicts(state)
    return list_stated_facts(*stated)


def list_history_facts(history):
    stated = history.advisories, history.withdrawals, history.verdicts
    final_round = history.certificate.finalization.round_number
    return list_stated_facts(final_round, *stated) | list_ledger_facts(history.state)


def apply_random_event(script, random, step):
    """Each event that concerns a host takes another one, so that the ledger accepts it."""
    host = step + 1
    match random.randrange(6):
        case 0:
            script.apply_order(orders.Revoke((host,)))
        case 1:
            number = random.randint(1, script.state.final_round)
            script.apply_order(orders.Withdraw(number, number, f"step {step}", None, None))
        case 2:
            script.apply_order(orders.ExcludeData((ChunkRange(step, step + 1),), 10))
        case 3:
            script.convict_participant(host, round_number=999)
        case 4 if not script.state.advisories:  # The referee then replaces the false auditor.
            script.run_rounds(fakes=[host])
            header = script.get_header(script.state.head_round, host)
            script.settle_rounds()
            reexecute_final_header(script, header)
        case _:
            script.finalize_round()


def save_random_source(script, random):
    """Return a source, and facts that any restore must take from it."""
    finalization, state = build_finalization(script), script.state
    certified = finalization.round_number, finalization.advisories, finalization.withdrawals
    certified_facts, stated_facts = list_stated_facts(*certified), list_script_facts(script)
    all_facts = stated_facts | list_ledger_facts(state)
    forged = script.forge_entries(random.randint(1, state.log_index + 1))
    first_index = random.randint(2, state.log_index)
    save_source, facts = random.choice(
        [
            (script.save_backup, all_facts),
            (lambda: script.save_archive(is_listed=random.random() < 0.5), all_facts),
            (lambda: script.save_archive(first_index), certified_facts),
            (script.save_export, certified_facts),
            (lambda: script.save_export(forged), certified_facts),
            (lambda: script.save_backup(forged, has_key=False), certified_facts),
            (script.save_certificate, certified_facts),
            (script.save_closing, stated_facts),
        ]
    )
    return save_source(), facts


@pytest.mark.parametrize("seed", range(25))
def test_further_sources_lose_no_fact_and_add_no_false_one(tmp_path, seed):
    random, script = Random(seed), LostRun(tmp_path, HOST_COUNT)
    script.finalize_round()
    saved = [(script.save_backup(), list_script_facts(script) | list_ledger_facts(script.state))]
    for step in range(8):
        apply_random_event(script, random, step)
        saved.append(save_random_source(script, random))
    true_facts = list_script_facts(script) | list_ledger_facts(script.state)
    for _ in range(3):
        sources, expected = [], set()
        for source, facts in saved[0], *random.sample(saved[1:], 8):
            sources.insert(random.randint(0, len(sources)), source)
            history = recover_history(script.run, sources)
            found = list_history_facts(history)
            assert expected | facts <= found <= true_facts
            recovered = list(history.ledger.iterate_entries())
            assert recovered == script.encoded_entries[: len(recovered)]
            expected = found


@pytest.mark.parametrize("has_backup_layout", [False, True])
def test_forged_ledger_is_named_and_erases_no_order(script, has_backup_layout):
    script.apply_order(orders.Revoke((1,)))
    backup, order_index = script.save_backup(), script.state.log_index
    script.finalize_round()
    entry_list = script.forge_entries(order_index)
    forged = (
        script.save_backup(entry_list, has_key=False)
        if has_backup_layout
        else script.save_export(entry_list)
    )
    history = recover_history(script.run, [backup, forged])
    assert history.state.orders == script.state.orders
    (problem,) = history.problems
    assert problem.startswith(f"{forged.name}: its ledger is damaged or forged")


@pytest.mark.parametrize("has_key", [False, True])
def test_uncertified_entries_count_only_beside_the_key_of_the_owner(script, has_key):
    script.apply_order(orders.Revoke((1,)))
    history = recover_history(script.run, [script.save_backup(has_key=has_key)])
    assert len(history.state.orders) == has_key == (not script.notes)


def test_archive_that_lacks_early_entries_continues_a_backup(script):
    backup, first_index = script.save_backup(), script.state.log_index - 8
    script.finalize_round()
    export = script.save_export()
    script.apply_order(orders.Revoke((1,)))
    archive = script.save_archive(first_index)
    for sources in [backup, archive], [backup, export, archive]:
        assert recover_history(script.run, sources).state.link == script.state.link


def test_archive_is_read_without_its_listing(script):
    script.apply_order(orders.Withdraw(1, 1, "bad rate", None, None))
    script.finalize_round()
    assert select_round(recover_history(script.run, [script.save_archive(is_listed=False)])) == 2


def test_archive_without_any_object_of_the_run_is_no_source(script, tmp_path):
    with pytest.raises(NotFoundError, match="has no object"):
        download_archive_source(MemoryArchive(True), ExportDirectory(tmp_path, script.run))


def test_final_round_whose_certificate_the_archive_lacks_needs_the_round_option(script):
    script.finalize_round()
    history = recover_history(script.run, [script.save_archive(certified_round=1)])
    with pytest.raises(ConfigurationError, match=r"has 2 final rounds.*--round 1 to give up"):
        select_round(history)


@pytest.mark.parametrize("is_in_ledger", [False, True])
def test_run_that_was_handed_over_needs_the_round_option(script, is_in_ledger):
    if is_in_ledger:
        script.apply_order(orders.HandOver(("https://a.example.org:7500",), False))
    backup = script.save_backup()
    if not is_in_ledger:
        RunDirectory(backup.owner_path.parent).handover_marker_path.touch()
    with pytest.raises(ConfigurationError, match=r"this run's successor.*--round 1 to give"):
        select_round(recover_history(script.run, [backup]))


def test_run_whose_archive_grows_is_not_closed(script):
    opened = OpenedSources([script.save_archive()], [], [])
    opened.hold_run()
    segment = LedgerSegment(script.state.log_index + 1, (b"",))
    key = RecoveryObjects(None, script.run.run_id).format_segment_key(segment.first_index)
    script.archive.objects[key] = encode_checked(segment)
    with pytest.raises(ConfigurationError, match="the run is alive"):
        opened.hold_run()


def test_statement_of_a_retired_run_gives_its_verdicts_and_verified_rounds(script):
    backup = script.save_backup()
    script.finalize_round()
    script.convict_participant(1, round_number=999)
    closing = script.save_closing(ClosingReason.RETIRED, fully_verified_round=1)
    history = recover_history(script.run, [backup, closing])
    assert history.convictions == list(script.state.convictions.values()) != []
    assert (history.verdicts, history.fully_verified_round) == ([*list_verdicts(script.state)], 1)


def test_ledger_describes_a_round_as_its_certificate_would(script):
    script.finalize_round()
    reexecute_final_header(script, script.finalize_round(fakes=[0]))  # It voids all passes.
    history = recover_history(script.run, [script.save_export()])
    expected = build_finalization(script, 2)
    assert expected.unaudited_count
    assert describe_round(history, 2) == ((2, expected.checkpoint), expected.unaudited_count)
    with pytest.raises(ConfigurationError, match="no source has a certificate of round 4"):
        describe_round(history, 4)


def list_probations(script, sources):
    restoration = Restoration(script.owner, sources, recover_history(script.run, sources))
    return {i.invite.participant_index: i.probation for i in restoration._list_participants()}


def test_advisory_that_the_ledger_lacks_gives_a_probation_only_once(script):
    backup = script.save_backup()
    reexecute_final_header(script, script.finalize_round(fakes=[0]))
    assert list_probations(script, [backup, script.save_certificate()])[0] is ProbationStatus.ACTIVE

    script.advance_time(2 * script.state.policy.window_ms)
    script.pass_all_audits()
    assert script.state.audits.is_on_probation(0)
    backup, advisory = script.save_backup(), script.state.advisories[0]
    script.state.advisories.append(replace(advisory, log_index=script.state.log_index + 1))
    assert 0 not in list_probations(script, [backup, script.save_certificate()])


def test_convicted_key_passes_on_its_credit_and_is_not_ranked(script):
    expected = build_inheritance(script.state).keys[1].credit
    script.convict_participant(1, round_number=999)
    assert expected.round_count and build_inheritance(script.state).keys[1].credit == expected
    assert 1 not in [index for _, index, *_ in rank_participants(script.state)]
