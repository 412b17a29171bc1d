"""Creates a run: its keys, its signed manifest and one self-contained directory per node."""

import asyncio
import codecs
import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import cache, partial, reduce
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from roundledger.owner.directory import RunDirectory
from roundledger.owner.models import prepare_model
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.held_out import order_for_holding_out
from roundledger.owner.setup.parent import ParentCheckpoint, ParentRun, load_parent_checkpoint
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.setup.unsigned_run import UnsignedRun, get_staged_shards_path
from roundledger.owner.succession.carried_data import CarriedDatasets
from roundledger.owner.succession.handover import Predecessor, Successor
from roundledger.owner.takedown.ancestors import ParentExclusions
from roundledger.owner.takedown.fingerprints import Fingerprint, save_fingerprints
from roundledger.owner.takedown.search import normalize_text, replace_crlf
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import ManifestExtensions
from roundledger.protocol.recipe import Recipe, RecipeV2
from roundledger.protocol.signatures import parse_public_key
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.disk import lock_directory
from roundledger.storage.local_files import read_file, write_file
from roundledger.storage.settings_files import convert_settings, format_settings
from roundledger.training.aggregation import (
    InitialStripeSource,
)
from roundledger.training.dataset import Dataset, WholeDataset, load_default_text
from roundledger.training.decoder.program import HELD_OUT_DIVISOR
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import find_program_class, load_program

if TYPE_CHECKING:
    from roundledger.owner.models.preparation import ModelPreparation

# Every aggregator keeps the text in memory.
MAX_TEXT_BYTES = 1024**3


def read_text(path: Path, originals: list[bytes] | None = None) -> bytes:
    """Return a training text without its byte-order mark and with LF line ends.

    Its unchanged bytes are appended to `originals`, because a pipe can be read only once.
    """
    text = read_file(path, MAX_TEXT_BYTES)
    if text.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        raise ConfigurationError(f"{path} is UTF-16 text; save it as UTF-8")
    try:
        text.decode()
    except UnicodeDecodeError as error:
        raise ConfigurationError(
            f"{path} is not UTF-8 text at byte {error.start}; decompress or convert it first"
        ) from error
    if b"\0" in text:
        raise ConfigurationError(f"{path} has NUL bytes, so it is an archive or not UTF-8 text")
    if originals is not None:
        originals.append(text)
    return normalize_text(text)


def read_text_files(
    directory: Path, names: str | Sequence[str], originals: list[bytes] | None = None
) -> bytes:
    """Return the concatenated files of `training.text_file`, each starting on a new line."""
    parts = read_text_parts(directory, names, originals)
    ordered = order_for_holding_out(parts, list(map(len, parts)), HELD_OUT_DIVISOR)
    return bytes(reduce(_append_lines, ordered, bytearray()))


def read_text_parts(
    directory: Path, names: str | Sequence[str], originals: list[bytes] | None = None
) -> list[bytes]:
    """Return each file's text. All but the last end with a line break."""
    parts, byte_count = list[bytes](), 0
    for name in [names] if isinstance(names, str) else names:
        if parts and parts[-1] and not parts[-1].endswith(b"\n"):
            parts[-1], byte_count = parts[-1] + b"\n", byte_count + 1
        parts.append(read_text(directory / name, originals))
        if (byte_count := byte_count + len(parts[-1])) > MAX_TEXT_BYTES:
            raise ConfigurationError(f"with {name}, the text exceeds {MAX_TEXT_BYTES} bytes")
    return parts


def _append_lines(text: bytearray, lines: bytes) -> bytearray:
    if text and not text.endswith(b"\n"):
        text += b"\n"
    text += lines
    return text


def format_run_file(settings: RunSettings) -> str:
    """Return the run file of `settings`, with every setting of its program."""
    known = find_program_class(settings.training.program).SETTINGS
    defaults = {name: item.default for name, item in known.items() if not item.is_derived}
    values = defaults | settings.training.program_settings
    return format_settings(
        replace(settings, training=replace(settings.training, program_settings=values)),
        sparse_tables=("nodes.",),
        key_comments={name: known[name].description for name in known},
    )


def create_run(
    path: Path,
    settings: RunSettings,
    *,
    text: bytes | None = None,
    predecessor: Predecessor | None = None,
    report_note: Callable[[str], None] = lambda note: None,
) -> Owner:
    """Create a run in the directory `path`. `text` overrides `training.text_file`.

    Nothing is written unless all settings are valid, and no file of an existing run is replaced.
    Only then is `predecessor` ended.
    """
    with ExitStack() as locks:
        return _write_run(path, settings, text, predecessor, report_note, locks)


