"""A parent and its successor exchange verdicts through their leaders."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import Equivocate
from roundledger.protocol import orders
from roundledger.protocol.api import participation, reads, related_runs
from roundledger.protocol.api.common import Read
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Conviction, Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.related_runs import KeyVerdict
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.verify.evidence.ancestry import AncestorSources, fetch_ancestry
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.simulation.cluster import SimulatedCluster
from tests.support.related_runs import build_successor, sign_closing, sign_report


def list_urls(run_name):
    return tuple(f"https://{run_name}-{index}.invalid" for index in range(3))


def route_urls(source, target, run_name):
    for index, url in enumerate(list_urls(run_name)):
        source.related_nodes[url] = target.network, f"replica-{index}"


async def submit_order(cluster, action):
    order = orders.Order(len(cluster.observer.state.orders) + 1, action)
    request = participation.OrderRequest(
        cluster.keyed_run.owner_key.sign(cluster.run.run_id, order)
    )
    await cluster.create_session("owner").call_replica(participation.SUBMIT_ORDER, request)
    await cluster.wait_for_state(lambda state: len(state.orders) == order.sequence_number)


async def fetch_finalization(cluster):
    session = cluster.create_session("reader")
    reply = await session.call_replica(reads.GET_CERTIFICATE, reads.CertificateRead(1))
    return reply.certificate.finalization


async def hand_over(parent):
    """Return the successor, whose nodes are not running yet."""
    parent.start_nodes()
    for index in range(2):
        parent.start_participant(index)
    await wait_for_completion(parent)
    await submit_order(parent, orders.HandOver(list_urls("successor"), system_roots=False))
    finalization = await fetch_finalization(parent)
    keyed_run = build_successor(parent.keyed_run, finalization, list_urls("parent"))
    return SimulatedCluster(parent.loop, keyed_run)


def create_parent():
    return create_cluster(policy_type=PolicyV2, last_round=1, start_host_count=2)


def export_successor(export_path):
    """Return the owner's key. The parent has a withdrawal, is retired and has stopped."""
    parent = create_parent()

    async def run_scenario():
        successor = await hand_over(parent)
        route_urls(successor, parent, "parent")
        route_urls(parent, successor, "successor")
        parent.kill_process("replica-0")
        successor.start_nodes()
        successor.start_participant(0)
        successor.start_participant(1, behaviors=[Equivocate()])
        await parent.wait_for_state(lambda state: 1 in state.convictions)
        await wait_for_completion(successor)
        successor.kill_process(next(n for n in successor.nodes if successor.nodes[n].log.is_leader))
        withdrawal = orders.Withdraw(1, None, "wrong data", None, None)
        await submit_order(parent, withdrawal)
        await submit_order(parent, orders.Retire())
        await successor.wait_for_state(lambda state: state.related.ancestors[0].is_closed)
        for name in list(parent.nodes):
            parent.kill_process(name)

        (status,) = (await fetch_finalization(successor)).ancestors
        ancestry = await fetch_ancestry(successor.run.manifest, AncestorSources(), logged=[status])
        assert status.withdrawals == (withdrawal,)
        assert ancestry.has_advisory and not ancestry.unchecked
        await export_run(successor.create_session("reader"), successor.run, export_path)

    parent.loop.run(run_scenario())
    return parent.run.manifest.owner_key


def test_verdicts_and_withdrawals_cross_despite_failed_leaders(tmp_path):
    report = replay_export(tmp_path, export_successor(tmp_path))
    assert report.ancestry.has_advisory and not report.ancestry.unchecked


@pytest.mark.parametrize("is_submitted", [False, True])
def test_closing_statement_stands_in_for_the_parent(is_submitted):
    parent = create_parent()

    async def run_scenario():
        successor = await hand_over(parent)
        closing = sign_closing(parent.keyed_run, await fetch_finalization(parent))
        request, session = related_runs.ClosingRequest(closing), successor.create_session("owner")
        with pytest.raises(InvalidRequestError, match="not retired"):
            await parent.create_session("owner").call_replica(related_runs.SUBMIT_CLOSING, request)
        successor.parent_closing = None if is_submitted else closing
        successor.start_nodes()
        for _ in range(2 * is_submitted):
            await session.call_replica(related_runs.SUBMIT_CLOSING, request)
        state = await successor.wait_for_state(lambda state: state.related.closings)
        await asyncio.sleep(5)
        assert state.related.ancestors[0].is_closed
        assert (await session.call_replica(related_runs.GET_CLOSINGS, Read())).closings == (
            closing,
        )

    parent.loop.run(run_scenario())


def test_a_report_from_before_a_pardon_convicts_nobody():
    parent = create_parent()

    async def run_scenario():
        successor = await hand_over(parent)
        successor.start_nodes()
        successor.start_participant(0)
        state = await successor.wait_for_state(lambda state: 0 in state.participants)
        conviction = Conviction(0, 5, Offence.FALSE_HEADER, Slot(1, bytes(32), 0), None)
        invite_key = state.participants[0].audits.invite_key
        verdict = KeyVerdict(conviction=conviction, invite_key=invite_key, run_id=parent.run.run_id)
        old_request = related_runs.ReportRequest(sign_report(parent.keyed_run, verdicts=(verdict,)))
        session = successor.create_session("reader")
        session.retry_timeout_ms = 2_000
        with pytest.raises(UnavailableError, match="parent"):
            await session.call_replica(related_runs.SUBMIT_VERDICTS, old_request)
        pardoned = (replace(verdict, is_pardoned=True),)
        closing = sign_closing(
            parent.keyed_run, await fetch_finalization(parent), verdicts=pardoned
        )
        await session.call_replica(
            related_runs.SUBMIT_CLOSING, related_runs.ClosingRequest(closing)
        )
        await session.call_replica(related_runs.SUBMIT_VERDICTS, old_request)
        state = await successor.wait_for_state(lambda state: state.related.closings)
        await asyncio.sleep(5)
        assert not state.convictions

    parent.loop.run(run_scenario())
