"""Reads the ledger in batches that a majority of the replicas has signed.

One replica, a cache or a proxy therefore cannot make a watcher accuse the run.
"""

import secrets
from dataclasses import dataclass
from functools import reduce

from roundledger.client.calls.session import Session
from roundledger.protocol.api.attestations import LedgerNoticeRead
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.certificates import NONCE_BYTES, Cosigned, LedgerNotice
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.errors import ForkError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import UnavailableError
from roundledger.verify.downloads import fetch_cosigned_notice
from roundledger.verify.evidence.forks import Anchor, ForkEvidence, describe_fork

# A batch ends with the first reply that reaches this size.
BATCH_BYTES = 4 * MEBIBYTE


class ProvedForkError(ForkError):
    def __init__(self, evidence: ForkEvidence, run: Run) -> None:
        super().__init__(describe_fork(evidence, run))
        self.evidence = evidence


@dataclass(frozen=True)
class Batch:
    entries: list[bytes]
    # Describes the ledger after `entries`.
    notice: Cosigned[LedgerNotice]
    # The replica that sent them had no further entry.
    is_last: bool


async def confirm_anchor(session: Session, run: Run, anchor: Anchor) -> Cosigned[LedgerNotice]:
    """Raise `ProvedForkError` unless the current ledger contains `anchor`."""
    salt = secrets.token_bytes(NONCE_BYTES)
    request = LedgerNoticeRead(anchor.derive_nonce(salt), anchor.link.log_index)
    notice = await _fetch_notice(session, run, request, anchor)
    if notice.body.link != anchor.link:
        raise ProvedForkError(ForkEvidence(run.signed_manifest, anchor, notice, salt), run)
    return notice


async def fetch_batch(session: Session, run: Run, anchor: Anchor | None) -> Batch | None:
    """Return the entries after `anchor`, or None while the ledger is empty."""
    start = anchor.link if anchor else ChainLink(0, run.run_id)
    entries, byte_count, is_last = list[bytes](), 0, False
    session.forget_position()  # A ledger that went back would never reach it.
    while not is_last and byte_count < BATCH_BYTES:
        request = EntriesRead(start.log_index + len(entries) + 1)
        name, reply = await session.select_replica(READ_ENTRIES, request)
        entries += reply.entries
        byte_count += sum(map(len, reply.entries)) + len(reply.entries)
        is_last = not reply.entries or start.log_index + len(entries) >= reply.position.log_index
    if not entries:
        return Batch([], await confirm_anchor(session, run, anchor), True) if anchor else None
    end = ChainLink(
        start.log_index + len(entries), reduce(extend_chain, entries, start.chain_digest)
    )
    notice_request = LedgerNoticeRead(secrets.token_bytes(NONCE_BYTES), end.log_index)
    notice = await _fetch_notice(session, run, notice_request, anchor)
    if notice.body.link == end:
        return Batch(entries, notice, is_last)
    if anchor:
        await confirm_anchor(session, run, anchor)
    session.suspect_node(name)
    raise UnavailableError(f"{name} sent entries that the replicas did not sign")


async def _fetch_notice(
    session: Session, run: Run, request: LedgerNoticeRead, anchor: Anchor | None
) -> Cosigned[LedgerNotice]:
    session.forget_position()
    notice = await fetch_cosigned_notice(session, run, request)
    known = anchor.key_replacements if anchor else ()
    is_fork = (
        anchor and request.log_index == anchor.link.log_index and notice.body.link != anchor.link
    )
    if notice.body.key_replacements[: len(known)] != known and not is_fork:
        raise UnavailableError("replica keys that the owner has replaced signed the ledger notice")
    return notice
