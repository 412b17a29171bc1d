"""A host during a selective rollback that leaves its open round untouched."""

from roundledger.client.events import HeaderSigned, SlotStarted
from roundledger.harness.behaviors import Equivocate
from roundledger.protocol.api.stripes import GET_DELTA, GET_WEIGHTS
from roundledger.protocol.manifest import PolicyV2, Rederivation
from tests.client.scenarios import build_decoder_recipe, create_cluster, wait_for_completion
from tests.support.convictions import get_convictions


def test_host_loads_the_new_lineage_before_the_next_round_opens():
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        rederivation=Rederivation.SELECTIVE,
        replica_count=1,
        start_host_count=3,
        last_round=3,
    )
    # (The latest opened round, the round of the object) for each download of host 1.
    downloads = []

    def record_download(source, target, endpoint, request, reply):
        if source == "participant-1" and endpoint in (GET_DELTA, GET_WEIGHTS):
            opened_round = cluster.list_events(SlotStarted, 1)[-1].slot.round_number
            downloads.append((opened_round, request.round_number))

    async def run_scenario():
        cluster.network.observe_call = record_download
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index, behaviors=[Equivocate("committed")] * (index == 0))
        return await wait_for_completion(cluster)

    state = cluster.loop.run(run_scenario())
    assert (list(get_convictions(state)), state.epoch) == ([0], 1)
    assert len(cluster.list_events(HeaderSigned, 1)) == 3
    assert (2, 1) in downloads
    assert (3, 1) not in downloads
