"""Builds the recipe and the dataset of a run that has a `[model]` table.

The dataset holds the training tokens, the validation tokens, and the files that `fetch` writes.
"""

import codecs
import json
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from roundledger.owner.models.configuration import (
    CONFIGURATION_NAME,
    build_tokenizer_configuration,
    parse_configuration,
)
from roundledger.owner.models.data_files import (
    check_file,
    describe_files,
    describe_skipped_files,
    list_data_files,
)
from roundledger.owner.models.documents import refuse_lfs_pointer
from roundledger.owner.models.signed_test import SignedTest
from roundledger.owner.models.sources import (
    check_tied_head,
    locate_files,
    locate_weights,
    read_stripe,
)
from roundledger.owner.models.tokenization import TOKENIZER_NAME, FileTokenizer
from roundledger.owner.setup.held_out import order_for_holding_out
from roundledger.owner.setup.placement import choose_stripe_count
from roundledger.owner.setup.settings import ClusterSettings, ModelSettings, TrainingSettings
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import (
    LICENSE_NAME,
    MAX_MODEL_FILE_BYTES,
    DatasetSpec,
    ModelFile,
    RecipeV2,
    ShardSpec,
)
from roundledger.storage.dataset_shards import write_shards
from roundledger.storage.local_files import read_file
from roundledger.training.llama.builder import MAX_REGION_BYTES
from roundledger.training.llama.dimensions import SETTINGS, Dimensions
from roundledger.training.registry import load_program
from roundledger.training.shards import SHARD_CHUNK_BYTES
from roundledger.training.tiles import estimate_proof_bytes

TOKENIZER_CONFIGURATION_NAME = "tokenizer_config.json"
TEMPLATE_NAME = "chat_template.jinja"
TOKENIZER_NAMES = (
    TOKENIZER_NAME,
    TOKENIZER_CONFIGURATION_NAME,
    "special_tokens_map.json",
    "added_tokens.json",
    TEMPLATE_NAME,
)
NAMED_TEMPLATES_PATTERN = "additional_chat_templates/*.jinja"
TOKENIZER_PATTERNS = (*TOKENIZER_NAMES, NAMED_TEMPLATES_PATTERN)
GENERATION_NAME = "generation_config.json"
# Without a validation set, this share of the tokens is held out, up to the limit.
HELD_OUT_DIVISOR, MAX_HELD_OUT_TOKENS = 20, 2**22
# See journal/llama-program.md.
FINE_TUNING_RATE_SHIFT = 9

StripeSource = Callable[[int], NDArray[np.int32]]


