"""Divides the CPU backend's operations among threads, along axes that share no sum or scale."""

from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import torch
from torch import Tensor

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.model import AdamState, Quantized

# By function: the number of leading arguments that have one row for each row of the results.
_ROW_ARGUMENT_COUNTS = {
    "quantize_rows": 1,
    "compute_norm": 2,
    "compute_swiglu": 1,
    "compute_swiglu_gradient": 2,
    "compute_logit_gradient": 2,
    "compute_row_squares": 1,
}


def _map_tensors(function: Callable[..., Tensor], *trees: Any) -> Any:
    """Apply `function` to the corresponding tensors of equally nested tuples."""
    if not isinstance(trees[0], tuple):
        return None if trees[0] is None else function(*trees)
    items = [_map_tensors(function, *branches) for branches in zip(*trees, strict=True)]
    return Quantized(*items) if isinstance(trees[0], Quantized) else tuple(items)


def _select_rows(tree: Any, rows: slice) -> Any:
    return _map_tensors(lambda tensor: tensor[rows], tree)


class ThreadedFunctions:
    def __init__(self, functions: Mapping[str, Any], thread_count: int) -> None:
        self._functions = dict(functions)
        self._thread_count = thread_count
        self._pool = ThreadPoolExecutor(thread_count)

    def create_functions(self) -> dict[str, Any]:
        attention_names = "compute_attention", "compute_attention_gradients"
        return {
            **{name: partial(self._split_rows, name) for name in _ROW_ARGUMENT_COUNTS},
            **{name: partial(self._split_heads, name) for name in attention_names},
            "quantize_columns": self._quantize_columns,
            "multiply_matrices": self._multiply_matrices,
            "apply_adam": self._apply_adam,
            "map_items": self._pool.map,
        }

    def _list_slices(self, size: int, multiple: int = 1) -> Iterable[slice]:
        step = multiple * -(-size // (multiple * self._thread_count))
        return (slice(start, start + step) for start in range(0, size, step))

    def _join_parts(self, compute: Callable[[slice], Any], size: int, multiple: int = 1) -> Any:
        parts = self._pool.map(compute, self._list_slices(size, multiple))
        return _map_tensors(lambda *tensors: torch.cat(tensors), *parts)

    def _split_rows(self, name: str, *arguments: Any) -> Any:
        function, count = self._functions[name], _ROW_ARGUMENT_COUNTS[name]
        return self._join_parts(
            lambda rows: function(*_select_rows(arguments[:count], rows), *arguments[count:]),
            len(arguments[0]),
        )

    def _split_heads(self, name: str, *arguments: Any) -> Any:
        """Give each query head its own copy of its group's keys and values."""
        function, shape = self._functions[name], arguments[0].high.shape[:2]
        heads = _map_tensors(lambda item: item.expand(*shape, -1, -1).flatten(0, 1), arguments)
        heads = _map_tensors(lambda item: item.unsqueeze(1), heads)
        results = self._join_parts(lambda rows: function(*_select_rows(heads, rows)), shape.numel())
        return _map_tensors(lambda item: item.view(*shape, *item.shape[2:]), results)

    def _quantize_columns(self, values: Tensor, limb_count: int) -> Any:
        function = self._functions["quantize_columns"]
        return self._join_parts(
            lambda columns: function(values[:, columns], limb_count), values.shape[1], BLOCK_SIZE
        )

    def _multiply_matrices(self, left: Quantized, right: Quantized, dtype: type) -> Any:
        function = self._functions["multiply_matrices"]
        return self._join_parts(
            lambda rows: function(_select_rows(left, rows), right, dtype),
            len(left.high),
            BLOCK_SIZE,
        )

    def _apply_adam(self, state: AdamState, gradients: list[Tensor], *factors: Any) -> AdamState:
        futures, offset = [], 0
        for gradient in map(torch.flatten, gradients):
            for bounds in self._list_slices(len(gradient)):
                part = AdamState(*(vector[offset + bounds.start :] for vector in state))
                arguments = part, [gradient[bounds]], *factors
                futures.append(self._pool.submit(self._functions["apply_adam"], *arguments))
            offset += len(gradient)
        for future in futures:
            future.result()
        return state
