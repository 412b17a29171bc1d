"""What an executor knows of the exclusions. A result without one would convict its signer."""

import asyncio

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.ownership import GET_TAKEDOWNS, Takedowns
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.takedowns import Exclusion
from roundledger.training.exclusions import ChunkMap


class KnownExclusions:
    """The ledger only appends exclusions, and logs each before the first round that it affects."""

    def __init__(self, manifest_version: int) -> None:
        self._can_exist = manifest_version > 1
        self._digest: Digest | None
        self._set_exclusions(())
        self._confirmed_digest = self._digest
        # `_exclusions` is complete for the rounds up to this one.
        self._known_round = 0

    def observe_ledger(self, exclusions: tuple[Exclusion, ...], opened_round: int) -> None:
        """Both arguments must describe one ledger state."""
        if len(exclusions) > len(self._exclusions):
            self._set_exclusions(exclusions)
        self._known_round = max(self._known_round, opened_round)

    def observe_duties(self, duties: Duties) -> None:
        numbers = [duties.final_round, duties.assignment.round_number if duties.assignment else 0]
        numbers += [task.header.body.slot.round_number for task in duties.audits]
        numbers += [task.header.body.slot.round_number for task in duties.disputes]
        self.observe_ledger(duties.exclusions, max(numbers))

    async def fetch_chunk_map(self, session: Session, round_number: int) -> ChunkMap:
        """Ask the replicas only if the list is new or damaged, or may not cover the round."""
        is_damaged = hash_values("exclusions", self._exclusions) != self._digest
        if self._can_exist and (is_damaged or round_number > self._known_round):
            reply = await Reader(session).fetch_takedowns()
            is_stale = len(reply.exclusions) < len(self._exclusions)
            if is_stale or round_number > reply.last_opened_round:
                raise UnavailableError(f"the exclusions of round {round_number} are not known yet")
            self._set_exclusions(reply.exclusions)
            self.observe_ledger(reply.exclusions, reply.last_opened_round)
        exclusions, digest = self._exclusions, self._digest
        if digest != self._confirmed_digest:
            if not await _confirm_exclusions(session, exclusions):
                self._digest = None  # The next call fetches the list again.
                raise UnavailableError("two replicas have different exclusions")
            self._confirmed_digest = digest
        return ChunkMap(exclusions, round_number)

    def _set_exclusions(self, exclusions: tuple[Exclusion, ...]) -> None:
        self._exclusions, self._digest = exclusions, hash_values("exclusions", exclusions)


async def _confirm_exclusions(session: Session, exclusions: tuple[Exclusion, ...]) -> bool:
    """Return whether the first two replicas that answer have them. One may hold a wrong value."""
    replies: asyncio.Queue[Takedowns] = asyncio.Queue()

    async def fetch_takedowns(replica_name: str) -> None:
        replies.put_nowait(await session.call([replica_name], GET_TAKEDOWNS, Empty()))

    async with TaskScope() as scope:
        for name in session.replica_names:
            scope.create_task(fetch_takedowns(name))
        lists = [(await replies.get()).exclusions for _ in session.replica_names[:2]]
    return all(item[: len(exclusions)] == exclusions for item in lists)
