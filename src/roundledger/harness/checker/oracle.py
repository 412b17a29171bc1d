"""Compares re-derived rounds with an honest execution of the same slots in one process."""

import copy
from collections.abc import Collection, Iterable, Iterator, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack

from roundledger.harness.checker.orders import RunTerms
from roundledger.harness.checker.rounds import RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.contributions import Header
from roundledger.protocol.encoding import Buffer
from roundledger.training.aggregation import StripeState, StripeSum
from roundledger.training.layout import get_update_bytes
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from roundledger.verify.exporting.export_directory import ExportDirectory

# The state after each commit of one round.
_Runs = Mapping[RoundAttempt | None, SequentialRun]


def check_rederived_rounds(
    timeline: Timeline, export: ExportDirectory, fake_headers: Collection[Header], log: ViolationLog
) -> None:
    """Re-execute every final round that a rollback reached, and the abandoned commits below it.

    Other rounds, and updates that no execution reproduces, use what replay has verified: the
    stored updates, or the stored sums of a pruned round.
    """
    finals = timeline.list_final_attempts()
    last_round = max((item.round_number for item in finals if item.earlier_hosts), default=0)
    # By round number: the final commit, and the abandoned ones that a later round needs.
    commits = {number: {timeline.attempts[number][-1]} for number in range(last_round + 1)}
    for number in range(last_round, 0, -1):
        for attempt in commits[number]:
            commits[number - 1].update(filter(None, (attempt.parent, attempt.base)))
    recipe, terms = timeline.run.manifest.recipe, timeline.states[-1].terms
    dataset = export.join_added(export.read_dataset(), terms.training)
    run = SequentialRun(recipe, dataset, initial_states=_read_initial_states(export))
    run.amendments = terms.amendments
    runs: _Runs = {timeline.lineage[0]: run}
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        for final in finals[:last_round]:
            sums = _RoundSums(export, final, terms, fake_headers, runs, pool)
            schedules = [item for number, item in terms.schedules if number <= final.round_number]
            program = load_program(recipe.append_schedules(schedules))
            runs = {item: copy.copy(runs[item.parent]) for item in commits[final.round_number]}
            for attempt in commits[final.round_number]:
                runs[attempt].program = program
                runs[attempt].apply_sums(sums.compute_sums(attempt))
                if runs[attempt].checkpoint != attempt.checkpoint:
                    message = f"round {attempt.round_number} differs from the single-process run"
                    log.add_violation(Check.CLEAN_LINEAGE, message)
                    return


class _RoundSums:
    """Sums the final or an abandoned commit of one round."""

    def __init__(
        self,
        export: ExportDirectory,
        final: RoundAttempt,
        terms: RunTerms,
        fake_headers: Collection[Header],
        base_runs: _Runs,
        pool: Executor,
    ) -> None:
        self._export = export
        self._final = final
        self._base_runs = base_runs
        self._pool = pool
        self._terms = terms
        irreproducible = {
            header
            for header in final.list_headers(final.seal_index)
            if header in fake_headers or terms.has_removed_data(header.slot)
        }
        is_pruned = export.get_pruned_path(final.round_number).exists()
        self._starts_from_stored_sums = is_pruned and bool(irreproducible)
        # Each stripe's payload, by header. Re-execution adds those that are absent.
        self._payloads = {
            header: payloads
            for header, payloads in (() if is_pruned else _read_updates(export, final))
            if header in irreproducible or not final.earlier_hosts
        }

    def compute_sums(self, attempt: RoundAttempt) -> list[StripeSum]:
        export, final, recipe = self._export, self._final, self._export.run.manifest.recipe
        stripe_indexes = range(recipe.stripe_count)
        if self._starts_from_stored_sums and final.commit:
            sums = [export.read_sum(final.commit, index) for index in stripe_indexes]
            summed = set(final.list_headers(final.seal_index))
        else:
            sums, summed = [StripeSum(recipe, index) for index in stripe_indexes], set()
        expected = set(attempt.list_headers(attempt.seal_index))
        for payloads in self._obtain_payloads(attempt, expected - summed):
            for stripe_sum, payload in zip(sums, payloads, strict=True):
                stripe_sum.add_payloads([payload])
        for payloads in self._obtain_payloads(final, summed - expected):
            for stripe_sum, payload in zip(sums, payloads, strict=True):
                stripe_sum.subtract_payloads([payload])
        return sums

    def _obtain_payloads(
        self, attempt: RoundAttempt, headers: Collection[Header]
    ) -> Iterable[tuple[Buffer, ...]]:
        def execute_slot(header: Header) -> tuple[Buffer, ...]:
            if self._terms.has_removed_data(header.slot):
                return tuple(self._export.read_struck_update(header.update_digest))
            run, host_index = self._base_runs[attempt.base], header.slot.host_index
            return run.execute_slot(host_index, host_index in attempt.upper_hosts).stripe_payloads

        missing = [header for header in headers if header not in self._payloads]
        self._payloads.update(zip(missing, self._pool.map(execute_slot, missing), strict=True))
        return map(self._payloads.__getitem__, headers)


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
) -> Iterator[tuple[Header, tuple[Buffer, ...]]]:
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
            yield header, payloads
