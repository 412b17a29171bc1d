"""A third-party `Program`: a table of next-byte logits, with one SGD step per contribution."""

import numpy as np

from roundledger.protocol.digests import hash_values
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.decoder.operations import apply_softmax, subtract_targets, sum_by_token
from roundledger.training.graph import Operation, OperationContext, Shape, Step, Value, ValueType
from roundledger.training.program import Program, Settings, build_encode_step, build_load_operation

TABLE_SHAPE = (256, 256)
WINDOW_BYTES = 257
MAX_WEIGHT = 2**19
RATE_DIVISOR = 64


def compute_gradient(context: OperationContext, weights: Value) -> Value:
    tokens = np.frombuffer(context.data, np.uint8).reshape(1, WINDOW_BYTES)
    logits = weights.reshape(TABLE_SHAPE)[tokens[0, :-1]].astype(np.int64)
    errors = subtract_targets(apply_softmax(logits, is_causal=False), tokens)
    return sum_by_token(errors, tokens).astype(np.int32).reshape(-1)


def apply_gradient(context: OperationContext, weights: Value, gradient: Value) -> Value:
    return weights - (gradient + RATE_DIVISOR // 2) // RATE_DIVISOR


class BigramProgram(Program):
    KNOWN_ANSWER = "28615a1d97350c754f02c513058f201626bff27e44ab72888f1bfedd4b84a4bb"

    def __init__(self, recipe: Recipe) -> None:
        super().__init__(recipe)
        if recipe.dataset.byte_count < WINDOW_BYTES:
            raise ConfigurationError(f"the text must have at least {WINDOW_BYTES} bytes")

    @classmethod
    def get_tensor_shapes(cls, settings: Settings) -> dict[str, Shape]:
        return {"logits": TABLE_SHAPE}

    def build_steps(self) -> list[Step]:
        vector = ValueType((self.parameter_count,))
        operations = [
            build_load_operation(self.recipe, "weights", MAX_WEIGHT),
            Operation("gradient", ("weights",), vector, compute_gradient, self.select_window),
            Operation("trained", ("weights", "gradient"), vector, apply_gradient),
        ]
        return [Step(operations), build_encode_step(self.recipe, "trained")]

    def select_window(self, round_number: int, host_index: int) -> list[range]:
        digest = hash_values("bigram-window", self.recipe.seed, round_number, host_index)
        offset = int.from_bytes(digest) % (self.recipe.dataset.byte_count - WINDOW_BYTES + 1)
        return [range(offset, offset + WINDOW_BYTES)]
