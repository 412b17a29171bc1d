"""Runs a scenario from start to report."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from random import Random

import uvloop
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.events import WeightsLoaded
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.checker import check_history
from roundledger.harness.fleet import Fleet, choose_process_count
from roundledger.harness.fleet_messages import FleetEvent, FleetSettings
from roundledger.harness.lean.participant import check_program
from roundledger.harness.loadtest import history, participant_process
from roundledger.harness.loadtest.director import Director, check_targets
from roundledger.harness.loadtest.history import FaultRecord, ParticipantTruth, write_records
from roundledger.harness.loadtest.inspection import find_unrepaired_copies, list_recovered_targets
from roundledger.harness.loadtest.machine_changes import MachineChanges
from roundledger.harness.loadtest.node_faults import NodeFaults
from roundledger.harness.loadtest.owner_orders import OwnerOrders
from roundledger.harness.loadtest.plan import PLAN_FILE, LoadPlan, ParticipantPlan
from roundledger.harness.loadtest.reader_process import run_reader_processes
from roundledger.harness.loadtest.recording import CallLog, RecordingTransport, find_highest_index
from roundledger.harness.loadtest.report import LoadReport, Observations, build_report
from roundledger.harness.loadtest.scenario import Scenario
from roundledger.harness.loadtest.timeline import Timeline
from roundledger.harness.observer import LedgerObserver
from roundledger.harness.scripted import ParticipantSpec
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.placement import plan_placement
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.protocol.contributions import Header
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.rpc import Transport
from roundledger.training.registry import load_program
from roundledger.training.warmup import compile_kernels
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import ExportDirectory

HISTORY_DIRECTORY = "history"
EXPORT_DIRECTORY = "export"
# The observer times the ledger's events, so it leaves a silent replica after twice this long.
OBSERVER_WAIT_MS = 100
FINAL_READ_TIMEOUT_MS = 60_000


def create_scenario_run(scenario: Scenario, directory: Path, text: bytes | None = None) -> Owner:
    """Create the scenario's run, whose first round opens once the initial hosts have enrolled."""
    rounds = replace(scenario.run.rounds, start_host_count=scenario.count_initial_hosts())
    return create_run(directory, replace(scenario.run, rounds=rounds), text=text)


def run_scenario(
    scenario: Scenario,
    directory: Path,
    *,
    text: bytes | None = None,
    is_cluster_running: bool = False,
    reader_cores: Sequence[int] = (),
    report_progress: Callable[[str], None] = lambda message: None,
) -> LoadReport:
    """Create a run in `directory` and start its nodes, unless `is_cluster_running`.

    With `reader_cores`, the readers run on those cores only.
    """
    history_directory = directory / HISTORY_DIRECTORY
    if history_directory.exists():
        raise ConfigurationError(f"{history_directory} already exists; a run takes one load test")
    node_faults = None
    if is_cluster_running:
        check_targets(scenario, ())
        if scenario.list_machine_rates():
            raise ConfigurationError("--attach cannot apply server_bytes_per_second; remove it")
        owner = Owner(directory)
    else:
        cluster_settings = replace(scenario.run.cluster, machines=())
        scenario = replace(scenario, run=replace(scenario.run, cluster=cluster_settings))
        placement = plan_placement(cluster_settings, scenario.run.training.stripe_count)
        check_targets(scenario, [node.name for node in placement.nodes])
        owner = create_scenario_run(scenario, directory, text)
        node_faults = NodeFaults(directory, scenario)
    if scenario.lean_rate:
        check_program(load_program(owner.run.manifest.recipe))
    compile_kernels([owner.run.manifest.recipe.update_codec])
    load_ledger_kernels()
    observed = uvloop.run(_run_load(scenario, owner, node_faults, reader_cores, report_progress))
    report_progress("checking the history")
    violations = [str(violation) for violation in check_history(history_directory)]
    return build_report(observed, history_directory, violations)


async def _run_load(
    scenario: Scenario,
    owner: Owner,
    node_faults: NodeFaults | None,
    reader_cores: Sequence[int],
    report_progress: Callable[[str], None],
) -> Observations:
    async with AsyncExitStack() as stack:
        if node_faults:
            report_progress("starting the nodes")
            transport = (await stack.enter_async_context(node_faults.cluster)).transport
        else:
            urls, trust = owner.directory.read_urls().urls, owner.directory.read_trust()
            transport = await stack.enter_async_context(HttpTransport(urls, trust))
            await _check_running_cluster(scenario, owner, transport)
        load_test = _LoadTest(scenario, owner, transport, node_faults, report_progress)
        return await load_test.run(reader_cores)


