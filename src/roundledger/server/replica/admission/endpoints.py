"""Binds the replica's endpoints for enrollment, inheritance and rankings."""

from roundledger.protocol.api.participation import ENROLL
from roundledger.protocol.rpc import Service
from roundledger.server.node import NodeContext
from roundledger.server.replica.api.ownership import OwnershipService
from roundledger.server.replica.api.progress import RankingService
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.state.applier import Applier


def bind_admission_endpoints(
    service: Service, context: NodeContext, applier: Applier, writes: WriteService
) -> None:
    service.bind(ENROLL, writes.enroll)
    RankingService(applier).bind_endpoints(service)
    OwnershipService(context, applier).bind_endpoints(service)