def _write_run(
    path: Path,
    settings: RunSettings,
    text: bytes | None,
    predecessor: Predecessor | None,
    report_note: Callable[[str], None],
    locks: ExitStack,
) -> Owner:
    directory = RunDirectory(path)
    directory.check_unused()
    settings = convert_settings(msgspec.to_builtins(settings), RunSettings, "run settings")
    settings.check_schedule()
    if settings.parent_order_count is not None and not (predecessor or settings.parent):
        raise ConfigurationError(
            "`roundledger hand-over` drafted this run.toml; repeat that command, or delete "
            "parent_order_count to start an unrelated run"
        )
    parent, exclusions = None, None
    if settings.parent:
        parent_key = parse_public_key(settings.parent.owner_key, "parent.owner_key")
        parent = load_parent_checkpoint(
            path / settings.parent.checkpoint, parent_key, settings.parent.urls
        )
        exclusions = ParentExclusions(settings.parent.skip_exclusions)
        asyncio.run(exclusions.collect_exclusions(path, settings.parent, parent))
    parent_run = ParentRun(predecessor.owner.run.manifest) if predecessor else parent
    if predecessor and parent:
        raise ConfigurationError("a run that takes over from another has no [parent] table")
    model, shards_path = prepare_model(path, settings), get_staged_shards_path(path)
    if model and parent and settings.parent:
        parent.verify_model_files(path / settings.parent.checkpoint, model.source_files)
    originals: list[bytes] = []
    old_manifest = predecessor.owner.run.manifest if predecessor else None
    signed_test = model.plan_signed_test(old_manifest) if model else None
    if model:
        plan_placement(settings.cluster, model.draft.stripe_count)  # Fails before the long part.
        # A parent's weights have learnt its delimiters, and its configuration is certified.
        if not parent_run:
            model.check_delimiters()
        for line in model.check_data():
            report_note(line)
        # A concurrent command would replace the shards after their digests are computed.
        locks.enter_context(lock_directory(shards_path.with_suffix(".lock")))
        directory.check_unused()
        shutil.rmtree(shards_path, ignore_errors=True)
        recipe, text = model.write_dataset(shards_path), b""
    else:
        recipe, text = _load_text(path, settings, text, parent_run, originals)
        shutil.rmtree(shards_path, ignore_errors=True)
    if parent_run:
        recipe = replace(recipe, base_model=parent_run.recipe.base_model)
        parent_run.check_shapes(recipe)
        parent_run.check_seed(recipe)
        parent_run.check_mirror(recipe)
    for item in parent.ancestry.certificates if parent else ():
        ParentRun(item.run.manifest).check_mirror(recipe)
    test_digests = signed_test.compute_digests(report_note) if signed_test else ()
    extensions = ManifestExtensions(self_test_digests=test_digests)
    # Every check precedes the end of the predecessor.
    unsigned = UnsignedRun(settings, recipe, predecessor.owner if predecessor else None, extensions)
    fingerprints: list[Fingerprint] = []
    open_datasets = cache(
        partial(_open_shards, recipe, shards_path, model, locks)
        if model
        else partial(_open_texts, recipe, text, originals)
    )
    if predecessor:
        carried = CarriedDatasets(recipe, shards_path)
        successor = Successor(settings, unsigned.placement, recipe, open_datasets, carried)
        parent = predecessor.end_run(successor)
        fingerprints += successor.fingerprints
    elif exclusions and (exclusions.excluded or exclusions.saved):
        for dataset, dataset_recipe in open_datasets():
            check = exclusions.check_dataset(dataset, dataset_recipe, exclusions.skips_failures)
            fingerprints = list(asyncio.run(check))
    pretrained = model.select_weights(recipe) if model and not parent else None
    get_stripe = pretrained or _select_initial_weights(recipe, parent)
    if not directory.run_file_path.exists():
        write_file(directory.run_file_path, format_run_file(settings).encode())
    with unsigned.create_directory(path, get_stripe, text, parent) as (staged, _):
        save_fingerprints(staged.owner_path, fingerprints)
    for note in exclusions.notes if exclusions else ():
        report_note(note)
    return Owner(path)


def _load_text(
    path: Path,
    settings: RunSettings,
    text: bytes | None,
    parent: ParentRun | None,
    originals: list[bytes],
) -> tuple[RecipeV2, bytes]:
    text_file = settings.training.text_file
    is_default_text = text is None and text_file is None
    if text is None:
        text = (
            load_default_text()
            if text_file is None
            else read_text_files(path, text_file, originals)
        )
    recipe = settings.training.build_recipe(text)
    if parent and is_default_text and recipe.dataset != parent.recipe.dataset:
        raise ConfigurationError(
            "the parent checkpoint was not trained on the default text; give --text or "
            "training.text_file (an export of the parent run has its text as dataset.bin)"
        )
    return recipe, text


def _select_initial_weights(recipe: Recipe, parent: ParentCheckpoint | None) -> InitialStripeSource:
    if parent is None:
        return partial(create_initial_stripe, load_program(recipe))
    return partial(parent.build_stripe, recipe)


def _open_shards(
    recipe: Recipe, shards_path: Path, model: "ModelPreparation", cleanup: ExitStack
) -> list[tuple[Dataset, Recipe]]:
    """An ancestor of release 0.4.0 or earlier spelled the special tokens of what it excluded."""
    recipes, spelled_path = {shards_path: recipe}, shards_path.with_name("spelled-shards")
    shutil.rmtree(spelled_path, ignore_errors=True)
    cleanup.callback(shutil.rmtree, spelled_path, ignore_errors=True)
    if spelled := model.write_spelled_dataset(spelled_path):
        recipes[spelled_path] = spelled
    return [
        (ShardedDataset(path, item.dataset, item.shards), item)
        for path, item in recipes.items()
        if item.shards
    ]


def _open_texts(
    recipe: Recipe, text: bytes, originals: Sequence[bytes]
) -> list[tuple[Dataset, Recipe]]:
    """An ancestor's hashes can be of `originals` with a CR that `text` lacks."""
    texts = [text]
    if any(b"\r" in item for item in originals):
        for parts in (map(replace_crlf, originals), originals):
            texts.append(bytes(reduce(_append_lines, parts, bytearray())))
    return [(WholeDataset(i, recipe.dataset.chunk_bytes), recipe) for i in dict.fromkeys(texts)]
