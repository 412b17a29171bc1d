"""Runs a volunteer's command within its schedule, and installs that as a systemd user service.

Outside the schedule the command's process does not exist, so the GPU and all memory are free.
"""

import asyncio
import os
import re
import subprocess
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import cast

from roundledger.client.local.saved_options import load_options
from roundledger.client.local.service_directories import format_service_name
from roundledger.client.local.service_schedule import read_schedule
from roundledger.network.child_processes import exit_with_parent
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import write_file

POLL_SECONDS = 1
# After a failure, such as a game that holds the GPU's memory. Each start runs the self-test.
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 30, 1800
STOP_TIMEOUT_SECONDS = 60
# A user's service manager does not have the shell's environment.
_INHERITED_VARIABLES = re.compile(
    r"PATH|CC|LD_LIBRARY_PATH|PYTHON(PATH|HOME|USERBASE)|TZ|TZDIR|XDG_(STATE|CACHE)_HOME"
    r"|(?i:(https|no)_proxy)|(CUDA|NUMBA|PYTORCH|SSL_CERT|TRITON)_\w+",
    re.ASCII,
)
_SERVICE_PID_VARIABLE = "ROUNDLEDGER_SERVICE_PID"
# Control characters, and the surrogates that stand for bytes of a path that are not UTF-8.
_UNPRINTABLE_PATTERN = re.compile(r"[\x00-\x1f\x7f\udc80-\udcff]")
_FINAL_OUTCOMES = [
    b'"outcome": "%b"' % name for name in (b"run_complete", b"convicted", b"refused")
]


def _build_arguments(*arguments: str, state_directory: Path) -> list[str]:
    option = f"--state-directory={state_directory}"
    return [sys.executable, "-P", "-m", "roundledger", *arguments, option]


def exit_with_service() -> None:
    """If a service has started this process, end it when that service is killed."""
    if service_pid := os.environ.get(_SERVICE_PID_VARIABLE):
        exit_with_parent(int(service_pid))


def _build_environment(state_directory: Path, command: str) -> dict[str, str]:
    environment = load_options(state_directory, command)[1].gpu_variables | dict(os.environ)
    environment.pop("ROUNDLEDGER_INVITE", None)  # It would replace the saved options.
    return environment | {_SERVICE_PID_VARIABLE: str(os.getpid())}


async def run_service(
    state_directory: Path, command: str, print_line: Callable[[str], None]
) -> None:
    """Return once the run is complete, or every key is banned."""
    loop, retry_seconds = asyncio.get_running_loop(), MIN_RETRY_SECONDS
    while True:
        if not await _is_active(state_directory):
            print_line("Paused, or outside the hours of work.")
            await _wait_for_schedule(state_directory, is_active=True)
        start_time = loop.time()
        if await _run_command(command, state_directory, print_line):
            return
        if loop.time() - start_time > MAX_RETRY_SECONDS:
            retry_seconds = MIN_RETRY_SECONDS
        if await _is_active(state_directory):
            print_line(f"`{command}` has exited, and starts again in {retry_seconds} s.")
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)


async def _is_active(state_directory: Path) -> bool:
    if sys.platform != "win32":
        time.tzset()  # Otherwise the C library keeps the time zone of the process's start.
    return (await asyncio.to_thread(read_schedule, state_directory)).is_active(datetime.now())


async def _wait_for_schedule(state_directory: Path, *, is_active: bool) -> None:
    while await _is_active(state_directory) != is_active:  # noqa: ASYNC110
        await asyncio.sleep(POLL_SECONDS)


