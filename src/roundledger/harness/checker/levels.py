"""Which slots may have the upper work level, and what replies and headers say about it."""

from roundledger.harness.checker.inputs import Decision
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog, require_fields
from roundledger.protocol import entries
from roundledger.protocol.api.levels import SlotLevelRead, SlotLevelReply
from roundledger.protocol.levels import LevelReport, RecordLevel


class LevelRules:
    """The model does not know the auditors' pool, so it allows the level to stay closed."""

    def __init__(self, timeline: Timeline, log: ViolationLog) -> None:
        self._timeline = timeline
        self._log = log
        self._reports: dict[int, LevelReport] = {}

    def apply_command(self, command: entries.Command, decision: Decision, log_index: int) -> None:
        """Call for each entry that took effect, after an opening has added its attempt."""
        before = self._timeline.states[-1]
        match command:
            case RecordLevel(signed):
                report, old = signed.body, self._reports.get(signed.body.participant_index)
                old_key = (old.round_number, not old.is_upper) if old else (0, False)
                key = report.round_number, not report.is_upper
                if key <= old_key or before.last_opened_round - report.round_number not in (0, 1):
                    self._add_violation(log_index, f"{report} is out of order")
                self._reports[report.participant_index] = report
            # The interpreter has reported a round that must not open, and has no attempt for it.
            case entries.OpenRound(round_number) if round_number < len(self._timeline.attempts):
                attempt = self._timeline.attempts[round_number][-1]
                if round_number > before.last_opened_round and decision.upper_hosts:
                    attempt.upper_hosts = self._list_requesting_hosts(log_index)
                if decision.upper_hosts != attempt.upper_hosts:
                    hosts = sorted(decision.upper_hosts ^ attempt.upper_hosts)
                    self._add_violation(log_index, f"hosts {hosts} have the wrong level")

    def _list_requesting_hosts(self, log_index: int) -> frozenset[int]:
        timeline, terms = self._timeline, self._timeline.states[-1].terms
        factors = [1, *filter(None, (item.change.upper_step_factor for item in terms.training))]
        return frozenset(
            index
            for index, report in self._reports.items()
            if report.is_upper and factors[-1] > 1 and timeline.members[index].is_host
            if index not in terms.revocations and not timeline.is_convicted(index, log_index)
        )

    def _add_violation(self, log_index: int, message: str) -> None:
        self._log.add_violation(Check.CONTRIBUTION_SET, f"at {log_index=}, {message}")


def is_upper_slot(timeline: Timeline, round_number: int, host_index: int) -> bool:
    return host_index in timeline.attempts[round_number][0].upper_hosts


def check_slot_level(
    timeline: Timeline, read: SlotLevelRead, reply: SlotLevelReply, log_index: int
) -> None:
    state, is_upper = timeline.states[log_index], None
    if state.final.round_number < read.round_number <= state.last_opened_round:
        is_upper = is_upper_slot(timeline, read.round_number, read.host_index)
    require_fields(Check.SINGLE_STATE, reply, is_upper=is_upper)
