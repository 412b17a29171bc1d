"""Bugs that the simulator must catch. Each wraps one production function while it is planted."""

import asyncio
import copy
import dataclasses
import time
from collections.abc import Callable
from contextlib import ExitStack, contextmanager
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.consensus.membership import NO_QUORUM
from roundledger.ledger.admission import Admission
from roundledger.ledger.audits.state import RoundAudits
from roundledger.ledger.audits.version1 import selection
from roundledger.ledger.table.layout import RowSet
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from tests.simulation.patching import replace_attribute


class PlantedBug(NamedTuple):
    # The promise whose checker must report it.
    promise: str
    # As `replace_attribute` takes it.
    target: str
    # Called with the original function, then with that function's arguments.
    wrapper: Callable
    # The targets of earlier checks that would hide the bug. They return None instead.
    disabled_checks: tuple


PLANTED_BUGS = {}


def register_bug(promise, target, *disabled_checks):
    def add_wrapper(wrapper):
        PLANTED_BUGS[wrapper.__name__] = PlantedBug(promise, target, wrapper, disabled_checks)
        return wrapper

    return add_wrapper


@contextmanager
def plant_bug(name):
    """The bug exists within this context."""
    _, target, wrapper, disabled_checks = PLANTED_BUGS[name]

    def wrap_function(original):
        return lambda *values, **options: wrapper(original, *values, **options)

    with ExitStack() as stack:
        stack.enter_context(replace_attribute(target, wrap_function))
        for check in disabled_checks:
            stack.enter_context(replace_attribute(check, lambda _: lambda *_: None))
        yield


def _replace_policy(state, **fields):
    return replace(state, manifest=replace(state.manifest, policy=replace(state.policy, **fields)))


@register_bug("P1", "storage.segment:SegmentFile.sync")
def acknowledge_entries_before_fsync(sync, segment):
    if not segment.name.endswith(".segment"):
        sync(segment)


@register_bug("P1", "storage.segment:SegmentFile.sync")
def acknowledge_uploads_before_fsync(sync, segment):
    if not segment.name.endswith(".uploads"):
        sync(segment)


@register_bug("P1", "consensus.leadership:Leadership.handle_reply")
def commit_entries_held_in_memory(handle_reply, leadership, reply):
    handle_reply(leadership, replace(reply, durable_index=reply.matched_index))


@register_bug("P1", "consensus.membership:Membership.compute_quorum_value")
def vote_before_rejoin(_, membership, reports):
    values = sorted((value for _, value in reports), reverse=True)
    return values[membership.majority - 1] if len(values) >= membership.majority else NO_QUORUM


@register_bug("P1", "server.aggregator.peers:compute_majority")
def acknowledge_uploads_on_a_minority(_, member_count):
    return 1


@register_bug("P1", "server.aggregator.store.history_store:FinalRoundStore.delete_other_copies")
def delete_updates_of_final_rounds(delete_other_copies, store, index):
    return delete_other_copies(store, replace(index, location=None))


@register_bug("P2", "ledger.admission:judge_header")
def refuse_retries_after_the_seal(judge_header, state, header):
    admission = judge_header(state, header)
    is_sealed = admission is Admission.ACCEPTED and state.rounds[header.slot.round_number].is_sealed
    return Admission.ROUND_CLOSED if is_sealed else admission


@register_bug("P2", "ledger.admission:judge_header")
def accept_host_and_substitute(judge_header, state, header):
    admission = judge_header(state, header)
    return Admission.ADMISSIBLE if admission is Admission.SLOT_FILLED else admission


@register_bug("P3", "training.aggregation:StripeSum.subtract_payloads")
def sum_updates_that_missed_the_seal(*_):
    pass


@register_bug("P4", "ledger.rounds:open_round")
def reuse_updates_of_the_abandoned_base(open_round, state, round_number):
    if round_ := state.rounds.get(round_number):
        round_.base.digest = state.build_checkpoint(state.head_commit).compute_weights_digest()
    open_round(state, round_number)


@register_bug("P4", "ledger.conditions:find_seal_blocker")
def seal_before_recomputation_ends(find_seal_blocker, state, round_, time_ms):
    filled_round = replace(round_, host_indexes=set(round_.contributions))
    return find_seal_blocker(state, filled_round, time_ms)


@register_bug("P5", "server.replica.state.summaries:shows_contributions")
def show_abandoned_contributions(_, round_):
    return True


@register_bug("P5", "server.replica.state.applier:Applier.check_epoch")
def ignore_the_pinned_epoch(*_):
    pass


@register_bug("P5", "server.replica.state.applier:Applier.prepare_read")
async def answer_before_catching_up(prepare_read, applier, read):
    if read.min_log_index or read.epoch is not None:
        await prepare_read(applier, read)


@register_bug("P4", "ledger.bases:find_first_influenced_round")
def keep_updates_on_tainted_bases(*_):
    return None


@register_bug("progress", "planning.substitutes:SubstitutePlanner._estimate_times_ms")
def wait_long_for_silent_substitutes(estimate_times_ms, *arguments):
    durations_ms, timeouts_ms = estimate_times_ms(*arguments)
    return durations_ms, 1_000 * timeouts_ms


