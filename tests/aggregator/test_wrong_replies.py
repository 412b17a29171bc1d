"""One node's wrong value decides neither an upload's outcome nor the seed of a screen."""

import pytest
from msgspec.structs import force_setattr

from roundledger.protocol.api import nodes
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import AuditPolicy
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.aggregator.derive import screening
from roundledger.server.aggregator.endpoints import RELAY_UPDATES, RelayReply
from tests.aggregator.cluster import Cluster, run_simulated
from tests.client.scenarios import assert_final_lineage, create_cluster, wait_for_completion

HOSTS = range(6)


def run_rounds(cluster, node_name, endpoint, handler):
    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes[node_name].service.bind(endpoint, handler)
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=True)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())


def test_member_that_refuses_correct_uploads_keeps_no_host_out_of_a_round():
    cluster, refusals = create_cluster(start_host_count=len(HOSTS), last_round=3), []

    async def refuse_upload(request):
        refusals.append(request)
        raise InvalidRequestError("the signature is not valid")

    run_rounds(cluster, "aggregator-0", UPLOAD_STRIPE, refuse_upload)
    assert_final_lineage(cluster, [HOSTS] * 3)
    assert 0 < len(refusals) <= len(HOSTS) // 3


@pytest.mark.parametrize("replica_index", range(3))
def test_wrong_sketch_seed_of_one_replica_is_not_used(monkeypatch, replica_index):
    audit = AuditPolicy(sample_ppm=1, screen_count=1)
    cluster, seeds = create_cluster(start_host_count=len(HOSTS), last_round=2, audit=audit), set()
    name, create_collector = f"replica-{replica_index}", screening.StatisticsCollector

    async def get_wrong_seed(_):
        return nodes.SketchSeedReply(cluster.nodes[name].state.position, bytes(32))

    def record_seed(*arguments):
        seeds.add(arguments[-1])
        return create_collector(*arguments)

    monkeypatch.setattr(screening, "StatisticsCollector", record_seed)
    run_rounds(cluster, name, nodes.GET_SKETCH_SEED, get_wrong_seed)
    assert len(seeds) == 1 and bytes(32) not in seeds


@run_simulated
async def test_changed_flag_of_a_relay_reply_counts_as_no_copy():
    cluster = await Cluster().start()

    def set_flags(source, target, endpoint, message_type, data):
        if message_type is not RelayReply:
            return data
        reply = decode(data, RelayReply)
        force_setattr(reply, "is_stored", (True,) * len(reply.is_stored))
        return encode(reply)

    async def store_nothing(request):
        return RelayReply((False,) * len(request.headers))

    for index in (1, 2):
        cluster.nodes[index].service.bind(RELAY_UPDATES, store_nothing)
    cluster.network.message_editors.append(set_flags)
    cluster.replica.open_round()
    with pytest.raises(UnavailableError):
        await cluster.send_upload(0, *cluster.build_uploads(0))
