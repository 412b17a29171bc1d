"""Sign-up links, profiles and an ancestor's inheritance. They are scheduled like faults.

The new keys have no role, so that no round waits for them.
"""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from roundledger.client.enrollment.applications import fetch_approved_invite, send_application
from roundledger.client.enrollment.profiles import publish_profile
from roundledger.concurrency import TaskScope, retry_until_success, run_concurrently
from roundledger.owner.enrollment.sign_up import approve_keys, fetch_queue
from roundledger.protocol.api.admission import GET_PROFILE
from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.api.rankings import LIST_RANKINGS
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Advisory, ChainLink
from roundledger.protocol.inheritance import AncestorKey, Credit, Inherit, Inheritance
from roundledger.protocol.orders import InviteSelection, ReinstateInvites, RevokeInvites
from roundledger.protocol.profiles import Profile, ProfileVisibility, SetProfileVisibility
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from tests.simulation.checkers import require_condition, require_equal
from tests.support.links import build_application, build_link_token, build_party_enrollment
from tests.support.related_runs import build_verdict
from tests.support.runs import derive_key

RETRY_DELAY_MS = 500
ANCESTOR_RUN_ID = bytes(range(32))
# Above the index of every participant.
ANCESTOR_INDEX = 1000


def _draw_link(injector, *, is_party, **terms):
    simulation = injector.simulation
    min_index = len(simulation.configuration.participants) + 1
    number = injector.random.getrandbits(32)
    token = build_link_token(
        simulation.keyed_run, number, is_party=is_party, min_index=min_index, **terms
    )
    return token, [derive_key("link-key", number, index) for index in range(4)]


async def _enroll_key(simulation, token, key):
    """Return None after a refusal."""
    request = EnrollRequest(build_party_enrollment(simulation.run, token, key))
    with suppress(InvalidRequestError):
        reply = await simulation.create_session("party").call_replica(ENROLL, request)
        return reply.participant_index


def _count_enrolled(simulation, keys):
    return sum(key.public_key in simulation.monitor.state.enrolled_keys for key in keys)


def _select_link(token):
    ids = (token.link.body.link_id,)
    return InviteSelection(invite_ids=ids, link_ids=ids)


async def _change_link(injector, token):
    selection = _select_link(token)
    await injector.simulation.submit_order(RevokeInvites(selection))
    if injector.random.random() < 0.5:
        await injector.simulation.submit_order(ReinstateInvites(selection))


async def use_party_link(injector):
    """More keys than its quota race with each other, and maybe with a revocation."""
    simulation, (token, keys) = injector.simulation, _draw_link(injector, is_party=True)
    is_revoked = injector.random.random() < 0.5
    injector.record_fault("party_link", token, is_revoked)
    calls = [_enroll_key(simulation, token, key) for key in keys]
    results = await run_concurrently(
        calls + ([_change_link(injector, token)] if is_revoked else [])
    )
    count = len(set(results) - {None})
    require_condition(count == 2 or (is_revoked and count < 2), "sign-up", "%d keys", count)
    await _change_link(injector, token)


async def use_public_link(injector):
    """Every application reaches the owner despite the faults, and only approved keys enroll."""
    simulation, (token, keys) = injector.simulation, _draw_link(injector, is_party=False)
    run, owner_key, link = simulation.run, simulation.keyed_run.owner_key, token.link.body
    injector.record_fault("public_link", token)

    async def wait_for_approval(key):
        session, application = (
            simulation.create_session("applicant"),
            build_application(run, token, key),
        )
        while True:
            with suppress(UnavailableError):
                try:
                    reply = await send_application(session, application)
                except InvalidRequestError:
                    return None
                if reply.enroll_index:
                    return await fetch_approved_invite(
                        session, run, application, reply.enroll_index
                    )
            await asyncio.sleep(RETRY_DELAY_MS / 1000)

    async def list_all_keys():
        queue = await fetch_queue(simulation.create_session("owner"), run, owner_key)
        listed = [item for item in queue.keys if item.form.link.body == link]
        if len(listed) < len(keys):
            raise UnavailableError("an application has not arrived")
        return listed

    async with TaskScope() as scope:
        tasks = [scope.create_task(wait_for_approval(key)) for key in keys]
        listed = await retry_until_success(list_all_keys, UnavailableError, RETRY_DELAY_MS)
        require_equal(_count_enrolled(simulation, keys), 0, "sign-up", "the unapproved keys")
        refused, *approved = injector.random.sample(listed, 3)
        await simulation.submit_order(
            RevokeInvites(InviteSelection(invite_ids=(refused.invite_id,)))
        )
        await approve_keys(simulation.create_session("owner"), run, owner_key, [refused])
        await approve_keys(simulation.create_session("owner"), run, owner_key, approved)
        invites = [await task for task in tasks]
    actual = {invite.body.invite_id for invite in invites if invite}
    require_equal(actual, {item.invite_id for item in approved}, "sign-up", "the admitted keys")
    await _change_link(injector, token)


