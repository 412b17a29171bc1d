"""What a successor has logged of a restored run, whose closing statement can lack advisories."""

from collections import deque
from contextlib import suppress
from dataclasses import replace
from itertools import dropwhile

from msgspec import structs

from roundledger.client.calls.connection import connect_run
from roundledger.client.calls.session import Session
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.state import create_state
from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.verify.downloads import fetch_current_certificate, fetch_ledger_notice
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.evidence.forks import Anchor
from roundledger.verify.replaying.ledger_scan import scan_ledger
from roundledger.verify.watch.feed import fetch_batch, fetch_ledger_end


async def fetch_logged_statuses(
    session: Session, successor: Run, certificate: VerifiedCertificate
) -> tuple[AncestorStatus, ...]:
    """Return the current status of `certificate.run` and those of its ancestors, if it has one.

    The first one's `withdrawals` include all those of the certified round.
    """
    run_id = certificate.run.run_id
    end = await fetch_ledger_end(session, successor, None)
    if end.body.final_round:
        statuses = (await fetch_current_certificate(session, successor, 1)).finalization.ancestors
    else:  # No certificate exists yet, and the ledger is short.
        state, anchor = create_state(successor), None
        while (batch := await fetch_batch(session, successor, anchor, end)) and batch.entries:
            deque(scan_ledger(state, batch.entries), maxlen=0)
            anchor = Anchor(notice=batch.notice)
        statuses = list_ancestor_statuses(state)
    statuses = tuple(dropwhile(lambda item: item.run_id != run_id, statuses))
    if not statuses or statuses[0].round_number == certificate.finalization.round_number:
        return statuses
    notice = await fetch_ledger_notice(session, successor, ancestor_id=run_id)
    withdrawals = *statuses[0].withdrawals, *notice.ancestor_withdrawals
    return structs.replace(statuses[0], withdrawals=withdrawals), *statuses[1:]


async def add_logged_status(certificate: VerifiedCertificate) -> VerifiedCertificate:
    """Ask the successor of a restored run. Without an answer, the check stays unanswered."""
    run, urls = certificate.run, certificate.successor_urls
    if urls and certificate.closing and not certificate.is_retired:
        with suppress(RoundledgerError):
            async with connect_run(urls, run.manifest.owner_key, system_roots=True) as successor:
                session = successor.session
                if successor.run != run and (
                    statuses := await fetch_logged_statuses(session, successor.run, certificate)
                ):
                    return replace(certificate, logged_status=statuses[0])
    return certificate
