"""The leader relies on an aggregator's check of a header only if both have the same inputs."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.ledger.authentication import hash_signature_check
from roundledger.protocol.api import nodes
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.leader import entry_checks
from tests.client.scenarios import create_cluster
from tests.replica.cluster import flip_bit, simulate


def test_leader_verifies_no_header_that_an_aggregator_has_verified():
    cluster = create_cluster(start_host_count=2)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(2):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round >= 2)

    with patch.object(entry_checks, "verify_signature", wraps=entry_checks.verify_signature) as spy:
        cluster.loop.run(run_scenario())
    assert not spy.call_count


@simulate()
async def test_header_that_changed_after_the_aggregators_check_is_refused(cluster):
    header, aggregator = cluster.build_header(0), cluster.aggregators[0]
    digests = (hash_signature_check(cluster.state, header, 0),)
    changed = replace(header, body=replace(header.body, update_digest=flip_bit(bytes(32))))
    [stripe] = aggregator.build_report([changed]).stripes
    stripes = (replace(stripe, check_digests=digests),)
    report = nodes.AggregatorReport(0, stripes, True, aggregator.follower.leadership_id)
    with pytest.raises(UnavailableError, match="not signed"):
        await aggregator.follower.call_replica(nodes.REPORT_STRIPES, report)
