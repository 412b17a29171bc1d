"""A modelled fleet whose fakes reach the production referee's queue, which takes time."""

from collections import Counter

from roundledger.ledger.amendments import select_header_training
from roundledger.ledger.disputes import list_header_records
from roundledger.owner.forecast.simulation import DIGEST, SIGNATURE, FleetSimulation
from roundledger.protocol.amendments import hash_training
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.contributions import Header
from roundledger.protocol.entries import (
    ActivateRevision,
    OpenDispute,
    PresumeFakes,
    StruckSelection,
)
from roundledger.protocol.rules import LATEST_REVISION
from roundledger.protocol.signatures import Signed
from roundledger.server.referee.cases import Case, list_cases
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.referee.struck_work import list_unchecked_work, select_presumed_work

FAKE_DIGEST = b"\xff" * len(DIGEST)
# The referee's own executions, and as many on its workers.
LANE_COUNT = 2 * RefereeSettings().max_reexecutions


def falsify_header(signed_header):
    header = signed_header.body
    fake = Header(header.slot, header.executor_index, FAKE_DIGEST, DIGEST)
    return Signed(fake, signed_header.signature)


class RefereeSimulation(FleetSimulation):
    """The referee takes `referee_duty` round lengths for a lower slot. Nobody plays a game."""

    def __init__(self, policy, workload, seed: int, referee_duty: float) -> None:
        self.counts = Counter()
        self._execution_ms = referee_duty * policy.round_ms
        self._progress_ms, self._referee_time_ms = Counter(), 0
        # The values are auditor indexes.
        self._hinted_cases, self._suspended_indexes = {}, set()
        # By auditor index and header: the end of its second execution, and its result.
        self._challenges = {}
        super().__init__(policy, workload, seed)
        if self.state.revision < LATEST_REVISION:
            self.apply_command(ActivateRevision(LATEST_REVISION))

    def contradict_header(self, auditor_index, header, update_digest=DIGEST) -> None:
        """The auditor hints at once, and challenges after its second execution."""
        if auditor_index not in (*self._suspended_indexes, *self._hinted_cases.values()):
            case = Case(header, self.state.get_stripe_weights(header.body))
            self._hinted_cases.setdefault(case, auditor_index)
        if update_digest != DIGEST:
            self._suspended_indexes.add(auditor_index)
        execution_ms = self._get_work_factor(header) * self.machines[auditor_index].execution_ms
        challenge = self.time_ms + execution_ms, SlotResult(update_digest, DIGEST)
        self._challenges.setdefault((auditor_index, header), challenge)

    def run_referee(self) -> None:
        self._submit_challenges()
        unchecked = list_unchecked_work(self.state)
        if presumed := select_presumed_work(self.state, unchecked, self._execution_ms, LANE_COUNT):
            ids = tuple(item.contribution_id for item in presumed)
            self.apply_command(PresumeFakes(StruckSelection(contribution_ids=ids)))
            self.counts["presumed_fakes"] += len(ids)
        self._hinted_cases = {
            case: index
            for case, index in self._hinted_cases.items()
            if index in self.state.active_auditors and self._is_unjudged(case.header)
        }
        elapsed_ms, self._referee_time_ms = self.time_ms - self._referee_time_ms, self.time_ms
        lane_count = LANE_COUNT
        for case in list_cases(self.state, hinted=self._hinted_cases):
            header = case.header
            is_single = header.body.update_digest == DIGEST and not self.state.list_disputes(
                header.body
            )
            if (lane_count := lane_count - (1 if is_single else 2)) < 0:
                break
            self._progress_ms[header] += elapsed_ms
            if self._progress_ms[header] >= self._get_work_factor(header) * self._execution_ms:
                del self._progress_ms[header]
                self._hinted_cases.pop(case, None)
                self.reexecute_header(header)

    def _get_work_factor(self, header) -> int:
        return self.workload.upper_step_factor if header.exclusions_digest else 1

    def _is_unjudged(self, header) -> bool:
        return {item.finding for item in list_header_records(self.state, header.body)} == {None}

    def _submit_challenges(self) -> None:
        """An auditor has one challenge open at a time, so a rejected one is repeated."""
        for (index, header), (time_ms, result) in list(self._challenges.items()):
            if index not in self.state.active_auditors or not self._is_unjudged(header):
                del self._challenges[index, header]
            elif time_ms <= self.time_ms:
                suffix = hash_training(select_header_training(self.state, header)) or b""
                challenge = Signed(Challenge(index, header, result), SIGNATURE + suffix)
                if not self.apply_command(OpenDispute(challenge, None)).rejection:
                    del self._challenges[index, header]
