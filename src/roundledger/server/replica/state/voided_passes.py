"""Finds the final contributions whose passes no longer stand, after a conviction.

No later entry restores such a pass, except for the referee's recheck of its contribution.
"""

import asyncio
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import chain, groupby
from operator import attrgetter, itemgetter, sub
from typing import NamedTuple, NoReturn

from roundledger.concurrency import retry_until_success
from roundledger.ledger.audits.hooks import list_liable_auditors
from roundledger.ledger.audits.pardons import includes_false_pass, list_pardons
from roundledger.ledger.audits.rechecks import has_suspect_capacity
from roundledger.ledger.certification import (
    VoidedCounts,
    list_voided_contributions,
    list_voiding_convictions,
)
from roundledger.ledger.takedowns import list_requested_rechecks
from roundledger.ledger.transition import Outcome
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.entries import Accept, RecordPasses, RecordVerdict, Tick
from roundledger.protocol.history import ChainLink, FinalContribution
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.replies import UnavailableError
from roundledger.server.caching import SingleFlight
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import RETRY_DELAY_MS, HistoryStore
from roundledger.server.replica.state.voided_slots import HostsByRound, VoidedSlots
from roundledger.server.replica.state.work_index import WorkIndex
from roundledger.server.replica.state.work_rows import ConvictedRounds, VoidedRows
from roundledger.server.waiting import ChangeNotifier

# A replica that is further ahead of a peer cannot cosign its certificate.
MAX_REMEMBERED_RECHECKS = 1024

_get_first_round = attrgetter("first_round")


class _Cause(NamedTuple):
    """It changes whenever a further pass of this key, or of its work, may have become void."""

    participant_index: int
    first_round: int
    conviction_count: int
    # Of its convictions, those with a disproved pass.
    false_pass_count: int
    limits_pardons: bool


class _Recheck(NamedTuple):
    """An entry whose only effect on certificates was to restore at most one contribution."""

    previous_link: ChainLink
    log_index: int
    round_number: int
    restored: VoidedCounts


def _group_hosts(slots: Iterable[tuple[int, Iterable[int]]]) -> dict[RoundNumber, list[int]]:
    hosts: dict[RoundNumber, list[int]] = {}
    for round_number, host_indexes in slots:
        hosts.setdefault(RoundNumber(round_number), []).extend(host_indexes)
    return hosts


