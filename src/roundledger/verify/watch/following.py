"""Keeps a `Watcher` going through outages, and gives it up at misbehaviour."""

import asyncio
import logging
from collections.abc import Callable

from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import TaskScope
from roundledger.protocol.errors import ForkError, VerificationError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.witnessing import (
    CosignatureRead,
    CosignatureReply,
    WitnessKey,
    format_note_text,
)
from roundledger.storage.disk import Disk, StorageError
from roundledger.verify.watch.cosignature_log import CosignatureLog
from roundledger.verify.watch.fakes import FetchRefereeNames
from roundledger.verify.watch.tensor_check import WrongResultError
from roundledger.verify.watch.watcher import Watcher

logger = logging.getLogger(__name__)


async def follow_ledger(
    watcher: Watcher,
    session: Session,
    on_progress: Callable[[bool], bool],
    fetch_referee_names: FetchRefereeNames,
) -> None:
    """Return once `on_progress`, which learns whether the watcher has caught up, returns True.

    After `UnavailableError`, call it again. `ForkError` and `WrongResultError` are findings.
    """
    downloader = Downloader(session, watcher.run.manifest)
    report_arguments = session.transport, watcher.state, fetch_referee_names
    async with TaskScope() as scope:
        scope.create_task(watcher.fakes.repeat_reports(*report_arguments))
        if (sampler := watcher.sampler) and not watcher.settings.is_once:
            # The ledger's session forgets its position at each batch.
            names, timeout_ms = session.replica_names, session.retry_timeout_ms
            own = Session(session.transport, names, session.random, retry_timeout_ms=timeout_ms)
            sample_downloader = Downloader(own, watcher.run.manifest)
            scope.create_task(
                sampler.execute_samples(sample_downloader, watcher.state, watcher.fakes)
            )
        while True:
            try:
                is_current = await watcher.advance(downloader)
            except (ForkError, WrongResultError):
                raise
            except (RequestError, VerificationError, StorageError) as error:
                raise UnavailableError(str(error)) from error
            if on_progress(is_current):
                await watcher.fakes.report_next(*report_arguments)
                return
            if is_current:
                await asyncio.sleep(watcher.poll_interval_ms / 1000)


async def serve_cosignature(
    disk: Disk, key: WitnessKey, request: CosignatureRead
) -> CosignatureReply:
    log = CosignatureLog(disk, request.run_id)
    try:
        record, last_round = await asyncio.to_thread(log.read_record, request.round_number)
    except StorageError as error:
        logger.warning("%s", error)
        raise UnavailableError("the witness cannot read its disk") from error
    if record is None:
        return CosignatureReply(None, last_round)
    text = format_note_text(request.run_id, record.round_number, record.checkpoint_digest)
    return CosignatureReply(key.sign_note(text, record.time_seconds), last_round)
