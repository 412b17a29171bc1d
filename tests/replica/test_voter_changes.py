"""Replicas join and leave a simulated cluster, by the steps of `roundledger servers`."""

import asyncio
import dataclasses
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from roundledger.consensus.settings import LogSettings
from roundledger.owner.servers.lost_replicas import declare_lost
from roundledger.owner.servers.replica_changes import ReplicaChanger
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.reads import GET_CERTIFICATE, CertificateRead
from roundledger.protocol.api.related_runs import (
    GET_VERDICTS,
    SUBMIT_VERDICTS,
    ReportRequest,
    VerdictsRead,
)
from roundledger.protocol.api.restores import PRESENT_CERTIFICATE, PresentRequest
from roundledger.protocol.certificates import Cosignature, Cosigned
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import HandOver, Order, Pause, Withdraw
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.node_table import write_node_set
from roundledger.server.replica.leader import related_runs
from roundledger.server.replica.log.endpoints import COPY_ENTRIES
from roundledger.server.replica.log.reader import LogReader
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.verify.evidence.certificates import verify_certificate
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.support.nodes import build_addition, build_removal, build_voter_change
from tests.support.related_runs import build_successor, sign_report
from tests.support.runs import build_test_run, derive_key


class ChangingCluster(SimulatedCluster):
    def __init__(self, loop=None, keyed_run=None):
        keyed_run = keyed_run or build_test_run(PolicyV2(round_ms=1_000, window_ms=0))
        super().__init__(loop or SimulatedLoop(0), keyed_run)
        self.replica_settings = ReplicaSettings(
            snapshot_interval_entries=8,
            log=LogSettings(suspend_timeout_ms=5_000, scrub_interval_ms=100),
        )
        self.follows_nodes = True
        self.session, self.order_count = self.create_session("owner"), 0
        self.changer = ReplicaChanger(
            self.session, self.fetch_nodes, self.issue_action, lambda _: None, timeout_ms=3_000
        )

    async def fetch_nodes(self):
        await self.wait_for_state(lambda state: len(state.orders) == self.order_count)
        return self.observer.state.nodes

    def sign_action(self, action):
        return self.keyed_run.owner_key.sign(self.run.run_id, Order(self.order_count + 1, action))

    async def issue_action(self, action):
        await self.session.call_replica(SUBMIT_ORDER, OrderRequest(self.sign_action(action)))
        self.order_count += 1
        self.voter_names[:] = (await self.fetch_nodes()).voter_names

    async def add_learner(self, name):
        self.add_machine(name)
        await self.issue_action(build_addition(name))
        write_node_set(self.node_disks[name], self.run, await self.fetch_nodes())
        self.start_node(name)

    async def add_voter(self, name):
        await self.add_learner(name)
        await self.changer.promote_replica(name)

    async def finalize_round(self):
        """Return the certificate of a round that opens after this call."""
        round_number = self.observer.state.last_opened_round + 1
        await self.wait_for_state(lambda state: state.final_round >= round_number)
        self.session.observe_position(self.observer.state.position)
        reply = await self.session.call_replica(GET_CERTIFICATE, CertificateRead())
        verify_certificate(reply.certificate, self.run.manifest.owner_key)
        return reply.certificate

    def find_leader(self):
        replicas = (self.nodes[name] for name in self.voter_names if name in self.nodes)
        return next(node for node in replicas if node.log.is_leader)


def simulate(scenario):
    def run_test(monkeypatch):
        # A learner that starts from a snapshot then lacks old entries.
        monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 4)
        cluster = ChangingCluster()

        async def run_cluster():
            cluster.start_nodes()
            cluster.start_participant(0)
            await cluster.finalize_round()
            await scenario(cluster)

        cluster.loop.run(run_cluster())

    return run_test


@simulate
async def test_replica_that_was_down_finds_a_leader_that_it_has_never_known(cluster):
    cluster.kill_process("replica-0")
    # Until replica-0 is suspended, four voters would have no quorum, and no certificates.
    with pytest.raises(UnavailableError, match="replica-0 does not answer"):
        await cluster.add_voter("replica-3")
    await asyncio.sleep(2)
    await cluster.changer.promote_replica("replica-3")
    await cluster.add_voter("replica-4")
    for name in "replica-1", "replica-2":
        await cluster.changer.remove_node(name)
    cluster.start_node("replica-0")
    await wait_until(lambda: cluster.is_ready("replica-0"))
    cluster.kill_process("replica-3")
    certificate = await cluster.finalize_round()
    assert [item.replica_index for item in certificate.cosignatures] == [0, 4]


