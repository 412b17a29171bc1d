"""Open bugs of a client's calls. Each test asserts what the product lacks."""

import asyncio
from random import Random

from roundledger.client.calls.session import Session
from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from tests.aggregator.cluster import run_simulated
from tests.client.test_session import NAMES, SILENT_MS, ScriptedTransport
from tests.support.known_issues import expect_failure


@expect_failure("a transfer is repeated only after its stall timeout of 20 s")
@run_simulated
async def test_transfer_that_an_outage_of_all_nodes_lost_is_repeated_before_its_stall_timeout():
    transport = ScriptedTransport()
    transport.latencies_ms = dict.fromkeys(NAMES, SILENT_MS)
    session = Session(transport, NAMES, Random(0), affinity=0)
    session.min_hedge_ms = 100
    session.record_latency(GET_WEIGHTS.name, 1)
    task = asyncio.create_task(session.call(NAMES[:3], GET_WEIGHTS, ObjectRead(0, 1, bytes(32))))
    await asyncio.sleep(5)
    transport.latencies_ms = dict.fromkeys(NAMES, 1)
    done, _ = await asyncio.wait([task], timeout=10)
    await task
    assert done
