"""Runs a volunteer's command within its schedule, and installs that as a systemd user service.

Outside the schedule the command's process does not exist, so the GPU and all memory are free.
"""

import asyncio
import os
import subprocess
import sys
from asyncio.subprocess import PIPE
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import cast

from roundledger.client.local.service_schedule import read_schedule
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import write_file

POLL_SECONDS = 1
# After a failure, such as a game that holds the GPU's memory. Each start runs the self-test.
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 30, 1800
STOP_TIMEOUT_SECONDS = 60
# A user's service manager does not have the shell's environment.
_INHERITED_VARIABLES = (
    *("PATH", "CC", "CUDA_VISIBLE_DEVICES", "LD_LIBRARY_PATH", "PYTHONPATH", "SSL_CERT_FILE"),
    *("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy", "XDG_STATE_HOME"),
)
_FINAL_OUTCOMES = (b'"outcome": "run_complete"', b'"outcome": "convicted"')


def _build_arguments(*arguments: str, state_directory: Path) -> list[str]:
    option = f"--state-directory={state_directory}"
    return [sys.executable, "-P", "-m", "roundledger", *arguments, option]


async def run_service(
    state_directory: Path, command: str, print_line: Callable[[str], None]
) -> None:
    """Return once the run is complete, or every key is banned."""
    loop, retry_seconds = asyncio.get_running_loop(), MIN_RETRY_SECONDS
    arguments = _build_arguments(command, "--json", state_directory=state_directory)
    while True:
        if not await _is_active(state_directory):
            print_line("Paused, or outside the hours of work.")
            await _wait_for_schedule(state_directory, is_active=True)
        start_time = loop.time()
        if await _run_command(arguments, state_directory, print_line):
            return
        if loop.time() - start_time > MAX_RETRY_SECONDS:
            retry_seconds = MIN_RETRY_SECONDS
        if await _is_active(state_directory):
            print_line(f"`{command}` has exited, and starts again in {retry_seconds} s.")
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)


async def _is_active(state_directory: Path) -> bool:
    return (await asyncio.to_thread(read_schedule, state_directory)).is_active(datetime.now())


async def _wait_for_schedule(state_directory: Path, *, is_active: bool) -> None:
    while await _is_active(state_directory) != is_active:  # noqa: ASYNC110
        await asyncio.sleep(POLL_SECONDS)


async def _run_command(
    arguments: list[str], state_directory: Path, print_line: Callable[[str], None]
) -> bool:
    """Stop the command when the schedule ends. Return whether it has nothing more to do."""
    # An invite in the environment would replace the saved options.
    environment = {key: value for key, value in os.environ.items() if key != "ROUNDLEDGER_INVITE"}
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
    escaped = value.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n")
    return '"' + escaped.replace("%", "%%") + '"'


def get_unit_path(state_directory: Path) -> Path:
    digest = hash_bytes("file", os.fsencode(state_directory))
    configuration_home = os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config"
    return Path(configuration_home, "systemd", "user", f"roundledger-{digest.hex()[:8]}.service")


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
    arguments = _build_arguments("service", "run", state_directory=state_directory)
    variables = [
        f"{name}={os.environ[name]}" for name in _INHERITED_VARIABLES if name in os.environ
    ]
    lines = [
        *("[Unit]", "Description=roundledger volunteer", "", "[Service]"),
        "ExecStart=" + " ".join(map(_quote_value, arguments)).replace("$", "$$"),
        # A further invite's key may be in the state directory below the working directory.
        "WorkingDirectory=-" + str(Path.cwd()).replace("%", "%%"),
        *(f"Environment={_quote_value(variable)}" for variable in variables),
        *("Nice=10", "KillMode=mixed", "Restart=on-failure", f"RestartSec={MIN_RETRY_SECONDS}"),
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
