"""Ledger entries. `roundledger.ledger.transition` defines what each one does."""

from typing import Literal

from roundledger.protocol.audits import AuditPass, Challenge
from roundledger.protocol.beacon import ChainDerivation
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, create_hasher
from roundledger.protocol.draws import (
    DrawAudits,
    RequestRechecks,
    SetRepeatRate,
    SetRepeatWeights,
    UpdateAuditors,
)
from roundledger.protocol.encoding import Buffer, NamedRecord, Record, Unsigned
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.evidence import EquivocationProof, Verdict
from roundledger.protocol.final_audits import RequestFinalAudits
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.groups import AdvanceMove
from roundledger.protocol.identifiers import LogIndexField, ParticipantField, RoundField
from roundledger.protocol.levels import RecordLevel
from roundledger.protocol.orders import Order
from roundledger.protocol.probation import RequestTrial, StartProbation
from roundledger.protocol.profiles import RecordProfile
from roundledger.protocol.related_runs import VerdictReport
from roundledger.protocol.signatures import Signed


class Tick(Record, frozen=True, tag="tick"):
    """Advances ledger time and nothing else, so that a new leader loses little of it."""


class Enroll(Record, frozen=True, tag="enroll"):
    enrollment: Enrollment


class ApplyOrder(Record, frozen=True, tag="order"):
    order: Signed[Order]


class OpenRound(Record, frozen=True, tag="open"):
    round_number: RoundField


class Accept(Record, frozen=True, tag="accept"):
    """Fills slots with headers whose stripes are durable. Skips any that are not admissible."""

    headers: tuple[SignedHeader, ...]


class Appointment(Record, frozen=True):
    host_index: ParticipantField
    substitute_index: ParticipantField


class AppointSubstitutes(Record, frozen=True, tag="appoint"):
    open_index: LogIndexField
    appointments: tuple[Appointment, ...]


class Seal(Record, frozen=True, tag="seal"):
    open_index: LogIndexField


class Commit(Record, frozen=True, tag="commit"):
    seal_index: LogIndexField
    results: tuple[StripeResult, ...]


class RevealBeacon(Record, frozen=True, tag="beacon"):
    """Draws every sample, block and repeat that earlier entries left undrawn."""

    value: Digest


class RenewBeacon(Record, frozen=True, tag="renew_beacon"):
    """Later draws use a chain that derives from the owner's. Version 2 only."""

    owner_commitment: Digest
    derivation: ChainDerivation
    commitment: Digest
    # The previous chain's secrets of the non-final rounds, with which replay checks their draws.
    retired_values: tuple[Digest, ...]


class RecordScreens(Record, frozen=True, tag="screens"):
    seal_index: LogIndexField
    host_indexes: tuple[ParticipantField, ...]


class RecordLoss(Record, frozen=True, tag="loss"):
    """The held-out loss of a committed checkpoint. It is informative and decides nothing."""

    seal_index: LogIndexField
    loss_micronats: Unsigned


class AuditTarget(Record, frozen=True):
    round_number: RoundField
    host_index: ParticipantField


class AuditCapacity(Record, frozen=True):
    auditor_index: ParticipantField
    # The queue length below which the auditor gets coverage audits. 0: it is not live.
    capacity: Unsigned


class AssignAudits(Record, frozen=True, tag="assign"):
    """Adds audits, then lets the beacon assign each unassigned or overdue one."""

    capacity_changes: tuple[AuditCapacity, ...]
    coverage: tuple[AuditTarget, ...]
    best_effort: tuple[AuditTarget, ...]


class AssignOldestAudits(AssignAudits, frozen=True, tag="assign_oldest"):
    """Assigns only the first `max_count` of them. Releases before 0.3.0 cannot decode it."""

    max_count: Unsigned


class RecordPasses(Record, frozen=True, tag="passes"):
    """Completes audits. Skips any pass that answers no assignment."""

    passes: tuple[Signed[AuditPass], ...]


class FinalSlot(Record, frozen=True):
    """Facts about a contribution of a final round, which the state no longer holds."""

    stripe_weights: tuple[Digest, ...]
    auditor_indexes: tuple[ParticipantField, ...]


