"""Checks what challenges and verdicts claim about contributions that the state has dropped."""

from collections import defaultdict
from collections.abc import Mapping

from roundledger.ledger.certification import build_final_slot
from roundledger.ledger.state import create_state
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.verify.replaying import spans
from roundledger.verify.replaying.job_runner import JobRunner


def _build_error(claim: spans.FinalSlotClaimed) -> VerificationError:
    return VerificationError(
        f"ledger entry {claim.log_index}: final_slot does not describe a contribution "
        "of a final round"
    )


class FinalSlotCheck:
    """All final contributions would not fit in memory, so each span with a claim runs once more."""

    def __init__(self, runner: JobRunner) -> None:
        self._runner = runner
        # Both by round number.
        self._finalizing_spans: dict[int, spans.SpanJob] = {}
        self._claims = defaultdict[int, list[spans.FinalSlotClaimed]](list)

    def add_final_round(self, round_number: int, job: spans.SpanJob) -> None:
        self._finalizing_spans[round_number] = job

    def add_claim(self, claim: spans.FinalSlotClaimed) -> None:
        if (round_number := claim.header.slot.round_number) not in self._finalizing_spans:
            raise _build_error(claim)
        self._claims[round_number].append(claim)

    def verify_claims(self, final_commits: Mapping[int, CommittedRound]) -> None:
        state = create_state(self._runner.context.directory.run)
        for job in dict.fromkeys(self._finalizing_spans[number] for number in sorted(self._claims)):
            for event in self._runner.run_job(job, spans.SpanResult).events:
                if not isinstance(event, spans.RoundFinalized):
                    continue
                if (number := event.commit.round_number) not in self._claims:
                    continue
                details = event.decode_details()
                base_commit = details.final_round.base_commit or final_commits.get(number - 1)
                headers = (item.body for item in details.headers)
                items = dict(zip(headers, details.final_round.contributions, strict=True))
                for claim in self._claims.pop(number):
                    item = items.get(claim.header)
                    if not item or claim.final_slot != build_final_slot(state, base_commit, item):
                        raise _build_error(claim)
        for claims in self._claims.values():  # A file has changed since the span's first run.
            raise _build_error(claims[0])
