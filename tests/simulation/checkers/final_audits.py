"""Under revision 2, a convicted key's final fakes do not stay unnoticed."""

from roundledger.protocol import entries
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.encoding import decode
from tests.simulation.checkers import require_condition


async def check_final_audits(simulation):
    """Each gets an advisory, unless a drawn auditor has passed it again."""
    monitor = simulation.monitor
    audits, timeline = monitor.state.audits, monitor.timeline
    await simulation.wait_for_ledger(
        lambda: not (audits.final_ranges or audits.final_audits), "the audits of final work"
    )
    advised_slots = {advisory.slot for advisory in timeline.advisories}
    for attempt in timeline.list_final_attempts():
        for header in (accepted.header for accepted in attempt.slots.values()):
            log_indexes = timeline.conviction_indexes.get(header.executor_index, [])[::2]
            first_index = max(attempt.final_index, timeline.revision_2_index)
            if max(log_indexes, default=0) > first_index and monitor.oracle.is_fake(header):
                require_condition(
                    header.slot in advised_slots
                    or timeline.states[-1].terms.has_removed_data(header.slot)
                    or _is_passed_since(timeline, header, attempt.final_index),
                    "P4",
                    "the final fake of %s has no advisory, although its executor was convicted",
                    header.slot,
                )


def _is_passed_since(timeline, header, log_index):
    commands = (decode(i, entries.Entry).command for i in timeline.entries[log_index:] if i)
    header_digest = hash_header(timeline.run.run_id, header)
    return any(
        signed.body.header_digest == header_digest
        for command in commands
        if isinstance(command, entries.RecordPasses)
        for signed in command.passes
    )
