"""Screens: cheap statistics that select conspicuous updates for an audit.

Screens never convict, and the ledger records their selection instead of recomputing it. They may
therefore use floating point, which cannot overflow at any model size.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.encoding import Buffer, Record, Unsigned
from roundledger.protocol.recipe import CHUNK_PARAMETERS, Recipe
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.int8 import Int8Codec, group_payloads
from roundledger.training.codecs.record_vectors import LANE_COUNT
from roundledger.training.codecs.top_k import TopKCodec
from roundledger.training.codecs.vector_kernels import allocate_scratch, list_addresses
from roundledger.training.leverage import FloatArray, SecondMomentSource, get_step_scales
from roundledger.training.screen_kernels import (
    AGGREGATE_DOT,
    COLUMN_COUNT,
    LEVERAGE,
    OVERLAP,
    PEAK_LEVERAGE,
    SKETCH_START,
    SQUARED_NORM,
    Block,
    measure_decoded,
    measure_int8_group,
    measure_sparse_batch,
    measure_vector_chunks,
    sum_magnitudes,
)

# Each screen's score is 0 at the round's median and 1 at its threshold below, which is about the
# most extreme of 600 honest updates of the decoder. See journal/screen-scores.md.
# The norm is this many times larger or smaller than the median.
NORM_RATIO = 1.5
# The nearest sketch is this many times closer than the median, in cosine distance.
DISTANCE_RATIO = 4
# This share of the median cosine to the other updates' sum is missing.
COSINE_DEFICIT = 0.95
# This share of the median logarithm of the overlap is missing.
OVERLAP_DEFICIT = 0.6
# The logarithm of a leverage exceeds its median this many times as far as its upper quartile does,
# and by at least that of the ratio. See journal/backdoor-defences.md.
LEVERAGE_SPREAD, MIN_LEVERAGE_RATIO = 4.5, 3

# In a round of independent updates, both medians are zero. These floors exceed its noise.
_MIN_COSINE_DEVIATIONS = 5
_MIN_OVERLAP_THRESHOLD = 0.2
_SIMILARITY_BLOCK_ROWS = 128
_EPSILON = 1e-6


class StripeStatistics(Record, frozen=True):
    """Statistics of one stripe of a sealed round's updates. `sum_statistics` joins stripes."""

    # In increasing order.
    host_indexes: tuple[Unsigned, ...]
    # One row of COLUMN_COUNT little-endian float32 values per host.
    rows: bytes
    parameter_count: Unsigned
    # The sum of the aggregate's magnitudes.
    aggregate_magnitude: float

    def __post_init__(self) -> None:
        if len(self.rows) != 4 * COLUMN_COUNT * len(self.host_indexes):
            raise ValueError(
                f"rows of {len(self.rows)} bytes do not match {len(self.host_indexes)} hosts"
            )


def build_leverage_statistics(
    host_indexes: Sequence[int], leverages: Sequence[bytes], parameter_count: int
) -> StripeStatistics:
    """Return what `select_high_leverage` needs, from each host's row of `measure_leverages`."""
    rows = np.zeros((len(host_indexes), COLUMN_COUNT), "<f4")
    rows[:, LEVERAGE:SKETCH_START] = np.frombuffer(b"".join(leverages), np.float32).reshape(-1, 2)
    return StripeStatistics(tuple(host_indexes), rows.tobytes(), parameter_count, 0.0)


