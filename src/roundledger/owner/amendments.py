"""Compares an amendment and the run file with the terms that the ledger has in force."""

from collections.abc import Mapping

from msgspec.structs import asdict

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.owner.orders import fetch_orders
from roundledger.owner.settings import RunSettings
from roundledger.owner.successor_draft import apply_signed_terms
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Action, AmendAuditPolicy, AmendSchedule, AmendTiming

Amendment = AmendAuditPolicy | AmendSchedule | AmendTiming


def build_amendments(settings: RunSettings) -> dict[str, Amendment]:
    """Return the action of each `amend` command that reads the run file."""
    policy = settings.build_policy()
    return {
        "audit-policy": AmendAuditPolicy(policy.audit),
        "schedule": AmendSchedule(settings.training.schedule.build_schedule()),
        "timing": AmendTiming(*(getattr(policy, name) for name in AmendTiming.__struct_fields__)),
    }


def _get_values(settings: RunSettings, command: str) -> Mapping[str, object]:
    if command == "timing":
        times_ms = asdict(build_amendments(settings)[command]).items()
        return {f"{name.removesuffix('_ms')}_seconds": value / 1000 for name, value in times_ms}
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


async def check_remaining_rate(session: Session, run: Run, action: Action) -> None:
    """Raise if `action` is a schedule whose rate is 0 from the next round on."""
    if not isinstance(action, AmendSchedule):
        return
    status, schedule = await Reader(session).fetch_status(), action.schedule
    next_step = run.manifest.initial_step_count + (status.open_round or status.head_round) + 1
    # The rate never rises after the warm-up.
    if not schedule.compute_rate_ppm(max(next_step, schedule.warmup_steps)):
        raise ConfigurationError(
            f"[training.schedule] has decayed to the learning rate 0 by its round {next_step}, "
            "which opens next; raise decay_end or final_rate"
        )
