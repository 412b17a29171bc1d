"""Typed reads of a run's ledger."""

import operator
from collections.abc import AsyncIterator
from typing import TypeVar, cast

from roundledger.client.calls.session import Session
from roundledger.protocol.api import reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.invites import GET_INVITE, InviteRead
from roundledger.protocol.api.ownership import GET_TAKEDOWNS, Takedowns
from roundledger.protocol.certificates import Certificate, InclusionProof
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.digests import Digest
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Manifest, Run, verify_manifest
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.signatures import PublicKey

ROUNDS_PER_PAGE = 100
DEFAULT_FOLLOW_WAIT_MS = 2_000

IntegerT = TypeVar("IntegerT", bound=int | None)


def convert_integer(value: IntegerT) -> IntegerT:
    """A caller's NumPy integer cannot be encoded, and can overflow."""
    return cast(IntegerT, None if value is None else operator.index(value))


class Reader:
    """Reads through any replica, and never from an older state than an earlier read showed.

    A method with an `epoch` raises `EpochSupersededError` if a rollback has replaced that lineage.
    """

    def __init__(self, session: Session) -> None:
        self.session = session
        # The longest time for which `follow_entries` does not notice a silent replica.
        self.follow_wait_ms = DEFAULT_FOLLOW_WAIT_MS

    async def fetch_run(self, owner_key: PublicKey) -> tuple[Run, dict[str, str]]:
        """Return the run, verified against `owner_key`, and the URL of each node by name."""
        reply = await self.session.call_replica(reads.GET_RUN, Read())
        return verify_manifest(reply.manifest, owner_key), reply.node_urls

    async def fetch_status(self) -> reads.Status:
        """Return the status of a serving replica. Any other may be arbitrarily far behind."""

        def verify_serving(status: reads.Status) -> None:
            # Even such a replica has applied only committed entries.
            self.session.observe_position(status.position)
            if not status.is_serving:
                reason = f": {status.waiting_for.message}" if status.waiting_for else ""
                raise UnavailableError(f"{status.node_name} is not serving{reason}")

        return await self.session.call_replica(
            reads.GET_STATUS, Read(), verify_reply=verify_serving
        )

    async def fetch_takedowns(self) -> Takedowns:
        return await self.session.call_replica(GET_TAKEDOWNS, Read())

    async def fetch_round(self, round_number: int, epoch: int | None = None) -> reads.RoundReply:
        request = reads.RoundRead(
            RoundNumber(convert_integer(round_number)), epoch=convert_integer(epoch)
        )
        return await self.session.call_replica(reads.GET_ROUND, request)

    async def list_rounds(
        self, first_round: int = 1, last_round: int | None = None, epoch: int | None = None
    ) -> list[reads.RoundSummary]:
        """Return consecutive rounds of one lineage: the first page pins the epoch for the rest."""
        first_round, last_round = convert_integer(first_round), convert_integer(last_round)
        rounds: list[reads.RoundSummary] = []
        while last_round is None or first_round <= last_round:
            remaining_count = last_round - first_round + 1 if last_round else ROUNDS_PER_PAGE
            page_size = min(remaining_count, ROUNDS_PER_PAGE)
            request = reads.RoundsRead(first_round, page_size, epoch=convert_integer(epoch))
            reply = await self.session.call_replica(reads.LIST_ROUNDS, request)
            if not reply.rounds:
                break
            rounds += reply.rounds
            first_round += len(reply.rounds)
            epoch = reply.position.epoch
        return rounds

    async def fetch_checkpoint(
        self, manifest: Manifest, round_number: int, epoch: int | None = None
    ) -> Checkpoint:
        """Return the digests that a round produced. Round 0 gives the initial checkpoint."""
        if round_number == 0:
            return manifest.initial_checkpoint
        for summary in await self.list_rounds(round_number, round_number, epoch):
            if summary.commit:
                return build_checkpoint(summary.commit.results)
        raise NotFoundError(f"round {round_number} is not committed")

    async def fetch_invited_participant(self, invite: Invite) -> reads.ParticipantReply:
        """Raise `NotFoundError` if nobody has redeemed `invite`."""
        if invite.invite_id:
            return await self.session.call_replica(GET_INVITE, InviteRead(invite.invite_id))
        return await self.fetch_participant(invite.participant_index)

    async def fetch_participant(
        self, participant_index: ParticipantIndex
    ) -> reads.ParticipantReply:
        request = reads.ParticipantRead(convert_integer(participant_index))
        return await self.session.call_replica(reads.GET_PARTICIPANT, request)

    async def fetch_incidents(self, epoch: int | None = None) -> reads.IncidentsReply:
        return await self.session.call_replica(
            reads.GET_INCIDENTS, Read(epoch=convert_integer(epoch))
        )

    async def fetch_certificate(self, round_number: int | None = None) -> Certificate:
        """Return the unverified certificate of a final round, by default the latest."""
        request = reads.CertificateRead(convert_integer(round_number))
        return (await self.session.call_replica(reads.GET_CERTIFICATE, request)).certificate

    async def fetch_inclusion_proof(
        self, round_number: int, host_index: ParticipantIndex
    ) -> InclusionProof:
        """Return the unverified proof that a final round holds the contribution of a host."""
        request = reads.InclusionRead(
            RoundNumber(convert_integer(round_number)), convert_integer(host_index)
        )
        return (await self.session.call_replica(reads.GET_INCLUSION_PROOF, request)).proof

    async def follow_entries(
        self, first_index: int = 1, last_index: int | None = None
    ) -> AsyncIterator[bytes]:
        """Yield encoded entries, for `apply_entry`, as they commit, up to `last_index` if given."""
        first_index, last_index = convert_integer(first_index), convert_integer(last_index)
        end_digest: Digest | None = None

        def verify_continuation(reply: reads.EntriesReply) -> None:
            if end_digest and reply.start_digest not in (None, end_digest):
                raise VerificationError(
                    f"the ledger has other entries before log_index={first_index} than those that "
                    "were read, as after a restore"
                )

        while last_index is None or first_index <= last_index:
            request = reads.EntriesRead(first_index, wait_ms=self.follow_wait_ms)
            reply = await self.session.call_replica(
                reads.READ_ENTRIES, request, verify_reply=verify_continuation
            )
            if entries := reply.entries:
                end_digest = reply.end_digest
            for entry in entries[: None if last_index is None else last_index - first_index + 1]:
                yield entry
            first_index += len(entries)