@register_bug("P3", "server.replica.leader.entry_checks:EntryChecker.verify_entries")
def log_unchecked_entries(*_):
    pass


@register_bug("P6", "ledger.conditions:find_finality_blocker")
def finalize_with_an_open_challenge(find_finality_blocker, state, *arguments):
    return find_finality_blocker(replace(state, disputes=[]), *arguments)


@register_bug("P6", "ledger.audits.hooks:find_audit_blocker")
def finalize_with_pending_audits(find_audit_blocker, state, round_, **options):
    count_members = RoundAudits.count_members

    def count_other_members(audits, row_set):
        return 0 if row_set is RowSet.REQUIRED else count_members(audits, row_set)

    with patch.object(RoundAudits, "count_members", count_other_members):
        return find_audit_blocker(state, round_, **options)


@register_bug("P6", "ledger.audits.coverage:list_coverable")
def finalize_substituted_slots_without_coverage(list_coverable, round_):
    items = round_.table.contributions.take(rows := list_coverable(round_))
    return rows[items["host"] == items["executor"]]


@register_bug("P6", "ledger.rounds:accept_headers")
def keep_the_window_of_recomputed_work(accept_headers, state, headers):
    round_ = copy.copy(state.open_round)
    accept_headers(state, headers)
    if round_:
        state.open_round.window_start_ms = round_.window_start_ms


@register_bug("P6", "ledger.rounds:seal_round")
def reveal_the_beacon_before_the_seal(seal_round, state, open_index):
    """The seal draws its sample with the value that is already public."""
    seal_round(state, open_index)
    selection._draw_sample(state, state.current_round)
    state.current_round.audits.draw_index += 1


@register_bug("P6", "ledger.conditions:find_open_blocker")
def exceed_the_history_bound(find_open_blocker, state):
    return find_open_blocker(_replace_policy(state, history_bound=state.policy.history_bound + 1))


@register_bug("P6", "ledger.conditions:find_open_blocker")
def exceed_the_backlog_bound(find_open_blocker, state):
    return find_open_blocker(_replace_policy(state, backlog_bound=state.policy.backlog_bound + 1))


@register_bug("P6", "server.replica.leader.clock:LedgerClock.advance")
def advance_ledger_time_by_the_wall_clock(_, clock, now_ms):
    wall_ms = int(1000 * time.time())
    clock.time_ms += max(0, wall_ms - getattr(clock, "wall_ms", wall_ms))
    clock.wall_ms = wall_ms


@register_bug("P7", "server.referee.judge:Judge._propose_verdict")
def convict_an_executor_who_is_silent(propose_verdict, referee, verdict):
    disputes = referee._follower.state.list_disputes(verdict.header.body)
    if disputes and not verdict.fraud_proofs:
        verdict = replace(verdict, reexecution=disputes[0].challenge.body.result)
    return propose_verdict(referee, verdict)


@register_bug("progress", "server.aggregator.ingest.equivocation:EquivocationDetector.offer_header")
def forget_late_headers(*_):
    return True


@register_bug("repair", "server.aggregator.repair.final_rounds:FinalRoundRepairer._complete_round")
def skip_the_repair_of_final_rounds(complete_round, keeper, round_number, *arguments):
    is_local = round_number in keeper._store.rounds.list_rounds()
    if is_local:
        return complete_round(keeper, round_number, *arguments)
    return asyncio.sleep(0, FinalIndex(None, Location.ARCHIVED))


@register_bug("P1", "server.aggregator.repair.pruner:Pruner.__init__")
def delete_updates_too_early(initialize, pruner, store, states, retention_rounds):
    initialize(pruner, store, states, retention_rounds - 1)


@register_bug("P1", "server.aggregator.member:GroupMember._measure_move")
def release_a_copy_before_it_is_replaced(measure_move, member):
    progress = measure_move(member)
    is_final = progress and member.peers.own_move.required_round <= (
        member.store.ledger.state.final_round
    )
    return replace(progress, missing_round_count=0, missing_part="") if is_final else progress


@register_bug(
    "voters",
    "consensus.leadership:Leadership.change_voters",
    "protocol.api.servers:ReplicaReports._explain_unready_voters",
)
def promote_a_learner_before_it_has_the_ledger(change_voters, leadership, own):
    for progress in leadership.progress.values():
        progress.admission_index = 0
    change_voters(leadership, own)


@register_bug("P1", "consensus.leadership:Leadership._compute_quorum_value")
def count_a_learner_in_the_quorum(compute_quorum_value, leadership, own, own_value, values):
    quorum_value = compute_quorum_value(leadership, own, own_value, values)
    membership = leadership._log.membership
    if leadership.progress.keys() <= membership.latest.keys():
        return quorum_value
    return sorted([own_value, *values])[-membership.majority]


@register_bug("succession", "owner.succession.inheritance:select_participants")
def inherit_banned_keys(select_participants, owner, enrolled, orders):
    pardoned = ((enrollment, replace(reply, conviction=None)) for enrollment, reply in enrolled)
    return select_participants(owner, pardoned, orders)


@register_bug("succession", "owner.recovery.start:load_start")
def restore_without_the_optimizer_state(load_start, *arguments, **options):
    start = load_start(*arguments, **options)
    return dataclasses.replace(start, optimizer_rows=0 * start.optimizer_rows)
