"""Trains the decoder on real processes while some hosts cheat, then replays the run offline."""

import asyncio
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from msgspec import Struct

from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.behaviors import AnyBehavior, CorruptOperation, Straggle
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.fleet import choose_process_count
from roundledger.harness.fleet_messages import FleetEvent, FleetSettings
from roundledger.harness.local_run import LocalRun, start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    DEFAULT_WINDOW_ROUNDS,
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.server.config import NodeSettings
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.dataset import WholeDataset
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.warmup import compile_kernels
from roundledger.training.weights import Weights
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export

MAX_HOST_COUNT = 10_000
MAX_ROUND_COUNT = 10_000
BEACON_LENGTH = 2**17
# Rounds seal once every host is in, so the deadline only has to be long enough for a slow machine.
MIN_ROUND_SECONDS = 60
ROUND_SECONDS_PER_HOST = 0.2
# The slowest host takes this long over a slot, or a small run would be too fast to follow.
SLOT_DURATION_MS = 400
# Only a game names the false operation, so a faster re-execution waits for its end.
PROMPT_GAME_MS = 3_600_000
# Cheater i falsifies this operation in local step i + 1, wrapping around.
CORRUPTED_OPERATION_SUFFIX = "layer1.mlp.up"


@dataclass(frozen=True)
class DemoSettings:
    host_count: int
    round_count: int
    cheater_count: int

    def __post_init__(self) -> None:
        for name, value, minimum, maximum in (
            ("hosts", self.host_count, 1, MAX_HOST_COUNT),
            ("rounds", self.round_count, 1, MAX_ROUND_COUNT),
            ("cheaters", self.cheater_count, 0, self.host_count - 1),
        ):
            if not minimum <= value <= maximum:
                raise ConfigurationError(f"--{name}={value} is not in {minimum}..{maximum}")


class DemoReport(Struct, frozen=True):
    final_rounds: int
    epoch: int
    cheating_hosts: list[int]
    convicted_hosts: list[int]
    fakes_signed: int
    fakes_finalized: int
    initial_loss: float | None
    final_loss: float | None
    final_checkpoint_digest: Digest
    contribution_count: int
    reexecuted_count: int
    export_directory: str


class DemoView(Protocol):
    def show_stage(self, description: str) -> None: ...

    def show_plan(
        self, run: Run, faults: dict[int, CorruptOperation], loss: float | None
    ) -> None: ...

    def show_dashboard(self, url: str) -> None: ...

    def show_entry(self, state: LedgerState, outcome: Outcome) -> None: ...


@dataclass(frozen=True)
class _TrainingResult:
    state: LedgerState
    weights: Weights
    fakes_signed: int
    fakes_finalized: int


def run_demo(settings: DemoSettings, text: bytes, directory: Path, view: DemoView) -> DemoReport:
    view.show_stage("Signing the manifest")
    owner = create_run(directory, _build_run_settings(settings), text=text)
    recipe = owner.run.manifest.recipe
    view.show_stage("Loading compiled kernels (the first run compiles them)")
    compile_kernels([recipe.update_codec])
    load_ledger_kernels()
    program, dataset = load_program(recipe), WholeDataset(text)
    initial_loss = program.compute_loss(build_initial_weights(program), dataset)
    faults = _plan_faults(settings, program)
    view.show_plan(owner.run, faults, initial_loss)

    export_directory = directory / "export"
    result = asyncio.run(_train_model(settings, owner, faults, export_directory, view))
    state = result.state

    view.show_stage("Replaying the export with every server stopped")
    replay = replay_export(
        export_directory, owner.key.public_key, thread_count=count_usable_cores()
    )
    checkpoint_digest = state.build_checkpoint(state.final_commit).compute_digest()
    if replay.final_checkpoint_digest != checkpoint_digest:
        raise VerificationError(
            f"replay derived checkpoint {replay.final_checkpoint_digest.hex()}, "
            f"but the cluster finalized {checkpoint_digest.hex()}"
        )
    return DemoReport(
        final_rounds=replay.final_rounds,
        epoch=state.epoch,
        cheating_hosts=sorted(faults),
        convicted_hosts=sorted(set(list_offenders(state))),
        fakes_signed=result.fakes_signed,
        fakes_finalized=result.fakes_finalized,
        initial_loss=initial_loss,
        final_loss=program.compute_loss(result.weights, dataset),
        final_checkpoint_digest=checkpoint_digest,
        contribution_count=state.lineage_contribution_count,
        reexecuted_count=state.lineage_reexecuted_count,
        export_directory=str(export_directory),
    )


