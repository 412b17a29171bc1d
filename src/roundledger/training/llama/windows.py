"""The windows of tokens that a step or an evaluation reads."""

import numpy as np

from roundledger.protocol.digests import hash_values
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.mixing import DataMix
from roundledger.training.values import Value

_FEISTEL_ROUNDS = 4
_NO_MIX = DataMix((), 0)


def permute_index(key: tuple[int, ...], index: int, count: int) -> int:
    """Return element `index` of a shuffle of `range(count)`, in constant memory."""
    half_bits = (count.bit_length() + 1) // 2
    while True:
        left, right = divmod(index, 1 << half_bits)
        for round_index in range(_FEISTEL_ROUNDS):
            noise = int.from_bytes(hash_values("shuffle", key, round_index, right), "little")
            left, right = right, left ^ noise % (1 << half_bits)
        if (index := left << half_bits | right) < count:
            return index


def select_windows(
    dimensions: Dimensions,
    seed: int,
    step_index: int,
    round_number: int,
    host_index: int,
    earlier_step_count: int | None = None,
    mix: DataMix = _NO_MIX,
    step_stride: int = 0,
) -> list[range]:
    """Return the byte ranges of one step.

    Slots take consecutive windows of a shuffle, and each pass over the data has a new one, so an
    absent host misses different windows every time. Hosts beyond `slot_count` have their own.
    `earlier_step_count` and `step_stride` are those of `Program`, if the training is amended.
    """
    group_index, slot_index = divmod(host_index, dimensions.slot_count)
    step_stride = step_stride or dimensions.local_steps
    if earlier_step_count is None:
        earlier_step_count = (round_number - 1) * step_stride
    first_step = earlier_step_count * dimensions.slot_count + slot_index * step_stride
    start = (first_step + step_index) * dimensions.batch_size
    windows = []
    for position in range(start, start + dimensions.batch_size):
        sample = mix.locate_sample(position)
        first_token = sample.byte_offsets.start // dimensions.token_bytes
        token_count = len(sample.byte_offsets) // dimensions.token_bytes
        window_count = (
            (token_count or dimensions.training_tokens) - 1
        ) // dimensions.context_length
        pass_index, index = divmod(sample.position, window_count)
        key = seed, group_index, pass_index, *filter(None, [sample.dataset_index])
        index = permute_index(key, index, window_count)
        windows.append(_get_byte_range(dimensions, first_token + index * dimensions.context_length))
    return windows


def select_held_out_windows(dimensions: Dimensions) -> list[range]:
    """Return the byte ranges of evenly spaced windows of the validation tokens."""
    window_count = (dimensions.validation_tokens - 1) // dimensions.context_length
    count = min(window_count, dimensions.held_out_windows)
    offsets = (index * window_count // count * dimensions.context_length for index in range(count))
    return [_get_byte_range(dimensions, dimensions.training_tokens + item) for item in offsets]


def parse_windows(dimensions: Dimensions, data: bytes) -> Value:
    """Return one row per window: its input tokens, and then one more token."""
    tokens = np.frombuffer(data, f"<u{dimensions.token_bytes}").astype(np.int64)
    windows: Value = (tokens % dimensions.vocabulary_size).astype(np.int32)
    return windows.reshape(-1, dimensions.context_length + 1)


def _get_byte_range(dimensions: Dimensions, first_token: int) -> range:
    stop_token = first_token + dimensions.context_length + 1
    return range(first_token * dimensions.token_bytes, stop_token * dimensions.token_bytes)