class ModelPreparation:
    """Its constructor and `check_data` check all that they can before the hours of tokenizing."""

    def __init__(
        self,
        run_directory: Path,
        model: ModelSettings,
        training: TrainingSettings,
        cluster: ClusterSettings | None = None,
    ) -> None:
        patterns = [CONFIGURATION_NAME, GENERATION_NAME, *TOKENIZER_PATTERNS]
        path = locate_files(run_directory, model.source, patterns)
        self._directory = path if path.is_dir() else path.parent
        self._base_model = "" if model.random_weights or not path.is_dir() else model.source
        if self._base_model and training.rate_shift is None:
            training = replace(training, rate_shift=FINE_TUNING_RATE_SHIFT)
        if (run_directory / Path(model.source).expanduser()).exists():
            self._base_model = self._base_model and path.resolve().name  # The manifest is public.
        path = path / CONFIGURATION_NAME if path.is_dir() else path
        # The content of each file that the run's files are made from.
        self.source_files: dict[Path, bytes] = {}
        configuration, text = parse_configuration(str(path), self._read_source_file(path))
        self._weights_paths: list[Path] = []
        if self._base_model:
            self._weights_paths = locate_weights(
                run_directory, model.source, self._directory, configuration.transformers_weights
            )
            if configuration.tie_word_embeddings:
                check_tied_head(self._weights_paths)
        self._files = {CONFIGURATION_NAME: text, **self._read_files(run_directory, model)}
        self._create_tokenizer = partial(
            FileTokenizer, self._files[TOKENIZER_NAME], configuration, model.text_field
        )
        self._tokenizer = self._create_tokenizer()
        if model.tokenizer:
            self.check_delimiters()
        self._training = _add_model_settings(
            training, configuration.build_settings(), cluster or ClusterSettings()
        )
        self._shards = ShardSpec(url=model.dataset_url)
        self._text_field, self._signs_self_test = model.text_field, model.sign_self_test
        validation = list_data_files(run_directory, model.validation_data)
        held_out = {item.resolve() for item in validation.paths}
        data = list_data_files(run_directory, model.data)
        self._validation_paths = validation.paths
        self._training_paths = [item for item in data.paths if item.resolve() not in held_out]
        if not self._training_paths:
            raise ConfigurationError("every file of model.data is in model.validation_data too")
        if not self._validation_paths:
            sizes = [item.stat().st_size for item in self._training_paths]
            self._training_paths = order_for_holding_out(
                self._training_paths, sizes, HELD_OUT_DIVISOR
            )
        skipped_paths = dict.fromkeys(data.skipped_paths + validation.skipped_paths)
        self._skipped_paths = [item for item in skipped_paths if item.resolve() not in held_out]

        # The recipe but for its dataset.
        self.draft = draft = self._build_recipe(
            DatasetSpec(bytes(32), MAX_INTEGER, 1), 2**20, 2**20
        )
        self._dimensions = Dimensions(**draft.program.settings)
        _check_proof_sizes(draft)
        if get_stripe := self.select_weights(draft):
            get_stripe(0)

    def select_weights(self, recipe: RecipeV2) -> StripeSource | None:
        return partial(read_stripe, self._weights_paths, recipe) if self._base_model else None

    def plan_signed_test(self, predecessor: Manifest | None) -> SignedTest | None:
        return SignedTest(self.draft, predecessor) if self._signs_self_test else None

    def check_delimiters(self) -> None:
        self._tokenizer.check_delimiters()

    def check_data(self) -> list[str]:
        """Read every data file, and return the lines that tell the owner what the run uses."""
        lines: list[str] = []
        for title, paths in (
            ("Training data", self._training_paths),
            ("Validation data", self._validation_paths),
        ):
            if paths:
                lines += describe_files(
                    title, [check_file(item, self._text_field) for item in paths]
                )
        lines += describe_skipped_files(self._skipped_paths)
        if not self._validation_paths:
            lines.append(f"Held out for the loss: the end of {self._training_paths[-1]}")
        return lines

    def write_dataset(self, directory: Path) -> RecipeV2:
        return self._write_tokens(directory, self._tokenizer)

    def write_spelled_dataset(self, directory: Path) -> RecipeV2 | None:
        """After `write_dataset`, write the tokens of release 0.4.0, unless they are the same."""
        if not self._tokenizer.has_read_added_token:
            return None
        return self._write_tokens(directory, self._create_tokenizer(spells_special_tokens=True))

    def _write_tokens(self, directory: Path, tokenizer: FileTokenizer) -> RecipeV2:
        token_bytes, training_tokens = self._dimensions.token_bytes, 0

        def iterate_parts() -> Iterator[bytes]:
            nonlocal training_tokens
            yield from tokenizer.encode_files(self._training_paths, token_bytes)
            training_tokens = tokenizer.token_count
            yield from tokenizer.encode_files(self._validation_paths, token_bytes)
            # A chunk that holds a model file cannot be excluded, so no token may share one.
            yield bytes(-tokenizer.token_count * token_bytes % SHARD_CHUNK_BYTES)
            yield from self._files.values()

        spec = write_shards(directory, iterate_parts(), self._shards)
        if not self._validation_paths:
            last_file_tokens = training_tokens - [0, *tokenizer.file_stops][-2]
            held_out = min(
                training_tokens // HELD_OUT_DIVISOR, MAX_HELD_OUT_TOKENS, last_file_tokens // 2
            )
            training_tokens -= min(
                max(held_out, self._dimensions.context_length + 1), training_tokens
            )
        files, offset = [], spec.byte_count - sum(map(len, self._files.values()))
        for name, data in self._files.items():
            files.append(ModelFile(name, offset, len(data), hash_object(data)))
            offset += len(data)
        recipe = self._build_recipe(spec, training_tokens, tokenizer.token_count - training_tokens)
        return replace(recipe, shards=self._shards, files=tuple(files), base_model=self._base_model)

    def _build_recipe(
        self, spec: DatasetSpec, training_tokens: int, validation_tokens: int
    ) -> RecipeV2:
        counts = {"training_tokens": training_tokens, "validation_tokens": validation_tokens}
        settings = self._training.program_settings | counts
        return replace(self._training, program_settings=settings).build_recipe(spec)

    def _read_files(self, run_directory: Path, model: ModelSettings) -> dict[str, bytes]:
        source = self._directory
        if model.tokenizer:
            source = locate_files(run_directory, model.tokenizer, TOKENIZER_PATTERNS)
        directory = source if source.is_dir() else source.parent
        optional = [
            self._directory / GENERATION_NAME,
            *(directory / name for name in TOKENIZER_NAMES),
        ]
        paths = {path.name: path for path in optional if path.exists()}
        paths[TOKENIZER_NAME] = source / TOKENIZER_NAME if source.is_dir() else source
        if not paths[TOKENIZER_NAME].exists():
            raise ConfigurationError(f"{source} has no {TOKENIZER_NAME}; name one with --tokenizer")
        if model.license_file:
            paths[LICENSE_NAME] = run_directory / model.license_file
        files = {name: self._read_source_file(path) for name, path in paths.items()}
        # A checkpoint has no subdirectory, so named templates move into the configuration.
        template_paths = sorted(directory.glob(NAMED_TEMPLATES_PATTERN))
        templates = {path.stem: self._read_source_file(path) for path in template_paths}
        if templates and TEMPLATE_NAME in files:
            templates = {"default": files.pop(TEMPLATE_NAME), **templates}
        if templates or TOKENIZER_CONFIGURATION_NAME in files:
            files[TOKENIZER_CONFIGURATION_NAME] = build_tokenizer_configuration(
                str(directory), files.get(TOKENIZER_CONFIGURATION_NAME, b"{}"), templates
            )
        return files

    def _read_source_file(self, path: Path) -> bytes:
        """Transformers fails on a byte-order mark or malformed JSON, or ignores that file."""
        self.source_files[path] = read_file(path, MAX_MODEL_FILE_BYTES)
        refuse_lfs_pointer(path)
        if not (data := self.source_files[path].removeprefix(codecs.BOM_UTF8)):
            raise ConfigurationError(f"{path} is empty")
        try:
            if path.suffix == ".jinja":
                data.decode()
            elif path.name in (GENERATION_NAME, *TOKENIZER_NAMES[1:]):
                json.loads(data.decode())
        except (ValueError, RecursionError) as error:
            kind = "text" if path.suffix == ".jinja" else "JSON"
            raise ConfigurationError(f"{path} is not UTF-8 {kind}: {error}") from error
        return data


