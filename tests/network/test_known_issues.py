"""Open bugs of the limits on clients. Each test asserts what the product lacks."""

from roundledger.network.link_scheduler import Flow, LinkScheduler
from tests.network import test_link_scheduler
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
