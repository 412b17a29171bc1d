"""See journal/reads-without-a-position.md."""

import pytest

from roundledger.protocol.api import ownership, reads
from roundledger.protocol.replies import UnavailableError
from tests.replica.cluster import ReplicaCluster


@pytest.mark.parametrize("parameters", [{"min_log_index": 10**6}, {"epoch": 9}], ids=str)
@pytest.mark.parametrize(
    "endpoint",
    [reads.GET_RUN, ownership.GET_TAKEDOWNS, ownership.LIST_ORDERS, ownership.GET_USED_NUMBERS],
    ids=lambda endpoint: endpoint.name,
)
def test_read_is_refused_ahead_of_the_ledger(endpoint, parameters):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.call_node("replica-0", endpoint, endpoint.request_type(**parameters))

    with pytest.raises(UnavailableError):
        cluster.run_scenario(run_scenario)
