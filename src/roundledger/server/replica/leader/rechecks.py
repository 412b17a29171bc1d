"""Requests the re-execution of final contributions on which a conviction casts doubt."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

from roundledger.ledger.audits.rechecks import MAX_PENDING_RECHECKS
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.contributions import Header
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.entries import FinalSlot
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.leader.final_audits import build_final_audit_request
from roundledger.server.replica.peer_api import LEADER_PROPOSE
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.voided_passes import VoidedPasses

INTERVAL_MS = 1_000
# The rest of the ledger's capacity is for the fakes that a referee finds in repairs.
BATCH_SHARE = 3 / 4

logger = logging.getLogger(__name__)


class RecheckRequester:
    """The ledger state has dropped those contributions, so the leader names them in batches."""

    def __init__(
        self,
        cluster: Cluster,
        state: LedgerState,
        final_rounds: FinalRounds,
        voided_passes: VoidedPasses,
        load_final_slot: Callable[[Header], Awaitable[FinalSlot | None]],
    ) -> None:
        self._cluster = cluster
        self._state = state
        self._final_rounds = final_rounds
        self._voided_passes = voided_passes
        self._load_final_slot = load_final_slot

    async def run(self) -> NoReturn:
        audits = self._state.audits
        while True:
            await asyncio.sleep(INTERVAL_MS / 1000)
            has_capacity = len(audits.rechecks) < MAX_PENDING_RECHECKS
            if (
                self._state.rules.rechecks_final_work
                and has_capacity
                and self._cluster.log.is_leader
            ):
                with suppress(RequestError):
                    await self._request_batch()
            if self._cluster.log.is_leader:
                with suppress(RequestError, RejectedCommandError):
                    await self._request_final_audits()

    async def _request_final_audits(self) -> None:
        arguments = self._state, self._final_rounds, self._load_final_slot
        if command := await build_final_audit_request(*arguments):
            await self._cluster.call_leader(LEADER_PROPOSE, ProposeRequest(command))

    def _select_executable(self, rechecks: list[Recheck]) -> tuple[Recheck, ...]:
        """A removal of data can be logged while a request is under way."""
        return tuple(
            item for item in rechecks if not has_removed_data(self._state, item.header.body.slot)
        )

    async def _request_batch(self) -> None:
        """Request those of the earliest due rechecks that the ledger does not hold."""
        await self._voided_passes.wait_until_current()
        rechecks: list[Recheck] = []
        failed_round = held_count = 0
        slots = (item.header.body.slot for item in self._state.audits.rechecks)
        pending = {(slot.round_number, slot.host_index) for slot in slots}
        for round_number, host_index in self._voided_passes.list_due_rechecks():
            if held_count + len(rechecks) >= BATCH_SHARE * MAX_PENDING_RECHECKS:
                break
            if (round_number, host_index) in pending:
                held_count += 1
            elif round_number != failed_round:
                try:
                    rechecks.append(await self._build_recheck(round_number, host_index))
                except (RequestError, RejectedCommandError) as error:
                    logger.warning("cannot request a recheck of round %d: %s", round_number, error)
                    failed_round = round_number
        if executable := self._select_executable(rechecks):
            request = ProposeRequest(RequestRechecks(executable))
            await self._cluster.call_leader(LEADER_PROPOSE, request)

    async def _build_recheck(self, round_number: int, host_index: int) -> Recheck:
        for header in (await self._final_rounds.get_round(round_number)).headers:
            if header.body.slot.host_index == host_index and (
                final_slot := await self._load_final_slot(header.body)
            ):
                return Recheck(header, final_slot.stripe_weights)
        raise UnavailableError(f"the record of round {round_number} lacks host {host_index}")
