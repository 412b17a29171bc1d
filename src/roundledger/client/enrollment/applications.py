"""An applicant's requests. No replica stores an application, so each of them gets every renewal."""

from contextlib import suppress

from msgspec.structs import replace

from roundledger.client.calls.session import WITNESS_COUNT, Session
from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.admission import (
    APPLY,
    REAPPLY,
    ApplyReply,
    ApplyRequest,
    ReapplyRequest,
)
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.applications import Application, ReceiptProof
from roundledger.protocol.encoding import decode
from roundledger.protocol.enrollment import Invite, verify_enrollment
from roundledger.protocol.entries import Enroll, Entry
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
    UnavailableError,
)
from roundledger.protocol.signatures import Signed

# It covers the delay with which a replica answers an address that sends too many.
APPLY_TIMEOUT_MS = 12_000


async def send_application(
    session: Session, application: Application, proof: ReceiptProof | None = None
) -> ApplyReply:
    """Raise `InvalidRequestError` only if no replica has it, and two or all have refused it.

    A replica that refuses it gets `proof`, which is much larger.
    """

    async def send_to(name: str) -> ApplyReply | RequestError:
        call = session.transport.call
        try:
            try:
                request = ApplyRequest(application)
                return await call(name, APPLY, request, timeout_ms=APPLY_TIMEOUT_MS)
            except InvalidRequestError:
                if proof:
                    with suppress(InvalidRequestError, NotFoundError):
                        request = ReapplyRequest(application, proof)
                        return await call(name, REAPPLY, request, timeout_ms=APPLY_TIMEOUT_MS)
                raise
        except RequestError as error:
            return error

    results = await run_concurrently(map(send_to, session.replica_names))
    if replies := [item for item in results if isinstance(item, ApplyReply)]:
        for reply in replies:
            session.observe_position(reply.position)
        reply = max(replies, key=lambda item: (item.enroll_index or 0, item.renewal_delay_ms))
        return replace(reply, receipt=next(filter(None, (item.receipt for item in replies)), None))
    refusals = [item for item in results if isinstance(item, InvalidRequestError)]
    if len(refusals) >= min(WITNESS_COUNT, len(results)):
        raise refusals[0]
    raise UnavailableError(f"no replica has taken the application: {results[0]}")


async def fetch_approved_invite(
    session: Session, run: Run, application: Application, enroll_index: int
) -> Signed[Invite]:
    request = EntriesRead(enroll_index, max_count=1, min_log_index=enroll_index)
    entry = b"".join((await session.call_replica(READ_ENTRIES, request)).entries[:1])
    command, public_key = decode(entry, Entry).command, application.form.body.public_key
    if not isinstance(command, Enroll) or command.enrollment.public_key != public_key:
        raise VerificationError(f"ledger entry {enroll_index} does not enroll this key")
    verify_enrollment(run, command.enrollment)
    return command.enrollment.invite
