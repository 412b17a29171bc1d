"""The waits, causes and problems in a status, on hand-written ledgers."""

import asyncio
from unittest.mock import Mock

from roundledger.protocol.api.health import Problem
from roundledger.protocol.api.reads import NodeHealth
from roundledger.protocol.orders import EndRun, Pause
from roundledger.server.replica.api import waits
from roundledger.server.replica.api.status import StatusService
from roundledger.server.replica.api.waits import describe_referee_outage, iterate_causes
from tests.audits.script import FIRST_AUDITOR
from tests.replica.services import ScriptedReplica, run_simulated

NODES = (
    NodeHealth("aggregator-0", "active"),
    NodeHealth("aggregator-1", "not_ready"),
    NodeHealth("referee-0", "unreachable"),
)
REFEREE_CAUSE = "no referee works (referee-0 is unreachable)"


class StatusReplica(ScriptedReplica):
    def __init__(self, **options):
        super().__init__(**options)
        self.check_epoch, self.problems = Mock(), {}
        self.replica_health = Mock(state="active")
        cluster = Mock(replica_names=["replica-0"])
        cluster.log.get_status.return_value = Mock(
            stall_reason=None, replicas=[self.replica_health]
        )
        cluster.forks.describe_fork.return_value = None
        cluster.context.node_urls = ["replica-0", "referee-0"]
        observations = cluster.context.observations
        observations.list_node_names.return_value = ["referee-0", "referee-1"]
        observations.iterate_problems = lambda name, *_: self.problems.get(name, ())
        self.service = StatusService(cluster, self, self.liveness)

    def set_online(self, indexes, is_known=True):
        presence = self.liveness.presence
        presence.online_indexes, presence.is_known = set(indexes), is_known
        presence.auditing_indexes = {index for index in indexes if index >= FIRST_AUDITOR}

    def list_causes(self, code):
        return list(iterate_causes(code, self.state, self.liveness.presence, NODES))

    def list_problem_codes(self):
        return [problem.code for problem in self.service.build_status().problems]


@run_simulated
async def test_status_follows_a_round_and_times_each_wait_from_its_start():
    replica = StatusReplica()
    status = replica.service.build_status()
    assert (status.waiting_for, status.finality_waiting_for, status.open_round) == (None,) * 3
    replica.open_round()
    replica.accept_hosts()
    replica.apply_order(Pause())
    for end_wait, code, open_round in [
        (replica.seal_round, "deadline", 1),
        (lambda: replica.apply(replica.build_commit()), "aggregation", None),
        (lambda: None, "paused", None),
    ]:
        replica.liveness.view_listeners[0]()
        await asyncio.sleep(2)
        status = replica.service.build_status()
        assert (status.waiting_for.code, status.waiting_for.duration_ms) == (code, 2_000)
        assert (status.open_round, status.last_order_number) == (open_round, 1)
        end_wait()
    assert status.finality_waiting_for.code == "audits"


@run_simulated
async def test_node_has_the_state_of_its_first_disabling_problem():
    replica = StatusReplica()
    for log_state, problem, expected_state in [
        ("active", Problem("slow", "", 0), "active"),
        ("active", Problem("unreachable", "", 0, is_disabling=True), "unreachable"),
        ("suspended", Problem("unreachable", "", 0, is_disabling=True), "suspended"),
    ]:
        replica.replica_health.state, replica.problems["replica-0"] = log_state, [problem]
        states = {node.node_name: node.state for node in replica.service.build_status().nodes}
        assert states == {"replica-0": expected_state, "referee-0": "active"}


@run_simulated
async def test_absent_roles_are_problems_only_while_they_are_needed():
    replica = StatusReplica()
    status = replica.service.build_status()
    assert (status.online_host_count, status.online_auditor_count, status.problems) == (
        (None, None, ())
    )
    replica.set_online([0])
    status = replica.service.build_status()
    assert (status.online_host_count, status.online_auditor_count) == (1, 0)
    assert replica.list_problem_codes() == ["no_auditor"]
    replica.run_rounds()
    replica.apply_order(EndRun())
    replica.settle_rounds()
    assert replica.list_problem_codes() == []
    replica = StatusReplica(auditor_count=0)
    replica.set_online([])
    assert replica.list_problem_codes() == ["no_host"]


def test_only_an_outage_of_all_referees_is_a_cause():
    assert describe_referee_outage(NODES) == REFEREE_CAUSE
    assert describe_referee_outage(NODES[:2]) is None
    assert describe_referee_outage((*NODES, NodeHealth("referee-1", "active"))) is None


def test_causes_name_the_hosts_and_nodes_of_their_wait():
    replica = StatusReplica(host_count=12)
    assert replica.list_causes("thin_round") == []
    replica.open_round()
    replica.accept_hosts([11])
    assert replica.list_causes("thin_round") == [
        "awaited hosts: 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 and 1 more"
    ]
    replica.set_online([10])
    assert replica.list_causes("thin_round") == [
        "offline hosts: 0, 1, 2, 3, 4, 5, 6, 7, 8, 9",
        "awaited hosts: 10",
    ]
    assert replica.list_causes("deadline") == []
    replica.seal_round()
    assert replica.list_causes("recomputation") == []
    assert replica.list_causes("aggregation") == ["aggregator-1 is not_ready"]
    assert replica.list_causes("dispute") == [REFEREE_CAUSE]
    assert list(iterate_causes("dispute", replica.state, replica.liveness.presence, ())) == []


def test_run_with_too_few_hosts_asks_for_invites():
    replica = StatusReplica(host_count=1)
    replica.open_round()
    assert replica.list_causes("min_contributions") == ["awaited hosts: 0"]
    replica.convict_participant(0)
    assert "invite more" in replica.list_causes("min_contributions")[0]


def test_causes_name_the_auditors_of_the_oldest_round(monkeypatch):
    first, second = FIRST_AUDITOR, FIRST_AUDITOR + 1
    assert "no auditor is enrolled" in StatusReplica(auditor_count=0).list_causes("audits")[0]
    replica = StatusReplica(host_count=1)

    def list_causes(online_indexes, awaited, is_known=True):
        monkeypatch.setattr(waits, "list_awaited_auditors", lambda _: awaited)
        replica.set_online(online_indexes, is_known)
        return replica.list_causes("audits")[:-1]

    assert list_causes([first], {first}) == [f"awaited auditors: {first}"]
    assert list_causes([first], {None}) == [f"offline other auditors: {second}"]
    assert list_causes([], {None}, is_known=False) == []
    assert "no auditor is online" in list_causes([], {first})[0]
