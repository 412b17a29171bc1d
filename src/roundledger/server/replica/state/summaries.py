"""The public summaries of rounds and participants."""

import numpy as np

from roundledger.ledger.audits.standing import select_verified
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.layout import Integers
from roundledger.protocol.api.reads import ParticipantReply, Phase, RoundSummary
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.replies import NotFoundError


def build_summary(
    round_number: int,
    base_digest: Digest,
    commit: CommittedRound | None,
    *,
    phase: Phase,
    contribution_count: int,
    reexecuted_count: int,
    loss_micronats: int | None,
    finalized_ms: int | None,
) -> RoundSummary:
    checkpoint = build_checkpoint(commit.results) if commit else None
    return RoundSummary(
        round_number=RoundNumber(round_number),
        phase=phase,
        base_digest=base_digest,
        contribution_count=contribution_count,
        reexecuted_count=reexecuted_count,
        commit=commit,
        weights_digest=checkpoint.compute_weights_digest() if checkpoint else None,
        checkpoint_digest=checkpoint.compute_digest() if checkpoint else None,
        loss_micronats=None if loss_micronats == NON_FINITE_MICRONATS else loss_micronats,
        finalized_ms=finalized_ms,
    )


def shows_contributions(round_: Round) -> bool:
    """Those that an abandoned round still holds belong to the old lineage."""
    return round_.phase is not Phase.ABANDONED


def list_current_rows(round_: Round) -> Integers:
    """Return rows of the table, in order of host index."""
    return round_.list_ordered_rows() if shows_contributions(round_) else np.zeros(0, np.int64)


def find_current_contribution(round_: Round, host_index: ParticipantIndex) -> Contribution | None:
    return round_.find_contribution(host_index) if shows_contributions(round_) else None


def summarize_round(state: LedgerState, round_: Round) -> RoundSummary:
    rows = round_.list_rows()[: None if shows_contributions(round_) else 0]
    return build_summary(
        round_.round_number,
        round_.base_digest,
        round_.commit,
        phase=round_.phase,
        contribution_count=len(rows),
        reexecuted_count=int(select_verified(state, rows).sum()),
        loss_micronats=round_.loss_micronats,
        finalized_ms=None,
    )


def summarize_participant(state: LedgerState, index: ParticipantIndex) -> ParticipantReply:
    participant = state.participants.get(index)
    if participant is None:
        raise NotFoundError(f"participant {index} is not enrolled")
    return ParticipantReply(
        position=state.position,
        participant_index=index,
        public_key=participant.public_key,
        enroll_index=participant.enroll_index,
        is_host=participant.is_host,
        is_auditor=participant.is_auditor,
        is_revoked=index in state.revocations,
        conviction=state.convictions.get(index),
        credited_round_count=participant.credited_round_count,
        invite_id=participant.invite_id,
        probation=state.audits.get_probation_status(index),
        probation_count=participant.audits.probation_count,
    )
