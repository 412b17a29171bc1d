"""Has another replica repeat the leader's secret draws before they are logged.

The transition cannot check them, and `replay` refuses a wrong one for good. The leader's own check
shares its constants and its compiled code with its planner.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from roundledger.concurrency import TaskScope
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.entries import Command
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, VerificationError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import CHECK_DRAWS, DrawCheckReply, DrawCheckRequest
from roundledger.server.replica.state.applier import Applier

# Without an answer, the leader's own check suffices: the peers may lack the beacon chain.
CONFIRMATION_TIMEOUT_MS = 1_000

logger = logging.getLogger(__name__)


class DrawConfirmer:
    def __init__(self, cluster: Cluster, applier: Applier, beacons: Sequence[BeaconChain]) -> None:
        self._cluster = cluster
        self._applier = applier
        state = applier.state
        self._checker = DrawChecker(state, partial(compute_beacon_value, state, beacons))

    async def check_draws(self, request: DrawCheckRequest) -> DrawCheckReply:
        """A later state serves too, because the transition skips the draws that it skips."""
        await self._applier.wait_for_index(request.log_index, CONFIRMATION_TIMEOUT_MS)
        try:
            for command in request.commands:
                self._checker.check_draws(command)
        except ConfigurationError as error:
            raise UnavailableError(f"{self._cluster.node_name} lacks the beacon chain") from error
        except VerificationError as error:
            return DrawCheckReply(f"{self._cluster.node_name} finds that {error}")
        return DrawCheckReply(None)

    async def confirm_draws(self, commands: Sequence[Command]) -> None:
        """Raise `VerificationError` if a peer contradicts the draws, and none confirms them.

        Two contradictions show that this replica is the wrong one, and raise `CorruptMemoryError`.
        """
        draws = tuple(command for command in commands if isinstance(command, DrawAudits))
        if not draws:
            return
        request = DrawCheckRequest(self._applier.state.log_index, draws)
        contradictions: list[str] = []
        with suppress(TimeoutError):
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_MS / 1000), TaskScope() as scope:
                names = self._cluster.list_unsuspended_peers()
                tasks = [scope.create_task(self._ask_peer(name, request)) for name in names]
                for completion in asyncio.as_completed(tasks):
                    if reply := await completion:
                        if reply.contradiction is None:
                            return
                        contradictions.append(reply.contradiction)
        if contradictions:
            logger.error("refusing to log draws: %s", message := "; ".join(contradictions))
            raise CorruptMemoryError(message) if contradictions[1:] else VerificationError(message)

    async def _ask_peer(self, name: str, request: DrawCheckRequest) -> DrawCheckReply | None:
        with suppress(RequestError):
            return await self._cluster.call_replica(name, CHECK_DRAWS, request)
        return None
