"""Feeds each committed entry to the load test's model, and compares it with all that is known.

That is the production state, and the true result of every slot and round.
"""

import logging

from roundledger.harness.checker.inputs import GroundTruth
from roundledger.harness.checker.interpreter import LedgerInterpreter
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import ViolationLog
from roundledger.harness.decisions import DecisionReader
from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.groups import format_aggregator_names
from tests.simulation.checkers import convert_violation, require_condition, require_equal

# More than this means that reveals draw nothing, and the leader is using up the beacon chain.
MAX_CONSECUTIVE_REVEALS = 5

logger = logging.getLogger(__name__)


class _RaisingLog(ViolationLog):
    def add_violation(self, check, message):
        raise convert_violation(check, message)


class LedgerChecker:
    def __init__(self, run, oracle, honest_indexes):
        self.timeline = Timeline(run)
        truth = GroundTruth(honest_indexes, oracle.is_fake, self._get_max_execution_ms)
        self._interpreter = LedgerInterpreter(self.timeline, truth, _RaisingLog())
        self._reader = DecisionReader(run)
        self.state = self._reader.state
        self._oracle = oracle
        self._reveal_count = 0
        # By referee name, and the longest time that one of them has measured for a lower slot.
        self.referee_engines, self._max_execution_ms = {}, 0

    def apply_entry(self, encoded_entry):
        """Return the entry's command if it took effect."""
        speeds = (speed for engine in self.referee_engines.values() for speed in engine._speeds)
        times_ms = (1000 * speed.contribution_seconds for speed in speeds)
        self._max_execution_ms = max(self._max_execution_ms, max(times_ms, default=0))
        outcome, decision = self._reader.apply_entry(encoded_entry)
        logger.info(
            "entry %d: %.300r %s", self.state.log_index, outcome.command, outcome.rejection or ""
        )
        self._interpreter.apply_entry(encoded_entry, decision)
        self._oracle.amendments = self.timeline.states[-1].terms.amendments
        self._oracle.schedules = self.timeline.states[-1].terms.schedules
        self._compare_state()
        command = None if outcome.rejection else outcome.command
        match command:
            case entries.Commit(_, results):
                head = self.timeline.states[-1].head
                headers = head.list_headers(head.seal_index)
                expected = self._oracle.commit_round(head.round_number, headers)
                require_equal(results, expected, "P3", f"the result of round {head.round_number}")
            case entries.RecordVerdict(verdict) if verdict.reexecution:
                expected = self._oracle.compute_result(verdict.header.body.slot)
                require_equal(verdict.reexecution, expected, "P7", "the referee's result")
        count = self._reveal_count + 1 if isinstance(command, entries.RevealBeacon) else 0
        require_condition(
            count <= MAX_CONSECUTIVE_REVEALS, "progress", "%d reveals in a row", count
        )
        self._reveal_count = count
        return command

    def _get_max_execution_ms(self):
        rounds = self.state.rounds.values()
        slots = (item.header.slot for round_ in rounds for item in round_.struck.values())
        factors = (self.state.rounds[i.round_number].get_work_factor(i.host_index) for i in slots)
        return self._max_execution_ms * max(factors)

    def _compare_state(self):
        state, timeline, model = self.state, self.timeline, self.timeline.states[-1]
        require_equal(
            (state.epoch, state.final_round, state.head_round, state.last_opened_round),
            (
                model.epoch,
                model.final.round_number,
                model.head.round_number,
                model.last_opened_round,
            ),
            "P4",
            "(epoch, final_round, head_round, last_opened_round)",
        )
        require_equal(state.advisories, timeline.advisories, "P4", "the list of advisories")
        groups = [
            (tuple(item.member_names), set(format_aggregator_names(item.holder_indexes)))
            for item in state.groups
        ]
        expected_groups = [(item.members, item.holders) for item in model.terms.groups]
        require_equal(groups, expected_groups, "P1", "the members and holders of the stripes")
        for number, round_ in state.rounds.items():
            attempt = timeline.attempts[number][-1]
            phase = attempt.get_phase(state.log_index)
            require_equal(round_.phase, phase, "P4", f"the phase of round {number}")
            if phase is not Phase.ABANDONED:
                headers = {host: item.header for host, item in round_.contributions.items()}
                bases = {round_.base_digest, *(item.slot.base_digest for item in headers.values())}
                require_equal(bases, {attempt.base_digest}, "P4", f"the base of round {number}")
                expected = {host: item.header for host, item in attempt.slots.items()}
                require_equal(headers, expected, "P2", f"the content of round {number}")
