"""Repeats a write that the log cannot continue without."""

import asyncio
import logging
from collections.abc import Callable

from roundledger.storage.disk import StorageError

RETRY_DELAY_MS = 200

logger = logging.getLogger(__name__)


async def retry_write(file_name: str, write: Callable[[], None]) -> None:
    is_logged = False
    while True:
        try:
            return await asyncio.to_thread(write)
        except StorageError as error:
            if not is_logged:
                logger.error("cannot update %s: %s", file_name, error)
            is_logged = True
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
