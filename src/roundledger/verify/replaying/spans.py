"""Applies the entries between two snapshots of an export, and reports the remaining checks."""

import zlib
from collections.abc import Iterator, Sequence
from itertools import chain

from msgspec import Raw, Struct, field
from msgspec.structs import replace

from roundledger.ledger.authentication import (
    get_public_key,
    iterate_signed_statements,
    verify_command_signatures,
)
from roundledger.ledger.certification import add_unaudited_counts
from roundledger.ledger.snapshots import encode_canonical_state
from roundledger.ledger.state import Contribution, LedgerState, create_state
from roundledger.protocol import entries
from roundledger.protocol.amendments import Amendments
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import FraudProof, Verdict
from roundledger.protocol.games import RecordGame
from roundledger.protocol.history import ChainLink, CommittedRound, FinalRound
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import AmendTraining, ExcludeData
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import PublicKey
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.replaying.bases import RoundBases, describe_bases
from roundledger.verify.replaying.draws import SpanDraws
from roundledger.verify.replaying.jobs import JobContext, SignatureJob
from roundledger.verify.replaying.ledger_scan import ScannedEntry, scan_ledger
from roundledger.verify.replaying.snapshots import Snapshot
from roundledger.verify.reporting import label_errors

SIGNATURES_PER_JOB = 512


class RoundCommitted(Struct, frozen=True, tag=True):
    commit: CommittedRound


class FinalRoundDetails(Struct, frozen=True):
    final_round: FinalRound
    # Both are in the order of `final_round.contributions`.
    headers: list[SignedHeader]
    contribution_ids: list[ContributionId]


class RoundFinalized(Struct, frozen=True, tag=True):
    commit: CommittedRound
    # By host index, in ascending order.
    update_digests: dict[ParticipantIndex, Digest]
    # By executor index.
    unaudited_counts: dict[ParticipantIndex, int]
    bases: RoundBases
    # One process consumes all events, and needs the details of few rounds.
    encoded_details: Raw
    # Replay keeps these of all rounds, because any later conviction can void their passes.
    compressed_contributions: bytes
    amended_schedules: tuple[Schedule, ...] = ()

    def decode_details(self) -> FinalRoundDetails:
        return decode(memoryview(self.encoded_details), FinalRoundDetails)


class PassesLogged(Struct, frozen=True, tag=True):
    passes: list[AuditPass]


class VerdictLogged(Struct, frozen=True, tag=True):
    log_index: int
    verdict: Verdict


class FraudProofLogged(Struct, frozen=True, tag=True):
    log_index: int
    proof: FraudProof
    party_key: PublicKey


class DataExcluded(Struct, frozen=True, tag=True):
    # All of the run's so far.
    amendments: Amendments


class EquivocationLogged(Struct, frozen=True, tag=True):
    """The transition has checked that the two signed headers conflict."""


class FinalSlotClaimed(Struct, frozen=True, tag=True):
    log_index: int
    header: Header
    final_slot: entries.FinalSlot


# What the transition takes on trust, and can be checked only with tensors or earlier spans.
Event = (
    RoundCommitted
    | RoundFinalized
    | PassesLogged
    | VerdictLogged
    | FraudProofLogged
    | EquivocationLogged
    | DataExcluded
    | FinalSlotClaimed
)


class SpanResult(Struct):
    events: list[Event] = field(default_factory=list)
    # Each is an encoded `SignatureJob`, which the receiver must run.
    signature_jobs: list[Raw] = field(default_factory=list)
    signature_count: int = 0
    draw_count: int = 0
    # By round number.
    unchecked_draw_counts: dict[int, int] = field(default_factory=dict)
    # The encoded state after the last span. Empty for every other span.
    last_state: bytes = b""


