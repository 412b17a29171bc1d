"""The audits that draws require, in either version of the ledger."""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator

from roundledger.harness.checker.rounds import AcceptedHeader, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.protocol.entries import Command


class Draws(ABC):
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By round number: the contributions that need a pass, on abandoned bases too.
        self._required: defaultdict[int, dict[AcceptedHeader, None]] = defaultdict(dict)

    @abstractmethod
    def apply_command(self, command: Command, log_index: int, time_ms: int) -> None: ...

    @abstractmethod
    def record_acceptance(self, accepted: AcceptedHeader, attempt: RoundAttempt) -> None: ...

    @abstractmethod
    def record_first_pass(self, accepted: AcceptedHeader, auditor_index: int) -> None: ...

    @abstractmethod
    def is_assigned(self, accepted: AcceptedHeader, auditor_index: int) -> bool:
        """Return whether some entry can have given the auditor an audit whose pass counts."""

    @abstractmethod
    def describe_missing_draws(self, attempt: RoundAttempt, passed_count: int) -> Iterator[str]: ...

    def require_audits(self, attempt: RoundAttempt, host_indexes: Iterable[int]) -> None:
        for accepted in filter(None, map(attempt.slots.get, host_indexes)):
            self._required[attempt.round_number][accepted] = None
            accepted.schedule_repeat_draw(attempt.audit_policy)

    def describe_missing_audits(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        for accepted in self._required[attempt.round_number]:
            executor_index, host = accepted.header.executor_index, accepted.header.slot.host_index
            if accepted.is_presumed_false or accepted.header in self._timeline.judged_headers:
                continue
            if not accepted.auditors:
                # A conviction ends a first audit, and no pardon brings the contribution back.
                conviction_indexes = self._timeline.conviction_indexes.get(executor_index, ())
                if not any(accepted.accept_index < i <= log_index for i in conviction_indexes):
                    yield f"the selected slot of host {host} has no pass"
            elif accepted.awaits_repeat_draw and len(accepted.auditors) < 2:
                yield f"the repeat of host {host} is not drawn"
            elif accepted.needs_repeat and len(accepted.auditors) < 2:
                yield f"no second auditor repeated the pass of host {host}"

    def forget_round(self, round_number: int) -> None:
        self._required.pop(round_number, None)
