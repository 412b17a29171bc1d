"""Records a load test's history on the simulated cluster, so that it is the same on each run."""

import asyncio
from unittest.mock import patch

from roundledger.client.calls.reader import Reader
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.loadtest import history
from roundledger.harness.loadtest.plan import PLAN_FILE, LoadPlan
from roundledger.harness.loadtest.recording import CallLog, RecordingTransport, find_highest_index
from roundledger.harness.loadtest.runner import EXPORT_DIRECTORY
from roundledger.harness.loadtest.scenario import ParticipantGroup, Scenario
from roundledger.ledger.disputes import is_confirmation
from roundledger.owner.setup.settings import RoundSettings, RunSettings
from roundledger.protocol.api import browsing
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.entries import ConfirmChallenge, OpenDispute
from roundledger.protocol.manifest import AuditPolicy, Policy
from roundledger.server.replica.leader.driver import Leader
from roundledger.verify.exporting.export import export_run
from tests.simulation.cluster import SimulatedCluster, format_participant_name
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run

CHEATER_INDEX, AUDITOR_INDEX = 4, 5
READ_INTERVAL_SECONDS = 0.4
ROUNDS = RoundSettings(
    round_seconds=0.5,
    last_round=7,
    start_host_count=5,
    min_contributions=4,
    history_bound=5,
    backlog_bound=3,
)
SCENARIO = Scenario(
    RunSettings(rounds=ROUNDS),
    (
        ParticipantGroup("hosts", count=4, clone_count=1),
        ParticipantGroup("cheater", behaviors=(CorruptOperation(first_round=3),)),
        ParticipantGroup("auditors", count=2, role="auditor"),
    ),
)
VERSION_2_POLICY = SCENARIO.run.build_policy()
VERSION_1_POLICY = Policy(
    **{name: getattr(VERSION_2_POLICY, name) for name in Policy.__struct_fields__}
    | {"audit": AuditPolicy(sample_ppm=50_000)}
)


class RecordedCluster(SimulatedCluster):
    def __init__(self, directory, policy, scenario=SCENARIO, recipe=None):
        keyed_run = build_test_run(policy, recipe=recipe, replica_count=1)
        super().__init__(SimulatedLoop(), keyed_run)
        self.plan = LoadPlan(scenario, self.run.manifest, {}, False, first_participant_index=0)
        self.groups = {i: group for group, indexes in self.plan.list_groups() for i in indexes}
        self.call_log = CallLog(directory)
        # The participant index of each recorded client, by its name.
        self._client_indexes = {"reader": None}
        self._create_unrecorded_transport = self.network.create_transport
        self.network.create_transport = self._create_transport

    def start_participants(self):
        for index, group in reversed(self.groups.items()):
            roles = {"is_host": group.is_host, "is_auditor": group.is_auditor}
            for clone_number in range(1 + group.clone_count):
                name = f"{format_participant_name(index)}.{clone_number}"
                self._client_indexes[name] = index
                self.start_participant(index, behaviors=group.behaviors, name=name, **roles)

    def build_summary(self):
        return history.Summary(
            format_version=1,
            manifest=self.run.signed_manifest,
            participants=tuple(
                history.ParticipantTruth(
                    index, group.name, group.is_host, group.is_auditor, not group.behaviors, ()
                )
                for index, group in self.groups.items()
            ),
            fake_headers=tuple(event.header for event in self.list_events(FakeCreated)),
            faults=(),
            is_run_complete=True,
            export_directory=EXPORT_DIRECTORY,
            retention_rounds=self.aggregator_settings.retention_rounds,
            archive_sums=bool(self.aggregator_settings.archive_sums),
        )

    def _create_transport(self, name):
        transport = self._create_unrecorded_transport(name)
        if name not in self._client_indexes:
            return transport
        return RecordingTransport(transport, self.call_log, name, self._client_indexes[name])


async def read_every_endpoint(reader, manifest):
    while True:
        status = await reader.fetch_status()
        await reader.list_rounds()
        await reader.fetch_incidents()
        if round_number := status.final_round:
            await reader.fetch_round(round_number)
            await reader.fetch_participant(0)
            call_replica = reader.session.call_replica
            await call_replica(browsing.LIST_ROUND_SLOTS, browsing.RoundSlotsRead(round_number))
            await call_replica(browsing.LIST_HOST_SLOTS, browsing.HostSlotsRead(0))
            await reader.fetch_inclusion_proof(round_number, 0)
            checkpoint = (await reader.fetch_certificate(round_number)).finalization.checkpoint
            downloader = Downloader(reader.session, manifest)
            download = downloader.plan_weights(0, round_number, checkpoint.stripe_weights[0])
            await downloader.complete_download(download)
        await asyncio.sleep(READ_INTERVAL_SECONDS)


async def run_clients(cluster, directory, run_owner):
    """Return the ledger."""
    cluster.start_nodes()
    # The game ends first, so that a second auditor confirms the challenge.
    cluster.nodes["referee-0"].engine.pace = lambda job: ROUNDS.round_seconds
    reader = Reader(cluster.create_session("reader"))
    await reader.fetch_incidents()
    await reader.fetch_status()
    cluster.start_participants()
    async with TaskScope() as scope:
        scope.create_task(read_every_endpoint(reader, cluster.run.manifest))
        if run_owner:
            await run_owner(cluster, reader)
        state = await cluster.wait_for_state(lambda state: state.is_run_complete)
    reader.session.observe_position(state.position)
    await export_run(reader.session, cluster.run, directory / EXPORT_DIRECTORY)
    cluster.call_log.flush()
    entries = cluster.observer.reader.follow_entries(1, find_highest_index(directory))
    return [entry async for entry in entries]


async def propose_like_released_leader(leader, request, propose=Leader.propose):
    """Stored ledgers have `confirm` entries, so the checker must still judge them."""
    command, state = request.command, leader._applier.state
    if isinstance(command, OpenDispute) and is_confirmation(state, command.challenge.body):
        request = ProposeRequest(ConfirmChallenge(command.challenge))
    return await propose(leader, request)


def record_history(directory, policy):
    record_cluster(RecordedCluster(directory, policy), directory)


def record_cluster(cluster, directory, run_owner=None):
    """`run_owner(cluster, reader)` runs beside the participants."""
    with (
        patch("roundledger.harness.loadtest.recording.time") as clock,
        patch.object(Leader, "propose", propose_like_released_leader),
    ):
        clock.monotonic = cluster.loop.get_true_time
        entries = cluster.loop.run(run_clients(cluster, directory, run_owner))
    history.write_records(directory / history.LEDGER_FILE, entries)
    history.write_records(directory / history.SUMMARY_FILE, [cluster.build_summary()])
    history.write_records(directory / PLAN_FILE, [cluster.plan])
