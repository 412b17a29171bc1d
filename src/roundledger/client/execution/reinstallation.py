"""Restarts a volunteer whose plug-in may keep what it read during an installation.

No manifest pins a dependency, so the new process must load the files that the old one started with.
"""

import asyncio
import os
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import NoReturn

from msgspec import json

from roundledger.client.events import ParticipantEvent, RequestFailed
from roundledger.client.execution.hash_seeds import restart_command
from roundledger.storage.dependency_monitor import InstallationState, read_installation_state

# An installer that has changed nothing for this long has probably finished.
CHECK_INTERVAL_MS = 5_000
_STATE_VARIABLE = "ROUNDLEDGER_RESTART_INSTALLATION"


async def restart_when_restored(read_state: Callable[[], InstallationState | None]) -> NoReturn:
    """Start the command again once `read_state` has twice returned the same state."""
    previous_state = None
    while True:
        await asyncio.sleep(CHECK_INTERVAL_MS / 1000)
        state = await asyncio.to_thread(read_state)
        if state and state == previous_state:
            restart_command(os.environ | {_STATE_VARIABLE: json.encode(state).decode()})
        previous_state = state


@asynccontextmanager
async def verify_restart(
    on_event: Callable[[ParticipantEvent], None],
) -> AsyncIterator[frozenset[str]]:
    """Restart once more if an installation has begun between such a restart and the block's end."""
    if not (text := os.environ.pop(_STATE_VARIABLE, None)):
        yield frozenset()
        return
    expected = json.decode(text, type=InstallationState)

    def read_restored_state() -> InstallationState | None:
        state = read_installation_state()._replace(changed_names=expected.changed_names)
        return state if state.content_digest == expected.content_digest else None

    async def compare_states() -> None:
        if await asyncio.to_thread(read_restored_state) != expected:
            message = "packages have changed during the restart, so no result is signed"
            on_event(RequestFailed(f"{message}; restore them, or start again"))
            await restart_when_restored(read_restored_state)

    try:
        yield expected.changed_names
    except Exception:
        await compare_states()
        raise
    await compare_states()
