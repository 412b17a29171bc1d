"""Selects a checkpoint, downloads it, and writes it with its certificate and model card."""

import asyncio
from collections.abc import Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path

from roundledger.client.calls.connection import Connection, connect_run
from roundledger.client.calls.reader import Reader, convert_integer
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.successors.descent import is_descendant_of
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.history import Advisory, CommittedRound
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.storage.staging import check_unused
from roundledger.training.dataset import PartialDataset
from roundledger.verify.checkpoints.checkpoint_directory import (
    list_file_names,
    write_checkpoint_directory,
)
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
from roundledger.verify.checkpoints.checkpoint_source import fetch_source
from roundledger.verify.checkpoints.model_card import (
    describe_advisory,
    describe_false_passers,
    describe_first_fake,
    describe_withdrawal,
)
from roundledger.verify.downloads import (
    fetch_ledger_notice,
    fetch_newest_certificate,
    fetch_verified_certificate,
)
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.evidence.closings import (
    add_closing,
    check_closing_keys,
    fetch_closings,
    find_closing,
    get_last_certificate,
)
from roundledger.verify.evidence.successors import add_logged_status
from roundledger.verify.evidence.witnesses import (
    UnwitnessedError,
    WitnessPolicy,
    fetch_note,
    write_note,
)
from roundledger.verify.reporting import ProgressCallback, ignore_progress


class CheckpointRefusedError(RoundledgerError):
    """The checkpoint does not meet the caller's `Selection`."""


@dataclass(frozen=True)
class Selection:
    # None: the latest round that the other fields allow, not counting advisories. After a
    # hand-over, that is a round of the successor.
    round_number: int | None = None
    allow_non_final: bool = False
    allow_advisory: bool = False
    # Require that every contribution of the lineage was re-executed.
    fully_verified: bool = False
    ancestors: AncestorSources = field(default_factory=AncestorSources)
    # Accept an ancestor run that does not answer, and so can have an unknown advisory.
    skip_ancestors: bool = False
    # Accept a certificate that no majority of the replicas confirms as current or as the latest.
    skip_freshness: bool = False
    # Without `round_number`, this selects the latest round that they have cosigned.
    witnesses: WitnessPolicy = field(default_factory=WitnessPolicy)

    def __post_init__(self) -> None:
        object.__setattr__(self, "round_number", convert_integer(self.round_number))
        if self.fully_verified and self.allow_non_final:
            raise ConfigurationError("--fully-verified excludes --allow-non-final")
        if self.witnesses and self.allow_non_final:
            raise ConfigurationError("witnesses cosign only final rounds; omit --allow-non-final")


@dataclass(frozen=True)
class FetchedCheckpoint(LoadedCheckpoint):
    # One sentence for each hand-over that was followed, and for each advisory and withdrawal of a
    # round that has no certificate.
    notices: Sequence[str] = ()

    @property
    def checks_not_run(self) -> tuple[str, ...]:
        """Those of `findings.CHECK_DESCRIPTIONS` that need a server and that none answered."""
        certificate = self.certificate
        own_checks = certificate.list_unanswered_checks() if certificate else ("newer_advisories",)
        return own_checks + self.ancestry.list_unanswered_checks()


@dataclass
class _MeteredTransport:
    transport: Transport
    total_bytes: int
    report_progress: ProgressCallback
    received_bytes: int = 0

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        reply = await self.transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        if isinstance(reply, ByteRange):
            self.received_bytes += len(reply.data)
            # An old round needs deltas in addition to one snapshot.
            self.report_progress(self.received_bytes, max(self.received_bytes, self.total_bytes))
        return reply


