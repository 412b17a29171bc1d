"""Re-executes random contributions beside the other checks, and reports fakes to the referees."""

import asyncio
import logging
from collections import Counter, deque
from contextlib import suppress
from random import Random
from typing import NamedTuple, NoReturn

from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.context import RunResources
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.replies import RequestError
from roundledger.training.execution import execute_contribution

# A machine that is slower than the run drops the samples of older rounds.
QUEUED_ROUND_COUNT = 4
MAX_UNSETTLED_COUNT = 64
REPORT_TIMEOUT_MS = 30_000
# A referee keeps reports in memory only, so they are repeated until the ledger shows a verdict.
REPORT_INTERVAL_ROUNDS = 4

logger = logging.getLogger(__name__)


class _Sample(NamedTuple):
    header: Header
    stripe_weights: tuple[Digest, ...]
    named_digest: Digest | None


class Sampler:
    def __init__(
        self, resources: RunResources, sample_count: int, random: Random, counts: Counter[str]
    ) -> None:
        """The program of `resources` must have passed its self-test, and `random` be secret."""
        self.resources = resources
        self._sample_count = sample_count
        self._random = random
        self._counts = counts
        self._samples: deque[_Sample] = deque(maxlen=QUEUED_ROUND_COUNT * sample_count)
        self._added = asyncio.Event()
        self._found = asyncio.Event()
        # The fakes that the ledger does not show yet, oldest first.
        self._fakes: deque[Header] = deque(maxlen=MAX_UNSETTLED_COUNT)

    @property
    def is_idle(self) -> bool:
        return not (self._added.is_set() or self._found.is_set())

    def draw_samples(self, state: LedgerState) -> None:
        """Call it after the commit of the head round, which is usually not final yet."""
        headers = state.rounds[state.head_round].list_signed_headers()
        for signed in self._random.sample(headers, min(self._sample_count, len(headers))):
            stripe_weights = state.get_stripe_weights(signed.body)
            self._samples.append(_Sample(signed.body, stripe_weights, signed.exclusions_digest))
            self._added.set()

    async def execute_samples(self, downloader: Downloader) -> NoReturn:
        while True:
            await self._added.wait()
            while self._samples:
                sample = self._samples.popleft()
                try:
                    await self._check_sample(downloader, sample)
                except RoundledgerError as error:  # A rollback or a removal can delete its inputs.
                    self._counts["failed_samples"] += 1
                    logger.info("cannot re-execute %s: %s", _describe_slot(sample.header), error)
            self._added.clear()

    async def report_fakes(self, downloader: Downloader, state: LedgerState) -> NoReturn:
        """A referee takes one report per address at a time."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(REPORT_INTERVAL_ROUNDS * state.policy.round_ms / 1000):
                    await self._found.wait()
            for header in [item for item in self._fakes if _is_settled(state, item)]:
                self._fakes.remove(header)
            for name in self.resources.referee_names if self._fakes else ():
                with suppress(RequestError):
                    request = FakeReport(self._fakes[0], state.log_index)
                    reply = await downloader.session.transport.call(
                        name, REPORT_FAKE, request, timeout_ms=REPORT_TIMEOUT_MS
                    )
                    self._counts["fake_reports"] += reply.is_taken
            self._fakes.rotate(-1)
            self._found.clear()

    async def _check_sample(self, downloader: Downloader, sample: _Sample) -> None:
        header, slot, resources = sample.header, sample.header.slot, self.resources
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
            "%s is a fake of participant %d", _describe_slot(header), header.executor_index
        )
        self._fakes.appendleft(header)
        self._found.set()


def _describe_slot(header: Header) -> str:
    return f"the contribution of host {header.slot.host_index} in round {header.slot.round_number}"


def _is_settled(state: LedgerState, header: Header) -> bool:
    """Whether it has an advisory, or has left the lineage."""
    if header.slot.round_number > state.final_round:
        return state.find_contribution(header) is None
    return any(item.slot == header.slot for item in state.advisories)
