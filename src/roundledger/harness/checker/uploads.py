"""Checks what each answer to an upload promises."""

from collections.abc import Sequence

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationError
from roundledger.harness.loadtest.history import Call, FaultRecord
from roundledger.harness.loadtest.scenario import FaultKind
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.api.stripes import ContributionStatus, StripeUpload
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.replies import RoundClosedError, StaleBaseError

STATUS_BY_PHASE = {
    Phase.ABANDONED: ContributionStatus.ACCEPTED,
    Phase.OPEN: ContributionStatus.ACCEPTED,
    Phase.SEALED: ContributionStatus.ACCEPTED,
    Phase.COMMITTED: ContributionStatus.COMMITTED,
    Phase.FINAL: ContributionStatus.FINAL,
}
_LOSSY_KINDS = (FaultKind.WIPE, FaultKind.RESTORE, FaultKind.FLIP_BITS, FaultKind.FULL_DISK)


class UploadChecker:
    """That an accepted slot reaches the final lineage is checked at each seal, not here."""

    def __init__(self, timeline: Timeline, faults: Sequence[FaultRecord]) -> None:
        self._timeline = timeline
        self._faults = faults
        # The first answered header of each (slot, executor index), and its reply's log index.
        self._answered: dict[tuple[Slot, int], tuple[Header, int]] = {}
        # The first header that each honest (slot, executor index) sent.
        self._sent_headers: dict[tuple[Slot, int], Header] = {}

    def check_honest_request(self, upload: StripeUpload) -> None:
        """Check the client: all its clones and restarts, whether or not a node answered."""
        header, slot = upload.header.body, upload.header.body.slot
        if header != self._sent_headers.setdefault((slot, header.executor_index), header):
            message = f"an honest client sent two versions of {_describe_header(header)}"
            raise ViolationError(Check.HONEST_NOT_CONVICTED, message)
        if self._timeline.find_attempt(slot.round_number, upload.min_log_index) is None:
            message = f"min_log_index={upload.min_log_index} precedes the assignment of its slot"
            raise ViolationError(Check.MIN_LOG_INDEX, message)

    def check_status(self, header: Header, status: ContributionStatus, log_index: int) -> None:
        expected = self._derive_status(header, log_index)
        is_stored = status == ContributionStatus.STORED
        if status != expected and not (is_stored and self._is_abandoned(header.slot, log_index)):
            raise ViolationError(
                Check.IDEMPOTENT_RETRY if is_stored else Check.DURABLE_ACKNOWLEDGEMENT,
                f"{_describe_header(header)} is reported as {status}, expected {expected}",
            )
        self._check_equivocation(header, log_index)

    def check_refusal(self, call: Call, header: Header, code: str, log_index: int) -> None:
        timeline, slot = self._timeline, header.slot
        subject = f"{code} for {_describe_header(header)}"
        status = self._derive_status(header, log_index)
        if status in STATUS_BY_PHASE.values() and not self._is_abandoned(slot, log_index):
            raise ViolationError(Check.IDEMPOTENT_RETRY, f"{subject}, which is {status}")
        if code == RoundClosedError.code and timeline.is_admissible(header, log_index):
            raise ViolationError(Check.ERROR_MEANING, f"{subject}, whose slot is open")
        if code == StaleBaseError.code and self._is_base_current(slot, log_index):
            raise ViolationError(Check.ERROR_MEANING, f"{subject}, whose base is current")
        if not self._may_lose_header(call):
            self._check_equivocation(header, log_index)

    def _is_base_current(self, slot: Slot, log_index: int) -> bool:
        attempt = self._timeline.find_attempt(slot.round_number, log_index)
        if attempt and attempt.get_phase(log_index) != Phase.ABANDONED:
            return attempt.base_digest == slot.base_digest
        head = self._timeline.states[log_index].head
        return (head.round_number + 1, head.weights_digest) == (slot.round_number, slot.base_digest)

    def _may_lose_header(self, call: Call) -> bool:
        """A refused header is durable only at the node that refused it, until that forwards it."""
        return any(
            fault.end_seconds is None
            or (fault.kind in _LOSSY_KINDS and call.start_seconds <= fault.end_seconds)
            for fault in self._faults
            if call.node_name in fault.target_names
        )

    def _derive_status(self, header: Header, log_index: int) -> ContributionStatus:
        attempt = self._timeline.find_attempt(header.slot.round_number, log_index)
        accepted = attempt.find_header(header.slot.host_index, log_index) if attempt else None
        if attempt is None or accepted is None or accepted.slot != header.slot:
            return ContributionStatus.STORED
        if accepted == header:
            return STATUS_BY_PHASE[attempt.get_phase(log_index)]
        return ContributionStatus.SUPERSEDED

    def _is_abandoned(self, slot: Slot, log_index: int) -> bool:
        """Until an abandoned round reopens, it is undecided which of its headers are kept."""
        attempt = self._timeline.find_attempt(slot.round_number, log_index)
        return attempt is not None and attempt.get_phase(log_index) == Phase.ABANDONED

    def _check_equivocation(self, header: Header, log_index: int) -> None:
        timeline, key = self._timeline, (header.slot, header.executor_index)
        first_header, first_index = self._answered.setdefault(key, (header, log_index))
        if first_header == header or timeline.covers_equivocation(
            header.executor_index, header.slot
        ):
            return
        # The nodes get one whole round, from its opening to its finality, to forward the headers.
        if max(first_index, log_index) < timeline.states[-1].final.open_index:
            message = f"two versions of {_describe_header(header)} led to no conviction"
            raise ViolationError(Check.OFFENDER_CONVICTED, message)


def _describe_header(header: Header) -> str:
    return (
        f"the header of executor {header.executor_index} for host {header.slot.host_index} "
        f"in round {header.slot.round_number}"
    )
