"""Compares an amendment and the run file with the terms that the ledger has in force."""

from collections.abc import Mapping

from msgspec.structs import asdict, replace

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.setup.work_levels import check_upper_level
from roundledger.owner.succession.successor_draft import apply_signed_terms
from roundledger.protocol.amendments import LOCAL_STEPS, TrainingChange
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import (
    Action,
    AmendAuditPolicy,
    AmendSchedule,
    AmendTiming,
    AmendTraining,
)
from roundledger.training.registry import load_program

Amendment = AmendAuditPolicy | AmendSchedule | AmendTiming | AmendTraining


def build_amendments(settings: RunSettings) -> dict[str, Amendment]:
    """Return the action of each `amend` command that reads the run file."""
    policy = settings.build_policy()
    change = TrainingChange(
        local_steps=settings.training.program_settings.get(LOCAL_STEPS, 0),
        upper_step_factor=settings.training.upper_step_factor,
    )
    return {
        "audit-policy": AmendAuditPolicy(policy.audit),
        "schedule": AmendSchedule(settings.training.schedule.build_schedule()),
        "timing": AmendTiming(*(getattr(policy, name) for name in AmendTiming.__struct_fields__)),
        "training": AmendTraining(change),
    }


def _get_values(settings: RunSettings, command: str) -> Mapping[str, object]:
    if command == "timing":
        times_ms = asdict(build_amendments(settings)[command]).items()
        return {f"{name.removesuffix('_ms')}_seconds": value / 1000 for name, value in times_ms}
    if command == "training":
        return {
            LOCAL_STEPS: settings.training.program_settings.get(LOCAL_STEPS),
            "upper_step_factor": settings.training.upper_step_factor,
        }
    return asdict(settings.audits if command == "audit-policy" else settings.training.schedule)


async def describe_amendment(
    session: Session, run: Run, settings: RunSettings, command: str
) -> list[str]:
    """Return what `amend COMMAND` changes and what it leaves. Raise if it misses every edit."""
    current = apply_signed_terms(settings, run.manifest, await fetch_orders(session, run))
    current_actions, changes = build_amendments(current), {}
    for name, action in build_amendments(settings).items():
        if action != current_actions[name]:
            old_values = _get_values(current, name)
            changes[name] = ", ".join(
                f"{key} from {old_values[key]} to {value}"
                for key, value in _get_values(settings, name).items()
                if value != old_values[key]
            )
    own_change = changes.pop(command, None)
    others = [f"changing {text} needs `amend {name}`" for name, text in changes.items()]
    unchanged = f"run.toml has no edit that `amend {command}` applies"
    if others and not own_change:
        raise ConfigurationError(f"{unchanged}; {'; '.join(others)}")
    summary = f"The order changes {own_change}." if own_change else f"Nothing changes: {unchanged}."
    return [summary, *(f"Not applied: {text}." for text in others)]


def check_training_change(run: Run, action: AmendTraining) -> list[str]:
    """Raise unless the run's program accepts the change, which no node checks. Return notes."""
    recipe, local_steps = run.manifest.recipe, action.change.local_steps
    if not run.manifest.rules.allows_amendments:
        raise ConfigurationError("the training of a version 1 run is fixed; start a successor run")
    if not local_steps:
        raise ConfigurationError(f"set {LOCAL_STEPS} to at least 1 in [training.program_settings]")
    settings = {**recipe.program.settings, LOCAL_STEPS: local_steps}
    program = load_program(replace(recipe, program=replace(recipe.program, settings=settings)))
    program.select_data_ranges(1, 0)
    if action.change.upper_step_factor > 1:
        check_upper_level(program.recipe, action.change.upper_step_factor)
    default_cap = program.get_default_norm_cap(settings)
    if recipe.update_codec.name.is_spread or default_cap <= recipe.norm_cap:
        return []
    return [
        f"norm_cap stays {recipe.norm_cap}, below the default of {default_cap} for these steps."
    ]


async def check_remaining_rate(session: Session, run: Run, action: Action) -> None:
    """Raise if `action` is a schedule whose rate is 0 from the next round on."""
    if not isinstance(action, AmendSchedule):
        return
    reader, schedule = Reader(session), action.schedule

    def has_decayed(step_number: int) -> bool:
        """The rate never rises after the warm-up."""
        return not schedule.compute_rate_ppm(max(step_number, schedule.warmup_steps))

    status = await reader.fetch_status()
    next_step = run.manifest.initial_step_count + (status.open_round or status.head_round) + 1
    if has_decayed(next_step):  # A round without a contribution is no step.
        rounds = await reader.list_rounds(1, status.head_round)
        next_step -= sum(not item.contribution_count for item in rounds)
    if has_decayed(next_step):
        raise ConfigurationError(
            f"[training.schedule] has decayed to the learning rate 0 by its round {next_step}, "
            "which opens next; raise decay_end or final_rate"
        )
