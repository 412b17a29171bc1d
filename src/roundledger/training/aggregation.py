"""One stripe's part of a round: sum the updates, step the optimizer and encode the delta."""

import math
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Self, TypeVar

import numpy as np

from roundledger.protocol.checkpoints import Checkpoint, StripeResult
from roundledger.protocol.digests import Digest, create_hasher, get_domain_prefix, hash_object
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.recipe import CHUNK_PARAMETERS, WEIGHT_BYTES, Recipe
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import (
    BLOCK_PARAMETERS,
    MAX_MAGNITUDE,
    Accumulator,
    ByteArray,
    Int32Array,
)
from roundledger.training.codecs.top_k import TopKCodec
from roundledger.training.jit import view_read_only
from roundledger.training.memory import allocate_array, copy_array, lend_array
from roundledger.training.optimizer import (
    MAX_RESIDUAL,
    Int16Array,
    compute_steps,
    limit_steps,
    scale_rates,
    update_moments,
)
from roundledger.training.top_k_step import step_chunks

ResultT = TypeVar("ResultT")
# Takes the index of a first parameter, and the totals of some parameters from that one on.
PartStep = Callable[[int, Accumulator], ResultT]

# Keeps the scaled sum of the largest valid updates within the optimizer's exact range.
MAX_UPDATE_COUNT = 2**24
# The possible sizes of one total of a serialized sum, in bytes.
TOTAL_WIDTHS = (1, 2, 4, 8)
# Totals are hashed in blocks of this many, which stay in the level-2 cache once they are widened.
_HASHED_BLOCK_TOTALS = 2**15
OPTIMIZER_FORMAT_VERSION = 1
# The format version, the number of int16 rows that follow, and the step count.
_OPTIMIZER_HEADER = struct.Struct("<IIQ")


def serialize_weights(weights: Int32Array) -> memoryview:
    """Return `weights` as little-endian int32 bytes, without a copy where possible."""
    return weights.astype("<i4", order="C", casting="safe", copy=False).view(np.uint8).data


def deserialize_weights(data: Buffer) -> Int32Array:
    """Return a read-only array that shares the memory of `data`, if that is aligned."""
    if len(data) % WEIGHT_BYTES:
        raise DecodingError(f"weights have {len(data)} bytes, not a multiple of {WEIGHT_BYTES}")
    return view_read_only(np.frombuffer(data, "<i4"))


def hash_weights(weights: Int32Array) -> Digest:
    return hash_object(serialize_weights(weights))


class StripeState:
    """One stripe of a checkpoint. It is immutable, so versions can be shared between threads."""

    def __init__(
        self, weights: Int32Array, optimizer: ByteArray, digests: Sequence[Digest] = ()
    ) -> None:
        """Take over the arrays if they are writable. `digests` saves hashing them."""
        self.weights, reclaim_weights = lend_array(weights)
        self._optimizer, reclaim_optimizer = lend_array(optimizer)
        # It holds no reference to this state. A caller that drops the state before the call, and
        # does not yield in between, gets the memory of each array that nothing else refers to.
        self.create_draft: Callable[[], StateDraft]
        self.create_draft = lambda: StateDraft(reclaim_weights(), reclaim_optimizer())
        # The packed first and second moments and, with error feedback, the residuals.
        self.optimizer_rows = _view_optimizer_rows(self._optimizer, len(weights))
        self.second_moments: Int16Array = self.optimizer_rows[1]
        self.step_count: int = _OPTIMIZER_HEADER.unpack_from(self._optimizer.data)[2]
        self.weights_digest, self.optimizer_digest = digests or map(hash_object, self.to_buffers())

    @classmethod
    def from_weights(cls, recipe: Recipe, weights: Int32Array) -> Self:
        """Return the state before the first round. The caller must not modify `weights` later."""
        weights = view_read_only(weights.astype(np.int32, casting="safe", copy=False))
        return cls(weights, _allocate_optimizer(recipe, len(weights)))

    @classmethod
    def from_rows(
        cls, recipe: Recipe, weights: Int32Array, rows: Int16Array, step_count: int
    ) -> Self:
        """Continue another run's optimizer. Residuals are dropped, or start at zero, as needed."""
        optimizer, row_count = (
            _allocate_optimizer(recipe, len(weights)),
            _count_optimizer_rows(recipe),
        )
        _OPTIMIZER_HEADER.pack_into(
            optimizer.data, 0, OPTIMIZER_FORMAT_VERSION, row_count, step_count
        )
        _view_optimizer_rows(optimizer, len(weights))[: len(rows)] = rows[:row_count]
        return cls(view_read_only(weights), optimizer)

    @classmethod
    def from_buffers(cls, weights_data: Buffer, optimizer_data: Buffer) -> Self:
        """Invert `to_buffers`. The caller compares the state's digests with the ledger."""
        weights = deserialize_weights(weights_data)
        row_bytes = len(optimizer_data) - _OPTIMIZER_HEADER.size
        if row_bytes <= 0:
            raise DecodingError(f"optimizer state has only {len(optimizer_data)} bytes")
        version, row_count, _ = _OPTIMIZER_HEADER.unpack_from(optimizer_data)
        if version != OPTIMIZER_FORMAT_VERSION:
            raise DecodingError(
                f"optimizer state has version={version}, expected {OPTIMIZER_FORMAT_VERSION}"
            )
        if row_count not in (2, 3) or row_bytes != 2 * row_count * len(weights):
            raise DecodingError(
                f"optimizer state of {len(optimizer_data)} bytes does not match "
                f"row_count={row_count} and parameter_count={len(weights)}"
            )
        return cls(weights, view_read_only(np.frombuffer(optimizer_data, np.uint8)))

    def to_buffers(self) -> tuple[memoryview, memoryview]:
        """Return the weights and the optimizer state. Their digests are `hash_object` of these."""
        return serialize_weights(self.weights), self._optimizer.data


