"""Binds the replica's endpoints for enrollment, profiles, inheritance and rankings."""

from collections.abc import Sequence

from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import SigningKey
from roundledger.server.node import NodeContext
from roundledger.server.replica.admission.profiles import ProfileService
from roundledger.server.replica.admission.rankings import RankingService
from roundledger.server.replica.admission.receipts import ReceiptSigner
from roundledger.server.replica.admission.sign_up import SignUpService
from roundledger.server.replica.admission.succession import SuccessionService
from roundledger.server.replica.admission.wall_clocks import WallClocks
from roundledger.server.replica.api.ownership import OwnershipService
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.peer_api import GET_WALL_CLOCK
from roundledger.server.replica.state.applier import Applier


def bind_admission_endpoints(
    service: Service,
    context: NodeContext,
    applier: Applier,
    writes: WriteService,
    keys: Sequence[SigningKey],
) -> None:
    clocks = WallClocks(context)
    receipts = ReceiptSigner(keys, context.node_index, applier.state)
    service.bind(GET_WALL_CLOCK, clocks.read_own_clock)
    SignUpService(context.run, applier, writes, clocks, receipts).bind_endpoints(service)
    ProfileService(applier, writes).bind_endpoints(service)
    SuccessionService(context, applier, writes).bind_endpoints(service)
    RankingService(applier).bind_endpoints(service)
    OwnershipService(applier, writes.log_inherited_orders).bind_endpoints(service)
