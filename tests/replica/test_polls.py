"""Long polls wake only for their own key, and a bounded number at a time."""

import asyncio

from roundledger.server.polls import POLLS_PER_ITERATION, ParkedPolls


def test_polls_wake_by_key_in_batches():
    async def scenario():
        polls, poll_count = ParkedPolls(), 3 * POLLS_PER_ITERATION
        tasks = [asyncio.create_task(polls.park_poll(1, 60_000)) for _ in range(poll_count)]
        other_task = asyncio.create_task(polls.park_poll(2, 60_000))
        await polls.park_poll(3, wait_ms=1)
        polls.wake_polls([1])
        while (parked_count := len(polls) + sum(not task.done() for task in tasks)) > 1:
            await asyncio.sleep(0)
            assert 1 + sum(not task.done() for task in tasks) >= parked_count - POLLS_PER_ITERATION
        assert not other_task.done()
        polls.wake_polls(None)
        await other_task
        assert not polls

    asyncio.run(scenario())
