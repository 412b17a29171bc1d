"""The production ledger follows the specification, and the comparison sees each deviation."""

import inspect
import pkgutil
import textwrap

import pytest

from tests.specification.comparison import Comparison

# By the specification's name: the function of `roundledger`, its text and the replacement.
DEVIATIONS = {
    "final_round_never_taints": (
        "ledger.conditions:find_finality_blocker",
        "item.finding is None",
        "False",
    ),
    "taint_keeps_epoch": (
        "ledger.rollback:roll_back",
        "state.epoch += 1",
        "state.epoch += first_round != first_tainted_round",
    ),
    "single_open_round": (
        "ledger.rollback:roll_back",
        "if is_full or round_",
        "if round_.is_sealed or is_full or round_",
    ),
    "roster_starts_at_seal": (
        "ledger.rounds:open_round",
        "round_.substitutions.clear()",
        "round_.has_roster or round_.host_indexes.clear()",
    ),
    "retain_from_final_only": (
        "ledger.bases:list_retained_commits",
        "round_.round_number > round_number",
        "round_.round_number == round_number",
    ),
    "referee_never_repeats": (
        "ledger.audits.eligibility:list_referee_rows",
        "rows[is_selected]",
        "rows[is_selected & (table.contributions['pass_count'][rows] == 0)]",
    ),
    "refill_keeps_window": (
        "ledger.rounds:accept_headers",
        "round_.window_start_ms = None",
        "pass",
    ),
    "taint_by_digest": (
        "ledger.rounds:open_round",
        "advance_phase(",
        "base.is_tainted = round_.base.is_tainted and round_.base_digest == base.digest\n"
        "    advance_phase(",
    ),
    "abandon_equal_base": ("ledger.rounds:open_round", "round_.base_digest != base.digest", "True"),
    "check_executed_slots_only": (
        "ledger.rollback:_strike_contribution",
        "state.rules.checks_struck_work",
        "contribution.header.executor_index in state.convictions or contribution.finding",
    ),
    "fill_twice": (
        "ledger.admission:judge_header",
        "filled := round_.find_contribution(slot.host_index)",
        "filled := None",
    ),
    "keep_substituted_slots": (
        "ledger.rollback:_strike_convicted",
        "round_.list_hosts_involving(convictions)",
        "[index for index in round_.get_filled_hosts() if index in convictions]",
    ),
    "keep_seals": (
        "ledger.rollback:roll_back",
        "for round_ in rounds:",
        "for round_ in [r for r in rounds if r.base.is_tainted or r.phase is not Phase.SEALED]:",
    ),
    "ignore_bounds": ("ledger.conditions:find_open_blocker", ">= policy.", ">= 9 + policy."),
    "ignore_repeats": (
        "ledger.conditions:find_finality_blocker",
        "if blocker := audit_hooks",
        "if blocker := not all(c.is_reexecuted for c in round_.contributions.values())"
        " and audit_hooks",
    ),
    "keep_convicted_passes": (
        "ledger.audits.hooks:record_convictions",
        "list_audited_rows()",
        "list_audited_rows()[:0]",
    ),
    "equivocation_ignores_base": (
        "ledger.disputes:check_equivocation",
        "not proof.is_conflicting",
        "proof.first == proof.second",
    ),
    "varying_slot_never_taints": ("ledger.rollback:remove_varying_slot", ", varying)", ", ())"),
    "taint_all_later_rounds": (
        "ledger.table.views:Contribution.fills_slot_at",
        "return ",
        "return True or ",
    ),
    "presumption_never_taints": ("ledger.presumptions:presume_fakes", "[], presumed", "[], []"),
    "final_fake_taints": ("ledger.disputes:_needs_advisory", "return (", "return False and ("),
}
# Where the search for a deviation starts, if none of the first ten seeds shows it.
FIRST_SEEDS = {
    "taint_keeps_epoch": 41,
    "taint_by_digest": 922,
    "check_executed_slots_only": 112,
    "taint_all_later_rounds": 29,
    "final_fake_taints": 36,
}


def test_production_ledger_follows_the_specification():
    for seed in (*range(20), *FIRST_SEEDS.values()):
        assert Comparison(seed).run() > 20


def test_presumed_fakes_follow_the_specification():
    comparisons = [Comparison(seed, has_presumptions=True) for seed in range(15)]
    assert all(comparison.run() > 20 for comparison in comparisons)
    assert sum(bool(comparison.expected.presumed) for comparison in comparisons) >= 5


@pytest.mark.parametrize("name", DEVIATIONS)
def test_deviation_planted_in_production_is_caught(monkeypatch, name):
    function_name, text, replacement = DEVIATIONS[name]
    function = pkgutil.resolve_name(f"roundledger.{function_name}")
    source, namespace = textwrap.dedent(inspect.getsource(function)), {}
    assert text in source
    exec(source.replace(text, replacement), function.__globals__, namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)
    with pytest.raises(AssertionError):
        for seed in range(FIRST_SEEDS.get(name, 0), 1000):
            Comparison(seed, has_presumptions=name.startswith("presumption")).run()
