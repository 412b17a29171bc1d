"""Decides the answer to an upload, or the step that the answer needs first. It does no I/O."""

from dataclasses import dataclass
from enum import Enum, auto

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.audits.pardons import is_slot_pardoned, precedes_pardon
from roundledger.ledger.duties import build_assignment
from roundledger.ledger.state import LedgerState
from roundledger.ledger.takedowns import has_current_exclusions
from roundledger.protocol.api.stripes import ContributionStatus, StripeUpload
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import (
    InvalidRequestError,
    RequestError,
    RoundClosedError,
    StaleBaseError,
    UnavailableError,
)
from roundledger.protocol.signatures import hash_verification, verify_signature
from roundledger.server.aggregator.ingest.pending import PendingUpdate, Stage
from roundledger.server.aggregator.ledger_view import RoundContent


class Step(Enum):
    """One request takes each step at most once."""

    # Apply every entry that was committed before the request.
    SYNCHRONIZE = auto()
    # Reach `min_log_index`, and check the payload against the header.
    VALIDATE = auto()
    # Write the update to a majority of the group.
    STORE = auto()
    FETCH_FINAL_ROUND = auto()


@dataclass(slots=True)
class UploadProgress:
    """The results of the steps taken."""

    # From `hash_verification`: a signature that a gateway of this node has verified.
    verified_digest: Digest | None = None
    is_synchronized: bool = False
    is_authenticated: bool = False
    is_written: bool = False
    # After the write: None if another header of the same executor is pending for the slot.
    pending: PendingUpdate | None = None
    final_round: RoundContent | None = None


# A later entry can undo these, so a node that is behind the ledger can reach them wrongly.
_PROVISIONAL_ADMISSIONS = (
    # As an answer, this means `stored`, and another node may have answered `accepted` already.
    Admission.ADMISSIBLE,
    Admission.CONVICTED,
    Admission.NOT_ELIGIBLE,
    Admission.NOT_ENROLLED,
    Admission.OTHER_EXCLUSIONS,
    Admission.ROUND_NOT_OPEN,
    Admission.SLOT_FILLED,
    Admission.STALE_BASE,
)
_REFUSALS: dict[Admission, tuple[type[RequestError], str]] = {
    Admission.EQUIVOCATION: (InvalidRequestError, "the executor signed another header for it"),
    Admission.CONVICTED: (InvalidRequestError, "the executor is convicted"),
    Admission.DISPROVED: (InvalidRequestError, "the referee has proved it false"),
    Admission.NOT_ENROLLED: (InvalidRequestError, "the executor is not enrolled"),
    Admission.NOT_ELIGIBLE: (InvalidRequestError, "the executor may not fill it"),
    Admission.ROUND_CLOSED: (RoundClosedError, "the round was sealed without it"),
    Admission.ROUND_NOT_OPEN: (RoundClosedError, "the round has not opened"),
    Admission.STALE_BASE: (StaleBaseError, "the round is not open on its base_digest"),
    Admission.UNCHECKED: (
        UnavailableError,
        "the referee is checking this header, which is older than its key's pardon",
    ),
    # After a restore, it would be a fake.
    Admission.OTHER_EXCLUSIONS: (
        UnavailableError,
        "the round has other exclusions than the header's signature names",
    ),
}


def decide_upload(
    state: LedgerState, upload: StripeUpload, progress: UploadProgress
) -> Step | ContributionStatus:
    """Return the next step or the answer. Raise the refusal, or `VerificationError`."""
    header = upload.header.body
    if not progress.is_authenticated:
        if (
            admission := _authenticate_header(state, upload.header, progress.verified_digest)
        ) is None:
            return Step.VALIDATE
    elif progress.final_round:
        return _get_status(state, header, progress.final_round.judge_header(header))
    elif (admission := judge_upload(state, upload.header)) is Admission.ROUND_FINAL:
        return Step.FETCH_FINAL_ROUND
    if admission is Admission.ADMISSIBLE:
        if precedes_pardon(state, header, upload.min_log_index):
            raise UnavailableError(
                "min_log_index precedes the executor's pardon", position=state.position
            )
        if not progress.is_written:
            return Step.STORE
        admission = _judge_write(state, upload, progress.pending)
    if _is_provisional(admission, header) and not progress.is_synchronized:
        return Step.SYNCHRONIZE
    return _get_status(state, header, admission)


def _is_provisional(admission: Admission, header: Header) -> bool:
    if admission is Admission.EQUIVOCATION:
        # A pardoned substitute may fill its slot again. A host is removed from the round for good.
        return header.executor_index != header.slot.host_index
    return admission in _PROVISIONAL_ADMISSIONS


def _authenticate_header(
    state: LedgerState, signed_header: SignedHeader, verified_digest: Digest | None
) -> Admission | None:
    """Return None if the header is evidence against its executor in this ledger."""
    if (executor := state.participants.get(signed_header.body.executor_index)) is None:
        return Admission.NOT_ENROLLED
    inputs = state.run_id, signed_header, executor.public_key
    if verified_digest is None or verified_digest != hash_verification(*inputs):
        accepted = state.find_contribution(signed_header.body)
        if accepted is None or accepted.signed_header != signed_header:
            verify_signature(*inputs)
    return None if has_current_exclusions(state, signed_header) else Admission.OTHER_EXCLUSIONS


def _judge_write(
    state: LedgerState, upload: StripeUpload, pending: PendingUpdate | None
) -> Admission:
    """Judge a header that is still admissible after its write."""
    header = upload.header.body
    if pending and pending.stage is Stage.DURABLE:
        return Admission.ADMISSIBLE
    if pending:  # The write failed, or a rollback has reopened the round of a resolved header.
        raise UnavailableError(
            f"stripe {upload.proof.leaf_index} is not stored on a majority of its group"
        )
    if is_slot_pardoned(state, header.executor_index, header.slot):
        raise UnavailableError("a header from before the executor's pardon may still be pending")
    return Admission.EQUIVOCATION


def _get_status(state: LedgerState, header: Header, admission: Admission) -> ContributionStatus:
    round_number = header.slot.round_number
    match admission:
        case Admission.ADMISSIBLE:
            return ContributionStatus.STORED
        case Admission.SLOT_FILLED:
            return ContributionStatus.SUPERSEDED
        case Admission.ACCEPTED if round_number <= state.final_round:
            return ContributionStatus.FINAL
        case Admission.ACCEPTED if round_number <= state.head_round:
            return ContributionStatus.COMMITTED
        case Admission.ACCEPTED:
            return ContributionStatus.ACCEPTED
        case Admission.STALE_BASE if _is_about_to_reopen(state, header.slot):
            raise UnavailableError(f"round {round_number} is about to reopen on the same base")
    error_type, reason = _REFUSALS[admission]
    has_assignment = error_type in (RoundClosedError, StaleBaseError)
    raise error_type(
        f"the slot of host_index={header.slot.host_index} in round {round_number} "
        f"does not take the update of executor_index={header.executor_index}: {reason}",
        position=state.position,
        assignment=build_assignment(state, state.time_ms) if has_assignment else None,
    )


def _is_about_to_reopen(state: LedgerState, slot: Slot) -> bool:
    head_digest = state.build_checkpoint(state.head_commit).compute_weights_digest()
    # At a learning rate of 0, the rounds after the next one have that base too.
    return slot.round_number > state.head_round and slot.base_digest == head_digest
