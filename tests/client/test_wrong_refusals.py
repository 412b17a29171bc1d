"""An aggregator with a wrong value refuses an update that the round needs for its seal."""

from unittest.mock import patch

import pytest

from roundledger.client.events import SlotStarted
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.replies import InvalidRequestError, RoundClosedError, StaleBaseError
from roundledger.protocol.rpc import Service
from tests.client.scenarios import (
    ROUND_MS,
    assert_final_lineage,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.support.convictions import get_convictions


@pytest.mark.parametrize("error_type", [RoundClosedError, StaleBaseError, InvalidRequestError])
def test_host_repeats_a_refused_upload_while_its_duties_list_the_slot(error_type):
    cluster, dispatch = create_cluster(last_round=2, start_host_count=1), Service.dispatch

    async def refuse_early_uploads(service, endpoint, request):
        if endpoint is UPLOAD_STRIPE and cluster.loop.time() < 1.5 * ROUND_MS / 1000:
            raise error_type("the state is wrong")
        return await dispatch(service, endpoint, request)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        return await wait_for_completion(cluster)

    with patch.object(Service, "dispatch", refuse_early_uploads):
        assert not get_convictions(cluster.loop.run(run_scenario()))
    assert_final_lineage(cluster, [[0], [0]])
    started_rounds = [event.slot.round_number for event in cluster.list_events(SlotStarted, 0)]
    assert started_rounds == [1, 1, 1, 2]
