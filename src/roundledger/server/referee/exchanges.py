"""Carries the questions of running games to their parties, and the answers back."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from roundledger.dispute.credentials import GameCredentials
from roundledger.dispute.game import Game
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.games import find_open_game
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

# In move timeouts. After a verdict, an unconvicted party first recomputes its slots.
RECOMPUTATION_TIMEOUT_COUNT = 2


@dataclass(eq=False)
class _Exchange:
    """The question that one game has open. It is None while the game advances."""

    credentials: GameCredentials
    question: Question | None = None
    asked_parties: tuple[int, ...] = ()
    # By party index.
    answers: dict[int, Answer] = field(default_factory=dict)

    def list_awaited(self) -> list[int]:
        return [index for index in self.asked_parties if index not in self.answers]


class ExchangeRouter:
    def __init__(self, follower: LedgerFollower) -> None:
        self._follower = follower
        # By header digest, newest first. A game can outlast its verdict and meet a new dispute.
        self._exchanges: dict[Digest, list[_Exchange]] = {}
        # By header digest and party index.
        self._polls: ParkedPolls[tuple[Digest, int]] = ParkedPolls()
        self._changes = ChangeNotifier()
        self._limiter = KeyLimiter(lambda: follower.state.position)
        follower.entry_listeners.append(lambda _: self._changes.notify())

    async def play_game(
        self,
        header_digest: Digest,
        open_index: int,
        game: Game,
        credentials: GameCredentials,
        report_delay: Callable[[], None],
    ) -> None:
        """Run the `game` of the dispute at `open_index` to its end.

        Each exchange has its own timeout. `report_delay` tells that no verdict should wait for it.
        """
        exchanges = self._exchanges.setdefault(header_digest, [])
        exchanges.insert(0, exchange := _Exchange(credentials))
        try:
            while game.question is not None:
                exchange.question, exchange.asked_parties = game.question, game.asked_parties
                exchange.answers = {}
                self._polls.wake_polls((header_digest, index) for index in game.asked_parties)
                await self._wait_for_unconvicted(exchange, 1)
                if exchange.list_awaited() and self._follower.state.rules.continues_games:
                    report_delay()
                    await self._wait_for_late_answers(exchange, open_index)
                exchange.question = None
                await asyncio.to_thread(game.advance, exchange.answers)
        finally:
            exchanges.remove(exchange)
            if not exchanges:
                del self._exchanges[header_digest]

    async def _wait_for_unconvicted(self, exchange: _Exchange, timeout_count: int) -> None:
        """Return once all have answered, a convicted party is awaited, or the timeouts are over."""

        def is_over() -> bool:
            awaited = exchange.list_awaited()
            return not awaited or any(i in self._follower.state.convictions for i in awaited)

        timeout_ms = timeout_count * self._follower.state.policy.move_timeout_ms
        await self._changes.wait_until(is_over, timeout_ms)

    async def _wait_for_late_answers(self, exchange: _Exchange, open_index: int) -> None:
        """A party counts as silent only after the verdict, when nothing waits for it."""
        follower, wait_until = self._follower, self._changes.wait_until
        await wait_until(
            lambda: not exchange.list_awaited() or find_open_game(follower.state, open_index), None
        )
        await wait_until(lambda: not exchange.list_awaited(), follower.state.policy.move_timeout_ms)
        await self._wait_for_unconvicted(exchange, RECOMPUTATION_TIMEOUT_COUNT)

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
        exchange = self._find_exchange(header_digest, party_index)
        if exchange and exchange.question == move.question:
            exchange.credentials.verify_move(move)
            exchange.answers[party_index], tracked.has_effect = move.answer, True
            self._changes.notify()
        else:
            verify_signature(state.run_id, credential, get_public_key(state, party_index))
        return Reply(state.position)

    def _find_question(
        self, header_digest: Digest, party_index: ParticipantIndex
    ) -> Question | None:
        exchange = self._find_exchange(header_digest, party_index)
        return exchange.question if exchange else None

    def _find_exchange(
        self, header_digest: Digest, party_index: ParticipantIndex
    ) -> _Exchange | None:
        exchanges = self._exchanges.get(header_digest, ())
        return next((i for i in exchanges if i.question and party_index in i.list_awaited()), None)
