"""Loads the weights and the optimizer state from which a restored run continues."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from roundledger.owner.recovery.history import RecoveredHistory, describe_round
from roundledger.owner.recovery.sources import DerivationRequest, Source
from roundledger.owner.setup.parent import ParentCheckpoint
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import ParentLink
from roundledger.protocol.replies import UnavailableError
from roundledger.training.aggregation import StripeState

# The first and the second moment. A further row has residuals, which fit only their own weights.
MOMENT_ROW_COUNT = 2


class _Candidate(NamedTuple):
    source_name: str
    round_number: int
    has_optimizer: bool
    load_stripes: Callable[[], Sequence[StripeState]]


_Loaded = tuple[_Candidate, Sequence[StripeState]]


class _StateLoader:
    def __init__(
        self,
        sources: Sequence[Source],
        history: RecoveredHistory,
        report_note: Callable[[str], None],
    ) -> None:
        self._sources = sources
        self._history = history
        self._report_note = report_note
        self._stored = [
            _Candidate(item.source_name, item.round_number, item.has_optimizer, item.load_stripes)
            for source in sources
            for item in source.checkpoints
        ]
        self._stored.sort(key=lambda item: item.round_number, reverse=True)

    def iterate_candidates(self, last_round: int) -> Iterator[_Candidate]:
        """Yield the ways to load `last_round` or a certified round before it, the best first."""
        certified = {item.finalization.round_number for item in self._history.certificates}
        numbers = {last_round, *(number for number in certified if number < last_round)}
        for number in sorted(numbers, reverse=True):
            stored = [item for item in self._stored if item.round_number == number]
            yield from (item for item in stored if item.has_optimizer)
            for source in self._sources:
                if source.derive_stripes and number <= source.last_round:
                    yield _Candidate(
                        source.name, number, True, partial(self._derive, source, number)
                    )
            yield from (item for item in stored if not item.has_optimizer)

    def load_first(self, candidates: Iterable[_Candidate]) -> _Loaded | None:
        for item in candidates:
            try:
                return item, item.load_stripes()
            except UnavailableError:  # The round would be given up because of an outage.
                raise
            except RoundledgerError as error:
                self._report_note(
                    f"Skipped round {item.round_number} of {item.source_name}: {error}"
                )
        return None

    def _derive(self, source: Source, round_number: int) -> Sequence[StripeState]:
        @cache
        def load_base() -> tuple[int, Sequence[StripeState]] | None:
            earlier = (i for i in self._stored if i.has_optimizer and i.round_number < round_number)
            loaded = self.load_first(earlier)
            return (loaded[0].round_number, loaded[1]) if loaded else None

        target = describe_round(self._history, round_number).target
        request = DerivationRequest(target, self._history.state.list_schedules, load_base)
        return source.derive_stripes(request) if source.derive_stripes else ()


def load_start(
    sources: Sequence[Source],
    history: RecoveredHistory,
    round_number: int,
    report_note: Callable[[str], None],
    *,
    resets_optimizer: bool = False,
) -> ParentCheckpoint:
    """Raise unless a source has the weights of `round_number`, and name the round that one has."""
    loader, manifest = _StateLoader(sources, history, report_note), history.state.manifest
    candidates = loader.iterate_candidates(round_number)
    if not (loaded := loader.load_first(candidates)) or loaded[0].round_number < round_number:
        advice = (
            f", or --round {loaded[0].round_number} to give up the later rounds" if loaded else ""
        )
        raise ConfigurationError(
            f"no source has the weights of the final round {round_number}; pass a checkpoint or "
            f"an export of that round with --from{advice}"
        )
    candidate, states = loaded
    report_note(f"The weights of round {round_number} are from {candidate.source_name}.")
    weights = np.concatenate([state.weights for state in states])
    target, unaudited_count = describe_round(history, round_number)
    link = ParentLink(
        history.state.run_id,
        target.round_number,
        target.checkpoint.compute_digest(),
        unaudited_count,
    )
    if not candidate.has_optimizer:
        if not (loaded := loader.load_first(item for item in candidates if item.has_optimizer)):
            if not resets_optimizer:
                raise ConfigurationError(
                    f"no source has an optimizer state up to round {round_number}. Pass a backup "
                    "or an export with --from, or --reset-optimizer to start the optimizer and the "
                    "learning-rate schedule afresh"
                )
            report_note("No source has an optimizer state, so it and the schedule start afresh.")
            return ParentCheckpoint(manifest, link, weights, ())
        candidate, states = loaded
        report_note(f"The optimizer state is that of round {candidate.round_number}.")
    rows = np.concatenate([state.optimizer_rows for state in states], axis=1)
    later_round_count = round_number - candidate.round_number
    return ParentCheckpoint(
        manifest,
        link,
        weights,
        (),
        optimizer_rows=rows[:MOMENT_ROW_COUNT] if later_round_count else rows,
        step_count=states[0].step_count + later_round_count,
    )
