"""Open bugs of the limits on clients. Each test asserts what the product lacks."""

import asyncio
import dataclasses
from types import SimpleNamespace

from roundledger.network.link_scheduler import Flow, LinkScheduler
from roundledger.protocol.api.common import Reply
from roundledger.protocol.encoding import encode
from roundledger.server.gateway.endpoints import RelayReply
from roundledger.server.gateway.relay import Relay
from tests.aggregator.cluster import run_simulated
from tests.network import test_link_scheduler
from tests.network.support import GET_ITEM, POSITION, ItemRead
from tests.network.test_fair_queues import start_as
from tests.support.known_issues import expect_failure

link = test_link_scheduler.link


@expect_failure("late acknowledgements at most addresses count as a full link")
def test_slow_readers_at_many_addresses_do_not_lower_the_rate_of_another(link, monkeypatch):
    monkeypatch.setattr(Flow, "detect_congestion", lambda flow, *_: flow.address != "fast")
    link.scheduler = LinkScheduler()
    link.tasks.append(link.loop.create_task(link.scheduler.run()))
    for index in range(3):
        link.start_transfer(f"slow {index}")
    link.measure_shares(5)
    link.start_transfer("fast")
    link.measure_shares(9)
    assert link.measure_shares(0.5).get("fast", 0) > 2


@expect_failure("a gateway learns of another gateway's backlog only from a refusal")
@run_simulated
async def test_backlog_at_another_gateway_delays_no_shared_read():
    is_backlog_served = asyncio.Event()

    async def call_node(_, endpoint, relayed, timeout_ms):
        if relayed.address == "backlogged":
            await is_backlog_served.wait()
        return RelayReply(encode(Reply(POSITION)))

    relay = Relay(SimpleNamespace(call=call_node), "replica-0")
    endpoint = dataclasses.replace(GET_ITEM, reply_type=Reply)
    tasks = [
        start_as(address, relay.relay_request, endpoint, ItemRead(0))
        for address in ("backlogged", "other")
    ]
    done, _ = await asyncio.wait(tasks[1:], timeout=4)
    is_backlog_served.set()
    await asyncio.gather(*tasks)
    assert done
