"""Finds the final contributions whose passes no longer stand, after a conviction."""

from collections import Counter
from typing import NamedTuple, NoReturn

from roundledger.concurrency import retry_until_success
from roundledger.ledger.audits.hooks import list_liable_auditors
from roundledger.ledger.audits.pardons import find_conviction, includes_false_pass
from roundledger.ledger.audits.rechecks import has_suspect_capacity
from roundledger.ledger.certification import list_voided_contributions, list_voiding_convictions
from roundledger.ledger.takedowns import list_requested_rechecks
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import UnavailableError
from roundledger.server.caching import SingleFlight
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import RETRY_DELAY_MS, HistoryStore
from roundledger.server.waiting import ChangeNotifier


class _Cause(NamedTuple):
    """It changes whenever a further pass of this key, or of its work, may have become void."""

    participant_index: int
    first_round: int
    conviction_count: int
    disproved_count: int
    counts_disproved_passes: bool


class VoidedPasses:
    """A conviction costs one scan, in the background, of the rounds since its key enrolled."""

    def __init__(self, applier: Applier, history: HistoryStore) -> None:
        self._applier = applier
        self._state = applier.state
        self._history = history
        # By round number. A later re-execution can restore any of them.
        self._candidates: dict[RoundNumber, list[FinalContribution]] = {}
        self._scanned_causes: frozenset[_Cause] = frozenset()
        self._scans = ChangeNotifier()
        self._partial_scan: dict[RoundNumber, list[FinalContribution]] = {}
        self._partial_causes: frozenset[_Cause] = frozenset()
        self._round_scans: SingleFlight[RoundNumber, None] = SingleFlight()

    async def run(self) -> NoReturn:
        while True:
            await self._applier.changes.wait_until(lambda: not self.is_current(), None)
            causes = self._list_causes()
            first_round = min(cause.first_round for cause in causes ^ self._scanned_causes)
            kept = {key: items for key, items in self._candidates.items() if key < first_round}
            self._candidates = kept | {
                number: voided
                for number in map(RoundNumber, range(first_round, self._state.final_round + 1))
                if (voided := await self._scan_round_with_retries(number))
            }
            self._scanned_causes, self._partial_scan = causes, {}
            self._scans.notify()

    def get_partial_scan(self) -> dict[RoundNumber, list[FinalContribution]]:
        """Return the candidates of the rounds that were scanned since the latest conviction."""
        if (causes := self._list_causes()) != self._partial_causes:
            self._partial_causes, self._partial_scan = causes, {}
        return self._partial_scan

    async def scan_round(self, round_number: RoundNumber) -> list[FinalContribution]:
        """Readers share this with the background scan, or thousands would each repeat it."""

        async def load_candidates() -> None:
            final_round = (await self._history.load_details(round_number)).final_round
            voided = list_voided_contributions(self._state, round_number, final_round.contributions)
            self.get_partial_scan()[round_number] = voided

        while (voided := self.get_partial_scan().get(round_number)) is None:
            await self._round_scans.compute(round_number, load_candidates)
        return voided

    async def wait_until_current(self) -> None:
        """After this returns, the other methods are exact until the caller's next await."""
        if not await self._scans.wait_until(self.is_current, PEER_TIMEOUT_MS // 2):
            raise UnavailableError("the final rounds are being recounted after a conviction")

    def list_contributions(self, round_number: RoundNumber) -> list[FinalContribution]:
        candidates = self._candidates.get(round_number, ())
        return list_voided_contributions(self._state, round_number, candidates)

    def group_by_round(self) -> dict[RoundNumber, list[FinalContribution]]:
        return self._applier.memoize(
            ("voided_passes", self._scanned_causes),
            lambda: {number: self.list_contributions(number) for number in self._candidates},
        )

    def list_due_rechecks(self) -> list[tuple[int, int]]:
        """Return (round number, host index) of each that the referee has yet to re-execute.

        The ledger holds only one batch of them. Wrong slots and those without their data need none.
        """
        if not self._state.rules.rechecks_final_work:
            return []
        slots = [item.slot for item in self._state.advisories]
        slots += (item.slot for item in self._state.variations)
        settled: set[tuple[int, int]] = {(slot.round_number, slot.host_index) for slot in slots}
        for readers in self._state.removal.readers if self._state.removal else ():
            settled.update((readers.round_number, index) for index in readers.host_indexes)
        return [
            (round_number, contribution.host_index)
            for round_number, contributions in self.group_by_round().items()
            for contribution in contributions
            if (round_number, contribution.host_index) not in settled
        ]

    def may_void_more(self) -> bool:
        """Return whether a pending verdict can disprove a pass, which voids its signer's others."""
        state = self._state
        if not state.rules.rechecks_final_work:
            return False
        struck = (item for round_ in state.rounds.values() for item in round_.struck.values())
        if any(item.auditor_indexes for item in state.disputes) or any(
            item.finding is None and list_liable_auditors(state, item) for item in struck
        ):
            return True
        due_slots = set(self.list_due_rechecks())
        requested_slots = set(list_requested_rechecks(state))
        # One that is not due is a suspected fake. Without capacity, a referee cannot log those.
        if requested_slots - due_slots or (requested_slots and not has_suspect_capacity(state)):
            return True
        convictions = (
            find_conviction(state, index, round_number)
            for round_number, contributions in self.group_by_round().items()
            for item in contributions
            if (round_number, item.host_index) in due_slots
            for index in item.auditor_indexes + item.uncounted_indexes
        )
        return not all(item and includes_false_pass(state, item) for item in convictions)

    def is_current(self) -> bool:
        return self._scanned_causes == self._list_causes()

    def _list_causes(self) -> frozenset[_Cause]:
        return self._applier.memoize("voiding_causes", self._derive_causes)

    def _derive_causes(self) -> frozenset[_Cause]:
        state = self._state
        return frozenset(
            _Cause(
                index,
                state.participants[index].first_round,
                count,
                len(state.audits.disproved_passes.get(index, ())),
                state.rules.counts_disproved_passes,
            )
            for index, count in Counter(list_voiding_convictions(state)).items()
        )

    async def _scan_round_with_retries(self, round_number: RoundNumber) -> list[FinalContribution]:
        return await retry_until_success(
            lambda: self.scan_round(round_number), UnavailableError, RETRY_DELAY_MS
        )