class OpenDispute(Record, frozen=True, tag="dispute"):
    challenge: Signed[Challenge]
    # Required if the round is final. The leader has then found the header in that round.
    final_slot: FinalSlot | None


class RecordVerdict(Record, frozen=True, tag="verdict"):
    verdict: Verdict
    # Required if the round is final and no dispute is open. A replica has then found the header.
    final_slot: FinalSlot | None = None


class ConfirmChallenge(Record, frozen=True, tag="confirm"):
    """A second auditor signed the result of a challenge that won without a re-execution.

    Only releases up to 0.2.0 log it: the auditor may have copied that result.
    """

    challenge: Signed[Challenge]


class RecordEquivocation(Record, frozen=True, tag="equivocation"):
    proof: EquivocationProof


class RecordUntriedEquivocation(RecordEquivocation, frozen=True, tag="untried_equivocation"):
    """No referee has tried whether the plug-in's result varies, so probation can follow."""


class SuspectEquivocation(Record, frozen=True, tag="suspicion"):
    """Holds finality until the referee has tried whether the slot varies."""

    proof: EquivocationProof


class RecordLateLoss(Record, frozen=True, tag="late_loss"):
    """Like `RecordLoss`, but the round may have become final meanwhile. Version 2 only."""

    round_number: RoundField
    seal_index: LogIndexField
    loss_micronats: Unsigned


class RecordVariation(Record, frozen=True, tag="variation"):
    """The result of the header's slot keeps varying on the referee."""

    header: SignedHeader


class StruckSelection(NamedRecord, frozen=True, kw_only=True):
    contribution_ids: tuple[Unsigned, ...]


class PresumeFakes(Record, frozen=True, tag="presume"):
    """Unchecked struck contributions count as fakes, and convict nobody. From revision 2 on."""

    selection: StruckSelection


class Finalize(Record, frozen=True, tag="finalize"):
    """The leader logs it when a majority of each group has lately confirmed the round's bytes."""

    seal_index: LogIndexField


class ActivateRevision(Record, frozen=True, tag="revision"):
    """Later entries follow the rules of `revision`. Version 2 only."""

    # A later one is a decoding error, because this release would apply other rules than the run.
    revision: Literal[1, 2, 3]


class RecordReport(Record, frozen=True, tag="report"):
    """The verdicts of an ancestor or a successor. From revision 2 on."""

    report: VerdictReport


class RecordClosing(Record, frozen=True, tag="closing"):
    """The closing statement of an ancestor, or of this run. From revision 2 on."""

    closing: Signed[ClosingStatement]


Command = (
    Tick
    | Enroll
    | ApplyOrder
    | OpenRound
    | Accept
    | AppointSubstitutes
    | Seal
    | Commit
    | RevealBeacon
    | RecordScreens
    | RecordLoss
    | AssignAudits
    | AssignOldestAudits
    | RecordPasses
    | OpenDispute
    | RecordVerdict
    | ConfirmChallenge
    | RecordEquivocation
    | RecordUntriedEquivocation
    | SuspectEquivocation
    | RecordVariation
    | RecordLateLoss
    | Finalize
    | UpdateAuditors
    | DrawAudits
    | RequestRechecks
    | ActivateRevision
    | RenewBeacon
    | StartProbation
    | RequestFinalAudits
    | RecordReport
    | RecordClosing
    | RecordProfile
    | PresumeFakes
    | RecordLevel
    | RequestTrial
    | SetRepeatRate
    | SetRepeatWeights
    | AdvanceMove
    | OpenLateGame
    | RecordGame
)


class Entry(Record, frozen=True):
    """The content of one log index. Indexes that consensus uses for itself are empty."""

    # Ledger time: milliseconds for which the run has had quorums of replicas and aggregators.
    time_ms: Unsigned
    command: Command


def extend_chain(chain_digest: Digest, encoded_entry: Buffer) -> Digest:
    """Return the next link of the hash chain. Link 0 is the run id."""
    return create_hasher("chain").update(chain_digest).update(encoded_entry).digest()
