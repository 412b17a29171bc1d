"""Compares each ledger reply with the timeline at the one log index that the reply names."""

from functools import cache, lru_cache, partial
from typing import Any

from roundledger.harness.checker import participants
from roundledger.harness.checker.related_runs import check_parent_status
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api import attestations, browsing, reads
from roundledger.protocol.api.participation import ChallengeRequest
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.certificates import Certificate, Finalization, InclusionProof
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.merkle import verify_merkle_proof
from roundledger.protocol.nodes import ChangeReplicas
from roundledger.protocol.orders import ReplaceReplicaKey
from roundledger.verify.evidence.certificates import verify_certificate

MAX_CACHED_CERTIFICATES = 4096


class ReadChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._count_active_roles = cache(partial(participants.count_active_roles, timeline))
        self._count_passed_slots = cache(RoundAttempt.count_passed_slots)
        self.verify_certificate = lru_cache(MAX_CACHED_CERTIFICATES)(self._verify_certificate)

    def check_reply(self, request: Any, reply: object, log_index: int) -> None:
        timeline = self._timeline
        match reply:
            case reads.Status():
                self._check_status(reply, log_index)
            case reads.CertificateReply() | attestations.AttestationReply():
                self._check_certificate(request.round_number, reply.certificate, log_index)
                check_parent_status(timeline, reply.certificate.finalization, log_index)
            case attestations.LedgerNoticeReply():
                link_index = min(request.log_index or log_index, log_index)
                state, notice = timeline.states[link_index], reply.notice.body
                link = ChainLink(link_index, state.chain_digest)
                final_round = state.final.round_number
                require_fields(Check.CERTIFICATE, notice, link=link, final_round=final_round)
            case reads.InclusionReply():
                self._check_inclusion(request, reply.proof, log_index)
            case reads.RoundsReply():
                self._check_rounds(request, reply, log_index)
            case reads.RoundReply():
                attempt = self._check_summary(request.round_number, reply.summary, log_index)
                slots = timeline.list_lineage_slots(request.round_number, log_index)
                actual = [signed.body for signed in reply.headers]
                require_equal(Check.CONTRIBUTION_SET, "headers", actual, [i.header for i in slots])
                for host_index in reply.reexecuted_hosts:
                    participants.check_reexecution_claim(attempt.slots.get(host_index), log_index)
            case reads.ParticipantReply():
                participants.check_participant(timeline, reply, log_index)
            case browsing.RoundSlotsReply():
                participants.check_round_slots(timeline, request, reply, log_index)
            case browsing.HostSlotsReply():
                participants.check_host_slots(timeline, request, reply, log_index)
            case reads.EntriesReply():
                stop_index = min(request.first_index + len(reply.entries), log_index + 1)
                entries = tuple(timeline.entries[request.first_index : stop_index])
                require_fields(Check.DURABLE_LEDGER, reply, entries=entries)
            case reads.IncidentsReply():
                for conviction in reply.convictions:
                    participants.check_conviction(timeline, conviction)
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
            case reads.RoundRead() | browsing.RoundSlotsRead():
                is_present = request.round_number <= state.last_opened_round
            case reads.ParticipantRead():
                member = self._timeline.members.get(request.participant_index)
                is_present = member is not None and member.enroll_index <= log_index
            case ChallengeRequest():
                header = request.challenge.body.header.body
                slots = self._timeline.list_lineage_slots(header.slot.round_number, log_index)
                is_present = any(accepted.header == header for accepted in slots)
            case _:
                return
        if is_present:
            raise ViolationError(Check.ERROR_MEANING, f"not_found for {request}, which exists")

    def _check_status(self, status: reads.Status, log_index: int) -> None:
        state = self._timeline.states[log_index]
        require_fields(
            Check.FINAL_ROUND,
            status,
            final_round=state.final.round_number,
            final_checkpoint_digest=state.final.checkpoint_digest,
            is_run_complete=state.is_run_complete,
        )
        probation_count = self._timeline.count_keys_on_probation(log_index)
        require_fields(
            Check.SINGLE_STATE,
            status,
            head_round=state.head.round_number,
            head_checkpoint_digest=state.head.checkpoint_digest,
            open_round=state.open_attempts[-1].round_number if state.open_attempts else None,
            non_final_round_count=state.last_opened_round - state.final.round_number,
            conviction_count=len(self._timeline.list_convicted(log_index)) + probation_count,
            probation_key_count=probation_count,
            advisory_count=len(self._timeline.list_advisories(log_index)),
            time_ms=state.time_ms,
        )
        require_fields(Check.SINGLE_STATE, status, **self._count_active_roles(log_index))
        history_bound = self._timeline.run.manifest.policy.history_bound
        is_delayed = state.terms.is_paused or status.non_final_round_count >= history_bound
        is_idle = status.head_round == state.last_opened_round != state.terms.last_round
        if is_delayed and is_idle and status.waiting_for is None:
            raise ViolationError(Check.PROGRESS, "waiting_for does not say why no round opens")
        is_oldest_uncommitted = status.final_round == status.head_round < state.last_opened_round
        if is_oldest_uncommitted and status.finality_waiting_for is None:
            raise ViolationError(Check.PROGRESS, "finality_waiting_for names no reason")
        order_numbers = (order.sequence_number for order in state.terms.applied_orders)
        require_fields(Check.OWNER_ORDER, status, last_order_number=max(order_numbers, default=0))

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
        if phase == Phase.ABANDONED:
            require_fields(check, summary, contribution_count=0)
        else:
            require_fields(check, summary, base_digest=attempt.base_digest)
            count = len(attempt.list_headers(log_index) if phase == Phase.OPEN else attempt.slots)
            require_fields(Check.CONTRIBUTION_SET, summary, contribution_count=count)
            passed_count = self._count_passed_slots(attempt, min(log_index, attempt.final_index))
            _check_reexecuted_count(summary.reexecuted_count, passed_count)
        return attempt

    def _check_certificate(
        self, round_number: int | None, certificate: Certificate, log_index: int
    ) -> None:
        finalization = certificate.finalization
        latest_round = self._timeline.states[log_index].final.round_number
        require_fields(Check.CERTIFICATE, finalization, round_number=round_number or latest_round)
        if (as_of_index := finalization.as_of.log_index) > log_index:
            raise ViolationError(Check.CERTIFICATE, f"as_of has the later log_index={as_of_index}")
        self.verify_certificate(encode(certificate))

    def _verify_certificate(self, encoded_certificate: bytes) -> None:
        timeline, certificate = self._timeline, decode(encoded_certificate, Certificate)
        require_fields(Check.CERTIFICATE, certificate, manifest=timeline.run.signed_manifest)
        try:
            verify_certificate(certificate, timeline.run.manifest.owner_key)
        except VerificationError as error:
            raise ViolationError(Check.CERTIFICATE, str(error)) from error
        finalization = certificate.finalization
        as_of_index = finalization.as_of.log_index
        state = timeline.states[as_of_index]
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
        _check_reexecuted_count(
            finalization.reexecuted_count, attempt.count_passed_slots(as_of_index)
        )
        self._check_lineage_claims(finalization)

    def _check_lineage_claims(self, finalization: Finalization) -> None:
        timeline, round_number = self._timeline, finalization.round_number
        log_index = finalization.as_of.log_index
        attempts = timeline.list_final_attempts()[:round_number]
        slots = [accepted for attempt in attempts for accepted in attempt.slots.values()]

        def is_convicted_later(header: Header) -> bool:
            number = header.slot.round_number
            if log_index >= timeline.revision_index:
                return timeline.is_suspect(number, log_index, header.executor_index)
            return timeline.conviction_indexes.get(header.executor_index, [NEVER])[0] <= log_index

        doubtful: list[AcceptedHeader] = []
        unverified: list[AcceptedHeader] = []
        for item in slots:
            if timeline.is_still_verified(item, log_index):
                continue
            # Before revision 1, the ledger can lose a referee's pass, and then asks for it again.
            is_exact = timeline.is_final_under_revision(item.header.slot.round_number)
            if not item.has_referee_pass(log_index) or (is_exact and not item.is_reexecuted):
                doubtful.append(item)
                unverified.append(item)
            elif not is_exact:
                doubtful.append(item)
        bounds = [
            {
                "reexecuted_count": len(set(attempts[-1].slots.values()).difference(items)),
                "lineage_reexecuted_count": len(slots) - len(items),
                "unaudited_convicted_count": sum(is_convicted_later(item.header) for item in items),
            }
            for items in (doubtful, unverified)
        ]
        for name in bounds[0]:
            minimum, maximum = sorted(bound[name] for bound in bounds)
            count = getattr(finalization, name)
            require_equal(Check.CERTIFICATE, name, count, min(max(count, minimum), maximum))
        advisories = timeline.list_advisories(log_index)
        training = timeline.states[log_index].terms.training
        require_fields(
            Check.CERTIFICATE,
            finalization,
            additions=tuple(
                item
                for item in training
                if item.first_round <= round_number
                and (item.change.dataset or timeline.revision_3_index <= log_index)
            ),
            lineage_contribution_count=len(slots),
            advisories=tuple(item for item in advisories if item.slot.round_number <= round_number),
        )
        orders = timeline.states[log_index].terms.applied_orders
        expected = [
            order
            for order in orders
            if isinstance(order.action, ReplaceReplicaKey | ChangeReplicas)
        ]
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


def _check_reexecuted_count(claimed_count: int, passed_count: int) -> None:
    if claimed_count > passed_count:
        message = f"reexecuted_count={claimed_count}, but {passed_count} slots have a pass"
        raise ViolationError(Check.REQUIRED_AUDITS, message)
