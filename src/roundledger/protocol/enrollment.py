"""Invites, and the enrollments that redeem them."""

import re
from typing import Annotated

import msgspec

from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import NamedRecord, Record
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import ParticipantField, ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import (
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)

INVITE_ID_PREFIX = "id_"
INVITE_ID_RANDOM_BYTES = 8
_INVITE_ID_BYTES = INVITE_ID_RANDOM_BYTES + 2
# Random bytes, then a checksum: nothing else tells a mistyped id from that of an unredeemed invite.
InviteId = Annotated[bytes, msgspec.Meta(min_length=_INVITE_ID_BYTES, max_length=_INVITE_ID_BYTES)]


class InviteHolder(NamedRecord, frozen=True, kw_only=True):
    invite_id: InviteId
    # The ledger assigns no lower index, because invites that name their index may be unredeemed.
    min_index: ParticipantField = ParticipantIndex(0)
    # Only an inherited invite has one: that which the parent run assigned.
    participant_index: ParticipantField | None = None


class Invite(Statement, frozen=True):
    """Lets the holder of the secret half of `invite_key` enroll one key."""

    DOMAIN = "invite"

    # Releases up to 0.3.0 and the harness name the participant index instead of an id.
    holder: ParticipantField | InviteHolder
    is_host: bool
    is_auditor: bool
    invite_key: PublicKey

    @property
    def invite_id(self) -> InviteId | None:
        return self.holder.invite_id if isinstance(self.holder, InviteHolder) else None

    @property
    def fixed_index(self) -> ParticipantIndex | None:
        """None if the ledger assigns the index."""
        holder = self.holder
        return holder.participant_index if isinstance(holder, InviteHolder) else holder

    @property
    def participant_index(self) -> ParticipantIndex:
        """`fixed_index`, for an invite that is known to have one."""
        if (index := self.fixed_index) is None:
            raise VerificationError(f"invite {self.name} has no index before its enrollment")
        return index

    @property
    def name(self) -> str:
        """What the owner calls it. It is the same in each successor."""
        return format_invite_id(self.invite_id) if self.invite_id else str(self.holder)

    def fix_index(self, participant_index: ParticipantIndex) -> "Invite":
        """Return the invite with which its holder keeps `participant_index` in a successor."""
        if self.invite_id is None:
            return self
        holder = InviteHolder(invite_id=self.invite_id, participant_index=participant_index)
        return msgspec.structs.replace(self, holder=holder)


class Redemption(Statement, frozen=True):
    DOMAIN = "redemption"

    holder: ParticipantField | InviteHolder
    public_key: PublicKey


class Enrollment(Record, frozen=True):
    """Both keys sign the `Redemption`, so nobody can take another's invite or another's key."""

    invite: Signed[Invite]
    public_key: PublicKey
    invite_key_signature: Signature
    participant_signature: Signature


def build_invite_id(owner_key: PublicKey, random_bytes: bytes) -> InviteId:
    return (random_bytes + hash_values("invite-id", owner_key, random_bytes))[:_INVITE_ID_BYTES]


def format_invite_id(invite_id: InviteId) -> str:
    return INVITE_ID_PREFIX + invite_id.hex()


def parse_invite_id(text: str, owner_key: PublicKey) -> InviteId:
    digits = text.lower().removeprefix(INVITE_ID_PREFIX)
    if re.fullmatch(f"[0-9a-f]{{{2 * _INVITE_ID_BYTES}}}", digits):
        invite_id = bytes.fromhex(digits)
        if invite_id == build_invite_id(owner_key, invite_id[:INVITE_ID_RANDOM_BYTES]):
            return invite_id
    raise ConfigurationError(f"{text!r:.40} is mistyped, or is no invite id of this run's owner")


def build_enrollment(
    run: Run, invite: Signed[Invite], invite_key: SigningKey, participant_key: SigningKey
) -> Enrollment:
    redemption = Redemption(invite.body.holder, participant_key.public_key)
    return Enrollment(
        invite,
        participant_key.public_key,
        invite_key.sign(run.run_id, redemption).signature,
        participant_key.sign(run.run_id, redemption).signature,
    )


def verify_enrollment(run: Run, enrollment: Enrollment) -> Invite:
    invite = verify_signature(run.run_id, enrollment.invite, run.manifest.owner_key)
    redemption = Redemption(invite.holder, enrollment.public_key)
    for signature, public_key in (
        (enrollment.invite_key_signature, invite.invite_key),
        (enrollment.participant_signature, enrollment.public_key),
    ):
        verify_signature(run.run_id, Signed(redemption, signature), public_key)
    return invite
