"""A reader's answers come from a serving replica."""

from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.replies import Position, UnavailableError
from tests.simulation.loop import SimulatedLoop

NAMES = ["replica-0", "replica-1", "replica-2"]


def create_reader(serving_names, affinity):
    async def get_status(node_name, endpoint, request, *, timeout_ms):
        return Mock(
            position=Position(0, 1),
            node_name=node_name,
            is_serving=node_name in serving_names,
            waiting_for=Blocker("quorum", "no quorum"),
        )

    transport = Mock(call=AsyncMock(side_effect=get_status))
    return Reader(Session(transport, NAMES, Random(0), affinity=affinity, retry_timeout_ms=1000))


@pytest.mark.parametrize("affinity", range(3))
def test_status_comes_from_a_serving_replica(affinity):
    reader = create_reader({"replica-1"}, affinity)
    assert SimulatedLoop().run(reader.fetch_status()).node_name == "replica-1"


def test_status_fails_with_the_cause_if_no_replica_serves():
    reader = create_reader(set(), 0)
    with pytest.raises(UnavailableError, match="is not serving: no quorum"):
        SimulatedLoop().run(reader.fetch_status())
    assert reader.session.position.log_index == 1
