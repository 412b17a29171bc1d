"""P5, and the meaning of each reply: every reply agrees with the model at its own position."""

from collections import defaultdict
from contextlib import suppress
from functools import cache

from msgspec.structs import replace

from roundledger.harness.checker.duties import DutyChecker
from roundledger.harness.checker.groups import check_wrong_node
from roundledger.harness.checker.reads import ReadChecker
from roundledger.harness.checker.uploads import STATUS_BY_PHASE
from roundledger.protocol.api import nodes, participation, stripes
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.api.stripes import ContributionStatus
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    EpochSupersededError,
    InvalidRequestError,
    RequestError,
    RoundClosedError,
    StaleBaseError,
    UnavailableError,
    WrongNodeError,
)
from roundledger.protocol.signatures import verify_signature
from roundledger.server.aggregator.endpoints import FETCH_BACKUP
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_coding import encode_sum
from roundledger.verify.evidence.certificates import verify_certificate
from tests.simulation.checkers import require_condition, require_equal
from tests.simulation.checkers.durability import StripeSources


class ReplyChecker:
    def __init__(self, timeline, oracle, durability):
        self._timeline = timeline
        self._manifest = timeline.run.manifest
        self._reads = ReadChecker(timeline)
        self._duties = DutyChecker(timeline)
        self._oracle = oracle
        self._durability = durability
        # Honest participants, until the owner revokes them.
        self.eligible_indexes = set()
        # The nodes whose writes may have failed.
        self.failing_disk_names = set()
        # By slot and executor, then by header: the nodes that are obliged to remember it.
        self.header_holders = defaultdict(lambda: defaultdict(set))
        self.is_authentic = cache(self._verify_header)

    def _verify_header(self, signed_header):
        with suppress(KeyError, VerificationError):
            executor = self._timeline.members[signed_header.body.executor_index]
            return bool(
                verify_signature(self._timeline.run.run_id, signed_header, executor.public_key)
            )
        return False

    def check_reply(self, node_name, endpoint, request, reply, min_log_index):
        """`reply` may be a `RequestError`. Any answer must include `min_log_index`."""
        if isinstance(reply, stripes.ByteRange):
            self._check_bytes(endpoint, request, reply)
        elif endpoint is stripes.UPLOAD_STRIPE:
            if not self.is_authentic(request.header):
                is_refused = isinstance(reply, InvalidRequestError | UnavailableError)
                require_condition(is_refused, "P7", "a forged signature got %r", reply)
                return
            self._record_holder(node_name, request.header, reply)
        position = getattr(reply, "position", None)
        if isinstance(reply, WrongNodeError):
            groups = self._timeline.states[position.log_index].terms.groups
            check_wrong_node(groups, node_name, request)
        if position is None or isinstance(reply, UnavailableError):
            return
        subject = f"{endpoint.name} at {node_name}"
        is_committed = position.log_index < len(self._timeline.states)
        require_condition(is_committed, "P1", "%s has the uncommitted %s", subject, position)
        epoch = self._timeline.states[position.log_index].epoch
        require_equal(position.epoch, epoch, "P5", f"the epoch of {subject}")
        if isinstance(reply, RequestError):
            self._check_error(request, reply, position.log_index)
            return
        if getattr(reply, "is_serving", True):
            min_log_index = max(min_log_index, getattr(request, "min_log_index", 0))
            is_current = position.log_index >= min_log_index
            require_condition(is_current, "P5", "%s is behind index %d", subject, min_log_index)
            is_pinned = getattr(request, "epoch", None) in (None, epoch)
            require_condition(is_pinned, "P5", "%s ignores the epoch of %s", subject, request)
        self._check_content(request, reply, position.log_index)

    def check_unreliable_certificate(self, certificate):
        """A node with a wrong value may serve a certificate that is invalid, but none that lies."""
        with suppress(VerificationError):
            verify_certificate(certificate, self._manifest.owner_key)
            self._reads.verify_certificate(encode(certificate))

    def _check_content(self, request, reply, log_index):
        match reply:
            case nodes.FollowReply() if reply.entries:
                expected = self._timeline.entries[request.first_index : log_index + 1]
                is_committed = list(reply.entries) == expected[: len(reply.entries)]
                require_condition(is_committed, "P1", "%s got uncommitted entries", request)
            case participation.Duties():
                digests = tuple(map(hash_object, reply.deltas))
                self._duties.check_duties(request, replace(reply, deltas=digests), log_index)
            case stripes.UploadReply():
                self._check_upload(request, reply.status, log_index)
            case _:
                self._reads.check_reply(request, reply, log_index)

    def _check_bytes(self, endpoint, request, reply):
        if endpoint is stripes.GET_STRUCK_UPDATE:
            contributions = self._timeline.iterate_round_contributions(request.round_number)
            payloads = [
                self._oracle.list_payloads(item.header)[request.stripe_index]
                for item in contributions
                if item.is_struck and item.header.update_digest == request.digest
            ]
            expected = [item[request.offset :][: request.max_bytes] for item in payloads]
            require_condition(reply.data in expected, "P3", "%s got no struck update", request)
        elif endpoint in (stripes.GET_SUM, FETCH_BACKUP):
            recipe, index = self._timeline.run.manifest.recipe, request.stripe_index
            stripe_sum, headers = StripeSum(recipe, index), self._find_committed_headers(request)
            payloads = [self._oracle.list_payloads(item)[index] for item in headers]
            stripe_sum.add_payloads(payloads)
            is_exact = reply.data == encode_sum(stripe_sum)[request.offset :][: request.max_bytes]
            if endpoint is FETCH_BACKUP:
                is_exact |= reply.data == b"".join(payloads)[request.offset :][: request.max_bytes]
            require_condition(is_exact, "P3", "%s got another sum than was committed", request)
        elif isinstance(request, stripes.ObjectRead) and len(reply.data) == reply.total_bytes:
            require_equal(hash_object(reply.data), request.digest, "P5", "an object's digest")
        elif isinstance(request, stripes.UpdatesRead):
            payloads = map(self._oracle.list_payloads, self._find_committed_headers(request))
            updates = b"".join(item[request.stripe_index] for item in payloads)
            is_exact = reply.data == updates[request.offset :][: request.max_bytes]
            require_condition(is_exact, "P3", "%s got other bytes than were accepted", request)

    def _find_committed_headers(self, request):
        matches = (
            attempt.list_headers(attempt.seal_index)
            for attempt in reversed(self._timeline.attempts[request.round_number])
            if attempt.commit
            if attempt.commit.results[request.stripe_index].aggregate == request.digest
            if getattr(request, "seal_index", None) in (None, attempt.commit.seal_index)
        )
        headers = next(matches, None)
        require_condition(headers is not None, "P1", "%s names no commit", request)
        return headers

    def _check_upload(self, upload, status, log_index):
        header = upload.header.body
        require_equal(
            status, self._find_status(header, log_index), "P2", f"the status of {header.slot}"
        )
        if status is ContributionStatus.STORED:
            groups = self._timeline.states[log_index].terms.groups
            group_names = StripeSources(groups[upload.proof.leaf_index])
            payload = bytes(upload.payload) or self._oracle.get_payload(
                header, upload.proof.leaf_index
            )
            self._durability.check_stored("a stored stripe", payload, group_names)

    def _check_error(self, request, error, log_index):
        match request, error:
            case stripes.StripeUpload(), StaleBaseError() | RoundClosedError():
                status = self._find_status(request.header.body, log_index)
                is_true = status is None or (
                    status is ContributionStatus.STORED and isinstance(error, RoundClosedError)
                )
                require_condition(is_true, "P2", "%r refuses a slot that is %s", error, status)
                self._duties.check_assignment(error.assignment, log_index)
            case stripes.StripeUpload(), InvalidRequestError():
                header = request.header.body
                is_eligible = {
                    header.executor_index,
                    header.slot.host_index,
                } <= self.eligible_indexes
                require_condition(not is_eligible, "P7", "an honest upload got %r", error)
            case participation.EnrollRequest() | participation.PollRequest(), InvalidRequestError():
                if isinstance(request, participation.PollRequest):
                    index = request.presence.body.participant_index
                else:
                    index = request.enrollment.invite.body.fixed_index
                is_eligible = index in self.eligible_indexes
                require_condition(not is_eligible, "P7", "an honest request got %r", error)
            case _, EpochSupersededError():
                require_condition(
                    request.epoch < error.position.epoch, "P5", "%s got %r", request, error
                )

    def _record_holder(self, node_name, signed_header, reply):
        is_refused = isinstance(reply, StaleBaseError | RoundClosedError | InvalidRequestError)
        must_keep = is_refused and node_name not in self.failing_disk_names
        if must_keep or self._durability.has_stored(node_name, signed_header.signature):
            header = signed_header.body
            self.header_holders[header.slot, header.executor_index][header].add(node_name)

    def _find_status(self, header, log_index):
        """Return the only successful status that an upload of `header` can have, or None."""
        attempt = self._timeline.find_attempt(header.slot.round_number, log_index)
        phase = attempt and attempt.get_phase(log_index)
        if phase in (None, Phase.ABANDONED) or attempt.base_digest != header.slot.base_digest:
            return None
        accepted = attempt.find_header(header.slot.host_index, log_index)
        if accepted is None:
            return ContributionStatus.STORED if phase is Phase.OPEN else None
        if accepted.executor_index != header.executor_index:
            return ContributionStatus.SUPERSEDED
        return STATUS_BY_PHASE[phase] if accepted == header else None
