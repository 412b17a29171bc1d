"""A checkpoint's weights rounded to bfloat16, as the variant `bf16` of Transformers.

No certificate covers rounded values, so the file is checked against the float32 one beside it.
Every byte follows from those weights. The NumPy interface of safetensors has no bfloat16.
"""

import json
import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from roundledger.protocol.errors import VerificationError
from roundledger.storage.local_files import replace_file
from roundledger.verify.checkpoints.checkpoint_files import (
    WEIGHTS_NAME,
    LoadedCheckpoint,
    convert_to_float,
    get_tensor_shapes,
)

BFLOAT16_NAME = "model.bf16.safetensors"
_BLOCK_PARAMETERS = 2**18


def _iterate_parts(loaded: LoadedCheckpoint) -> Iterator[bytes]:
    header: dict[str, object] = {"__metadata__": {"format": "pt"}}
    offset = 0
    for name, shape in get_tensor_shapes(loaded.run.manifest.recipe).items():
        offsets = [offset, offset := offset + 2 * math.prod(shape)]
        header[name] = {"dtype": "BF16", "shape": shape, "data_offsets": offsets}
    text = json.dumps(header, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    yield len(text).to_bytes(8, "little") + text
    for stripe in loaded.weights.get_stripes():
        for start in range(0, len(stripe), _BLOCK_PARAMETERS):
            bits = convert_to_float(stripe[start : start + _BLOCK_PARAMETERS]).view(np.uint32)
            # To the nearest, and a tie to even.
            yield ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype("<u2").tobytes()


def write_bfloat16_weights(path: Path, loaded: LoadedCheckpoint) -> None:
    with replace_file(path) as partial_path, partial_path.open("wb") as file:
        file.writelines(_iterate_parts(loaded))


def verify_bfloat16_weights(path: Path, loaded: LoadedCheckpoint) -> None:
    with path.open("rb") as file:
        if any(file.read(len(part)) != part for part in _iterate_parts(loaded)) or file.read(1):
            raise VerificationError(f"{path} is not {WEIGHTS_NAME} rounded to bfloat16")