async def _check_running_cluster(scenario: Scenario, owner: Owner, transport: Transport) -> None:
    manifest = owner.run.manifest
    actual = (manifest.policy.last_round, manifest.policy.start_host_count)
    expected = (scenario.run.rounds.last_round, scenario.count_initial_hosts())
    if actual != expected:
        raise ConfigurationError(
            f"the run has (last_round, start_host_count)={actual}; the scenario needs {expected}"
        )
    names, timeout_ms = manifest.list_replica_names(), FINAL_READ_TIMEOUT_MS
    reader = Reader(Session(transport, names, Random(), retry_timeout_ms=timeout_ms))
    status = await reader.fetch_status()
    if status.run_id != owner.run.run_id or status.host_count:
        raise ConfigurationError(
            f"the cluster serves run {status.run_id.hex()} with {status.host_count} hosts; "
            f"expected run {owner.run.run_id.hex()} with none"
        )


class _LoadTest:
    """`transport` is the observer's. In a local cluster, faults on links do not affect it."""

    def __init__(
        self,
        scenario: Scenario,
        owner: Owner,
        transport: Transport,
        node_faults: NodeFaults | None,
        report_progress: Callable[[str], None],
    ) -> None:
        self._run, self._directory = owner.run, owner.directory
        self._transport = transport
        self._node_faults = node_faults
        self._report_progress = report_progress
        self._history = owner.directory.path / HISTORY_DIRECTORY
        self._log = CallLog(self._history)
        session = self._create_session("owner", FINAL_READ_TIMEOUT_MS)
        self._machines = (
            MachineChanges(owner, session, node_faults, report_progress) if node_faults else None
        )
        self._orders = OwnerOrders(owner, session, self._machines)
        self._specs_by_group = _invite_groups(scenario, owner)
        first_index = self._specs_by_group[scenario.participants[0].name][0].participant_index
        urls = owner.directory.read_urls()
        self._plan = LoadPlan(
            scenario, owner.run.manifest, urls.urls, urls.own_certificates, first_index
        )
        write_records(self._history / PLAN_FILE, [self._plan])
        reader = Reader(self._create_session("observer", retry_timeout_ms=None))
        reader.follow_wait_ms = reader.session.min_hedge_ms = OBSERVER_WAIT_MS
        self._observer = LedgerObserver(owner.run, reader)
        self._timeline = Timeline(self._observer.state)
        self._observer.listeners.append(self._timeline.observe_entry)
        self._fake_headers: dict[Header, None] = {}
        self._weights_times: dict[tuple[int, int], float] = {}

    async def run(self, reader_cores: Sequence[int]) -> Observations:
        fault_records = await self._run_clients(reader_cores)
        crash_records = self._machines.crash_records if self._machines else []
        faults, observer = (*fault_records.values(), *crash_records), self._observer
        self._report_progress("exporting the run and inspecting the nodes")
        observer.reader.session.retry_timeout_ms = FINAL_READ_TIMEOUT_MS
        fakes_finalized = await observer.count_finalized(self._fake_headers)
        node_problems = await self._record_outcome(faults)
        summary = history.Summary(
            format_version=1,
            manifest=self._run.signed_manifest,
            participants=_list_truths(self._plan),
            fake_headers=tuple(self._fake_headers),
            faults=faults,
            is_run_complete=observer.state.is_run_complete,
            export_directory=EXPORT_DIRECTORY if observer.final_rounds else None,
            retention_rounds=self._plan.scenario.run.nodes.aggregator.retention_rounds,
            archive_sums=bool(self._plan.scenario.run.nodes.aggregator.archive_sums),
        )
        write_records(self._history / history.SUMMARY_FILE, [summary])
        fault_indexes = range(len(self._plan.scenario.faults))
        return Observations(
            plan=self._plan,
            summary=summary,
            state=observer.state,
            final_rounds=observer.final_rounds,
            timeline=self._timeline,
            weights_times=self._weights_times,
            fakes_finalized=fakes_finalized,
            skipped_faults=[index for index in fault_indexes if index not in fault_records],
            node_problems=node_problems,
        )

    def _create_session(self, client_name: str, retry_timeout_ms: int | None) -> Session:
        transport = RecordingTransport(self._transport, self._log, client_name)
        names = self._run.manifest.list_replica_names()
        return Session(transport, names, Random(), retry_timeout_ms=retry_timeout_ms)

    def _record_event(self, item: FleetEvent) -> None:
        match item.event:
            case FakeCreated(header):
                self._fake_headers[header] = None
            case WeightsLoaded(slot) if slot.host_index == item.participant_index:
                key = (slot.round_number, slot.host_index)
                self._weights_times.setdefault(key, item.time_seconds)

    async def _run_clients(self, reader_cores: Sequence[int]) -> dict[int, FaultRecord]:
        plan, logs_path = self._plan, self._directory.logs_path
        indexes = [index for _, group_indexes in plan.list_groups() for index in group_indexes]
        event_names = frozenset({FakeCreated.__name__, WeightsLoaded.__name__})
        lean_count = sum(map(plan.scenario.count_lean_clients, plan.scenario.participants))
        fleet = Fleet(
            self._run,
            plan.node_urls,
            logs_path,
            process_count=choose_process_count(len(indexes), lean_count),
            on_event=self._record_event,
            settings=FleetSettings(event_names=event_names),
            worker_command=[participant_process.__name__, str(self._history)],
        )
        self._report_progress("starting the clients")
        readers = run_reader_processes(plan, self._history, logs_path / "readers.log", reader_cores)
        async with fleet, readers, TaskScope() as scope:
            scope.create_task(self._observer.run())
            director = Director(
                plan,
                self._timeline,
                fleet,
                self._specs_by_group,
                self._node_faults,
                self._orders,
                self._report_progress,
            )
            await director.run(self._observer.state, self._directory.path / "disk-copies")
            await fleet.stop_participants(map(ParticipantIndex, indexes))
        return director.fault_records

    async def _record_outcome(self, faults: tuple[FaultRecord, ...]) -> list[str]:
        """Write the ledger and the export, and return the problems of nodes."""
        session = self._create_session("exporter", FINAL_READ_TIMEOUT_MS)
        export_path = self._history / EXPORT_DIRECTORY
        session.observe_position(self._observer.state.position)
        if self._observer.final_rounds:
            await export_run(session, self._run, export_path)
        # Recording ends here, so that the ledger can reach every index that a client saw.
        self._log.flush()
        session.transport = self._transport
        entries = await _read_ledger(Reader(session), find_highest_index(self._history))
        write_records(self._history / history.LEDGER_FILE, entries)
        # Faults from outside may have hit any node.
        state = self._observer.state
        node_names = list_recovered_targets(faults) if self._node_faults else self._plan.node_urls
        if state.nodes.orders:
            node_names = state.nodes.list_names()
        problems = await find_unrepaired_copies(
            self._transport,
            node_names,
            state.groups,
            entries,
            [final_round.commit for final_round in self._observer.final_rounds],
            ExportDirectory(export_path, self._run),
            self._plan.scenario.run.nodes.aggregator.retention_rounds,
        )
        nodes = self._node_faults.cluster.nodes.values() if self._node_faults else ()
        return problems + [
            f"{node.name} crashed {node.crash_count} times; see {node.log_path}"
            for node in nodes
            if node.crash_count
        ]


