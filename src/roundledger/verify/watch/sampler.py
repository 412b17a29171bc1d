"""Re-executes random contributions of each committed round."""

import asyncio
import logging
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from random import Random
from typing import NoReturn

from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.context import RunResources
from roundledger.ledger.state import LedgerState
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.training.execution import execute_contribution
from roundledger.verify.watch.fakes import FoundFakes, describe_slot
from roundledger.verify.watch.ledger_check import FinalizedRound

# A following watcher prefers the samples of this many latest rounds, which can still roll back.
RECENT_ROUND_COUNT = 4
# It drops the oldest of the other samples beyond this many.
MAX_BACKLOG_COUNT = 4_096

logger = logging.getLogger(__name__)


@dataclass
class _Sample:
    header: Header
    stripe_weights: tuple[Digest, ...]
    named_digest: Digest | None
    # Both are set when its round becomes final. The servers can lose any other base.
    is_struck: bool = False
    has_final_base: bool = False

    def is_in_lineage(self, state: LedgerState) -> bool:
        if self.header.slot.round_number > state.final_round:
            return state.find_contribution(self.header) is not None
        return not self.is_struck


class Sampler:
    def __init__(
        self, resources: RunResources, sample_count: int, random: Random, counts: Counter[str]
    ) -> None:
        """The program of `resources` must have passed its self-test, and `random` be secret."""
        self.resources = resources
        self._sample_count = sample_count
        self._random = random
        self._counts = counts
        # Both have the oldest first.
        self._recent: deque[_Sample] = deque()
        self._backlog: deque[_Sample] = deque()
        self._non_final: defaultdict[int, list[_Sample]] = defaultdict(list)
        self._added = asyncio.Event()

    @property
    def is_idle(self) -> bool:
        """Whether `execute_samples` has nothing to do."""
        return not self._added.is_set()

    @property
    def pending_count(self) -> int:
        return len(self._recent) + len(self._backlog)

    def draw_samples(self, state: LedgerState, round_number: int) -> None:
        """Call it after each commit of that round, which is not final yet."""
        headers = state.rounds[RoundNumber(round_number)].list_signed_headers()
        for signed in self._random.sample(headers, min(self._sample_count, len(headers))):
            stripe_weights = state.get_stripe_weights(signed.body)
            self._recent.append(_Sample(signed.body, stripe_weights, signed.exclusions_digest))
            self._non_final[round_number].append(self._recent[-1])
            self._added.set()
        while len(self._recent) > RECENT_ROUND_COUNT * self._sample_count:
            self._backlog.append(self._recent.popleft())

    def record_final_round(self, item: FinalizedRound) -> None:
        headers = set(item.headers)
        for sample in self._non_final.pop(item.round_number, ()):
            sample.is_struck = sample.header not in headers
            sample.has_final_base = sample.stripe_weights == item.parent.stripe_weights

    def limit_backlog(self) -> None:
        while len(self._backlog) > MAX_BACKLOG_COUNT:
            self._backlog.popleft()
            self._counts["dropped_samples"] += 1

    async def execute_samples(
        self, downloader: Downloader, state: LedgerState, fakes: FoundFakes
    ) -> NoReturn:
        """Run beside the other checks, which never wait for it."""
        while True:
            await self._added.wait()
            while queue := self._recent or self._backlog:
                sample = queue.popleft()
                try:
                    await self._check_sample(downloader, state, fakes, sample)
                except asyncio.CancelledError:  # The next session repeats it.
                    queue.appendleft(sample)
                    raise
                except RoundledgerError as error:
                    self._record_failure(sample, error)
            self._added.clear()

    async def finish_samples(
        self, downloader: Downloader, state: LedgerState, fakes: FoundFakes
    ) -> None:
        """Raise `UnavailableError` if one fails, unless the ledger explains its missing inputs."""
        while queue := self._backlog or self._recent:
            sample = queue[0]
            try:
                await self._check_sample(downloader, state, fakes, sample)
            except RoundledgerError as error:
                may_be_lost = not sample.has_final_base or has_removed_data(
                    state, sample.header.slot
                )
                if not (may_be_lost and isinstance(error, NotFoundError)):
                    message = f"cannot re-execute {describe_slot(sample.header)}: {error}"
                    raise UnavailableError(message) from error
                self._record_failure(sample, error)
            queue.popleft()

    def _record_failure(self, sample: _Sample, error: RoundledgerError) -> None:
        self._counts["failed_samples"] += 1
        logger.info("cannot re-execute %s: %s", describe_slot(sample.header), error)

    async def _check_sample(
        self, downloader: Downloader, state: LedgerState, fakes: FoundFakes, sample: _Sample
    ) -> None:
        header, slot, resources = sample.header, sample.header.slot, self.resources
        if not sample.is_in_lineage(state):
            return
        inputs = await resources.load_inputs(
            downloader, slot, sample.stripe_weights, sample.named_digest
        )
        results = set()
        for _ in range(2):  # One transient error must not cause a report.
            with resources.discard_corrupt_inputs():
                execution = await asyncio.to_thread(
                    execute_contribution, resources.program, slot, *inputs
                )
            results.add(execution.compute_result(resources.run.run_id, slot))
            if results == {get_claimed_result(header)}:
                self._counts["samples"] += 1
                return
        if len(results) > 1:
            raise RoundledgerError("two executions differ, so this machine may be faulty")
        self._counts.update(samples=1, fakes=1)
        logger.warning(
            "%s is a fake of participant %d", describe_slot(header), header.executor_index
        )
        if sample.is_in_lineage(state):
            fakes.add_header(header)
