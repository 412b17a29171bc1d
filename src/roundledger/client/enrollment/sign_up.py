"""Turns a sign-up link into the invitation of one key, after the owner's approval if needed."""

import asyncio
import random
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS, Connection, connect_run
from roundledger.client.enrollment.applicant_urls import ApplicantUrls
from roundledger.client.enrollment.application_state import (
    read_application_state,
    write_application_state,
)
from roundledger.client.enrollment.applications import fetch_approved_invite, send_application
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.enrollment.link_tokens import LinkToken
from roundledger.client.local.examination import describe_work, examine_machine
from roundledger.client.local.machine import Machine
from roundledger.client.local.state_directory import (
    create_key,
    find_key_directory,
    get_key_path,
    lock_state_directory,
    read_seed,
    write_seed,
)
from roundledger.concurrency import retry_until_success
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.api.admission import GET_HANDOVER
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.applications import (
    ApplicationForm,
    MachineSummary,
    ReceiptProof,
    sign_application,
    verify_receipt,
)
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.signatures import Signed, SigningKey, verify_signature
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.disk import StorageError
from roundledger.storage.local_files import read_record_file, write_record_file

RETRY_DELAY_MS = 10_000
HANDOVER_DELAY_MS = 1_000
SAVE_RETRY_DELAY_MS = 1_000
MAX_LABEL_CHARACTERS = 200
_FILE_KIND = "approved-invite"


async def summarize_machine(
    connection: Connection, machine: Machine, on_progress: Callable[[str], None]
) -> MachineSummary:
    """Run the checks of `doctor`. Raise if the machine could neither contribute nor audit."""
    work = await describe_work(connection, connection.run)
    report = await asyncio.to_thread(examine_machine, connection.run, work, machine, on_progress)
    if not report.devices:
        raise ConfigurationError(f"this machine cannot take part: {report.problem}")
    speed, local_steps = report.devices[0], report.program_settings.get(LOCAL_STEPS, 1)
    return MachineSummary(
        contribution_ms=round(1000 * speed.compute_contribution_seconds(local_steps)),
        device=speed.device[:MAX_LABEL_CHARACTERS],
        device_count=len(report.devices),
        problem="".join(filter(str.isprintable, report.problem or ""))[:MAX_LABEL_CHARACTERS],
    )


