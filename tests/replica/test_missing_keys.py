"""A replica whose node directory lacks a current secret."""

import asyncio
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

from roundledger.server.health.certificate import ServerCertificate
from roundledger.server.problems import ProblemRegistry
from tests.replica.cluster import simulate
from tests.replica.services import run_simulated
from tests.replica.test_failed_mounts import list_problem_codes


@simulate()
async def test_leader_without_the_beacon_chain_says_so_and_yields(cluster):
    name = cluster.get_leader_name()
    with cluster.nodes[name]._context.constants.permit_changes():
        cluster.nodes[name]._beacons.clear()
    async with asyncio.timeout(20):
        await cluster.finalize_rounds(1)
    assert list_problem_codes(cluster, name) == ["key_missing"] and cluster.is_ready(name)


@simulate()
async def test_replica_without_its_signing_key_says_so(cluster):
    with cluster.nodes["replica-0"]._context.constants.permit_changes():
        cluster.nodes["replica-0"]._keys.clear()
    await asyncio.sleep(1)
    assert list_problem_codes(cluster, "replica-0") == ["key_missing"]
    assert list_problem_codes(cluster, "replica-1") == []


@run_simulated
async def test_expiry_is_reported_14_days_ahead_whatever_the_validity():
    certificate, problems = ServerCertificate.__new__(ServerCertificate), ProblemRegistry()
    for remaining_days, expected_count in (13, 1), (15, 0):
        expiry = datetime.now(UTC) + timedelta(days=remaining_days)
        certificate._leaf = SimpleNamespace(
            not_valid_before_utc=expiry - timedelta(days=45), not_valid_after_utc=expiry
        )
        certificate._report_expiry(problems)
        assert len(problems.list_problems()) == expected_count
