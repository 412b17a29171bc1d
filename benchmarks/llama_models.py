"""Llama shapes on pseudorandom tokens, and the same local steps in bfloat16 for comparison."""

import numpy as np
import torch

from roundledger.protocol.digests import create_hasher
from roundledger.protocol.recipe import LARGE_MODEL_CODEC, LARGE_MODEL_UPDATE_CODEC, SPREAD_NORM_CAP
from roundledger.training.dataset import WholeDataset
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.evaluation import compute_mean_loss
from roundledger.training.llama.program import LlamaProgram
from roundledger.training.llama.reference.parameters import select_matrix
from roundledger.training.registry import build_recipe, load_program

_NAMES = ("width", "layer_count", "kv_head_count", "mlp_width", "vocabulary_size", "rope_base")
SHAPES = {
    name: dict(zip(_NAMES, values, strict=True))
    for name, values in {
        "tiny": (384, 1, 2, 192, 320, 10_000),
        "135m": (576, 30, 3, 1536, 49_152, 100_000),
        "1.2b": (2048, 16, 8, 8192, 128_256, 500_000),
    }.items()
}
SHAPES["3b"] = SHAPES["1.2b"] | {"width": 3072, "layer_count": 28, "head_width": 128}
SHAPES["1.2b-1layer"] = SHAPES["1.2b"] | {"layer_count": 1}
# No dimension is a power of two, and every optional feature is on.
SHAPES["irregular"] = SHAPES["tiny"] | {
    "is_head_tied": 0,
    "rope_factor": 32,
    "rope_original_length": 128,
}
SHAPES["wide"] = SHAPES["irregular"] | {"head_width": 128, "head_count": 4}
SHAPES["narrow"] = SHAPES["irregular"] | {"head_width": 32, "kv_head_count": 3}
STRIPE_COUNTS = {"135m": 8, "1.2b": 48, "1.2b-1layer": 12, "3b": 96}
RANDOM_TOKENS = WholeDataset(create_hasher("benchmark").digest(2**18))


def create_program(
    shape: str, device: str = "cpu", *, is_balanced: bool = False, **settings: int
) -> LlamaProgram:
    """With `is_balanced`, updates have the codec that `init` selects for a large model."""
    recipe = build_recipe(
        "llama",
        {**SHAPES[shape], **settings},
        RANDOM_TOKENS.text,
        stripe_count=STRIPE_COUNTS.get(shape, 2),
        update_codec=LARGE_MODEL_UPDATE_CODEC if is_balanced else LARGE_MODEL_CODEC,
        norm_cap=SPREAD_NORM_CAP if is_balanced else None,
    )
    return load_program(recipe, device)


def create_parameters(dimensions: Dimensions, weights: torch.Tensor) -> dict[str, torch.Tensor]:
    """Return the matrices as leaves for autograd that share the memory of `weights`."""
    return {
        name: select_matrix(weights, *matrix).requires_grad_()
        for name, matrix in dimensions.matrices.items()
    }


def compute_bfloat16_gradients(
    dimensions: Dimensions, parameters: dict[str, torch.Tensor], windows: np.ndarray
) -> None:
    device = parameters["embedding"].device
    with torch.autocast(device.type, torch.bfloat16):
        loss = compute_mean_loss(dimensions, parameters, torch.from_numpy(windows).to(device))
    loss.backward()
    torch.nn.utils.clip_grad_norm_(parameters.values(), 1.0)
