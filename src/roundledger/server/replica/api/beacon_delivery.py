"""Takes a new beacon chain from the owner, without a restart."""

import asyncio
from collections.abc import Callable

from roundledger.protocol.api.servers import DELIVER_BEACON, DeliveryReply, DeliveryRequest
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import verify_signature
from roundledger.server.node import NodeContext

# A chain of the default length has 35 KB.
MAX_REQUEST_BYTES = 64 * 1024


class BeaconDeliveryService:
    def __init__(
        self,
        context: NodeContext,
        beacons: list[BeaconChain],
        store_beacon: Callable[[BeaconChain], None],
    ) -> None:
        """`beacons` is the replica's own list. `store_beacon` blocks until the chain is durable."""
        self._context = context
        self._beacons = beacons
        self._store_beacon = store_beacon

    def bind_endpoints(self, service: Service) -> None:
        service.bind(DELIVER_BEACON, self._add_beacon, max_request_bytes=MAX_REQUEST_BYTES)

    async def _add_beacon(self, request: DeliveryRequest) -> DeliveryReply:
        context, run = self._context, self._context.run
        chain = verify_signature(run.run_id, request.delivery, run.manifest.owner_key).chain
        try:
            await asyncio.to_thread(self._store_beacon, chain)
        except RoundledgerError as error:
            raise UnavailableError(f"cannot store the beacon chain: {error}") from error
        if chain not in self._beacons:
            with context.constants.permit_changes():
                self._beacons.append(chain)
        return DeliveryReply(context.node_index)
