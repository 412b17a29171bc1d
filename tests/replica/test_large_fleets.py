"""What a leader does differently for a large fleet, with the thresholds lowered."""

import asyncio

from roundledger.protocol.api.participation import ENROLL, POLL_DUTIES, EnrollRequest
from roundledger.server.replica.leader import driver, entry_checks
from tests.replica.cluster import HOSTS, ReplicaCluster


def test_leader_sheds_participants_only_while_two_followers_are_active(monkeypatch):
    monkeypatch.setattr(driver, "MIN_SHEDDING_HOST_COUNT", len(HOSTS))
    cluster = ReplicaCluster()

    async def fetch_busy_name(replica_name):
        await asyncio.sleep(2)
        duties = await cluster.call_node(replica_name, POLL_DUTIES, cluster.build_poll(0))
        return duties.busy_replica_name

    async def run_scenario():
        first_name, second_name = cluster.list_follower_names()
        assert await fetch_busy_name(first_name) == cluster.get_leader_name()
        cluster.kill_process(second_name)
        assert await fetch_busy_name(first_name) is None

    cluster.run_scenario(run_scenario)


def test_other_tasks_run_between_the_signatures_of_a_long_report(monkeypatch):
    monkeypatch.setattr(entry_checks, "SIGNATURES_PER_ITERATION", 1)
    cluster, verify_signature, events = ReplicaCluster(), entry_checks.verify_signature, []

    def record_verification(*arguments):
        events.append("signature")
        asyncio.get_running_loop().call_soon(events.append, "callback")
        return verify_signature(*arguments)

    async def run_scenario():
        monkeypatch.setattr(entry_checks, "verify_signature", record_verification)
        await cluster.upload_headers(list(map(cluster.build_header, HOSTS)))
        assert events == ["signature", "callback"] * len(HOSTS)

    cluster.run_scenario(run_scenario)


def test_crowd_enrolls_in_a_few_round_trips_to_a_distant_leader():
    cluster, indexes = ReplicaCluster(), range(200, 500)

    async def run_scenario():
        name = cluster.list_follower_names()[0]
        requests = [EnrollRequest(cluster.keyed_run.build_enrollment(i)) for i in indexes]
        cluster.network.delay_ms, start_seconds = (20, 20), cluster.loop.time()
        replies = await asyncio.gather(*(cluster.call_node(name, ENROLL, r) for r in requests))
        assert [reply.participant_index for reply in replies] == list(indexes)
        assert cluster.loop.time() - start_seconds < 0.5

    cluster.run_scenario(run_scenario)
