"""Ends the audits and checks on an abandoned base that nobody can rebuild.

That follows the loss of every disk of a group. See journal/audits-on-a-lost-base.md.
"""

import asyncio
import logging
from collections.abc import Iterator
from typing import NoReturn

from roundledger.client.calls.session import Session
from roundledger.ledger.audits.hooks import has_pending_audit
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.stripes import GET_DELTA, ObjectRead
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import RecordVariation
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.judge import Judge

logger = logging.getLogger(__name__)


def _is_on_replaced_base(state: LedgerState, slot: Slot) -> bool:
    round_ = state.rounds.get(slot.round_number)
    return round_ is not None and round_.base_digest != slot.base_digest


def _list_waiting_headers(state: LedgerState) -> list[SignedHeader]:
    """Return the headers on replaced bases that await an execution, once finality is overdue."""
    oldest = state.oldest_round
    if not oldest or oldest.window_start_ms is None:
        return []
    if state.time_ms < oldest.window_start_ms + state.get_window_ms(oldest):
        return []
    headers = [item.challenge.body.header for item in state.disputes]
    for round_ in state.rounds.values():
        headers += (i.signed_header for i in round_.struck.values() if i.finding is None)
        headers += (
            i.signed_header for i in round_.abandoned.values() if has_pending_audit(state, i)
        )
    return [item for item in headers if _is_on_replaced_base(state, item.body.slot)]


def _iterate_abandoned_commits(
    state: LedgerState, round_number: int, weights_digest: Digest
) -> Iterator[CommittedRound]:
    """Yield the abandoned commits whose deltas lead to these weights of `round_number`."""
    abandoned: dict[tuple[int, Digest], CommittedRound] = {
        (commit.round_number, state.build_checkpoint(commit).compute_weights_digest()): commit
        for rollback in state.rollbacks
        for commit in rollback.abandoned
        if commit.round_number <= round_number
    }
    while commit := abandoned.get((round_number, weights_digest)):
        yield commit
        round_number, weights_digest = round_number - 1, commit.parent_digest


class LostBases:
    def __init__(self, context: NodeContext, follower: LedgerFollower, judge: Judge) -> None:
        self._follower = follower
        self._judge = judge
        self._session = Session(context.transport, context.nodes.voter_names, context.random)
        self._session.retry_timeout_ms = 0

    async def run(self) -> NoReturn:
        """A `variation` ends every audit and dispute of its slot, and convicts nobody."""
        while True:
            await asyncio.sleep(self._follower.state.policy.round_ms / 1000)
            is_lost: dict[tuple[int, Digest], bool] = {}
            for header in _list_waiting_headers(self._follower.state):
                slot = header.body.slot
                if (base := (slot.round_number - 1, slot.base_digest)) not in is_lost:
                    is_lost[base] = await self._is_base_lost(*base)
                # On the round's present base, the entry would take the slot from its host.
                if is_lost[base] and _is_on_replaced_base(self._follower.state, slot):
                    logger.warning("nobody can execute %s, because its base is lost", slot)
                    await self._judge.propose_command(RecordVariation(header))

    async def _is_base_lost(self, round_number: int, weights_digest: Digest) -> bool:
        commits = list(
            _iterate_abandoned_commits(self._follower.state, round_number, weights_digest)
        )
        for commit in commits:
            for stripe_index, result in enumerate(commit.results):
                request = ObjectRead(stripe_index, commit.round_number, result.delta, max_bytes=1)
                if await self._is_delta_lost(request):
                    return True
        return False

    async def _is_delta_lost(self, request: ObjectRead) -> bool:
        """Every member must say so. If a timeout counted, a rollback could hide a cheater."""
        state = self._follower.state
        self._session.observe_position(state.position)
        for name in state.groups[request.stripe_index].member_names:
            try:
                await self._session.call([name], GET_DELTA, request)
            except NotFoundError:
                continue
            except RequestError as error:
                logger.debug("%s gave no answer about a delta: %s", name, error)
            return False
        return True
