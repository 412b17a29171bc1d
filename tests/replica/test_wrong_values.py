"""P8: one wrong value in one node's memory reaches neither the ledger nor another node."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import force_setattr, replace

from roundledger.protocol import entries
from roundledger.protocol.api import nodes, reads
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import CorruptMemoryError, VerificationError
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica import peer_api
from roundledger.server.replica.leader.entry_checks import EntryChecker
from roundledger.server.replica.leader.pending_headers import PendingHeaders
from roundledger.server.replica.leader.planner import Planner
from roundledger.server.replica.leader.reports import GroupReports
from roundledger.server.replica.presence import PresenceTable
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.snapshots import load_snapshot
from tests.replica.cluster import ReplicaCluster, flip_bit, simulate
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions
from tests.support.runs import build_test_run


def flip_header(header):
    body = replace(header.body, trace_commitment=flip_bit(header.body.trace_commitment))
    return replace(header, body=body)


def corrupt_result_once(monkeypatch, owner, name, corrupt_result):
    """`corrupt_result` returns the wrong result, or nothing to wait for a later call."""
    original, wrong_results = getattr(owner, name), []

    def call_with_corruption(*arguments):
        result = original(*arguments)
        if result and not wrong_results and (wrong_result := corrupt_result(result)):
            wrong_results.append(wrong_result)
            return wrong_result
        return result

    monkeypatch.setattr(owner, name, call_with_corruption)
    return wrong_results


@pytest.mark.parametrize(
    ("owner", "name", "corrupt_result"),
    [
        (GroupReports, "find_results", lambda items: (replace(items[0], optimizer=bytes(32)),)),
        (PendingHeaders, "take_admissible", lambda items: (flip_header(items[0]), *items[1:])),
    ],
)
def test_leader_logs_no_wrong_plan_and_the_run_continues(monkeypatch, owner, name, corrupt_result):
    cluster = ReplicaCluster()

    async def scenario():
        commands = cluster.record_commands()
        wrong_results = corrupt_result_once(monkeypatch, owner, name, corrupt_result)
        await cluster.finalize_rounds(2)
        logged = [getattr(item, "results", getattr(item, "headers", ())) for item in commands]
        assert not any(wrong_results[0][0] in items for items in logged)
        assert not get_convictions(cluster.state)

    cluster.run_scenario(scenario)


def test_leader_logs_no_finalization_that_the_reports_do_not_support(monkeypatch):
    cluster = ReplicaCluster()

    async def scenario():
        for aggregator in cluster.aggregators:
            aggregator.holds_bytes = False
        await cluster.commit_round()
        await cluster.pass_audits()
        command = entries.Finalize(cluster.state.oldest_round.seal_index)
        wrong_plans = corrupt_result_once(
            monkeypatch, Planner, "plan_commands", lambda _: [command]
        )
        await wait_until(lambda: wrong_plans)
        await asyncio.sleep(1)
        assert cluster.state.final_round == 0

    cluster.run_scenario(scenario)


@simulate()
async def test_leader_logs_no_time_ahead_of_its_monotonic_clock(cluster):
    cluster.nodes[cluster.get_leader_name()]._leader._planner.clock.time_ms += 2**20
    await cluster.finalize_rounds(1)
    assert cluster.state.time_ms <= 1000 * cluster.loop.time()


@simulate()
async def test_flipped_reported_header_convicts_nobody(cluster):
    header, other_header = cluster.build_header(0), cluster.build_header(1)
    await cluster.upload_headers([header])
    report = cluster.aggregators[0].build_report([flip_header(header), other_header])
    with pytest.raises(UnavailableError, match="not signed by its executor"):
        await cluster.aggregators[0].follower.call_replica(nodes.REPORT_STRIPES, report)
    command = entries.RecordEquivocation(EquivocationProof(header, flip_header(header)))
    with pytest.raises(UnavailableError, match="fails a check"):
        await cluster.aggregators[0].follower.propose(command)
    await asyncio.sleep(0.2)
    assert not get_convictions(cluster.state)
    assert sorted(cluster.state.open_round.contributions) == [0, 1]


@simulate()
async def test_proposal_that_changes_after_its_construction_is_refused(cluster):
    request = nodes.ProposeRequest(entries.RecordScreens(1, ()))
    force_setattr(request, "command", entries.RecordScreens(3, ()))
    with pytest.raises(UnavailableError, match="fails its checksum"):
        await cluster.aggregators[0].follower.call_replica(nodes.PROPOSE, request)


@simulate()
async def test_entry_that_differs_from_its_proposal_is_not_logged(cluster):
    leader = cluster.nodes[cluster.get_leader_name()]._leader
    with pytest.raises(VerificationError, match="differs from the proposed"):
        leader._append_commands(leader._planner, [entries.Seal(1)], encode(entries.Seal(3)))


def test_leader_logs_no_draw_that_fails_its_check():
    draws = Mock(check_draws=Mock(side_effect=VerificationError("wrong draw")))
    command = DrawAudits(*[None] * len(DrawAudits.__struct_fields__))
    with pytest.raises(VerificationError, match="wrong draw"):
        EntryChecker(None, None, draws, 0, 0)._verify_command(command)


@simulate()
async def test_report_of_another_stripe_is_refused(cluster):
    aggregator = cluster.aggregators[0]
    stripe = replace(aggregator.build_report([]).stripes[0], stripe_index=4)
    report = nodes.AggregatorReport(0, (stripe,), True, aggregator.follower.leadership_id)
    with pytest.raises(UnavailableError, match="lacks stripes"):
        await aggregator.follower.call_replica(nodes.REPORT_STRIPES, report)


def corrupt_lineage_count(state):
    state.lineage_reexecuted_count ^= 1 << 10


def corrupt_loss(state):
    """The value leaves the state at the finalization, for the stored record of the round."""
    state.oldest_round.loss_micronats = 1


def corrupt_chain(state):
    state.chain_digest = flip_bit(state.chain_digest)


@pytest.mark.parametrize("corrupt_state", [corrupt_lineage_count, corrupt_loss, corrupt_chain])
def test_diverged_replica_stops_and_rebuilds(corrupt_state):
    cluster = ReplicaCluster()
    cluster.replica_settings = ReplicaSettings(snapshot_interval_entries=15)

    async def scenario():
        await cluster.finalize_rounds(1)
        await cluster.commit_round()
        await cluster.wait_for_state_check()
        name = cluster.list_follower_names()[0]
        cluster.expected_errors = (CorruptMemoryError,)
        corrupt_state(cluster.nodes[name].state)
        await cluster.pass_audits()
        await wait_until(lambda: cluster.exit_errors)
        assert list(cluster.exit_errors) == [name]
        cluster.start_node(name)
        assert cluster.nodes[name].state.log_index > 0
        await wait_until(lambda: cluster.is_ready(name))
        await cluster.wait_for_state_check()
        request = reads.RoundRead(2)
        replies = [
            await cluster.call_node(item, reads.GET_ROUND, request) for item in cluster.nodes
        ]
        assert len({reply.summary for reply in replies}) == 1
        stored_state = load_snapshot(cluster.run, cluster.disks[name]).state
        assert stored_state.log_index and stored_state.lineage_reexecuted_count < 1 << 10

    cluster.run_scenario(scenario)


@simulate(replica_count=2)
async def test_of_two_replicas_that_differ_only_the_wrong_one_stops(cluster):
    name, cluster.expected_errors = cluster.list_follower_names()[0], (CorruptMemoryError,)
    await cluster.finalize_rounds(1)
    corrupt_lineage_count(cluster.nodes[name].state)
    await asyncio.sleep(5)
    assert list(cluster.exit_errors) == [name]


@simulate(last_round=1)
async def test_wrong_state_is_found_while_the_ledger_is_idle(cluster):
    await cluster.finalize_rounds(1)
    await asyncio.sleep(10)
    log_index, follower = cluster.state.log_index, cluster.aggregators[0].follower
    expected_count = cluster.state.lineage_reexecuted_count
    name, cluster.expected_errors = cluster.list_follower_names()[0], (CorruptMemoryError,)
    corrupt_lineage_count(cluster.nodes[name].state)
    corrupt_lineage_count(follower.state)
    await asyncio.sleep(6)
    assert list(cluster.exit_errors) == [name]
    assert follower.state.lineage_reexecuted_count == expected_count
    assert follower.is_current and follower.state.log_index == log_index


@simulate()
async def test_unconfirmed_state_is_given_to_no_other_node(cluster):
    await cluster.wait_for_state_check()
    name, cluster.expected_errors = cluster.list_follower_names()[0], (CorruptMemoryError,)
    corrupt_lineage_count(cluster.nodes[name].state)
    follower = cluster.aggregators[0].follower
    await follower._load_snapshot(name)
    assert follower.state.lineage_reexecuted_count == 0
    await cluster.finalize_rounds(1)
    transport = cluster.network.create_transport(cluster.get_leader_name())
    with pytest.raises(UnavailableError):
        request = peer_api.StoredRoundRequest(1)
        await asyncio.sleep(0.05)
        await transport.call(name, peer_api.GET_STORED_ROUND, request, timeout_ms=6_000)


@simulate()
async def test_diverged_follower_reloads_without_going_back(cluster):
    follower, log_indexes = cluster.aggregators[0].follower, []
    follower.entry_listeners.append(lambda _: log_indexes.append(follower.state.log_index))
    follower.reset_listeners.append(lambda: log_indexes.append(follower.state.log_index))
    corrupt_lineage_count(follower.state)
    await cluster.finalize_rounds(1)
    await wait_until(lambda: follower.state == cluster.state, timeout_ms=5_000)
    assert log_indexes == sorted(log_indexes)


@simulate()
async def test_cached_final_round_that_has_changed_is_loaded_again(cluster):
    await cluster.finalize_rounds(1)
    name, request = cluster.get_leader_name(), reads.RoundRead(1)
    expected = await cluster.call_node(name, reads.GET_ROUND, request)
    cached = await cluster.nodes[name].service.dispatch(reads.GET_ROUND, request)
    force_setattr(cached.headers[0].body, "update_digest", bytes(32))
    assert (await cluster.call_node(name, reads.GET_ROUND, request)).headers == expected.headers


@pytest.mark.parametrize("wrong_number", [1, 2**30])
def test_wrong_round_number_replaces_no_stored_round(wrong_number):
    cluster = ReplicaCluster()

    async def scenario():
        await cluster.finalize_rounds(1)
        await cluster.commit_round()
        name, cluster.expected_errors = cluster.list_follower_names()[0], (CorruptMemoryError,)
        history, round_ = cluster.nodes[name]._history, cluster.nodes[name].state.rounds[2]
        expected = await history.load_details(1)
        commit = replace(round_.commit, round_number=wrong_number)
        with pytest.raises(CorruptMemoryError, match=f"round_number={wrong_number}"):
            history.add_round(replace(expected.final_round, commit=commit), Mock())
        assert await history.load_details(1) == expected

    cluster.run_scenario(scenario)


@simulate()
async def test_leader_with_a_wrong_state_does_not_use_up_the_beacon(cluster):
    name, cluster.expected_errors = cluster.get_leader_name(), (CorruptMemoryError,)
    await cluster.wait_for_state_check()
    commands = cluster.record_commands(cluster.list_follower_names()[0])
    state = cluster.nodes[name].state
    state.manifest, state.revision = build_test_run(PolicyV2()).run.manifest, 2
    await cluster.upload_headers([cluster.build_header(index) for index in range(2)])
    await wait_until(lambda: cluster.exit_errors)
    reveal_count = sum(isinstance(item, entries.RevealBeacon) for item in commands)
    assert list(cluster.exit_errors) == [name] and reveal_count == 0


def test_wrong_bound_of_the_online_participants_is_not_decoded():
    table, sets = PresenceTable(), peer_api.OnlineSets((0, 2), (0, 1))
    table.update_sets(sets, 0)
    table.update_sets(replace(sets, participants=(0, 2**20)), 0)
    assert (table.is_known, table.online_indexes) == (False, {0, 1})
