"""The fakes that a watcher has found and that the ledger does not show yet."""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from roundledger.concurrency import wait_for_event
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import Transport
from roundledger.storage.disk import Disk, MissingFileError
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.verify.watch.ledger_check import FinalizedRound

MAX_UNSETTLED_COUNT = 64
REPORT_TIMEOUT_MS = 30_000
# A referee keeps reports in memory only, so they are repeated until the ledger shows a verdict.
REPORT_INTERVAL_ROUNDS = 4

# Returns the present referees, whose addresses the transport knows afterwards.
FetchRefereeNames = Callable[[], Awaitable[Sequence[str]]]

logger = logging.getLogger(__name__)


def describe_slot(header: Header) -> str:
    return f"the contribution of host {header.slot.host_index} in round {header.slot.round_number}"


class FoundFakes:
    def __init__(self, disk: Disk, run_id: Digest, counts: Counter[str]) -> None:
        self.file_name = f"{run_id.hex()}/fakes.bin"
        # The next one to report comes first.
        self.headers: deque[Header] = deque(maxlen=MAX_UNSETTLED_COUNT)
        # That of a listed witness, whose reports precede anonymous ones.
        self.credential = ""
        self._disk = disk
        self._counts = counts
        self._stored_headers: set[Header] = set()
        self._found = asyncio.Event()

    async def load_headers(self) -> None:
        with suppress(MissingFileError):
            data = await asyncio.to_thread(read_snapshot, self._disk, self.file_name)
            self._stored_headers = set(headers := decode(data, list[Header]))
            self.headers.clear()
            self.headers += headers

    async def save_headers(self) -> None:
        if set(headers := list(self.headers)) != self._stored_headers:
            await asyncio.to_thread(write_snapshot, self._disk, self.file_name, encode(headers))
            self._stored_headers = set(headers)

    def add_header(self, header: Header) -> None:
        if header not in self.headers:
            self.headers.appendleft(header)
        self._found.set()

    def record_final_round(self, item: FinalizedRound) -> None:
        """Forget the fakes that were struck from it."""
        for header in list(self.headers):
            if header.slot.round_number == item.round_number and header not in item.headers:
                self.headers.remove(header)

    def discard_settled(self, state: LedgerState) -> None:
        """Forget those that have an advisory, or have left a round. `state` must be current."""
        for header in list(self.headers):
            if header.slot.round_number > state.final_round:
                is_settled = state.find_contribution(header) is None
            else:
                is_settled = any(item.slot == header.slot for item in state.advisories)
            if is_settled:
                self.headers.remove(header)

    async def repeat_reports(
        self, transport: Transport, state: LedgerState, fetch_names: FetchRefereeNames
    ) -> NoReturn:
        while True:
            await wait_for_event(self._found, REPORT_INTERVAL_ROUNDS * state.policy.round_ms)
            self._found.clear()
            await self.report_next(transport, state, fetch_names)

    async def report_next(
        self, transport: Transport, state: LedgerState, fetch_names: FetchRefereeNames
    ) -> None:
        """A referee takes one report per sender at a time."""
        if not self.headers:
            return
        request = FakeReport(self.headers[0], state.log_index, self.credential)
        errors, taken_count = [], 0
        self.headers.rotate(-1)
        try:
            names = await fetch_names()
        except RoundledgerError as error:
            names, errors = [], [str(error)]
        for name in names:
            try:
                reply = await transport.call(
                    name, REPORT_FAKE, request, timeout_ms=REPORT_TIMEOUT_MS
                )
                taken_count += reply.is_taken
            except RequestError as error:
                errors.append(str(error))
        self._counts["fake_reports"] += taken_count
        if not taken_count:
            reason = "; ".join(errors) or "none accepts a further report from this address now"
            slot = describe_slot(request.header)
            logger.warning("no referee took the report of %s: %s", slot, reason)
