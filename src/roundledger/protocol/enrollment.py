"""Invites, sign-up links, and the enrollments that redeem them."""

import re
from contextlib import suppress
from typing import Annotated

import msgspec

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import NamedRecord, Positive, Record, Unsigned
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import ParticipantField, ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import (
    NamedStatement,
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)

INVITE_ID_PREFIX = "id_"
LINK_ID_PREFIX = "link_"
INVITE_ID_RANDOM_BYTES = 8
_INVITE_ID_BYTES = INVITE_ID_RANDOM_BYTES + 2
# Random bytes, then a checksum: nothing else tells a mistyped id from that of an unredeemed invite.
InviteId = Annotated[bytes, msgspec.Meta(min_length=_INVITE_ID_BYTES, max_length=_INVITE_ID_BYTES)]


class Party(Record, frozen=True):
    # Signs the invites of the link. The operator's key could not: an earlier link may leak it.
    link_key: PublicKey
    # Their `invite_key`.
    operator_key: PublicKey


class SignUpLink(NamedStatement, frozen=True, kw_only=True):
    """Admits up to `quota` keys, each with an invite that `build_link_invite` derives."""

    DOMAIN = "sign-up-link"

    # Unix time. Replicas check it, because ledger time is not that of a calendar.
    expiry_seconds: Unsigned
    is_auditor: bool = False
    is_host: bool = False
    link_id: InviteId
    # See `InviteHolder`.
    min_index: ParticipantField = ParticipantIndex(0)
    # None: the owner signs each invite, and so approves its key.
    party: Party | None = None
    quota: Positive

    @property
    def name(self) -> str:
        return LINK_ID_PREFIX + self.link_id.hex()


class InviteHolder(NamedRecord, frozen=True, kw_only=True):
    invite_id: InviteId
    link: Signed[SignUpLink] | None = None
    # The ledger assigns no lower index, because invites that name their index may be unredeemed.
    min_index: ParticipantField = ParticipantIndex(0)
    # Only an inherited invite has one: that which the parent run assigned.
    participant_index: ParticipantField | None = None
    # The run for which the invite and `link` are signed. Its successors accept them too.
    # None: they are signed for the run in which the key enrolls.
    run_id: Digest | None = None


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
    def link(self) -> SignUpLink | None:
        holder = self.holder
        return holder.link.body if isinstance(holder, InviteHolder) and holder.link else None

    @property
    def issuing_run_id(self) -> Digest | None:
        return self.holder.run_id if isinstance(self.holder, InviteHolder) else None

    @property
    def is_inheritable(self) -> bool:
        """Whether a successor can accept it unredeemed."""
        return bool(self.issuing_run_id) or self.invite_id is None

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


def build_link_id(owner_key: PublicKey, random_bytes: bytes) -> InviteId:
    return (random_bytes + hash_values("link-id", owner_key, random_bytes))[:_INVITE_ID_BYTES]


def parse_invite_id(text: str, owner_key: PublicKey, *, is_link: bool = False) -> InviteId:
    digits = text.strip().lower().removeprefix(LINK_ID_PREFIX if is_link else INVITE_ID_PREFIX)
    build_id, kind = (build_link_id, "link") if is_link else (build_invite_id, "invite")
    if re.fullmatch(f"[0-9a-f]{{{2 * _INVITE_ID_BYTES}}}", digits):
        invite_id = bytes.fromhex(digits)
        if invite_id == build_id(owner_key, invite_id[:INVITE_ID_RANDOM_BYTES]):
            return invite_id
    raise ConfigurationError(f"{text!r:.40} is mistyped, or is no {kind} id of this run's owner")


def derive_invite_id(link: SignUpLink, owner_key: PublicKey, public_key: PublicKey) -> InviteId:
    """It follows from `public_key`, so that no holder of a link can take another key's id."""
    digest = hash_values("link-invite", link.link_id, public_key)
    return build_invite_id(owner_key, digest[:INVITE_ID_RANDOM_BYTES])


def build_link_invite(
    link: Signed[SignUpLink], run_id: Digest, owner_key: PublicKey, public_key: PublicKey
) -> Invite:
    terms, invite_id = link.body, derive_invite_id(link.body, owner_key, public_key)
    holder = InviteHolder(invite_id=invite_id, link=link, min_index=terms.min_index, run_id=run_id)
    invite_key = terms.party.operator_key if terms.party else public_key
    return Invite(holder, terms.is_host, terms.is_auditor, invite_key)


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


def verify_invite(
    run_id: Digest, signed: Signed[Invite], owner_key: PublicKey, public_key: PublicKey
) -> Invite:
    """Only the ledger can tell whether run `run_id` has inherited the invite's `issuing_run_id`."""
    invite, holder, signer_key = signed.body, signed.body.holder, owner_key
    if invite.issuing_run_id and invite.fixed_index is not None:
        raise VerificationError(f"invite {invite.name} names both a run and an index")
    run_id = invite.issuing_run_id or run_id
    if isinstance(holder, InviteHolder) and holder.link:
        link = verify_signature(run_id, holder.link, owner_key)
        if invite != build_link_invite(holder.link, run_id, owner_key, public_key):
            raise VerificationError(f"invite {invite.name} is not that of {link.name} for this key")
        signer_key = link.party.link_key if link.party else owner_key
    return verify_signature(run_id, signed, signer_key)


def is_indexed_invite_of_parent(run: Run, signed: Signed[Invite]) -> bool:
    """An invite that names only an index does not say for which run it is signed."""
    if (parent := run.manifest.parent) and signed.body.invite_id is None:
        with suppress(VerificationError):
            verify_signature(parent.run_id, signed, run.manifest.owner_key)
            return True
    return False


def verify_enrollment(run: Run, enrollment: Enrollment) -> Invite:
    try:
        owner_key = run.manifest.owner_key
        invite = verify_invite(run.run_id, enrollment.invite, owner_key, enrollment.public_key)
    except VerificationError:
        if not is_indexed_invite_of_parent(run, enrollment.invite):
            raise
        invite = enrollment.invite.body
    redemption = Redemption(invite.holder, enrollment.public_key)
    for signature, public_key in (
        (enrollment.invite_key_signature, invite.invite_key),
        (enrollment.participant_signature, enrollment.public_key),
    ):
        verify_signature(run.run_id, Signed(redemption, signature), public_key)
    return invite