def _build_run_settings(settings: DemoSettings) -> RunSettings:
    host_count = settings.host_count
    return RunSettings(
        name="demo",
        training=TrainingSettings(program_settings={"shard_count": host_count}),
        rounds=RoundSettings(
            # A party's first move may wait for its kernels to load.
            move_timeout_seconds=60,
            round_seconds=max(MIN_ROUND_SECONDS, ROUND_SECONDS_PER_HOST * host_count),
            window_seconds=DEFAULT_WINDOW_ROUNDS * SLOT_DURATION_MS / 1000,
            last_round=settings.round_count,
            start_host_count=host_count,
            seal_when_complete=True,
        ),
        audits=AuditSettings(audit_rate=1),
        cluster=ClusterSettings(beacon_length=BEACON_LENGTH),
        nodes=NodeSettings(referee=RefereeSettings(prompt_game_ms=PROMPT_GAME_MS)),
    )


def _plan_faults(settings: DemoSettings, program: Program) -> dict[int, CorruptOperation]:
    """Spread the cheaters over the hosts, and their first fakes over the rounds."""
    faults = {}
    for number in range(1, settings.cheater_count + 1):
        step_index = number % (program.step_count - 1)
        names = [operation.name for operation in program.graph.steps[step_index].operations]
        faults[number * settings.host_count // (settings.cheater_count + 1)] = CorruptOperation(
            step_index,
            names.index(f"step{step_index}/{CORRUPTED_OPERATION_SUFFIX}"),
            first_round=1 + number * settings.round_count // (settings.cheater_count + 2),
        )
    return faults


def _build_host_specs(
    settings: DemoSettings, owner: Owner, faults: dict[int, CorruptOperation]
) -> list[ParticipantSpec]:
    specs = []
    invitations = owner.create_invitations(settings.host_count, is_auditor=True)
    for index, invitation in enumerate(invitations):
        behaviors: list[AnyBehavior] = [faults[index]] if index in faults else []
        duration_ms = SLOT_DURATION_MS * (index + 1) // settings.host_count
        # A challenger's own conviction would end its game against another cheater without a proof.
        roles = ParticipantSettings(is_auditor=index not in faults)
        specs.append(ParticipantSpec(invitation, (*behaviors, Straggle(duration_ms)), roles))
    return specs


async def _train_model(
    settings: DemoSettings,
    owner: Owner,
    faults: dict[int, CorruptOperation],
    export_directory: Path,
    view: DemoView,
) -> _TrainingResult:
    events: list[FleetEvent] = []
    fleet_settings = FleetSettings(event_names=frozenset({FakeCreated.__name__}))
    process_count = choose_process_count(settings.host_count)
    view.show_stage("Starting replicas, aggregators, the referee and the volunteers")
    async with start_local_run(
        owner, process_count=process_count, on_event=events.append, fleet_settings=fleet_settings
    ) as local_run:
        view.show_dashboard(local_run.cluster.node_urls["replica-0"])
        observer = local_run.observer
        observer.listeners.append(lambda outcome: view.show_entry(observer.state, outcome))
        host_specs = _build_host_specs(settings, owner, faults)
        await local_run.fleet.start_participants(host_specs)
        state = await observer.wait_for_state(lambda state: state.is_run_complete)
        await local_run.fleet.stop_participants(map(ParticipantIndex, range(settings.host_count)))
        fakes = {item.event.header for item in events if isinstance(item.event, FakeCreated)}

        view.show_stage("Exporting the ledger, the updates and the dataset")
        await export_run(local_run.connection.session, owner.run, export_directory)
        weights = await _fetch_final_weights(local_run)
        return _TrainingResult(state, weights, len(fakes), await observer.count_finalized(fakes))


async def _fetch_final_weights(local_run: LocalRun) -> Weights:
    state = local_run.observer.state
    return await WeightsCache(state.manifest.recipe).load_weights(
        Downloader(local_run.connection.session, state.manifest),
        state.final_round,
        state.build_checkpoint(state.final_commit).stripe_weights,
    )
