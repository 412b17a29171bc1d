"""A successor starts from a true final state, with the parent's admitted keys and no others."""

from types import SimpleNamespace

from roundledger.harness.checker.interpreter import interpret_ledger
from roundledger.harness.checker.violations import ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.owner.succession.inheritance import read_ancestor_keys
from tests.simulation.checkers import require_condition, require_equal

PROMISE = "succession"


def _interpret_prefix(monitor, log_index):
    run = monitor.timeline.run
    summary = SimpleNamespace(manifest=run.signed_manifest, participants=(), fake_headers=())
    return interpret_ledger(summary, derive_decisions(run, monitor.log[:log_index]), ViolationLog())


def _list_admitted_indexes(timeline):
    """A key whose probation is pending starts that in the successor."""
    log_index = len(timeline.states) - 1
    banned = set(timeline.list_convicted(log_index)).difference(timeline.list_due_probations())
    return timeline.members.keys() - banned - timeline.states[-1].terms.revocations.keys()


def check_successor(monitor, successor, log_indexes, has_optimizer=True):
    """Return the inherited indexes. The command knew a ledger between the two `log_indexes`."""
    manifest, link = successor.run.manifest, successor.run.manifest.parent
    expected, initial = monitor.oracle.lineage[link.round_number], manifest.initial_checkpoint
    require_equal(link.checkpoint_digest, expected.checkpoint.compute_digest(), PROMISE, "its link")
    require_equal(
        initial.stripe_weights, expected.checkpoint.stripe_weights, PROMISE, "its weights"
    )
    if has_optimizer:
        require_equal(initial, expected.checkpoint, PROMISE, "its optimizer state")

    first, last = timelines = [_interpret_prefix(monitor, index) for index in log_indexes]
    keys, inherited_indexes = read_ancestor_keys(successor)
    admitted = list(map(_list_admitted_indexes, timelines))
    lost_indexes = admitted[0].intersection(admitted[1]) - inherited_indexes
    require_condition(not lost_indexes, PROMISE, "it lacks the keys %s", lost_indexes)
    barred_indexes = inherited_indexes - admitted[0] - admitted[1]
    require_condition(not barred_indexes, PROMISE, "it admits the keys %s", barred_indexes)
    credits = {key.participant_index: key.credit.round_count for key in keys}
    for index in first.members:
        counts = list(map(last.count_credit, [index] * 2, log_indexes))
        is_true = min(counts) <= credits.get(index, -1) <= max(counts)
        require_condition(is_true, PROMISE, "key %d has credit %s", index, credits.get(index))
    return inherited_indexes
