"""The moves of stripe copies in the ledger, and in the history checker's model of them."""

from random import Random

import pytest

from roundledger.harness.checker import groups as model
from roundledger.protocol.entries import ActivateRevision, ApplyOrder
from roundledger.protocol.groups import (
    AdvanceMove,
    GroupPlan,
    MoveId,
    PlaceStripes,
    format_aggregator_names,
    list_move_statuses,
)
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import SIGNATURE, LedgerScript
from tests.support.nodes import build_addition, build_removal


@pytest.fixture
def script():
    script = AuditScript(2, 2)
    if not script.state.rules.changes_nodes:
        script.apply(ActivateRevision(2))
    for index in range(3, 6):
        script.apply_order(build_addition(f"aggregator-{index}"))
    assert script.state.manifest.stripe_groups == ((0, 1, 2),)
    return script


def build_plan(*groups):
    return PlaceStripes(GroupPlan(stripe_groups=groups))


def build_advance(script):
    return AdvanceMove(MoveId(log_index=script.state.groups[0].move.log_index, stripe_index=0))


def expect_refusal(script, action, text):
    order = Order(len(script.state.orders) + 1, action)
    script.expect_rejection(ApplyOrder(Signed(order, SIGNATURE)), text)


@pytest.mark.parametrize(
    ("groups", "text"),
    [
        ((), "has 0 stripes"),
        (((0, 1),), "needs 3 different"),
        (((0, 1, 1),), "needs 3 different"),
        (((0, 1, 2, 3),), "needs 3 different"),
        (((0, 1, 6),), "no aggregator-6"),
        (((0, 1, 5),), "no aggregator-5"),
    ],
)
def test_a_plan_keeps_the_size_of_each_group_and_names_present_aggregators(script, groups, text):
    script.apply_order(build_removal("aggregator-5"))
    expect_refusal(script, build_plan(*groups), text)


def test_a_version_1_run_keeps_its_groups():
    expect_refusal(LedgerScript(), build_plan((0, 1, 2)), "version 1")


def test_a_member_is_released_once_the_rounds_of_its_group_are_final(script):
    script.apply_order(build_plan((1, 2, 3)))
    script.run_rounds()
    script.apply(promotion := build_advance(script))
    assert script.state.groups[0].holder_indexes == (3, 1, 2, 0)
    script.expect_rejection(promotion, "has no move")
    script.expect_rejection(build_advance(script), "round 1 is not final")
    expect_refusal(script, build_removal("aggregator-0"), "still holds stripes")
    script.settle_rounds()
    script.apply(build_advance(script))
    assert (script.state.groups[0].move, script.state.groups[0].released_indexes) == (None, (0,))
    script.apply_order(build_removal("aggregator-0"))


def test_a_new_member_that_never_completes_is_replaced_without_releasing_the_old_one(script):
    script.apply_order(build_plan((3, 4, 2)))
    expect_refusal(script, build_removal("aggregator-4"), "still holds stripes")
    script.apply(build_advance(script))
    script.apply_order(build_plan((5, 1, 2)))
    [status] = list_move_statuses(script.state.groups, [])
    assert status.describe_progress() == (
        "aggregator-0 and aggregator-3 -> aggregator-5, copying; aggregator-5 sends no report"
    )
    script.apply(build_advance(script))
    assert not script.state.groups[0].released_indexes
    script.apply(build_advance(script))
    assert script.state.groups[0].released_indexes == (0, 3)


def test_any_sequence_of_plans_ends_in_the_last_one_and_releases_only_after_a_report(script):
    random, state = Random(0), script.state
    terms, names = model.build_initial_groups(((0, 1, 2),)), set(state.nodes.list_names())
    for step in range(400):
        before = state.groups[0]
        if is_report := before.move and (step > 390 or random.random() < 0.6):
            script.apply(build_advance(script))
            terms = model.advance_move(terms, 0, 0, 0)
        elif step <= 390:
            script.apply_order(build_plan(plan := tuple(random.sample(range(6), 3))))
            terms = model.place_stripes(terms, (plan,), names, 0, 0)
        group = state.groups[0]
        is_release = is_report and before.move.learner_index is None
        assert is_release or {*before.source_indexes} <= {*group.source_indexes}
        assert len({*group.member_indexes} - {*before.member_indexes}) <= bool(is_report)
        assert {*group.released_indexes}.isdisjoint(group.holder_indexes)
        holders = set(format_aggregator_names(group.holder_indexes))
        assert (terms[0].members, terms[0].holders) == (tuple(group.member_names), holders)
    assert group.move is None and {*group.member_indexes} == {*plan}
