"""The decorators of the compiled rules.

Each array access is checked, and each loop is bounded by an array, so a wrong value in the table
raises an exception or gives another state digest. Numba cannot type `:=` on the call of a rule.
"""

from collections.abc import Callable
from enum import EnumType
from functools import cache, cached_property
from typing import Any, ParamSpec, TypeVar, get_args, get_origin

import numpy as np
from numpy.typing import NDArray

from roundledger.ledger.table.layout import Arrays, IntegerRows, create_arrays
from roundledger.training.jit import Kernel

P = ParamSpec("P")
R = TypeVar("R")

_OPTIONS = {"boundscheck": True, "nogil": False, "_nrt": False, "no_cfunc_wrapper": True}
_ARRAY_ALIAS: Any = NDArray
_ENTRY_POINTS: list["TypedKernel[..., Any]"] = []


@cache
def _convert_annotation(annotation: Any) -> Any:
    """Return Numba's type, or None for a generic parameter."""
    import numba

    numba_types: Any = numba.types
    typeof: Any = numba.typeof
    if annotation is Arrays:
        return typeof(create_arrays())
    if annotation in (int, float, bool):
        return typeof(annotation())
    if annotation is IntegerRows:
        return numba_types.int64[:, :]
    if isinstance(annotation, EnumType):
        return typeof(next(iter(annotation)))
    if get_origin(annotation) is tuple:
        members = list(map(_convert_annotation, get_args(annotation)))
        return None if None in members else numba_types.Tuple(members)
    # What `NDArray[...]` consists of depends on NumPy's version.
    for scalar_type in np.sctypeDict.values():
        if annotation == _ARRAY_ALIAS[scalar_type]:
            return typeof(scalar_type())[:]
    return None


class TypedKernel(Kernel[P, R]):
    """It is compiled once, for the types of its annotations, unless one of those is generic."""

    @cached_property
    def _dispatcher(self) -> Any:
        # The inherited property would show other threads a dispatcher that still compiles.
        inherited = vars(Kernel)["_dispatcher"]
        dispatcher, annotations = inherited.func(self), self._function.__annotations__
        signature = [_convert_annotation(annotations[i]) for i in annotations if i != "return"]
        if None not in signature:
            dispatcher.compile(tuple(signature))
            dispatcher.disable_compile()
        return dispatcher

    def interpret(self, *args: P.args, **kwargs: P.kwargs) -> R:
        """Run it as Python, whose integers have no bound. It must call no rule."""
        return self._function(*args, **kwargs)

    def load(self) -> None:
        if not self._dispatcher.signatures:
            raise TypeError(f"{self._function.__name__} has a generic parameter")


def kernel(function: Callable[P, R]) -> TypedKernel[P, R]:
    """Compile a function that Python calls. It allocates nothing, and keeps the GIL."""
    _ENTRY_POINTS.append(compiled := TypedKernel(function, **_OPTIONS))
    return compiled


def rule(function: Callable[P, R]) -> Kernel[P, R]:
    """Compile a function that only compiled functions call."""
    return TypedKernel(function, no_cpython_wrapper=True, **_OPTIONS)


def load_imported_kernels() -> None:
    for entry_point in _ENTRY_POINTS:
        entry_point.load()
