"""`status`."""

from __future__ import annotations

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import query_run
from roundledger.cli.options import JsonOption, parse_owner_key
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.enrollment.invitation import Invitation
    from roundledger.client.enrollment.link_tokens import LinkToken
    from roundledger.protocol.api.health import Problem
    from roundledger.protocol.api.reads import Status

# An invite is a secret, which an error about a missing directory would print.
_INVITE_START = re.compile(r"\W*rl[0-9]+_(link_)?[a-z2-7\s]{32}", re.IGNORECASE)


def show_status(
    source: Annotated[
        str, typer.Argument(help="A run directory, an invite or link, or a replica's URL.")
    ],
    owner_key: Annotated[
        str | None, typer.Option(help="With a URL: the owner's public key.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the run's progress, the health of its nodes and what it is waiting for."""
    import asyncio

    from roundledger.client.calls.reader import Reader
    from roundledger.client.enrollment.invitation import parse_invitation
    from roundledger.client.enrollment.link_tokens import parse_link_token
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.requests import fetch_best_status
    from roundledger.protocol.encoding import convert_to_json

    if _INVITE_START.match(source):
        invitation = parse_link_token(source) or parse_invitation(source)
        public_key, status = invitation.owner_key, asyncio.run(_fetch_invited_status(invitation))
    elif "://" not in source:
        directory = RunDirectory(Path(source))
        public_key = directory.read_run().manifest.owner_key
        status = asyncio.run(fetch_best_status(directory))
    elif owner_key is None:
        raise ConfigurationError("a URL needs --owner-key, which authenticates the run")
    else:
        public_key = parse_owner_key(owner_key)
        status = query_run(source, owner_key, lambda session, _: Reader(session).fetch_status())
    report = {**convert_to_json(status), "owner_key": public_key}
    print_report(report, *_format_status(status, public_key), as_json=as_json)


async def _fetch_invited_status(invitation: Invitation | LinkToken) -> Status:
    from roundledger.client.calls.connection import connect_run

    async with connect_run(
        invitation.replica_urls,
        invitation.owner_key,
        run_id=invitation.run_id,
        system_roots=invitation.system_roots,
    ) as connection:
        return await connection.fetch_status()


def _format_status(status: Status, owner_key: bytes) -> list[str]:
    from roundledger.protocol.losses import describe_loss

    rows = {
        "run": status.run_id.hex() + (" (complete)" if status.is_run_complete else ""),
        "owner key": owner_key.hex(),
        "source": status.node_name + ("" if status.is_serving else " (not serving; may be stale)"),
        "leader": status.leader_name or "none",
        "ledger": f"index {status.position.log_index}, epoch {status.position.epoch}",
        "rounds": f"final {status.final_round}, committed {status.head_round}, "
        f"open {status.open_round or 'none'}",
        "checkpoint": status.final_checkpoint_digest.hex(),
        "participants": f"hosts {status.host_count}{_format_online(status.online_host_count)}, "
        f"auditors {status.auditor_count}{_format_online(status.online_auditor_count)}, "
        f"convicted {status.conviction_count} (on probation: {status.probation_key_count})",
        "audits": f"pending {status.pending_audit_count}, "
        f"rounds in the backlog {status.backlog_round_count}",
        "audit policy": status.audit_assurance,
        "incidents": f"open disputes {status.open_dispute_count}, "
        f"advisories {status.advisory_count}",
    }
    if training := status.training:
        rows["learning rate"] = f"{training.learning_rate:.3g} after {training.step_count:,} steps"
        if training.final_token_count is not None:
            speed = training.tokens_per_second
            rows["tokens"] = f"{training.final_token_count:,} final" + (
                "" if speed is None else f", {speed:,.0f} per second"
            )
        if (count := training.upper_host_count) is not None:
            rows["upper level"] = f"{count:,} hosts" if count else "too few fast hosts and auditors"
    if status.useful_share is not None:
        rows["useful share"] = f"about {status.useful_share:.0%} of the online compute"
    if status.successor_urls:
        rows["successor"] = " ".join(status.successor_urls)
    if status.loss:
        rows["held-out loss"] = describe_loss(status.loss, status.best_loss)
    lines = list(rows.items())
    waits = {"round waits": status.waiting_for, "finality waits": status.finality_waiting_for}
    for label, blocker in waits.items():
        if blocker:
            lines.append(
                (label, f"{blocker.message} ({_format_duration(blocker.duration_ms)} so far)")
            )
            lines += [("", cause) for cause in blocker.causes]
    lines += [(f"stripe {i.stripe_index}", i.describe_progress()) for i in status.stripe_moves]
    lines += [("warning", _format_problem(problem)) for problem in status.problems]
    for node in status.nodes:
        duration = "" if node.state == "active" else f" for {_format_duration(node.duration_ms)}"
        lines.append((node.node_name, node.state + duration))
        lines += [("", _format_problem(problem)) for problem in node.problems]
    return [f"{label:<15} {text}" for label, text in lines]


def _format_online(count: int | None) -> str:
    return "" if count is None else f" ({count} online)"


def _format_problem(problem: Problem) -> str:
    duration = f" ({_format_duration(problem.duration_ms)} so far)" if problem.duration_ms else ""
    return f"{problem.code}: {problem.message}{duration}"


def _format_duration(duration_ms: int) -> str:
    minutes, seconds = divmod(duration_ms // 1000, 60)
    if minutes >= 60:
        return f"{minutes // 60} h {minutes % 60} min"
    return f"{minutes} min {seconds} s" if minutes else f"{seconds} s"