class StatisticsCollector:
    """Builds `StripeStatistics` from a stream of payloads, none of which it retains."""

    def __init__(
        self,
        recipe: Recipe,
        stripe_index: int,
        stripe_sum: StripeSum,
        state: SecondMomentSource,
        sketch_seed: bytes,
    ) -> None:
        """`stripe_sum` is the sum of the sealed set, and must not change during collection.

        `state` is the stripe before the round, or of a round near it.
        Sketches are comparable only under one `sketch_seed`, so all stripes and rounds of a run
        use the same one. Whoever knows it can move a sketch far with a small change to an update.
        """
        self._codec = create_codec(recipe.update_codec)
        self._first_parameter = recipe.stripe_bounds[stripe_index]
        self._totals = stripe_sum.totals
        self._second_moments = state.second_moments.view(np.uint16)
        self._step_scales = get_step_scales()
        self._key = int.from_bytes(hash_bytes("sketch", sketch_seed)[:4], "little")
        self._rows: dict[int, bytes] = {}
        self._aggregate_magnitude = 0.0

    def add_payloads(self, host_indexes: Sequence[int], payloads: Sequence[Buffer]) -> None:
        """Measure validated payloads, in any order. Batches are faster on large stripes."""
        rows = np.zeros((len(payloads), COLUMN_COUNT), "<f4")
        codec, totals = self._codec, self._totals
        if not self._rows:
            self._aggregate_magnitude = float(sum_magnitudes(totals))
        if isinstance(codec, TopKCodec) and payloads:
            self._measure_sparse(codec, payloads, rows)
        else:
            for parameter_slice, byte_slice in codec.iterate_blocks(len(totals)):
                blocks = [memoryview(payload)[byte_slice] for payload in payloads]
                self._measure_dense(blocks, self._select_block(parameter_slice), rows)
        self._rows.update(zip(host_indexes, (row.tobytes() for row in rows), strict=True))

    def build_statistics(self) -> StripeStatistics:
        host_indexes = tuple(sorted(self._rows))
        rows = b"".join(self._rows[host_index] for host_index in host_indexes)
        return StripeStatistics(host_indexes, rows, len(self._totals), self._aggregate_magnitude)

    def _select_block(self, parameters: slice) -> Block:
        counter = self._key + self._first_parameter + parameters.start
        return (
            self._totals[parameters],
            self._second_moments[parameters],
            self._step_scales,
            counter,
        )

    def _measure_sparse(
        self, codec: TopKCodec, payloads: Sequence[Buffer], rows: FloatArray
    ) -> None:
        arrays = [codec.view_payload(payload, len(self._totals)) for payload in payloads]
        if chunk_count := codec.count_vector_chunks(len(self._totals)):
            leverages = self._second_moments, np.zeros((len(rows), 2), np.float32)
            block, addresses = self._select_block(slice(0, None)), list_addresses(arrays)
            scratch = allocate_scratch(), np.empty(LANE_COUNT, np.float32)
            measure_vector_chunks(addresses, chunk_count, block, leverages, rows, *scratch)
            rows[:, LEVERAGE:SKETCH_START] = leverages[1]
        start = chunk_count * CHUNK_PARAMETERS
        if tail_count := len(self._totals) - start:
            tails = [array[codec.get_encoded_bytes(start) :].data for array in arrays]
            batch = codec.stack_records(tails, tail_count)
            measure_sparse_batch(batch, codec.layout, self._select_block(slice(start, None)), rows)

    def _measure_dense(self, payloads: list[memoryview], block: Block, rows: FloatArray) -> None:
        codec, parameter_count = self._codec, len(block[0])
        if isinstance(codec, Int8Codec):
            arrays = [codec.view_payload(payload, parameter_count) for payload in payloads]
            for group, count in group_payloads(arrays):
                measure_int8_group(group, block, rows[:count])
                rows = rows[count:]
        else:
            for payload, row in zip(payloads, rows, strict=True):
                measure_decoded(codec.decode(payload, parameter_count), block, row)


def select_outliers(
    statistics: Sequence[StripeStatistics],
    previous_statistics: Sequence[StripeStatistics] | None,
    outlier_count: int,
) -> tuple[int, ...]:
    """Return the hosts of the strongest outliers, strongest first, without importing Numba.

    Two near-duplicates within the round are one outlier, and both are returned, because either
    may be the copy. After `outlier_count` outliers, selection continues only with those beyond a
    screen's threshold, up to `2 * outlier_count` hosts in all. An unusual honest update therefore
    does not displace a fake.
    """
    host_indexes = statistics[0].host_indexes
    if len(host_indexes) <= outlier_count or not outlier_count:
        return host_indexes[:outlier_count]
    rows = sum_statistics(statistics)
    previous_rows = sum_statistics(previous_statistics) if previous_statistics else rows[:0]
    parameter_count = sum(stripe.parameter_count for stripe in statistics)
    mean_magnitude = sum(stripe.aggregate_magnitude for stripe in statistics) / parameter_count
    similarities, neighbors = _find_nearest_neighbors(rows, previous_rows)
    log_distances = np.log(np.maximum(1 - similarities, _EPSILON))
    duplicate_scores = (np.median(log_distances) - log_distances) / math.log(DISTANCE_RATIO)
    scores = np.maximum.reduce(
        [
            duplicate_scores,
            _score_norms(rows),
            _score_cosines(rows, parameter_count),
            _score_overlaps(rows, mean_magnitude),
            _score_leverages(rows[:, LEVERAGE]),
            _score_leverages(rows[:, PEAK_LEVERAGE]),
        ]
    )

    selected: dict[int, None] = {}
    found_count = 0
    for row_index in np.argsort(-scores, kind="stable"):
        if found_count >= outlier_count and scores[row_index] < 1:
            break
        if host_indexes[row_index] not in selected:
            found_count += 1
            selected[host_indexes[row_index]] = None
            if duplicate_scores[row_index] >= 1 and neighbors[row_index] < len(rows):
                selected[host_indexes[neighbors[row_index]]] = None
    return tuple(selected)[: 2 * outlier_count]


