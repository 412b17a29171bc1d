"""Writes the ledger's notable events to the leader's log, so that each appears about once."""

import logging
from collections.abc import Callable
from itertools import takewhile

from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol.probation import StartProbation

logger = logging.getLogger(__name__)


class EventLogger:
    def __init__(self, state: LedgerState, is_leader: Callable[[], bool]) -> None:
        self._state = state
        self._is_leader = is_leader
        self._head_round, self._order_count = state.head_round, len(state.orders)

    def log_entry(self, outcome: Outcome) -> None:
        state = self._state
        if self._is_leader():
            if state.head_round > self._head_round:
                logger.info("round %d is committed in epoch %d", state.head_round, state.epoch)
            if outcome.final_round:
                count = len(outcome.final_round.contributions)
                logger.info("round %d is final with %d contributions", state.final_round, count)
            for order in state.orders[self._order_count :]:
                action_name = order.body.action.__struct_config__.tag
                logger.info("order %d (%s) is applied", order.body.sequence_number, action_name)
            if isinstance(outcome.command, StartProbation) and outcome.rejection is None:
                index = outcome.command.target.participant_index
                logger.info("participant %d takes part again, on probation", index)
            self._log_incidents()
        self._head_round, self._order_count = state.head_round, len(state.orders)

    def _log_incidents(self) -> None:
        state = self._state
        convictions = reversed(state.convictions.values())
        for conviction in takewhile(lambda item: item.log_index == state.log_index, convictions):
            logger.info(
                "participant %d is convicted of %s in round %d",
                conviction.participant_index,
                conviction.offence,
                conviction.slot.round_number,
            )
        if state.rollbacks and (rollback := state.rollbacks[-1]).log_index == state.log_index:
            logger.info("epoch %d re-derives from round %d", rollback.epoch, rollback.first_round)
        if state.advisories and (advisory := state.advisories[-1]).log_index == state.log_index:
            logger.warning("final round %d holds a proved fake", advisory.slot.round_number)
