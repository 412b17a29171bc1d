"""Watches one run. See journal/witnesses.md.

A witness stores its position in the ledger before it cosigns the rounds up to it, and never leaves
that hash chain. The chain determines every final checkpoint, so no crash lets it sign a second one.
"""

import asyncio
import logging
import time
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import StrEnum
from typing import Literal

import msgspec

from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.ledger.certification import list_withdrawals
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.ledger.state import LedgerState, create_state, encode_state
from roundledger.protocol.api.reads import GET_CERTIFICATE, CertificateRead, CertificateReply
from roundledger.protocol.certificates import Cosigned, LedgerNotice
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, decode
from roundledger.protocol.entries import Commit
from roundledger.protocol.errors import ConfigurationError, DecodingError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import UnavailableError
from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.storage.stamps import Stamp
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
from roundledger.verify.checkpoints.model_card import describe_advisory, describe_withdrawal
from roundledger.verify.downloads import verify_requested_certificate
from roundledger.verify.evidence.forks import Anchor
from roundledger.verify.watch.cosignature_log import CosignatureLog, CosignedRound
from roundledger.verify.watch.fakes import FoundFakes
from roundledger.verify.watch.feed import Batch, confirm_anchor, fetch_batch, fetch_ledger_end
from roundledger.verify.watch.ledger_check import FinalizedRound, LedgerCheck
from roundledger.verify.watch.sampler import Sampler
from roundledger.verify.watch.tensor_check import TensorCheck, WrongResultError

STAMP_NAME = "stamps/witness"
MAX_POLL_INTERVAL_MS = 5_000
POLLS_PER_ROUND = 4
# Other tasks, such as the witness's server, run between this many entries.
ENTRIES_PER_TURN = 64

logger = logging.getLogger(__name__)


class Depth(StrEnum):
    """Each includes the checks of the previous one."""

    LEDGER = "ledger"
    DELTAS = "deltas"
    UPDATES = "updates"


@dataclass(frozen=True)
class WatchSettings:
    depth: Depth = Depth.UPDATES
    is_witness: bool = False
    # The final round that is taken on trust. None: the latest. A stored position overrides it.
    start_round: int | None = None
    # Check only up to the ledger's end at the start, and wait for every sample.
    is_once: bool = False


class _Progress(Message, frozen=True):
    start_round: int
    layout_digest: Digest
    # See `LedgerCheck`.
    encoded_state: bytes
    delayed_entries: list[bytes]
    # The end of those entries.
    anchor: Anchor | None
    # Positions that were cosigned before, and that the entries have yet to reach.
    targets: list[Anchor]
    # The last additions to the `CosignatureLog`, which a crash may have lost.
    cosigned: list[CosignedRound]
    format_version: Literal[1] = 1


def _get_file_name(run_id: Digest) -> str:
    return f"{run_id.hex()}/progress.bin"


@contextmanager
def _explain_damage(file_name: str) -> Iterator[None]:
    try:
        yield
    except (DamagedRecordError, DecodingError) as error:
        raise ConfigurationError(
            f"cannot read {file_name} in the state directory: {error}. Delete that file "
            "to start again; a witness must keep cosignatures.bin"
        ) from error


def _read_progress(disk: Disk, run_id: Digest) -> _Progress | None:
    with _explain_damage(file_name := _get_file_name(run_id)), suppress(MissingFileError):
        return decode(read_snapshot(disk, file_name), _Progress)
    return None


def read_checked_round(disk: Disk, run_id: Digest) -> int | None:
    """Return the last round that a watcher of that run has checked or taken on trust, if any."""
    if not (progress := _read_progress(disk, run_id)):
        return None
    notice = progress.anchor.notice if progress.anchor else None
    return max(progress.start_round, notice.body.final_round if notice else 0)


