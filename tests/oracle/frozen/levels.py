"""Which slots of a round have the upper work level."""

from fractions import Fraction
from math import ceil, floor

from roundledger.protocol.amendments import UPPER_LEVEL, Amendments
from roundledger.protocol.manifest import MILLION, Coverage
from tests.oracle.frozen.audits.pool import compute_cap_size
from tests.oracle.frozen.state import RejectedCommandError


def _get_step_factor(state):
    factors = [item.change.upper_step_factor for item in state.training_amendments]
    return [1, *filter(None, factors)][-1]


def record_level_report(state, report):
    index = report.participant_index
    if _get_step_factor(state) == 1:
        raise RejectedCommandError("the run has one work level")
    if index not in state.active_hosts | state.active_auditors:
        raise RejectedCommandError(f"participant {index} is not active")
    if report.round_number > state.last_opened_round:
        raise RejectedCommandError(f"round {report.round_number} has not opened")
    if report.round_number < state.last_opened_round - 1:
        raise RejectedCommandError(f"a report of round {report.round_number} is too old")
    if old := state.level_reports.get(index):
        is_drop = report.round_number == old.round_number and old.is_upper and not report.is_upper
        if not (report.round_number > old.round_number or is_drop):
            raise RejectedCommandError(f"participant {index} has a later report")
    state.level_reports[index] = report


def build_upper_level(state, round_number):
    if (factor := _get_step_factor(state)) == 1:
        return None
    reports, pool, policy = state.level_reports, state.audits.pool, state.audits.policy
    hosts = [i for i in sorted(state.active_hosts) if i in reports and reports[i].is_upper]
    newest = state.rounds.get(round_number - 1)
    expected_hosts = newest.host_indexes if newest else state.active_hosts
    upper_slot_count = sum(1 if i in hosts else Fraction(1, factor) for i in expected_hosts)
    rate_ppm = policy.sample_ppm
    if policy.coverage is not Coverage.NONE:
        rate_ppm = max(rate_ppm, MILLION // policy.coverage_rounds)
    rate_ppm += rate_ppm * policy.repeat_ppm // MILLION
    load = floor(1000 * upper_slot_count * Fraction(rate_ppm, MILLION))
    cap = ceil(Fraction(5, 2) * load / max(1, compute_cap_size(pool)))
    capacities = [item.audit_capacity for index, item in reports.items() if index in pool.ready]
    if sum(min(item, cap) for item in capacities if item >= 1000) < load:
        hosts = []
    amendments = Amendments(state.exclusions, (*state.training_amendments, UPPER_LEVEL))
    digest = amendments.compute_digest()
    return {"step_factor": factor, "host_indexes": dict.fromkeys(hosts), "named_digest": digest}


def get_work_factor(round_, host_index):
    level = round_.upper_level
    return level["step_factor"] if level and host_index in level["host_indexes"] else 1


def names_slot_level(state, signed_header):
    slot = signed_header.body.slot
    round_ = state.rounds.get(slot.round_number)
    if round_ is None or round_.upper_level is None:
        return True
    names_upper = signed_header.exclusions_digest == round_.upper_level["named_digest"]
    return names_upper == (get_work_factor(round_, slot.host_index) > 1)


def check_header_level(state, signed_header):
    if not names_slot_level(state, signed_header):
        raise RejectedCommandError("the header names another level than its slot has")
