"""Asks the other referees before a plug-in's header counts as false.

No manifest pins a plug-in's dependencies, so all of one machine's executions can be wrong alike.
See journal/wrongly-installed-referee.md.
"""

from contextlib import suppress

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.node import NodeContext
from roundledger.server.referee.cases import Case

# A referee that has not answered within this many round lengths holds the verdict no longer.
TIMEOUT_ROUND_COUNT = 4


async def list_reproducing_referees(context: NodeContext, case: Case, round_ms: int) -> list[str]:
    """Return the other referees whose execution gives the update that the header names."""
    own_name = NodeRole.REFEREE.format_name(context.node_index)
    names = [name for name in NodeRole.REFEREE.select_names(context.node_urls) if name != own_name]
    request = ReexecuteRequest(case.header, case.stripe_weights, 0, is_settled=True)

    async def ask_referee(name: str) -> str | None:
        with suppress(RequestError):  # It answers `invalid` to a header that it finds false.
            timeout_ms = TIMEOUT_ROUND_COUNT * round_ms
            await context.transport.call(name, REEXECUTE_STRIPE, request, timeout_ms=timeout_ms)
            return name
        return None

    return list(filter(None, await run_concurrently(map(ask_referee, names))))
