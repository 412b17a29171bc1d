"""Tracks whose duties an entry changed.

A version is the log index of the latest entry that gave a participant something new. A replica
that starts from a snapshot uses the snapshot's index, so versions on different replicas can
differ without a change, but are never equal across one.
"""

from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header


class DutyVersions:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._common_version = state.log_index
        self._own_versions: dict[int, int] = {}
        self._dispute_parties = self._list_dispute_parties()
        self._conviction_count = len(state.convictions)
        # What everybody was last told about a delay: its cause and the final round.
        self._delay: tuple[str, int] | None = None

    def get_version(self, participant_index: int) -> int:
        return self._own_versions.get(participant_index, self._common_version)

    def observe_entry(self, outcome: Outcome) -> list[int] | None:
        """Return the participants whose version changed, or None if everybody's did."""
        state = self._state
        if outcome.rejection is not None or outcome.command is None:
            return []
        participant_indexes = self._list_affected(outcome.command)
        has_new_delay = self._refresh_delay()
        if has_new_delay or isinstance(outcome.command, entries.OpenRound | entries.ApplyOrder):
            self._common_version = state.log_index
            self._own_versions.clear()
            return None
        self._own_versions |= dict.fromkeys(participant_indexes, state.log_index)
        return participant_indexes

    def _refresh_delay(self) -> bool:
        """While rounds follow each other, seals and finalizations wait for the next opening."""
        state, previous_delay = self._state, self._delay
        if state.current_round:
            self._delay = None
        elif blocker := find_open_blocker(state):
            self._delay = (blocker.code, state.final_round)
        return self._delay not in (None, previous_delay)

    def _list_affected(self, command: entries.Command) -> list[int]:
        state = self._state
        match command:
            case entries.AssignAudits():
                deadline_ms = state.time_ms + state.policy.audit_timeout_ms
                audits = state.audits.pending.values()
                return [audit.assignees[-1] for audit in audits if audit.deadline_ms == deadline_ms]
            case entries.AppointSubstitutes(_, appointments):
                return [appointment.substitute_index for appointment in appointments]
            case entries.Accept(signed_headers):
                return [i for signed in signed_headers for i in self._list_superseded(signed.body)]
            case entries.OpenDispute() | entries.RecordVerdict() | entries.RecordEquivocation():
                previous_parties = self._dispute_parties
                self._dispute_parties = self._list_dispute_parties()
                convicted = list(state.convictions)[self._conviction_count :]
                self._conviction_count = len(state.convictions)
                return [*previous_parties, *self._dispute_parties, *convicted]
            case _:
                return []

    def _list_superseded(self, header: Header) -> list[int]:
        """Return the other executors of a slot with substitutes, who can stop working on it."""
        round_, host_index = self._state.open_round, header.slot.host_index
        substitution = round_.substitutions.get(host_index) if round_ else None
        executor_indexes = [host_index, *substitution.executor_indexes] if substitution else []
        return [index for index in executor_indexes if index != header.executor_index]

    def _list_dispute_parties(self) -> list[int]:
        return [
            index
            for dispute in self._state.disputes
            for index in (dispute.header.executor_index, dispute.challenge.body.challenger_index)
        ]
