"""Compares each ledger reply with the timeline at the one log index that the reply names."""

from bisect import bisect_right
from functools import lru_cache
from typing import Any

from roundledger.harness.checker.timeline import RoundAttempt, Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api import reads
from roundledger.protocol.api.participation import AuditTask, Duties
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.certificates import Certificate, Finalization, InclusionProof
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import verify_merkle_proof
from roundledger.protocol.orders import ReplaceReplicaKey
from roundledger.protocol.replies import Assignment
from roundledger.verify.certificates import verify_certificate

MAX_CACHED_CERTIFICATES = 4096
# A coverage audit is absent, because a pass of a later contribution replaces it.
_REQUIRED_REASONS = (AuditReason.SAMPLE, AuditReason.SCREEN, AuditReason.REPEAT)


class ReadChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._verify_cached = lru_cache(MAX_CACHED_CERTIFICATES)(self._verify_certificate)

    def check_reply(self, request: Any, reply: object, log_index: int) -> None:
        timeline = self._timeline
        match reply:
            case Duties():
                self._check_duties(request.presence.body.participant_index, reply, log_index)
            case reads.Status():
                self._check_status(reply, log_index)
            case reads.CertificateReply():
                self._check_certificate(request.round_number, reply.certificate, log_index)
            case reads.InclusionReply():
                self._check_inclusion(request, reply.proof, log_index)
            case reads.RoundsReply():
                self._check_rounds(request, reply, log_index)
            case reads.RoundReply():
                attempt = self._check_summary(request.round_number, reply.summary, log_index)
                if reply.summary.phase != Phase.ABANDONED:
                    actual = [signed.body for signed in reply.headers]
                    headers = attempt.list_headers(log_index)
                    require_equal(Check.CONTRIBUTION_SET, "headers", actual, headers)
            case reads.EntriesReply():
                stop_index = min(request.first_index + len(reply.entries), log_index + 1)
                entries = tuple(timeline.entries[request.first_index : stop_index])
                require_fields(Check.DURABLE_LEDGER, reply, entries=entries)
            case reads.IncidentsReply():
                offenders = sorted(item.participant_index for item in reply.convictions)
                convicted = timeline.list_convicted(log_index)
                require_equal(Check.OFFENDER_CONVICTED, "convictions", offenders, convicted)
                rollbacks = tuple(timeline.rollbacks[: timeline.states[log_index].epoch])
                require_fields(Check.SINGLE_STATE, reply, rollbacks=rollbacks)
                advisories = tuple(timeline.list_advisories(log_index))
                require_fields(Check.SINGLE_STATE, reply, advisories=advisories)

    def check_not_found(self, request: object, log_index: int) -> None:
        state = self._timeline.states[log_index]
        match request:
            case reads.InclusionRead() if request.round_number <= state.final.round_number:
                attempt = self._timeline.attempts[request.round_number][-1]
                is_present = request.host_index in attempt.slots
            case reads.CertificateRead():
                is_present = (request.round_number or 1) <= state.final.round_number
            case reads.RoundRead():
                is_present = request.round_number <= state.last_opened_round
            case _:
                return
        if is_present:
            raise ViolationError(Check.ERROR_MEANING, f"not_found for {request}, which exists")

    def check_assignment(self, assignment: Assignment | None, log_index: int) -> None:
        state = self._timeline.states[log_index]
        attempt, commit = state.open_attempt, state.head.commit
        actual = assignment and (assignment.round_number, assignment.open_index)
        expected = attempt and (attempt.round_number, attempt.open_index)
        require_equal(Check.SINGLE_STATE, "the assigned (round, open_index)", actual, expected)
        if assignment:
            require_fields(
                Check.SINGLE_STATE,
                assignment,
                base_digest=state.head.weights_digest,
                stripe_weights=state.head.checkpoint.stripe_weights,
                parent_digest=commit and commit.base_digest,
                stripe_deltas=tuple(result.delta for result in commit.results) if commit else (),
            )

    def _check_status(self, status: reads.Status, log_index: int) -> None:
        state = self._timeline.states[log_index]
        require_fields(
            Check.FINAL_ROUND,
            status,
            final_round=state.final.round_number,
            final_checkpoint_digest=state.final.checkpoint_digest,
        )
        require_fields(
            Check.SINGLE_STATE,
            status,
            head_round=state.head.round_number,
            head_checkpoint_digest=state.head.checkpoint_digest,
            open_round=state.open_attempt and state.open_attempt.round_number,
            non_final_round_count=state.last_opened_round - state.final.round_number,
            conviction_count=len(self._timeline.list_convicted(log_index)),
            advisory_count=len(self._timeline.list_advisories(log_index)),
        )
        history_bound = self._timeline.run.manifest.policy.history_bound
        is_delayed = state.terms.is_paused or status.non_final_round_count >= history_bound
        is_idle = status.head_round == state.last_opened_round != state.terms.last_round
        if is_delayed and is_idle and status.waiting_for is None:
            raise ViolationError(Check.PROGRESS, "waiting_for does not say why no round opens")

    def _check_duties(self, participant_index: int, duties: Duties, log_index: int) -> None:
        timeline, state = self._timeline, self._timeline.states[log_index]
        require_fields(Check.FINAL_ROUND, duties, final_round=state.final.round_number)
        credit = bisect_right(timeline.credit_indexes.get(participant_index, ()), log_index)
        require_fields(Check.HONEST_WORK_KEPT, duties, credited_round_count=credit)
        is_revoked = participant_index in state.terms.revocations
        require_fields(Check.OWNER_ORDER, duties, is_revoked=is_revoked)
        is_convicted = timeline.is_convicted(participant_index, log_index)
        check = Check.OFFENDER_CONVICTED if is_convicted else Check.CONVICTION_EVIDENCE
        require_fields(check, duties, is_convicted=is_convicted)
        self.check_assignment(duties.assignment, log_index)
        if duties.deltas:  # The history holds the digest of each.
            digests, assignment = tuple(map(bytes, duties.deltas)), duties.assignment
            expected = assignment.stripe_deltas if assignment else ()
            require_equal(Check.IMMUTABLE_OBJECT, "the attached deltas' digests", digests, expected)
        attempt = state.open_attempt
        for host in duties.open_slots:
            if not (
                attempt and timeline.can_fill_slot(attempt, host, participant_index, log_index)
            ):
                message = f"open_slots offers the slot of host {host}, which it cannot fill"
                raise ViolationError(Check.CONTRIBUTION_SET, message)
        for task in duties.audits:
            self._check_audit_task(participant_index, task, log_index)
        # The load test may end during a dispute that began in its last round.
        if log_index < timeline.states[-1].final.open_index:
            for dispute in duties.disputes:
                self._check_dispute_outcome(dispute.header.body)

    def _check_dispute_outcome(self, header: Header) -> None:
        challengers = (index for item, index in self._timeline.challenge_indexes if item == header)
        if self._timeline.conviction_indexes.keys().isdisjoint(
            (header.executor_index, *challengers)
        ):
            message = f"the dispute of executor {header.executor_index} convicted nobody"
            raise ViolationError(Check.OFFENDER_CONVICTED, message)

    def _check_audit_task(self, auditor_index: int, task: AuditTask, log_index: int) -> None:
        header, slot = task.header.body, task.header.body.slot
        subject = f"the {task.reason} audit of host {slot.host_index} in round {slot.round_number}"
        if auditor_index in (slot.host_index, header.executor_index):
            raise ViolationError(Check.INDEPENDENT_AUDITOR, f"{subject} is its own work")
        if task.reason == AuditReason.SAMPLE:
            accepted = self._timeline.find_accepted(header)
            if accepted is None or accepted.sample_index > log_index:
                raise ViolationError(Check.BEACON_DRAWS, f"the beacon did not draw {subject}")
        final_round = self._timeline.states[-1].final.round_number
        if task.reason not in _REQUIRED_REASONS or slot.round_number > final_round:
            return
        attempt = self._timeline.attempts[slot.round_number][-1]
        if attempt.find_header(slot.host_index, log_index) == header and not any(
            log_index < pass_index < attempt.final_index
            for pass_index, _ in attempt.slots[slot.host_index].passes
        ):
            raise ViolationError(Check.REQUIRED_AUDITS, f"{subject} had not passed at finality")

    def _check_rounds(
        self, request: reads.RoundsRead, reply: reads.RoundsReply, log_index: int
    ) -> None:
        last_round = self._timeline.states[log_index].last_opened_round
        numbers = range(request.first_round, last_round + 1, request.stride)[: request.max_count]
        if not min(1, len(numbers)) <= len(reply.rounds) <= len(numbers):
            message = f"it lists {len(reply.rounds)} of {len(numbers)} rounds"
            raise ViolationError(Check.SINGLE_STATE, message)
        for round_number, summary in zip(numbers, reply.rounds, strict=False):
            self._check_summary(round_number, summary, log_index)

    def _check_summary(
        self, round_number: int, summary: reads.RoundSummary, log_index: int
    ) -> RoundAttempt:
        attempt = self._timeline.find_attempt(round_number, log_index)
        if attempt is None:
            raise ViolationError(Check.SINGLE_STATE, f"round {round_number} has not opened")
        phase = attempt.get_phase(log_index)
        check = Check.FINAL_ROUND if phase == Phase.FINAL else Check.SINGLE_STATE
        require_fields(check, summary, round_number=round_number, phase=phase)
        is_committed = phase in (Phase.COMMITTED, Phase.FINAL)
        require_fields(
            check,
            summary,
            commit=attempt.commit if is_committed else None,
            weights_digest=attempt.weights_digest if is_committed else None,
            checkpoint_digest=attempt.checkpoint_digest if is_committed else None,
        )
        if phase != Phase.ABANDONED:
            require_fields(check, summary, base_digest=attempt.base_digest)
            count = len(attempt.list_headers(log_index) if phase == Phase.OPEN else attempt.slots)
            require_fields(Check.CONTRIBUTION_SET, summary, contribution_count=count)
        return attempt

    def _check_certificate(
        self, round_number: int | None, certificate: Certificate, log_index: int
    ) -> None:
        finalization = certificate.finalization
        latest_round = self._timeline.states[log_index].final.round_number
        require_fields(Check.CERTIFICATE, finalization, round_number=round_number or latest_round)
        if (as_of_index := finalization.as_of.log_index) > log_index:
            raise ViolationError(Check.CERTIFICATE, f"as_of has the later log_index={as_of_index}")
        self._verify_cached(encode(certificate))

    def _verify_certificate(self, encoded_certificate: bytes) -> None:
        timeline, certificate = self._timeline, decode(encoded_certificate, Certificate)
        require_fields(Check.CERTIFICATE, certificate, manifest=timeline.run.signed_manifest)
        try:
            verify_certificate(certificate, timeline.run.manifest.owner_key)
        except VerificationError as error:
            raise ViolationError(Check.CERTIFICATE, str(error)) from error
        finalization = certificate.finalization
        state = timeline.states[finalization.as_of.log_index]
        require_fields(Check.CERTIFICATE, finalization.as_of, chain_digest=state.chain_digest)
        if (round_number := finalization.round_number) > state.final.round_number:
            raise ViolationError(Check.CERTIFICATE, f"certified round {round_number} is not final")
        attempt = timeline.attempts[round_number][-1]
        require_fields(
            Check.CERTIFICATE,
            finalization,
            checkpoint=attempt.checkpoint,
            contribution_root=attempt.contribution_root,
            contribution_count=len(attempt.slots),
        )
        passed_count = sum(bool(accepted.passes) for accepted in attempt.slots.values())
        if (claimed_count := finalization.reexecuted_count) > passed_count:
            message = f"reexecuted_count={claimed_count}, but {passed_count} slots have a pass"
            raise ViolationError(Check.REQUIRED_AUDITS, message)
        self._check_lineage_claims(finalization)

    def _check_lineage_claims(self, finalization: Finalization) -> None:
        timeline, round_number = self._timeline, finalization.round_number
        log_index = finalization.as_of.log_index
        attempts = timeline.list_final_attempts()[:round_number]
        slots = [accepted for attempt in attempts for accepted in attempt.slots.values()]
        unaudited = [item.header.executor_index for item in slots if not item.is_reexecuted]
        convicted = set(timeline.list_convicted(log_index))
        advisories = timeline.list_advisories(log_index)
        require_fields(
            Check.CERTIFICATE,
            finalization,
            reexecuted_count=sum(item.is_reexecuted for item in attempts[-1].slots.values()),
            lineage_contribution_count=len(slots),
            lineage_reexecuted_count=len(slots) - len(unaudited),
            unaudited_convicted_count=sum(index in convicted for index in unaudited),
            advisories=tuple(item for item in advisories if item.slot.round_number <= round_number),
        )
        orders = timeline.states[log_index].terms.applied_orders
        expected = [order for order in orders if isinstance(order.action, ReplaceReplicaKey)]
        actual = [signed.body for signed in finalization.key_replacements]
        require_equal(Check.CERTIFICATE, "key_replacements", actual, expected)

    def _check_inclusion(
        self, request: reads.InclusionRead, proof: InclusionProof, log_index: int
    ) -> None:
        self._check_certificate(request.round_number, proof.certificate, log_index)
        require_fields(Check.CERTIFICATE, proof.header.body.slot, host_index=request.host_index)
        leaf = hash_header(self._timeline.run.run_id, proof.header.body)
        root = proof.certificate.finalization.contribution_root
        try:
            verify_merkle_proof(root, leaf, proof.merkle_proof)
        except VerificationError as error:
            raise ViolationError(Check.CERTIFICATE, str(error)) from error
