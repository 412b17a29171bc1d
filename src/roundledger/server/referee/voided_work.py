"""Re-executes the final contributions of a version 1 run whose passes no longer stand.

Such a ledger has no entry for a recheck, so only a fake is logged, by an ordinary verdict.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.ledger.certification import list_voiding_convictions
from roundledger.protocol.api.nodes import FIND_VOIDED_WORK, VoidedWorkRead
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import CorruptMemoryError, DecodingError, RoundledgerError
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.probed_disk import retry_snapshot_read
from roundledger.server.referee.cases import Case
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.storage.disk import StorageError
from roundledger.storage.snapshot import write_snapshot

# Its loss only repeats executions.
FILE_NAME = "reproduced-work-1"
# In round lengths: the delay before the rounds that could not be checked are tried again.
RETRY_ROUND_COUNT = 16

logger = logging.getLogger(__name__)


class VoidedWork:
    def __init__(
        self,
        context: NodeContext,
        follower: LedgerFollower,
        evaluator: Evaluator,
        suspect_cases: SuspectCases,
        notify_change: Callable[[], None],
    ) -> None:
        # The case that is being executed, which ranks below every other one.
        self.current_case: Case | None = None
        self._run = context.run
        self._disk = context.disk
        self._follower = follower
        self._evaluator = evaluator
        self._suspect_cases = suspect_cases
        self._notify_change = notify_change
        self._reader = Reader(Session(context.transport, context.nodes.voter_names, context.random))
        # By round number: the hosts whose contributions this referee has reproduced.
        self._reproduced_hosts: dict[int, list[int]] = {}

    async def run(self) -> NoReturn:
        follower, checked_link = self._follower, None
        while not list_voiding_convictions(follower.state):
            await follower.wait_for_change()
        with suppress(DecodingError):
            if payload := await retry_snapshot_read(self._disk, FILE_NAME):
                self._reproduced_hosts = dict(decode(payload, list[tuple[int, list[int]]]))
        while True:
            if (link := follower.state.certificate_link) == checked_link:
                await follower.wait_for_change()
            elif await self._check_rounds(link.log_index):
                checked_link = link
            else:
                await asyncio.sleep(RETRY_ROUND_COUNT * follower.state.policy.round_ms / 1000)

    async def _check_rounds(self, min_log_index: int) -> bool:
        """Return whether every round has been checked. A failed one does not hold up the next."""
        is_complete, number = True, 0
        while True:
            request = VoidedWorkRead(number + 1, min_log_index=min_log_index)
            reply = await self._reader.session.call_replica(FIND_VOIDED_WORK, request)
            if reply.round_number is None:
                return is_complete
            number = reply.round_number
            if host_indexes := set(reply.host_indexes) - {*self._reproduced_hosts.get(number, ())}:
                try:
                    await self._check_round(number, host_indexes)
                except CorruptMemoryError:
                    raise
                except RoundledgerError as error:
                    logger.warning("cannot recheck round %d: %s", number, error)
                    is_complete = False

    async def _check_round(self, round_number: int, host_indexes: set[int]) -> None:
        reply = await self._reader.fetch_round(round_number)
        stripe_weights = await fetch_base_weights(self._reader, self._run.manifest, reply)
        for header in (item for item in reply.headers if item.body.slot.host_index in host_indexes):
            if await self._is_reproduced(case := Case(header, stripe_weights)):
                self._reproduced_hosts.setdefault(round_number, []).append(case.slot.host_index)
            else:
                await self._suspect_cases.add_case(case)
                await self._suspect_cases.wait_for_removal([case])
        with suppress(StorageError):
            payload = encode(list(self._reproduced_hosts.items()))
            await asyncio.to_thread(write_snapshot, self._disk, FILE_NAME, payload)

    async def _is_reproduced(self, case: Case) -> bool:
        self.current_case = case
        self._notify_change()
        try:
            execution = await self._evaluator.execute_slot(
                case.slot, case.stripe_weights, case.named_digest
            )
        finally:
            self.current_case = None
        result = execution.compute_result(self._run.run_id, case.slot)
        return result == get_claimed_result(case.header.body)