def count_optimizer_bytes(recipe: Recipe, parameter_count: int) -> int:
    return _OPTIMIZER_HEADER.size + 2 * _count_optimizer_rows(recipe) * parameter_count


def _count_optimizer_rows(recipe: Recipe) -> int:
    return 3 if recipe.optimizer.error_feedback else 2


def _allocate_optimizer(recipe: Recipe, parameter_count: int) -> ByteArray:
    row_count = _count_optimizer_rows(recipe)
    optimizer = allocate_array(count_optimizer_bytes(recipe, parameter_count), np.uint8)
    optimizer.fill(0)
    _OPTIMIZER_HEADER.pack_into(optimizer.data, 0, OPTIMIZER_FORMAT_VERSION, row_count, 0)
    return optimizer


def _view_optimizer_rows(optimizer: ByteArray, parameter_count: int) -> Int16Array:
    return optimizer[_OPTIMIZER_HEADER.size :].view("<i2").reshape(-1, parameter_count)


def count_int32_updates(recipe: Recipe) -> int:
    """Return how many valid updates can be summed without overflowing an int32 total."""
    max_value = min(recipe.norm_cap * math.isqrt(CHUNK_PARAMETERS), 2 * MAX_MAGNITUDE)
    return np.iinfo(np.int32).max // max_value


class StripeSum:
    """The exact sum of validated update payloads. One thread at a time may use it."""

    def __init__(self, recipe: Recipe, stripe_index: int, *, is_zeroed: bool = True) -> None:
        self._codec = create_codec(recipe.update_codec)
        self._max_int32_count = count_int32_updates(recipe)
        parameter_count = len(recipe.get_stripe_range(stripe_index))
        self.totals: Accumulator = allocate_array(parameter_count, np.int32)
        if is_zeroed:
            self.totals.view(np.uint8).fill(0)  # For bytes, NumPy calls memset.
        self.update_count = 0
        # A result of `compute_digest`, until the next change of the totals.
        self.early_digest: Digest | None = None

    @classmethod
    def from_buffer(
        cls, recipe: Recipe, stripe_index: int, data: Buffer, update_count: int
    ) -> Self:
        """Invert `to_buffer`. The caller compares the sum's digest with the ledger."""
        stripe_sum = cls(recipe, stripe_index, is_zeroed=False)
        width, remainder = divmod(len(data), len(stripe_sum.totals))
        if remainder or width not in TOTAL_WIDTHS:
            raise DecodingError(
                f"a sum of {len(data)} bytes does not match "
                f"parameter_count={len(stripe_sum.totals)}"
            )
        if width > stripe_sum.totals.itemsize:
            stripe_sum.totals = stripe_sum.totals.astype(np.int64)
        np.copyto(stripe_sum.totals, np.frombuffer(data, f"<i{width}"))
        stripe_sum.update_count = update_count
        stripe_sum.add_payloads(())  # Widens the totals if a subtraction could overflow them.
        return stripe_sum

    def compute_width(self) -> int:
        """Return the smallest of `TOTAL_WIDTHS` that holds every total."""
        magnitude = max(-int(self.totals.min()), int(self.totals.max()))
        return np.min_scalar_type(-magnitude - 1).itemsize

    def to_buffer(self) -> memoryview:
        """Return the totals as little-endian integers of the smallest width that holds them."""
        return self.totals.astype(f"<i{self.compute_width()}", copy=False).view(np.uint8).data

    def add_payloads(self, payloads: Sequence[Buffer]) -> None:
        """Add payloads that passed `Codec.validate` under the recipe's norm cap.

        Each call reads and writes all totals once, so batches are faster on large stripes.
        """
        self._codec.accumulate(payloads, self.reserve_totals(len(payloads)))
        self.update_count += len(payloads)

    def reserve_totals(self, payload_count: int) -> Accumulator:
        """Return the totals, wide enough for `payload_count` more payloads."""
        update_count, self.early_digest = self.update_count + payload_count, None
        if update_count > MAX_UPDATE_COUNT:
            raise ValueError(f"update_count={update_count} exceeds {MAX_UPDATE_COUNT}")
        if update_count > self._max_int32_count:
            self.totals = self.totals.astype(np.int64, copy=False)
        return self.totals

    def subtract_payloads(self, payloads: Sequence[Buffer]) -> None:
        """Remove payloads that were added before."""
        if len(payloads) > self.update_count:
            raise ValueError(
                f"cannot subtract {len(payloads)} payloads at update_count={self.update_count}"
            )
        self.early_digest = None
        self._codec.accumulate(payloads, self.totals, sign=-1)
        self.update_count -= len(payloads)

    def compute_digest(self) -> Digest:
        return hash_totals(self.update_count, [self.totals])