async def change_profiles(injector):
    """Changes of one key race with each other and with the owner's order."""
    simulation, random = injector.simulation, injector.random
    planned = range(len(simulation.configuration.participants))
    if not (indexes := [i for i in planned if i in simulation.monitor.state.participants]):
        return
    key = simulation.keyed_run.get_participant_key(index := random.choice(indexes))
    injector.record_fault("profile", index)

    async def publish_text(name, team):
        session = simulation.create_session("volunteer")
        with suppress(InvalidRequestError):
            await publish_profile(session, simulation.run.run_id, index, key, name, team)
        await _read_profiles(session, index)

    calls = [publish_text(random.choice(["a", "b", ""]), random.choice(["t", None])) for _ in "ab"]
    if random.random() < 0.4:
        visibility = ProfileVisibility(
            is_hidden=random.random() < 0.6, participant_indexes=(index,)
        )
        calls.append(simulation.submit_order(SetProfileVisibility(visibility)))
    await run_concurrently(calls)


async def _read_profiles(session, index):
    with suppress(NotFoundError):  # The replica may lag.
        await session.call_replica(GET_PROFILE, ParticipantRead(index))
    await session.call_replica(LIST_RANKINGS, PageRead())


async def inherit_link(injector):
    """An ancestor has admitted one of the link's two keys. It may also have convicted another."""
    simulation, random = injector.simulation, injector.random
    if simulation.monitor.counts["inheritance"]:
        return
    injector.record_fault("inheritance")
    token, (spent, *keys) = _draw_link(injector, is_party=True, run_id=ANCESTOR_RUN_ID)
    link, spent_id = token.link.body, token.build_invite(spent.public_key).invite_id
    ancestor_key = AncestorKey(
        ANCESTOR_INDEX, spent_id, link.link_id, Credit(3, 6, 8), Profile(name="old", team="t")
    )
    require_equal(await _enroll_key(simulation, token, keys[0]), None, "sign-up", "a stranger")
    if simulation.parent:
        _convict_in_parent(simulation.parent, token.build_invite(keys[0].public_key), random)
    for inheritance in (
        Inheritance(keys=(ancestor_key,), links=(link,)),
        Inheritance(run_ids=(ANCESTOR_RUN_ID,)),
    ):
        await simulation.submit_order(Inherit(inheritance))
    results = [await _enroll_key(simulation, token, key) for key in (spent, *keys)]
    require_equal([i is not None for i in results], [False, True, False, False], "sign-up", "keys")
    await _read_profiles(simulation.create_session("volunteer"), ANCESTOR_INDEX)
    await _change_link(injector, token)


def _convict_in_parent(parent, invite, random):
    """The parent's index of the key is not the one that it gets in this run."""
    slot, log_index = Slot(1, random.randbytes(32), ANCESTOR_INDEX - 1), len(parent.verdicts) + 2
    verdict = build_verdict(parent.keyed_run, slot, log_index, invite.invite_key)
    parent.verdicts += (replace(verdict, invite_id=invite.invite_id),)
    parent.finalization = replace(
        parent.finalization,
        as_of=ChainLink(log_index, bytes(32)),
        advisories=(*parent.finalization.advisories, Advisory(log_index, slot, slot.host_index)),
    )


SIGN_UP_FAULTS = use_party_link, use_public_link, change_profiles, inherit_link


async def draw_sign_up_fault(injector):
    await injector.random.choice(SIGN_UP_FAULTS)(injector)
