"""A volunteer takes its roles from its invite, whatever a replica says."""

from roundledger.client.events import SlotStarted
from tests.client.scenarios import create_cluster


def test_auditor_ignores_a_slot_that_a_replica_offers_by_mistake(monkeypatch):
    monkeypatch.setattr("roundledger.ledger.duties.is_eligible", lambda *_: True)
    cluster = create_cluster(start_host_count=1)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, is_host=False, is_auditor=True)
        await cluster.wait_for_state(lambda state: state.head_round > 1)

    cluster.loop.run(run_scenario())
    assert {event.slot.host_index for event in cluster.list_events(SlotStarted)} == {0}
