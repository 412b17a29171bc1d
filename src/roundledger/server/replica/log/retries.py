"""Repeats a disk operation that the log cannot continue without."""

import asyncio
import logging
from collections.abc import Callable
from typing import TypeVar

from roundledger.concurrency import retry_until_success
from roundledger.storage.disk import StorageError

RETRY_DELAY_MS = 200

T = TypeVar("T")

logger = logging.getLogger(__name__)


async def retry_operation(file_name: str, operation: Callable[[], T]) -> T:
    def log_failure(error: Exception, failure_count: int) -> None:
        if failure_count == 1:
            logger.error("cannot access %s: %s", file_name, error)

    return await retry_until_success(
        lambda: asyncio.to_thread(operation), StorageError, RETRY_DELAY_MS, log_failure
    )
