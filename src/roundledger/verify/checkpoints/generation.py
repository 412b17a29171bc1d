"""Samples text from a checkpoint, one byte or token at a time."""

import math
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.builder import require_modules
from roundledger.training.registry import load_program
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint


def generate_text(
    loaded: LoadedCheckpoint,
    prompt: bytes,
    length: int,
    temperature: float,
    seed: int,
    directory: Path = Path(),
) -> bytes:
    """Continue `prompt` by `length` bytes, or by a Llama's tokens, whose files are in `directory`.

    Temperature 0 takes the likeliest one.
    """
    if not 0 <= temperature < math.inf:
        raise ConfigurationError(f"temperature={temperature} must be finite and not negative")
    program = load_program(loaded.run.manifest.recipe)
    generator = np.random.default_rng(seed)

    def select_index(logits: NDArray[np.float64]) -> int:
        """The Gumbel-max trick samples from softmax(logits / temperature)."""
        return int(np.argmax(logits + temperature * generator.gumbel(size=len(logits))))

    if program.recipe.files:
        require_modules("tokenizers", "torch")
        from roundledger.verify.checkpoints.token_generation import generate_tokens

        start = prompt.decode(errors="replace")
        return generate_tokens(loaded, directory, start, length, select_index).encode()
    text = prompt
    for _ in range(length):
        logits = program.compute_logits(loaded.weights, text)
        if logits is None:
            raise ConfigurationError(f"program {program.recipe.program.name!r} generates no text")
        text += bytes([select_index(logits)])
    return text[len(prompt) :]
