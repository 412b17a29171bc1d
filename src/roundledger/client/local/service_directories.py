"""Finds the state directories that services use. A service's directory has a schedule file."""

import os
from contextlib import suppress
from pathlib import Path

from roundledger.client.local.service_schedule import has_schedule, read_schedule, write_schedule
from roundledger.client.local.state_directory import iterate_default_roots
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.errors import RoundledgerError


def format_service_name(state_directory: Path) -> str:
    return f"roundledger-{hash_bytes('file', os.fsencode(state_directory)).hex()[:8]}.service"


def register_service(state_directory: Path) -> None:
    """Link to the absolute `state_directory` from the first writable default root.

    A full or read-only disk does not stop the service. `service pause` then fails.
    """
    with suppress(RoundledgerError):
        if not has_schedule(state_directory):
            write_schedule(state_directory, read_schedule(state_directory))
    for root in iterate_default_roots():
        with suppress(OSError):
            (links_directory := root / "services").mkdir(parents=True, exist_ok=True)
            with suppress(FileExistsError):
                (links_directory / format_service_name(state_directory)).symlink_to(state_directory)
            return


def list_service_directories() -> list[Path]:
    """Return those for which a service was installed or run, whether or not it runs now."""
    candidates = (
        path.resolve()
        for root in iterate_default_roots()
        for pattern in ("*", "services/*")
        for path in root.glob(pattern)
    )
    return sorted(set(filter(has_schedule, candidates)))
