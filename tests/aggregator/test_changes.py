"""Background tasks see routine changes in batches, and every other change at once."""

import asyncio

from roundledger.server.aggregator.store.changes import StripeChanges
from tests.simulation.loop import SimulatedLoop


def test_routine_changes_are_delayed_but_never_lost():
    async def play_scenario():
        changes = StripeChanges(lambda: 1000)
        for _ in range(9):
            changes.notify_routine()
            await asyncio.sleep(0.1)
        assert (changes.version, changes.background.version) == (9, 0)
        await asyncio.sleep(5)
        assert changes.background.version == 1
        changes.notify_routine()
        changes.notify()
        assert changes.background.version == 2
        await asyncio.sleep(5)
        assert (changes.version, changes.background.version) == (11, 2)

    SimulatedLoop().run(play_scenario())
