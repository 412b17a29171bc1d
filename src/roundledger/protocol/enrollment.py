"""Invites, and the enrollments that redeem them."""

from roundledger.protocol.encoding import Record
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import (
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)


class Invite(Statement, frozen=True):
    """Lets the holder of the secret half of `invite_key` enroll one key."""

    DOMAIN = "invite"

    participant_index: ParticipantField
    is_host: bool
    is_auditor: bool
    invite_key: PublicKey


class Redemption(Statement, frozen=True):
    DOMAIN = "redemption"

    participant_index: ParticipantField
    public_key: PublicKey


class Enrollment(Record, frozen=True):
    """Both keys sign the `Redemption`, so nobody can take another's invite or another's key."""

    invite: Signed[Invite]
    public_key: PublicKey
    invite_key_signature: Signature
    participant_signature: Signature


def build_enrollment(
    run: Run, invite: Signed[Invite], invite_key: SigningKey, participant_key: SigningKey
) -> Enrollment:
    redemption = Redemption(invite.body.participant_index, participant_key.public_key)
    return Enrollment(
        invite,
        participant_key.public_key,
        invite_key.sign(run.run_id, redemption).signature,
        participant_key.sign(run.run_id, redemption).signature,
    )


def verify_enrollment(run: Run, enrollment: Enrollment) -> Invite:
    invite = verify_signature(run.run_id, enrollment.invite, run.manifest.owner_key)
    redemption = Redemption(invite.participant_index, enrollment.public_key)
    for signature, public_key in (
        (enrollment.invite_key_signature, invite.invite_key),
        (enrollment.participant_signature, enrollment.public_key),
    ):
        verify_signature(run.run_id, Signed(redemption, signature), public_key)
    return invite
