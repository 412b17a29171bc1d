"""Compares re-derived rounds with a single-process run in which the offenders took no part."""

from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import chain

from roundledger.harness.checker.timeline import RoundAttempt, Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.contributions import Header
from roundledger.training.execution import Execution
from roundledger.training.layout import get_update_bytes
from roundledger.training.sequential import SequentialRun
from roundledger.verify.export_directory import ExportDirectory


def check_rederived_rounds(
    timeline: Timeline, export: ExportDirectory, fake_headers: Collection[Header], log: ViolationLog
) -> None:
    """Re-execute every final round that a rollback reopened.

    Other rounds, and fakes that no audit drew, use the stored updates that replay has verified.
    """
    attempts = timeline.list_final_attempts()
    rederived = {item.round_number for item in attempts if item.earlier_hosts}
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        oracle = SequentialRun(timeline.run.manifest.recipe, export.read_dataset())
        for attempt in attempts[: max(rederived, default=0)]:
            executed_hosts = {
                host_index
                for host_index, accepted in attempt.slots.items()
                if attempt.round_number in rederived and accepted.header not in fake_headers
            }
            executed = pool.map(oracle.execute_slot, executed_hosts)
            oracle.apply_executions(chain(executed, _read_updates(export, attempt, executed_hosts)))
            if oracle.checkpoint != attempt.checkpoint:
                message = f"round {attempt.round_number} differs from the single-process run"
                log.add_violation(Check.CLEAN_LINEAGE, message)
                return


def _read_updates(
    export: ExportDirectory, attempt: RoundAttempt, skipped_hosts: Collection[int]
) -> Iterator[Execution]:
    if len(skipped_hosts) == len(attempt.slots):
        return
    recipe = export.run.manifest.recipe
    stripe_indexes = range(recipe.stripe_count)
    sizes = [get_update_bytes(recipe, index) for index in stripe_indexes]
    paths = [export.get_updates_path(attempt.round_number, index) for index in stripe_indexes]
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in paths]
        for header in attempt.list_headers(attempt.seal_index):
            payloads = tuple(file.read(size) for file, size in zip(files, sizes, strict=True))
            if header.slot.host_index not in skipped_hosts:
                yield Execution(payloads, (), header.update_digest, ())
