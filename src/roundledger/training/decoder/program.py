"""The decoder as a `Program`: settings, data shards, traced steps and evaluation."""

import struct
from collections.abc import Mapping, Sequence
from functools import cached_property, partial
from typing import ClassVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import Dataset
from roundledger.training.decoder.compiler import CompiledRoutine
from roundledger.training.decoder.model import (
    PARAMETERS,
    TOKENS,
    Dimensions,
    Instruction,
    Routine,
    build_inference_routine,
    build_training_routine,
)
from roundledger.training.decoder.operations import (
    MAX_INNER_DIMENSION,
    ONE,
    STEP_SIZE,
    VALUE_LIMIT,
    VOCABULARY_SIZE,
    WEIGHT_LIMIT,
    apply_operation,
)
from roundledger.training.graph import Operation, OperationContext, Shape, Step, Value, ValueType
from roundledger.training.mixing import DataMix
from roundledger.training.program import (
    Program,
    Setting,
    Settings,
    build_encode_step,
    build_load_operation,
)
from roundledger.training.weights import Weights

# The last tenth of the text is held out.
HELD_OUT_DIVISOR = 10
MAX_HELD_OUT_WINDOWS = 2048


def get_dimensions(settings: Settings) -> Dimensions:
    return Dimensions(
        settings["width"],
        settings["layer_count"],
        settings["context_length"],
        settings["batch_size"],
    )


