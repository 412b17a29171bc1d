"""See journal/reads-without-a-position.md."""

import pytest

from roundledger.protocol.api import ownership, reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.replies import UnavailableError
from tests.replica.cluster import ReplicaCluster


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the request lacks the field")
@pytest.mark.parametrize(
    "endpoint",
    [reads.GET_RUN, ownership.GET_TAKEDOWNS, ownership.LIST_ORDERS, ownership.GET_USED_NUMBERS],
    ids=lambda endpoint: endpoint.name,
)
def test_read_is_refused_below_min_log_index(endpoint):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.call_node("replica-0", endpoint, Read(min_log_index=10**6))

    with pytest.raises(UnavailableError):
        cluster.run_scenario(run_scenario)
