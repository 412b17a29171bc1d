"""Asks the referees whether a mismatch with audited work is this machine's fault.

A wrong installation and a run whose references are all fakes look alike to a volunteer.
See journal/final-fakes-as-references.md.
"""

import asyncio
from contextlib import suppress

from roundledger.client.duties.context import ParticipantContext
from roundledger.client.events import RequestFailed
from roundledger.client.execution.reference import ReferenceMismatchError
from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.replies import RequestError
from roundledger.protocol.upload_credentials import format_credential

# A referee executes a report only while it is idle.
ANSWER_TIMEOUT_ROUNDS = 8
MIN_ANSWER_TIMEOUT_MS = 20_000
NOTICE_DELAY_MS = 5_000
POLL_INTERVAL_MS = 1_000
REQUEST_TIMEOUT_MS = 10_000
WAIT_MESSAGE = (
    "neither this machine nor the referee reproduces audited contributions, so colluders may have "
    "finalized fakes. This key signs nothing before the verdicts, and then starts by itself"
)


async def is_mismatch_shared(context: ParticipantContext, error: ReferenceMismatchError) -> bool:
    """Report `error.header`. Return False if a referee reproduces it, or none answers in time."""
    resources, session = context.resources, context.session
    if error.header is None or not resources.referee_names:
        return False
    timeout_ms = max(MIN_ANSWER_TIMEOUT_MS, ANSWER_TIMEOUT_ROUNDS * resources.round_ms)
    start_ms, run_id = get_monotonic_ms(), context.run.run_id
    credential = format_credential(run_id, context.participant_index, context.signing_key)
    while (elapsed_ms := get_monotonic_ms() - start_ms) < timeout_ms:
        if elapsed_ms >= NOTICE_DELAY_MS:
            context.emit_event(RequestFailed(f"waiting for the referee, because {error}"))
        for name in resources.referee_names:
            with suppress(RequestError):
                request = FakeReport(error.header, session.position.log_index, credential)
                reply = await session.transport.call(
                    name, REPORT_FAKE, request, timeout_ms=REQUEST_TIMEOUT_MS
                )
                if reply.is_reproduced:
                    return False
                if reply.is_reproduced is False or reply.has_suspected_fake:
                    context.emit_event(RequestFailed(WAIT_MESSAGE))
                    return True
        await asyncio.sleep(POLL_INTERVAL_MS / 1000)
    return False
