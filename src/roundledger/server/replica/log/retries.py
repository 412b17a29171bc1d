"""Repeats a disk operation that the log cannot continue without."""

import asyncio
import logging
from collections.abc import Callable
from typing import TypeVar

from roundledger.storage.disk import StorageError

RETRY_DELAY_MS = 200

T = TypeVar("T")

logger = logging.getLogger(__name__)


async def retry_operation(file_name: str, operation: Callable[[], T]) -> T:
    is_logged = False
    while True:
        try:
            return await asyncio.to_thread(operation)
        except StorageError as error:
            if not is_logged:
                logger.error("cannot access %s: %s", file_name, error)
            is_logged = True
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
