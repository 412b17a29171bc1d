"""Samples text from a checkpoint, one byte at a time."""

import math

import numpy as np

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.registry import load_program
from roundledger.verify.checkpoint_files import LoadedCheckpoint


def generate_text(
    loaded: LoadedCheckpoint, prompt: bytes, byte_count: int, temperature: float, seed: int
) -> bytes:
    """Return `byte_count` bytes that continue `prompt`. Temperature 0 takes the likeliest byte."""
    if not 0 <= temperature < math.inf:
        raise ConfigurationError(f"temperature={temperature} must be finite and not negative")
    program = load_program(loaded.run.manifest.recipe)
    generator = np.random.default_rng(seed)
    text = prompt
    for _ in range(byte_count):
        logits = program.compute_logits(loaded.weights, text)
        if logits is None:
            raise ConfigurationError(f"program {program.recipe.program.name!r} generates no text")
        # The Gumbel-max trick samples from softmax(logits / temperature).
        noise = temperature * generator.gumbel(size=len(logits))
        text += bytes([int(np.argmax(logits + noise))])
    return text[len(prompt) :]
