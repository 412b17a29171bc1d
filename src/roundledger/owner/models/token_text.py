"""The text that a run's tokens spell. A document's own tokens depend on the text around it."""

import json
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from roundledger.owner.models.documents import read_documents, report_read_errors
from roundledger.owner.models.tokenization import TOKENIZER_NAME, iterate_steps, load_tokenizer
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import Dataset
from roundledger.training.llama.dimensions import Dimensions


def _build_byte_alphabet() -> dict[str, int]:
    """A byte-level tokenizer writes each unprintable byte as a character from U+0100 on."""
    printable = [*range(33, 127), *range(161, 173), *range(174, 256)]
    others = [value for value in range(256) if value not in printable]
    return {chr(value): value for value in printable} | {
        chr(256 + index): value for index, value in enumerate(others)
    }


class TokenText:
    """The text has no spaces, because tokenizers add and drop them at the ends of a passage."""

    def __init__(self, recipe: Recipe, dataset: Dataset) -> None:
        (file,) = (item for item in recipe.files if item.name == TOKENIZER_NAME)
        definition, dimensions = (
            dataset.read_range(file.byte_range),
            Dimensions(**recipe.program.settings),
        )
        self._tokenizer = load_tokenizer(definition)
        self._token_type = f"<u{dimensions.token_bytes}"
        self._chunk_bytes = recipe.dataset.chunk_bytes
        token_count = dimensions.training_tokens + dimensions.validation_tokens
        self._token_stop = token_count * dimensions.token_bytes
        document = json.loads(definition)
        steps = {step.get("type"): step for step in iterate_steps(document)}
        model, alphabet = document["model"], _build_byte_alphabet()
        space = steps.get("Metaspace", {}).get("replacement", "\u2581")
        self._texts = np.full(dimensions.vocabulary_size, b"", object)
        for token, index in self._tokenizer.get_vocab(with_added_tokens=False).items():
            token = token.removeprefix(model.get("continuing_subword_prefix") or "")
            token = token.removesuffix(model.get("end_of_word_suffix") or "")
            if "ByteLevel" in steps and alphabet.keys() >= set(token):
                text = bytes(map(alphabet.__getitem__, token))
            elif model.get("byte_fallback") and len(token) == 6 and token.startswith("<0x"):
                text = bytes.fromhex(token[3:5])
            else:
                text = token.replace(space, " ").encode()
            self._texts[index] = text.replace(b" ", b"")
        for index, added in self._tokenizer.get_added_tokens_decoder().items():
            self._texts[index] = added.content.replace(" ", "").encode()

    def decode_chunk(self, chunk_index: int, data: bytes) -> bytes:
        byte_count = max(0, self._token_stop - chunk_index * self._chunk_bytes)
        return self._decode_tokens(np.frombuffer(data[:byte_count], self._token_type))

    def decode_added_chunk(self, chunk_index: int, data: bytes) -> bytes:
        """An added dataset holds only tokens."""
        return self._decode_tokens(np.frombuffer(data, self._token_type))

    def read_documents(
        self, path: Path, text_field: str, *, spells_special_tokens: bool = False
    ) -> list[bytes]:
        """Return each document of `path` as `decode_chunk` spells it, after the normalizer.

        A dataset of release 0.4.0 or earlier has the names of special tokens as ordinary text.
        """
        self._tokenizer.encode_special_tokens = spells_special_tokens
        results = []
        with report_read_errors(path):
            for document in read_documents(path, text_field):
                passages = list(document)
                encodings = self._tokenizer.encode_batch_fast(passages, add_special_tokens=False)
                tokens = np.fromiter(chain.from_iterable(item.ids for item in encodings), int)
                results.append(self._decode_tokens(tokens).strip())
        return results

    def _decode_tokens(self, tokens: ArrayLike) -> bytes:
        return b"".join(self._texts[np.asarray(tokens)].tolist())
