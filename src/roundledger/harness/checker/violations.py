"""The checks, and the collection of their violations.

docs/reference/loadtest.md describes each check.
"""

from collections import Counter
from dataclasses import dataclass
from enum import StrEnum

from roundledger.protocol.encoding import convert_to_json

# One wrong entry can contradict every later reply.
MAX_VIOLATIONS_PER_CHECK = 20
MAX_VALUE_CHARACTERS = 200


class Check(StrEnum):
    DURABLE_LEDGER = "P1 durable-ledger"
    DURABLE_ACKNOWLEDGEMENT = "P1 durable-acknowledgement"
    CATCH_UP = "P1 catch-up"
    CONTRIBUTION_SET = "P2 contribution-set"
    IDEMPOTENT_RETRY = "P2 idempotent-retry"
    FINAL_ROUND = "P3 final-round"
    CERTIFICATE = "P3 certificate"
    REPLAY = "P3 replay"
    OFFENDER_CONVICTED = "P4 offender-convicted"
    HONEST_WORK_KEPT = "P4 honest-work-kept"
    CLEAN_LINEAGE = "P4 clean-lineage"
    EPOCH = "P5 epoch"
    SINGLE_STATE = "P5 single-state"
    PINNED_EPOCH = "P5 pinned-epoch"
    MIN_LOG_INDEX = "P5 min-log-index"
    IMMUTABLE_OBJECT = "P5 immutable-object"
    HISTORY_BOUND = "P6 history-bound"
    BACKLOG_BOUND = "P6 backlog-bound"
    CHALLENGE_WINDOW = "P6 challenge-window"
    REQUIRED_AUDITS = "P6 required-audits"
    BEACON_DRAWS = "P6 beacon-draws"
    LEDGER_TIME = "P6 ledger-time"
    INDEPENDENT_AUDITOR = "P6 independent-auditor"
    HONEST_NOT_CONVICTED = "P7 honest-not-convicted"
    CONVICTION_EVIDENCE = "P7 conviction-evidence"
    ROUND_DEADLINE = "API round-deadline"
    OWNER_ORDER = "API owner-order"
    ERROR_MEANING = "API error-meaning"
    PROGRESS = "run progress"


@dataclass(frozen=True)
class Violation:
    check: Check
    message: str

    def __str__(self) -> str:
        return f"{self.check}: {self.message}"


class ViolationError(Exception):
    """Ends the checks of one call."""

    def __init__(self, check: Check, message: str) -> None:
        super().__init__(message)
        self.check = check


def require_equal(check: Check, name: str, actual: object, expected: object) -> None:
    if actual != expected:
        shown = [str(convert_to_json(value))[:MAX_VALUE_CHARACTERS] for value in (actual, expected)]
        raise ViolationError(check, f"{name} is {shown[0]}, expected {shown[1]}")


def require_fields(check: Check, actual: object, **expected_fields: object) -> None:
    for name, expected in expected_fields.items():
        require_equal(check, name, getattr(actual, name), expected)


class ViolationLog:
    def __init__(self) -> None:
        self.violations: list[Violation] = []
        self._counts: Counter[Check] = Counter()

    def add_violation(self, check: Check, message: str) -> None:
        self._counts[check] += 1
        if self._counts[check] <= MAX_VIOLATIONS_PER_CHECK:
            self.violations.append(Violation(check, message))
