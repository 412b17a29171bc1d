"""Orders that the owner signs, offline, to change a run in progress."""

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Positive, Record, Unsigned
from roundledger.protocol.manifest import AuditPolicy
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import PublicKey, Statement


class Revoke(Record, frozen=True, tag="revoke"):
    """Bar participants from rounds that have not opened yet."""

    participant_indexes: tuple[Unsigned, ...]


class Reinstate(Record, frozen=True, tag="reinstate"):
    """Undo a revocation. A conviction is permanent."""

    participant_indexes: tuple[Unsigned, ...]


class Pause(Record, frozen=True, tag="pause"):
    """Open no new round. Audits, disputes, re-derivation and finalization continue."""


class Resume(Record, frozen=True, tag="resume"):
    """Undo a pause."""


class EndRun(Record, frozen=True, tag="end_run"):
    """Make the latest opened round the last one."""


class AmendAuditPolicy(Record, frozen=True, tag="amend_audit_policy"):
    policy: AuditPolicy


class AmendSchedule(Record, frozen=True, tag="amend_schedule"):
    """Replace the schedule from the first round that has not opened yet. Version 2 only."""

    schedule: Schedule


class ReplaceReplicaKey(Record, frozen=True, tag="replace_replica_key"):
    replica_index: Unsigned
    public_key: PublicKey


class ReplaceBeacon(Record, frozen=True, tag="replace_beacon"):
    """Start a new beacon chain, because the current one leaked or is nearly used up."""

    commitment: Digest


Action = (
    Revoke
    | Reinstate
    | Pause
    | Resume
    | EndRun
    | AmendAuditPolicy
    | ReplaceReplicaKey
    | ReplaceBeacon
    | AmendSchedule
)


class Order(Statement, frozen=True):
    DOMAIN = "order"

    # Must exceed that of every applied order, so that nobody can replay one.
    sequence_number: Positive
    action: Action
