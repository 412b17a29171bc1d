"""`data remove` must find every loss that only a re-execution on the data can repair."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from roundledger.client.calls.session import KnownGroups
from roundledger.owner.takedown.planner import TakedownPlanner
from roundledger.protocol.api.reads import RunReply
from roundledger.protocol.api.stripes import GET_SUM, ByteRange
from roundledger.protocol.replies import NotFoundError, Position, UnavailableError
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from tests.support.runs import build_test_run


@pytest.mark.parametrize("is_pruned", [False, True])
@pytest.mark.parametrize("lost_block_index", [0, 1, 2])
def test_a_lost_block_of_any_member_prevents_the_removal(lost_block_index, is_pruned):
    async def read_range(names, endpoint, request):
        if is_pruned and endpoint is not GET_SUM:
            raise NotFoundError("pruned")
        if (names, request.offset // ARCHIVE_BLOCK_BYTES) == (["aggregator-2"], lost_block_index):
            raise UnavailableError("the block is lost")
        return ByteRange(memoryview(b"0"), 2 * ARCHIVE_BLOCK_BYTES + 1)

    directory = SimpleNamespace(read_run=lambda: build_test_run().run)
    call_replica = AsyncMock(return_value=RunReply(Position(0, 0), None, {}))
    session = SimpleNamespace(call=read_range, call_replica=call_replica, groups=KnownGroups())
    planner = TakedownPlanner(directory, session)
    commit = SimpleNamespace(contribution_count=1, results=[SimpleNamespace(aggregate=bytes(32))])
    reply = SimpleNamespace(summary=SimpleNamespace(commit=commit))
    planner._reader = SimpleNamespace(fetch_round=AsyncMock(return_value=reply))
    with pytest.raises(UnavailableError):
        asyncio.run(planner._require_stored_updates(1))