class TotalsHasher:
    """Hashes the update count and the concatenated totals, all as little-endian int64.

    Each block is a whole subtree of BLAKE3, which then fills all of its SIMD lanes.
    """

    def __init__(self, update_count: int) -> None:
        self._hasher = create_hasher("aggregate").update(update_count.to_bytes(8, "little"))
        self._buffer = np.empty(_HASHED_BLOCK_TOTALS, "<i8")
        self._hashed_count = len(get_domain_prefix("aggregate")) // 8 + 1

    def update(self, totals: Accumulator) -> None:
        while len(totals):
            count = min(len(totals), len(self._buffer) - self._hashed_count % len(self._buffer))
            self._buffer[:count], totals = totals[:count], totals[count:]
            self._hasher.update(self._buffer[:count].view(np.uint8).data)
            self._hashed_count += count

    def digest(self) -> Digest:
        return self._hasher.digest()


def hash_totals(update_count: int, parts: Iterable[Accumulator]) -> Digest:
    hasher = TotalsHasher(update_count)
    for totals in parts:
        hasher.update(totals)
    return hasher.digest()


class StateDraft:
    """A state without digests, which steps change in place. Call `copy_shared_arrays` first."""

    def __init__(self, weights: Int32Array, optimizer: ByteArray) -> None:
        self.weights, self.optimizer = weights, optimizer

    def list_shared_arrays(self) -> list[Int32Array | ByteArray]:
        return [array for array in (self.weights, self.optimizer) if not array.flags.writeable]

    def copy_shared_arrays(self) -> Self:
        if not self.weights.flags.writeable:
            self.weights = copy_array(self.weights)
        if not self.optimizer.flags.writeable:
            self.optimizer = copy_array(self.optimizer)
        return self

    def start_step(self, recipe: Recipe, stripe_sum: StripeSum) -> Callable[[range], bytes]:
        """Count one step. Return a function that takes it for a range, and returns that delta.

        Ranges start at multiples of `BLOCK_PARAMETERS`. Threads may take different ones at once.
        """
        if len(stripe_sum.totals) != len(self.weights):
            raise ValueError(
                f"sum has {len(stripe_sum.totals)} parameters, but state has {len(self.weights)}"
            )
        step_part = self.start_part_steps(recipe, stripe_sum.update_count)
        totals = stripe_sum.totals
        return lambda part: step_part(part.start, totals[part.start : part.stop])

    def start_part_steps(self, recipe: Recipe, update_count: int) -> PartStep[bytes]:
        """Like `start_step`, for a caller that has only a part of the totals at a time."""
        codec = create_codec(recipe.delta_codec)
        if not update_count:
            return lambda _, totals: bytes(codec.get_encoded_bytes(len(totals)))
        step_number = self._count_step()
        constants = update_count, step_number, *scale_rates(recipe, step_number)

        if type(codec) is TopKCodec:

            def step_fused(start: int, totals: Accumulator) -> bytes:
                weights, (firsts, seconds, *residuals) = self._view_part(start, totals)
                rows = firsts, seconds, residuals[0] if residuals else firsts[:0]
                payload = np.zeros(codec.get_encoded_bytes(len(totals)), np.uint8)
                records = payload.reshape(-1, codec.get_encoded_bytes(CHUNK_PARAMETERS))
                step_chunks(totals, constants, weights, rows, records, codec.layout)
                return payload.tobytes()

            return step_fused

        def step_block(start: int, totals: Accumulator) -> bytes:
            weights, rows = self._view_part(start, totals)
            steps = compute_steps(totals, *constants, weights, rows[0], rows[1])
            if recipe.optimizer.error_feedback:
                steps += rows[2]
            limit_steps(steps, weights)
            payload = codec.encode(steps, norm_cap=None)
            codec.accumulate([payload], weights)
            if recipe.optimizer.error_feedback:
                codec.accumulate([payload], steps, sign=-1)
                rows[2] = steps.clip(-MAX_RESIDUAL, MAX_RESIDUAL, out=steps)
            return payload

        return lambda start, totals: b"".join(
            step_block(start + offset, totals[offset : offset + BLOCK_PARAMETERS])
            for offset in range(0, len(totals), BLOCK_PARAMETERS)
        )

    def start_moment_updates(self, update_count: int) -> PartStep[None]:
        """Like `start_part_steps`, but the weights and the residuals stay as they are."""
        if not update_count:
            return lambda _start, _totals: None
        step_number = self._count_step()

        def update_part(start: int, totals: Accumulator) -> None:
            _, rows = self._view_part(start, totals)
            update_moments(totals, update_count, step_number, rows[0], rows[1])

        return update_part

    def _count_step(self) -> int:
        """Return the number of the new step, which counts from 1."""
        *format_fields, step_count = _OPTIMIZER_HEADER.unpack_from(self.optimizer.data)
        _OPTIMIZER_HEADER.pack_into(self.optimizer.data, 0, *format_fields, step_count + 1)
        return int(step_count) + 1

    def _view_part(self, start: int, totals: Accumulator) -> tuple[Int32Array, Int16Array]:
        """The kernels read through addresses, so their memory safety rests on this check."""
        stop = start + len(totals)
        if not (totals.flags.c_contiguous and 0 <= start <= stop <= len(self.weights)):
            raise ValueError(
                f"totals from {start=} to {stop=} must be contiguous, and within "
                f"parameter_count={len(self.weights)}"
            )
        rows = _view_optimizer_rows(self.optimizer, len(self.weights))
        return self.weights[start:stop], rows[:, start:stop]

    def to_buffers(self) -> tuple[memoryview, memoryview]:
        return serialize_weights(self.weights), self.optimizer.data

    def to_state(self, digests: Sequence[Digest] = ()) -> StripeState:
        """The draft must not be used afterwards."""
        return StripeState(self.weights, self.optimizer, digests)


