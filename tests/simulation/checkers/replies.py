"""P5, and the meaning of each reply: every reply agrees with the model at its own position."""

from collections import defaultdict
from contextlib import suppress
from functools import cache

from roundledger.protocol.api import nodes, participation, reads, stripes
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.api.stripes import ContributionStatus
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    EpochSupersededError,
    InvalidRequestError,
    RequestError,
    RoundClosedError,
    StaleBaseError,
    UnavailableError,
)
from roundledger.protocol.signatures import verify_signature
from roundledger.verify.certificates import verify_certificate, verify_inclusion_proof
from tests.simulation.checkers import require_condition, require_equal

STATUS_BY_PHASE = {
    Phase.OPEN: ContributionStatus.ACCEPTED,
    Phase.SEALED: ContributionStatus.ACCEPTED,
    Phase.COMMITTED: ContributionStatus.COMMITTED,
    Phase.FINAL: ContributionStatus.FINAL,
}


class ReplyChecker:
    def __init__(self, state, log, lineage, oracle, durability):
        self._state = state
        self._manifest = state.manifest
        self._log = log
        self._lineage = lineage
        self._oracle = oracle
        self._durability = durability
        # Honest participants, until the owner revokes them.
        self.eligible_indexes = set()
        # The nodes whose writes may have failed.
        self.failing_disk_names = set()
        # By slot and executor, then by header: the nodes that are obliged to remember it.
        self.witnesses = defaultdict(lambda: defaultdict(set))
        self.is_authentic = cache(self._verify_header)

    def _verify_header(self, signed_header):
        with suppress(KeyError, VerificationError):
            executor = self._state.participants[signed_header.body.executor_index]
            return bool(verify_signature(self._state.run_id, signed_header, executor.public_key))
        return False

    def check_reply(self, node_name, endpoint, request, reply, min_log_index):
        """`reply` may be a `RequestError`. Any answer must include `min_log_index`."""
        if isinstance(reply, stripes.ByteRange):
            self._check_bytes(request, reply)
        elif endpoint is stripes.UPLOAD_STRIPE:
            if not self.is_authentic(request.header):
                is_refused = isinstance(reply, InvalidRequestError | UnavailableError)
                require_condition(is_refused, "P7", "a forged signature got %r", reply)
                return
            self._record_witness(node_name, request.header, reply)
        position = getattr(reply, "position", None)
        if position is None or isinstance(reply, UnavailableError):
            return
        subject = f"{endpoint.name} at {node_name}"
        is_committed = position.log_index <= len(self._log)
        require_condition(is_committed, "P1", "%s has the uncommitted %s", subject, position)
        view = self._lineage.views[position.log_index]
        require_equal(position.epoch, view.epoch, "P5", f"the epoch of {subject}")
        if isinstance(reply, RequestError):
            self._check_error(request, reply, view)
            return
        if getattr(reply, "is_serving", True):
            min_log_index = max(min_log_index, getattr(request, "min_log_index", 0))
            is_current = position.log_index >= min_log_index
            require_condition(is_current, "P5", "%s is behind index %d", subject, min_log_index)
            is_pinned = getattr(request, "epoch", None) in (None, view.epoch)
            require_condition(is_pinned, "P5", "%s ignores the epoch of %s", subject, request)
        self._check_content(request, reply, view)

    def _check_content(self, request, reply, view):
        match reply:
            case reads.EntriesReply() | nodes.FollowReply() if reply.entries:
                expected = self._log[request.first_index - 1 : reply.position.log_index]
                is_committed = list(reply.entries) == expected[: len(reply.entries)]
                require_condition(is_committed, "P1", "%s got uncommitted entries", request)
            case participation.Duties():
                self._check_assignment(reply.assignment, view)
                is_convicted = request.presence.body.participant_index in view.convicted_indexes
                require_equal(reply.is_convicted, is_convicted, "P7", "Duties.is_convicted")
            case stripes.UploadReply():
                self._check_upload(request, reply.status, view)
            case reads.Status():
                self._check_status(reply, view)
            case reads.RoundsReply():
                numbers = range(request.first_round, len(view.rounds) + 1, request.stride)
                require_equal(bool(reply.rounds), bool(numbers), "P5", "the presence of rounds")
                for offset, summary in enumerate(reply.rounds):
                    self._check_summary(summary, numbers[offset], view)
            case reads.RoundReply():
                self._check_summary(reply.summary, request.round_number, view)
                headers = view.rounds[request.round_number].headers
                expected = [headers[host] for host in sorted(headers)]
                require_equal([item.body for item in reply.headers], expected, "P5", "the headers")
            case reads.IncidentsReply():
                convicted = {conviction.participant_index for conviction in reply.convictions}
                expected = view.convicted_indexes, view.epoch
                require_equal((convicted, len(reply.rollbacks)), expected, "P5", "the incidents")
            case reads.CertificateReply():
                verified = verify_certificate(reply.certificate, self._manifest.owner_key)
                self._check_finalization(verified, request.round_number or view.final_round, view)
            case reads.InclusionReply():
                verified = verify_inclusion_proof(reply.proof, self._manifest.owner_key)
                self._check_finalization(verified, request.round_number, view)
                expected = view.rounds[request.round_number].headers.get(request.host_index)
                require_equal(reply.proof.header.body, expected, "P3", "the included header")

    def check_unreliable_certificate(self, certificate):
        """A node with a wrong value may serve a certificate that is invalid, but none that lies."""
        with suppress(VerificationError):
            verified = verify_certificate(certificate, self._manifest.owner_key)
            round_number = verified.finalization.round_number
            self._check_finalization(verified, round_number, self._lineage.views[-1])

    def _build_checkpoint(self, round_number, view):
        if round_number == 0:
            return self._manifest.initial_checkpoint
        return build_checkpoint(view.rounds[round_number].results)

    def _check_status(self, status, view):
        for number, digest, expected_number in (
            (status.final_round, status.final_checkpoint_digest, view.final_round),
            (status.head_round, status.head_checkpoint_digest, view.head_round),
        ):
            expected_digest = self._build_checkpoint(expected_number, view).compute_digest()
            require_equal((number, digest), (expected_number, expected_digest), "P5", "the status")

    def _check_summary(self, summary, round_number, view):
        phase, base_digest, headers, results = view.rounds[round_number]
        require_equal(
            (summary.round_number, summary.phase, summary.base_digest, summary.contribution_count),
            (round_number, phase, base_digest, len(headers)),
            "P5",
            "a round's summary",
        )
        actual_results = summary.commit and summary.commit.results
        require_equal(actual_results, results, "P5", f"the commit of round {round_number}")

    def _check_finalization(self, verified, round_number, view):
        is_final = round_number <= view.final_round
        require_condition(is_final, "P3", "non-final round %d has a certificate", round_number)
        actual = verified.finalization.round_number, verified.finalization.checkpoint
        expected = round_number, self._build_checkpoint(round_number, view)
        require_equal(actual, expected, "P3", "the certified checkpoint")

    def _check_assignment(self, assignment, view):
        round_, expected = view.rounds.get(view.head_round + 1), None
        if round_ and round_.phase is Phase.OPEN:
            stripe_weights = self._build_checkpoint(view.head_round, view).stripe_weights
            expected = view.head_round + 1, round_.base_digest, stripe_weights
        if assignment:
            assignment = assignment.round_number, assignment.base_digest, assignment.stripe_weights
        require_equal(assignment, expected, "P5", "the assignment")

    def _check_bytes(self, request, reply):
        if isinstance(request, stripes.ObjectRead) and len(reply.data) == reply.total_bytes:
            require_equal(hash_object(reply.data), request.digest, "P5", "an object's digest")
        elif isinstance(request, stripes.UpdatesRead):
            headers = self._find_committed_headers(request)
            payloads = [self._oracle.list_payloads(headers[host]) for host in sorted(headers)]
            updates = b"".join(item[request.stripe_index] for item in payloads)
            is_exact = reply.data == updates[request.offset :][: request.max_bytes]
            require_condition(is_exact, "P3", "%s got other bytes than were accepted", request)

    def _find_committed_headers(self, request):
        rounds = (view.rounds.get(request.round_number) for view in reversed(self._lineage.views))
        matches = (
            round_.headers
            for round_ in rounds
            if round_ and round_.results
            if round_.results[request.stripe_index].aggregate == request.digest
        )
        headers = next(matches, None)
        require_condition(headers is not None, "P1", "%s names no commit", request)
        return headers

    def _check_upload(self, upload, status, view):
        header = upload.header.body
        require_equal(status, _find_status(header, view), "P2", f"the status of {header.slot}")
        if status is ContributionStatus.STORED:
            group_names = self._manifest.list_group_names(upload.proof.leaf_index)
            payload = (
                bytes(upload.payload) or self._oracle.list_payloads(header)[upload.proof.leaf_index]
            )
            self._durability.check_stored("a stored stripe", payload, group_names)

    def _check_error(self, request, error, view):
        match request, error:
            case stripes.StripeUpload(), StaleBaseError() | RoundClosedError():
                status = _find_status(request.header.body, view)
                is_true = status is None or (
                    status is ContributionStatus.STORED and isinstance(error, RoundClosedError)
                )
                require_condition(is_true, "P2", "%r refuses a slot that is %s", error, status)
                self._check_assignment(error.assignment, view)
            case stripes.StripeUpload(), InvalidRequestError():
                header = request.header.body
                is_eligible = {
                    header.executor_index,
                    header.slot.host_index,
                } <= self.eligible_indexes
                require_condition(not is_eligible, "P7", "an honest upload got %r", error)
            case participation.EnrollRequest() | participation.PollRequest(), InvalidRequestError():
                signed = getattr(request, "presence", None) or request.enrollment.invite
                is_eligible = signed.body.participant_index in self.eligible_indexes
                require_condition(not is_eligible, "P7", "an honest request got %r", error)
            case _, EpochSupersededError():
                require_condition(request.epoch < view.epoch, "P5", "%s got %r", request, error)

    def _record_witness(self, node_name, signed_header, reply):
        is_refused = isinstance(reply, StaleBaseError | RoundClosedError | InvalidRequestError)
        must_keep = is_refused and node_name not in self.failing_disk_names
        if must_keep or self._durability.has_stored(node_name, signed_header.signature):
            header = signed_header.body
            self.witnesses[header.slot, header.executor_index][header].add(node_name)


def _find_status(header, view):
    """Return the only successful status that an upload of `header` can have, or None."""
    round_ = view.rounds.get(header.slot.round_number)
    if round_ is None or round_.base_digest != header.slot.base_digest:
        return None
    accepted = round_.headers.get(header.slot.host_index)
    if accepted is None:
        return ContributionStatus.STORED if round_.phase is Phase.OPEN else None
    if accepted.executor_index != header.executor_index:
        return ContributionStatus.SUPERSEDED
    return STATUS_BY_PHASE[round_.phase] if accepted == header else None
