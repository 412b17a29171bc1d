"""Carries the questions of running games to their parties, and the answers back."""

import asyncio
from dataclasses import dataclass, field

from roundledger.dispute.credentials import GameCredentials
from roundledger.dispute.game import Game
from roundledger.ledger.authentication import get_public_key
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.disputes import (
    Answer,
    MoveRequest,
    Question,
    QuestionRead,
    QuestionReply,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.signatures import verify_signature
from roundledger.server.follower import LedgerFollower
from roundledger.server.key_limits import KeyLimiter, TrackedRequest
from roundledger.server.polls import ParkedPolls
from roundledger.server.waiting import ChangeNotifier


@dataclass
class _Exchange:
    """The question that one game has open. It is None while the game advances."""

    credentials: GameCredentials
    question: Question | None = None
    asked_parties: tuple[int, ...] = ()
    # By party index.
    answers: dict[int, Answer] = field(default_factory=dict)


class ExchangeRouter:
    def __init__(self, follower: LedgerFollower) -> None:
        self._follower = follower
        # By header digest.
        self._exchanges: dict[Digest, _Exchange] = {}
        # By header digest and party index.
        self._polls: ParkedPolls[tuple[Digest, int]] = ParkedPolls()
        self._changes = ChangeNotifier()
        self._limiter = KeyLimiter(lambda: follower.state.position)
        follower.entry_listeners.append(lambda _: self._changes.notify())

    async def play_game(
        self, header_digest: Digest, game: Game, credentials: GameCredentials
    ) -> None:
        """Run `game` to its end. Each exchange has its own timeout."""
        self._exchanges[header_digest] = exchange = _Exchange(credentials)
        try:
            while game.question is not None:
                exchange.question, exchange.asked_parties = game.question, game.asked_parties
                exchange.answers = {}
                self._polls.wake_polls((header_digest, index) for index in game.asked_parties)
                await self._changes.wait_until(
                    lambda: self._is_complete(exchange), self._follower.state.policy.move_timeout_ms
                )
                exchange.question = None
                await asyncio.to_thread(game.advance, exchange.answers)
        finally:
            del self._exchanges[header_digest]

    async def get_question(self, read: QuestionRead) -> QuestionReply:
        key = read.header_digest, read.party_index
        if self._find_question(*key) is None:
            await self._polls.park_poll(key, read.wait_ms)
        return QuestionReply(self._follower.state.position, self._find_question(*key))

    async def submit_move(self, move: MoveRequest) -> Reply:
        async with self._limiter.track_request(move.credential.body.party_index) as tracked:
            return await self._answer_move(move, tracked)

    async def _answer_move(self, move: MoveRequest, tracked: TrackedRequest) -> Reply:
        follower, credential = self._follower, move.credential
        header_digest, party_index = credential.body.header_digest, credential.body.party_index
        if party_index not in follower.state.participants:
            await follower.synchronize()
        state = follower.state
        if self._find_question(header_digest, party_index) == move.question:
            exchange = self._exchanges[header_digest]
            exchange.credentials.verify_move(move)
            exchange.answers[party_index], tracked.has_effect = move.answer, True
            self._changes.notify()
        else:
            verify_signature(state.run_id, credential, get_public_key(state, party_index))
        return Reply(state.position)

    def _find_question(
        self, header_digest: Digest, party_index: ParticipantIndex
    ) -> Question | None:
        exchange = self._exchanges.get(header_digest)
        if exchange is None or party_index in exchange.answers:
            return None
        return exchange.question if party_index in exchange.asked_parties else None

    def _is_complete(self, exchange: _Exchange) -> bool:
        """A convicted party's client stops, so its answer is not worth a timeout."""
        awaited = [index for index in exchange.asked_parties if index not in exchange.answers]
        return not awaited or any(index in self._follower.state.convictions for index in awaited)
