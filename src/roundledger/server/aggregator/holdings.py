"""Starts and ends an aggregator's members as stripes move, and deletes the released copies."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, NoReturn

from roundledger.concurrency import TaskScope, retry_until_success, run_concurrently
from roundledger.protocol.groups import StripeGroup
from roundledger.protocol.replies import InvalidRequestError, UnavailableError, WrongNodeError
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.stripe import Stripe, format_stripe_directory
from roundledger.server.aggregator.tasks import LOGGED_FAILURE_COUNT, RECOVERABLE_ERRORS
from roundledger.server.waiting import ChangeNotifier

PROBLEM_CODE = "no_space_for_stripe"

logger = logging.getLogger(__name__)


class StripeHoldings:
    def __init__(self, shared: SharedComponents, settings: AggregatorSettings) -> None:
        self._shared = shared
        self._settings = settings
        self._ledger = shared.ledger
        self._own_index = shared.context.node_index
        # Both by stripe index. A member enters the first once it has indexed the disk.
        self.members: dict[int, GroupMember] = {}
        self._recovering: dict[int, GroupMember] = {}
        self._groups: tuple[StripeGroup, ...] = ()
        self._counted_groups: tuple[StripeGroup, ...] = ()
        self._planned_count = 0
        self._group_changes = ChangeNotifier()

    def get_member(self, stripe_index: int) -> GroupMember:
        if member := self.members.get(stripe_index):
            return member
        if stripe_index >= len(self._ledger.state.groups):
            raise InvalidRequestError(f"the run has no {stripe_index=}")
        if self._is_held(stripe_index):
            raise UnavailableError(f"this aggregator is about to copy stripe {stripe_index}")
        raise WrongNodeError(f"aggregator {self._own_index} does not hold {stripe_index=}")

    def has_all_members(self) -> bool:
        return self.members.keys() >= set(self._list_held_indexes())

    def observe_ledger(self) -> None:
        if self._groups is not self._ledger.state.groups:
            self._groups = self._ledger.state.groups
            self._group_changes.notify()

    async def recover(self) -> None:
        """Index the stripes that a quorum may count on. The ledger must be current."""
        indexes = filter(self._is_source, self._list_held_indexes())
        await run_concurrently(map(self._recover_member, indexes))

    async def run(self, run_member: Callable[[GroupMember], Coroutine[Any, Any, None]]) -> None:
        stripe_indexes = range(len(self._ledger.state.groups))
        await run_concurrently(self._follow_stripe(index, run_member) for index in stripe_indexes)

    def _is_held(self, stripe_index: int) -> bool:
        return self._own_index in self._ledger.state.groups[stripe_index].holder_indexes

    def _is_source(self, stripe_index: int) -> bool:
        return self._own_index in self._ledger.state.groups[stripe_index].source_indexes

    def _list_held_indexes(self) -> list[int]:
        return list(filter(self._is_held, range(len(self._ledger.state.groups))))

    def _count_planned_stripes(self) -> int:
        """Each new member needs this count, so it is computed once per change of the groups."""
        if (groups := self._ledger.state.groups) is not self._counted_groups:
            self._counted_groups = groups
            self._planned_count = sum(
                self._own_index in (*group.holder_indexes, *group.planned_indexes)
                for group in groups
            )
        return self._planned_count

    async def _follow_stripe(
        self, index: int, run_member: Callable[[GroupMember], Coroutine[Any, Any, None]]
    ) -> NoReturn:
        async def hold_stripe() -> None:
            await self._retry_step(partial(self._recover_member, index))
            await run_member(self.members[index])

        while True:
            async with TaskScope() as scope:
                if self._is_held(index):
                    scope.create_task(hold_stripe())
                await self._group_changes.wait_until(lambda: not self._is_held(index), None)
            await self._close_member(index)
            self._shared.context.problems.clear_problem(PROBLEM_CODE, subject=str(index))
            await self._retry_step(partial(self._delete_released_copy, index))
            await self._group_changes.wait_until(partial(self._is_held, index), None)

    async def _recover_member(self, index: int) -> None:
        if index in self.members:
            return
        if index not in self._recovering:
            state, held_count = self._ledger.state, self._count_planned_stripes()
            memory = self._shared.pacer.memory
            stripe = Stripe(state.manifest, self._settings, index, max(1, held_count), memory)
            self._recovering[index] = GroupMember(stripe, self._shared)
            self._shared.backlog.stripe_count = len(self._shared.stripes)
            await self._require_space(index)
        await self._recovering[index].recover()
        self.members[index] = self._recovering.pop(index)

    async def _require_space(self, index: int) -> None:
        """A learner's reservation must not stop the rounds of the node's other stripes."""
        problems, space = self._shared.context.problems, self._recovering[index].space
        if self._is_source(index) or space.has_margin():
            problems.clear_problem(PROBLEM_CODE, subject=str(index))
            return
        message = f"its disk has too little space to start a copy of stripe {index}"
        problems.report_problem(PROBLEM_CODE, message, subject=str(index))
        await self._close_member(index)
        raise UnavailableError(message)

    async def _close_member(self, index: int) -> None:
        if member := self.members.pop(index, None) or self._recovering.pop(index, None):
            await member.close()
            self._shared.backlog.stripe_count = max(1, len(self._shared.stripes))
            self._shared.reportable.notify()

    async def _delete_released_copy(self, index: int) -> None:
        """A ledger that merely omits this node may be an old copy, so it justifies no deletion."""
        if self._own_index in self._ledger.state.groups[index].released_indexes:
            disk = self._shared.context.disk
            await asyncio.to_thread(disk.delete_directory, format_stripe_directory(index))
            logger.info("stripe %d has moved, and this node has no copy of it now", index)

    async def _retry_step(self, step: Callable[[], Coroutine[Any, Any, None]]) -> None:
        def log_failure(error: Exception, failure_count: int) -> None:
            if failure_count == LOGGED_FAILURE_COUNT:
                logger.warning("a step of a stripe's move keeps failing: %s", error)

        delay_ms = self._settings.retry_interval_ms
        await retry_until_success(step, RECOVERABLE_ERRORS, delay_ms, log_failure)
