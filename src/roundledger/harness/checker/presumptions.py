"""When a referee may presume struck work false, as docs/reference/referee.md defines it."""

from collections.abc import Iterable, Iterator

from roundledger.harness.checker.inputs import GroundTruth
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header

# A faster referee presumes nothing.
MIN_EXECUTION_ROUND_FRACTION = 1 / 20


class PresumptionRules:
    """A referee decides on an earlier state, so each state since the last strike may justify it."""

    def __init__(self, timeline: Timeline, truth: GroundTruth) -> None:
        self._timeline = timeline
        self._truth = truth
        # The headers whose executors have lost a game.
        self._lost_headers: set[Header] = set()
        # The header of each open dispute.
        self._disputed_headers: list[Header] = []
        # By log index: the number of open disputes and of struck contributions without a finding.
        self._queue_lengths = [0]
        self._unchecked: list[AcceptedHeader] = []
        self._struck_count = 0

    def apply_command(self, command: entries.Command) -> None:
        """Call for each entry that took effect."""
        if isinstance(command, entries.OpenDispute):
            self._disputed_headers.append(command.challenge.body.header.body)
        elif isinstance(command, entries.RecordVerdict):
            header = command.verdict.header.body
            self._disputed_headers = [item for item in self._disputed_headers if item != header]
            if command.verdict.reexecution is None:
                self._lost_headers.add(header)

    def record_queue(self) -> None:
        """Call after each entry."""
        struck = self._timeline.struck_contributions
        self._unchecked = [
            item
            for item in (*self._unchecked, *struck[self._struck_count :])
            if not (item.is_judged or item.is_presumed_false)
        ]
        self._struck_count = len(struck)
        self._queue_lengths.append(len(self._unchecked) + len(self._disputed_headers))

    def find_violations(
        self, contribution_ids: Iterable[int], first_tainted_round: int
    ) -> Iterator[Violation]:
        """Call for a presumption that has taken effect, before `record_queue`."""
        named = list(filter(None, map(self._timeline.find_contribution, contribution_ids)))
        if not named or not all(item.is_struck for item in named):
            yield Violation(Check.HONEST_WORK_KEPT, "it names work that is not struck")
            return
        first_index = max(item.removal_index for item in named)
        round_ms = min(state.terms.round_ms for state in self._timeline.states[first_index:])
        execution_ms = self._truth.get_max_execution_ms()
        queue_ms = max(self._queue_lengths[first_index:]) * execution_ms
        lost_rounds = [i.header.slot.round_number for i in named if i.header in self._lost_headers]
        if execution_ms < MIN_EXECUTION_ROUND_FRACTION * round_ms:
            yield Violation(Check.HONEST_WORK_KEPT, f"a check takes only {execution_ms:.0f} ms")
        elif queue_ms <= round_ms and first_tainted_round <= min(lost_rounds, default=NEVER):
            message = (
                f"the referee's queue took at most {queue_ms:.0f} ms of {round_ms=}, and no lost "
                "game requires that recomputation"
            )
            yield Violation(Check.HONEST_WORK_KEPT, message)
