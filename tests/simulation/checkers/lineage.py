"""A second model of rounds and rollbacks, written from the promises: P2, P3, P4 and P7.

The production state supplies only decisions: which headers an entry accepted and whom it convicted.
The model judges them, derives their consequences itself, and compares the two states.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from tests.simulation.checkers import require_condition, require_equal


class RoundView(NamedTuple):
    phase: Phase
    base_digest: bytes
    # By host index.
    headers: dict
    results: tuple | None


class LedgerView(NamedTuple):
    """What a read at one log index must show."""

    epoch: int
    final_round: int
    head_round: int
    # By round number, final rounds included.
    rounds: dict
    convicted_indexes: frozenset


@dataclass
class ModelRound:
    number: int
    phase: Phase = Phase.ABANDONED
    base_digest: bytes = b""
    # By host index. It is replaced and never modified, so views can share it.
    headers: dict = field(default_factory=dict)
    results: tuple | None = None
    seal_index: int | None = None
    # Hosts and executors with a header accepted in any epoch.
    accepted_hosts: set = field(default_factory=set)
    accepted_executors: set = field(default_factory=set)
    has_roster: bool = False
    # Pairs of host index and substitute index.
    appointments: set = field(default_factory=set)

    def build_view(self):
        headers = {} if self.phase is Phase.ABANDONED else self.headers
        return RoundView(self.phase, self.base_digest, headers, self.results)


class LineageModel:
    def __init__(self, oracle, honest_indexes, counts):
        self._oracle = oracle
        self._honest_indexes = honest_indexes
        self._counts = counts
        self.epoch = self.final_round = self.head_round = 0
        self.rounds = {}
        self.convicted_indexes = frozenset()
        # By header: the log index of its latest acceptance.
        self.accept_indexes = {}
        # By log index.
        self.views = [self._build_view()]

    def check_entry(self, command, state):
        """`command` is None unless it took effect. `state` is the production state after it."""
        match command:
            case entries.OpenRound(round_number):
                self._open_round(round_number)
            case entries.AppointSubstitutes(_, appointments):
                self._get_current_round(Phase.OPEN).appointments.update(
                    (item.host_index, item.substitute_index) for item in appointments
                )
            case entries.Accept():
                for round_ in state.rounds.values():
                    for contribution in round_.contributions.values():
                        if contribution.accept_index == state.log_index:
                            self._accept_header(contribution.header, state.log_index)
            case entries.Seal():
                self._seal_round(state.log_index)
            case entries.Commit(seal_index, results):
                self._commit_round(seal_index, results)
            case entries.Finalize(seal_index):
                self._finalize_round(seal_index)
        if new_indexes := state.convictions.keys() - self.convicted_indexes:
            self._convict_participants(new_indexes)
        self._check_evidence(command, state)
        self.views.append(self._build_view())
        self._compare_state(state)

    def _build_view(self):
        rounds = {number: round_.build_view() for number, round_ in self.rounds.items()}
        return LedgerView(
            self.epoch, self.final_round, self.head_round, rounds, self.convicted_indexes
        )

    def _get_current_round(self, expected_phase):
        round_ = self.rounds.get(self.head_round + 1)
        require_equal(round_ and round_.phase, expected_phase, "P2", "the current round's phase")
        return round_

    def _open_round(self, round_number):
        require_equal(round_number, self.head_round + 1, "P3", "the number of the opened round")
        self.rounds.setdefault(round_number, ModelRound(round_number))
        round_ = self._get_current_round(Phase.ABANDONED)
        base_digest = self._oracle.lineage[self.head_round].weights.digest
        if base_digest != round_.base_digest:
            round_.headers = {}
        round_.phase, round_.base_digest = Phase.OPEN, base_digest

    def _accept_header(self, header, log_index):
        round_, slot = self._get_current_round(Phase.OPEN), header.slot
        host, executor = slot.host_index, header.executor_index
        opening = round_.number, round_.base_digest
        require_equal((slot.round_number, slot.base_digest), opening, "P4", "an accepted slot")
        require_condition(host not in round_.headers, "P2", "%s is filled twice", slot)
        is_appointed = host == executor or (host, executor) in round_.appointments
        require_condition(is_appointed, "P2", "executor %d may not fill %s", executor, slot)
        is_unconvicted = self.convicted_indexes.isdisjoint((host, executor))
        require_condition(is_unconvicted, "P4", "%s involves a convicted key", header)
        is_in_roster = host in round_.accepted_hosts or not round_.has_roster
        require_condition(is_in_roster, "P4", "%s is not in the roster", slot)
        if executor in self._honest_indexes:
            is_true = not self._oracle.is_fake(header)
            require_condition(is_true, "P7", "an honest client signed the false %s", header)
        round_.headers = round_.headers | {host: header}
        round_.accepted_hosts.add(host)
        round_.accepted_executors.add(executor)
        self.accept_indexes[header] = log_index
        self._counts["substituted_slot"] += host != executor

    def _seal_round(self, log_index):
        round_ = self._get_current_round(Phase.OPEN)
        expected_hosts = round_.accepted_hosts - self.convicted_indexes
        require_equal(set(round_.headers), expected_hosts, "P4", "the set of sealed hosts")
        round_.phase, round_.seal_index, round_.has_roster = Phase.SEALED, log_index, True

    def _commit_round(self, seal_index, results):
        round_ = self._get_current_round(Phase.SEALED)
        require_equal(seal_index, round_.seal_index, "P1", "the commit's seal_index")
        expected = self._oracle.commit_round(round_.number, round_.headers.values())
        require_equal(results, expected, "P3", f"the result of round {round_.number}")
        round_.phase, round_.results, self.head_round = Phase.COMMITTED, results, round_.number

    def _finalize_round(self, seal_index):
        round_ = self.rounds[self.final_round + 1]
        expected = Phase.COMMITTED, seal_index
        require_equal((round_.phase, round_.seal_index), expected, "P3", "the finalized seal")
        round_.phase, self.final_round = Phase.FINAL, round_.number
        self._counts["final_round"] += 1

    def _convict_participants(self, indexes):
        honest_indexes = sorted(indexes & self._honest_indexes)
        require_condition(not honest_indexes, "P7", "honest %s are convicted", honest_indexes)
        is_rederiving = self.head_round + 1 < len(self.rounds)
        self._counts["conviction_during_rederivation"] += is_rederiving
        self.convicted_indexes |= indexes
        has_rolled_back = False
        for round_ in list(self.rounds.values())[self.final_round :]:
            kept_headers = {
                host: header
                for host, header in round_.headers.items()
                if indexes.isdisjoint((host, header.executor_index))
            }
            is_tainted = kept_headers != round_.headers and round_.phase is not Phase.ABANDONED
            if is_tainted and not has_rolled_back:
                self._counts["rollback"] += 1
                self._counts["rollback_of_four_rounds"] += self.head_round - round_.number >= 3
                self.epoch, self.head_round = self.epoch + 1, round_.number - 1
                has_rolled_back = True
            if has_rolled_back:
                round_.phase, round_.seal_index, round_.results = Phase.ABANDONED, None, None
            round_.headers = kept_headers

    def _check_evidence(self, command, state):
        match command:
            case entries.RecordEquivocation(proof):
                offender_index = proof.first.body.executor_index
            case entries.RecordVerdict(verdict) if self._oracle.is_fake(verdict.header.body):
                header, slot = verdict.header.body, verdict.header.body.slot
                offender_index, round_ = header.executor_index, self.rounds[slot.round_number]
                if round_.phase is Phase.FINAL and header in round_.headers.values():
                    has_advisory = any(advisory.slot == slot for advisory in state.advisories)
                    require_condition(has_advisory, "P4", "the final fake %s has no advisory", slot)
            case _:
                return
        is_convicted = offender_index in self.convicted_indexes
        require_condition(is_convicted, "P4", "offender %d is not convicted", offender_index)

    def _compare_state(self, state):
        actual = state.epoch, state.final_round, state.head_round, state.last_opened_round
        expected = self.epoch, self.final_round, self.head_round, len(self.rounds)
        require_equal(actual, expected, "P4", "(epoch, final_round, head_round, last_opened_round)")
        for number, round_ in state.rounds.items():
            expected_round = self.rounds[number]
            require_equal(round_.phase, expected_round.phase, "P4", f"the phase of round {number}")
            if round_.phase is not Phase.ABANDONED:
                headers = {host: item.header for host, item in round_.contributions.items()}
                require_equal(headers, expected_round.headers, "P4", f"round {number}")
