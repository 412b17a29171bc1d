"""The audits' share of the ledger state. Only this package changes it."""

from msgspec import Struct, field

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.manifest import AuditPolicy, Manifest


class ParticipantAudits(Struct, array_like=True, gc=False):
    # A pseudorandom number, not of the participant's choosing, for assigning audits.
    rank_key: int
    # By `Contribution.is_substituted`: the highest accept index among the contributions it executed
    # that passed an audit, and the same over final rounds alone, where no pass can be voided.
    covered_indexes: list[int] = field(default_factory=lambda: [0, 0])
    final_covered_indexes: list[int] = field(default_factory=lambda: [0, 0])


class ContributionAudits(Struct, array_like=True, gc=False):
    # The most urgent reason for which it was selected, or None if it never was.
    reason: AuditReason | None = None
    # The auditors whose passes stand.
    auditor_indexes: tuple[int, ...] = ()
    is_passed_by_referee: bool = False
    # None until the beacon has decided whether a second auditor repeats the pass.
    needs_repeat: bool | None = None
    # Under block coverage: the id of the contribution that the beacon drew from its block.
    block_audit_id: int | None = None

    @property
    def is_reexecuted(self) -> bool:
        return self.is_passed_by_referee or bool(self.auditor_indexes)


class Audit(Struct):
    """An audit that has not passed yet. A contribution has at most one."""

    contribution_id: int
    signed_header: SignedHeader
    reason: AuditReason
    # The last one is the current assignee. A late pass from an earlier one counts as well.
    assignees: list[int] = field(default_factory=list)
    deadline_ms: int = 0

    @property
    def round_number(self) -> int:
        return self.signed_header.body.slot.round_number

    @property
    def is_required(self) -> bool:
        return self.reason is not AuditReason.BEST_EFFORT


class RoundAudits(Struct):
    # The terms in force at the round's latest seal.
    policy: AuditPolicy
    # The reveal that drew its latest sample. That value also assigns the round's audits.
    beacon_value: bytes = b""
    draw_index: int = 0
    # One more than the highest participant index at that reveal.
    probe_modulus: int = 1
    is_screened: bool = False
    # The hosts whose contributions nothing has selected, as a set in beacon order.
    unselected_hosts: dict[int, None] = field(default_factory=dict)


class AuditState(Struct):
    policy: AuditPolicy
    beacon_commitment: Digest
    beacon_value: Digest
    beacon_position: int = 0
    # By contribution id.
    pending: dict[int, Audit] = field(default_factory=dict)
    # Required audits that have passed and await the beacon's decision about a repeat.
    undrawn_repeats: dict[int, Audit] = field(default_factory=dict)
    # By the index of each live, active auditor. See `AuditCapacity`.
    capacities: dict[int, int] = field(default_factory=dict)


def create_audit_state(manifest: Manifest) -> AuditState:
    return AuditState(manifest.policy.audit, manifest.beacon_commitment, manifest.beacon_commitment)
