"""The audits' share of the ledger state. Only this package changes it.

A `dict[..., None]` is a set in insertion order, so that equal ledgers give equal snapshots.
"""

from collections.abc import Collection, Mapping

import numpy as np
from msgspec import Struct, field

from roundledger.ledger.table.layout import AuditPhase as AuditPhase
from roundledger.ledger.table.layout import Integers, RowSet
from roundledger.ledger.table.mappings import AuditQueues, AuditSet
from roundledger.ledger.table.storage import RoundRows, Table
from roundledger.ledger.table.views import Audit as Audit
from roundledger.protocol.beacon import ChainDerivation
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import Recheck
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


class Allocation(Struct):
    """The auditors of one round's first audits. Draws hash it with its encoded field names."""

    # In ascending order. A secret permutation maps a host's rank to one of the positions.
    host_indexes: list[ParticipantIndex]
    position_count: int = field(name="card_count")
    # By auditor index: its part of the positions, out of `shares.TOTAL_SHARE`.
    shares: dict[ParticipantIndex, int]
    # The `pool.compute_cap_size` that capped the shares.
    cap_size: int


class RoundAudits(Struct):
    rows: RoundRows
    # The terms in force at the round's first opening, or in version 1 at its latest seal.
    policy: AuditPolicy
    # Both describe its current seal.
    is_sample_drawn: bool = False
    is_screened: bool = False

    # Version 1. The reveal that drew its latest sample, whose value also assigns its audits.
    beacon_value: bytes = b""
    draw_index: LogIndex = LogIndex(0)
    # One more than the highest participant index at that reveal.
    probe_modulus: int = 1

    # Version 2. Only the two newest rounds keep theirs.
    allocation: Allocation | None = None
    # By host index: the number of contributions that have left its slot.
    removal_counts: dict[ParticipantIndex, int] = field(default_factory=dict)

    def count_members(self, row_set: RowSet) -> int:
        return self.rows.count_members(row_set)

    def list_members(self, row_set: RowSet) -> Integers:
        """Return the round's rows in `row_set`, in order of insertion."""
        if not self.count_members(row_set):
            return np.zeros(0, np.int64)
        return self.rows.table.list_members(row_set, self.rows.round_number)

    def list_hosts(self, row_set: RowSet) -> list[ParticipantIndex]:
        table = self.rows.table
        return table.list_indexes(table.contributions["host"][self.list_members(row_set)])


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
    # Until it has an entry, `weights` apply to repeats too.
    repeat_weights: dict[ParticipantIndex, int] = field(default_factory=dict)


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
    # From that entry until the referee has re-executed a `trial_header`. A true one stays.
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
    table: Table = field(default_factory=Table)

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
    def pending(self) -> Mapping[ContributionId, Audit]:
        return AuditSet(self.table, RowSet.PENDING)

    @property
    def queues(self) -> AuditQueues:
        return AuditQueues(self.table)

    @property
    def pending_count(self) -> int:
        return self.table.count_members(RowSet.PENDING)

    def has_audit(self, contribution_id: ContributionId) -> bool:
        return contribution_id in self.pending

    def find_audit(self, contribution_id: ContributionId) -> Audit | None:
        return self.pending.get(contribution_id)

    def get_audit(self, contribution_id: ContributionId) -> Audit:
        return self.pending[contribution_id]

    def iterate_audits(self) -> Collection[Audit]:
        """Return the pending audits, oldest first."""
        return self.pending.values()

    def get_probation_status(self, index: ParticipantIndex) -> ProbationStatus:
        probation = self.probations.get(index)
        return probation.status if probation else ProbationStatus.AVAILABLE

    def is_on_probation(self, index: ParticipantIndex) -> bool:
        return self.get_probation_status(index) is ProbationStatus.ACTIVE


def create_audit_state(manifest: Manifest) -> AuditState:
    policy, commitment = manifest.policy, manifest.beacon_commitment
    audits = AuditState(policy.audit, commitment, commitment)
    audits.table.totals["draws_at_acceptance"][0] = manifest.rules.draws_at_acceptance
    return audits
