"""`roundledger service`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.output import print_lines
from roundledger.protocol.errors import ConfigurationError

app = typer.Typer(help="Volunteer in the background, with the options of the last `join`.")

StateDirectory = Annotated[
    Path | None, typer.Option(help="That of `join`. Default: the one that it used last.")
]
ServiceDirectory = Annotated[
    Path | None, typer.Option(help="That of the service. Default: those of all your services.")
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


def _list_installed_directories() -> list[Path]:
    from roundledger.client.local.service import get_unit_path
    from roundledger.client.local.service_directories import list_service_directories

    return [item for item in list_service_directories() if get_unit_path(item).exists()]


def _set_pause(state_directory: Path | None, end_time: int, description: str) -> None:
    from roundledger.client.local.service_directories import list_service_directories
    from roundledger.client.local.service_schedule import has_schedule

    candidates = [state_directory.resolve()] if state_directory else list_service_directories()
    if not (directories := list(filter(has_schedule, candidates))):
        raise ConfigurationError(
            f"no service is known for {state_directory or 'the default state directories'}; name "
            "its directory with --state-directory, or stop a plain `join` with Ctrl-C"
        )
    for directory in directories:
        _change_schedule(directory, pause_end_time=end_time)
    print_lines(description, *(f"State directory: {item}" for item in directories))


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
    from roundledger.client.local.service_directories import register_service

    directory, command = _find_command(state_directory)
    installed_directories = [] if state_directory else _list_installed_directories()
    if installed_directories and directory not in installed_directories:
        raise ConfigurationError(
            f"a service is installed for {installed_directories[0]}, but the last start used "
            f"{directory}; name one of them with --state-directory"
        )
    _change_schedule(directory, hours)
    register_service(directory)
    path = install_service(directory)
    print_lines(
        f"The service continues `{command}` from {directory}.",
        f"Its output: journalctl --user --follow --unit {path.name}",
        "To keep it running after you log out: loginctl enable-linger",
    )


@app.command("uninstall")
def uninstall_unit(state_directory: ServiceDirectory = None) -> None:
    """Stop and remove the service. Your key stays."""
    from roundledger.client.local.service import uninstall_service

    directories = [state_directory.resolve()] if state_directory else _list_installed_directories()
    for directory in directories or [_find_command(None)[0]]:
        uninstall_service(directory)
        print_lines(f"The service is removed. Its key stays in {directory}.")


@app.command("pause")
def pause_service(
    hours: Annotated[
        float | None,
        typer.Option(min=0, max=MAX_PAUSE_HOURS, help="Resume after this long. Default: never."),
    ] = None,
    state_directory: ServiceDirectory = None,
) -> None:
    """Free the GPU and the memory within seconds, also across restarts."""
    from roundledger.protocol.encoding import MAX_INTEGER

    if hours is not None and not hours >= 0:
        raise typer.BadParameter("--hours must be a number")
    end_time = MAX_INTEGER if hours is None else round(time.time() + 3600 * hours)
    end = "`roundledger service resume`" if hours is None else time.ctime(end_time)
    _set_pause(state_directory, end_time, f"The service is paused until {end}.")


@app.command("resume")
def resume_service(state_directory: ServiceDirectory = None) -> None:
    """End the pause."""
    _set_pause(state_directory, 0, "The service works again within its hours.")


@app.command("run")
def run_in_foreground(hours: Hours = None, state_directory: StateDirectory = None) -> None:
    """Do what the service does, in the foreground. It needs no systemd."""
    import asyncio
    from contextlib import suppress

    from roundledger.cli.stop_signals import run_until_stopped
    from roundledger.client.local.service import run_service
    from roundledger.client.local.service_directories import register_service

    def print_line(line: str) -> None:
        with suppress(OSError):  # As for `join`, a closed output does not end the work.
            print_lines(line)

    directory, command = _find_command(state_directory)
    if hours is not None:
        _change_schedule(directory, hours)
    register_service(directory)
    with asyncio.Runner() as runner:
        run_until_stopped(runner, lambda: run_service(directory, command, print_line))