class VoidedPasses:
    """A conviction, and each start after it, costs one read of its key's final work."""

    def __init__(self, applier: Applier, history: HistoryStore, index: WorkIndex) -> None:
        self._applier = applier
        self._state = applier.state
        self._history = history
        self._index = index
        # For each block of the index that has had any, in order of rounds.
        self._blocks: list[VoidedSlots] = []
        self._scanned_causes: frozenset[_Cause] = frozenset()
        # Of the present state. None until they are derived.
        self._causes: frozenset[_Cause] | None = None
        self._scans = ChangeNotifier()
        self._partial_scan: dict[RoundNumber, list[FinalContribution]] = {}
        self._partial_causes: frozenset[_Cause] = frozenset()
        self._round_scans: SingleFlight[RoundNumber, None] = SingleFlight()
        # Wrong slots and those without their data need no recheck.
        self._settled_hosts: dict[RoundNumber, list[int]] = {}
        self._advisory_count = self._variation_count = 0
        self._removal: RemoveData | None = None
        self._settle_slots()
        self._link = self._state.certificate_link
        # The latest changes of `certificate_link`, as long as all of them were rechecks.
        self._rechecks: deque[_Recheck] = deque(maxlen=MAX_REMEMBERED_RECHECKS)
        applier.entry_listeners.append(self._observe_entry)

    async def run(self) -> NoReturn:
        while True:
            await self._applier.changes.wait_until(lambda: not self.is_current(), None)
            await retry_until_success(self._scan_causes, UnavailableError, RETRY_DELAY_MS)
            self._scans.notify()

    def is_current(self) -> bool:
        return self._scanned_causes == self._list_causes()

    async def wait_until_current(self) -> None:
        """After this returns, the other methods are exact until the caller's next await."""
        if not await self._scans.wait_until(self.is_current, PEER_TIMEOUT_MS // 2):
            raise UnavailableError("the final rounds are being recounted after a conviction")

    def find_round_count(self, round_number: RoundNumber) -> int | None:
        """Return None if the round needs `scan_round` first. This may be called at any time."""
        if self.is_current():
            blocks = self._blocks[: self._count_blocks(round_number)][-1:]
            return sum(block.count_slots(round_number).round_count for block in blocks)
        if (candidates := self._get_partial_scan().get(round_number)) is None:
            return None
        return len(list_voided_contributions(self._state, round_number, candidates))

    async def scan_round(self, round_number: RoundNumber) -> None:
        """Readers share this, or thousands would each repeat it."""

        async def load_candidates() -> None:
            final_round = (await self._history.load_details(round_number)).final_round
            voided = list_voided_contributions(self._state, round_number, final_round.contributions)
            self._get_partial_scan()[round_number] = voided

        while self.find_round_count(round_number) is None:
            await self._round_scans.compute(round_number, load_candidates)

    def count_voided(self, round_number: int, log_index: int) -> tuple[VoidedCounts, ChainLink]:
        """Return the counts and the `certificate_link` at `log_index`, or else the present ones.

        Rechecks can follow each other faster than the replicas collect their signatures.
        """
        blocks, link = self._blocks[: self._count_blocks(round_number)], self._link
        parts = [VoidedCounts(0, item.count, item.convicted_count) for item in blocks[:-1]]
        parts += (item.count_slots(round_number) for item in blocks[-1:])
        if self._rechecks and self._rechecks[0].previous_link.log_index <= log_index:
            for recheck in reversed(self._rechecks):
                if recheck.log_index <= log_index:
                    break
                link = recheck.previous_link
                if recheck.round_number == round_number:
                    parts.append(recheck.restored)
                elif recheck.round_number < round_number:
                    parts.append(recheck.restored._replace(round_count=0))
        return VoidedCounts(*map(sum, zip(*parts, strict=True))), link

    def iterate_due_rechecks(self) -> Iterator[tuple[int, int]]:
        """Yield (round number, host index) of each that the referee has yet to re-execute.

        They are in ascending order, as of this call. The ledger holds only one batch of them.
        """
        blocks = self._blocks if self._state.rules.rechecks_final_work else []
        return chain.from_iterable(map(VoidedSlots.iterate_due_slots, list(blocks)))

    def find_due_round(self, first_round: int) -> tuple[int | None, tuple[int, ...]]:
        """Return the first round from `first_round` on with due slots, and their host indexes."""
        blocks = self._blocks[max(0, self._count_blocks(first_round) - 1) :]
        slots = chain.from_iterable(block.iterate_due_slots(first_round) for block in blocks)
        number, group = next(groupby(slots, itemgetter(0)), (None, iter(())))
        return number, tuple(host_index for _, host_index in group)

    def list_due_readers(self, removal: RemoveData) -> list[tuple[int, int]]:
        hosts = _group_hosts((item.round_number, item.host_indexes) for item in removal.readers)
        return self._list_due_slots(hosts) if self._state.rules.rechecks_final_work else []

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
        requested = set(list_requested_rechecks(state))
        due = self._list_due_slots(_group_hosts((number, [host]) for number, host in requested))
        # One that is not due is a suspected fake. Without capacity, a referee cannot log those.
        if requested.difference(due) or (requested and not has_suspect_capacity(state)):
            return True
        return any(block.may_void_more for block in self._blocks)

    def _list_due_slots(self, hosts: HostsByRound) -> list[tuple[int, int]]:
        blocks = (self._blocks[offset] for offset in self._list_block_offsets(hosts))
        return [slot for block in blocks for slot in block.list_due_slots(hosts)]

    def _count_blocks(self, round_number: int) -> int:
        """Count those that start no later than `round_number`."""
        return bisect_right(self._blocks, round_number, key=_get_first_round)

    def _list_block_offsets(self, hosts: HostsByRound) -> list[int]:
        return sorted({self._count_blocks(number) - 1 for number in hosts} - {-1})

    def _get_partial_scan(self) -> dict[RoundNumber, list[FinalContribution]]:
        """Return the candidates of the rounds that readers scanned since the latest conviction."""
        if (causes := self._list_causes()) != self._partial_causes:
            self._partial_causes, self._partial_scan = causes, {}
        return self._partial_scan

    def _list_causes(self) -> frozenset[_Cause]:
        if self._causes is None:
            self._causes = self._derive_causes()
        return self._causes

    def _derive_causes(self) -> frozenset[_Cause]:
        state = self._state
        convictions = *state.convictions.values(), *(i.conviction for i in list_pardons(state))
        false_pass_counts = Counter(
            item.participant_index for item in convictions if includes_false_pass(state, item)
        )
        return frozenset(
            _Cause(
                index,
                state.participants[index].first_round,
                count,
                false_pass_counts[index],
                state.rules.limits_pardons,
            )
            for index, count in Counter(list_voiding_convictions(state)).items()
        )

    async def _scan_causes(self) -> None:
        causes, convicted_rounds = self._list_causes(), ConvictedRounds(self._state)
        new_causes, stop = causes - self._scanned_causes, self._state.final_round + 1
        indexes = [cause.participant_index for cause in new_causes]
        first_round = min(map(_get_first_round, new_causes), default=stop)
        for block in await self._index.list_blocks(range(first_round, stop)):
            if len(rows := await self._index.load_rows(block, indexes)):
                voided = await asyncio.to_thread(convicted_rounds.select_voided, rows)
                self._add_rows(block.first_round, voided)
        self._scanned_causes, self._partial_scan = causes, {}

    def _add_rows(self, first_round: int, voided: VoidedRows) -> None:
        if not len(voided.rows):
            return
        offset = self._count_blocks(first_round - 1)
        if offset == self._count_blocks(first_round):
            self._blocks.insert(offset, VoidedSlots(first_round))
        block = self._blocks[offset].add_rows(voided)
        block = block.remove_slots(self._state.audits.rechecked_hosts)
        self._blocks[offset] = block.settle_slots(self._settled_hosts)

    def _observe_entry(self, outcome: Outcome) -> None:
        self._settle_slots()
        if not isinstance(outcome.command, Accept | DrawAudits | RecordPasses | Tick):
            self._causes = None
        state, command, previous_link = self._state, outcome.command, self._link
        self._link = state.certificate_link
        if self._link == previous_link:
            return
        if isinstance(command, RecordVerdict):
            header = command.verdict.header.body
            number, host_index = header.slot.round_number, header.slot.host_index
            if host_index in state.audits.rechecked_hosts.get(number, ()):
                restored = self._restore_slot(number, host_index)
                if (
                    command.verdict.reexecution == get_claimed_result(header)
                    and all(i.log_index < state.log_index for i in state.convictions.values())
                    and self.is_current()
                ):
                    recheck = _Recheck(previous_link, state.log_index, number, restored)
                    self._rechecks.append(recheck)
                    return
        self._rechecks.clear()

    def _restore_slot(self, round_number: RoundNumber, host_index: int) -> VoidedCounts:
        """Return by how much the round's counts have fallen."""
        if (offset := self._count_blocks(round_number) - 1) < 0:
            return VoidedCounts()
        before = self._blocks[offset]
        after = self._blocks[offset] = before.remove_slots({round_number: [host_index]})
        counts = before.count_slots(round_number), after.count_slots(round_number)
        return VoidedCounts(*map(sub, *counts))

    def _settle_slots(self) -> None:
        """Apply the advisories, variations and removal that are new since the previous call."""
        state = self._state
        slots = [item.slot for item in state.advisories[self._advisory_count :]]
        slots += (item.slot for item in state.variations[self._variation_count :])
        groups: list[tuple[int, Iterable[int]]] = [(i.round_number, [i.host_index]) for i in slots]
        if state.removal and state.removal is not self._removal:
            groups += ((item.round_number, item.host_indexes) for item in state.removal.readers)
        self._advisory_count, self._variation_count = len(state.advisories), len(state.variations)
        self._removal = state.removal
        if hosts := _group_hosts(groups):
            for number, host_indexes in hosts.items():
                self._settled_hosts[number] = [
                    *{*self._settled_hosts.get(number, ()), *host_indexes}
                ]
            for offset in self._list_block_offsets(hosts):
                self._blocks[offset] = self._blocks[offset].settle_slots(hosts)
