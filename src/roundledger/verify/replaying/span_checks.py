"""Checks what the transition takes on trust, from the events of each span in ledger order."""

import zlib
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from roundledger.client.download.lineage import Lineage
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.ledger.certification import (
    build_finalization,
    list_voided_contributions,
    list_voiding_convictions,
)
from roundledger.ledger.state import LedgerState
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.contributions import SignedHeader, Slot, build_contribution_tree
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import FraudProof, Verdict
from roundledger.protocol.history import (
    CommittedRound,
    FinalContribution,
    FinalRound,
)
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.signatures import PublicKey
from roundledger.training.aggregation import StripeState
from roundledger.training.exclusions import reads_chunks
from roundledger.verify.replaying import spans
from roundledger.verify.replaying.bases import TaintCheck
from roundledger.verify.replaying.final_slots import FinalSlotCheck
from roundledger.verify.replaying.job_runner import JobRunner
from roundledger.verify.replaying.jobs import AuditedHeader
from roundledger.verify.replaying.ledger_scan import find_base_path
from roundledger.verify.replaying.recomputation import Recomputation
from roundledger.verify.reporting import label_errors
from roundledger.verify.task_window import TaskWindow


def _run_entry_check(log_index: int, check: Callable[[], object]) -> None:
    with label_errors(f"ledger entry {log_index}"):
        check()


