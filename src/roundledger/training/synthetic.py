"""A synthetic program for load tests: pseudorandom updates of any size that train nothing."""

from collections.abc import Mapping
from functools import partial
from typing import ClassVar

import numpy as np
from msgspec.structs import replace

from roundledger.protocol.digests import DIGEST_BYTES, hash_values
from roundledger.protocol.recipe import CHUNK_PARAMETERS, Recipe
from roundledger.training.codecs import Codec, create_codec
from roundledger.training.graph import (
    Operation,
    OperationContext,
    Shape,
    Step,
    Value,
    ValueType,
    get_update_name,
)
from roundledger.training.program import Program, Setting, Settings

_SEED_TYPE = ValueType((DIGEST_BYTES,), np.uint8)


class SyntheticProgram(Program):
    """Hashes the slot once per local step, then expands the result into valid encoded stripes.

    It reads neither weights nor data, and no value is larger than one encoded stripe.
    """

    SETTINGS: ClassVar[Mapping[str, Setting]] = {
        "parameter_count": Setting(100_000, 1, 2**40, "Parameters of the synthetic model"),
        "local_steps": Setting(4, 1, 4096, "Hashing steps before the update is generated"),
    }
    KNOWN_ANSWER = "7341be62c75ce22f987c72c77f0af6ed5088102b4c29327373180759faccfabd"

    @classmethod
    def get_tensor_shapes(cls, settings: Settings) -> dict[str, Shape]:
        return {"synthetic": (settings["parameter_count"],)}

    def get_probe_recipe(self) -> Recipe:
        parameter_count = min(self.parameter_count, 2 * CHUNK_PARAMETERS)
        spec = replace(
            self.recipe.program, settings={**self.settings, "parameter_count": parameter_count}
        )
        return replace(self.recipe, program=spec, stripe_bounds=(0, parameter_count))

    def build_steps(self) -> list[Step]:
        steps = []
        inputs: tuple[str, ...] = ()
        for step_index in range(self.settings["local_steps"]):
            name = f"step{step_index}/seed"
            steps.append(Step([Operation(name, inputs, _SEED_TYPE, self._advance_seed)]))
            inputs = (name,)
        codec = create_codec(self.recipe.update_codec)
        operations = []
        for index in range(self.recipe.stripe_count):
            stripe_range = self.recipe.get_stripe_range(index)
            output_type = ValueType((codec.get_encoded_bytes(len(stripe_range)),), np.uint8)
            compute = partial(self._generate_stripe, codec, stripe_range)
            operations.append(Operation(get_update_name(index), inputs, output_type, compute))
        return [*steps, Step(operations)]

    def _advance_seed(self, context: OperationContext, *previous_seeds: Value) -> Value:
        previous = [seed.tobytes() for seed in previous_seeds]
        seed = hash_values("synthetic-seed", self.recipe.seed, context.slot, previous)
        return np.frombuffer(seed, np.uint8)

    def _generate_stripe(
        self, codec: Codec, stripe_range: range, context: OperationContext, seed: Value
    ) -> Value:
        stripe_seed = hash_values("synthetic-stripe", seed.tobytes(), stripe_range.start)
        payload = codec.generate(stripe_seed, len(stripe_range), self.recipe.norm_cap)
        return np.frombuffer(payload, np.uint8)
