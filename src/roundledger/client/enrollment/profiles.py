"""Publishes a volunteer's display name and team."""

from roundledger.client.calls.session import Session
from roundledger.protocol.api.admission import CHANGE_PROFILE, GET_PROFILE, ProfileRequest
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import GET_USED_NUMBERS
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.profiles import Profile, ProfileChange
from roundledger.protocol.signatures import SigningKey


async def publish_profile(
    session: Session,
    run_id: Digest,
    index: ParticipantIndex,
    key: SigningKey,
    name: str | None,
    team: str | None,
) -> None:
    """None keeps the ledger's value. Raise `InvalidRequestError` if the ledger takes no change."""
    await session.call_replica(GET_USED_NUMBERS, Read())  # Its barrier makes the next read current.
    current = await session.call_replica(GET_PROFILE, ParticipantRead(index))
    profile = Profile(
        name=current.name if name is None else name, team=current.team if team is None else team
    )
    if profile != Profile(name=current.name, team=current.team):
        number = current.change_count + 1
        change = ProfileChange(change_number=number, participant_index=index, profile=profile)
        await session.call_replica(CHANGE_PROFILE, ProfileRequest(key.sign(run_id, change)))
