"""The state that applying a ledger prefix produces.

It holds the non-final rounds only, so its size does not depend on the length of the run. Only
`transition.apply_entry` changes it; every other package reads it.
"""

from bisect import bisect_right
from itertools import takewhile

from msgspec import Struct, field

from roundledger.ledger.audits.state import AuditState, create_audit_state
from roundledger.ledger.registry import Registry
from roundledger.ledger.related_runs.state import RelatedRuns, create_related_runs
from roundledger.ledger.round_state import Base, Round
from roundledger.ledger.table.encoding import decode_with_table, encode_with_table
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import Audit, Contribution, ParticipantAudits
from roundledger.protocol.amendments import Amendments, Training
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.enrollment import InviteId
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.groups import StripeGroup, create_groups
from roundledger.protocol.history import (
    Advisory,
    ChainLink,
    CommittedRound,
    Conviction,
    Rollback,
    Taint,
    Variation,
)
from roundledger.protocol.identifiers import (
    ContributionId,
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.levels import LevelReport
from roundledger.protocol.losses import LossHistory, RoundLoss
from roundledger.protocol.manifest import AnyManifest, Manifest, Policy, PolicyV2, Run
from roundledger.protocol.node_set import NodeSet, create_node_set
from roundledger.protocol.orders import Order, RemoveData
from roundledger.protocol.replies import Position
from roundledger.protocol.rules import Rules
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import PublicKey, Signed
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, Exclusion, RemovedChunks

__all__ = [
    "Base",
    "ChallengeLimitError",
    "Contribution",
    "Dispute",
    "LedgerState",
    "OpenGame",
    "Participant",
    "RejectedCommandError",
    "Round",
    "UnchallengedFake",
    "build_commit_checkpoint",
    "create_state",
    "decode_state",
    "encode_state",
]


class RejectedCommandError(RoundledgerError):
    """A command's precondition does not hold. It is raised before anything changes."""


class ChallengeLimitError(RejectedCommandError):
    """The challenge can open once the auditor's earlier one has a verdict."""


class Participant(Struct, array_like=True, gc=False):
    public_key: PublicKey
    enroll_index: LogIndex
    is_host: bool
    is_auditor: bool
    audits: ParticipantAudits
    # No earlier round holds its work or its passes.
    first_round: int = 1
    invite_id: InviteId | None = None
    # Its invite named its index, so a parent run may have had it.
    has_fixed_index: bool = True

    @property
    def credited_round_count(self) -> int:
        return self.audits.credited_round_count


class Dispute(Struct):
    open_index: LogIndex
    challenge: Signed[Challenge]
    stripe_weights: tuple[Digest, ...]
    # False for the one challenge that an auditor may choose freely.
    is_assigned: bool
    is_final: bool
    # The auditors who had passed the header.
    auditor_indexes: tuple[ParticipantIndex, ...]
    # See `Contribution`, which the state can drop before the verdict.
    unconfirmed_challenges: tuple[Challenge, ...]
    # The latest round opened at the time of the challenge. It holds no later round.
    last_held_round: RoundNumber

    @property
    def header(self) -> Header:
        return self.challenge.body.header.body

    @property
    def party_indexes(self) -> tuple[ParticipantIndex, ParticipantIndex]:
        return self.header.executor_index, self.challenge.body.challenger_index

    def holds_round(self, round_: Round) -> bool:
        accused = self.header.executor_index
        takes_part = accused in round_.host_indexes or accused in round_.substitute_indexes
        return takes_part and round_.round_number <= self.last_held_round


class OpenGame(Struct):
    """See `games`."""

    verdict_index: LogIndex
    dispute: Dispute
    # The parties that the verdict convicted.
    convicted_indexes: tuple[ParticipantIndex, ...]


class UnchallengedFake(Struct):
    """A header whose verdict preceded the challenges of its assigned auditors. See `games`."""

    verdict_index: LogIndex
    header: Header
    stripe_weights: tuple[Digest, ...]
    true_result: SlotResult
    auditor_indexes: tuple[ParticipantIndex, ...]


class LedgerState(Struct):
    run_id: Digest
    manifest: AnyManifest
    audits: AuditState
    related: RelatedRuns
    nodes: NodeSet
    # By stripe index. Each change replaces the tuple.
    groups: tuple[StripeGroup, ...]
    last_round: int | None
    chain_digest: Digest
    # The latest entry that changed what certificates say about rounds that were already final.
    certificate_link: ChainLink

    log_index: LogIndex = LogIndex(0)
    time_ms: int = 0
    epoch: int = 0
    # Read it through `rules`.
    revision: int = 0
    is_paused: bool = False
    is_ending: bool = False
    # The entry after which the run was both complete and handed over, or 0.
    handover_index: int = 0
    # See `retirement`.
    is_retired: bool = False
    amended_policy: PolicyV2 | None = None
    losses: LossHistory = field(default_factory=LossHistory)
    orders: list[Signed[Order]] = field(default_factory=list)
    # The log index of each of `orders` that changes the replicas' keys.
    key_replacement_indexes: list[LogIndex] = field(default_factory=list)
    # Read them with `list_schedules`. The second list has the first round of each.
    amended_schedules: list[Schedule] = field(default_factory=list)
    schedule_first_rounds: list[int] = field(default_factory=list)
    exclusions: tuple[Exclusion, ...] = ()
    training_amendments: Training = ()
    # By participant index: its latest one.
    level_reports: dict[ParticipantIndex, LevelReport] = field(default_factory=dict)
    removal: RemoveData | None = None
    # By round number: the losses that were measured after their round became final.
    late_losses: dict[int, int] = field(default_factory=dict)

    participants: dict[ParticipantIndex, Participant] = field(default_factory=dict)
    # A set in insertion order, so that a snapshot does not depend on the process's hash seed.
    enrolled_keys: dict[bytes, None] = field(default_factory=dict)
    # See `invites`. The first has the redeemed ones, and the second only unredeemed ones.
    invite_indexes: dict[bytes, ParticipantIndex] = field(default_factory=dict)
    revoked_invites: dict[bytes, None] = field(default_factory=dict)
    next_participant_index: int = 0
    registry: Registry = field(default_factory=Registry)
    # Enrolled with that role, and neither revoked nor convicted.
    active_hosts: set[ParticipantIndex] = field(default_factory=set)
    active_auditors: set[ParticipantIndex] = field(default_factory=set)
    # By participant index: the last round in which a revoked participant may take part.
    revocations: dict[ParticipantIndex, int] = field(default_factory=dict)
    # By participant index.
    convictions: dict[ParticipantIndex, Conviction] = field(default_factory=dict)
    rollbacks: list[Rollback] = field(default_factory=list)
    taints: list[Taint] = field(default_factory=list)
    variations: list[Variation] = field(default_factory=list)
    advisories: list[Advisory] = field(default_factory=list)

    final_commit: CommittedRound | None = None
    lineage_contribution_count: int = 0
    lineage_reexecuted_count: int = 0
    # The final rounds with a contribution, and the local steps of all their contributions.
    final_step_count: int = 0
    lineage_local_step_count: int = 0
    # The latest committed round of the current lineage.
    head_round: RoundNumber = RoundNumber(0)
    # By round number, in ascending order.
    rounds: dict[RoundNumber, Round] = field(default_factory=dict)
    last_deadline_ms: int = 0

    next_contribution_id: ContributionId = ContributionId(0)
    disputes: list[Dispute] = field(default_factory=list)
    open_games: list[OpenGame] = field(default_factory=list)
    # By executor index: that of its latest conviction.
    unchallenged_fakes: dict[ParticipantIndex, UnchallengedFake] = field(default_factory=dict)
    # By the log index of a verdict: that of the result of its game.
    game_indexes: dict[int, LogIndex] = field(default_factory=dict)
    # See `suspicions`.
    suspicions: list[EquivocationProof] = field(default_factory=list)

    @property
    def table(self) -> Table:
        return self.audits.table

    @property
    def rules(self) -> Rules:
        return self.manifest.RULES_BY_REVISION[self.revision]

    @property
    def policy(self) -> Policy:
        return self.amended_policy or self.manifest.policy

    @property
    def amendments(self) -> Amendments:
        return Amendments(self.exclusions, self.training_amendments)

    @property
    def removed_chunks(self) -> RemovedChunks:
        return self.removal.chunks if self.removal else NO_REMOVED_CHUNKS

    @property
    def position(self) -> Position:
        return Position(self.epoch, self.log_index)

    @property
    def link(self) -> ChainLink:
        return ChainLink(self.log_index, self.chain_digest)

    @property
    def final_round(self) -> RoundNumber:
        return self.final_commit.round_number if self.final_commit else RoundNumber(0)

    @property
    def last_opened_round(self) -> RoundNumber:
        return RoundNumber(self.final_round + len(self.rounds))

    @property
    def oldest_round(self) -> Round | None:
        """The next round to become final."""
        return self.rounds.get(RoundNumber(self.final_round + 1))

    @property
    def head_commit(self) -> CommittedRound | None:
        head = self.rounds.get(self.head_round)
        return head.commit if head else self.final_commit

    @property
    def current_round(self) -> Round | None:
        """The round after the head, if it is open or sealed."""
        round_ = self.rounds.get(RoundNumber(self.head_round + 1))
        return round_ if round_ and round_.phase is not Phase.ABANDONED else None

    @property
    def open_rounds(self) -> list[Round]:
        return [round_ for round_ in self.rounds.values() if round_.phase is Phase.OPEN]

    @property
    def open_round(self) -> Round | None:
        """The newest open round. Others are open only while they are derived again."""
        for number in range(self.last_opened_round, self.head_round, -1):
            if (round_ := self.rounds[RoundNumber(number)]).phase is Phase.OPEN:
                return round_
        return None

    @property
    def sealed_rounds(self) -> list[Round]:
        """The consecutive sealed rounds after the head, which can commit in this order."""
        later = (item for item in self.rounds.values() if item.round_number > self.head_round)
        return list(takewhile(lambda round_: round_.phase is Phase.SEALED, later))

    @property
    def is_run_complete(self) -> bool:
        return self.final_round == self.last_round

    def add_final_loss(self, loss: RoundLoss) -> None:
        self.losses.add_loss(loss)
        if 0 < self.policy.divergence_loss_count <= self.losses.excess_count:
            self.is_paused = self.losses.is_diverged = True

    def get_window_ms(self, round_: Round) -> int:
        """Return the challenge window of `round_`. A longer one applies at once."""
        return max(self.policy.window_ms, round_.window_ms if self.rules.keeps_windows else 0)

    def list_schedules(self, round_number: int) -> list[Schedule]:
        """Return the amended schedules under which every commit of `round_number` is derived."""
        return self.amended_schedules[: bisect_right(self.schedule_first_rounds, round_number)]

    def build_checkpoint(self, commit: CommittedRound | None) -> Checkpoint:
        return build_commit_checkpoint(self.manifest, commit)

    def get_open_round(self, open_index: LogIndex) -> Round:
        for round_ in self.open_rounds:
            if round_.open_index == open_index:
                return round_
        raise RejectedCommandError(f"open_index={open_index} is not the open round")

    def get_sealed_round(self, seal_index: LogIndex) -> Round:
        for round_ in self.rounds.values():
            if round_.seal_index == seal_index:
                return round_
        raise RejectedCommandError(f"seal_index={seal_index} is not a current seal")

    def find_contribution(self, header: Header) -> Contribution | None:
        """Return the contribution that fills a slot of a non-final round with `header`."""
        round_ = self.rounds.get(header.slot.round_number)
        contribution = round_.find_contribution(header.slot.host_index) if round_ else None
        return contribution if contribution and contribution.has_header(header) else None

    def get_audited_contribution(self, audit: Audit) -> Contribution:
        return Contribution(audit.rows, audit.contribution_id)

    def get_stripe_weights(self, header: Header) -> tuple[Digest, ...]:
        """Return the per-stripe digests of the base of a header accepted in a non-final round."""
        return self.rounds[header.slot.round_number].stripe_weights[header.slot.base_digest]

    def list_disputes(self, header: Header) -> list[Dispute]:
        return [dispute for dispute in self.disputes if dispute.header == header]


def build_commit_checkpoint(manifest: Manifest, commit: CommittedRound | None) -> Checkpoint:
    """Return the checkpoint that `commit` produced, or the initial one for None."""
    return build_checkpoint(commit.results) if commit else manifest.initial_checkpoint


def create_state(run: Run) -> LedgerState:
    manifest = run.manifest
    return LedgerState(
        run_id=run.run_id,
        manifest=manifest,
        audits=create_audit_state(manifest),
        related=create_related_runs(manifest),
        nodes=create_node_set(manifest),
        groups=create_groups(manifest.stripe_groups),
        last_round=manifest.policy.last_round,
        training_amendments=manifest.initial_training,
        chain_digest=run.run_id,
        certificate_link=ChainLink(0, run.run_id),
    )


def encode_state(state: LedgerState) -> bytes:
    return b"".join(encode_with_table(state, state.table))


def decode_state(data: Buffer) -> LedgerState:
    return decode_with_table(data, LedgerState)
