"""One simulated run whose ledger holds every kind of evidence, shared by the tests of verify/."""

import asyncio
import shutil
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import pytest

from roundledger.harness.behaviors import CorruptOperation, Equivocate
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import AuditPolicy, Coverage
from roundledger.verify.exporting import export_ledger
from roundledger.verify.exporting.export import export_run
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.simulation.cluster import SimulatedCluster
from tests.support.convictions import get_convictions

HOST_COUNT, ROUND_COUNT = 7, 5
SAMPLE_ONLY = AuditPolicy(screen_count=0, coverage=Coverage.NONE, best_effort=False)
# The single fake of LATE_CHEATER, in FAKE_ROUND, is proved only after finality.
CHEATER, EQUIVOCATOR, LATE_CHEATER, FAKE_ROUND = 0, 1, 2, 4
HONEST_HOST, CHALLENGER, FALSE_CHALLENGER = 3, 50, 51
OFFENCES = {
    EQUIVOCATOR: Offence.EQUIVOCATION,
    CHEATER: Offence.FALSE_OPERATION,
    FALSE_CHALLENGER: Offence.FALSE_CHALLENGE,
    LATE_CHEATER: Offence.FALSE_HEADER,
}


@dataclass
class FinishedRun:
    cluster: SimulatedCluster
    # The first was taken before the advisory and the second after it.
    early_export: Path
    export: Path

    @property
    def owner_key(self):
        return self.cluster.run.manifest.owner_key

    def query_cluster(self, query, *arguments):
        """Return the result of `query(session, run, *arguments)`."""
        session = self.cluster.create_session("user")
        return self.cluster.loop.run_until_complete(query(session, self.cluster.run, *arguments))

    def query_mirror(self, edit_reply, query, *arguments):
        """As `query_cluster`, but each reply becomes `edit_reply(endpoint, request, reply)`."""

        async def run_query(session, run):
            transport = session.transport

            async def call_node(node_name, endpoint, request, *, timeout_ms):
                reply = await transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
                return edit_reply(endpoint, request, reply)

            session.transport = SimpleNamespace(call=call_node)
            return await query(session, run, *arguments)

        return self.query_cluster(run_query)


async def train_with_incidents(cluster):
    behaviors = {
        CHEATER: [CorruptOperation(0, 1, first_round=2)],
        EQUIVOCATOR: [Equivocate()],
        LATE_CHEATER: [CorruptOperation(1, 5, first_round=FAKE_ROUND, last_round=FAKE_ROUND)],
    }
    cluster.start_nodes()
    # A game ends before the re-execution, so that one verdict has only a fraud proof.
    cluster.nodes["referee-0"].engine.pace = lambda job: 1
    challenger = await ManualAuditor(cluster, CHALLENGER).enroll()
    false_challenger = await ManualAuditor(cluster, FALSE_CHALLENGER).enroll()
    # Without another enrolled auditor, the referee would check the result of `challenger`.
    await ManualAuditor(cluster, FALSE_CHALLENGER + 1).enroll()
    false_challenger.program = corrupt_operation(false_challenger.program, 0, 0)
    for index in range(HOST_COUNT):
        cluster.start_participant(index, behaviors=behaviors.get(index, ()))
    # This dispute ends by a re-execution, after the next one has abandoned its base.
    await false_challenger.open_challenge(3, HONEST_HOST)
    challenger.start_responding(await challenger.open_challenge(2, CHEATER))
    await wait_for_offences(cluster, 3)
    start_auditors(cluster)
    await wait_for_completion(cluster)
    await asyncio.sleep(1)  # Every replica learns of the last finalization.
    return challenger


async def prove_late_fake(cluster, challenger):
    await challenger.open_challenge(FAKE_ROUND, LATE_CHEATER)
    assert await wait_for_offences(cluster, len(OFFENCES)) == OFFENCES
    await asyncio.sleep(1)


def train_until_fake_escapes():
    """The sample finds the single fake in one run of five, which is of no use to these tests."""
    for seed in range(10):
        cluster = create_cluster(
            seed,
            recipe=build_decoder_recipe(stripe_count=2),
            start_host_count=HOST_COUNT,
            last_round=ROUND_COUNT,
            audit=SAMPLE_ONLY,
        )
        challenger = cluster.loop.run_until_complete(train_with_incidents(cluster))
        if LATE_CHEATER not in get_convictions(cluster.observer.state):
            return cluster, challenger
        cluster.loop.close()
    raise AssertionError("the sample found the single fake in every run")


@pytest.fixture(scope="package")
def finished_run(tmp_path_factory):
    cluster, challenger = train_until_fake_escapes()
    run = FinishedRun(cluster, tmp_path_factory.mktemp("early"), tmp_path_factory.mktemp("export"))
    run.query_cluster(export_run, run.early_export)
    cluster.loop.run_until_complete(prove_late_fake(cluster, challenger))
    run.query_cluster(export_run, run.export)
    yield run
    cluster.loop.close()


@pytest.fixture
def export_copy(finished_run, tmp_path):
    return shutil.copytree(finished_run.export, tmp_path / "export")


@pytest.fixture
def split_export(finished_run, tmp_path, monkeypatch):
    """An export whose ledger segments are short enough to have snapshots between them."""
    monkeypatch.setattr(export_ledger, "SEGMENT_BYTES", 2000)
    monkeypatch.setattr("roundledger.verify.replaying.snapshots.UPDATE_BYTES_DIVISOR", 32)
    finished_run.query_cluster(export_run, tmp_path / "split")
    return tmp_path / "split"
