"""Closes a complete run, so that its checkpoints can be verified without its servers."""

import asyncio
from collections.abc import Callable

from roundledger.client.calls.connection import connect_run
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.successors.descent import is_descendant_of
from roundledger.ledger.retirement import UNSETTLED_REASON
from roundledger.owner.ordering.orders import fetch_orders, issue_actions
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.api.related_runs import (
    GET_VERDICTS,
    SUBMIT_CLOSING,
    ClosingRequest,
    VerdictsRead,
)
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.orders import EndRun, HandOver, Retire, Withdraw
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import Signed
from roundledger.storage.closing_files import CLOSING_NAME, write_closing_file
from roundledger.verify.checkpoints.fetch import find_fully_verified
from roundledger.verify.downloads import fetch_current_certificate

POLL_INTERVAL_SECONDS = 0.2
RETRY_INTERVAL_SECONDS = 2


async def retire_run(
    session: Session, owner: Owner, report_note: Callable[[str], None]
) -> Signed[ClosingStatement]:
    """End the run's challenges, and publish its closing statement. The call can be repeated."""
    run = owner.run
    actions = [order.body.action for order in await fetch_orders(session, run)]
    is_ended = any(isinstance(action, EndRun | HandOver) for action in actions)
    if not (is_ended or (await Reader(session).fetch_status()).is_run_complete):
        raise ConfigurationError("the run is still training; run `roundledger end` first")
    while Retire() not in actions:
        await _wait_for_verdicts(session, report_note)
        try:
            await issue_actions(session, owner, [Retire()])
            break
        except InvalidRequestError as error:  # The leader requests rechecks in batches.
            if UNSETTLED_REASON not in str(error):
                raise
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
    handover = next((item for item in reversed(actions) if isinstance(item, HandOver)), None)
    successor_run_id = await _find_successor(owner, handover, report_note) if handover else None
    statement = await _build_statement(session, owner, handover, successor_run_id)
    closing = owner.key.sign(run.run_id, statement)
    write_closing_file(owner.directory.path / CLOSING_NAME, closing)
    if run.manifest.format_version > 1:  # A version 1 ledger logs no statement.
        await session.call_replica(SUBMIT_CLOSING, ClosingRequest(closing))
    if handover and successor_run_id:
        async with connect_run(
            handover.replica_urls,
            run.manifest.owner_key,
            run_id=successor_run_id,
            system_roots=handover.system_roots,
        ) as connection:
            await connection.session.call_replica(SUBMIT_CLOSING, ClosingRequest(closing))
    return closing


async def _wait_for_verdicts(session: Session, report_note: Callable[[str], None]) -> None:
    reported = None
    while True:
        status = await Reader(session).fetch_status()
        if not status.is_run_complete:
            cause = "the last round is final"
        elif not status.final_round:
            raise ConfigurationError("the run has no final round, so it has no checkpoint")
        elif round_number := await find_disputed_round(session, status.final_round):
            cause = f"the referee has settled the dispute about round {round_number}"
        else:
            return
        if cause != reported:
            report_note(f"Waiting until {(reported := cause)}.")
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _find_successor(
    owner: Owner, handover: HandOver, report_note: Callable[[str], None]
) -> Digest | None:
    try:
        async with connect_run(
            handover.replica_urls, owner.key.public_key, system_roots=handover.system_roots
        ) as connection:
            if not await is_descendant_of(connection, owner.run.run_id):
                raise VerificationError(f"run {connection.run.run_id.hex()} is no successor")
            return connection.run.run_id
    except RoundledgerError as error:
        report_note(
            f"Not told: the successor at {handover.replica_urls[0]}: {error}. Its users need this "
            f"run's servers until you pass {CLOSING_NAME} to `roundledger submit` there."
        )
    return None


async def _build_statement(
    session: Session, owner: Owner, handover: HandOver | None, successor_run_id: Digest | None
) -> ClosingStatement:
    """The ledger is retired, so all reads describe the same verdicts."""
    run, reader = owner.run, Reader(session)
    notice = (await session.call_replica(GET_VERDICTS, VerdictsRead())).report.notice
    if not verify_cosignatures(run, notice, notice.body.key_replacements).is_retired:
        raise VerificationError("the replicas do not confirm that the run is retired")
    latest = await fetch_current_certificate(
        session, run, (await reader.fetch_status()).final_round
    )
    verified = (await find_fully_verified(session, latest)).finalization
    actions = (order.body.action for order in await fetch_orders(session, run))
    return ClosingStatement(
        advisories=latest.finalization.advisories,
        certificate=latest.certificate,
        convictions=(await reader.fetch_incidents()).convictions,
        credit_losses=notice.body.credit_losses,
        fully_verified_round=0 if verified.unaudited_count else verified.round_number,
        reason=ClosingReason.RETIRED,
        successor_run_id=successor_run_id,
        successor_urls=handover.replica_urls if handover else (),
        verdicts=notice.body.verdicts,
        withdrawals=tuple(action for action in actions if isinstance(action, Withdraw)),
    )
