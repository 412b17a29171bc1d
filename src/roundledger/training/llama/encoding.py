"""The last step of a contribution, which encodes each stripe of the update."""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS, Recipe
from roundledger.training.codecs import create_codec
from roundledger.training.graph import (
    Operation,
    OperationContext,
    Step,
    Tiling,
    get_base_name,
    get_update_name,
)
from roundledger.training.llama.builder import require_modules
from roundledger.training.llama.calls import Call, Symbol
from roundledger.training.llama.placement import count_threads
from roundledger.training.values import Region, Value, ValueType


def build_encode_step(recipe: Recipe, device: str, trained: Symbol, scale: float) -> Step:
    """Return the step that encodes `scale` times the change from the base weights to `trained`."""
    operations = [
        _build_operation(recipe, device, trained, scale, index)
        for index in range(recipe.stripe_count)
    ]

    def encode_stripes(
        indexes: Sequence[int], context: OperationContext, values: Mapping[str, Value]
    ) -> dict[str, Value]:
        def encode_stripe(operation: Operation) -> tuple[str, Value]:
            inputs = (values[name] for name in operation.inputs)
            return operation.name, operation.compute(context, *inputs)

        with ThreadPoolExecutor(count_threads(device)) as pool:
            return dict(pool.map(encode_stripe, operations))

    return Step(operations, encode_stripes)


def _build_operation(
    recipe: Recipe, device: str, trained: Symbol, scale: float, stripe_index: int
) -> Operation:
    codec, stripe = create_codec(recipe.update_codec), recipe.get_stripe_range(stripe_index)
    record_bytes = codec.get_encoded_bytes(CHUNK_PARAMETERS)
    base = Symbol(get_base_name(stripe_index), ValueType((len(stripe),)))

    def compute_value(context: OperationContext, weights: Value, base_weights: Value) -> Value:
        from roundledger.training.llama.fused import encode_update

        payload = encode_update(device, weights, stripe.start, base_weights, scale, recipe)
        return np.frombuffer(payload, np.uint8)

    def select_inputs(region: Region) -> list[Region]:
        first_chunk, last_chunk = region[0][0] // record_bytes, region[0][-1] // record_bytes
        chunks = slice(first_chunk * CHUNK_PARAMETERS, (last_chunk + 1) * CHUNK_PARAMETERS)
        return [(stripe[chunks],), (base.region[0][chunks],)]

    def compute_tile(context: OperationContext, region: Region, *inputs: Value) -> Value:
        require_modules("torch")
        from roundledger.training.llama.runtime import run_reference

        update = run_reference(Call("compute_update", (trained, base, scale)), inputs, 0)
        payload = np.frombuffer(codec.encode(update, recipe.norm_cap), np.uint8)
        return payload[region[0].start % record_bytes :][: len(region[0])]

    return Operation(
        get_update_name(stripe_index),
        (trained.name, base.name),
        ValueType((codec.get_encoded_bytes(len(stripe)),), np.uint8),
        compute_value,
        tiling=Tiling(select_inputs, compute_tile),
    )
