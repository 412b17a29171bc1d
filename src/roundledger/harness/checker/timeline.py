"""The checker's model of a run. Every fact carries the log index from which it holds."""

import sys
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from roundledger.harness.checker.orders import RunTerms, build_initial_terms
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.contributions import Header, build_contribution_tree
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Advisory, CommittedRound, Rollback
from roundledger.protocol.manifest import AuditPolicy, Run
from roundledger.protocol.signatures import PublicKey

# The log index of an event that did not happen.
NEVER = sys.maxsize


class Member(NamedTuple):
    enroll_index: int
    public_key: PublicKey
    is_host: bool
    is_auditor: bool


@dataclass(slots=True, eq=False)
class AcceptedHeader:
    header: Header
    accept_index: int
    # (log index, auditor index) of each logged pass. The referee has auditor index None.
    passes: list[tuple[int, int | None]] = field(default_factory=list)
    # The auditors whose passes count. This and the next field do not change after finality.
    auditors: frozenset[int] = frozenset()
    # Whether a referee's re-execution confirmed the header.
    is_cleared: bool = False
    # The log index of the beacon value that drew it for the sample.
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

    def schedule_repeat_draw(self, policy: AuditPolicy) -> None:
        """Apply the round's present `policy`, as each pass, selection and conviction does."""
        is_undecided = bool(self.auditors) and self.needs_repeat is None
        self.awaits_repeat_draw = is_undecided and policy.repeat_ppm > 0


@dataclass(eq=False)
class RoundAttempt:
    """A round from one opening until it is final or abandoned. Round 0 is the initial state."""

    run: Run
    round_number: int
    parent: "RoundAttempt | None"
    open_index: int
    # The policy in force at the round's latest seal.
    audit_policy: AuditPolicy
    deadline_ms: int = 0
    # The log index of the beacon value that drew the round's latest sample.
    draw_index: int = 0
    # The hosts of the round's first seal, if an earlier attempt was sealed.
    roster: frozenset[int] | None = None
    # The hosts that an earlier attempt accepted.
    earlier_hosts: frozenset[int] = frozenset()
    slots: dict[int, AcceptedHeader] = field(default_factory=dict)
    # The log index of each appointment, by (host index, substitute index).
    appointments: dict[tuple[int, int], int] = field(default_factory=dict)
    seal_index: int = NEVER
    commit: CommittedRound | None = None
    window_start_ms: int | None = None
    screened_hosts: tuple[int, ...] | None = None
    final_index: int = NEVER
    abandon_index: int = NEVER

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
        return (self.parent or self).weights_digest

    @cached_property
    def first_pass_indexes(self) -> list[int]:
        """The sorted log indexes of each slot's first pass. Read it after the last entry."""
        return sorted(accepted.passes[0][0] for accepted in self.slots.values() if accepted.passes)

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


class State(NamedTuple):
    """The run after one log index."""

    epoch: int
    final: RoundAttempt
    head: RoundAttempt
    open_attempt: RoundAttempt | None
    last_opened_round: int
    chain_digest: Digest
    time_ms: int
    terms: RunTerms
    # That of the latest opening.
    last_deadline_ms: int = 0

    @property
    def is_run_complete(self) -> bool:
        return self.final.round_number == self.terms.last_round


class Timeline:
    def __init__(self, run: Run) -> None:
        self.run = run
        initial = RoundAttempt(run, 0, None, 0, run.manifest.policy.audit, final_index=0)
        terms = build_initial_terms(run.manifest)
        # Both lists are indexed by log index.
        self.entries = [b""]
        self.states = [State(0, initial, initial, None, 0, run.run_id, 0, terms)]
        # By round number, in order of opening.
        self.attempts = [[initial]]
        self.members: dict[int, Member] = {}
        self.conviction_indexes: dict[int, int] = {}
        self.rollbacks: list[Rollback] = []
        self.advisories: list[Advisory] = []
        # By contribution id. A header recurs if a second rollback restores its base.
        self.contributions: list[AcceptedHeader] = []
        self._acceptances: defaultdict[Header, list[AcceptedHeader]] = defaultdict(list)
        # The first log index of each challenge, by (header, challenger index).
        self.challenge_indexes: dict[tuple[Header, int], int] = {}
        # By host index: the log indexes at which its slots became final.
        self.credit_indexes: dict[int, list[int]] = {}

    def add_contribution(self, accepted: AcceptedHeader) -> None:
        self.contributions.append(accepted)
        self._acceptances[accepted.header].append(accepted)

    def find_contribution(self, contribution_id: int) -> AcceptedHeader | None:
        is_known = contribution_id < len(self.contributions)
        return self.contributions[contribution_id] if is_known else None

    def list_acceptances(self, header: Header) -> list[AcceptedHeader]:
        return self._acceptances.get(header, [])

    def list_lineage_slots(self, round_number: int, log_index: int) -> list[AcceptedHeader]:
        """Return the round's filled slots in the lineage of `log_index`, in order of host index."""
        attempt = self.find_attempt(round_number, log_index)
        if attempt is None or attempt.get_phase(log_index) == Phase.ABANDONED:
            return []
        return attempt.list_slots(log_index)

    def list_advisories(self, log_index: int) -> list[Advisory]:
        return [advisory for advisory in self.advisories if advisory.log_index <= log_index]

    def find_attempt(self, round_number: int, log_index: int) -> RoundAttempt | None:
        """Return the round's latest attempt at `log_index`, which may be abandoned."""
        attempts = self.attempts[round_number] if round_number < len(self.attempts) else []
        count = bisect_right(attempts, log_index, key=lambda attempt: attempt.open_index)
        return attempts[count - 1] if count else None

    def list_final_attempts(self) -> list[RoundAttempt]:
        final_round = self.states[-1].final.round_number
        return [attempts[-1] for attempts in self.attempts[1 : final_round + 1]]

    def is_convicted(self, participant_index: int, log_index: int) -> bool:
        return self.conviction_indexes.get(participant_index, NEVER) <= log_index

    def count_credit(self, host_index: int, log_index: int) -> int:
        return bisect_right(self.credit_indexes.get(host_index, ()), log_index)

    def list_convicted(self, log_index: int) -> list[int]:
        return sorted(key for key, index in self.conviction_indexes.items() if index <= log_index)

    def can_fill_slot(
        self, attempt: RoundAttempt, host_index: int, executor_index: int, log_index: int
    ) -> bool:
        host = self.members.get(host_index)
        # An entry that is being applied has no state yet, and changes no terms if it accepts.
        revocations = self.states[min(log_index, len(self.states) - 1)].terms.revocations
        return (
            attempt.get_phase(log_index) == Phase.OPEN
            and host is not None
            and host.is_host
            and host.enroll_index <= log_index
            and attempt.round_number <= revocations.get(host_index, NEVER)
            and (attempt.roster is None or host_index in attempt.roster)
            and attempt.find_header(host_index, log_index) is None
            and not self.is_convicted(host_index, log_index)
            and not self.is_convicted(executor_index, log_index)
            and (
                executor_index == host_index
                or attempt.appointments.get((host_index, executor_index), NEVER) <= log_index
            )
        )

    def is_admissible(self, header: Header, log_index: int) -> bool:
        slot = header.slot
        attempt = self.find_attempt(slot.round_number, log_index)
        return (
            attempt is not None
            and attempt.base_digest == slot.base_digest
            and self.can_fill_slot(attempt, slot.host_index, header.executor_index, log_index)
        )