class DecoderProgram(Program):
    """Runs `local_steps` steps of normalized SGD on windows of the host's shard of the text."""

    # Longer calls are no faster, and keep a host in a stale slot. See journal/hints.md.
    MAX_FUSED_STEPS = 1
    SETTINGS: ClassVar[Mapping[str, Setting]] = {
        "local_steps": Setting(4, 1, 256, "SGD steps per contribution"),
        "batch_size": Setting(4, 1, 32, "Windows of text per step"),
        "shard_count": Setting(1, 1, 2**20, "Slices of the text, of which each host reads one"),
        "width": Setting(64, 16, 256, "Width of the residual stream, a power of two"),
        "layer_count": Setting(2, 1, 8, "Transformer layers"),
        "context_length": Setting(32, 16, 256, "Bytes per window, a power of two"),
    }
    KNOWN_ANSWER = "c97b6d113532f4fc9e807e59f1640991b9fedc942e6c849fb5648134b24c674e"

    def __init__(self, recipe: Recipe) -> None:
        super().__init__(recipe)
        self.dimensions = get_dimensions(self.settings)
        self._window_bytes = self.dimensions.context_length + 1
        byte_count = recipe.dataset.byte_count
        self._training_bytes = byte_count - byte_count // HELD_OUT_DIVISOR
        for name in ("width", "context_length"):
            if self.settings[name].bit_count() != 1:
                raise ConfigurationError(f"{name}={self.settings[name]} must be a power of two")
        if self.dimensions.token_count > MAX_INNER_DIMENSION:
            raise ConfigurationError(
                f"batch_size * context_length is {self.dimensions.token_count}; "
                f"matrix products are exact only up to {MAX_INNER_DIMENSION}"
            )
        if byte_count < (min_bytes := HELD_OUT_DIVISOR * self._window_bytes):
            raise ConfigurationError(
                f"the text has {byte_count} bytes, but the decoder needs at least {min_bytes} "
                f"with context_length={self.dimensions.context_length}"
            )

    @classmethod
    def get_tensor_shapes(cls, settings: Settings) -> dict[str, Shape]:
        return get_dimensions(settings).get_tensor_shapes()

    @classmethod
    def get_default_norm_cap(cls, settings: Settings) -> int:
        # STEP_SIZE bounds a whole tensor's step, and one of its chunks can move further.
        return 2 * STEP_SIZE * settings["local_steps"]

    def get_probe_recipe(self) -> Recipe:
        # Every step after the second has the same operations.
        settings = {**self.settings, "local_steps": min(2, self.settings["local_steps"])}
        return replace(self.recipe, program=replace(self.recipe.program, settings=settings))

    def build_steps(self) -> list[Step]:
        routine = build_training_routine(self.dimensions)
        compiled = CompiledRoutine(routine)
        load = build_load_operation(self.recipe, "load_weights", WEIGHT_LIMIT)
        step_count = self.settings["local_steps"]
        # The parameters before each step, and after the last.
        names = [load.name, *(f"step{index}/{PARAMETERS}" for index in range(step_count))]

        def compute_steps(
            indexes: Sequence[int], context: OperationContext, values: Mapping[str, Value]
        ) -> dict[str, Value]:
            # Slicing saturates too, so base stripes need only be joined, and one needs no copy.
            parts = [values[name] for name in ([names[indexes[0]]] if indexes[0] else load.inputs)]
            parameters = np.concatenate(parts) if len(parts) > 1 else parts[0]
            results = compiled.compute_results(parameters, context.data)
            return {names[index + 1]: row for index, row in zip(indexes, results, strict=True)}

        steps = []
        for index in range(step_count):
            # Loading is not a step of its own, because anyone could derive that step's digest.
            operations = [] if index else [load]
            operations += self._build_operations(routine, index, names[index])
            steps.append(Step(operations, compute_steps))
        return [*steps, build_encode_step(self.recipe, names[-1])]

    def select_windows(self, step_index: int, round_number: int, host_index: int) -> list[range]:
        """Return the windows of one step. Shards partition the offsets at which windows start."""
        shard_count, batch_size = self.settings["shard_count"], self.dimensions.batch_size
        shard_index, windows = host_index % shard_count, []
        key = encode((self.recipe.seed, round_number, host_index, step_index))
        stream = create_hasher("decoder-windows").update(key).digest(8 * batch_size)
        for (draw,) in struct.iter_unpack("<Q", stream):
            sample = self._mix.locate_sample(draw)
            offsets = sample.byte_offsets or range(self._training_bytes)
            offset_count = len(offsets) - self._window_bytes + 1
            shard_start = shard_index * offset_count // shard_count
            shard_size = max(1, (shard_index + 1) * offset_count // shard_count - shard_start)
            offset = offsets[shard_start + sample.position % shard_size]
            windows.append(range(offset, offset + self._window_bytes))
        return windows

    @cached_property
    def _mix(self) -> DataMix:
        return DataMix(self.training, self._window_bytes)

    def get_held_out_ranges(self) -> list[range]:
        stop = self.recipe.dataset.byte_count - self._window_bytes + 1
        min_stride = -((self._training_bytes - stop) // MAX_HELD_OUT_WINDOWS)
        offsets = range(self._training_bytes, stop, max(self.dimensions.context_length, min_stride))
        return [range(offset, offset + self._window_bytes) for offset in offsets]

    def compute_loss(self, weights: Weights, dataset: Dataset) -> float:
        parameters = weights.concatenate_stripes()
        data = dataset.read_ranges(self.get_held_out_ranges())
        windows = np.frombuffer(data, np.uint8).reshape(-1, self._window_bytes)
        total = 0.0
        for start in range(0, len(windows), self.dimensions.batch_size):
            batch = windows[start : start + self.dimensions.batch_size]
            total += sum_cross_entropy(self._run_inference(parameters, batch), batch)
        return total / (len(windows) * self.dimensions.context_length)

    def compute_logits(self, weights: Weights, prompt: bytes) -> NDArray[np.float64]:
        # The model has no start token, so an empty prompt stands for the start of a line.
        window = np.frombuffer(prompt[-self.dimensions.context_length :] or b"\n", np.uint8)
        logits = self._run_inference(weights.concatenate_stripes(), window[np.newaxis])
        return logits[len(window) - 1, :]

    @cached_property
    def _inference_routine(self) -> CompiledRoutine:
        return CompiledRoutine(build_inference_routine(self.dimensions))

    def _run_inference(self, parameters: Value, windows: Value) -> NDArray[np.float64]:
        """Return the logits at each position of `windows`, which is padded to a whole batch."""
        tokens = np.zeros(self.dimensions.tokens_shape, np.uint8)
        tokens[: windows.shape[0], : windows.shape[1]] = windows
        logits = self._inference_routine.compute_results(parameters, tokens.tobytes())
        row_count = len(windows) * self.dimensions.context_length
        return logits.reshape(-1, VOCABULARY_SIZE)[:row_count] / ONE

    def _build_operations(self, routine: Routine, step_index: int, source: str) -> list[Operation]:
        """Return the operations that compute the parameters that follow the value `source`."""

        def qualify_name(name: str) -> str:
            return source if name == PARAMETERS else f"step{step_index}/{name}"

        load_tokens = Operation(
            qualify_name(TOKENS),
            (),
            ValueType(routine.tokens_shape, np.uint8),
            lambda context: np.frombuffer(context.data, np.uint8).reshape(routine.tokens_shape),
            partial(self.select_windows, step_index),
        )
        operations = [
            Operation(
                qualify_name(instruction.name),
                tuple(map(qualify_name, instruction.inputs)),
                ValueType(instruction.shape, np.int32, VALUE_LIMIT),
                partial(_compute_instruction, instruction),
            )
            for instruction in routine.instructions
        ]
        join_tensors = Operation(
            f"step{step_index}/{PARAMETERS}",
            tuple(map(qualify_name, routine.outputs)),
            ValueType((self.parameter_count,), np.int32, VALUE_LIMIT),
            lambda context, *tensors: np.concatenate(tensors, axis=None),
        )
        return [load_tokens, *operations, join_tensors]


def sum_cross_entropy(logits: NDArray[np.float64], windows: Value) -> float:
    """Return the total loss, in nats, of predicting each window's bytes after its first."""
    # Logits saturate at 64, so the exponentials cannot overflow.
    target_logits = logits[np.arange(len(logits)), windows[:, 1:].reshape(-1)]
    return float((np.log(np.exp(logits).sum(axis=1)) - target_logits).sum())


def _compute_instruction(
    instruction: Instruction, context: OperationContext, *inputs: Value
) -> Value:
    return apply_operation(instruction.opcode, inputs, instruction.arguments)