def advance_stripe(
    recipe: Recipe, state: StripeState, stripe_sum: StripeSum
) -> tuple[StripeState, bytes, StripeResult]:
    """Return the next state, the encoded delta and their digests. No argument is modified."""
    draft = state.create_draft().copy_shared_arrays()
    delta = draft.start_step(recipe, stripe_sum)(range(len(draft.weights)))
    state = draft.to_state()
    digests = hash_object(delta), state.weights_digest, state.optimizer_digest
    return state, delta, StripeResult(stripe_sum.compute_digest(), *digests)


def apply_delta(recipe: Recipe, weights: Int32Array, payload: Buffer, sign: int = 1) -> Int32Array:
    """Return `weights` plus `sign` times a delta, as a new array. The caller checks its digest."""
    next_weights = allocate_array(len(weights), np.int32)
    np.copyto(next_weights, weights, casting="safe")
    create_codec(recipe.delta_codec).accumulate([payload], next_weights, sign)
    return next_weights


# By stripe index: the weights, or the whole state if the run inherits an optimizer.
InitialStripeSource = Callable[[int], Int32Array | StripeState]


def build_initial_state(recipe: Recipe, stripe: Int32Array | StripeState) -> StripeState:
    return stripe if isinstance(stripe, StripeState) else StripeState.from_weights(recipe, stripe)


def compute_initial_checkpoint(
    recipe: Recipe, create_stripe_weights: InitialStripeSource
) -> Checkpoint:
    """Hash `create_stripe_weights(stripe_index)` for every stripe, holding one at a time."""
    weights_digests, optimizer_digests = [], []
    for stripe_index in range(recipe.stripe_count):
        state = build_initial_state(recipe, create_stripe_weights(stripe_index))
        weights_digests.append(state.weights_digest)
        optimizer_digests.append(state.optimizer_digest)
    return Checkpoint(tuple(weights_digests), tuple(optimizer_digests))
