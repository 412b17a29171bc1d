"""Plays the game of a dispute, and keeps only the fraud proofs that the ledger may hold."""

import logging
from collections.abc import Callable
from typing import cast

from msgspec.structs import replace

from roundledger.dispute.credentials import GameCredentials
from roundledger.dispute.game import Game
from roundledger.ledger.amendments import select_header_training
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.state import Dispute, OpenGame
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.games import GameOutcome, GameResult, GameSummary
from roundledger.protocol.manifest import Run
from roundledger.server.follower import LedgerFollower
from roundledger.server.referee.confirmer import Confirmer
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.exchanges import ExchangeRouter

logger = logging.getLogger(__name__)


def build_result(
    game: OpenGame, summary: GameSummary, proofs: tuple[FraudProof, ...]
) -> GameResult:
    """Omit the accusations of a party that the verdict of `game` did not convict."""
    if summary.outcome in (GameOutcome.PROVED, GameOutcome.EXPOSES_DATA):
        proofs = tuple(item for item in proofs if item.party_index in game.convicted_indexes)
        indexes = tuple(index for index in summary.party_indexes if index in game.convicted_indexes)
        outcome = summary.outcome if indexes else GameOutcome.UNCONFIRMED
        summary = replace(summary, outcome=outcome, party_indexes=indexes)
    return GameResult(fraud_proofs=proofs, summary=summary, verdict_index=game.verdict_index)


class Bisector:
    def __init__(
        self,
        run: Run,
        follower: LedgerFollower,
        router: ExchangeRouter,
        evaluator: Evaluator,
        confirmer: Confirmer,
    ) -> None:
        self._run = run
        self._follower = follower
        self._router = router
        self._evaluator = evaluator
        self._confirmer = confirmer

    async def obtain_result(
        self, dispute: Dispute, report_delay: Callable[[], None]
    ) -> tuple[GameSummary, tuple[FraudProof, ...]]:
        """Return how the game ended, and its proofs after a worker has checked them."""
        run, challenge = self._run, dispute.challenge.body
        if await self._evaluator.reads_replacement(challenge.header):
            # A proof is checked without the ledger, so it could disprove a true claim.
            return GameSummary(outcome=GameOutcome.REPLACED_DATA), ()
        state = self._follower.state
        # A claim names its training, so a wrong one here gives no valid proof.
        training = select_header_training(state, challenge.header)
        program = self._evaluator.resources.program.amend_training(training)
        public_keys = {index: get_public_key(state, index) for index in dispute.party_indexes}
        game = Game(run, program, challenge, public_keys)
        credentials = GameCredentials(run.run_id, public_keys)
        digest = hash_header(run.run_id, dispute.header)
        await self._router.play_game(digest, dispute.open_index, game, credentials, report_delay)
        summary, executor_index = cast(GameSummary, game.summary), dispute.header.executor_index
        if game.abort_reason:
            logger.info("a game about executor %d ended: %s", executor_index, game.abort_reason)
        for proof in game.fraud_proofs:
            position = proof.claim.body.step_index, proof.operation_index
            exposes_data = program.graph.exposes_data(program.graph.get_operation(*position))
            if exposes_data and run.manifest.rules.allows_takedowns:
                # The owner may have to erase that data, and nothing leaves the ledger.
                return replace(summary, outcome=GameOutcome.EXPOSES_DATA), ()
            try:
                await self._confirmer.verify_proof(program, proof, public_keys[proof.party_index])
                await self._evaluator.verify_release()
            except RoundledgerError as error:
                logger.warning("a game about executor %d has no proof: %s", executor_index, error)
                return replace(summary, outcome=GameOutcome.UNCONFIRMED, party_indexes=()), ()
        return summary, game.fraud_proofs
