"""Status says what is awaited, for how long, and who or what is missing."""

import asyncio

import pytest

from roundledger.protocol.api.browsing import HOST_PAGE_ROUNDS, LIST_HOST_SLOTS, HostSlotsRead
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.health import Health, Problem
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.groups import create_groups
from roundledger.protocol.replies import Position, UnavailableError
from roundledger.server.health.observations import STABLE_UPTIME_MS, NodeObservations
from roundledger.server.replica.api.activity import ActivityIndex
from tests.client.scenarios import create_cluster
from tests.replica.cluster import ReplicaCluster

NAMES = ("aggregator-0", "aggregator-1", "aggregator-2", "referee-0")


def test_status_names_the_offline_auditor_host_and_referee():
    cluster = create_cluster(start_host_count=2, min_contributions=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(7, is_host=False, is_auditor=True, name="auditor")
        await cluster.wait_for_state(lambda state: state.active_auditors)
        cluster.kill_process("auditor")
        cluster.start_participant(0)
        cluster.start_participant(1, name="host")
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        for name in ("host", "referee-0"):
            cluster.kill_process(name)
        await asyncio.sleep(30)
        return await cluster.create_session("client").call_replica(GET_STATUS, Read())

    status = cluster.loop.run(run_scenario())
    assert status.waiting_for.causes == ("offline hosts: 1",)
    assert status.finality_waiting_for.causes == (
        "no auditor is online and auditing (enrolled: 7)",
        "no referee works (referee-0 is unreachable)",
    )
    for item in (status.waiting_for, status.finality_waiting_for, status.nodes[-1]):
        assert 20_000 < item.duration_ms < 31_000
    assert (status.online_host_count, status.online_auditor_count) == (1, 0)
    assert [problem.code for problem in status.problems] == ["no_referee", "no_auditor"]


def test_isolated_replica_gives_no_status_from_below_min_log_index():
    cluster = ReplicaCluster()

    async def run_scenario():
        name, *other_names = cluster.replica_names
        cluster.network.partition([name], other_names)
        await asyncio.sleep(5)
        log_index = (await cluster.fetch_status(name)).position.log_index
        with pytest.raises(UnavailableError):
            await cluster.call_node(name, GET_STATUS, Read(min_log_index=log_index + 1))

    cluster.run_scenario(run_scenario)


class Probes:
    """Every node has answered often enough for each verdict."""

    def __init__(self):
        self.observations, self._manifest = NodeObservations(), ReplicaCluster().run.manifest
        for name in NAMES:
            self.record_replies(name)

    def build_health(self, name=NAMES[0], **fields):
        defaults = {"is_ready": True, "start_id": 1, "benchmark_us": 100}
        return Health(Position(0, 0), bytes(32), name, **(defaults | fields))

    def record_replies(self, name=NAMES[0], latency_ms=1, **fields):
        for _ in range(9):
            self.observations.record_peer_probe(
                name, self.build_health(name, **fields), 0, latency_ms
            )

    def list_problems(self, now_ms=0):
        return [
            (name, problem.code, problem.is_disabling)
            for name in NAMES
            for problem in self.observations.iterate_problems(
                name, create_groups(self._manifest.stripe_groups), now_ms
            )
        ]


@pytest.mark.parametrize(
    ("fields", "code", "is_disabling"),
    [
        ({"is_ready": False}, "not_ready", True),
        ({"is_ready": False, "problems": (Problem("own", "", 0, True),)}, "own", True),
        ({"unreachable_peers": NAMES[1:2]}, "cut_off", False),
        ({"unreachable_peers": NAMES[1:3]}, "cut_off", True),
        ({"latency_ms": 101}, "slow", False),
        ({"benchmark_us": 200}, "slow", False),
    ],
)
def test_problem_is_attributed_to_its_node_while_it_lasts(fields, code, is_disabling):
    probes = Probes()
    probes.record_replies(**fields)
    assert probes.list_problems() == [(NAMES[0], code, is_disabling)]
    probes.record_replies()
    assert probes.list_problems() == []


def test_dead_node_is_no_problem_of_the_nodes_that_need_it():
    probes = Probes()
    probes.record_replies(unreachable_peers=NAMES[1:2])
    probes.observations.record_peer_probe(NAMES[1], "address: refused", 0, 0)
    assert probes.list_problems() == [(NAMES[1], "unreachable", True)]


def test_packet_loss_is_attributed_to_the_node_that_the_failing_pairs_share():
    probes = Probes()
    for name in NAMES[1:]:
        probes.record_replies(name, unreachable_peers=NAMES[:1])
    assert probes.list_problems() == [(NAMES[0], "cut_off", False)]
    for name in NAMES[2:]:
        probes.record_replies(name)
    assert probes.list_problems() == [(NAMES[0], "cut_off", False)]


def test_first_failing_pair_is_attributed_to_the_node_with_retransmissions():
    probes = Probes()
    probes.observations.record_peer_probe(NAMES[0], probes.build_health(), 0, 210)
    probes.record_replies(NAMES[1], unreachable_peers=NAMES[:1])
    assert probes.list_problems() == [(NAMES[0], "cut_off", False)]


def test_crash_loop_lasts_until_a_process_stays_up():
    probes = Probes()
    for start_id in (2, 3, 4):
        assert probes.list_problems() == []
        probes.record_replies(start_id=start_id)
    assert probes.list_problems() == [(NAMES[0], "crash_looping", True)]
    assert probes.list_problems(now_ms=2 * STABLE_UPTIME_MS) == []


@pytest.mark.parametrize("is_other_process", [False, True])
def test_url_counts_as_unreachable_only_while_no_client_arrives(is_other_process):
    probes = Probes()
    for _ in range(2):
        result = probes.build_health(start_id=2) if is_other_process else "refused"
        probes.observations.record_url_probe(NAMES[0], result)
    assert probes.list_problems() == [(NAMES[0], "url_unreachable", True)]
    probes.record_replies(round_request_count=1)
    assert probes.list_problems() == []


def test_restarted_replica_finds_the_last_work_of_a_host_that_left():
    cluster = create_cluster(start_host_count=2, round_ms=500, window_ms=0)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, name="host")
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        cluster.kill_process("host")
        await cluster.wait_for_state(lambda state: state.final_round > 3 + HOST_PAGE_ROUNDS)
        replica, session = cluster.nodes["replica-0"], cluster.create_session("client")
        reply = await session.call_replica(
            LIST_HOST_SLOTS, HostSlotsRead(1, skips_idle_rounds=True)
        )
        assert reply.active_round == reply.slots[-1].round_number <= 3
        index = ActivityIndex(replica.applier, replica._history)
        await index.scan_history(1)
        assert index.get_latest_round(1) == reply.active_round

    cluster.loop.run(run_scenario())
