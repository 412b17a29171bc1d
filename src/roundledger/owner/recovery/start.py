"""Loads the weights and the optimizer state from which a restored run continues."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np

from roundledger.owner.recovery.sources import StoredCheckpoint
from roundledger.owner.setup.parent import ParentCheckpoint
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Manifest, ParentLink
from roundledger.protocol.replies import UnavailableError
from roundledger.training.aggregation import StripeState

# The first and the second moment. A further row has residuals, which fit only their own weights.
MOMENT_ROW_COUNT = 2

_Loaded = tuple[StoredCheckpoint, Sequence[StripeState]]


def load_start(
    checkpoints: Iterable[StoredCheckpoint],
    round_number: int,
    manifest: Manifest,
    report_note: Callable[[str], None],
) -> ParentCheckpoint:
    """Raise unless a source has the weights of `round_number`, and name the round that one has."""
    candidates = sorted(
        (item for item in checkpoints if item.round_number <= round_number),
        key=lambda item: (item.round_number, item.has_optimizer, _get_log_index(item)),
        reverse=True,
    )
    if not (loaded := _load_first(candidates, report_note)) or (
        loaded[0].round_number < round_number
    ):
        advice = (
            f", or --round {loaded[0].round_number} to give up the later rounds" if loaded else ""
        )
        raise ConfigurationError(
            f"no source has the weights of the final round {round_number}; pass a checkpoint or "
            f"an export of that round with --from{advice}"
        )
    checkpoint, states = loaded
    report_note(f"The weights of round {round_number} are from {checkpoint.source_name}.")
    weights = np.concatenate([state.weights for state in states])
    finalization = checkpoint.certificate.finalization
    link = ParentLink(
        checkpoint.certificate.run.run_id,
        finalization.round_number,
        finalization.checkpoint.compute_digest(),
        checkpoint.certificate.unaudited_count,
    )
    if not checkpoint.has_optimizer:
        earlier = (i for i in candidates if i.has_optimizer and i.round_number < round_number)
        if not (loaded := _load_first(earlier, report_note)):
            report_note(
                "No source has an optimizer state, so it and the schedule start afresh. An export "
                "would give it."
            )
            return ParentCheckpoint(manifest, link, weights, ())
        checkpoint, states = loaded
        report_note(f"The optimizer state is that of round {checkpoint.round_number}.")
    rows = np.concatenate([state.optimizer_rows for state in states], axis=1)
    later_round_count = round_number - checkpoint.round_number
    return ParentCheckpoint(
        manifest,
        link,
        weights,
        (),
        optimizer_rows=rows[:MOMENT_ROW_COUNT] if later_round_count else rows,
        step_count=states[0].step_count + later_round_count,
    )


def _get_log_index(checkpoint: StoredCheckpoint) -> int:
    return checkpoint.certificate.finalization.as_of.log_index


def _load_first(
    candidates: Iterable[StoredCheckpoint], report_note: Callable[[str], None]
) -> _Loaded | None:
    for item in candidates:
        try:
            return item, item.load_stripes()
        except UnavailableError:  # The round would be given up because of an outage.
            raise
        except RoundledgerError as error:
            report_note(f"Skipped round {item.round_number} of {item.source_name}: {error}")
    return None
