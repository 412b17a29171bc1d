"""The architecture: one training step as a list of instructions.

The list is the only definition of the model. `program` turns each instruction into a traced
`Operation`, and `compiler` turns the whole list into one call of compiled code.
"""

import math
from dataclasses import dataclass
from itertools import accumulate

from roundledger.training.decoder.operations import (
    FRACTION_BITS,
    GRADIENT_SHIFT,
    VOCABULARY_SIZE,
    WEIGHT_LIMIT,
    Opcode,
)
from roundledger.training.graph import Shape

HEAD_WIDTH = 16
# Two more bits divide attention scores by the square root of HEAD_WIDTH.
_SCORE_SHIFT = FRACTION_BITS + 2
_PROJECTIONS = ("query", "key", "value")

# The inputs of a step, and the output of its forward pass.
PARAMETERS = "parameters"
TOKENS = "tokens"
LOGITS = "head.output"


@dataclass(frozen=True)
class Dimensions:
    width: int
    layer_count: int
    context_length: int
    batch_size: int

    @property
    def token_count(self) -> int:
        return self.batch_size * self.context_length

    @property
    def tokens_shape(self) -> Shape:
        return self.batch_size, self.context_length + 1

    def get_tensor_shapes(self) -> dict[str, Shape]:
        """Return the tensors in parameter order. A projection has the shape (inputs, outputs)."""
        width = self.width
        shapes: dict[str, Shape] = {
            "embedding": (VOCABULARY_SIZE, width),
            "positions": (self.context_length, width),
        }
        for index in range(self.layer_count):
            for projection in (*_PROJECTIONS, "projection"):
                shapes[f"layer{index}.attention.{projection}"] = (width, width)
            shapes[f"layer{index}.mlp.up"] = (width, 2 * width)
            shapes[f"layer{index}.mlp.down"] = (2 * width, width)
        shapes["head"] = (width, VOCABULARY_SIZE)
        return shapes


@dataclass(frozen=True)
class Instruction:
    """Defines the matrix `name` as `opcode(*inputs, *arguments)`."""

    name: str
    shape: Shape
    opcode: Opcode
    inputs: tuple[str, ...]
    arguments: tuple[int, ...]


@dataclass(frozen=True)
class Routine:
    """Instructions whose result is the concatenation of the matrices `outputs`."""

    tokens_shape: Shape
    instructions: tuple[Instruction, ...]
    outputs: tuple[str, ...]


def build_inference_routine(dimensions: Dimensions) -> Routine:
    """Return the forward pass, whose result is the logits."""
    builder = _Builder(dimensions)
    builder.emit_forward_pass()
    return Routine(dimensions.tokens_shape, tuple(builder.instructions.values()), (LOGITS,))


def build_training_routine(dimensions: Dimensions) -> Routine:
    """Return one local step, whose result is the next parameter vector."""
    builder = _Builder(dimensions)
    builder.emit_forward_pass()
    builder.emit_backward_pass()
    outputs = tuple(f"{tensor}.updated" for tensor in dimensions.get_tensor_shapes())
    return Routine(dimensions.tokens_shape, tuple(builder.instructions.values()), outputs)


