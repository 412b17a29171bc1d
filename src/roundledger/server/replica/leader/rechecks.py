"""Requests the re-execution of final contributions on which a conviction casts doubt."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import groupby, islice
from operator import itemgetter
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
from roundledger.server.replica.state.work_index import WorkIndex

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
        index: WorkIndex,
        voided_passes: VoidedPasses,
        load_final_slot: Callable[[Header], Awaitable[FinalSlot | None]],
    ) -> None:
        self._cluster = cluster
        self._state = state
        self._final_rounds = final_rounds
        self._index = index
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
        if command := await build_final_audit_request(self._state, self._final_rounds, self._index):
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
        free_count = math.ceil(BATCH_SHARE * MAX_PENDING_RECHECKS)
        slots = (item.header.body.slot for item in self._state.audits.rechecks)
        pending = {(slot.round_number, slot.host_index) for slot in slots}
        for number, group in groupby(self._voided_passes.iterate_due_rechecks(), itemgetter(0)):
            due = list(islice(group, free_count))
            host_indexes = [
                host_index for _, host_index in due if (number, host_index) not in pending
            ]
            try:
                rechecks += await self._build_rechecks(number, host_indexes) if host_indexes else ()
                free_count -= len(due)
            except (RequestError, RejectedCommandError) as error:
                logger.warning("cannot request a recheck of round %d: %s", number, error)
                free_count -= len(due) - len(host_indexes)
            if not free_count:
                break
        if executable := self._select_executable(rechecks):
            request = ProposeRequest(RequestRechecks(executable))
            await self._cluster.call_leader(LEADER_PROPOSE, request)

    async def _build_rechecks(self, round_number: int, host_indexes: list[int]) -> list[Recheck]:
        """Each use of a cached round verifies all of it, so its slots share one."""
        loaded = await self._final_rounds.get_round(round_number)
        expected = set(host_indexes)
        headers = [item for item in loaded.headers if item.body.slot.host_index in expected]
        if len(headers) == len(expected) and (slot := await self._load_final_slot(headers[0].body)):
            return [Recheck(header, slot.stripe_weights) for header in headers]
        raise UnavailableError(f"the record of round {round_number} lacks a host of {host_indexes}")
