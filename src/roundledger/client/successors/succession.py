"""Follows a run to its successor, with the same key and participant index, or an unused invite."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from roundledger.client.calls.connection import Connection, connect_run
from roundledger.client.calls.node_urls import list_replica_urls, read_node_urls
from roundledger.client.calls.session import WITNESS_COUNT
from roundledger.client.duties.polling import DutyPoller
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.local.state_directory import (
    find_latest_invitation,
    get_key_path,
    read_key,
    save_successor,
)
from roundledger.client.successors.descent import is_child_of, is_descendant_of
from roundledger.concurrency import retry_until_success, run_concurrently
from roundledger.protocol.api.admission import GET_HANDOVER
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, RequestError
from roundledger.protocol.signatures import SigningKey, verify_signature
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.disk import StorageError

# After this long without an answer at a hand-over's URLs, the old run is asked for them again.
ATTEMPT_TIMEOUT_MS = 10_000
RETRY_DELAY_MS = 1_000
# While a successor fails, its predecessor is asked this often whether the owner has replaced it.
REPLACEMENT_CHECK_INTERVAL_MS = 10_000


class SuccessorReplacedError(RoundledgerError):
    """The owner has restored a run or repeated a hand-over. `join_run` joins the new run."""


class KeyRefusedError(InvalidRequestError):
    """The run's successor does not admit this key. Other keys of the machine may still work."""


async def follow_successor(
    invitation: Invitation,
    state_directory: Path | str,
    handover: HandOver,
    on_retry: Callable[[Exception], None] | None = None,
    *,
    run_id: Digest | None = None,
) -> bool:
    """Wait for the successor to start. If it invites this key, `join_run` joins it from now on.

    `run_id` names the run that was handed over, by default the last one that the key has followed.
    If a restore undoes the hand-over, this returns True too, and `join_run` joins that run again.
    """
    state_directory = Path(state_directory)
    invitation = await asyncio.to_thread(
        find_latest_invitation, state_directory, invitation, run_id
    )
    key = await _load_key(state_directory, invitation)
    while True:
        try:
            successor = await _claim_invite(invitation, key, handover, on_retry)
            break
        except InvalidRequestError:
            return False
        except FormatVersionError:
            raise
        except (RequestError, ConfigurationError, VerificationError) as error:
            if on_retry:
                on_retry(error)
        await asyncio.sleep(RETRY_DELAY_MS / 1000)
        with suppress(RoundledgerError):
            if (latest := await _read_handover(invitation, state_directory)) is None:
                return True
            handover = latest
            continue
        with suppress(RoundledgerError):  # The successor may have taken the old run's URLs.
            own_urls = await _build_own_handover(invitation, state_directory)
            successor = await _claim_invite(invitation, key, own_urls, None)
            break
    await _save_with_retries(state_directory, invitation, successor, on_retry)
    return True


@asynccontextmanager
async def _connect_saved_run(
    invitation: Invitation, state_directory: Path
) -> AsyncIterator[Connection]:
    async with connect_run(
        await _read_replica_urls(invitation, state_directory),
        invitation.owner_key,
        run_id=invitation.run_id,
        system_roots=invitation.system_roots,
        retry_timeout_ms=ATTEMPT_TIMEOUT_MS,
    ) as connection:
        yield connection


async def fetch_handover(invitation: Invitation, state_directory: Path) -> HandOver | None:
    """Return the run's latest hand-over, or None if it has none or does not answer."""
    with suppress(RoundledgerError):
        return await _read_handover(invitation, state_directory)
    return None


async def fetch_unredeemed_handover(
    connection: Connection, invitation: Invitation
) -> HandOver | None:
    """Return the hand-over that an invite must follow because it was too late for its run."""
    invite = invitation.invite.body
    if invite.is_inheritable and (
        handover := (await connection.session.call_replica(GET_HANDOVER, Read())).handover
    ):
        try:
            await connection.fetch_invited_participant(invite)
        except NotFoundError:
            return handover
    return None


async def _read_handover(invitation: Invitation, state_directory: Path) -> HandOver | None:
    key = await _load_key(state_directory, invitation)
    async with _connect_saved_run(invitation, state_directory) as connection:
        # A poll would show this key as online in a run that still counts on it.
        if not (await connection.fetch_status()).is_run_complete:
            return None
        invite = invitation.invite.body
        if handover := await fetch_unredeemed_handover(connection, invitation):
            return handover
        if (index := invite.fixed_index) is None:
            index = (await connection.fetch_invited_participant(invite)).participant_index
        presence = Presence(index, 0, False)
        poller = DutyPoller(connection.session, key.sign(invitation.run_id, presence))
        duties = await poller.fetch_duties(None)
        return duties.handover