@simulate
async def test_participant_learns_of_a_new_voter_without_a_failed_request(cluster):
    await cluster.issue_action(Pause())
    await asyncio.sleep(20)  # The failed requests of the start have had their effect by then.
    await cluster.add_voter("replica-3")
    await asyncio.sleep(15)
    assert "replica-3" in cluster.participants[0].resources.replica_names


@simulate
async def test_learner_gets_no_vote_while_it_lacks_old_entries(cluster):
    await cluster.finalize_round()

    def block_copies(source, target, endpoint, message_type, data):
        return b"" if endpoint is COPY_ENTRIES else data

    cluster.network.message_editors.append(block_copies)
    with pytest.raises(UnavailableError, match="replica-3 is still copying old records"):
        await cluster.add_voter("replica-3")
    with pytest.raises(InvalidRequestError, match="cannot change yet"):
        await cluster.issue_action(build_voter_change(0, 1, 2, 3))
    cluster.network.message_editors.clear()
    cluster.changer.timeout_ms = 300_000
    await cluster.changer.promote_replica("replica-3")
    assert len((await cluster.finalize_round()).cosignatures) == 3


@simulate
async def test_voter_stays_while_the_others_are_no_majority(cluster):
    cluster.kill_process("replica-1")
    with pytest.raises(InvalidRequestError, match="replica-1 does not answer"):
        await cluster.issue_action(build_voter_change(0, 1))
    await cluster.changer.remove_node("replica-1")
    with pytest.raises(InvalidRequestError, match="at least 2"):
        await cluster.issue_action(build_voter_change(0))
    await cluster.finalize_round()


@simulate
async def test_change_is_incomplete_until_a_majority_has_stored_its_floor(cluster):
    cluster.node_disks["replica-0"].failure_rate = 1.0
    with pytest.raises(UnavailableError, match="replica-0 must first record"):
        await cluster.changer.remove_node("replica-2")
    with pytest.raises(InvalidRequestError, match="replica-0 must first record"):
        await cluster.issue_action(build_removal("replica-2"))
    cluster.node_disks["replica-0"].failure_rate = 0.0
    await cluster.changer.remove_node("replica-2")
    cluster.kill_process("replica-0")
    cluster.start_node("replica-0")
    await wait_until(lambda: cluster.is_ready("replica-0"))
    assert cluster.nodes["replica-0"].log.floor == 1


@simulate
async def test_added_voter_can_be_declared_lost(cluster):
    await cluster.add_voter("replica-3")
    await cluster.changer.remove_node("replica-0")
    await cluster.add_learner("replica-4")
    for name in (names := [name for name in cluster.nodes if name != "replica-0"]):
        cluster.kill_process(name)
    for name in sorted({*names} - {"replica-3"}):
        cluster.start_node(name)
    await asyncio.sleep(10)
    assert not cluster.is_ready("replica-1")
    assert await declare_lost(cluster.session, cluster.run, cluster.keyed_run.owner_key, [3])
    await cluster.finalize_round()


# The leader then looks at the value before a state check finds it.
@patch("roundledger.server.replica.voter_changes.IDLE_INTERVAL_MS", 100)
@simulate
async def test_wrong_value_in_the_leader_removes_no_voter(cluster):
    cluster.kill_process("participant-0")
    await asyncio.sleep(3)
    leader = cluster.find_leader()
    nodes = leader.state.nodes
    voters = [voter for voter in nodes.voters if voter.index != (leader.log.replica_index + 1) % 3]
    leader.state.nodes = replace(nodes, voters=tuple(voters))
    await asyncio.sleep(0.25)
    leader.state.nodes = nodes
    assert leader.log.count_committed_changes() == 0


@simulate
async def test_certificate_of_later_voters_contradicts_a_restored_ledger(cluster):
    finalization = (await cluster.finalize_round()).finalization
    link = ChainLink(finalization.as_of.log_index + 1_000, finalization.as_of.chain_digest)
    later = replace(
        finalization, as_of=link, orders=(cluster.sign_action(build_voter_change(2, 3, 4)),)
    )
    signatures = (derive_key("replica", i).sign(cluster.run.run_id, later) for i in (3, 4))
    cosigned = Cosigned(later, tuple(map(Cosignature, (3, 4), (i.signature for i in signatures))))
    reply = await cluster.session.call_replica(PRESENT_CERTIFICATE, PresentRequest(cosigned))
    assert reply.is_contradicted