class SpanChecker:
    def __init__(
        self,
        runner: JobRunner,
        certified: Finalization,
        window: TaskWindow,
        reexecute: bool,
        from_sums: bool,
        scratch_path: Path,
    ) -> None:
        self._run = runner.context.directory.run
        self._program = runner.context.program
        self._runner = runner
        self.recomputation = Recomputation(runner, window, scratch_path)
        self.counts = Counter(
            participant_signatures=0,
            stored_updates=0,
            pruned_updates=0,
            reexecuted_contributions=0,
            referee_reexecutions=0,
            struck_contributions=0,
            retained_commits=0,
            fraud_proofs=0,
            equivocation_proofs=0,
        )
        self.skipped_slots: set[Slot] = set()
        self.unchecked_verdict_slots: list[Slot] = []
        self.unchecked_draw_counts: Counter[int] = Counter()
        self._certified = certified
        self._window = window
        self._reexecute = reexecute
        self._from_sums = from_sums
        self.unchecked_sum_count = 0
        self._lineage = Lineage()
        self._final_slots = FinalSlotCheck(runner)
        self._taint_check = TaintCheck(self._run.manifest)
        # By contribution id, then by auditor index.
        self._knowledge_digests: dict[int, dict[ParticipantIndex, list[Digest]]] = {}
        # By round number: the commit of each final round.
        self._final_commits: dict[int, CommittedRound] = {}
        self._compressed_contributions: dict[RoundNumber, bytes] = {}
        self._unaudited_counts: Counter[ParticipantIndex] = Counter()
        # The certified round and its contribution root.
        self._certified_round: tuple[FinalRound, Digest] | None = None
        # The round whose state `get_certified_stripes` returns.
        self.returned_round: int = certified.round_number
        self.get_certified_stripes: Callable[[], list[StripeState]] = list

    @property
    def final_round_count(self) -> int:
        return len(self._final_commits)

    def get_final_commit(self, round_number: int) -> CommittedRound:
        return self._final_commits[round_number]

    def check_span(self, job: spans.SpanJob, result: spans.SpanResult) -> None:
        self.counts["participant_signatures"] += result.signature_count
        self.counts["audit_draws"] += result.draw_count
        self.unchecked_draw_counts.update(result.unchecked_draw_counts)
        for event in result.events:
            match event:
                case spans.RoundCommitted(commit):
                    self._lineage.add_commit(commit)
                case spans.RoundFinalized(commit):
                    self._final_slots.add_final_round(commit.round_number, job)
                    self._check_final_round(event)
                case spans.PassesLogged(passes):
                    for item in passes:
                        by_auditor = self._knowledge_digests.setdefault(item.contribution_id, {})
                        by_auditor.setdefault(item.auditor_index, []).append(item.knowledge_digest)
                case spans.VerdictLogged(log_index, verdict):
                    self._check_verdict(log_index, verdict)
                case spans.FraudProofLogged(log_index, proof, party_key):
                    self._check_fraud_proof(log_index, proof, party_key)
                case spans.DataExcluded(exclusions):
                    self.recomputation.set_amendments(exclusions)
                case spans.EquivocationLogged():
                    self.counts["equivocation_proofs"] += 1
                case spans.FinalSlotClaimed():
                    self._final_slots.add_claim(event)
        for signature_job in result.signature_jobs:
            self._window.submit_task(self._runner.run_job, signature_job, type(None))

    def verify_final_slots(self) -> None:
        """Call after the last span."""
        self._final_slots.verify_claims(self._final_commits)

    def verify_finalization(self, state: LedgerState) -> Finalization:
        if self._certified_round is None:
            raise VerificationError(f"the ledger has no final round {self._certified.round_number}")
        derive = partial(build_finalization, state, *self._certified_round, self._unaudited_counts)
        derived = derive(self._group_voided(state))
        if not state.rules.is_revisable and derived != self._certified:
            # Release 0.1.0 counted every pass for good, and 0.2.0 knew only a key's first offence.
            released = replace(state, audits=replace(state.audits, disproved_passes={}))
            if self._certified in (derive({}), derive(self._group_voided(released))):
                return derived
        wrong_fields = [
            name
            for name in derived.__struct_fields__
            if getattr(derived, name) != getattr(self._certified, name)
        ]
        if wrong_fields:
            raise VerificationError(f"the ledger contradicts the fields {', '.join(wrong_fields)}")
        return derived

    def _group_voided(self, state: LedgerState) -> dict[RoundNumber, list[FinalContribution]]:
        return {
            number: list_voided_contributions(
                state, number, decode(zlib.decompress(data), list[FinalContribution])
            )
            for number, data in self._compressed_contributions.items()
            if list_voiding_convictions(state)
        }

    def _check_fraud_proof(self, log_index: int, proof: FraudProof, key: PublicKey) -> None:
        training = self.recomputation.exclusions.training
        check = partial(verify_fraud_proof, self._run.run_id, self._program, proof, key, training)
        self._window.submit_task(_run_entry_check, log_index, check)
        self.counts["fraud_proofs"] += 1

    def _check_verdict(self, log_index: int, verdict: Verdict) -> None:
        if verdict.reexecution:
            commit, slot = self._final_commits.get(self.final_round_count), verdict.header.body.slot
            with label_errors(f"ledger entry {log_index}"):
                path = find_base_path(self._run.manifest, self._lineage, commit, slot)
            self._taint_check.add_verdict(verdict)
            directory = self._runner.context.directory
            digests = (digest for step in path.steps for digest in step.stripe_deltas)
            if any(directory.get_lost_delta_path(digest).exists() for digest in digests):
                self.unchecked_verdict_slots.append(slot)
            elif not self._skip_if_removed(slot, verdict.header.exclusions_digest):
                self.recomputation.submit_verdict(log_index, verdict, path)
                self.counts["referee_reexecutions"] += 1

    def _skip_if_removed(self, slot: Slot, named_digest: Digest | None) -> bool:
        if not (ranges := self._runner.context.dataset.removed.ranges):
            return False
        amendments = self.recomputation.exclusions.select_named(slot.round_number, named_digest)
        if is_removed := reads_chunks(self._program, slot, amendments, ranges):
            self.skipped_slots.add(slot)
        return is_removed

    def _check_final_round(self, event: spans.RoundFinalized) -> None:
        commit, audited_headers = event.commit, []
        self._taint_check.check_round(commit, event.bases)
        directory = self._runner.context.directory
        for item in (commit, *(retained.commit for retained in event.bases.retained)):
            for path in (directory.get_lost_delta_path(result.delta) for result in item.results):
                if path.exists():
                    raise VerificationError(f"{path} names a delta that is not abandoned")
        is_pruned = directory.get_pruned_path(commit.round_number).exists()
        # Only single updates give the sum of an abandoned commit that lacks some of them.
        needs_updates = any(item.excluded_offsets for item in event.bases.retained)
        has_sums = is_pruned and directory.has_sums(commit.round_number) and not needs_updates
        if has_sums and self._from_sums:
            self.unchecked_sum_count += 1
        elif self._reexecute or is_pruned:
            details = event.decode_details()
            columns = details.headers, details.contribution_ids, details.final_round.contributions
            audited_headers = [
                item
                for item in map(self._attach_passes, *columns)
                if (is_pruned and not has_sums)
                or not self._skip_if_removed(item.header.slot, item.named_digest)
            ]
        self.recomputation.amended_schedules = event.amended_schedules
        self.recomputation.submit_round(
            commit, event.update_digests, event.bases, audited_headers, is_pruned, has_sums
        )
        self.counts["pruned_updates" if is_pruned else "stored_updates"] += len(
            event.update_digests
        )
        self.counts["struck_contributions"] += len(event.bases.struck)
        self.counts["retained_commits"] += len(event.bases.retained)
        self.counts["reexecuted_contributions"] += len(audited_headers)

        self._final_commits[commit.round_number] = commit
        if commit.round_number <= self._certified.round_number:
            self._compressed_contributions[commit.round_number] = event.compressed_contributions
            self._unaudited_counts.update(event.unaudited_counts)
        if commit.round_number == self._certified.round_number:
            details = event.decode_details()
            root = build_contribution_tree(self._run.run_id, (i.body for i in details.headers)).root
            self._certified_round = details.final_round, root
        if commit.round_number == self.returned_round:
            self.get_certified_stripes = self.recomputation.latest_stripes

    def _attach_passes(
        self, header: SignedHeader, contribution_id: ContributionId, contribution: FinalContribution
    ) -> AuditedHeader:
        by_auditor = self._knowledge_digests.pop(contribution_id, {})
        auditor_indexes = contribution.auditor_indexes if self._reexecute else ()
        standing = {index: by_auditor[index] for index in auditor_indexes}
        return AuditedHeader(header.body, standing, header.exclusions_digest)