async def _read_ledger(reader: Reader, last_index: int) -> list[bytes]:
    """Stop at an entry that never arrives. The checker then reports the replies beyond it."""
    entries, timeout_seconds = [], FINAL_READ_TIMEOUT_MS / 1000
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds) as timeout:
            async for entry in reader.follow_entries(1, last_index):
                entries.append(entry)
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)
    return entries


def _invite_groups(scenario: Scenario, owner: Owner) -> dict[str, list[ParticipantSpec]]:
    """Return each group's specs by its name. A cloned key has several."""
    return {
        group.name: [
            ParticipantSpec(
                invitation,
                group.behaviors,
                group.build_settings(),
                upload_bytes_per_second=group.upload_bytes_per_second,
                download_bytes_per_second=group.download_bytes_per_second,
                is_lean=offset < scenario.count_lean_clients(group),
            )
            for offset, invitation in enumerate(
                owner.create_invitations(
                    group.count, is_host=group.is_host, is_auditor=group.is_auditor
                )
            )
            for _ in range(1 + group.clone_count)
        ]
        for group in scenario.participants
    }


def _list_truths(plan: LoadPlan) -> tuple[ParticipantTruth, ...]:
    return tuple(
        ParticipantTruth(
            participant_index=ParticipantIndex(index),
            group_name=group.name,
            is_host=group.is_host,
            is_auditor=group.is_auditor,
            is_honest=not group.behaviors if group.is_honest is None else group.is_honest,
            due_rounds=ParticipantPlan(plan, ParticipantIndex(index)).list_due_rounds(),
        )
        for group, indexes in plan.list_groups()
        for index in indexes
    )
