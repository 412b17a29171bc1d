"""The Llama architecture as a `Program`. Only computing with it imports PyTorch."""

import math
from collections.abc import Mapping, Sequence
from functools import cached_property, partial
from typing import Any, ClassVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import Dataset
from roundledger.training.graph import (
    DeferredStep,
    Operation,
    OperationContext,
    Step,
    get_base_name,
)
from roundledger.training.llama.builder import build_matrix_type, require_modules
from roundledger.training.llama.calls import Symbol
from roundledger.training.llama.dimensions import SETTINGS, Dimensions
from roundledger.training.llama.encoding import build_encode_step
from roundledger.training.llama.memory import estimate_cpu_needs, select_placement
from roundledger.training.llama.model import UPDATE_UNITS, AdamState, create_state, run_step
from roundledger.training.llama.placement import count_threads, format_device, parse_device
from roundledger.training.llama.tracer import Tracer
from roundledger.training.llama.windows import (
    parse_windows,
    select_held_out_windows,
    select_windows,
)
from roundledger.training.mixing import DataMix
from roundledger.training.optimizer import WEIGHT_FRACTION_BITS
from roundledger.training.program import MemoryNeeds, Program, Setting, Settings
from roundledger.training.step_trace import estimate_trace_bytes
from roundledger.training.values import ResidentValue, Shape, Value, ValueType
from roundledger.training.weights import Weights