async def fetch_checkpoint(
    session: Session,
    run: Run,
    output_directory: Path | str,
    selection: Selection,
    report_progress: ProgressCallback = ignore_progress,
    *,
    adds_bfloat16: bool = False,
) -> FetchedCheckpoint:
    """Write the selected checkpoint to `output_directory`. Progress counts bytes.

    Raise `UnavailableError` if a check that needs a server fails, unless `selection` skips it.
    """
    output_directory = Path(output_directory)
    check_unused(output_directory, list_file_names(run.manifest.recipe))
    is_closed = find_closing(selection.ancestors.closings, run.run_id)
    if not is_closed and (non_final := await _select_non_final_round(session, run, selection)):
        certificate, note, (round_number, checkpoint, notices) = None, None, non_final
    else:
        certificate = await _fetch_certificate(session, run, selection.round_number, selection)
        async with AsyncExitStack() as stack:
            try:
                successor = await _find_successor(stack, session, certificate, selection)
            except UnavailableError:
                if not selection.skip_freshness:
                    raise
                successor, certificate = None, replace(certificate, may_be_superseded=True)
            if successor:
                fetched = await fetch_checkpoint(
                    successor.session,
                    successor.run,
                    output_directory,
                    selection,
                    report_progress,
                    adds_bfloat16=adds_bfloat16,
                )
                notice = f"Run {run.run_id.hex()} has a successor at {successor.reached_url}."
                return replace(fetched, notices=[notice, *fetched.notices])
        certificate, note, notices = await _select_witnessed(session, certificate, selection)
        finalization = certificate.finalization
        round_number, checkpoint = finalization.round_number, finalization.checkpoint
    if certificate:
        logged = certificate.list_logged_ancestors()
    else:
        logged = (await Reader(session).fetch_incidents()).ancestors
    ancestry = await fetch_ancestry(run.manifest, selection.ancestors, logged=logged)
    _check_ancestry(ancestry, selection)
    recipe = run.manifest.recipe
    transport = _MeteredTransport(
        session.transport, WEIGHT_BYTES * recipe.parameter_count, report_progress
    )
    metered_session = Session(
        transport, session.replica_names, session.random, retry_timeout_ms=session.retry_timeout_ms
    )
    metered_session.on_retry = session.on_retry
    metered_session.observe_position(session.position)
    weights = await WeightsCache(recipe, max_bytes=0).load_weights(
        Downloader(metered_session, run.manifest), round_number, checkpoint.stripe_weights
    )
    dataset, byte_ranges = (
        PartialDataset(recipe.dataset),
        [file.byte_range for file in recipe.files],
    )
    await Downloader(metered_session, run.manifest).fill_dataset(dataset, byte_ranges)
    # A mirror's compact weights are smaller than the estimate.
    report_progress(transport.received_bytes, transport.received_bytes)
    files = list(map(dataset.read_range, byte_ranges))
    fetched = FetchedCheckpoint(
        run, round_number, checkpoint, certificate, weights, ancestry, notices
    )
    source = await fetch_source(session, certificate)
    await asyncio.to_thread(
        write_checkpoint_directory,
        output_directory,
        # The file cannot hold a successor's answer, and the model card follows from the file.
        replace(fetched, certificate=certificate and replace(certificate, logged_status=None)),
        files,
        notices,
        source,
        adds_bfloat16=adds_bfloat16,
    )
    if note:
        await asyncio.to_thread(write_note, output_directory, note)
    return fetched


def _check_ancestry(ancestry: Ancestry, selection: Selection) -> None:
    if selection.fully_verified and ancestry.unaudited_count:
        raise CheckpointRefusedError(
            f"the run continues from a checkpoint with {ancestry.unaudited_count} contributions "
            "that nobody re-executed, so none of its rounds is fully verified"
        )
    for item in ancestry.list_statuses():
        _check_withdrawals(item.run_id, item.withdrawals, selection)
        if item.advisories and not selection.allow_advisory:
            raise CheckpointRefusedError(
                f"ancestor run {item.run_id.hex()} has an advisory: "
                f"{describe_first_fake(item.advisories)}; pass --allow-advisory to accept that"
            )
        if item.false_passer_count and selection.fully_verified:
            raise CheckpointRefusedError(
                f"ancestor run {item.run_id.hex()}: {describe_false_passers(item)} No round that "
                "continues it is fully verified"
            )
    if not selection.skip_ancestors:
        ancestry.require_checked()