class Watcher:
    """`advance` raises `WrongResultError` or `ForkError` if the run has misbehaved.

    After any other error, the caller repeats it, with any session.
    """

    def __init__(
        self,
        run: Run,
        disk: Disk,
        settings: WatchSettings,
        counts: Counter[str],
        sampler: Sampler | None = None,
    ) -> None:
        self.run = run
        self.sampler = sampler
        self.settings = settings
        self.fakes = FoundFakes(disk, run.run_id, counts)
        # One sentence for each advisory and withdrawal that concerns the watched rounds.
        self.warnings: list[str] = []
        # The latest one. It names the successor once the run has been handed over.
        self.notice: LedgerNotice | None = None
        self.checked_round = 0
        # After a `WrongResultError`, the first round that rests on the false result.
        self.current_round = 0
        self._disk = disk
        self._counts = counts
        self._file_name = _get_file_name(run.run_id)
        self._log = CosignatureLog(disk, run.run_id)
        # Those of the first unchecked round. They count once all its checks have passed.
        self._tensor_counts = Counter[str]()
        reads_updates = settings.depth is Depth.UPDATES
        self._tensors = TensorCheck(run.manifest, reads_updates, self._tensor_counts)
        self._end: Cosigned[LedgerNotice] | None = None
        self._start_round = settings.start_round
        self._ledger = LedgerCheck(run, encode_state(create_state(run)), (), counts)
        self._anchor: Anchor | None = None
        self._targets: list[Anchor] = []
        self._unchecked_rounds: deque[FinalizedRound] = deque()
        self._cosigned: list[CosignedRound] = []
        self._is_saved = True

    @property
    def state(self) -> LedgerState:
        """The same object from `load_progress` on."""
        return self._ledger.state

    @property
    def has_advisory(self) -> bool:
        return bool(self.warnings or self.fakes.headers)

    @property
    def poll_interval_ms(self) -> float:
        return min(MAX_POLL_INTERVAL_MS, self.state.policy.round_ms / POLLS_PER_ROUND)

    async def load_progress(self, start: LoadedCheckpoint | None = None) -> None:
        """`start` is a verified checkpoint, which the ledger must contain."""
        if progress := await asyncio.to_thread(_read_progress, self._disk, self.run.run_id):
            with _explain_damage(self._file_name):
                self._restore_progress(progress)
        elif start:
            self._start_round = start.round_number
        with _explain_damage(self.fakes.file_name):
            await self.fakes.load_headers()
        if start:
            certificate = start.get_certificate().certificate
            cosigned = Cosigned(certificate.finalization, certificate.cosignatures)
            if (target := Anchor(finalization=cosigned)) not in self._targets:
                self._targets.append(target)
            if self.state.final_round < start.round_number == self._start_round:
                self._tensors.set_weights(start.round_number, start.weights.get_stripes())

    async def advance(self, downloader: Downloader) -> bool:
        """Check one batch of entries. Return whether it reached the ledger's signed end."""
        session, is_last = downloader.session, False
        if self._is_saved:
            for target in self._targets:
                await confirm_anchor(session, self.run, target)
            end = self._end or await fetch_ledger_end(session, self.run, self._anchor)
            final_round = end.body.final_round
            self._start_round = final_round if self._start_round is None else self._start_round
            if self._start_round > final_round:
                raise ConfigurationError(f"round {self._start_round} is not final yet")
            self._end = end if self.settings.is_once else None
            if not (batch := await fetch_batch(session, self.run, self._anchor, end)):
                return True
            await self._apply_batch(batch, self._start_round)
            is_last = batch.is_last
            if is_last and end.body.handover and not self.state.is_run_complete:
                is_last, self._end = False, None  # The hand-over followed the notice's link.
        assert self._start_round is not None
        while self._unchecked_rounds:
            await self._check_round(downloader, self._unchecked_rounds[0])
            self._unchecked_rounds.popleft()
        try:
            if self.sampler and self.settings.is_once:
                await self.sampler.finish_samples(downloader, self.state, self.fakes)
        finally:
            if is_last:
                self.fakes.discard_settled(self.state)
            await self.fakes.save_headers()
        await self._save_progress(self._start_round)
        state = self.state
        if (
            is_last
            and self.settings.depth is not Depth.LEDGER
            and (self._start_round <= state.final_round and not state.is_run_complete)
        ):
            checkpoint = state.build_checkpoint(state.final_commit)
            await self._tensors.load_checkpoint(downloader, state.final_round, checkpoint)
        return is_last

    def _restore_progress(self, progress: _Progress) -> None:
        self._start_round, self._targets = progress.start_round, progress.targets
        self._cosigned, self._is_saved = progress.cosigned, False
        if progress.layout_digest == compute_layout_digest():
            encoded = progress.encoded_state, progress.delayed_entries
            self._ledger = LedgerCheck(self.run, *encoded, self._counts)
            self._anchor, self.checked_round = progress.anchor, self.state.final_round
            self._record_warnings(progress.start_round)
        elif progress.anchor and progress.anchor.notice:  # Another release wrote the state.
            self._start_round = max(self._start_round, progress.anchor.notice.body.final_round)
            self._targets.append(progress.anchor)

    async def _apply_batch(self, batch: Batch, start_round: int) -> None:
        state, ledger, sampler = self.state, self._ledger, self.sampler
        program = sampler.resources.program if sampler else None
        old_round = state.final_round
        try:
            for count, entry in enumerate(batch.entries, 1):
                self.current_round = state.final_round + 1
                if state.final_round < start_round:
                    ledger.skip_entry(entry)
                    if state.final_round == start_round:
                        self._add_checkpoint()
                        self._draw_samples(range(start_round + 1, state.head_round + 1))
                else:
                    scanned, item = ledger.check_entry(entry, program)
                    if item:
                        self._record_final_round(item)
                    if isinstance(scanned.effective_command, Commit):
                        self._draw_samples([state.head_round])
                self._pass_targets()
                if count % ENTRIES_PER_TURN == 0:
                    await asyncio.sleep(0)
            ledger.check_notice(batch.notice.body)
            ledger.check_draws()
        except DecodingError as error:
            raise ConfigurationError(f"{error}; the run may need a later release") from error
        except VerificationError as error:
            raise WrongResultError(str(error)) from error
        self._anchor, self.notice = Anchor(notice=batch.notice), batch.notice.body
        self._pass_targets()
        self._is_saved = state.final_round == old_round and batch.is_last
        self._record_warnings(start_round)
        if sampler and not self.settings.is_once:
            sampler.limit_backlog()

    def _draw_samples(self, round_numbers: Iterable[int]) -> None:
        if self.sampler:
            for round_number in round_numbers:
                self.sampler.draw_samples(self.state, round_number)

    def _record_final_round(self, item: FinalizedRound) -> None:
        self._unchecked_rounds.append(item)
        self.fakes.record_final_round(item)
        if self.sampler:
            self.sampler.record_final_round(item)

    def _record_warnings(self, start_round: int) -> None:
        state, known = self.state, set(self.warnings)
        self.warnings = [
            *(f"the final round {i.slot.round_number} has an advisory" for i in state.advisories),
            *(
                describe_withdrawal(item)
                for item in list_withdrawals(state)
                if max(item.first_round, start_round)
                <= min(item.last_round or state.final_round, state.final_round)
            ),
            *(
                f"ancestor run {status.run_id.hex()}: {text}"
                for status in list_ancestor_statuses(state)
                for text in (
                    *map(describe_advisory, status.advisories),
                    *map(describe_withdrawal, status.withdrawals),
                )
            ),
        ]
        for text in self.warnings:
            if text not in known:
                logger.warning("%s", text)

    def _pass_targets(self) -> None:
        link = self.state.link
        for target in [item for item in self._targets if item.link.log_index <= link.log_index]:
            # `confirm_anchor` alone vouches for one that the state had passed before.
            if target.link.log_index == link.log_index and target.link != link:
                raise VerificationError(f"the replicas signed two ledgers up to {link.log_index}")
            self._targets.remove(target)

    async def _check_round(self, downloader: Downloader, item: FinalizedRound) -> None:
        self.current_round = item.round_number
        if self.settings.depth is not Depth.LEDGER and not self._tensor_counts:
            await self._tensors.check_round(downloader, item)
        if len(self._unchecked_rounds) == 1:
            await self._check_certificate(downloader.session, item)
        self._add_checkpoint(item)
        self._counts.update(self._tensor_counts, checked_rounds=1)
        self._tensor_counts.clear()

    async def _check_certificate(self, session: Session, item: FinalizedRound) -> None:
        def verify_reply(reply: CertificateReply) -> None:
            certificate = verify_requested_certificate(
                reply.certificate, self.run, item.round_number
            )
            count = self.notice.key_replacement_count if self.notice else 0
            if len(certificate.finalization.key_replacements) < count:
                raise VerificationError(
                    "replica keys that the owner has replaced signed a certificate"
                )

        request = CertificateRead(item.round_number)
        reply = await session.call_replica(GET_CERTIFICATE, request, verify_reply=verify_reply)
        finalization = reply.certificate.finalization
        try:
            self._ledger.check_finalization(finalization, item)
        except VerificationError as error:
            with suppress(UnavailableError):  # A fork since the batch has a short proof.
                if self._anchor:
                    await confirm_anchor(session, self.run, self._anchor)
            raise WrongResultError(str(error)) from error

    def _add_checkpoint(self, item: FinalizedRound | None = None) -> None:
        """Without `item`, add the starting checkpoint, which is the state's latest final one."""
        state = self.state
        self.checked_round = item.round_number if item else state.final_round
        checkpoint = item.checkpoint if item else state.build_checkpoint(state.final_commit)
        for held in (i.finalization.body for i in self._targets if i.finalization):
            if held.round_number == self.checked_round and held.checkpoint != checkpoint:
                raise WrongResultError(
                    f"the ledger contradicts the certified round {held.round_number}"
                )
        if self.settings.is_witness:
            digest = checkpoint.compute_digest()
            self._cosigned.append(CosignedRound(self.checked_round, digest, int(time.time())))

    async def _save_progress(self, start_round: int) -> None:
        if self._is_saved:
            return
        progress = _Progress(
            start_round,
            compute_layout_digest(),
            self._ledger.encode_delayed_state(),
            self._ledger.delayed_entries,
            self._anchor,
            self._targets,
            self._cosigned,
        )
        data = msgspec.msgpack.encode(progress)
        await asyncio.to_thread(write_snapshot, self._disk, self._file_name, data)
        # Only a witness has checked at its start that the directory is no copy.
        if self.settings.is_witness and self._cosigned and not self._targets:
            await asyncio.to_thread(Stamp(self._disk, STAMP_NAME).renew)
            await asyncio.to_thread(self._log.append_records, self._cosigned)
            self._counts["cosignatures"] += len(self._cosigned)
            self._cosigned = []
        self._is_saved = True
