"""What the owner's orders have changed, as docs/owner.md and docs/formats.md define it."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from msgspec import structs

from roundledger.protocol import orders
from roundledger.protocol.digests import Digest
from roundledger.protocol.manifest import AuditPolicy, Manifest
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import PublicKey


@dataclass(frozen=True)
class RunTerms:
    audit_policy: AuditPolicy
    last_round: int | None
    replica_keys: tuple[PublicKey, ...]
    # The last one is in force.
    beacon_commitments: tuple[Digest, ...]
    round_ms: int
    window_ms: int
    is_paused: bool = False
    is_ended: bool = False
    # By participant index: the last round that had opened at its revocation.
    revocations: Mapping[int, int] = field(default_factory=dict)
    # (first round, schedule) of each amendment.
    schedules: tuple[tuple[int, Schedule], ...] = ()
    applied_orders: tuple[orders.Order, ...] = ()


def build_initial_terms(manifest: Manifest) -> RunTerms:
    policy, commitments = manifest.policy, (manifest.beacon_commitment,)
    return RunTerms(
        policy.audit,
        policy.last_round,
        manifest.replica_keys,
        commitments,
        policy.round_ms,
        policy.window_ms,
    )


def apply_order(
    terms: RunTerms, order: orders.Order, last_opened_round: int, is_revised: bool
) -> RunTerms | None:
    """Return None if the order has no effect."""
    if any(order.sequence_number <= earlier.sequence_number for earlier in terms.applied_orders):
        return None
    terms = replace(terms, applied_orders=(*terms.applied_orders, order))
    keys, commitments = terms.replica_keys, terms.beacon_commitments
    match order.action:
        case orders.Revoke(indexes):
            added: dict[int, int] = dict.fromkeys(indexes, last_opened_round)
            return replace(terms, revocations={**added, **terms.revocations})
        case orders.Reinstate(indexes):
            kept = terms.revocations.keys() - indexes
            return replace(terms, revocations={index: terms.revocations[index] for index in kept})
        case orders.Pardon() | orders.Probation():
            return terms
        case orders.AddReferee() | orders.RemoveReferee() | orders.Withdraw():
            return terms
        case orders.ExcludeData() | orders.RemoveData() | orders.ConfirmReferee():
            return terms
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
        case orders.ReplaceReplicaKey(index, key) if index < len(keys) and key not in keys:
            return replace(terms, replica_keys=(*keys[:index], key, *keys[index + 1 :]))
        case orders.ReplaceBeacon(commitment) if commitment not in commitments:
            return replace(terms, beacon_commitments=(*commitments, commitment))
    return None
