"""The GPU backend: Triton kernels that give the same bytes as the package `reference`."""

from functools import cache, partial
from typing import Any

import torch

from roundledger.training.llama.dimensions import Rope
from roundledger.training.llama.gpu import attention, hashing, heads, layers, linear, parameters
from roundledger.training.llama.gpu.updates import SegmentTransfers
from roundledger.training.llama.reference.heads import build_rope_tables
from roundledger.training.llama.reference.parameters import create_constant


def create_functions(device: str, capability: int) -> dict[str, Any]:
    """Return the functions for a GPU with a compute `capability` such as 86 or 90."""

    @cache
    def load_rope_tables(rope: Rope, positions: range) -> list[torch.Tensor]:
        return [table.to(device) for table in build_rope_tables(rope, positions)]

    configs = linear.HOPPER_CONFIGS if capability == 90 else linear.PORTABLE_CONFIGS
    modules = (attention, heads, layers, linear, parameters)
    transfers = SegmentTransfers(device)
    return {
        **{function.__name__: function for module in modules for function in module.FUNCTIONS},
        "device": device,
        "select_device": partial(torch.cuda.device, device if device != "cpu" else -1),
        "create_constant": partial(create_constant, device=device),
        "create_vector_hasher": partial(hashing.VectorHasher, device=device),
        "map_items": map,
        "load_segment": transfers.load_segment,
        "encode_segment": transfers.encode_segment,
        "build_rope_tables": load_rope_tables,
        "multiply_matrices": partial(linear.multiply_matrices, configs=configs),
    }
