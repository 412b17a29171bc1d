"""Tells what the owner has issued: numbers, orders and takedowns."""

from bisect import bisect_right
from collections.abc import Awaitable, Callable

from roundledger.protocol.api import ownership
from roundledger.protocol.api.common import Read
from roundledger.protocol.encoding import encode
from roundledger.protocol.rpc import Service
from roundledger.server.replica.state.applier import Applier

# A list of orders ends with the one that reaches this size.
MAX_LISTED_ORDER_BYTES = 64 * 1024


class OwnershipService:
    def __init__(
        self, applier: Applier, log_inherited_orders: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        self._log_inherited_orders = log_inherited_orders
        self._applier = applier
        self._state = applier.state

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ownership.GET_USED_NUMBERS, self.get_used_numbers)
        service.bind(ownership.LIST_ORDERS, self.list_orders)
        service.bind(ownership.GET_TAKEDOWNS, self.get_takedowns)

    async def get_used_numbers(self, request: Read) -> ownership.UsedNumbers:
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        state = self._state
        invite_count = max(state.next_participant_index, 1 + max(state.revocations, default=-1))
        last_number = state.orders[-1].body.sequence_number if state.orders else 0
        return ownership.UsedNumbers(state.position, invite_count, last_number)

    async def list_orders(self, request: ownership.OrdersRead) -> ownership.OrdersReply:
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        orders, byte_count = self._state.orders, 0
        start = stop = bisect_right(
            orders, request.after_number, key=lambda order: order.body.sequence_number
        )
        while stop < len(orders) and byte_count < MAX_LISTED_ORDER_BYTES:
            byte_count += len(encode(orders[stop]))
            stop += 1
        return ownership.OrdersReply(self._state.position, tuple(orders[start:stop]))

    async def get_takedowns(self, request: Read) -> ownership.Takedowns:
        if self._log_inherited_orders:  # They add a successor's datasets and exclusions.
            await self._log_inherited_orders()
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        state = self._state
        return ownership.Takedowns(
            state.position,
            state.last_opened_round,
            state.exclusions,
            state.removed_chunks,
            state.training_amendments,
        )
