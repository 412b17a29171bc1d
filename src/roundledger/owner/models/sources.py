"""Finds a model's files, on disk or on the Hugging Face Hub, and reads its weights."""

import glob
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from huggingface_hub import snapshot_download
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open

from roundledger.owner.models.documents import refuse_lfs_pointer
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import MAX_MODEL_FILE_BYTES, Recipe
from roundledger.storage.local_files import read_file
from roundledger.training.llama.model import MAX_WEIGHT
from roundledger.training.optimizer import WEIGHT_FRACTION_BITS

MAX_HUB_ERROR_CHARACTERS = 2000
WEIGHTS_NAME = "model.safetensors"
_INDEX_SUFFIX = ".index.json"
_ADAPTER_NAME = "adapter_config.json"
_HEAD_NAME, _EMBEDDING_NAME = "lm_head.weight", "model.embed_tokens.weight"


class _WeightsIndex(msgspec.Struct):
    weight_map: dict[str, str]


def locate_files(
    run_directory: Path, name: str, patterns: Sequence[str], revision: str | None = None
) -> Path:
    """Return the local path `name`, or else a download of `patterns` from that Hub repository."""
    if (path := run_directory / Path(name).expanduser()).exists():
        return path
    try:
        return Path(
            snapshot_download(name.strip(), revision=revision, allow_patterns=list(patterns))
        )
    except Exception as error:  # The client lets the errors of its HTTP library through.
        raise ConfigurationError(
            f"{path} does not exist, and {name!r} cannot be downloaded from the Hub: "
            f"{_describe_hub_error(error)}"
        ) from error


def _describe_hub_error(error: Exception) -> str:
    """The client gives the reason after the status line, or only in the error's cause."""
    lines = f"{error}\n{error.__cause__ or ''}".splitlines()
    return " ".join(dict.fromkeys(filter(None, lines)))[:MAX_HUB_ERROR_CHARACTERS]


def locate_weights(
    run_directory: Path, source: str, directory: Path, configured_name: str | None
) -> list[Path]:
    """Return the files that Transformers would load, and no older shard or variant beside them.

    `directory` is the result of `locate_files` for `source`.
    """

    def locate_names(names: Sequence[str]) -> list[Path]:
        if other_names := [name for name in names if {"..", "/"} & set(Path(name).parts)]:
            raise ConfigurationError(f"{source} names weights outside itself: {other_names[0]!r}")
        # The name of a download's directory is its revision.
        locate_files(run_directory, source, list(map(glob.escape, names)), directory.name)
        return [directory / name for name in names if (directory / name).exists()]

    if locate_names([_ADAPTER_NAME]):
        raise ConfigurationError(
            f"{source} has an adapter, which Transformers may add to the weights; merge it, or "
            f"move {_ADAPTER_NAME} away"
        )
    names = [configured_name] if configured_name else [WEIGHTS_NAME, WEIGHTS_NAME + _INDEX_SUFFIX]
    if not (paths := locate_names(names)):
        raise ConfigurationError(
            f"{source} has no {' or '.join(names)}; to start from random weights, "
            "name its config.json or pass --random-weights"
        )
    if not paths[0].name.endswith(_INDEX_SUFFIX):
        return paths[:1]
    try:
        text = read_file(paths[0], MAX_MODEL_FILE_BYTES).decode("utf-8-sig")
        names = sorted(set(msgspec.json.decode(text, type=_WeightsIndex).weight_map.values()))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"{paths[0]} is not an index of weights: {error}") from error
    locate_names(names)
    return [directory / name for name in names]


def _open_tensors(paths: Sequence[Path]) -> dict[str, Any]:
    slices = {}
    for path in paths:
        try:
            refuse_lfs_pointer(path)
            file: Any = safe_open(path, "pt")
        except (OSError, SafetensorError) as error:
            raise ConfigurationError(f"cannot read the weights in {path}: {error}") from error
        for name in file.keys():  # noqa: SIM118
            if name in slices:
                raise ConfigurationError(f"tensor {name!r} is in {path} and in another shard")
            slices[name] = file.get_slice(name)
    return slices


def check_tied_head(paths: Sequence[Path]) -> None:
    """Releases of Transformers disagree on which model has a tied head with its own values."""
    slices = _open_tensors(paths)
    head, embedding = slices.get(_HEAD_NAME), slices.get(_EMBEDDING_NAME)
    if head and embedding and not head[:].float().equal(embedding[:].float()):
        raise ConfigurationError(
            f"config.json has tie_word_embeddings, but {_HEAD_NAME} differs from "
            f"{_EMBEDDING_NAME}; set that field to false, or delete the tensor"
        )


def read_stripe(paths: Sequence[Path], recipe: Recipe, stripe_index: int) -> NDArray[np.int32]:
    """Return one stripe of the pretrained weights, rounded to Q16."""
    slices = _open_tensors(paths)
    stripe, parts, offset = recipe.get_stripe_range(stripe_index), [], 0
    for tensor in recipe.tensors:
        if tensor.name not in slices or tuple(slices[tensor.name].get_shape()) != tensor.shape:
            raise ConfigurationError(
                f"the model has no tensor {tensor.name!r} of shape {tensor.shape}"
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
