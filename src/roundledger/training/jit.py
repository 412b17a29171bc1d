"""The decorator for every compiled kernel."""

import hashlib
import inspect
import sys
from collections.abc import Callable
from enum import EnumType
from functools import cached_property
from types import ModuleType
from typing import Any, Generic, ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

P = ParamSpec("P")
R = TypeVar("R")
Scalar = TypeVar("Scalar", bound=np.generic)


class Intrinsic:
    """A function of int64 values that kernels call. `emit` takes an LLVM builder and the values."""

    def __init__(self, return_type: str, emit: Callable[..., Any]) -> None:
        self._return_type = return_type
        self.emit = emit

    @cached_property
    def _numba_type_(self) -> Any:
        import numba.core.registry
        import numba.extending

        core: Any = numba.core  # Numba does not annotate these as they are called.

        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            return self.emit(builder, *core.cgutils.unpack_tuple(builder, arguments[0]))

        def type_call(context: Any, *argument_types: Any) -> Any:
            arguments = core.types.StarArgTuple([core.types.int64] * len(argument_types))
            return core.sigutils.normalize_signature(f"{self._return_type}()")[1](
                arguments
            ), generate

        self._definition = numba.extending.intrinsic(type_call)  # Numba's reference is weak.
        context = core.registry.cpu_target.typing_context
        context.refresh()
        return context.resolve_value_type(self._definition)

    def __call__(self, *arguments: int) -> Any:
        raise TypeError(f"only a kernel can call {self.emit.__name__}")


class Kernel(Generic[P, R]):
    """A function that Numba compiles, or loads from its disk cache, at the first call.

    Importing Numba costs 0.4 s and 90 MB, which a process that calls no kernel never pays.
    """

    def __init__(self, function: Callable[P, R], **options: Any) -> None:
        self._function = function
        self._options = options

    @cached_property
    def _dispatcher(self) -> Any:
        import numba

        from roundledger.training.kernel_cache import enable_cache

        # Numba notices changes only in the kernel's own file, and names cache files after this.
        self._function.__qualname__ += f"_{self._hash_dependencies()}"
        # The NumPy error model omits zero-divisor checks, which would prevent vectorization.
        options: dict[str, Any] = {"nogil": True, "error_model": "numpy"} | self._options
        dispatcher: Any = numba.njit(**options)(self._function)
        enable_cache(dispatcher)
        return dispatcher

    def _hash_dependencies(self) -> str:
        """Hash the modules and the global constants of this kernel and of all that it calls."""
        hasher, functions = hashlib.blake2b(digest_size=8), [self._function]
        for function in functions:
            hasher.update(inspect.getsource(sys.modules[function.__module__]).encode())
            for value in map(function.__globals__.get, function.__code__.co_names):
                match value:
                    case Kernel() if value._function not in functions:
                        functions.append(value._function)
                    case Intrinsic():
                        hasher.update(
                            inspect.getsource(sys.modules[value.emit.__module__]).encode()
                        )
                    case ModuleType() if value.__name__.startswith(f"{__package__}."):
                        hasher.update(inspect.getsource(value).encode())
                    case np.ndarray():
                        hasher.update(value.tobytes())
                    case EnumType():
                        hasher.update(repr(value.__members__).encode())
                    case int() | float() | tuple() | np.generic():
                        hasher.update(f"{value!r},".encode())
        return hasher.hexdigest()

    @property
    def _numba_type_(self) -> Any:
        """Numba reads this attribute when one kernel calls another."""
        return self._dispatcher._numba_type_

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        result: R = self._dispatcher(*args, **kwargs)
        return result


def jit(function: Callable[P, R]) -> Kernel[P, R]:
    """Compile `function` lazily. It releases the GIL and does not check array bounds."""
    return Kernel(function)


def jit_inline(function: Callable[P, R]) -> Kernel[P, R]:
    """Like `jit`, for an inner kernel that neither allocates nor returns an array.

    It omits the atomic reference counts of arrays, which take as long as decoding a short record.
    """
    return Kernel(function, forceinline=True, _nrt=False)


def jit_reordered(function: Callable[P, R]) -> Kernel[P, R]:
    """Like `jit_inline`, but float sums may be reordered, so results can differ by processor."""
    return Kernel(function, _nrt=False, fastmath={"reassoc", "contract", "nsz"})


def has_cpu_feature(name: str) -> bool:
    """Return whether kernels are compiled for a processor with that LLVM feature."""
    import numba.core.registry

    features = numba.core.registry.cpu_target.target_context.codegen().magic_tuple()[2]
    return f"+{name}" in features.split(",")


def define_intrinsic(return_type: str) -> Callable[[Callable[..., Any]], Intrinsic]:
    """`return_type` is the name of a Numba type."""
    return lambda emit: Intrinsic(return_type, emit)


def view_read_only(array: NDArray[Scalar]) -> NDArray[Scalar]:
    """Return `array` as read-only, aligned and contiguous, copying it only if necessary.

    Numba compiles a kernel once per combination of these flags, so inputs are normalized.
    """
    view = array.view() if array.flags.aligned and array.flags.c_contiguous else array.copy()
    view.setflags(write=False)
    return view
