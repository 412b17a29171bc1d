"""Turns data files into one stream of tokens."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path

import numpy as np
import pyarrow
from tokenizers import Tokenizer

from roundledger.owner.models.configuration import LlamaConfiguration
from roundledger.owner.models.documents import read_documents
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import Dataset
from roundledger.training.llama.dimensions import Dimensions

TOKENIZER_NAME = "tokenizer.json"
# The tokenizer spreads a batch over all cores, and needs about 100 bytes per character.
BATCH_CHARACTERS = 2 * 1024**2

# A passage of text, or the special tokens that start or end a document.
_Part = str | list[int]


def _load_tokenizer(definition: bytes) -> Tokenizer:
    try:
        tokenizer = Tokenizer.from_buffer(definition)
    except ValueError as error:
        raise ConfigurationError(f"{TOKENIZER_NAME} is invalid: {error}") from error
    tokenizer.no_truncation()
    tokenizer.no_padding()
    # The name of a special token in a document is ordinary text.
    tokenizer.encode_special_tokens = True
    return tokenizer


@contextmanager
def _report_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text: {error.reason}") from error
    except (OSError, ValueError, pyarrow.ArrowException) as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error


def encode_documents(recipe: Recipe, dataset: Dataset, path: Path, text_field: str) -> list[bytes]:
    """Return each document of `path` as a run's dataset holds it, without its delimiters."""
    (file,) = (item for item in recipe.files if item.name == TOKENIZER_NAME)
    tokenizer = _load_tokenizer(dataset.read_range(file.byte_range))
    token_type, results = f"<u{Dimensions(**recipe.program.settings).token_bytes}", []
    with _report_read_errors(path):
        for document in read_documents(path, text_field):
            encodings = tokenizer.encode_batch_fast(list(document), add_special_tokens=False)
            tokens = chain.from_iterable(item.ids for item in encodings)
            results.append(np.fromiter(tokens, token_type).tobytes())
    return results


class FileTokenizer:
    def __init__(
        self, definition: bytes, configuration: LlamaConfiguration, text_field: str
    ) -> None:
        self._tokenizer = _load_tokenizer(definition)
        self._text_field = text_field
        self._start_tokens, self._end_tokens = configuration.get_document_delimiters()
        vocabulary = self._tokenizer.get_vocab().values()
        last_token = max(*vocabulary, *self._start_tokens, *self._end_tokens)
        if last_token >= configuration.vocab_size:
            raise ConfigurationError(
                f"the tokenizer has token {last_token}, "
                f"but the model has vocab_size={configuration.vocab_size}"
            )
        self.token_count = 0

    def encode_files(self, paths: Sequence[Path], token_bytes: int) -> Iterator[bytes]:
        """Yield little-endian tokens, and add their number to `token_count`."""
        batch: list[_Part] = []
        character_count = 0
        for part in chain.from_iterable(map(self._read_parts, paths)):
            batch.append(part)
            character_count += len(part)
            if character_count >= BATCH_CHARACTERS:
                yield self._encode_batch(batch, token_bytes)
                batch, character_count = [], 0
        yield self._encode_batch(batch, token_bytes)

    def _read_parts(self, path: Path) -> Iterator[_Part]:
        with _report_read_errors(path):
            for document in read_documents(path, self._text_field):
                if first_passage := next(document, None):
                    yield from chain([self._start_tokens, first_passage], document)
                    yield self._end_tokens

    def _encode_batch(self, batch: list[_Part], token_bytes: int) -> bytes:
        passages = [part for part in batch if isinstance(part, str)]
        encodings = iter(self._tokenizer.encode_batch_fast(passages, add_special_tokens=False))
        parts = (next(encodings).ids if isinstance(part, str) else part for part in batch)
        tokens = np.fromiter(chain.from_iterable(parts), f"<u{token_bytes}")
        self.token_count += len(tokens)
        return tokens.tobytes()
