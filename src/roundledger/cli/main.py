"""The entry point. It imports only the module of the chosen command.

Importing Typer alone takes about 0.2 s, so the list of commands is printed without it.
"""

import importlib
import io
import sys
from contextlib import nullcontext
from typing import Any

from roundledger.cli.output import ExitStatus, print_error
from roundledger.cli.stop_signals import defer_stop_signals
from roundledger.protocol.errors import ConfigurationError, ForkError, RoundledgerError

_DESCRIPTION = "Auditable, replayable and undoable training rounds on untrusted volunteer machines."
_DOWNSTREAM_SECTION = "Use and check its checkpoints"

# Each command names a function or a Typer application as `MODULE:NAME` in this package.
_SECTIONS = {
    "Try it": {
        "demo": ("demo:run_demo", "Train locally, catch a cheater and replay the result."),
    },
    "Volunteer": {
        "join": ("participate:join_run", "Contribute updates to a run."),
        "audit": ("participate:audit_run", "Re-execute the contributions of others."),
        "doctor": ("doctor:check_machine", "Check this machine against a run, without an invite."),
        "rankings": ("rankings:show_rankings", "List the volunteers or teams by their work."),
        "service": ("service:app", "Volunteer in the background, at chosen hours."),
    },
    "Own a run": {
        "plan": ("plan:plan_run", "Forecast pace, escaped fakes, bandwidth and storage."),
        "init": ("creation:initialize_run", "Create and sign a run."),
        "up": ("nodes:start_cluster", "Run all nodes on this machine."),
        "node": ("nodes:start_node", "Run one node."),
        "invite": ("creation:create_invites", "Create invites for hosts and auditors."),
        "sign-up": ("sign_up:app", "Create sign-up links, and approve their applicants."),
        "status": ("status:show_status", "Show progress, and what the run waits for."),
        "revoke": (
            "participant_orders:revoke_participants",
            "Bar participants from future rounds.",
        ),
        "reinstate": ("participant_orders:reinstate_participants", "Undo a revocation."),
        "pardon": (
            "participant_orders:pardon_participants",
            "End a key's conviction or probation.",
        ),
        "hide-name": ("participant_orders:hide_names", "Remove a volunteer's name and team."),
        "confirm-referee": ("referees:confirm_referee", "Vouch for a referee's installation."),
        "pause": ("run_orders:pause_run", "Stop opening rounds."),
        "resume": ("run_orders:resume_run", "Open rounds again."),
        "declare-lost": ("lost_replicas:declare_replicas_lost", "Go on without a dead replica."),
        "end": ("run_orders:end_run", "Make the current round the last one."),
        "hand-over": ("handover:hand_over_run", "Continue in a new run, with the same volunteers."),
        "retire": ("retirement:retire_run", "Close an ended run, so that its servers can go."),
        "backup": ("recovery:back_up_run", "Copy what `restore` needs from a running run."),
        "restore": ("recovery:restore_run", "Continue a run whose servers are all lost."),
        "continue": ("continuation:continue_run", "Go on after moving the nodes' latest data."),
        "withdraw": ("run_orders:withdraw_rounds", "Tell users not to use some checkpoints."),
        "data": ("takedowns:app", "Find, exclude or erase documents of the dataset."),
        "amend": ("amendments:app", "Change audits, timing, the schedule, referees or keys."),
        "servers": ("servers:app", "Add or remove replicas and aggregators."),
        "submit": ("run_orders:submit_order_file", "Submit orders that were signed offline."),
        "loadtest": ("loadtest:run_loadtest", "Rehearse a run under load and faults."),
    },
    _DOWNSTREAM_SECTION: {
        "fetch": ("checkpoints:download_checkpoint", "Download the latest final checkpoint."),
        "generate": ("checkpoints:sample_text", "Sample text from a checkpoint."),
        "verify": ("proofs:check_file", "Check a checkpoint or a proof file offline."),
        "proof": ("proofs:download_proof", "Download the proof of a conviction or contribution."),
        "export": ("exports:download_export", "Download the ledger and all final updates."),
        "replay": ("exports:replay_directory", "Derive every final checkpoint from an export."),
        "watch": ("watch:watch_run", "Check a live run from outside, and witness it."),
        "witness-key": ("watch:create_witness_key", "Create the key for `watch --witness`."),
    },
}
COMMANDS = {name: command for section in _SECTIONS.values() for name, command in section.items()}


def _format_help() -> str:
    lines = ["Usage: roundledger COMMAND [OPTIONS]", "", _DESCRIPTION]
    for title, commands in _SECTIONS.items():
        lines += ["", f"{title}:"]
        lines += [f"  {name:<17}{summary}" for name, (_, summary) in commands.items()]
    return "\n".join([*lines, "", "`roundledger COMMAND --help` lists a command's options."])


def _check_repeated_options(command: Any, arguments: list[str]) -> None:
    """Typer would silently keep only the last value."""
    if arguments and arguments[0] in getattr(command, "commands", ()):
        command = command.commands[arguments[0]]
    names = [argument.partition("=")[0] for argument in arguments if argument.startswith("--")]
    for option in command.params:
        if sum(map(names.count, option.opts)) > 1 and not (option.multiple or option.is_flag):
            raise ConfigurationError(f"{option.opts[0]} can be given only once")


def _run_command(name: str, arguments: list[str]) -> None:
    import typer

    from roundledger.network import runtime

    runtime.limit_blas_threads()
    runtime.limit_malloc_arenas()
    runtime.skip_exit_collection()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    module_name, attribute = COMMANDS[name][0].split(":")
    target = getattr(importlib.import_module(f"roundledger.cli.{module_name}"), attribute)
    # Typer's own tracebacks can print local variables, which may hold keys.
    app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)
    if isinstance(target, typer.Typer):
        app.add_typer(target)
    else:
        app.command(name)(target)
    try:
        _check_repeated_options(typer.main.get_command(app), arguments)
        app(arguments, prog_name=f"roundledger {name}", help_option_names=["-h", "--help"])
    except (RoundledgerError, OSError) as error:
        print_error(error, as_json="--json" in arguments)
        sys.exit(_choose_exit_status(name, error))


def _choose_exit_status(command_name: str, error: Exception) -> int:
    from roundledger.cli.exit_statuses import select_exit_status

    if command_name in _SECTIONS[_DOWNSTREAM_SECTION]:
        return select_exit_status([error])
    return ExitStatus.FORK if isinstance(error, ForkError) else ExitStatus.FAILURE


def main() -> None:
    name, *arguments = sys.argv[1:] or ["--help"]
    if name in ("--help", "-h", "help"):
        print(_format_help())
    elif name == "--version":
        from importlib.metadata import version

        print(f"roundledger {version('roundledger')}")
    elif name in COMMANDS:
        with defer_stop_signals() if name in ("join", "audit") else nullcontext():
            _run_command(name, arguments)
    else:
        from difflib import get_close_matches

        matches = get_close_matches(name.lower(), COMMANDS, n=1)
        hint = f"did you mean {matches[0]}?" if matches else "see `roundledger --help`"
        print(f"error: there is no command {name!r}; {hint}", file=sys.stderr)
        sys.exit(ExitStatus.USAGE)
