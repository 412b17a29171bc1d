"""Turns data files into one stream of tokens."""

import json
import re
from collections.abc import Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from tokenizers import Tokenizer

from roundledger.owner.models.configuration import LlamaConfiguration
from roundledger.owner.models.documents import read_documents, report_read_errors
from roundledger.protocol.errors import ConfigurationError

TOKENIZER_NAME = "tokenizer.json"
# The tokenizer spreads a batch over all cores, and needs about 100 bytes per character.
BATCH_CHARACTERS = 2 * 1024**2


class _Continuation(str):
    """A passage that is not the first of its document."""


# A passage of text, or the special tokens that start or end a document.
_Part = str | list[int]
# The part that ends a file, which is recognized by its identity.
_FILE_END: list[int] = []


def load_tokenizer(definition: bytes) -> Tokenizer:
    try:
        tokenizer = Tokenizer.from_buffer(definition)
    except ValueError as error:
        raise ConfigurationError(f"{TOKENIZER_NAME} is invalid: {error}") from error
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def iterate_steps(node: Any) -> Iterator[dict[str, Any]]:
    """Yield each normalizer and pre-tokenizer of a parsed tokenizer.json, also in sequences."""
    for name in ("normalizer", "pre_tokenizer", "normalizers", "pretokenizers"):
        value = node.get(name) or []
        for step in value if isinstance(value, list) else [value]:
            yield step
            yield from iterate_steps(step)


def _remove_prefix_space(definition: bytes) -> bytes:
    """Return a tokenizer for the middle of a document, which leaves its start as it is."""
    document = json.loads(definition)
    for step in iterate_steps(document):
        match step.get("type"):
            case "Prepend":
                step["prepend"] = ""
            case "Metaspace":
                step.pop("add_prefix_space", None)
                step["prepend_scheme"] = "never"
            case "ByteLevel" if "add_prefix_space" in step:
                step["add_prefix_space"] = False
            case "Strip":
                step["strip_left"] = False
    return json.dumps(document).encode()


class FileTokenizer:
    """With `spells_special_tokens`, it gives the tokens of release 0.4.0 and earlier."""

    def __init__(
        self,
        definition: bytes,
        configuration: LlamaConfiguration,
        text_field: str,
        *,
        spells_special_tokens: bool = False,
    ) -> None:
        self._tokenizer = load_tokenizer(definition)
        self._continuation_tokenizer = load_tokenizer(_remove_prefix_space(definition))
        self._tokenizer.encode_special_tokens = spells_special_tokens
        self._continuation_tokenizer.encode_special_tokens = spells_special_tokens
        added = {} if spells_special_tokens else self._tokenizer.get_added_tokens_decoder()
        self._token_names = {index: item.content for index, item in added.items()}
        self._added_pattern = re.compile(
            "|".join(r"\s*" * i.lstrip + re.escape(i.content) for i in added.values()) or "(?!)"
        )
        # Without any, both ways to tokenize give the same result.
        self.has_read_added_token = False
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
        # The value of `token_count` at the end of each file.
        self.file_stops: list[int] = []

    def check_delimiters(self) -> None:
        """Transformers writes the ids 1 and 2 by default, whatever the tokenizer."""
        added = self._tokenizer.get_added_tokens_decoder()
        special = {index: item.content for index, item in added.items() if item.special}
        for token in (*self._start_tokens, *self._end_tokens):
            if token not in special:
                raise ConfigurationError(
                    f"config.json delimits documents with token {token}, which is ordinary text "
                    f"in this tokenizer; set bos_token_id and eos_token_id to its special tokens "
                    f"{special!r:.200}, or to null"
                )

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
        """A document that spells its start or end token, as a chat does, gets no second one."""
        start_names, end_names = (
            tuple(filter(None, map(self._token_names.get, tokens)))
            for tokens in (self._start_tokens, self._end_tokens)
        )
        with report_read_errors(path):
            for document in read_documents(path, self._text_field):
                if not (passage := next(document, None)):
                    continue
                if not passage.startswith(start_names):
                    yield self._start_tokens
                if not self.has_read_added_token:
                    self.has_read_added_token = bool(self._added_pattern.search(passage))
                yield passage
                for passage in document:
                    yield from self._split_continuation(passage)
                if not passage.rstrip().endswith(end_names):
                    yield self._end_tokens
        yield _FILE_END

    def _split_continuation(self, passage: str) -> Iterator[str]:
        """The text after each added token gets its prefix space, as in a first passage."""
        match = self._added_pattern.search(passage)
        yield _Continuation(passage[: match.start()] if match else passage)
        if match:
            self.has_read_added_token = True
            yield passage[match.start() :]

    def _encode_batch(self, batch: list[_Part], token_bytes: int) -> bytes:
        encodings = {
            part_type: iter(
                tokenizer.encode_batch_fast(
                    [part for part in batch if type(part) is part_type], add_special_tokens=False
                )
            )
            for part_type, tokenizer in (
                (str, self._tokenizer),
                (_Continuation, self._continuation_tokenizer),
            )
        }

        def iterate_tokens() -> Iterator[list[int]]:
            for part in batch:
                if part is _FILE_END:
                    self.file_stops.append(self.token_count)
                tokens = next(encodings[type(part)]).ids if isinstance(part, str) else part
                self.token_count += len(tokens)
                yield tokens

        return np.fromiter(chain.from_iterable(iterate_tokens()), f"<u{token_bytes}").tobytes()
