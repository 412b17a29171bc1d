"""What a replica knows in any role: its incarnation, its term, and the state of its peers."""

from dataclasses import dataclass

from msgspec.structs import replace

from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import Log, Provenance, StoredState
from roundledger.consensus.membership import NO_QUORUM, UNUSED_NONCE
from roundledger.consensus.messages import (
    AppendRequest,
    Envelope,
    HardState,
    Incarnation,
    PeerMessage,
    VoteRequest,
)
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.status import ReplicaHealth, ReplicaState
from roundledger.consensus.timer import ElectionTimer, RandomSource
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.replies import UnavailableError

# A conflict is reported for this long after its latest message.
CONFLICT_LIFETIME_MS = 10_000


@guard_attributes("is_pre_vote", "voters")
@dataclass
class Candidacy:
    is_pre_vote: bool
    voters: tuple[Incarnation, ...]
    # During a pre-vote: the election of the current term, whose votes may wait for a slow disk.
    election: "Candidacy | None" = None


@guard_attributes("latest_request", "heard_ms", "matched_index", "contact_ms")
@dataclass
class Following:
    # Without its entries.
    latest_request: AppendRequest
    heard_ms: float = 0
    matched_index: int = 0
    # When this replica last had every committed entry of a leader that had a quorum.
    contact_ms: float = NO_QUORUM
    health: tuple[ReplicaHealth, ...] = ()


class ReplicaCore:
    """The base of `Consensus`, which guards these attributes."""

    own: Incarnation
    # The index of this incarnation's `REJOIN` entry, once it is active.
    rejoin_index: int

    def __init__(
        self,
        replica_index: int,
        replica_count: int,
        stored: StoredState,
        settings: LogSettings,
        random: RandomSource,
        provenance: Provenance,
    ) -> None:
        self._settings = settings
        self._random = random
        self.timer = ElectionTimer(settings, random)
        self.log = Log(replica_count, stored, settings, provenance.anchor)
        self._known_origin = provenance.known_origin
        self._may_have_held_log = provenance.may_have_held_log or bool(provenance.known_origin)
        self._is_new = provenance.is_new or not stored.outline.origin
        self._is_copy = provenance.is_copy
        # By replica index: for how long earlier leaders had missed a voter that is still silent.
        self._absences_ms: dict[int, int] = {}
        # Whether this process took part in the first election of the ledger.
        self.has_begun_ledger = False
        # None while this replica neither knows a leader nor campaigns.
        self.role: Leadership | Following | Candidacy | None = None
        self._outbox: list[Envelope] = []
        # The granted request whose reply waits until the vote is durable.
        self._unanswered_vote: VoteRequest | None = None
        self._last_heard: dict[int, tuple[Incarnation, float]] = {}
        # By replica index: the nonce of a process with another history, and when it was heard.
        self._conflicts: dict[int, tuple[int, float]] = {}
        # The term and the nonce of the latest leader that this replica knows of.
        self._leader_term, self._leader_nonce = 0, UNUSED_NONCE
        self._start_incarnation(replica_index, provenance.floor)

    @property
    def term(self) -> int:
        return self.log.hard_state.term

    @property
    def leader_index(self) -> int | None:
        if isinstance(self.role, Following):
            return self.role.latest_request.sender.replica_index
        return self.own.replica_index if isinstance(self.role, Leadership) else None

    def has_quorum_contact(self, now_ms: float) -> bool:
        """Return whether this replica recently was, or kept up with, a leader with a quorum."""
        contact_ms = NO_QUORUM
        if isinstance(self.role, Leadership):
            contact_ms = self.role.compute_contact_ms(self.own, now_ms)
        elif isinstance(self.role, Following):
            contact_ms = self.role.contact_ms
        return now_ms - contact_ms < self.timer.contact_timeout_ms

    def get_leadership(self, term: int) -> Leadership:
        if not isinstance(self.role, Leadership) or self.term != term:
            raise UnavailableError(f"this replica is not the leader of term {term}")
        return self.role

    def list_conflicting_indexes(self, now_ms: float) -> list[int]:
        return sorted(
            replica_index
            for replica_index, (_, heard_ms) in self._conflicts.items()
            if now_ms - heard_ms < CONFLICT_LIFETIME_MS
        )

    def list_lost_indexes(self) -> list[int]:
        """Return the replicas that have lost their logs, if that prevents every cold quorum."""
        incarnations = [self.own, *(sender for sender, _ in self._last_heard.values())]
        has_log = self.log.outline.origin or not all(item.is_new for item in incarnations)
        if has_log and not self.log.membership.is_log_lost(incarnations):
            return []
        lost_indexes = {item.replica_index for item in incarnations if item.has_lost_log}
        return sorted(lost_indexes.intersection(self.log.membership.latest))

    def get_health(self, now_ms: float) -> tuple[ReplicaHealth, ...]:
        """Return the leader's view of the replicas, or this replica's own if it has no leader."""
        if (
            isinstance(self.role, Following)
            and self.role.health
            and self.has_quorum_contact(now_ms)
        ):
            return self.role.health
        durable_indexes = {self.own.replica_index: self.log.durable_index}
        if isinstance(self.role, Leadership):
            followers = self.role.progress.items()
            durable_indexes |= {
                index: item.durable_index for index, item in followers if item.reply
            }
        return tuple(
            ReplicaHealth(
                self._get_replica_state(index, now_ms),
                durable_indexes.get(index),
                self._absences_ms.get(index, 0),
            )
            for index in range(1 + max(*self.log.membership.latest, *durable_indexes))
        )

    def _get_replica_state(self, replica_index: int, now_ms: float) -> ReplicaState:
        if replica_index not in self.log.membership.latest:
            return ReplicaState.LEARNER
        if replica_index not in self.log.membership.cold_quorum:
            return ReplicaState.SUSPENDED
        own_heard_ms = now_ms if replica_index == self.own.replica_index else NO_QUORUM
        incarnation, heard_ms = self._last_heard.get(replica_index, (self.own, own_heard_ms))
        if now_ms - heard_ms >= self.timer.contact_timeout_ms:
            return ReplicaState.UNREACHABLE
        if incarnation.is_disk_failing:
            return ReplicaState.DISK_FAILING
        return ReplicaState.ACTIVE if incarnation.is_active else ReplicaState.REJOINING

    def _start_incarnation(self, replica_index: int, floor: int) -> None:
        self.own = Incarnation(
            replica_index,
            self._random.randint(UNUSED_NONCE + 1, MAX_INTEGER),
            origin=self.log.outline.origin or self._known_origin,
            has_lost_log=self._is_new and self._may_have_held_log,
            is_new=self._is_new,
            is_copy=self._is_copy,
            floor=floor,
        )
        self.role = None
        self.rejoin_index = 0

    def _clear_disk_flags(self) -> None:
        self._is_new = self._is_copy = False
        self.own = replace(self.own, has_lost_log=False, is_new=False, is_copy=False)

    def _is_conflicting(self, message: PeerMessage) -> bool:
        sender, origin = message.sender, self.own.origin
        known_nonce, _ = self._conflicts.get(sender.replica_index, (UNUSED_NONCE, 0))
        if sender.nonce == known_nonce or (origin and sender.origin not in (UNUSED_NONCE, origin)):
            return True
        is_current = message.term >= self.term
        return isinstance(message, AppendRequest) and is_current and self.log.contradicts(message)

    def _enter_term(self, hard_state: HardState) -> None:
        self.timer.record_new_term()
        if self._leader_term != self.term:
            self.timer.back_off()  # The previous election failed.
        self.log.set_hard_state(hard_state)
        self.role = self._unanswered_vote = None