def select_high_leverage(statistics: Sequence[StripeStatistics], max_count: int) -> tuple[int, ...]:
    """Return the hosts beyond a leverage threshold, highest first."""
    rows = sum_statistics(statistics)
    scores = np.maximum(
        _score_leverages(rows[:, LEVERAGE]), _score_leverages(rows[:, PEAK_LEVERAGE])
    )
    ranking = np.argsort(-scores, kind="stable")[:max_count]
    return tuple(statistics[0].host_indexes[index] for index in ranking if scores[index] >= 1)


def sum_statistics(statistics: Sequence[StripeStatistics]) -> FloatArray:
    """Return each host's row for its whole update, given the statistics of every stripe."""
    host_indexes = statistics[0].host_indexes
    rows = np.zeros((len(host_indexes), COLUMN_COUNT), np.float32)
    for stripe_index, stripe in enumerate(statistics):
        if stripe.host_indexes != host_indexes:
            raise ValueError(f"stripes 0 and {stripe_index} have different host_indexes")
        stripe_rows = np.frombuffer(stripe.rows, "<f4").reshape(rows.shape)
        peaks = np.maximum(rows[:, PEAK_LEVERAGE], stripe_rows[:, PEAK_LEVERAGE])
        rows += stripe_rows
        rows[:, PEAK_LEVERAGE] = peaks
    return rows


def _score_norms(rows: FloatArray) -> FloatArray:
    log_norms: FloatArray = np.log(rows[:, SQUARED_NORM] + _EPSILON) / 2
    return abs(log_norms - float(np.median(log_norms))) / math.log(NORM_RATIO)


def _score_cosines(rows: FloatArray, parameter_count: int) -> FloatArray:
    """Score each update by how low its cosine to the sum of the other updates is."""
    squared_norms, dots = rows[:, SQUARED_NORM], rows[:, AGGREGATE_DOT]
    # The dot products of all updates with their sum add up to its squared norm.
    other_norms = np.sqrt(np.maximum(dots.sum() - 2 * dots + squared_norms, 1))
    norms = np.sqrt(np.maximum(squared_norms, 1))
    cosines: FloatArray = (dots - squared_norms) / norms / other_norms
    median = float(np.median(cosines))
    min_threshold = _MIN_COSINE_DEVIATIONS / math.sqrt(parameter_count)
    return (median - cosines) / max(COSINE_DEFICIT * median, min_threshold)


def _score_overlaps(rows: FloatArray, mean_magnitude: float) -> FloatArray:
    """Score each update by how little it concentrates on the aggregate's large parameters.

    Noise has an overlap of 1. That separates it from honest updates whose cosine is near zero.
    """
    overlaps = (rows[:, OVERLAP] + _EPSILON) / (rows[:, SQUARED_NORM] * mean_magnitude + _EPSILON)
    log_overlaps: FloatArray = np.log(overlaps)
    median = float(np.median(log_overlaps))
    return (median - log_overlaps) / max(OVERLAP_DEFICIT * median, _MIN_OVERLAP_THRESHOLD)


def _score_leverages(leverages: FloatArray) -> FloatArray:
    """Adam gives a parameter that few updates move a large step, whatever the number of hosts."""
    logarithms: FloatArray = np.log(leverages + _EPSILON)
    median, quartile = map(float, np.quantile(logarithms, (0.5, 0.75)))
    threshold = max(LEVERAGE_SPREAD * (quartile - median), math.log(MIN_LEVERAGE_RATIO))
    return (logarithms - median) / threshold


def _find_nearest_neighbors(
    rows: FloatArray, previous_rows: FloatArray
) -> tuple[FloatArray, NDArray[np.intp]]:
    """Return each row's highest sketch cosine, and its index in `rows` + `previous_rows`."""
    sketches = np.concatenate([rows[:, SKETCH_START:], previous_rows[:, SKETCH_START:]])
    sketches /= np.maximum(np.linalg.norm(sketches, axis=1, keepdims=True), _EPSILON)
    neighbors = np.empty(len(rows), np.intp)
    for start in range(0, len(rows), _SIMILARITY_BLOCK_ROWS):
        block = slice(start, min(start + _SIMILARITY_BLOCK_ROWS, len(rows)))
        cosines = sketches[block] @ sketches.T
        np.fill_diagonal(cosines[:, block], -np.inf)
        neighbors[block] = cosines.argmax(axis=1)
    return (sketches[: len(rows)] * sketches[neighbors]).sum(axis=1), neighbors
