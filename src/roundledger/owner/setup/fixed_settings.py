"""Tells the edits of run.toml that an order can apply from those that a signed run ignores."""

from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import asdict, replace

from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.placement import (
    choose_aggregator_count,
    choose_stripe_count,
    plan_placement,
)
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import MILLION, Manifest
from roundledger.protocol.orders import AmendTiming
from roundledger.protocol.recipe import RecipeV2
from roundledger.protocol.witnessing import parse_witnesses
from roundledger.server.config import MANIFEST_FILE
from roundledger.storage.settings_files import read_settings
from roundledger.training.registry import find_program_class

# `init` counts these itself, whatever the file says.
_TOKEN_COUNT_NAMES = ("training_tokens", "validation_tokens")
_AMENDABLE_FIELDS = ("audit", *AmendTiming.__struct_fields__)


def _iterate_source_values(
    settings: RunSettings, signed: RunSettings
) -> Iterator[tuple[str, object, object]]:
    """Like `_iterate_fixed_values`, for the names of files, which no manifest holds."""
    yield "training.text_file", settings.training.text_file, signed.training.text_file
    if settings.model and signed.model:
        for name, value in asdict(settings.model).items():
            if name != "text_field":  # It is also the default of the `data` commands.
                yield f"model.{name}", value, getattr(signed.model, name)


def _iterate_fixed_values(
    settings: RunSettings, manifest: Manifest
) -> Iterator[tuple[str, object, object]]:
    """Yield the name, the file's value and the signed value of each fixed setting."""
    training, recipe, policy = settings.training, manifest.recipe, settings.build_policy()
    amendable = _AMENDABLE_FIELDS if manifest.rules.allows_amendments else ("audit",)
    for name, value in asdict(manifest.policy).items():
        if name not in amendable:
            yield name, getattr(policy, name), value
    if settings.model is None:
        yield "program", training.program, recipe.program.name
        yield "stripe_count", training.stripe_count, recipe.stripe_count
    elif training.stripe_count not in (1, recipe.stripe_count):
        count = choose_stripe_count(settings.cluster, recipe.parameter_count, training.stripe_count)
        yield "stripe_count", count, recipe.stripe_count
    yield "name", settings.name, manifest.name
    yield (
        "witnesses",
        tuple(map(str, parse_witnesses(settings.witnesses))),
        manifest.extensions.witnesses,
    )
    if not manifest.rules.allows_amendments:
        yield "upper_step_factor", training.upper_step_factor, 1
    yield "seed", training.seed, recipe.seed
    yield "error_feedback", training.error_feedback, recipe.optimizer.error_feedback
    if training.rate_shift is not None:
        yield "rate_shift", training.rate_shift, recipe.optimizer.rate_shift
    if training.norm_cap is not None:
        yield "norm_cap", training.norm_cap, recipe.norm_cap
    if isinstance(recipe, RecipeV2):
        yield (
            "weight_decay",
            round(training.weight_decay * MILLION) / MILLION,
            recipe.weight_decay_ppm / MILLION,
        )
    for name, value in training.program_settings.items():
        if name == LOCAL_STEPS and manifest.rules.allows_amendments:
            continue
        signed_value = recipe.program.settings.get(name)
        if signed_value != value:  # Only then does an amendment need the run's plug-in.
            setting = find_program_class(recipe.program.name).SETTINGS.get(name)
            if settings.model and name in _TOKEN_COUNT_NAMES:
                continue
            if signed_value is None and setting and setting.is_optional:
                signed_value = setting.default
        yield name, value, signed_value
    for name in ("update_codec", "delta_codec"):
        if codec := getattr(training, name):
            yield name, codec.build_spec(), getattr(recipe, name)
    yield "replica_count", settings.cluster.count_replicas(), len(manifest.replica_keys)
    cluster = settings.cluster
    # Releases up to 0.4.0 chose three copies for the five default replicas.
    if len(manifest.stripe_groups[0]) == 3 and not (cluster.copy_count or cluster.replica_count):
        cluster = replace(cluster, copy_count=3)
    groups = plan_placement(cluster, recipe.stripe_count).stripe_groups
    if groups != manifest.stripe_groups:  # Releases up to 0.3.0 chose one process per machine.
        cluster = choose_aggregator_count(cluster, recipe)
        groups = plan_placement(cluster, recipe.stripe_count).stripe_groups
    yield "the aggregators of each stripe", groups, manifest.stripe_groups


def check_fixed_settings(run_file_path: Path, settings: RunSettings) -> Manifest | None:
    """Return the manifest of the file's run, or raise if it has other values than `settings`."""
    directory = RunDirectory(run_file_path.parent)
    if run_file_path != directory.run_file_path or not (directory.path / MANIFEST_FILE).exists():
        return None
    manifest = directory.read_run().manifest
    values = list(_iterate_fixed_values(settings, manifest))
    if directory.signed_settings_path.exists():
        signed = read_settings(directory.signed_settings_path, RunSettings)
        values += _iterate_source_values(settings, signed)
    for name, value, signed_value in values:
        if value != signed_value:
            raise ConfigurationError(
                f"{run_file_path} gives {name} the value {value}, but the run is signed with "
                f"{signed_value} and ignores the edit; undo it. `hand-over` can start a run with "
                "that value, and `plan` takes a copy of the file"
            )
    return manifest