class SuccessorWatcher:
    """Looks for the volunteer's run elsewhere, when the last of `invitations` fails."""

    def __init__(
        self,
        state_directory: Path,
        invitations: list[Invitation],
        on_retry: Callable[[Exception], None],
    ) -> None:
        self.check_requested = asyncio.Event()
        self.has_run_answered = False
        self._state_directory = state_directory
        self._invitations = invitations
        self._current = invitations[-1]
        self._predecessor = invitations[-2] if len(invitations) > 1 else None
        self._on_retry = on_retry

    async def run(self, *, is_failing: bool = False) -> NoReturn:
        """Raise `SuccessorReplacedError` once another run has taken the place of the last one."""
        while True:
            if not is_failing:
                await self.check_requested.wait()
            self.has_run_answered = False
            await asyncio.sleep(REPLACEMENT_CHECK_INTERVAL_MS / 1000)
            self.check_requested.clear()
            await self._check_predecessor()
            if not self.has_run_answered:  # A fleet's new connections would prolong an overload.
                await self._check_own_urls()
                await self._check_earlier_runs()

    async def check_urls(self) -> None:
        """Raise the same if the run's own URLs, which serve another run, lead to a successor."""
        await self._check_predecessor()
        await self._check_own_urls()
        await self._check_earlier_runs()

    async def _check_own_urls(self) -> None:
        own_urls = await _build_own_handover(self._current, self._state_directory)
        parents = filter(None, (self._current, self._predecessor))
        await run_concurrently(self._switch_run(item, own_urls, self._current) for item in parents)

    async def _check_earlier_runs(self) -> None:
        """The owner may have restored one of them, or have handed it over again."""
        if not self._predecessor:
            return
        with suppress(RoundledgerError):
            async with _connect_saved_run(self._current, self._state_directory):
                return
        for parent, child in reversed(list(pairwise(self._invitations))):
            own_urls = await _build_own_handover(parent, self._state_directory)
            await self._switch_run(parent, own_urls, child)
            is_unasked = parent != self._predecessor
            if is_unasked and (handover := await fetch_handover(parent, self._state_directory)):
                await self._switch_run(parent, handover, child)

    async def _check_predecessor(self) -> None:
        parent = self._predecessor
        if parent and (handover := await fetch_handover(parent, self._state_directory)):
            await self._switch_run(parent, handover, self._current)

    async def _switch_run(self, parent: Invitation, handover: HandOver, child: Invitation) -> None:
        try:
            key = await _load_key(self._state_directory, self._current)
            # A later descendant of `parent` may be that of `child` too, and so not replace it.
            successor = await _claim_invite(parent, key, handover, None, is_direct=parent != child)
        except InvalidRequestError as error:
            if parent == self._current:
                raise KeyRefusedError(
                    f"run {parent.run_id.hex()} has a successor at its URLs, which does not admit "
                    f"this key ({error}); ask the owner for a new invite"
                ) from error
            return
        except RoundledgerError:
            return
        if successor.run_id != child.run_id:
            await _save_with_retries(self._state_directory, parent, successor, self._on_retry)
            raise SuccessorReplacedError(
                f"the owner has replaced run {child.run_id.hex()} by run {successor.run_id.hex()}"
            )


async def _read_replica_urls(invitation: Invitation, state_directory: Path) -> list[str]:
    urls_path = get_key_path(state_directory, invitation).with_suffix(".urls")
    return list_replica_urls(invitation, await asyncio.to_thread(read_node_urls, urls_path))


async def _build_own_handover(invitation: Invitation, state_directory: Path) -> HandOver:
    urls = await _read_replica_urls(invitation, state_directory)
    return HandOver(tuple(urls), system_roots=invitation.system_roots)


async def _load_key(state_directory: Path, invitation: Invitation) -> SigningKey:
    key_path = get_key_path(state_directory, invitation)
    if key := await asyncio.to_thread(read_key, key_path):
        return key
    if not invitation.invite.body.is_inheritable:
        raise ConfigurationError(f"the successor run needs the key {key_path}")
    return SigningKey(invitation.invite_key_seed)  # Any key can claim an unredeemed invite.


async def _claim_invite(
    invitation: Invitation,
    key: SigningKey,
    handover: HandOver,
    on_retry: Callable[[Exception], None] | None,
    *,
    is_direct: bool = False,
) -> Invitation:
    """Return the unverified invitation to the successor at the URLs of `handover`.

    Unless `is_direct`, closed runs may lie between the two.
    """
    urls, system_roots = handover.replica_urls, handover.system_roots
    async with connect_run(
        urls,
        invitation.owner_key,
        system_roots=system_roots,
        retry_timeout_ms=ATTEMPT_TIMEOUT_MS,
        on_retry=on_retry,
    ) as connection:
        run_id, is_successor = connection.run.run_id, is_child_of(connection, invitation.run_id)
        if not (is_successor or is_direct):
            is_successor = await is_descendant_of(connection, invitation.run_id)
        if not is_successor:
            raise VerificationError(f"run {run_id.hex()} at {urls[0]} is not this run's successor")
        claim = key.sign(run_id, InviteClaim(invitation.invite.body.holder))
        _, reply = await connection.session.select_replica(
            CLAIM_INVITE,
            ClaimRequest(claim),
            refusal_types=(InvalidRequestError,),
            # The session may know one replica by two URLs.
            refusal_count=min(WITNESS_COUNT, len(connection.run.manifest.replica_keys)),
        )
    invite = reply.invite or invitation.invite
    return replace(
        invitation, replica_urls=urls, run_id=run_id, invite=invite, system_roots=system_roots
    )


async def _save_with_retries(
    state_directory: Path,
    invitation: Invitation,
    successor: Invitation,
    on_retry: Callable[[Exception], None] | None,
) -> None:
    await retry_until_success(
        lambda: asyncio.to_thread(_verify_and_save, state_directory, invitation, successor),
        (ConfigurationError, StorageError),
        RETRY_DELAY_MS,
        lambda error, _: on_retry(error) if on_retry else None,
    )


def _verify_and_save(state_directory: Path, invitation: Invitation, successor: Invitation) -> None:
    if successor.invite != invitation.invite or not invitation.invite.body.is_inheritable:
        verify_signature(successor.run_id, successor.invite, invitation.owner_key)
    save_successor(state_directory, invitation, successor)
