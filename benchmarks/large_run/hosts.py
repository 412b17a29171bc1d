"""Runs one machine's share of the participants, and recomputes its share of the stripes."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.large_run import worker
from benchmarks.large_run.archive import count_archived_bytes
from benchmarks.large_run.records import CallTime, LedgerRecord, MachineRecord, PassTime, SlotTimes
from benchmarks.large_run.usage import record_usage
from benchmarks.large_run.workload import Workload, read_workload
from benchmarks.reporting import print_progress
from roundledger.client.calls.connection import connect_run
from roundledger.concurrency import TaskScope
from roundledger.harness.fleet import Fleet
from roundledger.harness.fleet_messages import FleetSettings
from roundledger.harness.observer import LedgerObserver
from roundledger.ledger.transition import Outcome
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.directory import RunDirectory
from roundledger.protocol import entries
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import FinalRound
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.dataset import PartialDataset
from roundledger.training.graph import Value, get_update_name
from roundledger.training.program import Program, create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.training.trace import compute_output

MIN_HOST_THREAD_COUNT = 2
AUDITORS_PER_THREAD = 4
SUM_BATCH_COUNT = 32
_PROGRESS_COMMANDS = entries.OpenRound, entries.Seal, entries.Finalize, entries.RecordVerdict


async def run_hosts(path: Path, share: slice, process_count: int) -> MachineRecord:
    """Run `share` of the hosts and of the auditors until the workload's last round is final."""
    directory, workload = RunDirectory(path), read_workload(path)
    run, node_urls = directory.read_run(), directory.read_urls().urls
    times_path = directory.logs_path / f"slots-{share.start}.jsonl"
    directory.logs_path.mkdir(exist_ok=True)
    times_path.write_bytes(b"")

    def create_fleet(name: str, count: int, thread_count: int, *arguments: str) -> Fleet:
        return Fleet(
            run,
            node_urls,
            directory.logs_path / f"{name}-{share.start}",
            process_count=count,
            on_event=lambda _: None,
            settings=FleetSettings(thread_count=thread_count, event_names=frozenset()),
            worker_command=(worker.__name__, str(times_path), *arguments),
        )

    ledger = LedgerRecord()
    replica_urls = [node_urls[name] for name in run.manifest.list_replica_names()]
    audit_thread_count = 1 + len(workload.auditors[share]) // AUDITORS_PER_THREAD
    arguments = [worker.INITIAL_WEIGHTS_OPTION] + [worker.MIXED_FLEET_OPTION] * workload.is_mixed
    thread_count = max(MIN_HOST_THREAD_COUNT, count_usable_cores() // process_count - 2)
    hosts = create_fleet("hosts", process_count, thread_count, *arguments)
    async with (
        hosts,
        create_fleet("others", 1, audit_thread_count) as others,
        connect_run(replica_urls, run.manifest.owner_key, retry_timeout_ms=None) as connection,
        TaskScope() as scope,
    ):
        observer = LedgerObserver(run, connection)
        observer.listeners.append(partial(ledger.add_entry, observer.state))
        observer.listeners.append(partial(_print_entry, observer))
        scope.create_task(observer.run())
        scope.create_task(record_usage(directory.logs_path / f"hosts-{share.start}.usage"))
        await _drive_participants(workload, share, observer, hosts, others)
    kinds = SlotTimes, PassTime, CallTime
    times = msgspec.json.Decoder(SlotTimes | PassTime | CallTime).decode_lines(
        times_path.read_bytes()
    )
    slots, passes, calls = ([item for item in times if type(item) is kind] for kind in kinds)
    stripe_indexes = range(run.manifest.recipe.stripe_count)[share]
    print_progress(f"recomputing stripes {list(stripe_indexes)}")
    check = partial(_list_wrong_rounds, load_program(run.manifest.recipe), ledger.final_rounds)
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        results = await asyncio.to_thread(list, pool.map(check, stripe_indexes))
    archived_bytes = {} if share.start else await count_archived_bytes(directory)
    wrong_rounds = dict(zip(stripe_indexes, results, strict=True))
    return MachineRecord(ledger, slots, passes, calls, archived_bytes, wrong_rounds)


async def _drive_participants(
    workload: Workload, share: slice, observer: LedgerObserver, hosts: Fleet, others: Fleet
) -> None:
    auditors = workload.auditors[share]
    await others.start_participants(auditors)
    await observer.wait_for_state(lambda s: len(s.active_auditors) >= len(workload.auditors))
    if workload.has_cheater:
        await others.pause_participants(spec.participant_index for spec in auditors)
    await hosts.start_participants(workload.hosts[share])
    await observer.wait_for_state(lambda state: state.head_round)
    await others.start_participants(workload.late_joiners[share])
    await observer.wait_for_state(lambda state: state.head_round >= workload.final_round)
    await others.resume_participants(spec.participant_index for spec in auditors)
    await observer.wait_for_state(lambda state: state.final_round >= workload.final_round)
    for fleet in hosts, others:
        await fleet.stop_participants(observer.state.participants)


def _print_entry(observer: LedgerObserver, outcome: Outcome) -> None:
    if isinstance(outcome.command, _PROGRESS_COMMANDS) and not outcome.rejection:
        state = observer.state
        print_progress(
            f"{state.time_ms / 1000:7.1f} s  {type(outcome.command).__name__:<14}"
            f"epoch={state.epoch} head_round={state.head_round} final_round={state.final_round}"
        )


def _list_wrong_rounds(
    program: Program, final_rounds: Sequence[FinalRound], stripe_index: int
) -> list[int]:
    """Derive one stripe from honest executions alone, which also exposes a finalized fake."""
    recipe, wrong_rounds = program.recipe, []
    state = StripeState.from_weights(recipe, create_initial_stripe(program, stripe_index))
    for final_round in final_rounds:
        commit, stripe_sum = final_round.commit, StripeSum(recipe, stripe_index)
        slots = [
            Slot(commit.round_number, final_round.compute_base_digest(), item.host_index)
            for item in final_round.contributions
        ]
        for start in range(0, len(slots), SUM_BATCH_COUNT):
            batch = slots[start : start + SUM_BATCH_COUNT]
            stripe_sum.add_payloads(_compute_payloads(program, batch, stripe_index))
        state, _, result = advance_stripe(recipe, state, stripe_sum)
        if result != commit.results[stripe_index]:
            wrong_rounds.append(commit.round_number)
    return wrong_rounds


def _compute_payloads(program: Program, slots: Sequence[Slot], stripe_index: int) -> list[bytes]:
    """Execute only the operations on which one stripe of each update depends."""
    operations = {item.name: item for step in program.graph.steps for item in step.operations}
    dataset = PartialDataset(program.recipe.dataset)

    def compute_value(slot: Slot, name: str) -> Value:
        inputs = [compute_value(slot, input_name) for input_name in operations[name].inputs]
        return compute_output(operations[name], slot, inputs, dataset)

    return [compute_value(slot, get_update_name(stripe_index)).tobytes() for slot in slots]
