"""Reads the ledger in batches that a majority of the replicas has signed.

One replica, a cache or a proxy therefore cannot make a watcher accuse the run.
"""

import secrets
from dataclasses import dataclass
from functools import reduce
from typing import cast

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


class _ReplacedKeysError(UnavailableError):
    """A notice lacks a key replacement that the anchor has."""


class ProvedForkError(ForkError):
    def __init__(self, evidence: ForkEvidence, run: Run) -> None:
        super().__init__(describe_fork(evidence, run))
        self.evidence = evidence


@dataclass(frozen=True)
class Batch:
    entries: list[bytes]
    # Describes the ledger after `entries`.
    notice: Cosigned[LedgerNotice]
    # They reach the end that the replicas signed for this reader.
    is_last: bool


async def confirm_anchor(session: Session, run: Run, anchor: Anchor) -> Cosigned[LedgerNotice]:
    """Raise `ProvedForkError` unless the current ledger contains `anchor`."""
    salt = secrets.token_bytes(NONCE_BYTES)
    request = LedgerNoticeRead(anchor.derive_nonce(salt), anchor.link.log_index)
    notice = await _fetch_notice(session, run, request, anchor)
    if notice.body.link != anchor.link:
        raise ProvedForkError(ForkEvidence(run.signed_manifest, anchor, notice, salt), run)
    return notice


async def fetch_ledger_end(
    session: Session, run: Run, anchor: Anchor | None
) -> Cosigned[LedgerNotice]:
    """Nobody signs a reply with entries, so only this notice says where the ledger ends."""
    request = LedgerNoticeRead(secrets.token_bytes(NONCE_BYTES))
    try:
        end = await _fetch_notice(session, run, request, anchor)
    except _ReplacedKeysError:
        await confirm_anchor(session, run, cast(Anchor, anchor))  # It proves a fork.
        raise
    if anchor and end.body.link.log_index <= anchor.link.log_index and end.body.link != anchor.link:
        await confirm_anchor(session, run, anchor)
        raise UnavailableError("the replicas signed a ledger that ends before the checked one")
    return end


async def fetch_batch(
    session: Session, run: Run, anchor: Anchor | None, end: Cosigned[LedgerNotice] | None = None
) -> Batch | None:
    """Return entries after `anchor` and up to `end`, or None while the ledger is empty."""
    end = end or await fetch_ledger_end(session, run, anchor)
    start = anchor.link if anchor else ChainLink(0, run.run_id)
    if start == end.body.link:
        return Batch([], end, is_last=True) if anchor else None
    end_index = end.body.link.log_index
    wrong_names: set[str] = set()
    while not wrong_names.issuperset(session.replica_names):
        name, entries = await _fetch_entries(session, wrong_names, start.log_index, end_index)
        link = ChainLink(
            start.log_index + len(entries), reduce(extend_chain, entries, start.chain_digest)
        )
        notice = end
        if entries and link.log_index < end_index:
            request = LedgerNoticeRead(secrets.token_bytes(NONCE_BYTES), link.log_index)
            notice = await _fetch_notice(session, run, request, anchor)
        if notice.body.link == link:
            return Batch(entries, notice, is_last=link.log_index == end_index)
        if anchor:
            await confirm_anchor(session, run, anchor)
        session.suspect_node(name)
        wrong_names.add(name)
    raise UnavailableError(f"no replica sent the signed entries after log_index={start.log_index}")


async def _fetch_entries(
    session: Session, excluded_names: set[str], start_index: int, end_index: int
) -> tuple[str, list[bytes]]:
    """Return a replica's name, and unverified entries after `start_index` that only it sent."""
    entries, byte_count, source_name = list[bytes](), 0, ""
    session.forget_position()  # One replica can have overstated it.
    while (count := end_index - start_index - len(entries)) and byte_count < BATCH_BYTES:
        request = EntriesRead(start_index + len(entries) + 1, min_log_index=end_index)
        name, reply = await session.select_replica(
            READ_ENTRIES, request, excluded_names=excluded_names
        )
        if entries and name != source_name:
            break
        source_name = name
        entries += reply.entries[:count]
        byte_count += sum(map(len, reply.entries)) + len(reply.entries)
        if not reply.entries:
            break
    return source_name, entries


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
        raise _ReplacedKeysError(
            "replica keys that the owner has replaced signed the ledger notice"
        )
    return notice
