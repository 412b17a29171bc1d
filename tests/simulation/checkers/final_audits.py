"""Under revision 2, a convicted key's final fakes do not stay unnoticed."""

from roundledger.protocol.contributions import hash_header
from tests.simulation.checkers import require_condition


async def check_final_audits(simulation):
    """Each gets an advisory, unless two drawn auditors pass it, or its data was removed before."""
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
            later_indexes = [index for index in log_indexes if index > first_index]
            if later_indexes and monitor.oracle.is_fake(header):
                require_condition(
                    header.slot in advised_slots
                    or timeline.states[later_indexes[0]].terms.has_removed_data(header.slot)
                    or hash_header(timeline.run.run_id, header) in timeline.passed_final_audits,
                    "P4",
                    "the final fake of %s has no advisory, although its executor was convicted",
                    header.slot,
                )


async def check_presumed_passes(simulation):
    """An idle referee re-executes each presumed fake that has a pass, unless its data is gone."""
    timeline = simulation.monitor.timeline

    def are_all_judged():
        terms = timeline.states[-1].terms
        return all(
            item.header in timeline.judged_headers or terms.has_removed_data(item.header.slot)
            for item in timeline.struck_contributions
            if item.is_presumed_false and item.signers
        )

    await simulation.wait_for_ledger(are_all_judged, "the checks of presumed fakes with a pass")