async def _select_non_final_round(
    session: Session, run: Run, selection: Selection
) -> tuple[int, Checkpoint, list[str]] | None:
    """Return the round's number, checkpoint and notices, or None if the selected round is final."""
    reader, round_number = Reader(session), selection.round_number
    if round_number is None and selection.allow_non_final:
        round_number = (await reader.fetch_status()).head_round
    if not (round_number and (commit := await _find_non_final_commit(reader, round_number))):
        return None
    if not selection.allow_non_final:
        raise CheckpointRefusedError(
            f"round {round_number} is not final and can still be rolled back; "
            "--allow-non-final downloads it without a certificate"
        )
    incidents = await reader.fetch_incidents()
    # Every advisory concerns a final round, so it is in this round's lineage.
    _check_advisories(round_number, incidents.advisories, selection)
    withdrawals = [
        item for item in incidents.withdrawals if item.includes_round(RoundNumber(round_number))
    ]
    _check_withdrawals(run.run_id, withdrawals, selection)
    notices = [
        *map(describe_advisory, incidents.advisories),
        *map(describe_withdrawal, withdrawals),
    ]
    return round_number, build_checkpoint(commit.results), notices


async def _fetch_certificate(
    session: Session, run: Run, round_number: int | None, selection: Selection
) -> VerifiedCertificate:
    """A closing statement replaces the majority that would confirm it as current."""
    closings = selection.ancestors.closings
    if not (closing := find_closing(closings, run.run_id)):
        certificate = await fetch_newest_certificate(session, run, round_number)
        closings = await fetch_closings(session) if certificate.attestation else ()
    elif round_number in (None, closing.body.final_round):
        certificate = get_last_certificate(closing)
    else:
        certificate = await fetch_verified_certificate(session, run, round_number)
    certificate = add_closing(certificate, closings)
    check_closing_keys(certificate, is_stored=False)
    return await add_logged_status(certificate)


async def _find_successor(
    stack: AsyncExitStack, session: Session, latest: VerifiedCertificate, selection: Selection
) -> Connection | None:
    """Connect to the successor of `latest.run`, if it has a later round that `selection` allows."""
    if selection.round_number is not None or not latest.successor_urls:
        return None
    run, urls = latest.run, latest.successor_urls
    try:
        successor = await stack.enter_async_context(
            connect_run(urls, run.manifest.owner_key, system_roots=True, on_retry=session.on_retry)
        )
        if not await is_descendant_of(successor, run.run_id):
            raise VerificationError(f"run {successor.run.run_id.hex()} does not continue it")
        if not await _has_selected_round(successor, selection):
            return None
    except RoundledgerError as error:
        raise UnavailableError(
            f"the run has a successor at {' or '.join(urls)}, which cannot be read: {error}; pass "
            f"--round {latest.finalization.round_number} for the last checkpoint before it"
        ) from error
    return successor


async def _has_selected_round(successor: Connection, selection: Selection) -> bool:
    """Only a signed notice shows that a run has no final round. A proxy can repeat any refusal."""
    session, run = successor.session, successor.run
    try:
        if not (await fetch_ledger_notice(session, run)).final_round:
            return False
    except UnavailableError:
        await fetch_verified_certificate(session, run, 1)
    if not selection.fully_verified:
        return True
    return not (await _fetch_certificate(session, run, 1, selection)).unaudited_count