class LlamaProgram(Program):
    """Runs `local_steps` steps of Adam on windows of tokens from one shuffle of the dataset."""

    SETTINGS: ClassVar[Mapping[str, Setting]] = SETTINGS
    KNOWN_ANSWER = "d8664de2ede03851643e2bc72b9a0141ad21224289b2e7785f8179a1eea07eaf"
    MAX_FUSED_STEPS = 1

    def __init__(self, recipe: Recipe) -> None:
        super().__init__(recipe)
        self.dimensions = dimensions = Dimensions(**self.settings)
        for name in ("training_tokens", "validation_tokens"):
            if self.settings[name] <= dimensions.context_length:
                raise ConfigurationError(
                    f"the data has {name}={self.settings[name]}, which must exceed "
                    f"context_length={dimensions.context_length}"
                )
        token_count = dimensions.training_tokens + dimensions.validation_tokens
        if token_count * dimensions.token_bytes > recipe.dataset.byte_count:
            raise ConfigurationError(
                f"a dataset of {recipe.dataset.byte_count} bytes cannot hold {token_count} tokens"
            )

    @classmethod
    def get_tensor_shapes(cls, settings: Settings) -> dict[str, Shape]:
        return Dimensions(**settings).get_tensor_shapes()

    @classmethod
    def get_default_norm_cap(cls, settings: Settings) -> int:
        # No Adam step exceeds about 4.5 times the learning rate, and few come near that.
        return 4 * UPDATE_UNITS * settings["local_steps"]

    @classmethod
    def select_device(cls, name: str) -> str:
        if name == "cpu":
            return name
        require_modules("torch")
        from roundledger.training.llama.runtime import load_backend

        backend = load_backend(name)
        return format_device(backend.name, backend.placement)

    @classmethod
    def list_devices(cls, name: str, core_count: int) -> list[str]:
        """`auto` and `cuda` stand for every GPU. A CPU's executions use all `core_count` cores."""
        require_modules("torch")
        from roundledger.training.llama.runtime import list_gpus

        name, placement = parse_device(name)
        if not (names := list_gpus(name)):
            names = [f"cpu:{core_count}" if name in ("auto", "cpu") and core_count > 1 else name]
        return [cls.select_device(format_device(item, placement)) for item in names]

    def count_threads(self) -> int:
        return count_threads(self.device)

    def fit_memory(self, execution_count: int = 1) -> MemoryNeeds:
        require_modules("torch")
        from roundledger.training.llama.runtime import read_free_bytes

        name, placement = parse_device(self.device)
        free_bytes = read_free_bytes(name)
        if free_bytes is None:
            needs = estimate_cpu_needs(self.dimensions)
        else:
            placement, needs = select_placement(
                self.dimensions, placement, free_bytes, execution_count
            )
            self.device = format_device(name, placement)
        # This program's own graph would keep the present `device`.
        trace_bytes = estimate_trace_bytes(LlamaProgram(self.recipe))
        return needs._replace(dispute_bytes=trace_bytes.memory_bytes)

    def run_self_test(self) -> None:
        require_modules("torch")
        from roundledger.training.llama.self_test import compare_backend

        # All layers have the same shapes, and only the first step differs from the others.
        program = LlamaProgram(self._replace_settings({"layer_count": 1, "local_steps": 2}))
        program.device = self.device
        compare_backend(program, [program.create_initial_weights(range(program.parameter_count))])

    def get_device_test_recipe(self) -> Recipe:
        """The largest offsets and addresses occur only at the full depth."""
        settings = {
            "local_steps": min(2, self.dimensions.local_steps),
            "training_tokens": 2**15,
            "validation_tokens": 2**13,
            "slot_count": 1,
            "held_out_windows": 1,
        }
        return replace(self._replace_settings(settings), stripe_bounds=self.recipe.stripe_bounds)

    def get_probe_recipe(self) -> Recipe:
        names = ("local_steps", "batch_size", "width", "layer_count", "kv_head_count", "mlp_width")
        data_names = ("vocabulary_size", "training_tokens", "validation_tokens")
        settings = {name: SETTINGS[name].default for name in (*names, *data_names, "head_count")}
        context_length = min(self.dimensions.context_length, SETTINGS["context_length"].default)
        return self._replace_settings({**settings, "context_length": context_length})

    def release_device(self, values: Mapping[str, Any]) -> None:
        for value in values.values():
            if isinstance(value, ResidentValue):
                value.offload()

    def create_initial_weights(self, parameter_range: range) -> NDArray[np.int32]:
        """Return gains of 1, and uniform matrices with a standard deviation of 0.02."""
        weights = super().create_initial_weights(parameter_range)
        weights *= 9
        weights >>= 5
        for offset, shape in self.dimensions.matrices.values():
            if shape[0] == 1:
                start = offset - parameter_range.start
                weights[max(start, 0) : max(start + math.prod(shape), 0)] = 2**WEIGHT_FRACTION_BITS
        return weights

    def build_steps(self) -> list[Step]:
        """Tracing a step takes 0.1 s and 4 MiB at 1.2B. All after the first have one structure."""
        recipe, dimensions = self.recipe, self.dimensions
        state: Sequence[Symbol] = [
            Symbol(get_base_name(index), ValueType((len(recipe.get_stripe_range(index)),)))
            for index in range(recipe.stripe_count)
        ]
        steps: list[Step] = []
        for index in range(min(2, dimensions.local_steps)):
            inputs, (operations, state) = state, self._trace_step(index, state)
            steps.append(Step(operations, partial(self._compute_step, inputs, state)))
        for index in range(2, dimensions.local_steps):
            inputs = state
            state = [Symbol(f"step{index}/{x.name.partition('/')[2]}", x.type) for x in inputs]
            step = DeferredStep(
                build_operations=partial(lambda *items: self._trace_step(*items)[0], index, inputs),
                compute_fused=partial(self._compute_step, inputs, state),
                operation_count=len(operations),
                inputs=tuple(symbol.name for symbol in inputs),
                output_types={symbol.name: symbol.type for symbol in state},
                select_data=partial(self._select_windows, index),
            )
            steps.append(step)
        scale = UPDATE_UNITS / dimensions.learning_rate
        return [*steps, build_encode_step(recipe, self.device, state[0], scale)]

    def get_held_out_ranges(self) -> list[range]:
        return select_held_out_windows(self.dimensions)

    def compute_loss(self, weights: Weights, dataset: Dataset) -> float:
        require_modules("torch")
        from roundledger.training.llama.evaluation import evaluate_weights

        windows = parse_windows(self.dimensions, dataset.read_ranges(self.get_held_out_ranges()))
        return evaluate_weights(self.device, self.dimensions, weights, windows)

    def _replace_settings(self, changes: Settings) -> Recipe:
        spec = replace(self.recipe.program, settings={**self.settings, **changes})
        stripe_bounds = (0, Dimensions(**spec.settings).parameter_count)
        return replace(self.recipe, program=spec, stripe_bounds=stripe_bounds)

    def _trace_step(
        self, index: int, inputs: Sequence[Symbol]
    ) -> tuple[list[Operation], Sequence[Symbol]]:
        tracer, dimensions = Tracer(f"step{index}", self.device), self.dimensions
        if index == 0:
            weights = tracer.convert_weights(tracer.join_values(inputs))
            inputs = create_state(tracer, dimensions, weights)
        columns = self._add_token_operations(tracer, index)
        state = run_step(tracer, dimensions, index, AdamState(*inputs), *columns)
        return tracer.operations, state

    def _select_windows(self, step_index: int, round_number: int, host_index: int) -> list[range]:
        position = step_index, round_number, host_index, self.count_earlier_steps(round_number)
        return select_windows(
            self.dimensions, self.recipe.seed, *position, self._mix, self.step_stride
        )

    @cached_property
    def _mix(self) -> DataMix:
        dimensions = self.dimensions
        window_count = dimensions.slot_count * dimensions.batch_size
        return DataMix(
            self.training,
            (dimensions.context_length + 1) * dimensions.token_bytes,
            lambda round_number: self.count_earlier_steps(round_number) * window_count,
        )

    def _add_token_operations(self, tracer: Tracer, step_index: int) -> list[Symbol]:
        """Return the columns of input and of target tokens. They are too small to need tiles."""
        dimensions = self.dimensions
        load_windows = Operation(
            tracer.create_name("load_windows"),
            (),
            ValueType((dimensions.batch_size, dimensions.context_length + 1)),
            lambda context: parse_windows(dimensions, context.data),
            partial(self._select_windows, step_index),
        )
        inputs = (tracer.add_operation(load_windows).name,)
        column_type = build_matrix_type((dimensions.token_count, 1), np.int32)
        return [
            tracer.add_operation(
                Operation(tracer.create_name("select_tokens"), inputs, column_type, compute)
            )
            for compute in (partial(_select_tokens, 0), partial(_select_tokens, 1))
        ]

    def _compute_step(
        self,
        inputs: Sequence[Symbol],
        outputs: Sequence[Symbol],
        indexes: Sequence[int],
        context: OperationContext,
        values: Mapping[str, Any],
    ) -> dict[str, Any]:
        require_modules("torch")
        from roundledger.training.llama.fused import compute_step

        windows = parse_windows(self.dimensions, context.data)
        columns = [_select_tokens(offset, context, windows) for offset in (0, 1)]
        input_values = [values[symbol.name] for symbol in inputs]
        vectors = compute_step(self.device, self.dimensions, indexes[0], input_values, columns)
        return {symbol.name: vector for symbol, vector in zip(outputs, vectors, strict=False)}


def _select_tokens(offset: int, context: OperationContext, windows: Value) -> Value:
    return windows[:, offset : windows.shape[1] - 1 + offset].reshape(-1, 1)
