"""Fills Numba's disk cache, so that processes that start together do not each compile.

Run it after installation as `python -m roundledger.server.warmup`.
"""

from collections.abc import Iterable

from msgspec import structs

from roundledger.protocol.recipe import (
    CHUNK_PARAMETERS,
    LARGE_MODEL_UPDATE_CODEC,
    CodecName,
    CodecSpec,
    Recipe,
)
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import MAX_MAGNITUDE
from roundledger.training.hash_tree import HashTree
from roundledger.training.leverage import measure_leverages
from roundledger.training.registry import build_recipe, run_self_test
from roundledger.training.screens import StatisticsCollector
from roundledger.training.sum_coding import decode_sum, encode_sum

ALL_CODECS = (
    CodecSpec(),
    CodecSpec(CodecName.TERNARY),
    CodecSpec(CodecName.TOP_K, 64, 2),
    LARGE_MODEL_UPDATE_CODEC,
)
# Whole chunks and a partial one can have different kernels.
_PARAMETER_COUNT = CHUNK_PARAMETERS + 64
# Under the largest norm cap, the first count is summed in int32 and the second in int64.
_UPDATE_COUNTS = (1, 2**31 // MAX_MAGNITUDE)


def compile_kernels(codecs: Iterable[CodecSpec] = ALL_CODECS) -> None:
    """Compile, or load from the cache, the kernels of the decoder and of runs with `codecs`."""
    run_self_test("decoder")
    HashTree(1).hash_content(range(1), b"\0")
    for spec in codecs:
        compile_codec_kernels(spec)


def compile_codec_kernels(spec: CodecSpec) -> None:
    settings = {"parameter_count": _PARAMETER_COUNT}
    recipe = build_recipe(
        "synthetic", settings, b"", update_codec=spec, delta_codec=spec, norm_cap=MAX_MAGNITUDE
    )
    codec = create_codec(spec)
    payload = codec.generate(b"", _PARAMETER_COUNT, recipe.norm_cap)
    codec.encode(codec.decode(payload, _PARAMETER_COUNT), recipe.norm_cap)
    for update_count in _UPDATE_COUNTS:
        load_aggregation_kernels(recipe, update_count)


def load_aggregation_kernels(recipe: Recipe, update_count: int = 1) -> None:
    """Run one tiny round, so that the first real one does not wait for Numba."""
    recipe = structs.replace(recipe, stripe_bounds=(0, _PARAMETER_COUNT))
    codec = create_codec(recipe.update_codec)
    payload = bytes(codec.get_encoded_bytes(_PARAMETER_COUNT))
    codec.validate(payload, _PARAMETER_COUNT, recipe.norm_cap)
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.add_payloads([payload] * update_count)
    state = StripeState.from_weights(recipe, codec.decode(payload, _PARAMETER_COUNT))
    advance_stripe(recipe, state, stripe_sum)
    draft = state.create_draft().copy_shared_arrays()
    draft.start_moment_updates(update_count)(0, stripe_sum.totals)
    decode_sum(recipe, 0, encode_sum(stripe_sum), update_count)
    measure_leverages(recipe, state, [payload], stripe_sum)
    StatisticsCollector(recipe, 0, stripe_sum, state, sketch_seed=b"").add_payloads([0], [payload])


if __name__ == "__main__":
    compile_kernels()
