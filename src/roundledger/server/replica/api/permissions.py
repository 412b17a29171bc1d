"""Which node may add what to the ledger. Every other command comes from a replica."""

from roundledger.protocol import draws, entries, games
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.encoding import Record
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole, caller_node_name

PROPOSER_ROLES: dict[type[Record], tuple[NodeRole, ...]] = {
    entries.RecordScreens: (NodeRole.AGGREGATOR,),
    entries.RecordEquivocation: (NodeRole.AGGREGATOR, NodeRole.REFEREE),
    entries.RecordUntriedEquivocation: (NodeRole.AGGREGATOR, NodeRole.REFEREE),
    entries.SuspectEquivocation: (NodeRole.AGGREGATOR,),
    entries.RecordVerdict: (NodeRole.REFEREE,),
    games.RecordGame: (NodeRole.REFEREE,),
    entries.RecordVariation: (NodeRole.REFEREE,),
    entries.PresumeFakes: (NodeRole.REFEREE,),
    draws.RequestRechecks: (NodeRole.REFEREE,),
    entries.RecordLateLoss: (NodeRole.REFEREE,),
    entries.RecordLoss: (NodeRole.REFEREE,),
}


def check_proposer(command: entries.Command) -> None:
    roles, node_name = PROPOSER_ROLES.get(type(command), ()), caller_node_name.get()
    if not any(role.select_names([node_name]) for role in roles):
        raise InvalidRequestError(f"{node_name} may not propose {type(command).__name__}")


def check_reporter(report: AggregatorReport) -> None:
    expected_name = NodeRole.AGGREGATOR.format_name(report.aggregator_index)
    if (node_name := caller_node_name.get()) != expected_name:
        raise InvalidRequestError(f"{node_name} may not send the report of {expected_name}")
