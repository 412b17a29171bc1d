"""Lowers a `Routine` to a table that `kernels.run_table` executes in one call without the GIL."""

import math
from dataclasses import dataclass
from queue import Empty, LifoQueue

import numpy as np
from numpy.typing import NDArray

from roundledger.training.decoder.model import PARAMETERS, TOKENS, Routine
from roundledger.training.graph import Shape, Value
from roundledger.training.jit import view_read_only

_CACHE_LINE_BYTES = 64
_CACHE_LINE_ELEMENTS = _CACHE_LINE_BYTES // 4
_TABLE_ROW = np.dtype(
    [
        ("opcode", np.int64),
        # (arena offset, row count, column count) of the output and of up to three inputs.
        ("operands", np.int64, (4, 3)),
        ("arguments", np.int64, (4,)),
        # Where the output is copied to in the result, or -1.
        ("result_offset", np.int64),
    ]
)


@dataclass(frozen=True)
class _Workspace:
    # Holds the tokens at offset 0, and every live matrix.
    arena: Value
    # Holds the two operands of a matrix product as float64.
    panels: Value


class CompiledRoutine:
    """Computes the same bytes as `apply_operation` on each instruction. It is thread-safe."""

    def __init__(self, routine: Routine) -> None:
        shapes = {item.name: item.shape for item in routine.instructions}
        shapes |= {TOKENS: routine.tokens_shape, PARAMETERS: (0, 0)}
        offsets, self._arena_size = _assign_offsets(routine, shapes)
        self._panels_size = 2 * max(map(math.prod, shapes.values()))
        self._token_count = math.prod(routine.tokens_shape)
        self._min_parameter_count = max(
            item.arguments[0] + math.prod(item.shape)
            for item in routine.instructions
            if PARAMETERS in item.inputs
        )
        result_offsets = {}
        self._result_size = 0
        for name in routine.outputs:
            result_offsets[name] = self._result_size
            self._result_size += math.prod(shapes[name])
        self._table = np.zeros(len(routine.instructions), _TABLE_ROW)
        for row, item in zip(self._table, routine.instructions, strict=True):
            operands = [(offsets[name], *shapes[name]) for name in (item.name, *item.inputs)]
            row["opcode"] = item.opcode
            row["operands"][: len(operands)] = operands
            row["arguments"][: len(item.arguments)] = item.arguments
            row["result_offset"] = result_offsets.get(item.name, -1)
        # Reuse avoids the page faults of memory that malloc would return to the system.
        self._idle_workspaces: LifoQueue[_Workspace] = LifoQueue()

    def compute_results(self, parameters: Value, data: bytes) -> NDArray[np.int32]:
        """Return one result per batch of tokens in `data`. Each is the next run's parameters."""
        # Imported here because it loads Numba, which a process that only reads the graph avoids.
        from roundledger.training.decoder.kernels import run_table

        tokens = np.frombuffer(data, np.uint8).reshape(-1, self._token_count)
        results = np.empty((len(tokens), self._result_size), np.int32)
        # The kernels do not check bounds.
        for vector in (parameters, *results[:-1]):
            if len(vector) < self._min_parameter_count:
                raise ValueError(
                    f"got {len(vector)} parameters, expected {self._min_parameter_count}"
                )
        workspace = self._acquire_workspace()
        parameters = view_read_only(parameters)
        run_table(self._table, parameters, tokens, workspace.arena, workspace.panels, results)
        self._idle_workspaces.put(workspace)
        return results

    def _acquire_workspace(self) -> _Workspace:
        try:
            return self._idle_workspaces.get_nowait()
        except Empty:
            return _Workspace(
                _allocate_aligned(self._arena_size, np.dtype(np.int32)),
                _allocate_aligned(self._panels_size, np.dtype(np.float64)),
            )


def _allocate_aligned(size: int, dtype: np.dtype[np.generic]) -> Value:
    byte_count = size * dtype.itemsize
    buffer = np.zeros(byte_count + _CACHE_LINE_BYTES, np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_BYTES
    return buffer[start : start + byte_count].view(dtype)


def _assign_offsets(routine: Routine, shapes: dict[str, Shape]) -> tuple[dict[str, int], int]:
    """Return each matrix's offset in the arena, and the arena's size.

    A matrix reuses the most recently freed block of its size, which is probably still cached.
    """
    sizes = {
        name: -(-math.prod(shape) // _CACHE_LINE_ELEMENTS) * _CACHE_LINE_ELEMENTS
        for name, shape in shapes.items()
    }
    last_readers = {name: item.name for item in routine.instructions for name in item.inputs}
    free_offsets: dict[int, list[int]] = {size: [] for size in sizes.values()}
    offsets = {PARAMETERS: 0, TOKENS: 0}
    arena_size = sizes[TOKENS]
    for item in routine.instructions:
        if candidates := free_offsets[sizes[item.name]]:
            offsets[item.name] = candidates.pop()
        else:
            offsets[item.name] = arena_size
            arena_size += sizes[item.name]
        for name in dict.fromkeys((*item.inputs, item.name)):
            if last_readers.get(name, name) == item.name:
                free_offsets[sizes[name]].append(offsets[name])
    return offsets, arena_size
