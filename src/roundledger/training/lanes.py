"""Vectors of 64 int32 or float32 lanes whose operators emit portable LLVM IR.

Numba promotes integers to 64 bits, and vectorizes a loop only after run-time checks for aliasing.
An intrinsic that is written with this class has neither cost.
"""

from collections.abc import Callable
from typing import Any, Self

from llvmlite import ir  # type: ignore[import-untyped]

LANE_COUNT = 64
INT16, INT32, INT64, FLOAT = ir.IntType(16), ir.IntType(32), ir.IntType(64), ir.FloatType()


def _define_operator(integer_name: str, float_name: str = "") -> Callable[[Any, Any], "Lanes"]:
    def emit_operator(left: "Lanes", right: "Lanes | float") -> "Lanes":
        emit = getattr(left.builder, float_name if left.is_float else integer_name)
        return Lanes(left.builder, emit(left.value, left.coerce_operand(right)))

    return emit_operator


class Lanes:
    def __init__(self, builder: Any, value: Any) -> None:
        self.builder = builder
        self.value = value
        self.is_float = value.type.element == FLOAT

    @classmethod
    def load_from(cls, builder: Any, address: Any, element_type: Any) -> Self:
        pointer = builder.inttoptr(address, ir.VectorType(element_type, LANE_COUNT).as_pointer())
        return cls(builder, builder.load(pointer, align=1))

    @classmethod
    def broadcast_scalar(cls, builder: Any, scalar: Any) -> Self:
        vector = ir.VectorType(scalar.type, LANE_COUNT)(None)
        vector = builder.insert_element(vector, scalar, INT32(0))
        zeros = ir.VectorType(INT32, LANE_COUNT)(None)
        return cls(builder, builder.shuffle_vector(vector, vector, zeros))

    def store_to(self, address: Any) -> None:
        pointer = self.builder.inttoptr(address, self.value.type.as_pointer())
        self.builder.store(self.value, pointer, align=1)

    def coerce_operand(self, operand: "Lanes | float") -> Any:
        if isinstance(operand, Lanes):
            return operand.value
        return self.value.type([float(operand) if self.is_float else operand] * LANE_COUNT)

    __add__ = _define_operator("add", "fadd")
    __sub__ = _define_operator("sub", "fsub")
    __mul__ = _define_operator("mul", "fmul")
    __truediv__ = _define_operator("", "fdiv")
    __and__ = _define_operator("and_")
    __or__ = _define_operator("or_")
    __lshift__ = _define_operator("shl")
    __rshift__ = _define_operator("ashr")

    def __abs__(self) -> "Lanes":
        if self.is_float:
            return self.call_intrinsic("fabs")
        return (self < 0).select_lanes(-self, self)

    def __neg__(self) -> "Lanes":
        emit = self.builder.fneg if self.is_float else self.builder.neg
        return Lanes(self.builder, emit(self.value))

    def __lt__(self, other: "Lanes | float") -> "Lanes":
        emit = self.builder.fcmp_ordered if self.is_float else self.builder.icmp_signed
        return Lanes(self.builder, emit("<", self.value, self.coerce_operand(other)))

    def select_lanes(self, if_true: "Lanes", if_false: "Lanes") -> "Lanes":
        return Lanes(self.builder, self.builder.select(self.value, if_true.value, if_false.value))

    def convert_to(self, element_type: Any, instruction: str) -> "Lanes":
        """`instruction` names a cast of LLVM, such as `sext` or `bitcast`."""
        vector_type = ir.VectorType(element_type, LANE_COUNT)
        return Lanes(self.builder, getattr(self.builder, instruction)(self.value, vector_type))

    def call_intrinsic(self, name: str, *operands: "Lanes | float") -> "Lanes":
        """Call `llvm.{name}`, whose arguments and result all have the type of this vector."""
        values = [self.value, *map(self.coerce_operand, operands)]
        function = self.builder.module.declare_intrinsic(
            f"llvm.{name}.v{LANE_COUNT}{self.value.type.element.intrinsic_name}",
            fnty=ir.FunctionType(self.value.type, [self.value.type] * len(values)),
        )
        return Lanes(self.builder, self.builder.call(function, values))

    def pack_mask(self) -> Any:
        """Return one bit for each lane of a comparison, as an int64."""
        return self.builder.bitcast(self.value, INT64)
