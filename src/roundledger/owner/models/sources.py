"""Finds a model's files, on disk or on the Hugging Face Hub, and reads its weights."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from huggingface_hub import snapshot_download
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.llama.model import MAX_WEIGHT
from roundledger.training.optimizer import WEIGHT_FRACTION_BITS

WEIGHTS_PATTERNS = ("model.safetensors", "model-*-of-*[0-9].safetensors")


def locate_files(run_directory: Path, name: str, patterns: Sequence[str]) -> Path:
    """Return the local path `name`, or else a download of `patterns` from that Hub repository."""
    if (path := run_directory / Path(name).expanduser()).exists():
        return path
    try:
        return Path(snapshot_download(name.strip(), allow_patterns=list(patterns)))
    except Exception as error:  # The client lets the errors of its HTTP library through.
        reason = str(error).partition("\n")[0]
        raise ConfigurationError(
            f"{path} does not exist, and {name!r} cannot be downloaded from the Hub: {reason}"
        ) from error


def list_weights_files(directory: Path) -> list[Path]:
    """Return the files that Transformers would load, and no variant or backup beside them."""
    return [*directory.glob(WEIGHTS_PATTERNS[0])] or sorted(directory.glob(WEIGHTS_PATTERNS[1]))


def read_stripe(directory: Path, recipe: Recipe, stripe_index: int) -> NDArray[np.int32]:
    """Return one stripe of the pretrained weights, rounded to Q16."""
    try:
        files: list[Any] = [safe_open(path, "pt") for path in list_weights_files(directory)]
    except (OSError, SafetensorError) as error:
        raise ConfigurationError(f"cannot read the weights in {directory}: {error}") from error
    slices = {name: file.get_slice(name) for file in files for name in file.keys()}  # noqa: SIM118
    stripe, parts, offset = recipe.get_stripe_range(stripe_index), [], 0
    for tensor in recipe.tensors:
        if tensor.name not in slices or tuple(slices[tensor.name].get_shape()) != tensor.shape:
            raise ConfigurationError(
                f"{directory} has no tensor {tensor.name!r} of shape {tensor.shape}"
            )
        size, row_size = math.prod(tensor.shape), math.prod(tensor.shape[1:])
        start, stop = max(stripe.start - offset, 0), min(stripe.stop - offset, size)
        if start < stop:
            rows = slices[tensor.name][start // row_size : -(-stop // row_size)]
            values = rows.float().flatten().numpy()[start % row_size :][: stop - start]
            if not np.abs(values).max() <= MAX_WEIGHT:
                raise ConfigurationError(
                    f"tensor {tensor.name!r} has a value that is not within ±{MAX_WEIGHT:g}"
                )
            parts.append(np.rint(values * 2**WEIGHT_FRACTION_BITS).astype(np.int32))
        offset += size
    return np.concatenate(parts)
