"""Turns a sign-up link into the invitation of one key, after the owner's approval if needed."""

import asyncio
import random
from collections import deque
from collections.abc import Awaitable, Callable
from functools import cache, partial
from pathlib import Path

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS, Connection, connect_run
from roundledger.client.enrollment.applicant_urls import ApplicantUrls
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
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.api.admission import GET_HANDOVER
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.applications import ApplicationForm, MachineSummary, sign_application
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.signatures import Signed, SigningKey, verify_signature
from roundledger.storage.local_files import read_record_file, write_record_file

RETRY_DELAY_MS = 10_000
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
        # Those of the link's run and its successors. The first is tried next.
        self._locations = deque([HandOver(token.replica_urls, token.system_roots)])
        self._get_urls = cache(
            partial(ApplicantUrls, path_prefix=self.directory / name, run_id=token.run_id)
        )

    @property
    def _location(self) -> HandOver:
        return self._locations[0]

    def add_url(self, url: str) -> None:
        self._locations[0] = HandOver((url, *self.token.replica_urls), self.token.system_roots)

    def load_invitation(self) -> Invitation | None:
        """Return None until the owner has approved the key."""
        invitation = self.token.issue_invitation(self._key.public_key)
        if invitation is None and self._approval_path.exists():
            invitation = read_record_file(
                self._approval_path, _FILE_KIND, Invitation, is_secret=True
            )
        if invitation and not (key_path := get_key_path(self.directory, invitation)).exists():
            write_seed(key_path, self._seed)
        return invitation

    async def wait_for_approval(
        self,
        profile: Profile,
        examine: Callable[[Connection], Awaitable[MachineSummary]],
        on_queued: Callable[[], Awaitable[None]],
        on_retry: Callable[[Exception], None],
    ) -> Invitation:
        """Raise `InvalidRequestError` if the run refuses the key.

        Until a replica has answered once, an outage raises `UnavailableError`.
        """
        machine, is_queued, has_connected = None, False, False
        while not (invitation := await asyncio.to_thread(self.load_invitation)):
            urls = self._get_urls(self._location)
            try:
                async with connect_run(
                    urls.list_replica_urls(),
                    self.token.owner_key,
                    system_roots=self._location.system_roots,
                    retry_timeout_ms=DEFAULT_RETRY_TIMEOUT_MS,
                    on_retry=on_retry,
                ) as connection:
                    has_connected = True
                    await urls.record_connection(connection)
                    if await self._follow_handover(connection) or await self._claim_invite(
                        connection
                    ):
                        continue
                    machine = machine or await examine(connection)
                    delay_ms = await self._renew_application(connection, profile, machine)
                if delay_ms and not is_queued:
                    is_queued = True
                    await on_queued()
            except UnavailableError as error:
                if await urls.find_new_replicas(self.token.owner_key):
                    continue
                if not has_connected:
                    raise
                on_retry(error)
                is_queued = False  # The user's last line must not stay that error.
                self._locations.rotate(-1)  # The owner may have repeated the hand-over.
                delay_ms = RETRY_DELAY_MS
            await asyncio.sleep(delay_ms * random.uniform(0.75, 1.25) / 1000)
        return invitation

    async def _follow_handover(self, connection: Connection) -> bool:
        handover = (await connection.session.call_replica(GET_HANDOVER, Read())).handover
        if handover is None or handover == self._location:
            return False
        self._locations = deque(dict.fromkeys([handover, *self._locations]))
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
            await self._save_approval(connection, reply.invite)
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
            reply = await send_application(session, application)
        except InvalidRequestError:
            if await self._follow_handover(connection):
                return RETRY_DELAY_MS
            raise
        if reply.enroll_index is None:
            return max(1, reply.renewal_delay_ms)
        invite = await fetch_approved_invite(session, run, application, reply.enroll_index)
        await self._save_approval(connection, invite)
        return 0

    async def _save_approval(self, connection: Connection, invite: Signed[Invite]) -> None:
        urls = self._get_urls(self._location).list_replica_urls()
        system_roots = self._location.system_roots
        invitation = Invitation(
            urls, connection.run.run_id, self.token.owner_key, invite, self._seed, system_roots
        )
        await asyncio.to_thread(
            write_record_file, self._approval_path, _FILE_KIND, invitation, is_secret=True
        )
