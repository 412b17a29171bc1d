"""Samples text from a Llama checkpoint, with the tokenizer that the run certified."""

from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.dimensions import DEFAULT_END_TOKEN, DEFAULT_START_TOKEN, Dimensions
from roundledger.training.llama.evaluation import TokenPredictor
from roundledger.verify.checkpoints.checkpoint_directory import read_model_file
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint


class _Delimiters(msgspec.Struct):
    bos_token_id: int | None = DEFAULT_START_TOKEN
    eos_token_id: int | list[int] | None = DEFAULT_END_TOKEN


def generate_tokens(
    loaded: LoadedCheckpoint,
    directory: Path,
    prompt: str,
    token_count: int,
    select_token: Callable[[NDArray[np.float64]], int],
) -> str:
    """Return the text of at most `token_count` tokens that continue the document `prompt`."""
    recipe = loaded.run.manifest.recipe
    files = {file.name: read_model_file(directory, file) for file in recipe.files}
    tokenizer = Tokenizer.from_buffer(files["tokenizer.json"])
    tokenizer.no_truncation()
    tokenizer.no_padding()
    delimiters = msgspec.json.decode(files["config.json"], type=_Delimiters)
    end = delimiters.eos_token_id
    end_tokens = [end] if isinstance(end, int) else end or []
    # Without a start token, a document follows the end of another.
    tokens = end_tokens[:1] if delimiters.bos_token_id is None else [delimiters.bos_token_id]
    prompt_tokens = tokenizer.encode(prompt, add_special_tokens=False).ids
    # A chat template spells the start token itself.
    tokens = prompt_tokens if prompt_tokens[:1] == tokens else tokens + prompt_tokens
    if not tokens:
        raise ConfigurationError("this model has no start token, so it needs a --prompt")
    predictor = TokenPredictor(Dimensions(**recipe.program.settings), loaded.weights)
    start: str = tokenizer.decode(tokens)
    for _ in range(token_count):
        if (token := select_token(predictor.compute_logits(tokens))) in end_tokens:
            break
        tokens.append(token)
    # Decoded alone, the first new token would lose its leading space.
    text: str = tokenizer.decode(tokens)
    return text[len(start) :]
