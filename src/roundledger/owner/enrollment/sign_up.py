"""Reads the replicas' queues of applications, and approves keys."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from operator import attrgetter

from roundledger.client.calls.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.owner.ordering.orders import fetch_last_number
from roundledger.protocol.api import admission
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.invites import GET_INVITE, InviteRead
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.applications import (
    Application,
    ApplicationForm,
    approve_application,
    verify_application,
)
from roundledger.protocol.enrollment import derive_invite_id, format_invite_id
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
    UnavailableError,
)
from roundledger.protocol.signatures import SigningKey

PAGE_TIMEOUT_MS = 10_000
MAX_CONCURRENT_APPROVALS = 256


@dataclass(frozen=True)
class WaitingKey:
    invite_id: bytes
    application: Application
    address: str
    age_ms: int
    absence_ms: int

    @property
    def form(self) -> ApplicationForm:
        return self.application.form.body

    @property
    def invite_name(self) -> str:
        return format_invite_id(self.invite_id)


@dataclass(frozen=True)
class Queue:
    # The oldest first.
    keys: list[WaitingKey]
    # By the name of each replica that did not answer.
    failures: dict[str, RequestError]


async def fetch_links(session: Session) -> dict[bytes, admission.LinkStatus]:
    await fetch_last_number(session)  # Its read barrier makes the next read current.
    reply = await session.call_replica(admission.LIST_LINKS, Read())
    return {item.link.link_id: item for item in reply.links}


async def fetch_queue(session: Session, run: Run, owner_key: SigningKey) -> Queue:
    """Merge the queues of all replicas, because one that has restarted lacks applications."""
    await fetch_last_number(session)
    proof = owner_key.sign(run.run_id, admission.OwnerProof())
    keys: dict[bytes, WaitingKey] = {}
    failures: dict[str, RequestError] = {}

    def add_key(item: admission.QueuedApplication) -> bytes:
        form = item.application.form.body
        invite_id = derive_invite_id(form.link.body, owner_key.public_key, form.public_key)
        key = WaitingKey(invite_id, item.application, item.address, item.age_ms, item.absence_ms)
        known = keys.get(invite_id, key)
        latest = min(key, known, key=attrgetter("absence_ms"))
        keys[invite_id] = replace(latest, age_ms=max(key.age_ms, known.age_ms))
        return invite_id

    async def read_replica(name: str) -> None:
        after_id = b""
        try:
            while True:
                request = admission.QueueRead(
                    proof, after_id, min_log_index=session.position.log_index
                )
                reply = await session.transport.call(
                    name, admission.LIST_APPLICATIONS, request, timeout_ms=PAGE_TIMEOUT_MS
                )
                session.observe_position(reply.position)
                if not reply.applications:
                    return
                after_id = max(map(add_key, reply.applications))
        except RequestError as error:
            failures[name] = error

    await run_concurrently(map(read_replica, session.replica_names))
    if len(failures) == len(session.replica_names):
        raise UnavailableError(f"no replica has sent its queue: {next(iter(failures.values()))}")
    return Queue(sorted(keys.values(), key=lambda item: -item.age_ms), failures)


async def approve_keys(
    session: Session, run: Run, owner_key: SigningKey, keys: Sequence[WaitingKey]
) -> dict[str, ParticipantIndex | str]:
    """Enroll `keys`, the first ones if a quota ends. Return each one's index or refusal."""
    counts = Counter({key: item.key_count for key, item in (await fetch_links(session)).items()})
    permits = asyncio.Semaphore(MAX_CONCURRENT_APPROVALS)

    async def approve_key(key: WaitingKey) -> ParticipantIndex | str:
        link = key.form.link.body
        async with permits:
            if counts[link.link_id] >= link.quota:
                return f"{link.name} has reached its quota of {link.quota} keys"
            counts[link.link_id] += 1
            try:
                verify_application(run, key.application)
                request = EnrollRequest(approve_application(key.application, owner_key))
                return (await session.call_replica(ENROLL, request)).participant_index
            except (InvalidRequestError, VerificationError) as error:
                counts[link.link_id] -= 1
                return str(error)

    results = await run_concurrently(map(approve_key, keys))
    return {key.invite_name: result for key, result in zip(keys, results, strict=True)}


async def find_enrolled_indexes(
    session: Session, invite_ids: Sequence[bytes]
) -> dict[str, ParticipantIndex | str]:
    """Return the same for ids that are in no queue, so that an approval can be repeated."""
    permits = asyncio.Semaphore(MAX_CONCURRENT_APPROVALS)

    async def find_index(invite_id: bytes) -> ParticipantIndex | str:
        async with permits:
            try:
                reply = await session.call_replica(GET_INVITE, InviteRead(invite_id))
            except NotFoundError:
                return "it is refused, or no replica has it until its `join` runs again"
        is_barred = reply.is_revoked or reply.conviction
        return "it is revoked or convicted" if is_barred else reply.participant_index

    results = await run_concurrently(map(find_index, invite_ids))
    return dict(zip(map(format_invite_id, invite_ids), results, strict=True))