@simulate
async def test_certificate_of_former_voters_is_no_error(cluster):
    certificate = await cluster.finalize_round()
    await cluster.add_voter("replica-3")
    # Whoever has the keys of former voters may have made it up.
    forged = replace(certificate.finalization, as_of=ChainLink(10_000, cluster.run.run_id))
    signatures = (key.sign(cluster.run.run_id, forged) for key in cluster.keyed_run.replica_keys)
    cosigned = Cosigned(forged, tuple(map(Cosignature, (0, 1), (i.signature for i in signatures))))
    reply = await cluster.session.call_replica(PRESENT_CERTIFICATE, PresentRequest(cosigned))
    assert not reply.is_contradicted


@simulate
async def test_descendant_leaves_a_removed_replica_that_repeats_its_last_report(parent):
    finalization = (await parent.finalize_round()).finalization
    await parent.issue_action(Pause())
    urls = {f"https://replica-{index}.invalid": f"replica-{index}" for index in range(3)}
    child = ChangingCluster(parent.loop, build_successor(parent.keyed_run, finalization, urls))
    child.related_nodes = {url: (parent.network, name) for url, name in urls.items()}
    child.start_nodes()
    await child.wait_for_state(lambda state: state.related.ancestors[0].status)
    reply = await parent.session.call_replica(GET_VERDICTS, VerdictsRead(finalization.round_number))
    network = Mock(**{"create_transport.return_value.call": AsyncMock(return_value=reply)})
    child.related_nodes["https://replica-0.invalid"] = network, "replica-0"

    await parent.changer.remove_node("replica-0")
    await parent.issue_action(withdrawal := Withdraw(1, None, "wrong data", None, None))

    await child.wait_for_state(
        lambda state: withdrawal in state.related.ancestors[0].status.withdrawals, timeout_ms=30_000
    )


@simulate
async def test_descendant_refuses_the_certificate_of_a_removed_node(parent):
    finalization = (await parent.finalize_round()).finalization
    await parent.issue_action(Pause())
    urls = {f"https://replica-{index}.invalid": f"replica-{index}" for index in range(3)}
    child = ChangingCluster(parent.loop, build_successor(parent.keyed_run, finalization, urls))
    child.related_nodes = {url: (parent.network, name) for url, name in urls.items()}
    child.start_nodes()
    await child.wait_for_state(lambda state: state.related.ancestors[0].status)

    with patch.object(related_runs, "revoke_node_certificate") as revoke:
        await parent.issue_action(build_addition("aggregator-7"))
        await parent.issue_action(build_removal("aggregator-7"))
        await wait_until(lambda: revoke.called)

    revoke.assert_called_with(parent.run.manifest.owner_key, parent.run.run_id, "aggregator-7")
    # Former keys of the replicas must not be able to cut off the present nodes.
    order = derive_key("replica", 0).sign(parent.run.run_id, Order(9, build_removal("replica-1")))
    report = sign_report(parent.keyed_run, removals=(order,))
    with pytest.raises(InvalidRequestError, match="signature"):
        await child.session.call_replica(SUBMIT_VERDICTS, ReportRequest(report))


@simulate
async def test_descendant_logs_a_withdrawal_after_its_parent_has_replaced_every_replica(parent):
    finalization = (await parent.finalize_round()).finalization
    await parent.issue_action(Pause())
    urls = {f"https://replica-{index}.invalid": f"replica-{index}" for index in range(5)}
    keyed_run = build_successor(parent.keyed_run, finalization, list(urls)[:3])
    child = ChangingCluster(parent.loop, keyed_run)
    child.related_nodes = {url: (parent.network, name) for url, name in urls.items()}
    child.start_nodes()
    for name in "replica-3", "replica-4":
        await parent.add_voter(name)
    await asyncio.sleep(3)
    for name in "replica-0", "replica-1", "replica-2":
        await parent.changer.remove_node(name)
    # The next leader has never asked the parent.
    child.kill_process(f"replica-{child.find_leader().log.replica_index}")
    await parent.issue_action(withdrawal := Withdraw(1, None, "wrong data", None, None))
    await child.wait_for_state(
        lambda state: (
            (status := state.related.ancestors[0].status) and withdrawal in status.withdrawals
        ),
        timeout_ms=30_000,
    )