class Applicant:
    """One key of a link. Each `number` has another, also in one `directory`."""

    def __init__(self, token: LinkToken, directory: Path | None, number: int = 0) -> None:
        name = f"{token.run_id.hex()[:16]}-{token.link.body.name}" + f"-{number + 1}" * bool(number)
        self.token = token
        self.directory = directory or find_key_directory(name)
        self._approval_path = self.directory / f"{name}.approval"
        if not (key_path := self.directory / f"{name}.key").exists():
            with lock_state_directory(self.directory):
                if not key_path.exists():
                    create_key(key_path)
        self._seed = read_seed(key_path)
        self._key = SigningKey(self._seed)
        self.invite = token.build_invite(self._key.public_key)
        self._state_path = self.directory / f"{name}.application"
        self._saved_state = state = read_application_state(self._state_path)
        self._receipt = state.receipt
        self._invitation = token.issue_invitation(self._key.public_key)
        self._is_approval_unsaved = False
        # Those of the link's run and its successors. The first is tried next.
        link_location = HandOver(token.replica_urls, token.system_roots)
        self._locations = deque(dict.fromkeys([*state.locations, link_location]))
        # Release 0.4.0 has saved only the URLs.
        self._has_connected = bool(state.locations or any(self.directory.glob(f"{name}-*.urls")))
        self._get_urls = cache(
            partial(ApplicantUrls, path_prefix=self.directory / name, run_id=token.run_id)
        )

    @property
    def _location(self) -> HandOver:
        return self._locations[0]

    def add_url(self, url: str) -> None:
        self._prefer_location(HandOver((url, *self.token.replica_urls), self.token.system_roots))

    def _prefer_location(self, location: HandOver) -> None:
        self._locations = deque(dict.fromkeys([location, *self._locations]))

    def load_invitation(self) -> Invitation | None:
        """Return None until the owner has approved the key."""
        if invitation := self._read_invitation():
            self._save_invitation(invitation)
        return invitation

    def _read_invitation(self) -> Invitation | None:
        """The run repeats an approval whose file is damaged."""
        if self._invitation is None:
            try:
                self._invitation = read_record_file(self._approval_path, _FILE_KIND, Invitation)
            except FormatVersionError:
                raise
            except ConfigurationError:
                return None
            read_record_file(self._approval_path, _FILE_KIND, Invitation, is_secret=True)
        return self._invitation

    def _save_invitation(self, invitation: Invitation) -> None:
        if self._is_approval_unsaved:
            write_record_file(self._approval_path, _FILE_KIND, invitation, is_secret=True)
            self._is_approval_unsaved = False
        if not (key_path := get_key_path(self.directory, invitation)).exists():
            write_seed(key_path, self._seed)

    async def wait_for_approval(
        self,
        profile: Profile,
        examine: Callable[[Connection], Awaitable[MachineSummary]],
        on_queued: Callable[[], Awaitable[None]],
        on_retry: Callable[[Exception], None],
    ) -> Invitation:
        """Raise `InvalidRequestError` if the run refuses the key.

        Until a replica has answered this key once, an outage raises `UnavailableError`.
        """
        machine, is_queued = None, False
        while not (invitation := await asyncio.to_thread(self._read_invitation)):
            urls = self._get_urls(self._location)
            try:
                async with connect_run(
                    urls.list_replica_urls(),
                    self.token.owner_key,
                    system_roots=self._location.system_roots,
                    retry_timeout_ms=DEFAULT_RETRY_TIMEOUT_MS,
                    on_retry=on_retry,
                ) as connection:
                    self._has_connected = True
                    await urls.record_connection(connection)
                    await self._save_state()
                    if await self._follow_handover(connection):
                        # Two runs' hand-overs can name each other's URLs.
                        await asyncio.sleep(HANDOVER_DELAY_MS / 1000)
                        continue
                    if await self._claim_invite(connection):
                        continue
                    machine = machine or await examine(connection)
                    delay_ms = await self._renew_application(connection, profile, machine)
                    await self._save_state()
                if delay_ms and not is_queued:
                    is_queued = True
                    await on_queued()
            except UnavailableError as error:
                if await urls.find_new_replicas(self.token.owner_key):
                    continue
                if not self._has_connected:
                    raise
                on_retry(error)
                is_queued = False  # The user's last line must not stay that error.
                self._locations.rotate(-1)  # The owner may have repeated the hand-over.
                delay_ms = RETRY_DELAY_MS
            await asyncio.sleep(delay_ms * random.uniform(0.75, 1.25) / 1000)
        await retry_until_success(
            partial(asyncio.to_thread, self._save_invitation, invitation),
            (ConfigurationError, StorageError),
            SAVE_RETRY_DELAY_MS,
            lambda error, _: on_retry(error),
        )
        return invitation

    async def _save_state(self) -> None:
        """If the directory is full, the next renewal tries again."""
        state = replace(self._saved_state, locations=tuple(self._locations), receipt=self._receipt)
        if state != self._saved_state:
            with suppress(RoundledgerError):
                await asyncio.to_thread(write_application_state, self._state_path, state)
                self._saved_state = state

    async def _follow_handover(self, connection: Connection) -> bool:
        handover = (await connection.session.call_replica(GET_HANDOVER, Read())).handover
        if handover is None or handover == self._location:
            return False
        self._prefer_location(handover)
        await self._save_state()
        return True

    async def _claim_invite(self, connection: Connection) -> bool:
        """Return whether an ancestor of the connected run has approved the key."""
        run = connection.run
        if run.run_id == self.token.run_id:
            return False
        request = ClaimRequest(self._key.sign(run.run_id, InviteClaim(self.invite.holder)))
        _, reply = await connection.session.select_replica(
            CLAIM_INVITE, request, refusal_types=(InvalidRequestError,)
        )
        if reply.invite:
            verify_signature(run.run_id, reply.invite, self.token.owner_key)
            self._accept_approval(connection, reply.invite)
        return reply.invite is not None

    async def _renew_application(
        self, connection: Connection, profile: Profile, machine: MachineSummary
    ) -> int:
        """Return the milliseconds until the next renewal, or 0 if the key is approved."""
        form = ApplicationForm(
            link=self.token.link,
            link_run_id=self.token.run_id,
            machine=machine,
            profile=profile,
            public_key=self._key.public_key,
        )
        run, session = connection.run, connection.session
        application = sign_application(run, form, self._key)
        try:
            reply = await send_application(session, application, self._receipt)
        except InvalidRequestError:
            if await self._follow_handover(connection):
                return RETRY_DELAY_MS
            raise
        if reply.receipt and self._receipt is None:
            with suppress(VerificationError):
                proof = ReceiptProof(run.signed_manifest, reply.receipt)
                verify_receipt(proof, cast(bytes, self.invite.invite_id), self.token.owner_key)
                self._receipt = proof
        if reply.enroll_index is None:
            return max(1, reply.renewal_delay_ms)
        invite = await fetch_approved_invite(session, run, application, reply.enroll_index)
        self._accept_approval(connection, invite)
        return 0

    def _accept_approval(self, connection: Connection, invite: Signed[Invite]) -> None:
        urls = self._get_urls(self._location).list_replica_urls()
        system_roots = self._location.system_roots
        self._invitation = Invitation(
            urls, connection.run.run_id, self.token.owner_key, invite, self._seed, system_roots
        )
        self._is_approval_unsaved = True
