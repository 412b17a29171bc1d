"""`roundledger service`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.output import print_lines

app = typer.Typer(help="Volunteer in the background, with the options of the last `join`.")

StateDirectory = Annotated[
    Path | None, typer.Option(help="That of `join`. Default: the one that it used last.")
]
Hours = Annotated[
    str | None,
    typer.Option(help="Local times of work, such as 22-7 or 12:00-13:30,18-24. All day: 0-24."),
]
MAX_PAUSE_HOURS = 24 * 366


def _find_command(state_directory: Path | None) -> tuple[Path, str]:
    from roundledger.client.local.saved_options import find_options_path

    path = find_options_path(state_directory, "join", "audit").resolve()
    return path.parent, path.stem


def _change_schedule(directory: Path, hours: str | None = None, **changes: int) -> None:
    from msgspec.structs import replace

    from roundledger.client.local.service_schedule import parse_hours, read_schedule, write_schedule

    schedule = replace(read_schedule(directory), **changes)
    if hours is not None:
        schedule = replace(schedule, periods=parse_hours(hours))
    write_schedule(directory, schedule)


@app.command("install")
def install_unit(hours: Hours = None, state_directory: StateDirectory = None) -> None:
    """Start a systemd user service, now and at each login. Repeat it to change the hours."""
    from roundledger.client.local.service import install_service

    directory, command = _find_command(state_directory)
    _change_schedule(directory, hours)
    path = install_service(directory)
    print_lines(
        f"The service continues `{command}` from {directory}.",
        f"Its output: journalctl --user --follow --unit {path.name}",
        "To keep it running after you log out: loginctl enable-linger",
    )


@app.command("uninstall")
def uninstall_unit(state_directory: StateDirectory = None) -> None:
    """Stop and remove the service. Your key stays."""
    from roundledger.client.local.service import uninstall_service

    uninstall_service(_find_command(state_directory)[0])
    print_lines("The service is removed.")


@app.command("pause")
def pause_service(
    hours: Annotated[
        float | None,
        typer.Option(min=0, max=MAX_PAUSE_HOURS, help="Resume after this long. Default: never."),
    ] = None,
    state_directory: StateDirectory = None,
) -> None:
    """Free the GPU and the memory within seconds, also across restarts."""
    from roundledger.protocol.encoding import MAX_INTEGER

    if hours is not None and not hours >= 0:
        raise typer.BadParameter("--hours must be a number")
    end_time = MAX_INTEGER if hours is None else round(time.time() + 3600 * hours)
    _change_schedule(_find_command(state_directory)[0], pause_end_time=end_time)
    end = "`roundledger service resume`" if hours is None else time.ctime(end_time)
    print_lines(f"The service is paused until {end}.")


@app.command("resume")
def resume_service(state_directory: StateDirectory = None) -> None:
    """End the pause."""
    _change_schedule(_find_command(state_directory)[0], pause_end_time=0)
    print_lines("The service works again within its hours.")


@app.command("run")
def run_in_foreground(hours: Hours = None, state_directory: StateDirectory = None) -> None:
    """Do what the service does, in the foreground. It needs no systemd."""
    import asyncio
    from contextlib import suppress

    from roundledger.cli.stop_signals import run_until_stopped
    from roundledger.client.local.service import run_service

    def print_line(line: str) -> None:
        with suppress(OSError):  # As for `join`, a closed output does not end the work.
            print_lines(line)

    directory, command = _find_command(state_directory)
    if hours is not None:
        _change_schedule(directory, hours)
    with asyncio.Runner() as runner:
        run_until_stopped(runner, lambda: run_service(directory, command, print_line))
