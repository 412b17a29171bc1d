"""The present groups, for the parts of a node that have no ledger state of their own."""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.groups import create_groups
from roundledger.server.node import NodeContext


class GroupView:
    def __init__(self, context: NodeContext) -> None:
        self.groups = create_groups(context.run.manifest.stripe_groups)
        context.ledger_listeners.append(self._follow_ledger)

    def _follow_ledger(self, state: LedgerState) -> None:
        self.groups = state.groups