async def _select_witnessed(
    session: Session, latest: VerifiedCertificate, selection: Selection
) -> tuple[VerifiedCertificate, str | None, list[str]]:
    """Return a certificate, its witnesses' note and notices. Witnesses lag behind the run."""
    certificate, policy = await _select_certificate(session, latest, selection), selection.witnesses
    if not policy:
        return certificate, None, []
    notices: list[str] = []
    while True:  # Each list of witnesses can lag by another number of rounds.
        try:
            return certificate, await fetch_note(certificate, policy), notices
        except UnwitnessedError as error:
            if selection.round_number is not None or not error.witnessed_round:
                raise
            earlier = await _fetch_certificate(
                session, latest.run, error.witnessed_round, selection
            )
        earlier = replace(earlier, may_be_superseded=latest.may_be_superseded)
        certificate = await _select_certificate(session, earlier, selection)
        notices = [
            f"Round {latest.finalization.round_number} is final, but the witnesses have cosigned "
            f"only up to round {certificate.finalization.round_number}."
        ]


async def _select_certificate(
    session: Session, certificate: VerifiedCertificate, selection: Selection
) -> VerifiedCertificate:
    """Return `certificate`, or an earlier one if only that is fully verified."""
    if (
        selection.fully_verified
        and selection.round_number is None
        and (certificate.finalization.unaudited_count or certificate.has_voided_passes)
    ):
        found: int = 1
        if certificate.closing:
            found = max(1, certificate.closing.body.fully_verified_round)
        else:
            found = (await find_fully_verified(session, certificate)).finalization.round_number
        certificate = replace(
            await _fetch_certificate(session, certificate.run, found, selection),
            may_be_superseded=certificate.may_be_superseded,
        )
    finalization = certificate.finalization
    if selection.fully_verified and finalization.unaudited_count:
        raise CheckpointRefusedError(
            f"nobody re-executed {finalization.unaudited_count} of the "
            f"{finalization.lineage_contribution_count} contributions up to round "
            f"{finalization.round_number}, so neither it nor a later round is fully verified"
        )
    if selection.fully_verified and certificate.has_voided_passes:
        raise CheckpointRefusedError(
            f"a conviction has voided audits up to round {finalization.round_number}, so neither "
            "it nor a later round is fully verified"
        )
    _check_advisories(finalization.round_number, certificate.list_advisories(), selection)
    _check_withdrawals(certificate.run.run_id, certificate.list_withdrawals(), selection)
    # A successor could only add an advisory to the closing statement of a restored run.
    is_accepted = selection.skip_freshness or (
        selection.allow_advisory and bool(certificate.closing)
    )
    if failures := certificate.list_failures(allows_silence=is_accepted):
        raise failures[0]
    return certificate


def _check_advisories(
    round_number: int, advisories: Sequence[Advisory], selection: Selection
) -> None:
    if advisories and not selection.allow_advisory:
        raise CheckpointRefusedError(
            f"round {round_number} has an advisory: {describe_first_fake(advisories)}; "
            "choose an earlier --round, or pass --allow-advisory"
        )


def _check_withdrawals(run_id: Digest, notices: Sequence[Withdraw], selection: Selection) -> None:
    if notices and not selection.allow_advisory:
        raise CheckpointRefusedError(
            f"run {run_id.hex()}: {describe_withdrawal(notices[-1])} "
            "Choose another --round, or pass --allow-advisory"
        )


async def _find_non_final_commit(reader: Reader, round_number: int) -> CommittedRound | None:
    summary = (await reader.fetch_round(round_number)).summary
    if summary.commit is None:
        raise CheckpointRefusedError(f"round {round_number} is {summary.phase}, not committed")
    return None if summary.phase is Phase.FINAL else summary.commit


async def find_fully_verified(session: Session, latest: VerifiedCertificate) -> VerifiedCertificate:
    """Return the last certificate with no unaudited work, or that of round 1 if there is none."""
    lowest, highest = 1, latest.finalization.round_number
    while lowest < highest:
        middle = (lowest + highest + 1) // 2
        if (
            await fetch_verified_certificate(session, latest.run, middle)
        ).finalization.unaudited_count:
            highest = RoundNumber(middle - 1)
        else:
            lowest = middle
    return await fetch_verified_certificate(session, latest.run, lowest)