class _Builder:
    """Each `_emit` method appends instructions and returns the name of its result."""

    def __init__(self, dimensions: Dimensions) -> None:
        self.instructions: dict[str, Instruction] = {}
        self._dimensions = dimensions
        self._head_count = dimensions.width // HEAD_WIDTH
        self._tensor_shapes = dimensions.get_tensor_shapes()
        offsets = accumulate(map(math.prod, self._tensor_shapes.values()), initial=0)
        self._tensor_offsets = dict(zip(self._tensor_shapes, offsets, strict=False))

    def emit_forward_pass(self) -> None:
        dimensions = self._dimensions
        inputs = (TOKENS, self._emit_tensor("embedding"), self._emit_tensor("positions"))
        shape = (dimensions.token_count, dimensions.width)
        hidden = self._emit("embedding.output", Opcode.EMBED_TOKENS, inputs, shape=shape)
        for index in range(dimensions.layer_count):
            hidden = self._emit_attention(f"layer{index}.attention", hidden)
            hidden = self._emit_mlp(f"layer{index}.mlp", hidden)
        self._emit_linear("head", self._emit("head.norm", Opcode.NORMALIZE_ROWS, (hidden,)))

    def emit_backward_pass(self) -> None:
        probabilities = self._emit("loss.softmax", Opcode.APPLY_SOFTMAX, (LOGITS,), False)
        gradient = self._emit("loss.gradient", Opcode.SUBTRACT_TARGETS, (probabilities, TOKENS))
        gradient = self._emit_linear_backward("head", gradient)
        gradient = self._emit_norm_backward("head.norm", gradient)
        for index in reversed(range(self._dimensions.layer_count)):
            gradient = self._emit_mlp_backward(f"layer{index}.mlp", gradient)
            gradient = self._emit_attention_backward(f"layer{index}.attention", gradient)
        shape = self._tensor_shapes["embedding"]
        self._emit("embedding.gradient", Opcode.SUM_BY_TOKEN, (gradient, TOKENS), shape=shape)
        self._emit_update("embedding")
        shape = self._tensor_shapes["positions"]
        self._emit("positions.gradient", Opcode.SUM_BY_POSITION, (gradient,), shape[0], shape=shape)
        self._emit_update("positions")

    def _emit_attention(self, block: str, hidden: str) -> str:
        normalized = self._emit(f"{block}.norm", Opcode.NORMALIZE_ROWS, (hidden,))
        query, key, value = (
            self._emit_split(self._emit_linear(f"{block}.{projection}", normalized))
            for projection in _PROJECTIONS
        )
        scores = self._emit_head_product(f"{block}.scores", query, key, "NT", _SCORE_SHIFT)
        probabilities = self._emit(f"{block}.softmax", Opcode.APPLY_SOFTMAX, (scores,), True)
        context = self._emit_head_product(f"{block}.context", probabilities, value, "NN")
        output = self._emit_linear(f"{block}.projection", self._emit_merge(context))
        return self._emit(f"{block}.residual", Opcode.ADD_MATRICES, (hidden, output))

    def _emit_attention_backward(self, block: str, gradient: str) -> str:
        query, key, value = (f"{block}.{projection}.output.split" for projection in _PROJECTIONS)
        softmax = f"{block}.softmax"
        multiply = self._emit_head_product
        at_context = self._emit_split(self._emit_linear_backward(f"{block}.projection", gradient))
        at_softmax = multiply(f"{softmax}.gradient", at_context, value, "NT")
        at_scores = self._emit(
            f"{block}.scores.gradient", Opcode.BACKPROPAGATE_SOFTMAX, (at_softmax, softmax)
        )
        at_projections = (
            multiply(f"{block}.query.output_gradient", at_scores, key, "NN", _SCORE_SHIFT),
            multiply(f"{block}.key.output_gradient", at_scores, query, "TN", _SCORE_SHIFT),
            multiply(f"{block}.value.output_gradient", softmax, at_context, "TN"),
        )
        from_query, from_key, from_value = (
            self._emit_linear_backward(f"{block}.{projection}", self._emit_merge(at_projection))
            for projection, at_projection in zip(_PROJECTIONS, at_projections, strict=True)
        )
        total = self._emit(f"{block}.norm.partial_sum", Opcode.ADD_MATRICES, (from_query, from_key))
        total = self._emit(f"{block}.norm.gradient", Opcode.ADD_MATRICES, (total, from_value))
        return self._emit_residual_backward(block, gradient, total)

    def _emit_mlp(self, block: str, hidden: str) -> str:
        normalized = self._emit(f"{block}.norm", Opcode.NORMALIZE_ROWS, (hidden,))
        expanded = self._emit_linear(f"{block}.up", normalized)
        activations = self._emit(f"{block}.relu", Opcode.MASK_INACTIVE, (expanded, expanded))
        output = self._emit_linear(f"{block}.down", activations)
        return self._emit(f"{block}.residual", Opcode.ADD_MATRICES, (hidden, output))

    def _emit_mlp_backward(self, block: str, gradient: str) -> str:
        inputs = (self._emit_linear_backward(f"{block}.down", gradient), f"{block}.relu")
        at_expanded = self._emit(f"{block}.relu.input_gradient", Opcode.MASK_INACTIVE, inputs)
        at_norm = self._emit_linear_backward(f"{block}.up", at_expanded)
        return self._emit_residual_backward(block, gradient, at_norm)

    def _emit_residual_backward(self, block: str, gradient: str, norm_gradient: str) -> str:
        inputs = (gradient, self._emit_norm_backward(f"{block}.norm", norm_gradient))
        return self._emit(f"{block}.input_gradient", Opcode.ADD_MATRICES, inputs)

    def _emit_norm_backward(self, norm: str, gradient: str) -> str:
        inputs = (gradient, self.instructions[norm].inputs[0])
        width_bits = self._dimensions.width.bit_length() - 1
        return self._emit(f"{norm}.input_gradient", Opcode.BACKPROPAGATE_NORM, inputs, width_bits)

    def _emit_linear(self, tensor: str, values: str) -> str:
        return self._emit_product(f"{tensor}.output", values, self._emit_tensor(tensor), "NN")

    def _emit_linear_backward(self, tensor: str, gradient: str) -> str:
        """Update `tensor`, and return the gradient at the input of its linear layer."""
        values = self.instructions[f"{tensor}.output"].inputs[0]
        at_input = self._emit_product(f"{tensor}.input_gradient", gradient, tensor, "NT")
        shift = FRACTION_BITS + GRADIENT_SHIFT
        self._emit_product(f"{tensor}.gradient", values, gradient, "TN", shift)
        self._emit_update(tensor)
        return at_input

    def _emit_tensor(self, tensor: str) -> str:
        shape = self._tensor_shapes[tensor]
        arguments = (self._tensor_offsets[tensor], *shape, WEIGHT_LIMIT)
        return self._emit(tensor, Opcode.SLICE_TENSOR, (PARAMETERS,), *arguments, shape=shape)

    def _emit_update(self, tensor: str) -> str:
        return self._emit(f"{tensor}.updated", Opcode.UPDATE_TENSOR, (tensor, f"{tensor}.gradient"))

    def _emit_split(self, values: str) -> str:
        """Reorder (window, position, head) into one matrix per (window, head)."""
        axes = (self._dimensions.context_length, self._head_count, HEAD_WIDTH)
        shape = (self._dimensions.token_count * self._head_count, HEAD_WIDTH)
        name = f"{values}.split"
        return self._emit(name, Opcode.SWAP_AXES, (values,), *axes, shape[1], shape=shape)

    def _emit_merge(self, values: str) -> str:
        """Invert `_emit_split`."""
        axes = (self._head_count, self._dimensions.context_length, HEAD_WIDTH)
        shape = (self._dimensions.token_count, self._dimensions.width)
        name = f"{values}.merged"
        return self._emit(name, Opcode.SWAP_AXES, (values,), *axes, shape[1], shape=shape)

    def _emit_head_product(
        self, name: str, left: str, right: str, transposes: str, shift: int = FRACTION_BITS
    ) -> str:
        batch_count = self._dimensions.batch_size * self._head_count
        return self._emit_product(name, left, right, transposes, shift, batch_count)

    def _emit_product(
        self,
        name: str,
        left: str,
        right: str,
        transposes: str,
        shift: int = FRACTION_BITS,
        batch_count: int = 1,
    ) -> str:
        """`transposes` has one letter per operand, as in BLAS: T for transposed, N for not."""
        transpose_left, transpose_right = (letter == "T" for letter in transposes)
        left_shape, right_shape = self.instructions[left].shape, self.instructions[right].shape
        shape = (
            batch_count * left_shape[1] if transpose_left else left_shape[0],
            right_shape[0] // batch_count if transpose_right else right_shape[1],
        )
        arguments = (batch_count, transpose_left, transpose_right, shift)
        return self._emit(name, Opcode.MULTIPLY_MATRICES, (left, right), *arguments, shape=shape)

    def _emit(
        self,
        name: str,
        opcode: Opcode,
        inputs: tuple[str, ...],
        *arguments: int,
        shape: Shape | None = None,
    ) -> str:
        """The default `shape` is that of the first input."""
        shape = shape or self.instructions[inputs[0]].shape
        self.instructions[name] = Instruction(name, shape, opcode, inputs, arguments)
        return name
