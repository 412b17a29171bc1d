"""The run file of a successor starts from what the old run's manifest and ledger say."""

from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path

from msgspec.structs import asdict, replace

from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.owner.ordering.orders import describe_order
from roundledger.owner.setup.settings import AuditSettings, RunSettings, ScheduleSettings
from roundledger.protocol.amendments import LOCAL_STEPS, TrainingChange
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.orders import (
    AmendAuditPolicy,
    AmendSchedule,
    AmendTiming,
    AmendTraining,
    Order,
)
from roundledger.protocol.recipe import LICENSE_NAME
from roundledger.protocol.signatures import Signed
from roundledger.training.dataset import PartialDataset

MODEL_DIRECTORY_NAME = "parent-model"


def _apply_round_fields(settings: RunSettings, values: dict[str, object]) -> RunSettings:
    """Set fields of the policy. A time that follows from `round_seconds` keeps doing so."""
    for name, value in values.items():
        if getattr(settings.build_policy(), name) != value:
            if name.endswith("_ms") and isinstance(value, int):
                name, value = f"{name.removesuffix('_ms')}_seconds", value / 1000
            settings = replace(settings, rounds=replace(settings.rounds, **{name: value}))
    return settings


def set_local_steps(settings: RunSettings, local_steps: int) -> RunSettings:
    return apply_work_change(settings, TrainingChange(local_steps=local_steps))


def apply_work_change(settings: RunSettings, change: TrainingChange) -> RunSettings:
    training = settings.training
    if change.local_steps:
        values = training.program_settings | {LOCAL_STEPS: change.local_steps}
        training = replace(training, program_settings=values)
    factor = change.upper_step_factor or training.upper_step_factor
    return replace(settings, training=replace(training, upper_step_factor=factor))


def _apply_order(settings: RunSettings, order: Order) -> RunSettings:
    match order.action:
        case AmendAuditPolicy(policy):
            return replace(settings, audits=AuditSettings.from_policy(policy))
        case AmendSchedule(schedule):
            table = ScheduleSettings.from_schedule(schedule)
            return replace(settings, training=replace(settings.training, schedule=table))
        case AmendTraining(change):
            return apply_work_change(settings, change)
        case AmendTiming() as timing:
            return _apply_round_fields(settings, asdict(timing))
    return settings


def apply_signed_terms(
    settings: RunSettings, manifest: Manifest, orders: Sequence[Signed[Order]]
) -> RunSettings:
    """The old run.toml can hold edits that no order applied, and lack some that one did."""
    values = asdict(manifest.policy)
    schedule = ScheduleSettings.from_recipe(manifest.recipe)
    settings = replace(
        settings,
        training=replace(
            settings.training,
            schedule=schedule,
            upper_step_factor=manifest.extensions.upper_step_factor or 1,
        ),
        audits=AuditSettings.from_policy(values.pop("audit")),
        parent_order_count=orders[-1].body.sequence_number if orders else 0,
    )
    settings = _apply_round_fields(settings, values | {"start_host_count": 1})
    if LOCAL_STEPS in settings.training.program_settings.keys() & manifest.recipe.program.settings:
        settings = set_local_steps(settings, manifest.recipe.program.settings[LOCAL_STEPS])
    for order in orders:
        settings = _apply_order(settings, order.body)
    return settings


def _get_amendable_values(settings: RunSettings) -> dict[str, object]:
    policy = settings.build_policy()
    timing = {name: getattr(policy, name) for name in AmendTiming.__struct_fields__}
    steps = {LOCAL_STEPS: settings.training.program_settings.get(LOCAL_STEPS)}
    steps["upper_step_factor"] = settings.training.upper_step_factor
    return timing | steps | asdict(settings.audits) | asdict(settings.training.schedule)


def check_later_amendments(
    settings: RunSettings, manifest: Manifest, orders: Sequence[Signed[Order]]
) -> None:
    """Raise if `settings` keeps a drafted value that an order has changed since the draft."""
    if (count := settings.parent_order_count) is None:
        return
    known_orders = [order for order in orders if order.body.sequence_number <= count]
    # The draft of a restore can also have any of the later orders, from `owner/`.
    versions = accumulate(
        (order.body for order in orders[len(known_orders) :]),
        _apply_order,
        initial=apply_signed_terms(settings, manifest, known_orders),
    )
    *earlier, current = map(_get_amendable_values, versions)
    for name, value in _get_amendable_values(settings).items():
        if value != current[name] and any(value == item[name] for item in earlier):
            raise ConfigurationError(
                f"since the new run.toml was drafted, the old run's {name} was amended from "
                f"{value} to {current[name]} (its last order is {describe_order(orders[-1])}); "
                "edit that setting, or delete parent_order_count to keep it"
            )


async def fetch_model_files(session: Session, manifest: Manifest) -> dict[Path, bytes]:
    """Return the signed files, by their path in the successor. `model.source` can have changed."""
    files, dataset = manifest.recipe.files, PartialDataset(manifest.recipe.dataset)
    await Downloader(session, manifest).fill_dataset(dataset, [file.byte_range for file in files])
    return {
        Path(MODEL_DIRECTORY_NAME, file.name): dataset.read_range(file.byte_range) for file in files
    }


def select_model_files(settings: RunSettings, manifest: Manifest) -> RunSettings:
    """Point the `[model]` table to the result of `fetch_model_files`."""
    if settings.model is None:
        return settings
    has_license = any(file.name == LICENSE_NAME for file in manifest.recipe.files)
    model = replace(
        settings.model,
        source=f"{MODEL_DIRECTORY_NAME}/config.json",
        tokenizer=None,
        license_file=f"{MODEL_DIRECTORY_NAME}/{LICENSE_NAME}" if has_license else None,
    )
    return replace(settings, model=model)
