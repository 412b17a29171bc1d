"""Reads what happened in a simulated or a real run."""

import asyncio


def select_events(recorded_events, event_type, participant_index=None):
    return [
        recorded.event
        for recorded in recorded_events
        if isinstance(recorded.event, event_type)
        and participant_index in (None, recorded.participant_index)
    ]


async def wait_for_state(observer, condition, timeout_seconds):
    """On a timeout, attach the run's status, which says what it is waiting for."""
    try:
        async with asyncio.timeout(timeout_seconds):
            return await observer.wait_for_state(condition)
    except TimeoutError as error:
        async with asyncio.timeout(10):
            error.add_note(str(await observer.reader.fetch_status()))
        raise
