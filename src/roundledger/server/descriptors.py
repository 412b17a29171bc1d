"""Reserves the file descriptors of an aggregator's non-final rounds before clients get any."""

import asyncio
import math
from collections.abc import Callable

from roundledger.ledger.state import LedgerState
from roundledger.network import runtime
from roundledger.network.fair_share import FairShare
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.problems import ProblemRegistry
from roundledger.server.serving import PEER_DESCRIPTOR_FRACTION

# A buffered and a direct one.
DESCRIPTORS_PER_SEGMENT = 2
# For calls to other nodes, and the files that worker threads open briefly.
OTHER_DESCRIPTOR_COUNT = 128
MIN_CLIENT_CONNECTIONS = 64
CHECK_INTERVAL_SECONDS = 1
PROBLEM_CODE = "open_files"


class DescriptorBudget:
    """`connection_share` is that of the client listener, whose limit is `max_connections`."""

    def __init__(
        self,
        aggregator_index: int,
        max_connections: int,
        connection_share: FairShare,
        problems: ProblemRegistry,
    ) -> None:
        self._aggregator_index = aggregator_index
        self._max_connections = max_connections
        self._connection_share = connection_share
        self._problems = problems
        self._file_limit = runtime.raise_file_limit()

    def verify_limit(self, state: LedgerState) -> None:
        if message := self._reserve_descriptors(state):
            raise ConfigurationError(message)

    async def follow_ledger(self, get_state: Callable[[], LedgerState]) -> None:
        """A move of stripes or an amendment can raise the need while the node runs."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if message := self._reserve_descriptors(get_state()):
                self._problems.report_problem(PROBLEM_CODE, message)
            else:
                self._problems.clear_problem(PROBLEM_CODE)

    def _reserve_descriptors(self, state: LedgerState) -> str | None:
        """Lower the limit on connections as needed. Describe the shortage, if there is one."""
        stripe_count = sum(self._aggregator_index in item.holder_indexes for item in state.groups)
        history_bound = state.policy.history_bound
        segment_count = stripe_count * (history_bound + 1)
        reserved_count = DESCRIPTORS_PER_SEGMENT * segment_count + OTHER_DESCRIPTOR_COUNT
        free_count = int(self._file_limit * (1 - PEER_DESCRIPTOR_FRACTION)) - reserved_count
        self._connection_share.set_total_capacity(
            min(self._max_connections, max(free_count, MIN_CLIENT_CONNECTIONS))
        )
        if free_count >= MIN_CLIENT_CONNECTIONS:
            return None
        min_limit = (reserved_count + MIN_CLIENT_CONNECTIONS) / (1 - PEER_DESCRIPTOR_FRACTION)
        return (
            f"{stripe_count} stripes with {history_bound=} need {math.ceil(min_limit)} open files, "
            f"but the hard limit is {self._file_limit}; raise it with `ulimit -Hn` or `LimitNOFILE`"
        )
