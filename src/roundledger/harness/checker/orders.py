"""What the owner's orders have changed, as docs/guides/owner.md and docs/reference/formats.md
define it."""

import sys
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from msgspec import structs

from roundledger.harness.checker.groups import Groups, build_initial_groups, place_stripes
from roundledger.harness.checker.nodes import NodeTerms, build_initial_nodes, change_nodes
from roundledger.protocol import orders
from roundledger.protocol.amendments import (
    UPPER_LEVEL,
    Amendments,
    Training,
    TrainingAmendment,
    TrainingChange,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.groups import PlaceStripes
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.manifest import AuditPolicy, Manifest
from roundledger.protocol.nodes import AddNode, ChangeReplicas, RemoveNode
from roundledger.protocol.probation import InheritedProbation, InheritProbation
from roundledger.protocol.profiles import SetProfileVisibility
from roundledger.protocol.removals import merge_removals
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.takedowns import (
    NO_REMOVED_CHUNKS,
    Exclusion,
    RemovedChunks,
    merge_exclusions,
    merge_ranges,
)


@dataclass(frozen=True)
class RunTerms:
    audit_policy: AuditPolicy
    last_round: int | None
    nodes: NodeTerms
    groups: Groups
    # The last one is in force.
    beacon_commitments: tuple[Digest, ...]
    round_ms: int
    window_ms: int
    is_paused: bool = False
    is_ended: bool = False
    is_retired: bool = False
    # By participant index: the last round that had opened at its revocation.
    revocations: Mapping[int, int] = field(default_factory=dict)
    revoked_invites: frozenset[bytes] = frozenset()
    # (first round, schedule) of each amendment.
    schedules: tuple[tuple[int, Schedule], ...] = ()
    applied_orders: tuple[orders.Order, ...] = ()
    exclusions: tuple[Exclusion, ...] = ()
    training: Training = ()
    removal: orders.RemoveData | None = None
    withdrawals: tuple[orders.Withdraw, ...] = ()
    # By the name of each referee that an order names: whether it belongs to the run.
    referees: Mapping[str, bool] = field(default_factory=dict)

    @property
    def removed_chunks(self) -> RemovedChunks:
        return self.removal.chunks if self.removal else NO_REMOVED_CHUNKS

    def has_removed_data(self, slot: Slot) -> bool:
        return self.removal is not None and self.removal.includes_slot(slot)

    @property
    def amendments(self) -> Amendments:
        return Amendments(self.exclusions, self.training)

    def hash_amendments(
        self, round_number: int = sys.maxsize, is_upper: bool = False
    ) -> Digest | None:
        """Return the digest of the amendments that apply to the round, or None if none does."""
        exclusions = tuple(item for item in self.exclusions if item.first_round <= round_number)
        training = tuple(item for item in self.training if item.first_round <= round_number)
        return Amendments(exclusions, training + (UPPER_LEVEL,) * is_upper).compute_named_digest()

    def find_inherited_probation(self, participant_index: int) -> int:
        """Only the orders before all others apply to a key that enrolls later."""
        count = 0
        for action in (order.action for order in self.applied_orders):
            inherited = action.probation if isinstance(action, InheritProbation) else action
            if not isinstance(inherited, orders.Probation | InheritedProbation):
                break
            if inherited.participant_index == participant_index:
                count = inherited.contribution_count
        return count


def build_initial_terms(manifest: Manifest) -> RunTerms:
    policy, commitments = manifest.policy, (manifest.beacon_commitment,)
    return RunTerms(
        policy.audit,
        policy.last_round,
        build_initial_nodes(manifest),
        build_initial_groups(manifest.stripe_groups),
        commitments,
        policy.round_ms,
        policy.window_ms,
        training=manifest.initial_training,
    )


def _is_removable(
    terms: RunTerms, removal: orders.RemoveData, final_round: int, removes_in_parts: bool
) -> bool:
    """Only excluded chunks are erased, and only once every round that may read them is final."""
    excluded, chunks = merge_exclusions(terms.exclusions), removal.chunks
    return (
        bool(excluded and (chunks.ranges or removal.readers))
        and (removes_in_parts or chunks.ranges == excluded)
        and merge_ranges((*excluded, *chunks.ranges)) == excluded
        and merge_ranges(chunks.ranges) == chunks.ranges
        and terms.exclusions[-1].first_round <= final_round + 1
    )


def _change_invites(
    terms: RunTerms,
    action: orders.RevokeInvites | orders.ReinstateInvites,
    last_opened_round: int,
    invite_indexes: Mapping[bytes, int],
) -> RunTerms:
    ids, revocations = set(action.selection.invite_ids), terms.revocations
    indexes = {*action.selection.participant_indexes}.union(
        ParticipantIndex(invite_indexes[item]) for item in ids if item in invite_indexes
    )
    if isinstance(action, orders.RevokeInvites):
        added: dict[int, int] = dict.fromkeys(indexes, last_opened_round)
        unredeemed = terms.revoked_invites | ids.difference(invite_indexes)
        return replace(terms, revocations={**added, **revocations}, revoked_invites=unredeemed)
    kept = {index: revocations[index] for index in revocations.keys() - indexes}
    return replace(terms, revocations=kept, revoked_invites=terms.revoked_invites - ids)


def apply_order(
    terms: RunTerms,
    order: orders.Order,
    last_opened_round: int,
    final_round: int,
    is_revised: bool,
    removes_in_parts: bool,
    invite_indexes: Mapping[bytes, int],
) -> RunTerms | None:
    """Return None if the order has no effect."""
    if any(order.sequence_number <= earlier.sequence_number for earlier in terms.applied_orders):
        return None
    terms = replace(terms, applied_orders=(*terms.applied_orders, order))
    commitments = terms.beacon_commitments
    match order.action:
        case orders.Pardon() | orders.Withdraw() if terms.is_retired:
            return None
        case orders.Retire() if final_round == terms.last_round:
            return replace(terms, is_retired=True)
        case orders.Revoke(indexes):
            added: dict[int, int] = dict.fromkeys(indexes, last_opened_round)
            return replace(terms, revocations={**added, **terms.revocations})
        case orders.Reinstate(indexes):
            kept = terms.revocations.keys() - indexes
            return replace(terms, revocations={index: terms.revocations[index] for index in kept})
        case orders.Pardon() | orders.Probation() | InheritProbation():
            return terms  # Their effects end with later entries, so the timeline holds them.
        case orders.ConfirmReferee() | orders.ContinueInPlace():
            return terms
        case Inherit() | SetProfileVisibility():
            return terms  # See `admissions` and `profiles`.
        case orders.RevokeInvites() | orders.ReinstateInvites() as action:
            return _change_invites(terms, action, last_opened_round, invite_indexes)
        case orders.AddReferee(index):
            return replace(
                terms, referees={NodeRole.REFEREE.format_name(index): True, **terms.referees}
            )
        case orders.RemoveReferee(index):
            return replace(
                terms, referees={**terms.referees, NodeRole.REFEREE.format_name(index): False}
            )
        case orders.Withdraw() as withdrawal:
            return replace(terms, withdrawals=(*terms.withdrawals, withdrawal))
        case orders.ExcludeData(ranges, training_chunk_count) if ranges:
            exclusion = Exclusion(last_opened_round + 1, ranges, training_chunk_count)
            return replace(terms, exclusions=(*terms.exclusions, exclusion))
        case orders.AmendTraining(change) if change != TrainingChange():
            amendment = TrainingAmendment(change=change, first_round=last_opened_round + 1)
            return replace(terms, training=(*terms.training, amendment))
        case orders.RemoveData() as removal if _is_removable(
            terms, removal, final_round, removes_in_parts
        ):
            earlier = terms.removal if removes_in_parts else None
            return replace(terms, removal=merge_removals((earlier, removal)))
        case orders.Pause():
            return replace(terms, is_paused=True)
        case orders.Resume() if not terms.is_ended:
            return replace(terms, is_paused=False)
        case orders.EndRun() | orders.HandOver():
            return replace(terms, last_round=last_opened_round, is_ended=True)
        case orders.AmendAuditPolicy(policy):
            return replace(terms, audit_policy=policy)
        case orders.AmendTiming(round_ms, window_ms):
            return replace(terms, round_ms=round_ms, window_ms=window_ms)
        case orders.AmendSchedule(schedule):
            first_round = last_opened_round + 1
            if not is_revised:
                first_step = max(schedule.first_step, first_round)
                schedule = structs.replace(schedule, first_step=first_step)
            return replace(terms, schedules=(*terms.schedules, (first_round, schedule)))
        case PlaceStripes(plan):
            names = {name for name, is_member in terms.nodes.members.items() if is_member}
            groups = place_stripes(
                terms.groups, plan.stripe_groups, names, last_opened_round, final_round
            )
            return replace(terms, groups=groups) if groups else None
        case RemoveNode(node) if any(node.name in {*i.holders, *i.planned} for i in terms.groups):
            return None
        case (orders.ReplaceReplicaKey() | AddNode() | RemoveNode() | ChangeReplicas()) as change:
            nodes = change_nodes(terms.nodes, change)
            return replace(terms, nodes=nodes) if nodes else None
        case orders.ReplaceBeacon(commitment) if commitment not in commitments:
            return replace(terms, beacon_commitments=(*commitments, commitment))
    return None