class SpanJob(Struct, frozen=True, tag=True):
    """Its result, or its error, is valid only once the span that ends at `start` has succeeded."""

    # None for the first span.
    start: Snapshot | None
    # None for the last span, which ends at `as_of`.
    end: Snapshot | None
    as_of: ChainLink
    reports_passes: bool

    def run(self, context: JobContext) -> SpanResult:
        directory, run = context.directory, context.directory.run
        state = self.start.read_state(directory) if self.start else create_state(run)
        first_index = state.log_index + 1
        segments = self._iterate_segments(directory, first_index)
        result, signatures = SpanResult(), SignatureJob()
        draws = SpanDraws(directory, state, self.as_of.log_index)
        for entry in scan_ledger(state, draws.check_entries(chain.from_iterable(segments))):
            if command := entry.outcome.command:
                result.signature_count += _collect_signatures(run, state, command, signatures)
                result.events += self._iterate_events(entry)
            if signatures.count_signatures() >= SIGNATURES_PER_JOB:
                result.signature_jobs.append(Raw(encode(signatures)))
                signatures = SignatureJob()
        result.signature_jobs.append(Raw(encode(signatures)))
        result.draw_count = draws.checker.checked_count
        result.unchecked_draw_counts = dict(draws.checker.unchecked_counts)
        encoded_state = encode_canonical_state(state)
        if self.end is None:
            directory.verify_chain_end(state.chain_digest, self.as_of)
            result.last_state = encoded_state
        elif hash_object(encoded_state) != self.end.digest:
            raise VerificationError(
                f"{self.end.get_path(directory)}: ledger entries {first_index} to "
                f"{self.end.log_index} produce another state; `export` replaces false snapshots"
            )
        return result

    def _iterate_segments(
        self, directory: ExportDirectory, first_index: int
    ) -> Iterator[Sequence[bytes]]:
        """No span would authenticate the rest of a segment, where `SpanDraws` looks for reveals."""
        last_index = (self.end or self.as_of).log_index
        segments = directory.iterate_segments(first_index, self.as_of.log_index)
        while first_index <= last_index:
            segment = next(segments)
            if first_index + len(segment) > last_index + 1:
                raise VerificationError(
                    f"{directory.get_segment_path(first_index)} continues after the snapshot at "
                    f"log_index={last_index}; repeat `roundledger export`"
                )
            first_index += len(segment)
            yield segment

    def _iterate_events(self, entry: ScannedEntry) -> Iterator[Event]:
        state = entry.state
        match entry.effective_command:
            case entries.RecordPasses(passes) if self.reports_passes:
                yield PassesLogged([signed.body for signed in passes])
            case entries.Commit() if state.head_commit:
                yield RoundCommitted(state.head_commit)
            case entries.Finalize() if entry.outcome.final_round:
                event = _describe_final_round(entry.outcome.final_round, entry.final_contributions)
                yield replace(
                    event, amended_schedules=tuple(state.list_schedules(state.final_round))
                )
            case entries.ApplyOrder(order) if isinstance(
                order.body.action, ExcludeData | AmendTraining
            ):
                yield DataExcluded(state.amendments)
            case entries.RecordEquivocation():
                yield EquivocationLogged()
            case entries.OpenDispute(challenge, final_slot) if final_slot:
                yield FinalSlotClaimed(state.log_index, challenge.body.header.body, final_slot)
            case entries.RecordVerdict(verdict, final_slot):
                if final_slot:
                    yield FinalSlotClaimed(state.log_index, verdict.header.body, final_slot)
                yield from _iterate_proof_events(state, verdict.fraud_proofs)
                yield VerdictLogged(state.log_index, verdict)
            case RecordGame(result):
                yield from _iterate_proof_events(state, result.fraud_proofs)


def _iterate_proof_events(state: LedgerState, proofs: tuple[FraudProof, ...]) -> Iterator[Event]:
    for proof in proofs:
        yield FraudProofLogged(state.log_index, proof, get_public_key(state, proof.party_index))


def _collect_signatures(
    run: Run, state: LedgerState, command: entries.Command, job: SignatureJob
) -> int:
    """Check the signatures in `command` or add them to `job`. Return how many participants made."""
    statements = [
        (state.log_index, signed, get_public_key(state, signer_index))
        for signed, signer_index in iterate_signed_statements(command)
    ]
    match command:
        case entries.Accept():
            job.headers += statements
        case entries.RecordPasses():
            job.passes += statements
        case entries.Enroll(enrollment):
            job.enrollments.append((state.log_index, enrollment))
        case _:
            with label_errors(f"ledger entry {state.log_index}"):
                verify_command_signatures(run, state, command)
    return len(statements)


def _describe_final_round(final_round: FinalRound, items: list[Contribution]) -> RoundFinalized:
    signed_headers = [item.signed_header for item in items]
    headers = [item.body for item in signed_headers]
    details = FinalRoundDetails(
        final_round, signed_headers, [item.contribution_id for item in items]
    )
    update_digests = {header.slot.host_index: header.update_digest for header in headers}
    event = RoundFinalized(
        final_round.commit,
        update_digests,
        {},
        describe_bases(final_round, headers),
        Raw(encode(details)),
        zlib.compress(encode(final_round.contributions), level=1),
    )
    add_unaudited_counts(event.unaudited_counts, final_round)
    return event
