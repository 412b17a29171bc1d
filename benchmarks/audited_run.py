"""A run on real processes with hosts and dedicated auditors, for benchmarks."""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from pathlib import Path

from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.behaviors import AnyBehavior
from roundledger.harness.fleet import Fleet
from roundledger.harness.fleet_messages import FleetEvent, FleetSettings
from roundledger.harness.local_run import LocalRun, start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.state import LedgerState
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.sequential import compute_checkpoints
from roundledger.training.warmup import compile_kernels

BEACON_LENGTH = 2**14
TIMEOUT_SECONDS = 3600
HOSTS_PER_AUDITOR = 100
HOST_PROCESSES_PER_AUDITOR_PROCESS = 5
MAX_ORACLE_THREADS = 8


@asynccontextmanager
async def start_audited_run(
    settings: RunSettings,
    process_count: int,
    on_event: Callable[[FleetEvent], None] = lambda _: None,
    event_types: Iterable[type] = (),
    *,
    get_behaviors: Callable[[int], tuple[AnyBehavior, ...]] = lambda _: (),
    audits_per_round: float | None = None,
    lean_rate: float = 0,
) -> AsyncIterator[tuple[LocalRun, Fleet, list[ParticipantSpec]]]:
    """Start `start_host_count` hosts in a temporary directory, which `TMPDIR` selects.

    The first `lean_rate` of the hosts are lean clients, which ignore their behaviours.
    Yield the run, the fleet of its auditors and the specifications of its hosts.
    """
    host_count = settings.rounds.start_host_count
    fleet_settings = FleetSettings(event_names=frozenset(item.__name__ for item in event_types))
    with tempfile.TemporaryDirectory(prefix="roundledger-benchmark-") as directory:
        owner = create_run(Path(directory) / "run", settings, text=load_default_text())
        compile_kernels([owner.run.manifest.recipe.update_codec])
        host_specs = [
            ParticipantSpec(
                invitation, get_behaviors(index), is_lean=index < lean_rate * host_count
            )
            for index, invitation in enumerate(owner.create_invitations(host_count))
        ]
        auditor_invitations = owner.create_invitations(
            max(3, host_count // HOSTS_PER_AUDITOR), is_host=False, is_auditor=True
        )
        async with (
            asyncio.timeout(TIMEOUT_SECONDS),
            start_local_run(
                owner, process_count=process_count, on_event=on_event, fleet_settings=fleet_settings
            ) as local_run,
            Fleet(
                owner.run,
                local_run.cluster.node_urls,
                owner.directory.logs_path / "auditors",
                process_count=max(1, process_count // HOST_PROCESSES_PER_AUDITOR_PROCESS),
                on_event=on_event,
                settings=fleet_settings,
            ) as auditor_fleet,
        ):
            auditor_settings = ParticipantSettings(
                audit_capacity=MAX_AUDIT_CAPACITY,
                max_audits_per_round=audits_per_round
                and audits_per_round / len(auditor_invitations),
            )
            await auditor_fleet.start_participants(
                ParticipantSpec(item, settings=auditor_settings) for item in auditor_invitations
            )
            await local_run.fleet.start_participants(host_specs)
            yield local_run, auditor_fleet, host_specs


def check_head_checkpoint(state: LedgerState, host_indexes: list[int]) -> None:
    """Exit unless the head equals a single-process run with `host_indexes` in every round."""
    dataset, rosters = WholeDataset(load_default_text()), [host_indexes] * state.head_round
    with ThreadPoolExecutor(min(MAX_ORACLE_THREADS, count_usable_cores())) as pool:
        expected = compute_checkpoints(state.manifest.recipe, dataset, rosters, pool.map)[-1]
    if state.build_checkpoint(state.head_commit) != expected:
        raise SystemExit(f"round {state.head_round} differs from the single-process run")
