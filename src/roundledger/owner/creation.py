"""Creates a run: its keys, its signed manifest and one self-contained directory per node."""

import asyncio
import codecs
import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial, reduce
from pathlib import Path

import msgspec
from msgspec.structs import replace

from roundledger.network.certificates import RunAuthority
from roundledger.owner.credentials import issue_peer_identities, issue_server_identities
from roundledger.owner.dataset_search import normalize_text, replace_crlf
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.fingerprints import Fingerprint, save_fingerprints
from roundledger.owner.handover import Predecessor, Successor
from roundledger.owner.inheritance import write_inherited_invites
from roundledger.owner.models import prepare_model
from roundledger.owner.parent import ParentCheckpoint, ParentRun, load_parent_checkpoint
from roundledger.owner.parent_exclusions import ParentExclusions
from roundledger.owner.placement import Placement, plan_placement
from roundledger.owner.program_trial import verify_plugin
from roundledger.owner.settings import RunSettings
from roundledger.owner.signing import Owner, create_owner_directory, generate_seed
from roundledger.protocol.beacon import SEGMENT_LENGTH, BeaconChain, build_beacon_chain
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest, ManifestV2, Run, sign_manifest
from roundledger.protocol.recipe import Recipe, RecipeV2
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import KeySeed, SigningKey, parse_public_key
from roundledger.server.config import NodeConfig, TlsSettings, write_manifest
from roundledger.server.replica.origin_marker import TRACKING_FILE_NAME
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.disk import lock_directory
from roundledger.storage.installed_programs import compute_installed_digest
from roundledger.storage.local_files import read_file, write_file
from roundledger.storage.settings_files import convert_settings, format_settings
from roundledger.storage.staging import STAGING_NAME, stage_files
from roundledger.training.aggregation import (
    InitialStripeSource,
    build_initial_state,
    compute_initial_checkpoint,
)
from roundledger.training.dataset import Dataset, WholeDataset, load_default_text
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import find_program_class, load_program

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
    text = bytearray()
    for name in [names] if isinstance(names, str) else names:
        _append_lines(text, read_text(directory / name, originals))
        if len(text) > MAX_TEXT_BYTES:
            raise ConfigurationError(f"with {name}, the text exceeds {MAX_TEXT_BYTES} bytes")
    return bytes(text)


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
    model, shards_path = (
        prepare_model(path, settings),
        path / STAGING_NAME / directory.shards_path.name,
    )
    if model and parent and settings.parent:
        parent.verify_model_files(path / settings.parent.checkpoint, model.source_files)
    originals: list[bytes] = []
    if model:
        plan_placement(settings.cluster, model.draft.stripe_count)  # Fails before the long part.
        for line in model.check_data():
            report_note(line)
        # A concurrent command would replace the shards after their digests are computed.
        locks.enter_context(lock_directory(shards_path.with_suffix(".lock")))
        directory.check_unused()
        shutil.rmtree(shards_path, ignore_errors=True)
        recipe, text = model.write_dataset(shards_path), b""
    else:
        recipe, text = _load_text(path, settings, text, parent_run, originals)
    if parent_run:
        recipe = replace(recipe, base_model=parent_run.recipe.base_model)
        parent_run.check_shapes(recipe)
        parent_run.check_seed(recipe)
        parent_run.check_mirror(recipe)
    for item in parent.ancestry.certificates if parent else ():
        ParentRun(item.run.manifest).check_mirror(recipe)
    placement = plan_placement(settings.cluster, recipe.stripe_count)
    owner_seed = predecessor.owner.get_seed() if predecessor else generate_seed()
    owner_key = SigningKey(owner_seed)
    replica_seeds = [generate_seed() for _ in range(settings.cluster.replica_count)]
    segment_count = -(-settings.cluster.beacon_length // SEGMENT_LENGTH)
    beacon = build_beacon_chain(generate_seed(), segment_count)
    # Its checkpoint is a placeholder, so that every check precedes the end of the predecessor.
    digests = (bytes(DIGEST_BYTES),) * recipe.stripe_count
    manifest = ManifestV2(
        name=settings.name,
        owner_key=owner_key.public_key,
        recipe=recipe,
        initial_checkpoint=Checkpoint(digests, digests),
        stripe_groups=placement.stripe_groups,
        replica_keys=tuple(SigningKey(seed).public_key for seed in replica_seeds),
        beacon_commitment=beacon.commitment,
        policy=settings.build_policy(),
        program_digest=compute_installed_digest(load_program(recipe)),
    )
    decode(encode(manifest), ManifestV2)  # Only decoding checks the limits of the fields.
    verify_plugin(manifest)
    fingerprints: list[Fingerprint] = []
    open_datasets = partial(_open_datasets, recipe, shards_path, text, originals)
    if predecessor:
        successor = Successor(settings, placement, recipe, open_datasets())
        parent = predecessor.end_run(successor)
        fingerprints += successor.fingerprints
    elif exclusions and (exclusions.excluded or exclusions.saved):
        for dataset in open_datasets():
            check = exclusions.check_dataset(dataset, recipe, exclusions.skips_failures)
            fingerprints = list(asyncio.run(check))
    pretrained = model.select_weights(recipe) if model and not parent else None
    get_stripe = pretrained or _select_initial_weights(recipe, parent)
    manifest = replace(manifest, initial_checkpoint=compute_initial_checkpoint(recipe, get_stripe))
    if parent:
        manifest = replace(
            manifest,
            parent=parent.link,
            parent_owner_key=parent.manifest.owner_key,
            parent_urls=parent.urls,
            initial_step_count=parent.step_count,
        )
    run = sign_manifest(manifest, owner_key)

    if not directory.run_file_path.exists():
        write_file(directory.run_file_path, format_run_file(settings).encode())
    with stage_files(path, directory.list_created_names()) as staging_path:
        staged = RunDirectory(staging_path)
        urls = ClusterUrls(1, settings.cluster.own_certificates, placement.build_urls())
        urls.write(staged.urls_path)
        invite_count = predecessor.owner.count_invites() if predecessor else 0
        participants = parent.participants if parent else ()
        order_count = sum(bool(item.probation_count) for item in participants)
        create_owner_directory(staged.owner_path, owner_seed, invite_count, order_count)
        save_fingerprints(staged.owner_path, fingerprints)
        if recipe.shards:
            shards_path.rename(staged.shards_path)
        _write_nodes(staged, run, settings, placement, text, replica_seeds, beacon)
        hosts = {node.name: node.host for node in placement.nodes}
        # The same owner key certifies both runs of a hand-over.
        revoked = predecessor.owner.directory.read_revocations() if predecessor else frozenset()
        staged.revoke_certificates(revoked)
        RunDirectory(staged.owner_path).revoke_certificates(revoked)  # Stays the parent's list.
        generation = max((item for _, item in revoked), default=0)
        issue_peer_identities(staged, hosts, {}, generation)
        issue_server_identities(staged, RunAuthority(run.run_id, owner_seed, generation), hosts)
        if manifest.has_stored_weights:
            _write_initial_weights(staged, manifest, get_stripe)
        if participants:
            write_inherited_invites(staged, run, owner_key, participants)
        write_manifest(staging_path, run)
    for note in exclusions.notes if exclusions else ():
        report_note(note)
    owner = Owner(path)
    owner.check_counters()  # Records the identity of the files at their final paths.
    return owner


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


def _open_datasets(
    recipe: Recipe, shards_path: Path, text: bytes, originals: Sequence[bytes]
) -> list[Dataset]:
    """An ancestor's hashes can be of `originals` with a CR that `text` lacks."""
    if recipe.shards:
        return [ShardedDataset(shards_path, recipe.dataset, recipe.shards)]
    texts = [text]
    if any(b"\r" in item for item in originals):
        for parts in (map(replace_crlf, originals), originals):
            texts.append(bytes(reduce(_append_lines, parts, bytearray())))
    return [WholeDataset(item, recipe.dataset.chunk_bytes) for item in dict.fromkeys(texts)]


def _write_nodes(
    directory: RunDirectory,
    run: Run,
    settings: RunSettings,
    placement: Placement,
    text: bytes,
    replica_seeds: Sequence[KeySeed],
    beacon: BeaconChain,
) -> None:
    for node in placement.nodes:
        node_directory = directory.get_node_directory(node.name)
        config = NodeConfig(
            format_version=1,
            role=node.role,
            index=node.index,
            addresses=placement.build_addresses(node),
            tls=TlsSettings(enabled=placement.uses_tls),
            settings=settings.nodes,
        )
        node_directory.write_config(config)
        write_manifest(node_directory.path, run)
        if node.role == NodeRole.REPLICA:
            node_directory.add_replica_key(replica_seeds[node.index])
            node_directory.add_beacon(beacon)
            write_file(node_directory.path / TRACKING_FILE_NAME, b"")
        elif node.role == NodeRole.AGGREGATOR and run.manifest.recipe.shards:
            shutil.copytree(
                directory.shards_path, node_directory.shards_path, copy_function=os.link
            )
        elif node.role == NodeRole.AGGREGATOR:
            write_file(node_directory.dataset_path, text)


def _write_initial_weights(
    directory: RunDirectory, manifest: Manifest, get_stripe: InitialStripeSource
) -> None:
    for stripe_index in range(manifest.recipe.stripe_count):
        state = build_initial_state(manifest.recipe, get_stripe(stripe_index))
        weights, optimizer = state.to_buffers()
        for node in map(directory.get_node_directory, manifest.list_group_names(stripe_index)):
            write_file(node.get_initial_weights_path(stripe_index), weights)
            if manifest.initial_step_count:
                write_file(node.get_initial_optimizer_path(stripe_index), optimizer)
