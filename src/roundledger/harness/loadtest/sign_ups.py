"""Admits keys through sign-up links during a load test. They have no role, and only a name."""

import time

from roundledger.client.calls.session import Session
from roundledger.client.enrollment.applications import send_application
from roundledger.client.enrollment.link_tokens import LinkToken
from roundledger.client.enrollment.profiles import publish_profile
from roundledger.concurrency import retry_until_success, run_concurrently
from roundledger.owner.enrollment.sign_up import WaitingKey, approve_keys, fetch_queue
from roundledger.owner.ordering.signing import Owner, generate_seed
from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.api.rankings import LIST_RANKINGS
from roundledger.protocol.applications import ApplicationForm, MachineSummary, sign_application
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.orders import InviteSelection, RevokeInvites
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import SigningKey

KEYS_PER_LINK = 8
LINK_SECONDS = 86_400
RETRY_DELAY_MS = 1_000


async def sign_up_keys(owner: Owner, session: Session) -> RevokeInvites:
    """Use a party's link and a public one. Return the order that revokes the first."""
    expiry_seconds = round(time.time()) + LINK_SECONDS
    party, public = (
        owner.issue_link(KEYS_PER_LINK, expiry_seconds, is_host=False, operator=operator)
        for operator in ("load test", None)
    )
    await run_concurrently(_enroll_key(owner, session, party) for _ in range(KEYS_PER_LINK))
    keys = [SigningKey(generate_seed()) for _ in range(KEYS_PER_LINK)]
    waiting = await retry_until_success(
        lambda: _queue_keys(owner, session, public, keys), UnavailableError, RETRY_DELAY_MS
    )
    await approve_keys(session, owner.run, owner.key, waiting[::2])
    await session.call_replica(LIST_RANKINGS, PageRead())
    link_ids = (party.link.body.link_id,)
    return RevokeInvites(InviteSelection(invite_ids=link_ids, link_ids=link_ids))


async def _enroll_key(owner: Owner, session: Session, token: LinkToken) -> None:
    key = SigningKey(generate_seed())
    invitation = token.issue_invitation(key.public_key)
    assert invitation
    invite_key = SigningKey(invitation.invite_key_seed)
    request = EnrollRequest(build_enrollment(owner.run, invitation.invite, invite_key, key))
    index = (await session.call_replica(ENROLL, request)).participant_index
    await publish_profile(session, owner.run.run_id, index, key, f"key {index}", "load test")


async def _queue_keys(
    owner: Owner, session: Session, token: LinkToken, keys: list[SigningKey]
) -> list[WaitingKey]:
    for key in keys:
        form = ApplicationForm(
            link=token.link,
            link_run_id=token.run_id,
            machine=MachineSummary(),
            profile=Profile(),
            public_key=key.public_key,
        )
        await send_application(session, sign_application(owner.run, form, key))
    queue = await fetch_queue(session, owner.run, owner.key)
    if len(waiting := [item for item in queue.keys if item.form.link == token.link]) < len(keys):
        raise UnavailableError("a replica has lost an application")
    return waiting
