"""The model's contributions and rounds. Every fact carries the log index from which it holds."""

import sys
from dataclasses import dataclass, field, replace
from functools import cached_property

from roundledger.protocol.api.reads import Phase
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.contributions import Header, build_contribution_tree
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import AuditPolicy, Run

# The log index of an event that did not happen.
NEVER = sys.maxsize


@dataclass(slots=True, eq=False)
class AcceptedHeader:
    header: Header
    contribution_id: int
    accept_index: int
    # What its signature names.
    exclusions_digest: Digest | None = None
    # The entry that struck it, or that reopened its round on another base.
    removal_index: int = NEVER
    is_struck: bool = False
    # A referee re-executed its slot after its acceptance.
    is_judged: bool = False
    # It was struck, and then tainted the later bases without a re-execution.
    is_presumed_false: bool = False
    # In version 2: (auditor index, kind) of each logged draw.
    draws: tuple[tuple[int, DrawKind], ...] = ()
    # (log index, auditor index) of each logged pass. The referee has auditor index None.
    passes: list[tuple[int, int | None]] = field(default_factory=list)
    # The auditors whose passes count. This and the next field do not change after finality.
    auditors: frozenset[int] = frozenset()
    # All whose passes answered an assignment, also uncounted and voided ones.
    signers: frozenset[int] = frozenset()
    # Those of `signers` that were convicted before its round became final.
    voided_signers: frozenset[int] = frozenset()
    # Whether a referee's re-execution confirmed the header.
    is_cleared: bool = False
    # The log index of the entry that drew it for the sample.
    sample_index: int = NEVER
    # None until the beacon has decided.
    needs_repeat: bool | None = None
    awaits_repeat_draw: bool = False
    # The log index of its latest pass or repeat draw. Each ends all earlier assignments.
    audit_start_index: int = 0
    # Under block coverage: the contribution that the beacon drew from its block.
    block_draw: "AcceptedHeader | None" = None

    @property
    def is_own(self) -> bool:
        return self.header.executor_index == self.header.slot.host_index

    @property
    def is_reexecuted(self) -> bool:
        return self.is_cleared or bool(self.auditors)

    def has_referee_pass(self, log_index: int) -> bool:
        return any(auditor is None and index <= log_index for index, auditor in self.passes)

    def list_draw_kinds(self, auditor_index: int) -> set[DrawKind]:
        return {kind for index, kind in self.draws if index == auditor_index}

    def schedule_repeat_draw(self, policy: AuditPolicy) -> None:
        """Apply the round's present `policy`, as each pass, selection and conviction does."""
        is_undecided = bool(self.auditors) and self.needs_repeat is None
        self.awaits_repeat_draw = is_undecided and policy.repeat_ppm > 0


@dataclass(eq=False)
class RoundAttempt:
    """A round from an opening or a rollback until it is final or rolled back."""

    run: Run
    round_number: int
    # The commit on which its slots are computed. None in round 0, the initial state.
    base: "RoundAttempt | None"
    # The entry that set the base, and the entry that started this attempt.
    open_index: int
    start_index: int
    # In force at the round's latest seal, or in version 2 at its first opening.
    audit_policy: AuditPolicy
    # The commit to which its own commit applies.
    parent: "RoundAttempt | None" = None
    deadline_ms: int = 0
    # The hosts whose slots have the upper work level. The round's first opening fixes them.
    upper_hosts: frozenset[int] = frozenset()
    # The log index of the beacon value that drew the round's latest sample.
    draw_index: int = 0
    # The hosts of the round's first seal, if an earlier attempt was sealed.
    roster: frozenset[int] | None = None
    # The hosts that an earlier attempt accepted.
    earlier_hosts: frozenset[int] = frozenset()
    # By host index: the entry that removed the host from the round. All attempts share it.
    barred_hosts: dict[int, int] = field(default_factory=dict)
    slots: dict[int, AcceptedHeader] = field(default_factory=dict)
    # The log index of each appointment, by (host index, substitute index).
    appointments: dict[tuple[int, int], int] = field(default_factory=dict)
    seal_index: int = NEVER
    commit: CommittedRound | None = None
    window_start_ms: int | None = None
    # The longest window in force at the round's first opening and at each start of its window.
    window_ms: int = 0
    screened_hosts: tuple[int, ...] | None = None
    final_index: int = NEVER
    abandon_index: int = NEVER

    def build_successor(self, log_index: int, base: "RoundAttempt | None" = None) -> "RoundAttempt":
        """Return the round's next attempt: opened on `base`, or else summed again."""
        if base and base.weights_digest != self.base_digest:
            for accepted in self.slots.values():
                accepted.removal_index = min(accepted.removal_index, log_index)
        is_first_seal = self.roster is None and self.seal_index != NEVER
        return replace(
            self,
            base=base or self.base,
            open_index=log_index if base else self.open_index,
            start_index=log_index,
            parent=None,
            roster=frozenset(self.slots) if is_first_seal else self.roster,
            earlier_hosts=self.earlier_hosts.union(self.slots),
            slots={host: item for host, item in self.slots.items() if item.removal_index == NEVER},
            appointments=dict(self.appointments),
            seal_index=NEVER,
            commit=None,
            screened_hosts=None,
            abandon_index=NEVER,
        )

    def has_seal(self, seal_index: int, phase: Phase) -> bool:
        """Return whether the attempt has `seal_index`, and is in `phase` after the last entry."""
        return self.seal_index == seal_index and self.get_phase(NEVER - 1) == phase

    def get_phase(self, log_index: int) -> Phase:
        if log_index >= self.abandon_index:
            return Phase.ABANDONED
        if log_index >= self.final_index:
            return Phase.FINAL
        if self.commit and log_index >= self.commit.commit_index:
            return Phase.COMMITTED
        return Phase.SEALED if log_index >= self.seal_index else Phase.OPEN

    def find_header(self, host_index: int, log_index: int) -> Header | None:
        accepted = self.slots.get(host_index)
        return accepted.header if accepted and accepted.accept_index <= log_index else None

    def list_slots(self, log_index: int) -> list[AcceptedHeader]:
        """Return the slots that are filled at `log_index`, in order of host index."""
        slots = map(self.slots.__getitem__, sorted(self.slots))
        return [accepted for accepted in slots if accepted.accept_index <= log_index]

    def list_headers(self, log_index: int) -> list[Header]:
        return [accepted.header for accepted in self.list_slots(log_index)]

    @property
    def base_digest(self) -> Digest:
        return (self.base or self).weights_digest

    def count_passed_slots(self, log_index: int) -> int:
        return sum(item.passes[0][0] <= log_index for item in self.slots.values() if item.passes)

    # The remaining properties are valid once the attempt is committed.

    @cached_property
    def checkpoint(self) -> Checkpoint:
        initial_checkpoint = self.run.manifest.initial_checkpoint
        return build_checkpoint(self.commit.results) if self.commit else initial_checkpoint

    @cached_property
    def checkpoint_digest(self) -> Digest:
        return self.checkpoint.compute_digest()

    @cached_property
    def weights_digest(self) -> Digest:
        return self.checkpoint.compute_weights_digest()

    @cached_property
    def contribution_root(self) -> Digest:
        return build_contribution_tree(self.run.run_id, self.list_headers(self.seal_index)).root
