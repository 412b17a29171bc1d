"""Selects a device's backend, and runs single operations on it or on the reference."""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from importlib.util import find_spec
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.training.llama import reference
from roundledger.training.llama.calls import Call, Symbol, iterate_leaves
from roundledger.training.llama.cpu_threads import ThreadedFunctions
from roundledger.training.llama.model import Backend, Quantized
from roundledger.training.llama.placement import count_threads, parse_device
from roundledger.training.llama.segments import iterate_segments
from roundledger.training.values import Value

# Older GPUs lack int8 matrix instructions that Triton can use.
MIN_CAPABILITY = 80
# These take whole parameter vectors, which a small GPU cannot hold.
_ELEMENTWISE_NAMES = ("convert_weights", "update_means", "update_variances", "update_weights")


def _get_capability(gpu_index: int) -> int:
    major, minor = torch.cuda.get_device_capability(gpu_index)
    return int(10 * major + minor)


def list_gpus(name: str = "auto") -> list[str]:
    """Return the usable GPUs that `name` can stand for, the largest first."""
    has_cuda = not name.startswith("cpu") and torch.version.cuda and find_spec("triton")
    indexes = [
        index
        for index in range(torch.cuda.device_count() if has_cuda else 0)
        if name in ("auto", "cuda", f"cuda:{index}") and _get_capability(index) >= MIN_CAPABILITY
    ]
    indexes.sort(key=lambda index: -torch.cuda.get_device_properties(index).total_memory)
    return [f"cuda:{index}" for index in indexes]


@cache
def load_backend(device: str) -> Backend:
    """Return the functions for cpu, cpu:THREADS, cuda, cuda:INDEX, or auto for the best present.

    A slash and a `Placement` may follow.
    """
    name, placement = parse_device(device)
    if not re.fullmatch(r"auto|cpu(:[1-9][0-9]{0,2})?|cuda(:[0-9]{1,3})?", name):
        raise ConfigurationError(
            f"device={name!r} is not auto, cpu, cpu:THREADS, cuda or cuda:INDEX"
        )
    if gpus := list_gpus(name):
        from roundledger.training.llama import gpu

        name = gpus[0]
        functions = gpu.create_functions(name, _get_capability(torch.device(name).index))
    elif not name.startswith("cuda"):
        from roundledger.training.llama import cpu

        name, functions = name.replace("auto", "cpu"), reference.FUNCTIONS | cpu.FUNCTIONS
        if (thread_count := count_threads(name)) > 1:
            functions |= ThreadedFunctions(functions, thread_count).create_functions()
    else:
        raise ConfigurationError(
            f"device={name!r} needs an NVIDIA GPU of compute capability {MIN_CAPABILITY / 10} "
            "or above, a CUDA build of PyTorch, and Triton"
        )
    return SimpleNamespace(**reference.FUNCTIONS | functions, name=name, placement=placement)


def read_free_bytes(device: str) -> int | None:
    """Return the memory of a GPU that this process can use, or None for the CPU."""
    if (name := load_backend(device).device) == "cpu":
        return None
    return int(torch.cuda.mem_get_info(name)[0] + torch.cuda.memory_reserved(name))


def convert_to_tensor(value: Value) -> Tensor:
    """Share the memory of `value`. PyTorch has no read-only tensors, so callers must not write."""
    tensor = torch.from_dlpack(np.require(value, requirements=["C", "A"]))
    return tensor.view(torch.bfloat16) if tensor.dtype == torch.int16 else tensor


def convert_to_array(tensor: Tensor) -> Value:
    bits = tensor.view(torch.int16) if tensor.dtype == torch.bfloat16 else tensor
    array: Value = bits.cpu().numpy()
    return array


def _bind_arguments(arguments: Sequence[Any], tensors: Iterator[Tensor]) -> Iterator[Any]:
    for argument in arguments:
        if isinstance(argument, Quantized):
            yield Quantized(*_bind_arguments(argument, tensors))
        else:
            yield next(tensors) if isinstance(argument, Symbol) else argument


def _apply_function(
    function: Callable[..., Any], call: Call, tensors: Iterator[Tensor], output_index: int
) -> Value:
    results = function(*_bind_arguments(call.arguments, tensors))
    return convert_to_array(list(iterate_leaves(results))[output_index])


def run_elementwise(backend: Backend, function_name: str, arguments: Sequence[Any]) -> Value:
    """Apply a function to one segment of its vectors at a time. The first argument is a vector."""
    size, function, output = len(arguments[0]), getattr(backend, function_name), None
    for bounds in iterate_segments(size):
        parts = (
            (item[bounds] if len(item) == size else item).to(backend.device)
            if isinstance(item, Tensor)
            else item
            for item in arguments
        )
        result = function(*parts)
        output = torch.empty(size, dtype=result.dtype) if output is None else output
        output[bounds] = result
    return convert_to_array(output)


def run_call(device: str, call: Call, inputs: Sequence[Value], output_index: int) -> Value:
    # A constant can be a whole vector too, and is the same on every device.
    backend = load_backend("cpu" if call.function_name == "create_constant" else device)
    if call.function_name in _ELEMENTWISE_NAMES:
        arguments = _bind_arguments(call.arguments, map(convert_to_tensor, inputs))
        return run_elementwise(backend, call.function_name, list(arguments))
    with backend.select_device():
        tensors = (convert_to_tensor(value).to(backend.device) for value in inputs)
        return _apply_function(getattr(backend, call.function_name), call, tensors, output_index)


class _PortabilityCheck(TorchFunctionMode):  # type: ignore[misc]
    """Rejects the two results that IEEE 754 leaves to the machine, before anything reads them.

    They are the bits of a NaN and the integer for a float that is out of range. No step produces
    either, whatever its base weights, but two liars can agree on inputs that do.
    """

    def __torch_function__(
        self, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **kwargs or {})
        if function is Tensor.int and not args[0].abs().max().item() < 2**31:
            raise VerificationError("the inputs lead to a number that int32 cannot hold")
        if isinstance(result, Tensor) and result.is_floating_point() and result.isnan().any():
            raise VerificationError("the inputs lead to a NaN")
        return result


def run_reference(call: Call, inputs: Sequence[Value], output_index: int) -> Value:
    """Run `call` on unverified inputs. All machines return the same bytes, or all raise."""
    tensors = list(map(convert_to_tensor, inputs))
    if not all(tensor.isfinite().all() for tensor in tensors if tensor.is_floating_point()):
        raise VerificationError(f"an input of {call.function_name} is not finite")
    with _PortabilityCheck(), np.errstate(invalid="raise"):
        function = reference.FUNCTIONS[call.function_name]
        return _apply_function(function, call, iter(tensors), output_index)
