"""Answers the endpoints of `protocol.api.ownership`."""

from roundledger.protocol.api import ownership
from roundledger.protocol.api.common import Empty
from roundledger.protocol.rpc import Service
from roundledger.server.replica.state.applier import Applier


class OwnershipService:
    def __init__(self, applier: Applier) -> None:
        self._applier = applier
        self._state = applier.state

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ownership.GET_USED_NUMBERS, self.get_used_numbers)

    async def get_used_numbers(self, _: Empty) -> ownership.UsedNumbers:
        await self._applier.synchronize()
        state = self._state
        invite_count = self._applier.memoize(
            "invite_count", lambda: 1 + max([-1, *state.participants, *state.revocations])
        )
        order_count = state.orders[-1].body.sequence_number if state.orders else 0
        return ownership.UsedNumbers(state.position, invite_count, order_count)
