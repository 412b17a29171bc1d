"""Asks the other referees before a plug-in's header or challenge counts as false.

No manifest pins a plug-in's dependencies, so all of one machine's executions can be wrong alike.
See journal/wrongly-installed-referee.md.
"""

from collections.abc import Iterable
from contextlib import suppress
from itertools import product, starmap

from msgspec.structs import replace

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.node import NodeContext
from roundledger.server.referee.cases import Case

# A referee that has not answered within this many round lengths holds the verdict no longer.
TIMEOUT_ROUND_COUNT = 4


async def list_reproducing_referees(
    context: NodeContext, case: Case, results: Iterable[SlotResult], round_ms: int
) -> list[str]:
    """Return the other referees whose execution of the slot gives one of `results`."""
    own_name = NodeRole.REFEREE.format_name(context.node_index)
    names = [name for name in NodeRole.REFEREE.select_names(context.node_urls) if name != own_name]

    async def ask_referee(name: str, result: SlotResult) -> str | None:
        # A settled request starts no verdict, so its header needs no valid signature.
        header = replace(
            case.header, body=replace(case.header.body, update_digest=result.update_digest)
        )
        request = ReexecuteRequest(header, case.stripe_weights, 0, is_settled=True)
        with suppress(RequestError):  # It answers `invalid` if it obtains another update.
            reply = await context.transport.call(
                name, REEXECUTE_STRIPE, request, timeout_ms=TIMEOUT_ROUND_COUNT * round_ms
            )
            return name if reply.trace_commitment == result.trace_commitment else None
        return None

    return list(filter(None, await run_concurrently(starmap(ask_referee, product(names, results)))))
