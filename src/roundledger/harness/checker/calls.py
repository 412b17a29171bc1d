"""The checks that apply to every call, and the dispatch to those of its endpoint."""

from typing import Any

from roundledger.harness.checker.downloads import DownloadChecker
from roundledger.harness.checker.duties import DutyChecker
from roundledger.harness.checker.groups import check_wrong_node
from roundledger.harness.checker.ledger_time import LedgerTimeChecker
from roundledger.harness.checker.mirror import MirrorChecker
from roundledger.harness.checker.order_effects import OrderEffectChecker
from roundledger.harness.checker.profiles import ProfileChecker
from roundledger.harness.checker.queues import QueueChecker
from roundledger.harness.checker.reads import ReadChecker
from roundledger.harness.checker.rebuilds import RebuildChecker
from roundledger.harness.checker.restarts import RestartChecker
from roundledger.harness.checker.rounds import NEVER
from roundledger.harness.checker.sessions import SessionChecker
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.uploads import UploadChecker
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    ViolationLog,
    require_equal,
    require_fields,
)
from roundledger.harness.loadtest.history import Call, Summary
from roundledger.protocol import replies
from roundledger.protocol.api.participation import (
    ChallengeRequest,
    EnrollRequest,
    OrderRequest,
    PollRequest,
)
from roundledger.protocol.api.reads import Status
from roundledger.protocol.api.stripes import (
    ByteRange,
    DatasetRead,
    ObjectRead,
    RangeRead,
    StripeUpload,
    UpdatesRead,
)
from roundledger.protocol.audits import Challenge
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.replies import ErrorReply, Position