def _add_model_settings(
    training: TrainingSettings, settings: dict[str, int], cluster: ClusterSettings
) -> TrainingSettings:
    for name, value in settings.items():
        if (given := training.program_settings.get(name, value)) != value:
            raise ConfigurationError(
                f"program_settings has {name}={given}, but the model has {value}"
            )
    settings = (
        {name: item.default for name, item in SETTINGS.items()}
        | training.program_settings
        | settings
    )
    parameter_count = Dimensions(**{name: settings[name] for name in SETTINGS}).parameter_count
    return replace(
        training,
        program_settings=settings,
        stripe_count=choose_stripe_count(cluster, parameter_count, training.stripe_count),
    )


def _check_proof_sizes(recipe: RecipeV2) -> None:
    spec = replace(recipe.program, settings=recipe.program.settings | {"local_steps": 1})
    graph = load_program(replace(recipe, program=spec)).graph
    # All layers are alike, so one operation of each kind and type is enough.
    operations = {
        (item.name.rpartition("/")[2], *map(graph.value_types.get, (item.name, *item.inputs))): item
        for step in graph.steps
        for item in step.operations
        if item.tiling
    }
    for operation in operations.values():
        if estimate_proof_bytes(graph, operation) > MAX_REGION_BYTES:
            raise ConfigurationError(
                f"a fraud proof of operation {operation.name!r} would exceed {MAX_WITNESS_BYTES} "
                "bytes; use a smaller model, batch_size or context_length, or "
                "a denser update_codec"
            )
