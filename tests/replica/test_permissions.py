"""Each node may do only what its role requires."""

import pytest

from roundledger.protocol import entries
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.replica.log.endpoints import GET_READ_INDEX
from roundledger.server.replica.peer_api import LEADER_PROPOSE
from tests.replica.cluster import simulate


@simulate()
async def test_calls_of_another_role_are_refused_and_log_nothing(cluster):
    commands = cluster.record_commands()
    verdict = entries.RecordVerdict(Verdict(cluster.build_header(0), (), None))
    seal = entries.Seal(cluster.state.open_round.open_index)
    screens = entries.RecordScreens(1, ())
    for caller_name, endpoint, request in [
        ("aggregator-0", nodes.PROPOSE, nodes.ProposeRequest(verdict)),
        ("aggregator-0", nodes.PROPOSE, nodes.ProposeRequest(seal)),
        ("referee-0", nodes.PROPOSE, nodes.ProposeRequest(screens)),
        ("aggregator-0", LEADER_PROPOSE, nodes.ProposeRequest(verdict)),
        ("referee-0", GET_READ_INDEX, Empty()),
        ("aggregator-1", nodes.REPORT_STRIPES, cluster.aggregators[0].build_report([])),
    ]:
        transport = cluster.network.create_transport(caller_name)
        with pytest.raises(InvalidRequestError, match=f"{caller_name} may not"):
            await transport.call(cluster.get_leader_name(), endpoint, request, timeout_ms=1_000)
    assert not {verdict, seal, screens} & set(commands)
