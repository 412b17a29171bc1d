"""The checker's model of a run. Every fact carries the log index from which it holds."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from roundledger.harness.checker.orders import RunTerms, build_initial_terms
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Advisory, Rollback, Variation
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import PublicKey


class Member(NamedTuple):
    enroll_index: int
    public_key: PublicKey
    is_host: bool
    is_auditor: bool


class State(NamedTuple):
    """The run after one log index."""

    epoch: int
    final: RoundAttempt
    head: RoundAttempt
    # In ascending order. Only a selective rollback leaves more than one.
    open_attempts: tuple[RoundAttempt, ...]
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
        self.draws_at_acceptance = run.manifest.format_version > 1
        initial = RoundAttempt(run, 0, None, 0, 0, run.manifest.policy.audit, final_index=0)
        terms = build_initial_terms(run.manifest)
        # Both lists are indexed by log index.
        self.entries = [b""]
        self.states = [State(0, initial, initial, (), 0, run.run_id, 0, terms)]
        # By round number, in order of opening.
        self.attempts = [[initial]]
        # The attempts that are not rolled back, by round number.
        self.lineage = [initial]
        self.members: dict[int, Member] = {}
        # By header: the log index of its latest trial.
        self.trial_indexes: dict[Header, int] = {}
        # By participant index. The invites of one operator share their key.
        self.invite_keys: dict[int, PublicKey] = {}
        # The participant index of each redeemed invite id.
        self.invite_indexes: dict[bytes, int] = {}
        # By participant index: the log indexes of its convictions and pardons, which alternate.
        self.conviction_indexes: dict[int, list[int]] = {}
        # (participant index, log index) of each conviction for a pass.
        self.false_pass_convictions: set[tuple[int, int]] = set()
        # By (participant index, slot): (log index of the verdict that disproved its pass, log index
        # of its latest conviction by then).
        self.disproved_passes: dict[tuple[int, Slot], tuple[int, int]] = {}
        # (participant index, slot) of each conviction.
        self.convicted_slots: set[tuple[int, Slot]] = set()
        # The log indexes of the entries that activated the rules of revisions 1, 2 and 3.
        self.revision_index = self.revision_2_index = self.revision_3_index = NEVER
        # The headers that a referee has re-executed.
        self.judged_headers: set[Header] = set()
        self.rollbacks: list[Rollback] = []
        self.advisories: list[Advisory] = []
        # The log index of each advisory of the parent run, and of the entry that closed that run.
        self.parent_advisories: dict[Advisory, int] = {}
        self.parent_closing_index = NEVER
        self.variations: list[Variation] = []
        # By contribution id. A header recurs if a second rollback restores its base.
        self.contributions: list[AcceptedHeader] = []
        # In order of their strikes.
        self.struck_contributions: list[AcceptedHeader] = []
        self._acceptances: defaultdict[Header, list[AcceptedHeader]] = defaultdict(list)
        # The first log index of each challenge, by (header, challenger index).
        self.challenge_indexes: dict[tuple[Header, int], int] = {}
        # By host index: the log indexes at which its slots became final.
        self.credit_indexes: dict[int, list[int]] = {}
        # By participant index: (log index, number of its next contributions that need two passes).
        self.probations: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        # By participant index: the log indexes at which its probation started and ended.
        self.probation_indexes: dict[int, list[int]] = {}
        # By key that is convicted for its first false header: the slot of that conviction.
        self.offered_probations: dict[int, Slot] = {}
        # The log index at which each final header was first named for another audit.
        self.final_audit_indexes: dict[Header, int] = {}
        # By header digest: (log index, auditor index or None) of each change of its drawn auditor.
        self.final_draws: defaultdict[Digest, list[tuple[int, int | None]]] = defaultdict(list)
        # By header digest: the keys that have passed a final audit which still needs another pass.
        self.final_passers: dict[Digest, set[int]] = {}
        # The header digests of the final audits that passes have ended.
        self.passed_final_audits: set[Digest] = set()

    def add_attempt(self, attempt: RoundAttempt) -> None:
        if attempt.round_number == len(self.attempts):
            self.attempts.append([])
        self.attempts[attempt.round_number].append(attempt)
        self.lineage.append(attempt)

    def accept_header(self, header: Header, log_index: int) -> AcceptedHeader:
        accepted = AcceptedHeader(header, len(self.contributions), log_index)
        self.lineage[header.slot.round_number].slots[header.slot.host_index] = accepted
        self.contributions.append(accepted)
        self._acceptances[header].append(accepted)
        return accepted

    def list_pending_attempts(self) -> list[RoundAttempt]:
        """Return the latest attempt of each round that is not final."""
        return [
            attempts[-1] for attempts in self.attempts[self.states[-1].final.round_number + 1 :]
        ]

    def iterate_round_contributions(self, round_number: int) -> Iterator[AcceptedHeader]:
        """Yield each contribution that the round accepted, in any lineage."""
        attempts = self.attempts[round_number]
        return iter({item: None for attempt in attempts for item in attempt.slots.values()})

    def find_contribution(self, contribution_id: int) -> AcceptedHeader | None:
        is_known = contribution_id < len(self.contributions)
        return self.contributions[contribution_id] if is_known else None

    def list_acceptances(self, header: Header) -> list[AcceptedHeader]:
        return self._acceptances.get(header, [])

    def list_slot_headers(self, slot: Slot) -> list[Header]:
        """Return the headers that `slot` has accepted, from any executor."""
        contributions = self.iterate_round_contributions(slot.round_number)
        return [item.header for item in contributions if item.header.slot == slot]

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
        count = bisect_right(attempts, log_index, key=lambda attempt: attempt.start_index)
        return attempts[count - 1] if count else None

    def list_final_attempts(self) -> list[RoundAttempt]:
        final_round = self.states[-1].final.round_number
        return [attempts[-1] for attempts in self.attempts[1 : final_round + 1]]

    def is_convicted(self, participant_index: int, log_index: int) -> bool:
        return self.find_conviction_index(participant_index, log_index) is not None

    def find_conviction_index(self, participant_index: int, log_index: int) -> int | None:
        """Return the log index of the conviction that is in force at `log_index`."""
        log_indexes = self.conviction_indexes.get(participant_index, ())
        count = bisect_right(log_indexes, log_index)
        return log_indexes[count - 1] if count % 2 else None

    def is_barred(self, participant_index: int, log_index: int) -> bool:
        """Return whether the key is convicted or revoked just before the entry at `log_index`."""
        is_revoked = participant_index in self.states[log_index - 1].terms.revocations
        return is_revoked or self.is_convicted(participant_index, log_index - 1)

    def is_still_verified(self, accepted: AcceptedHeader, log_index: int) -> bool:
        """Return whether a final contribution has a pass that later convictions left standing."""
        auditors, header = accepted.auditors, accepted.header
        is_suspect = partial(self.is_suspect, header.slot.round_number, log_index)
        if not auditors or not all(map(is_suspect, auditors)):
            return accepted.is_reexecuted
        is_executor_convicted = is_suspect(header.executor_index)
        open_index = self.attempts[header.slot.round_number][0].open_index
        false_passers = {
            key for key, index in self.false_pass_convictions if open_index < index <= log_index
        }
        if log_index >= self.revision_index or not self.draws_at_acceptance:
            false_passers.update(
                key
                for (key, _), (verdict_index, index) in self.disproved_passes.items()
                if open_index < index and verdict_index <= log_index
            )
        return not (is_executor_convicted or auditors <= false_passers)

    def is_final_under_revision(self, round_number: int) -> bool:
        return self.revision_index < self.attempts[round_number][-1].final_index < NEVER

    def covers_equivocation(self, index: int, slot: Slot) -> bool:
        """Return whether the key is convicted by the last entry, or its pardon covers `slot`."""
        if len(self.conviction_indexes.get(index, ())) % 2:
            return True
        pardon_index = self.find_pardon_index(index)
        is_old_round = self.find_attempt(slot.round_number, pardon_index) is not None
        return bool(pardon_index) and (is_old_round or (index, slot) in self.convicted_slots)

    def find_pardon_index(self, participant_index: int) -> int:
        """Return the log index of the key's latest pardon, or 0."""
        return max(self.conviction_indexes.get(participant_index, [])[1::2], default=0)

    def is_on_probation(self, participant_index: int, log_index: int) -> bool:
        return bisect_right(self.probation_indexes.get(participant_index, ()), log_index) % 2 == 1

    def count_keys_on_probation(self, log_index: int) -> int:
        return sum(self.is_on_probation(index, log_index) for index in self.probation_indexes)

    def list_due_probations(self) -> list[int]:
        return sorted(self.offered_probations.keys() - {i for i, _ in self.disproved_passes})

    def withdraw_probation(self, index: int, slot: Slot, log_index: int) -> None:
        """Call for a false challenge or an equivocation. That of the conviction counts once."""
        if log_index > self.revision_3_index and self.offered_probations.get(index, slot) != slot:
            del self.offered_probations[index]

    def count_probation(self, participant_index: int, log_index: int) -> int:
        changes = self.probations.get(participant_index, [])
        change_count = bisect_right(changes, log_index, key=lambda item: item[0])
        return changes[change_count - 1][1] if change_count else 0

    def find_final_auditor(self, header: Header, log_index: int) -> int | None:
        changes = self.final_draws.get(hash_header(self.run.run_id, header), [])
        change_count = bisect_right(changes, log_index, key=lambda item: item[0])
        return changes[change_count - 1][1] if change_count else None

    def count_credit(self, host_index: int, log_index: int) -> int:
        fake_count = sum(
            item.executor_index == item.slot.host_index == host_index
            for item in self.list_advisories(log_index)
        )
        return bisect_right(self.credit_indexes.get(host_index, ()), log_index) - fake_count

    def list_convicted(self, log_index: int) -> list[int]:
        return sorted(
            index for index in self.conviction_indexes if self.is_convicted(index, log_index)
        )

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
            and attempt.barred_hosts.get(host_index, NEVER) > log_index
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

    def is_suspect(self, round_number: int, log_index: int, participant_index: int) -> bool:
        """A conviction casts doubt on every round that opened before its pardon."""
        open_index = self.attempts[round_number][0].open_index
        log_indexes = self.conviction_indexes.get(participant_index, ())
        return self.is_convicted(participant_index, log_index) or any(
            open_index < item <= log_index for item in log_indexes
        )
