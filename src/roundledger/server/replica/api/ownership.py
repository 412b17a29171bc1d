"""Answers the endpoints of `protocol.api.ownership`."""

from bisect import bisect_right
from functools import cached_property

from roundledger.protocol.api import ownership
from roundledger.protocol.api.common import Read
from roundledger.protocol.encoding import encode
from roundledger.protocol.enrollment import format_invite_id
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import verify_signature
from roundledger.server.node import NodeContext
from roundledger.server.replica.state.applier import Applier

# A list of orders ends with the one that reaches this size.
MAX_LISTED_ORDER_BYTES = 64 * 1024


class OwnershipService:
    def __init__(self, context: NodeContext, applier: Applier) -> None:
        self._invites = context.inherited_invites
        self._applier = applier
        self._state = applier.state

    @cached_property
    def _indexes_by_id(self) -> dict[bytes | None, int]:
        return {item.invite.body.invite_id: index for index, item in self._invites.items()}

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ownership.GET_USED_NUMBERS, self.get_used_numbers)
        service.bind(ownership.LIST_ORDERS, self.list_orders)
        service.bind(ownership.GET_TAKEDOWNS, self.get_takedowns)
        service.bind(ownership.CLAIM_INVITE, self.claim_invite)

    async def claim_invite(self, request: ownership.ClaimRequest) -> ownership.ClaimReply:
        holder = request.claim.body.holder
        index = holder if isinstance(holder, int) else self._indexes_by_id.get(holder.invite_id, -1)
        if not self._invites and self._state.manifest.parent:
            # The claimant takes a refusal as final, and another replica may have the file.
            raise UnavailableError("this replica has no inherited invites in keys/invites.bin")
        if (inherited := self._invites.get(index)) is None:
            name = holder if isinstance(holder, int) else format_invite_id(holder.invite_id)
            raise InvalidRequestError(f"the run has inherited no participant {name}")
        verify_signature(self._state.run_id, request.claim, inherited.public_key)
        return ownership.ClaimReply(self._state.position, inherited.invite)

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
