"""The audits' share of the ledger state. Only this package changes it.

A `dict[..., None]` is a set in insertion order, so that equal ledgers give equal snapshots.
"""

from collections.abc import Collection, Iterator, Mapping
from enum import IntEnum, auto

from msgspec import Struct, field

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import ChainDerivation
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import UNCOUNTED_KINDS, DrawKind, Recheck
from roundledger.protocol.final_audits import FinalAuditTarget
from roundledger.protocol.history import PardonedConviction
from roundledger.protocol.identifiers import (
    ContributionId,
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import AuditPolicy, Manifest
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.signatures import PublicKey


class AuditPhase(IntEnum):
    """`lifecycle.PHASE_RULES` describes each."""

    UNSELECTED = auto()
    OPTIONAL = auto()
    PENDING = auto()
    PASSED = auto()
    REPEATING = auto()
    STANDING = auto()
    DISPUTED = auto()
    CONFIRMING = auto()
    REFEREED = auto()
    DROPPED = auto()


class ParticipantAudits(Struct, array_like=True, gc=False):
    # A pseudorandom number, not of the participant's choosing.
    rank_key: int
    # One operator's invites share their key, and its participants never audit each other.
    invite_key: PublicKey
    # By `Contribution.is_substituted`: the highest accept index among the contributions it executed
    # that passed an audit, and the same over final rounds alone, where no pass can be voided.
    covered_indexes: list[int] = field(default_factory=lambda: [0, 0])
    final_covered_indexes: list[int] = field(default_factory=lambda: [0, 0])
    # The ledger time of its latest pass, and how long after the assignment that came.
    answer_ms: int | None = None
    latency_ms: int = 0
    # The number of its next contributions that are audited twice.
    probation_count: int = 0
    # Its final contributions that nobody re-executed, and those of rounds that a pardon covers.
    unaudited_count: int = 0
    pardoned_unaudited_count: int = 0
    # The rounds that opened while it was an online auditor.
    online_round_count: int = 0
    # The final rounds with its work that no `FinalRange` has covered. 0: there are none.
    first_final_round: RoundNumber = RoundNumber(0)
    last_final_round: RoundNumber = RoundNumber(0)
    executed_step_count: int = 0
    audited_step_count: int = 0


class ContributionAudits(Struct, array_like=True, gc=False):
    phase: AuditPhase = AuditPhase.UNSELECTED
    # The most urgent reason for which it was selected, or None if it never was.
    reason: AuditReason | None = None
    # The unconvicted auditors whose passes count, and those who passed a duplicate or a spare.
    auditor_indexes: tuple[ParticipantIndex, ...] = ()
    uncounted_indexes: tuple[ParticipantIndex, ...] = ()
    # Those whose passes a conviction has voided, or whose assignments were withdrawn before them.
    voided_indexes: tuple[ParticipantIndex, ...] = ()
    is_passed_by_referee: bool = False
    has_voided_pass: bool = False
    # None until the beacon has decided whether a second auditor repeats the pass.
    needs_repeat: bool | None = None
    # Under block coverage: the id of the contribution that the beacon drew from its block.
    block_audit_id: ContributionId | None = None
    # These key its draws: the headers that its slot accepted earlier, and `Draw.attempt`.
    header_count: int = 0
    attempt: int = 0

    @property
    def is_reexecuted(self) -> bool:
        return self.is_passed_by_referee or bool(self.auditor_indexes)


class AuditAssignment(Struct, array_like=True, gc=False):
    kind: DrawKind
    assigned_ms: int
    forces_repeat: bool
    # It has timed out. A late pass still counts.
    is_expired: bool = False

    @property
    def is_counted(self) -> bool:
        return self.kind not in UNCOUNTED_KINDS


class Audit(Struct, gc=False):
    """The re-execution that a contribution waits for. It has at most one."""

    contribution_id: ContributionId
    signed_header: SignedHeader
    reason: AuditReason
    # Version 1. The last one is the current assignee. An earlier one's late pass counts as well.
    assignees: list[ParticipantIndex] = field(default_factory=list)
    deadline_ms: int = 0
    # Version 2. By auditor index.
    assignments: dict[ParticipantIndex, AuditAssignment] = field(default_factory=dict)
    # The replacements that timeouts have made due and that are not drawn yet.
    replacement_count: int = 0

    @property
    def round_number(self) -> RoundNumber:
        return self.signed_header.body.slot.round_number

    @property
    def is_required(self) -> bool:
        return self.reason is not AuditReason.BEST_EFFORT

    @property
    def has_current_assignment(self) -> bool:
        return any(item.is_counted and not item.is_expired for item in self.assignments.values())

    @property
    def last_assigned_ms(self) -> int:
        return max((i.assigned_ms for i in self.assignments.values() if i.is_counted), default=0)

    @property
    def latest_auditor(self) -> ParticipantIndex | None:
        counted = [index for index, item in self.assignments.items() if item.is_counted]
        return next(reversed(self.assignees or counted or self.assignments), None)

    def is_assigned_to(self, auditor_index: ParticipantIndex) -> bool:
        return auditor_index in self.assignments or auditor_index in self.assignees


class WithdrawnAssignments(Struct, array_like=True, gc=False):
    """The auditors that lost an assignment to one contribution, and have not passed it since."""

    host_index: ParticipantIndex
    auditor_indexes: dict[ParticipantIndex, None] = field(default_factory=dict)


class Allocation(Struct):
    """The positions of one round. Their order is secret."""

    # In ascending order. A host's rank selects its position.
    host_indexes: list[ParticipantIndex]
    position_count: int = field(name="card_count")
    # By auditor index: its part of the allocation, out of `pool.TOTAL_SHARE`.
    shares: dict[ParticipantIndex, int]
    # The `pool.compute_cap_size` that capped the shares.
    cap_size: int


class RoundAudits(Struct):
    # The terms in force at the round's first opening, or in version 1 at its latest seal.
    policy: AuditPolicy
    # Both describe its current seal.
    is_sample_drawn: bool = False
    is_screened: bool = False
    # The hosts whose contributions nothing has selected. In version 1 they are in beacon order.
    unselected_hosts: dict[ParticipantIndex, None] = field(default_factory=dict)
    # The ids of its pending audits that hold finality, and of those that count as backlog.
    required_ids: dict[ContributionId, None] = field(default_factory=dict)
    backlog_ids: dict[ContributionId, None] = field(default_factory=dict)

    # Version 1. The reveal that drew its latest sample, whose value also assigns its audits.
    beacon_value: bytes = b""
    draw_index: LogIndex = LogIndex(0)
    # One more than the highest participant index at that reveal.
    probe_modulus: int = 1

    # Version 2. Only the two newest rounds keep their allocations.
    allocation: Allocation | None = None
    # By host index: the number of headers that its slot has accepted.
    header_counts: dict[ParticipantIndex, int] = field(default_factory=dict)
    # The hosts whose contributions await their sample draw.
    undrawn_hosts: dict[ParticipantIndex, None] = field(default_factory=dict)
    withdrawn: dict[ContributionId, WithdrawnAssignments] = field(default_factory=dict)


class AuditorPool(Struct):
    """The auditors that the draws of a version 2 ledger cover. All keys are auditor indexes."""

    # The log index of the latest entry that could change the result of a draw.
    version: int = 0
    online: dict[ParticipantIndex, None] = field(default_factory=dict)
    # Those that did not deliver, and whether each has answered since.
    lapsed: dict[ParticipantIndex, bool] = field(default_factory=dict)
    # Online and not lapsed.
    ready: dict[ParticipantIndex, None] = field(default_factory=dict)
    # Earlier sizes of those two sets, as (size, ledger time of its end), in descending size.
    online_peaks: list[tuple[int, int]] = field(default_factory=list)
    ready_peaks: list[tuple[int, int]] = field(default_factory=list)
    # The most auditors that were online recently.
    fleet_size: int = 0
    # The same two for the established auditors alone. See `pool.compute_established_size`.
    established_peaks: list[tuple[int, int]] = field(default_factory=list)
    established_size: int = 0
    weights: dict[ParticipantIndex, int] = field(default_factory=dict)
    next_weights: dict[ParticipantIndex, int] = field(default_factory=dict)
    # Of the latest `SetRepeatRate`.
    repeat_ppm: int = 0
    repeat_weights: dict[ParticipantIndex, int] = field(default_factory=dict)
    # For the newest allocation: each key's share by weight, uncapped positions and draws.
    target_shares: dict[ParticipantIndex, int] = field(default_factory=dict)
    balances: dict[ParticipantIndex, int] = field(default_factory=dict)
    allocated_counts: dict[ParticipantIndex, int] = field(default_factory=dict)


class DisprovedPass(Struct, frozen=True):
    slot: Slot
    # The log index of its signer's latest conviction, which may be for another offence.
    conviction_index: int


class PresumedPass(Struct, frozen=True):
    """A struck contribution of a final round that has passers, and was presumed false."""

    header: SignedHeader
    stripe_weights: tuple[Digest, ...]
    auditor_indexes: tuple[ParticipantIndex, ...]
    expiry_ms: int


class FinalTrial(Struct, frozen=True):
    """What a trial needs once its round is final."""

    stripe_weights: tuple[Digest, ...]
    expiry_ms: int
    # The round accepted its header, so its verdict needs a `final_slot`, for an advisory.
    is_accepted: bool


class Probation(Struct):
    status: ProbationStatus
    # The ledger time from which a pending one can start.
    start_ms: int = 0
    # The entry that started it in this run, or 0.
    start_index: int = 0
    # From that entry until the referee has re-executed a `trial_header`.
    needs_trial: bool = False
    trial_header: SignedHeader | None = None
    final_trial: FinalTrial | None = None


class FinalRange(Struct):
    """Final rounds in which a convicted key's contributions have yet to get a `FinalAudit`."""

    executor_index: ParticipantIndex
    first_round: RoundNumber
    last_round: RoundNumber


class FinalAudit(Struct):
    target: FinalAuditTarget
    auditor_index: ParticipantIndex | None = None
    drawn_ms: int = 0
    # The latest draw found no auditor.
    needs_referee: bool = False
    # The keys that have passed it since finality.
    passer_indexes: tuple[ParticipantIndex, ...] = ()


class AuditState(Struct):
    policy: AuditPolicy
    beacon_commitment: Digest
    beacon_value: Digest
    beacon_position: int = 0
    # By contribution id. Other modules use it and `queues` only through the methods below.
    pending: dict[ContributionId, Audit] = field(default_factory=dict)
    # Audits that have passed and await the beacon's decision about a repeat.
    undrawn_repeats: dict[ContributionId, Audit] = field(default_factory=dict)

    # Version 1. By the index of each live, active auditor. See `AuditCapacity`.
    capacities: dict[ParticipantIndex, int] = field(default_factory=dict)

    # Version 2. The round whose secret is `beacon_value`.
    revealed_round: int = 0
    # None while `beacon_value` belongs to the owner's chain itself.
    derivation: ChainDerivation | None = None
    # The log index of the latest `RenewBeacon`.
    renewal_index: int = 0
    block_draw_count: int = 0
    pool: AuditorPool = field(default_factory=AuditorPool)
    # The ids of the pending audits that need one more auditor.
    unassigned_ids: dict[ContributionId, None] = field(default_factory=dict)
    # By auditor index: the ids of the pending audits that are assigned to it.
    queues: dict[ParticipantIndex, dict[ContributionId, None]] = field(default_factory=dict)
    rechecks: list[Recheck] = field(default_factory=list)
    # By final round: the hosts whose contributions the referee has confirmed since finality.
    rechecked_hosts: dict[RoundNumber, list[ParticipantIndex]] = field(default_factory=dict)
    presumed_passes: list[PresumedPass] = field(default_factory=list)
    final_ranges: list[FinalRange] = field(default_factory=list)
    # By header digest.
    final_audits: dict[bytes, FinalAudit] = field(default_factory=dict)
    # These three are by participant index.
    pardons: dict[ParticipantIndex, list[PardonedConviction]] = field(default_factory=dict)
    # The headers that were accepted after the key's latest pardon, for slots that it covers.
    unpardoned_headers: dict[ParticipantIndex, list[Header]] = field(default_factory=dict)
    disproved_passes: dict[ParticipantIndex, list[DisprovedPass]] = field(default_factory=dict)
    # By participant index. A key without an entry has `ProbationStatus.AVAILABLE`.
    probations: dict[ParticipantIndex, Probation] = field(default_factory=dict)
    # The ledger time since which `LedgerState.suspicions` has not been empty.
    suspicion_start_ms: int = 0
    # The slots and signers of passes that were void when their round became final. Without
    # revision 1, a `FinalSlot` does not list them.
    voided_final_passes: list[tuple[Slot, ParticipantIndex]] = field(default_factory=list)

    @property
    def pending_count(self) -> int:
        return len(self.pending)

    def has_audit(self, contribution_id: ContributionId) -> bool:
        return contribution_id in self.pending

    def find_audit(self, contribution_id: ContributionId) -> Audit | None:
        return self.pending.get(contribution_id)

    def get_audit(self, contribution_id: ContributionId) -> Audit:
        return self.pending[contribution_id]

    def iterate_audits(self) -> Collection[Audit]:
        """Return the pending audits, oldest first."""
        return self.pending.values()

    def add_audit(self, audit: Audit) -> Audit:
        self.pending[audit.contribution_id] = audit
        return audit

    def remove_audit(self, contribution_id: ContributionId) -> Audit | None:
        return self.pending.pop(contribution_id, None)

    def get_queue(self, auditor_index: ParticipantIndex) -> Collection[ContributionId]:
        """Return the ids of the auditor's pending audits, in order of assignment."""
        return self.queues.get(auditor_index, ())

    def get_queues(self) -> Mapping[ParticipantIndex, Collection[ContributionId]]:
        return self.queues

    def iterate_queue(self, auditor_index: ParticipantIndex) -> Iterator[Audit]:
        return map(self.pending.__getitem__, self.queues.get(auditor_index, ()))

    def enqueue_audit(self, auditor_index: ParticipantIndex, key: ContributionId) -> None:
        self.queues.setdefault(auditor_index, {})[key] = None

    def dequeue_audit(self, auditor_index: ParticipantIndex, key: ContributionId) -> None:
        queue = self.queues[auditor_index]
        del queue[key]
        if not queue:
            del self.queues[auditor_index]

    def get_probation_status(self, index: ParticipantIndex) -> ProbationStatus:
        probation = self.probations.get(index)
        return probation.status if probation else ProbationStatus.AVAILABLE

    def is_on_probation(self, index: ParticipantIndex) -> bool:
        return self.get_probation_status(index) is ProbationStatus.ACTIVE


def create_audit_state(manifest: Manifest) -> AuditState:
    policy, commitment = manifest.policy, manifest.beacon_commitment
    return AuditState(policy.audit, commitment, commitment)
