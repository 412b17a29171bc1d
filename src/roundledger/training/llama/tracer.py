"""The backend that records a step: each function's output types, and the inputs of each tile."""

import math
from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from roundledger.training.graph import Operation, OperationContext, Tiling
from roundledger.training.llama.builder import (
    MAX_REGION_BYTES,
    STRIP_BYTES,
    Slab,
    build_matrix_type,
)
from roundledger.training.llama.calls import Call, Symbol, list_symbols
from roundledger.training.llama.head_tracer import HeadTracer
from roundledger.training.llama.model import BFLOAT16, NORM_BLOCK_ROWS, AdamState, Quantized
from roundledger.training.values import Region, Shape, Value, ValueType


class Tracer(HeadTracer):
    def create_constant(self, shape: Shape, dtype: type, value: float) -> Symbol:
        def select_slab(region: Region) -> Slab:
            call = Call("create_constant", (tuple(map(len, region)), dtype, value))
            return Slab([], region, call)

        value_type = build_matrix_type(shape, dtype) if len(shape) == 2 else ValueType(shape, dtype)
        return self.add_call(
            Call("create_constant", (shape, dtype, value)), value_type, select_slab
        )

    def select_matrix(self, weights: Symbol, offset: int, shape: Shape) -> Symbol:
        row_count, width = shape

        def select_inputs(region: Region) -> list[Region]:
            return [(range(offset + region[0].start * width, offset + region[0].stop * width),)]

        def compute_tile(context: OperationContext, region: Region, rows: Value) -> Value:
            return rows.reshape(-1, width)[:, region[1].start : region[1].stop]

        operation = Operation(
            self.create_name("select_matrix"),
            (weights.name,),
            build_matrix_type(shape, np.float32, (STRIP_BYTES // (4 * width), width)),
            lambda context, value: value[offset : offset + row_count * width].reshape(shape),
            tiling=Tiling(select_inputs, compute_tile),
        )
        matrix = self.add_operation(operation)
        column_strip_bytes = matrix.type.tile_counts[0] * matrix.type.padded_tile_bytes
        if column_strip_bytes > MAX_REGION_BYTES:
            return self.copy_matrix(matrix)
        return self.restore_tiles(matrix)

    def join_values(self, values: Sequence[Symbol]) -> Symbol:
        offsets = [0, *accumulate(math.prod(value.shape) for value in values)]
        row_sizes = [math.prod(value.shape[1:]) for value in values]

        def select_inputs(region: Region) -> list[Region | None]:
            regions: list[Region | None] = []
            for value, offset, size in zip(values, offsets, row_sizes, strict=False):
                start, stop = (
                    (region[0].start - offset) // size,
                    -((offset - region[0].stop) // size),
                )
                rows = range(max(start, 0), min(stop, value.shape[0]))
                regions.append((rows, *value.region[1:]) if rows else None)
            return regions

        def compute_tile(context: OperationContext, region: Region, *parts: Value) -> Value:
            first_offset = next(
                offset + part[0].start * size
                for part, offset, size in zip(
                    select_inputs(region), offsets, row_sizes, strict=False
                )
                if part
            )
            joined = np.concatenate(parts, axis=None)
            return joined[region[0].start - first_offset : region[0].stop - first_offset]

        return self.add_operation(
            Operation(
                self.create_name("join_values"),
                tuple(value.name for value in values),
                ValueType((offsets[-1],), values[0].type.dtype),
                lambda context, *parts: np.concatenate(parts, axis=None),
                tiling=Tiling(select_inputs, compute_tile),
            )
        )

    def convert_weights(self, base: Symbol) -> Symbol:
        return self._add_elementwise_call("convert_weights", base)

    def gather_rows(self, embedding: Symbol, tokens: Symbol) -> Symbol:
        call, shape = (
            Call("gather_rows", (embedding, tokens)),
            (tokens.shape[0], embedding.shape[1]),
        )
        return self.add_matrix_call(call, "*c,r*->rc", shape, np.float32)

    def add_to_rows(self, matrix: Symbol, tokens: Symbol, gradient: Symbol) -> Symbol:
        call = Call("add_to_rows", (matrix, tokens, gradient))
        return self.add_matrix_call(call, "*c,**,*c->*c", matrix.shape, np.float32)

    def quantize_rows(self, values: Symbol, limb_count: int) -> Quantized:
        return self._add_quantization("quantize_rows", "r*", values, limb_count, values.shape)

    def quantize_columns(self, values: Symbol, limb_count: int) -> Quantized:
        shape = values.shape[::-1]
        return self._add_quantization("quantize_columns", "*r", values, limb_count, shape)

    def multiply_matrices(self, left: Quantized, right: Quantized, dtype: type) -> Symbol:
        call = Call("multiply_matrices", (left, right, dtype))
        signature = ("r*," if left.low else "") + "r*,r*,c*,c*->rc"
        shape = (left.high.shape[0], right.high.shape[0])
        return self.add_matrix_call(call, signature, shape, dtype)

    def compute_norm(
        self, residual: Symbol, branch: Symbol, gain: Symbol, epsilon: float
    ) -> list[Symbol]:
        call, shape = Call("compute_norm", (residual, branch, gain, epsilon)), residual.shape
        outputs = [(shape, np.float32), ((shape[0], 1), np.float32), (shape, BFLOAT16)]
        return [
            self.add_matrix_call(call, "r*,r*,**->r*", *output, index)
            for index, output in enumerate(outputs)
        ]

    def compute_norm_gradients(self, *inputs: Symbol) -> tuple[Symbol, Symbol]:
        call = Call("compute_norm_gradients", inputs)
        return (
            self.add_matrix_call(call, "r*,r*,r*,r*,**->r*", inputs[0].shape, np.float32),
            self.add_matrix_call(call, "*c,*c,*c,**,*c->*c", inputs[-1].shape, np.float32, 1),
        )

    def compute_swiglu(self, gate_up: Symbol) -> Symbol:
        shape = (gate_up.shape[0], gate_up.shape[1] // 2)
        return self.add_matrix_call(Call("compute_swiglu", (gate_up,)), "r*->r*", shape, BFLOAT16)

    def compute_swiglu_gradient(self, gradient: Symbol, gate_up: Symbol) -> Symbol:
        call = Call("compute_swiglu_gradient", (gradient, gate_up))
        return self.add_matrix_call(call, "r*,r*->r*", gate_up.shape, BFLOAT16)

    def compute_logit_gradient(self, logits: Symbol, targets: Symbol, token_count: int) -> Symbol:
        call = Call("compute_logit_gradient", (logits, targets, token_count))
        return self.add_matrix_call(call, "r*,r*->r*", logits.shape, BFLOAT16)

    def compute_row_squares(self, gradient: Symbol) -> Symbol:
        call = Call("compute_row_squares", (gradient,))
        return self.add_matrix_call(call, "r*->r*", (gradient.shape[0], 1), np.float32)

    def sum_blocks(self, squares: Symbol) -> Symbol:
        def select_slab(region: Region) -> Slab:
            start, stop = region[0].start * NORM_BLOCK_ROWS, region[0].stop * NORM_BLOCK_ROWS
            return Slab([(squares.region[0][start:stop],)], region)

        output_type = ValueType((-(-squares.shape[0] // NORM_BLOCK_ROWS),), np.float32)
        return self.add_call(Call("sum_blocks", (squares,)), output_type, select_slab)

    def compute_clip_factor(self, squares: Symbol) -> Symbol:
        call, output_type = Call("compute_clip_factor", (squares,)), ValueType((1,), np.float32)
        return self.add_call(call, output_type, lambda region: Slab([squares.region], region))

    def apply_adam(
        self, state: AdamState, gradients: list[Symbol], clip_factor: Symbol, step_size: float
    ) -> AdamState:
        inputs = self.join_values(gradients), clip_factor
        means = self._add_elementwise_call("update_means", state.means, *inputs)
        variances = self._add_elementwise_call("update_variances", state.variances, *inputs)
        weights = self._add_elementwise_call(
            "update_weights", state.weights, means, variances, step_size
        )
        return AdamState(weights, means, variances)

    def _add_elementwise_call(self, function_name: str, *arguments: Symbol | float) -> Symbol:
        call = Call(function_name, arguments)
        symbols = list_symbols(call)

        def select_slab(region: Region) -> Slab:
            return Slab([item.region if item.shape == (1,) else region for item in symbols], region)

        return self.add_call(call, ValueType(symbols[0].shape, np.float32), select_slab)

    def _add_quantization(
        self, function_name: str, labels: str, values: Symbol, limb_count: int, shape: Shape
    ) -> Quantized:
        call = Call(function_name, (values, limb_count))
        outputs = [(shape, np.int8), ((shape[0], 1), np.float32), (shape, np.int8)]
        return Quantized(
            *(
                self.add_matrix_call(call, f"{labels}->r*", *output, index)
                for index, output in enumerate(outputs[: limb_count + 1])
            )
        )
