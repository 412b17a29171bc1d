"""A sum that is read in blocks gives the results of the whole array."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from roundledger.protocol.errors import DecodingError
from roundledger.protocol.recipe import LARGE_MODEL_CODEC, CodecName, CodecSpec
from roundledger.training.aggregation import StripeState, StripeSum, TotalsHasher, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import MAX_MAGNITUDE
from roundledger.training.registry import build_recipe
from roundledger.training.sum_coding import BLOCK_TOTALS, encode_sum, is_compact
from roundledger.training.sum_stream import BlockPass, StreamedSum

PARAMETER_COUNT = 3 * BLOCK_TOTALS + 4099
PAYLOAD_COUNT = 4


def build_sum(spec, parameter_count=PARAMETER_COUNT, **fields):
    settings = {"parameter_count": parameter_count}
    recipe = build_recipe("synthetic", settings, b"", update_codec=spec, **fields)
    payloads = [
        create_codec(spec).generate(bytes([index]), parameter_count, recipe.norm_cap)
        for index in range(PAYLOAD_COUNT)
    ]
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.add_payloads(payloads)
    return recipe, stripe_sum, payloads


def read_totals(streamed):
    """Return the totals and their digest, from three threads that take one block per call."""
    hasher = TotalsHasher(streamed.update_count)
    blocks = BlockPass(streamed, lambda _, totals: totals.copy(), hasher)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(blocks.process_blocks, [1] * blocks.block_count))
    return np.concatenate(blocks.list_results()), hasher.digest()


@pytest.mark.parametrize("encode", [encode_sum, StripeSum.to_buffer])
@pytest.mark.parametrize("spec", [LARGE_MODEL_CODEC, CodecSpec(), CodecSpec(CodecName.TERNARY)])
def test_blocks_equal_the_sum_without_the_removed_payloads(spec, encode):
    recipe, stripe_sum, payloads = build_sum(spec)
    streamed = StreamedSum(recipe, 0, bytes(encode(stripe_sum)), PAYLOAD_COUNT)
    streamed.subtract_payloads(payloads[:2])
    expected = StripeSum(recipe, 0)
    expected.add_payloads(payloads[2:])
    totals, digest = read_totals(streamed)
    assert np.array_equal(totals, expected.totals)
    assert digest == expected.compute_digest() == streamed.to_sum().compute_digest()


@pytest.mark.parametrize("encode", [encode_sum, StripeSum.to_buffer])
def test_a_subtraction_can_take_totals_beyond_32_bits(encode):
    recipe, stripe_sum, payloads = build_sum(LARGE_MODEL_CODEC, 50_000, norm_cap=MAX_MAGNITUDE)
    removed = create_codec(LARGE_MODEL_CODEC).decode(payloads[0], 50_000)
    stripe_sum.totals[removed.argmin()] = 2**31 - 1
    data = encode(stripe_sum)
    assert is_compact(data, 50_000) == (encode is encode_sum)
    streamed = StreamedSum(recipe, 0, data, 2**20)
    streamed.subtract_payloads(payloads[:1])
    assert np.array_equal(read_totals(streamed)[0], stripe_sum.totals.astype(np.int64) - removed)


def test_a_truncated_sum_is_refused_before_any_block_is_read():
    recipe, stripe_sum, _ = build_sum(LARGE_MODEL_CODEC)
    with pytest.raises(DecodingError):
        StreamedSum(recipe, 0, encode_sum(stripe_sum)[:-2], PAYLOAD_COUNT)


def test_a_failed_block_does_not_block_the_later_ones():
    recipe, stripe_sum, _ = build_sum(LARGE_MODEL_CODEC)
    streamed = StreamedSum(recipe, 0, encode_sum(stripe_sum), PAYLOAD_COUNT)
    blocks = BlockPass(streamed, lambda start, _: 1 / start, TotalsHasher(PAYLOAD_COUNT))
    with pytest.raises(ZeroDivisionError):
        blocks.process_blocks(1)
    blocks.process_blocks(blocks.block_count)


def test_a_streamed_step_and_a_replay_give_the_state_of_the_whole_step():
    recipe, stripe_sum, _ = build_sum(LARGE_MODEL_CODEC, delta_codec=LARGE_MODEL_CODEC)
    parent = StripeState.from_weights(recipe, np.arange(PARAMETER_COUNT, dtype=np.int32) % 999)
    _, delta, result = advance_stripe(recipe, parent, stripe_sum)
    streamed = StreamedSum(recipe, 0, encode_sum(stripe_sum), PAYLOAD_COUNT)
    stepped, replayed = (parent.create_draft().copy_shared_arrays() for _ in range(2))
    steps = BlockPass(streamed, stepped.start_part_steps(recipe, PAYLOAD_COUNT), None)
    for blocks in steps, BlockPass(streamed, replayed.start_moment_updates(PAYLOAD_COUNT), None):
        blocks.process_blocks(blocks.block_count)
    assert b"".join(steps.list_results()) == delta
    create_codec(LARGE_MODEL_CODEC).accumulate([delta], replayed.weights)
    for state in stepped.to_state(), replayed.to_state():
        assert (state.weights_digest, state.optimizer_digest) == (result.weights, result.optimizer)
