"""Whose submitted reports a run verifies and logs."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.ledger.related_runs.authority import MAX_REPORT_ORDER_COUNT
from roundledger.protocol import orders
from roundledger.protocol.api import related_runs
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Advisory
from roundledger.protocol.manifest import MAX_NODES_PER_ROLE, sign_manifest
from roundledger.protocol.nodes import NodeId, RemoveNode
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.replica.api import verdict_notices
from tests.client.scenarios import wait_for_completion
from tests.replica.test_related_runs import (
    create_parent,
    fetch_finalization,
    hand_over,
    list_urls,
    route_urls,
    submit_order,
)
from tests.simulation.cluster import SimulatedCluster
from tests.support.related_runs import build_successor, build_verdict, sign_closing, sign_report
from tests.support.runs import derive_key

SLOT = Slot(1, bytes(32), 0)


async def submit_report(cluster, report):
    request = related_runs.ReportRequest(report)
    await cluster.create_session("reader").call_replica(related_runs.SUBMIT_VERDICTS, request)


async def submit_closing(cluster, closing):
    request = related_runs.ClosingRequest(closing)
    await cluster.create_session("owner").call_replica(related_runs.SUBMIT_CLOSING, request)


def build_accusation(keyed_run, cluster, **fields):
    """Return a report of `keyed_run` that convicts participant 0 of `cluster`."""
    invite_key = cluster.observer.state.participants[0].audits.invite_key
    verdict = build_verdict(keyed_run, SLOT, log_index=10**6, invite_key=invite_key)
    return sign_report(keyed_run, verdicts=(verdict,), **fields)


async def start_successor(parent, closing_reason=None):
    successor = await hand_over(parent)
    if closing_reason:
        finalization = await fetch_finalization(parent)
        successor.parent_closing = sign_closing(
            parent.keyed_run, finalization, reason=closing_reason
        )
    else:
        route_urls(successor, parent, "parent")
    successor.start_nodes()
    for index in range(2):
        successor.start_participant(index)
    await wait_for_completion(successor)
    await successor.wait_for_state(lambda state: state.related.ancestors[0].status)
    return successor


@pytest.mark.parametrize("is_direct_child", [False, True])
def test_submitted_report_of_an_alleged_descendant_convicts_nobody(is_direct_child):
    parent = create_parent()

    async def run_scenario():
        successor = await start_successor(parent)
        finalization = await fetch_finalization(parent)
        drill = build_successor(parent.keyed_run, finalization, name="drill")
        target = parent if is_direct_child else successor
        report = build_accusation(drill, target, earlier_run_ids=(target.run.run_id,))
        with pytest.raises(InvalidRequestError, match="no known ancestor"):
            await submit_report(target, report)
        assert not target.observer.state.convictions

    parent.loop.run(run_scenario())


@pytest.mark.parametrize("has_closing", [False, True])
def test_keys_of_a_retired_parent_add_no_verdict_advisory_or_withdrawal(has_closing):
    parent = create_parent()

    async def run_scenario():
        successor = await start_successor(parent, ClosingReason.RETIRED if has_closing else None)
        await submit_order(parent, orders.Retire())
        state = await successor.wait_for_state(lambda state: state.related.ancestors[0].is_closed)
        ancestors, keyed_run = list(state.related.ancestors), parent.keyed_run
        for report in (
            build_accusation(keyed_run, successor),
            sign_report(keyed_run, advisories=(Advisory(1, SLOT, 0),)),
            sign_report(keyed_run, withdrawals=(orders.Withdraw(1, None, "no", None, None),)),
        ):
            with pytest.raises(InvalidRequestError, match="is closed"):
                await submit_report(successor, report)
        await submit_report(successor, sign_report(keyed_run))
        assert not state.convictions and state.related.ancestors == ancestors

    parent.loop.run(run_scenario())


@pytest.mark.parametrize("reason", ClosingReason)
def test_closed_grandparent_has_authority_only_after_a_restore(reason):
    grandparent = create_parent()

    async def run_scenario():
        parent = await start_successor(grandparent, reason)
        await submit_order(parent, orders.HandOver(list_urls("child"), system_roots=False))
        finalization = await fetch_finalization(parent)
        keyed_run = build_successor(parent.keyed_run, finalization, list_urls("successor"))
        child = SimulatedCluster(parent.loop, keyed_run)
        route_urls(child, parent, "successor")
        child.start_nodes()
        child.start_participant(0)
        await child.wait_for_state(
            lambda state: state.participants and state.related.closings, timeout_ms=10_000
        )
        report = build_accusation(grandparent.keyed_run, child)
        if reason is ClosingReason.RETIRED:
            with pytest.raises(InvalidRequestError, match="is closed"):
                await submit_report(child, report)
        else:
            await submit_report(child, report)
            await child.wait_for_state(lambda state: 0 in state.convictions)

    grandparent.loop.run(run_scenario())


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The report equals one that a volunteer has kept from the lost end of the ledger",
)
def test_keys_of_a_restored_parent_invent_no_verdict():
    parent = create_parent()

    async def run_scenario():
        successor = await start_successor(parent, ClosingReason.RESTORED)
        try:
            await submit_report(successor, build_accusation(parent.keyed_run, successor))
        except InvalidRequestError:
            return True
        return False

    assert parent.loop.run(run_scenario()), "the successor has logged an invented verdict"


def test_no_signature_of_an_unrelated_or_oversized_submission_is_verified():
    parent = create_parent()

    async def run_scenario():
        successor = await start_successor(parent)
        finalization = await fetch_finalization(parent)
        stranger = build_successor(parent.keyed_run, finalization, owner_key=derive_key("stranger"))
        removal = orders.Order(1, RemoveNode(NodeId(index=9, role=NodeRole.REPLICA)))
        removals = (parent.keyed_run.owner_key.sign(parent.run.run_id, removal),)
        removals *= MAX_REPORT_ORDER_COUNT + 1
        with patch.object(verdict_notices, "verify_command_signatures") as verify_signatures:
            with pytest.raises(InvalidRequestError, match="no known ancestor"):
                await submit_report(successor, sign_report(stranger))
            with pytest.raises(InvalidRequestError, match="no known ancestor"):
                await submit_closing(successor, sign_closing(stranger, finalization))
            with pytest.raises(InvalidRequestError, match="orders"):
                await submit_report(successor, sign_report(parent.keyed_run, removals=removals))
        assert not verify_signatures.called

    parent.loop.run(run_scenario())


def test_manifest_has_a_bounded_number_of_aggregators():
    keyed_run = create_parent().keyed_run
    manifest = keyed_run.run.manifest
    groups = ((0, MAX_NODES_PER_ROLE),) * len(manifest.stripe_groups)
    with pytest.raises(VerificationError, match="aggregator index"):
        sign_manifest(replace(manifest, stripe_groups=groups), keyed_run.owner_key)
