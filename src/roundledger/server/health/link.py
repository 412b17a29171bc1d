"""Reports a link that transfers have been waiting for."""

import asyncio
from collections import deque
from collections.abc import Callable

from roundledger.server.problems import ProblemRegistry

CHECK_INTERVAL_SECONDS = 1
# The problem starts and ends once this many consecutive checks agree.
CHECK_COUNT = 3


async def report_full_link(
    describe_overload: Callable[[], str | None], problems: ProblemRegistry
) -> None:
    messages: deque[str | None] = deque([None] * CHECK_COUNT, maxlen=CHECK_COUNT)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        messages.append(message := describe_overload())
        if message and all(messages):
            problems.report_problem("link_full", message)
        elif not any(messages):
            problems.clear_problem("link_full")