class CallChecker:
    def __init__(self, timeline: Timeline, summary: Summary, log: ViolationLog) -> None:
        self._timeline = timeline
        self._log = log
        self._cheaters = {p.participant_index for p in summary.participants if not p.is_honest}
        self._reads = ReadChecker(timeline)
        self._duties = DutyChecker(timeline)
        self._downloads = DownloadChecker(
            timeline, summary.retention_rounds, archive_sums=summary.archive_sums
        )
        self._mirror = MirrorChecker(timeline)
        self._uploads = UploadChecker(timeline, summary.faults)
        self._orders = OrderEffectChecker(timeline)
        self._profiles = ProfileChecker(timeline)
        self._queues = QueueChecker()
        self._rebuilds = RebuildChecker(timeline)
        self._sessions = SessionChecker()
        self._faults = summary.faults
        self._times = LedgerTimeChecker(timeline)
        self._restarts = RestartChecker(summary.faults)

    def check_call(self, call: Call) -> None:
        request, reply = call.decode_request(), call.decode_reply()
        position = getattr(reply or call.error, "position", None)
        self._times.observe_call(call, request, position)
        self._queues.observe_call(call)
        if isinstance(request, DatasetRead) and reply:
            self._orders.observe_chunk(call, request)
        try:
            self._rebuilds.check_call(call, request)
            self._mirror.check_call(call, request, reply)
            if isinstance(reply, ByteRange) and call.bulk:
                self._downloads.check_range(call.endpoint_name, request, reply, call.bulk)
            if position:
                self._check_position(position)
                if call.error:
                    self._check_error(call, request, call.error, position)
                else:
                    self._check_reply(call, request, reply, position)
            if isinstance(request, StripeUpload) and call.participant_index not in self._cheaters:
                self._uploads.check_honest_request(request)
        except ViolationError as error:
            source = f"{call.endpoint_name} of {call.client_name} at {call.node_name}"
            location = f", log_index={position.log_index}" if position else ""
            self._log.add_violation(error.check, f"{source}{location}: {error}")

    def check_timing(self, report_timeout_ms: int) -> None:
        """Run the checks that need all calls, or none."""
        self._times.check_times(self._faults, report_timeout_ms, self._log)
        self._restarts.check_answers(self._times.first_seen_seconds, self._log)
        self._queues.check_queues(self._log)
        self._downloads.check_sums(self._log)
        self._orders.check_served_chunks(self._log)
        self._orders.check_accepted_headers(self._log)

    def _check_position(self, position: Position) -> None:
        states = self._timeline.states
        if position.log_index >= len(states):
            raise ViolationError(Check.DURABLE_LEDGER, f"the ledger ends at {len(states) - 1}")
        require_fields(Check.EPOCH, position, epoch=states[position.log_index].epoch)

    def _check_reply(self, call: Call, request: Any, reply: Any, position: Position) -> None:
        # A replica that cannot serve still reports its status, and marks it as stale.
        if not isinstance(reply, Status) or reply.is_serving:
            self._restarts.observe_answer(call, position.log_index)
            _check_freshness(request, position)
        self._orders.check_reply(call, request, reply, position.log_index)
        if isinstance(request, StripeUpload):
            self._uploads.check_status(request.header.body, reply.status, position.log_index)
        elif isinstance(request, PollRequest):
            self._duties.check_duties(request, reply, position.log_index)
        elif isinstance(request, EnrollRequest):
            self._check_enrollment(request.enrollment, reply.participant_index, position.log_index)
        elif isinstance(request, ChallengeRequest):
            self._check_challenge(request.challenge.body, position.log_index)
        elif isinstance(request, OrderRequest):
            terms = self._timeline.states[position.log_index].terms
            if request.order.body not in terms.applied_orders:
                raise ViolationError(Check.DURABLE_ACKNOWLEDGEMENT, "the order is not in force")
        else:
            self._reads.check_reply(request, reply, position.log_index)
            self._profiles.check_reply(request, reply, position.log_index)
        # A scenario drops replies of participants only.
        if call.participant_index is None and None not in self._cheaters:
            self._sessions.check_reply(call, request, position.log_index)

    def _check_error(self, call: Call, request: Any, error: ErrorReply, position: Position) -> None:
        match error.code:
            case replies.UnavailableError.code | replies.InProgressError.code:
                pass
            case replies.WrongNodeError.code:
                groups = self._timeline.states[position.log_index].terms.groups
                check_wrong_node(groups, call.node_name, request)
            case replies.QueuedError.code:
                if not (isinstance(request, RangeRead | StripeUpload) and error.retry_after_ms):
                    message = "queued for no transfer, or without retry_after_ms"
                    raise ViolationError(Check.ERROR_MEANING, message)
            case replies.InvalidRequestError.code | replies.TooLargeError.code:
                terms = self._timeline.states[position.log_index].terms
                is_barred = call.participant_index in terms.revocations and isinstance(
                    request, EnrollRequest | ChallengeRequest
                )
                if isinstance(request, ChallengeRequest):
                    is_barred |= terms.has_removed_data(request.challenge.body.header.body.slot)
                if not (is_barred or call.participant_index in self._cheaters):
                    message = f"{error.code} for an honest request: {error.message}"
                    raise ViolationError(Check.ERROR_MEANING, message)
            case replies.NotFoundError.code:
                _check_freshness(request, position)
                if isinstance(request, ObjectRead | UpdatesRead):
                    self._downloads.check_not_found(call.endpoint_name, request, position.log_index)
                    self._downloads.observe_not_found(call, request, position.log_index)
                else:
                    self._reads.check_not_found(request, position.log_index)
            case replies.StaleBaseError.code | replies.RoundClosedError.code:
                _check_freshness(request, position)
                if isinstance(request, StripeUpload):
                    header = request.header.body
                    self._uploads.check_refusal(call, header, error.code, position.log_index)
                    self._duties.check_assignment(error.assignment, position.log_index)
            case replies.EpochSupersededError.code:
                pinned_epoch = getattr(request, "epoch", None)
                if pinned_epoch is None or pinned_epoch >= position.epoch:
                    message = f"{error.code} in epoch {position.epoch} for epoch={pinned_epoch}"
                    raise ViolationError(Check.PINNED_EPOCH, message)
            case _:
                raise ViolationError(Check.ERROR_MEANING, f"undocumented code {error.code!r}")

    def _check_enrollment(self, enrollment: Enrollment, index: int, log_index: int) -> None:
        member = self._timeline.members.get(index)
        key = member.public_key if member and member.enroll_index <= log_index else None
        require_equal(Check.DURABLE_ACKNOWLEDGEMENT, "the enrolled key", key, enrollment.public_key)

    def _check_challenge(self, challenge: Challenge, log_index: int) -> None:
        timeline, header = self._timeline, challenge.header.body
        parties = (header.executor_index, challenge.challenger_index)
        if not (
            timeline.challenge_indexes.get((header, parties[1]), NEVER) <= log_index
            or any(timeline.is_convicted(party, log_index) for party in parties)
            or any(item.slot == header.slot for item in timeline.list_advisories(log_index))
        ):
            raise ViolationError(Check.DURABLE_ACKNOWLEDGEMENT, "the challenge is not logged")


def _check_freshness(request: object, position: Position) -> None:
    if position.log_index < (min_log_index := getattr(request, "min_log_index", 0)):
        raise ViolationError(Check.MIN_LOG_INDEX, f"the request has min_log_index={min_log_index}")
    if (pinned_epoch := getattr(request, "epoch", None)) is not None:
        require_fields(Check.PINNED_EPOCH, position, epoch=pinned_epoch)
