"""Reads what happened in a simulated or a real run."""

import asyncio
from statistics import fmean

from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.entries import RecordPasses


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
            error.add_note(str(await observer.reader.session.call_replica(GET_STATUS, Read())))
        raise


async def measure_steady_state(observer, warm_up_count, round_count):
    """Return those fields of an `AuditForecast` that a run without cheaters shows."""
    depths = []

    def record_depth(outcome):
        state = observer.state
        if isinstance(outcome.command, RecordPasses) and state.final_round >= warm_up_count:
            depths.extend([state.head_round - state.final_round] * len(outcome.command.passes))

    observer.listeners.append(record_depth)
    last_round = warm_up_count + round_count
    policy = (await observer.wait_for_state(lambda state: state.final_round >= last_round)).policy
    before, *rounds = observer.final_rounds[warm_up_count - 1 : last_round]
    slots = [slot for round_ in rounds for slot in round_.contributions]
    elapsed_ms = rounds[-1].commit.committed_ms - before.commit.committed_ms
    lag_ms = fmean(round_.finalized_ms - round_.commit.committed_ms for round_ in rounds)
    unscreened_count = len(slots) - policy.audit.screen_count * round_count
    return {
        "pace": round_count * policy.round_ms / elapsed_ms,
        "finality_lag_rounds": lag_ms / policy.round_ms,
        "rollback_depth_rounds": fmean(depths),
        "escape_rate": sum(not slot.is_reexecuted for slot in slots) / unscreened_count,
    }
