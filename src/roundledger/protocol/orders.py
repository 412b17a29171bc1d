"""Orders that the owner signs, offline, to change a run in progress."""

from functools import cached_property

from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, NamedRecord, Positive, Record, Unsigned
from roundledger.protocol.enrollment import InviteId
from roundledger.protocol.groups import PlaceStripes
from roundledger.protocol.identifiers import ParticipantField, RoundNumber
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.manifest import AuditPolicy
from roundledger.protocol.nodes import AddNode, ChangeReplicas, RemoveNode
from roundledger.protocol.probation import InheritProbation
from roundledger.protocol.profiles import SetProfileVisibility
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import PublicKey, Statement
from roundledger.protocol.takedowns import ChunkRanges, RemovedChunks, RoundReaders


class Revoke(Record, frozen=True, tag="revoke"):
    """Bar participants from rounds that have not opened yet."""

    participant_indexes: tuple[ParticipantField, ...]


class Reinstate(Record, frozen=True, tag="reinstate"):
    """Undo a revocation."""

    participant_indexes: tuple[ParticipantField, ...]


class InviteSelection(NamedRecord, frozen=True, kw_only=True):
    # The id of a sign-up link selects its future keys here, and its present ones in `link_ids`.
    invite_ids: tuple[InviteId, ...] = ()
    link_ids: tuple[InviteId, ...] = ()
    # From this index on, the ledger assigns them, so each must be enrolled.
    min_assigned_index: Unsigned = 0
    participant_indexes: tuple[ParticipantField, ...] = ()


class RevokeInvites(Record, frozen=True, tag="revoke_invites"):
    """`Revoke` for the participants, and for the invites that nobody has redeemed."""

    selection: InviteSelection


class ReinstateInvites(Record, frozen=True, tag="reinstate_invites"):
    selection: InviteSelection


class Pardon(Record, frozen=True, tag="pardon"):
    """End the convictions of participants, and lift their probations. Version 2 only."""

    participant_indexes: tuple[ParticipantField, ...]


class Probation(Record, frozen=True, tag="probation"):
    """Audit a key's next contributions twice. A successor inherits it from the key's pardon."""

    participant_index: ParticipantField
    contribution_count: Positive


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


class AmendTraining(Record, frozen=True, tag="amend_training"):
    """Becomes a `TrainingAmendment` from the first round that has not opened yet. Revision 2."""

    change: TrainingChange


class ReplaceReplicaKey(Record, frozen=True, tag="replace_replica_key"):
    replica_index: Unsigned
    public_key: PublicKey


class ReplaceBeacon(Record, frozen=True, tag="replace_beacon"):
    """Start a new beacon chain, because the current one leaked or is nearly used up."""

    commitment: Digest


class AmendTiming(Record, frozen=True, tag="amend_timing"):
    """Replace these fields of the policy. The open round keeps its deadline. Version 2 only."""

    round_ms: Positive
    window_ms: Unsigned
    substitute_timeout_ms: Positive
    audit_timeout_ms: Positive
    move_timeout_ms: Positive


class AddReferee(Record, frozen=True, tag="add_referee"):
    referee_index: Unsigned
    url: str
    peer_address: str
    certificate_pem: str


class RemoveReferee(Record, frozen=True, tag="remove_referee"):
    referee_index: Unsigned


class RefereeInstance(NamedRecord, frozen=True, kw_only=True):
    """One process of a referee."""

    # Random, and new after each start.
    instance_id: Digest
    referee_index: Unsigned


class ConfirmReferee(Record, frozen=True, tag="confirm_referee"):
    """The process has the run's installation, so it convicts without reproducing a reference."""

    instance: RefereeInstance


class RestoreId(NamedRecord, frozen=True, kw_only=True):
    """One start of a majority of the replicas on copies of their directories."""

    # Random, and drawn after that start.
    nonce: Unsigned


class ContinueInPlace(Record, frozen=True, tag="continue_in_place"):
    """The copies are of the run's latest state, so the replicas may extend the ledger again."""

    restore: RestoreId


class Withdraw(Record, frozen=True, tag="withdraw"):
    """Tell users not to use the checkpoints of some rounds. The rounds themselves do not change."""

    first_round: Positive
    # Inclusive. None: every later round, also a future one.
    last_round: Positive | None
    reason: Label
    recommended_round: Positive | None
    successor_run_id: Digest | None

    def includes_round(self, round_number: RoundNumber) -> bool:
        return self.first_round <= round_number <= (self.last_round or round_number)


class HandOver(Record, frozen=True, tag="hand_over"):
    """End the run, and tell its participants where to wait for its successor."""

    replica_urls: tuple[str, ...]
    # See `ServerTrust.system_roots`.
    system_roots: bool


class Retire(Record, frozen=True, tag="retire"):
    """Close a complete run: it takes no further challenge, verdict, pardon or withdrawal."""


class ExcludeData(Record, frozen=True, tag="exclude_data"):
    """Becomes an `Exclusion` from the first round that has not opened yet. Version 2 only."""

    ranges: ChunkRanges
    training_chunk_count: Positive


class RemoveData(Record, frozen=True, tag="remove_data", dict=True):
    """Erase excluded chunks. From revision 3 on it adds to the earlier removals."""

    chunks: RemovedChunks
    # By round number. Their updates are kept for good, and nobody can challenge them any more.
    readers: tuple[RoundReaders, ...]

    def includes_slot(self, slot: Slot) -> bool:
        return slot.host_index in self.hosts_by_round.get(slot.round_number, ())

    @cached_property
    def hosts_by_round(self) -> dict[int, tuple[int, ...]]:
        hosts: dict[int, tuple[int, ...]] = {}
        for item in self.readers:
            hosts[item.round_number] = hosts.get(item.round_number, ()) + item.host_indexes
        return hosts


Action = (
    Revoke
    | Reinstate
    | RevokeInvites
    | ReinstateInvites
    | Pardon
    | Pause
    | Resume
    | EndRun
    | AmendAuditPolicy
    | ReplaceReplicaKey
    | ReplaceBeacon
    | AmendSchedule
    | AmendTiming
    | AddReferee
    | RemoveReferee
    | ConfirmReferee
    | Withdraw
    | HandOver
    | Retire
    | ExcludeData
    | RemoveData
    | Probation
    | InheritProbation
    | ContinueInPlace
    | SetProfileVisibility
    | Inherit
    | AmendTraining
    | AddNode
    | RemoveNode
    | ChangeReplicas
    | PlaceStripes
)


class Order(Statement, frozen=True):
    DOMAIN = "order"

    # Must exceed that of every applied order, so that nobody can replay one.
    sequence_number: Positive
    action: Action