async def _run_command(
    command: str, state_directory: Path, print_line: Callable[[str], None]
) -> bool:
    """Stop the command when the schedule ends. Return whether it has nothing more to do."""
    arguments = _build_arguments(command, "--json", state_directory=state_directory)
    environment = await asyncio.to_thread(_build_environment, state_directory, command)
    process = await asyncio.create_subprocess_exec(*arguments, stdout=PIPE, env=environment)

    async def read_output() -> bool:
        outcomes = []
        async for line in cast(asyncio.StreamReader, process.stdout):
            print_line(line.decode(errors="replace").rstrip())
            if line.startswith(b"{"):
                outcomes.append(any(outcome in line for outcome in _FINAL_OUTCOMES))
        await process.wait()
        return bool(outcomes) and all(outcomes)

    reading = asyncio.create_task(read_output())
    watching = asyncio.create_task(_wait_for_schedule(state_directory, is_active=False))
    try:
        await asyncio.wait((reading, watching), return_when=asyncio.FIRST_COMPLETED)
    finally:
        watching.cancel()
        for stop_process in (process.terminate, process.kill):
            with suppress(ProcessLookupError):
                stop_process()
            await asyncio.wait([reading], timeout=STOP_TIMEOUT_SECONDS)
    return reading.result()


def _quote_value(value: str) -> str:
    """See systemd.syntax(7). A percent sign would start a specifier."""
    escaped = value.replace("\\", "\\\\").replace('"', '\\"')
    escaped = _UNPRINTABLE_PATTERN.sub(lambda match: f"\\x{ord(match[0]) & 0xFF:02x}", escaped)
    return '"' + escaped.replace("%", "%%") + '"'


def get_unit_path(state_directory: Path) -> Path:
    configuration_home = os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config"
    return Path(configuration_home, "systemd", "user", format_service_name(state_directory))


def _run_systemctl(*arguments: str) -> None:
    try:
        subprocess.run(["systemctl", "--user", *arguments], capture_output=True, check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        detail = getattr(error, "stderr", b"").decode(errors="replace").strip() or error
        raise ConfigurationError(
            f"`systemctl --user {arguments[0]}` failed: {detail}. Without systemd, start "
            "`roundledger service run` at login"
        ) from error


def install_service(state_directory: Path) -> Path:
    """Start the service now and at each login. `state_directory` must be absolute."""
    _run_systemctl("daemon-reload")  # Without a service manager, it fails before any file exists.
    if _UNPRINTABLE_PATTERN.search(working_directory := str(Path.cwd())):
        raise ConfigurationError(
            f"a unit cannot name the working directory {working_directory!r}; change to another"
        )
    # systemd refuses quotes and backslashes in an executable's path, so the interpreter is an
    # argument. `env` alone would take a path with an equals sign for a variable.
    arguments = ["/usr/bin/env", "nice", "-n", "10"]
    arguments += _build_arguments("service", "run", state_directory=state_directory)
    names = filter(_INHERITED_VARIABLES.fullmatch, sorted(os.environ))
    variables = [f"{name}={os.environ[name]}" for name in names]
    lines = [
        *("[Unit]", "Description=roundledger volunteer", "", "[Service]"),
        "ExecStart=" + " ".join(map(_quote_value, arguments)).replace("$", "$$"),
        # A further invite's key may be in the state directory below the working directory.
        # The final slash protects a trailing space or backslash.
        f"WorkingDirectory=-{working_directory.replace('%', '%%')}/",
        *(f"Environment={_quote_value(variable)}" for variable in variables),
        *("KillMode=mixed", "Restart=on-failure", f"RestartSec={MIN_RETRY_SECONDS}"),
        *("", "[Install]", "WantedBy=default.target", ""),
    ]
    path = get_unit_path(state_directory)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file(path, os.fsencode("\n".join(lines)), is_secret=True)  # A proxy may have a password.
    for command in (["daemon-reload"], ["enable", path.name], ["restart", path.name]):
        _run_systemctl(*command)
    return path


def uninstall_service(state_directory: Path) -> None:
    if not (path := get_unit_path(state_directory)).exists():
        raise ConfigurationError(f"no service is installed for {state_directory}")
    _run_systemctl("disable", "--now", path.name)
    path.unlink()
    _run_systemctl("daemon-reload")
