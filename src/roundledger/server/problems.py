"""The one way in which a node reports a condition that needs its operator's attention."""

import logging
from dataclasses import dataclass

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.health import Problem

MAX_MESSAGE_CHARACTERS = 400

logger = logging.getLogger(__name__)


@dataclass
class _OpenProblem:
    message: str
    is_disabling: bool
    start_ms: int


class ProblemRegistry:
    """A node's current problems, which its log, its metrics, `/healthz` and status all show.

    Both methods are cheap and idempotent, so a retry loop may call one at every attempt. Call
    them on the event loop.
    """

    def __init__(self) -> None:
        self._problems: dict[tuple[str, str], _OpenProblem] = {}

    def report_problem(
        self, code: str, message: str, *, subject: str = "", is_disabling: bool = False
    ) -> None:
        """Open or update a problem. `message` is public, so it must hold no secret.

        `subject` separates instances of one `code`, such as those of two stripes.
        """
        message = message[:MAX_MESSAGE_CHARACTERS]
        if problem := self._problems.get((code, subject)):
            problem.message, problem.is_disabling = message, is_disabling
            return
        self._problems[code, subject] = _OpenProblem(message, is_disabling, get_monotonic_ms())
        level = logging.ERROR if is_disabling else logging.WARNING
        logger.log(level, "problem %s: %s", code, message)

    def clear_problem(self, code: str, *, subject: str = "") -> None:
        if problem := self._problems.pop((code, subject), None):
            duration_seconds = (get_monotonic_ms() - problem.start_ms) / 1000
            logger.info("problem %s ended after %.1f s", code, duration_seconds)

    def list_problems(self) -> tuple[Problem, ...]:
        return tuple(
            Problem(code, item.message, get_monotonic_ms() - item.start_ms, item.is_disabling)
            for (code, _), item in self._problems.items()
        )
