"""What an executor knows of the exclusions. A result without one would convict its signer."""

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.digests import hash_values
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.takedowns import Exclusion
from roundledger.training.exclusions import ChunkMap


class KnownExclusions:
    """The ledger only appends exclusions, and logs each before the first round that it affects."""

    def __init__(self, manifest_version: int) -> None:
        self._can_exist = manifest_version > 1
        self._set_exclusions(())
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
        """Ask a replica only if no observation covers the round, or the list changed in memory."""
        is_damaged = hash_values("exclusions", self._exclusions) != self._digest
        if self._can_exist and (is_damaged or round_number > self._known_round):
            reply = await Reader(session).fetch_takedowns()
            is_stale = len(reply.exclusions) < len(self._exclusions)
            if is_stale or round_number > reply.last_opened_round:
                raise UnavailableError(f"the exclusions of round {round_number} are not known yet")
            self._set_exclusions(reply.exclusions)
            self.observe_ledger(reply.exclusions, reply.last_opened_round)
        return ChunkMap(self._exclusions, round_number)

    def _set_exclusions(self, exclusions: tuple[Exclusion, ...]) -> None:
        self._exclusions, self._digest = exclusions, hash_values("exclusions", exclusions)
