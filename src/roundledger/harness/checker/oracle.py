"""Compares re-derived rounds with an honest execution of the same slots in one process."""

import copy
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from roundledger.harness.checker.rounds import RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.contributions import Header
from roundledger.training.aggregation import StripeState
from roundledger.training.execution import Execution
from roundledger.training.layout import get_update_bytes
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from roundledger.verify.export_directory import ExportDirectory


def check_rederived_rounds(
    timeline: Timeline, export: ExportDirectory, fake_headers: Collection[Header], log: ViolationLog
) -> None:
    """Re-execute every final round that a rollback reached, and the abandoned commits below it.

    Other rounds, and fakes that no audit drew, use the stored updates that replay has verified.
    """
    finals = timeline.list_final_attempts()
    last_round = max((item.round_number for item in finals if item.earlier_hosts), default=0)
    # By round number: the final commit, and the abandoned ones that a later round needs.
    commits = {number: {timeline.attempts[number][-1]} for number in range(last_round + 1)}
    for number in range(last_round, 0, -1):
        for attempt in commits[number]:
            commits[number - 1].update(filter(None, (attempt.parent, attempt.base)))
    recipe, amendments = timeline.run.manifest.recipe, timeline.states[-1].terms.schedules
    runs: dict[RoundAttempt | None, SequentialRun] = {
        timeline.lineage[0]: SequentialRun(
            recipe, export.read_dataset(), initial_states=_read_initial_states(export)
        )
    }
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        for final in finals[:last_round]:
            is_pruned = export.get_pruned_path(final.round_number).exists()
            if is_pruned and any(item.header in fake_headers for item in final.slots.values()):
                return  # Nothing restores that update. Replay has derived the rest from the sum.
            attempts = commits[final.round_number]
            executions = {} if is_pruned else dict(_read_updates(export, final))
            stored = {
                item for item in executions if item in fake_headers or not final.earlier_hosts
            }
            jobs = {
                item.header: partial(runs[attempt.base].execute_slot, host_index)
                for attempt in attempts
                for host_index, item in attempt.slots.items()
                if item.header not in stored
            }
            executions.update(zip(jobs, pool.map(lambda job: job(), jobs.values()), strict=True))
            runs = {attempt: copy.copy(runs[attempt.parent]) for attempt in attempts}
            schedules = [item for number, item in amendments if number <= final.round_number]
            program = load_program(recipe.append_schedules(schedules))
            for attempt in attempts:
                runs[attempt].program = program
                runs[attempt].apply_executions(
                    executions[item.header] for item in attempt.slots.values()
                )
                if runs[attempt].checkpoint != attempt.checkpoint:
                    message = f"round {attempt.round_number} differs from the single-process run"
                    log.add_violation(Check.CLEAN_LINEAGE, message)
                    return


def _read_initial_states(export: ExportDirectory) -> list[StripeState] | None:
    """Return those of a pretrained model or a parent, verified against the manifest."""
    manifest = export.run.manifest
    if not manifest.has_stored_weights:
        return None
    states = []
    for index in range(manifest.recipe.stripe_count):
        weights = export.read_initial_weights(index)
        states.append(
            StripeState.from_buffers(weights.tobytes(), export.read_initial_optimizer(index))
            if manifest.initial_step_count
            else StripeState.from_weights(manifest.recipe, weights)
        )
    return states


def _read_updates(
    export: ExportDirectory, attempt: RoundAttempt
) -> Iterator[tuple[Header, Execution]]:
    if not attempt.slots:
        return
    recipe = export.run.manifest.recipe
    stripe_indexes = range(recipe.stripe_count)
    sizes = [get_update_bytes(recipe, index) for index in stripe_indexes]
    paths = [export.get_updates_path(attempt.round_number, index) for index in stripe_indexes]
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in paths]
        for header in attempt.list_headers(attempt.seal_index):
            payloads = tuple(file.read(size) for file, size in zip(files, sizes, strict=True))
            yield header, Execution(payloads, (), header.update_digest, ())
