"""Tracks whose duties an entry changed.

A version is the log index of the latest entry that gave a participant something new. A replica
that starts from a snapshot uses the snapshot's index, so versions on different replicas can
differ without a change, but are never equal across one.
"""

from collections.abc import Iterator
from itertools import takewhile

from roundledger.ledger.audits.duties import list_tasked_auditors
from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries
from roundledger.protocol.contributions import Header
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)


class DutyVersions:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._common_version = state.log_index
        self._own_versions: dict[int, int] = {}
        self._dispute_parties = self._list_dispute_parties()
        self._open_numbers = self._list_open_numbers()
        # What everybody was last told about a delay: its cause and the final round.
        self._delay: tuple[str, int] | None = None

    def get_version(self, participant_index: ParticipantIndex) -> int:
        return self._own_versions.get(participant_index, self._common_version)

    def observe_entry(self, outcome: Outcome) -> list[ParticipantIndex] | None:
        """Return the participants whose version changed, or None if everybody's did."""
        state = self._state
        if outcome.rejection is not None or outcome.command is None:
            return []
        participant_indexes = self._list_affected(outcome.command)
        self._open_numbers = self._list_open_numbers()
        has_new_delay = self._refresh_delay()
        # Hosts fetch the lineage that was summed again while they compute on the old one.
        has_new_head = isinstance(outcome.command, entries.Commit) and (
            state.current_round is not None and not state.sealed_rounds
        )
        if (
            has_new_delay
            or has_new_head
            or isinstance(outcome.command, entries.OpenRound | entries.ApplyOrder)
        ):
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

    def _list_affected(self, command: entries.Command) -> list[ParticipantIndex]:
        state = self._state
        match command:
            case entries.AppointSubstitutes(_, appointments):
                return [appointment.substitute_index for appointment in appointments]
            case entries.Accept(signed_headers):
                is_only_round = state.open_round is state.current_round
                if is_only_round and state.open_round and not state.open_round.substitutions:
                    return []
                return [
                    index
                    for signed in signed_headers
                    for index in self._list_slot_executors(signed.body)
                    if not (is_only_round and index == signed.body.executor_index)
                ]
            case (
                entries.OpenDispute()
                | entries.RecordVerdict()
                | entries.RecordEquivocation()
                | entries.RecordVariation()
                | entries.PresumeFakes()
                | OpenLateGame()
                | RecordGame()
            ):
                previous_parties = self._dispute_parties
                self._dispute_parties = self._list_dispute_parties()
                convicted = [
                    i for i, item in state.convictions.items() if item.log_index == state.log_index
                ]
                return [
                    *previous_parties,
                    *self._dispute_parties,
                    *convicted,
                    *self._list_reopened(),
                ]
            case _:
                return list_tasked_auditors(state, command)

    def _list_slot_executors(self, header: Header) -> tuple[ParticipantIndex, ...]:
        """They can stop working on the slot of `header`, or turn to another open round."""
        host_index = header.slot.host_index
        round_ = self._state.rounds.get(header.slot.round_number)
        return (host_index, *round_.substitutions.get(host_index, ())) if round_ else ()

    def _list_reopened(self) -> list[ParticipantIndex]:
        """Return the executors of the slots that a rollback has emptied in open rounds.

        Once it has abandoned an open round, the unfilled slots of the others are the most urgent.
        """
        state = self._state
        if not (state.rollbacks and state.rollbacks[-1].log_index == state.log_index):
            return []
        has_abandoned = not self._open_numbers <= self._list_open_numbers()
        return [
            index
            for round_ in state.open_rounds
            if round_.contribution_count < len(round_.host_indexes)
            for host_index in (
                round_.list_unfilled_hosts()
                if has_abandoned or not state.rules.checks_struck_work
                else self._iterate_emptied_hosts(round_)
            )
            for index in (host_index, *round_.substitutions.get(host_index, ()))
        ]

    def _iterate_emptied_hosts(self, round_: Round) -> Iterator[ParticipantIndex]:
        log_index, struck = self._state.log_index, reversed(round_.struck.values())
        hosts = (i.host_index for i in takewhile(lambda i: i.strike_index == log_index, struck))
        return filter(round_.host_indexes.__contains__, hosts)

    def _list_open_numbers(self) -> set[int]:
        return {round_.round_number for round_ in self._state.open_rounds}

    def _list_dispute_parties(self) -> list[ParticipantIndex]:
        disputes = *self._state.disputes, *(game.dispute for game in self._state.open_games)
        return [index for dispute in disputes for index in dispute.party_indexes]