async def replace_replicas_behind_successor(parent):
    """Return a successor that starts only once every replica that it knows is removed."""
    finalization = (await parent.finalize_round()).finalization
    await parent.issue_action(HandOver(("https://child.invalid",), system_roots=False))
    await parent.wait_for_state(lambda state: state.is_run_complete)
    urls = {f"https://replica-{index}.invalid": f"replica-{index}" for index in range(5)}
    keyed_run = build_successor(parent.keyed_run, finalization, list(urls)[:3])
    child = ChangingCluster(parent.loop, keyed_run)
    child.related_nodes = {url: (parent.network, name) for url, name in urls.items()}
    for name in "replica-3", "replica-4":
        await parent.add_voter(name)
    for name in "replica-0", "replica-1", "replica-2":
        await parent.changer.remove_node(name)
        del child.related_nodes[f"https://{name}.invalid"]
    child.start_nodes()
    return child


@simulate
async def test_successor_learns_the_replicas_that_it_has_missed(parent):
    child = await replace_replicas_behind_successor(parent)
    parent.related_nodes["https://child.invalid"] = child.network, "replica-0"
    await child.wait_for_state(lambda state: state.related.ancestors[0].status, timeout_ms=30_000)
    await parent.issue_action(withdrawal := Withdraw(1, None, "wrong data", None, None))
    await child.wait_for_state(
        lambda state: withdrawal in state.related.ancestors[0].status.withdrawals, timeout_ms=30_000
    )


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="Neither run has a URL of the other")
@simulate
async def test_successor_finds_a_parent_that_cannot_reach_it(parent):
    child = await replace_replicas_behind_successor(parent)
    await child.wait_for_state(lambda state: state.related.ancestors[0].status, timeout_ms=20_000)


@simulate
async def test_waiting_promotion_follows_another_change(cluster):
    await cluster.add_learner("replica-3")
    cluster.kill_process("replica-3")
    changer = dataclasses.replace(cluster.changer, timeout_ms=60_000)
    waiting = asyncio.create_task(changer.promote_replica("replica-3"))
    await cluster.add_voter("replica-4")
    cluster.start_node("replica-3")
    await waiting
    assert len(cluster.voter_names) == 5


def test_single_replica_gets_a_second_one_from_its_snapshot(monkeypatch):
    monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 4)
    policy = PolicyV2(round_ms=1_000, window_ms=0)
    cluster = ChangingCluster(keyed_run=build_test_run(policy, replica_count=1))

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        for _ in range(3):
            await cluster.finalize_round()
        await cluster.add_voter("replica-1")
        await cluster.finalize_round()
        assert cluster.voter_names == ["replica-0", "replica-1"]

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("delay_seconds", [0, 5])
def test_replacement_after_a_power_cut_starts_from_a_stored_snapshot(monkeypatch, delay_seconds):
    monkeypatch.setattr("roundledger.storage.record_log.RECORDS_PER_SEGMENT", 4)
    cluster = ChangingCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=8)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        for _ in range(8):
            await cluster.finalize_round()
        for name in (names := list(cluster.nodes)):
            cluster.kill_process(name)
        cluster.disks["replica-2"].wipe()
        cluster.start_node("replica-2")
        await asyncio.sleep(delay_seconds)
        record_copies, rejoined_flags = LogReader._record_copies, set()

        def observe_copies(reader, entry_count):
            rejoined_flags.add(reader._core.own.is_active)
            record_copies(reader, entry_count)

        monkeypatch.setattr(LogReader, "_record_copies", observe_copies)
        with patch.object(cluster, "restart_on_snapshot", wraps=cluster.restart_on_snapshot) as spy:
            for name in names:
                if name != "replica-2":
                    cluster.start_node(name)
            await cluster.finalize_round()
        spy.assert_called_once_with("replica-2")
        await wait_until(lambda: not cluster.nodes["replica-2"].log.uncopied_entry_count)
        # The quorum has not waited behind the copy of old entries.
        assert cluster.is_ready("replica-2") and rejoined_flags == {True}

    cluster.loop.run(run_scenario())
