"""One evaluation of a program's held-out loss, in the unit of the ledger."""

import math
from typing import NamedTuple

from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.manifest import MILLION
from roundledger.training.dataset import Dataset
from roundledger.training.execution import rehash_inputs
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class LossMeasurement(NamedTuple):
    # None if there is nothing to log.
    micronats: int | None
    # What `compute_loss` did, unless it returned a finite loss.
    failure: str | None = None


def measure_loss(program: Program, weights: Weights, dataset: Dataset) -> LossMeasurement:
    """Raise `CorruptInputError` if the inputs are wrong when the evaluation ends."""
    try:
        loss = program.compute_loss(weights, dataset)
        if loss is not None and math.isfinite(loss) and 0 <= loss * MILLION <= MAX_INTEGER:
            measurement = LossMeasurement(round(float(loss) * MILLION))
        else:
            micronats = None if loss is None or loss < 0 else NON_FINITE_MICRONATS
            measurement = LossMeasurement(micronats, f"returned {loss}")
    except Exception as error:
        measurement = LossMeasurement(None, f"raised {error!r}")
    rehash_inputs(weights, dataset, program.get_held_out_ranges())
    return measurement
