"""A small version of scenarios/upload-overload.toml, on real processes behind limited links."""

from collections import Counter

import msgspec

from roundledger.harness.loadtest.history import iterate_calls
from roundledger.harness.loadtest.runner import HISTORY_DIRECTORY, run_scenario
from roundledger.harness.loadtest.scenario import Scenario, read_scenario
from tests.loadtest.support import SCENARIOS_PATH

HOST_COUNT = 18
ROUND_COUNT = 3


def test_uploads_beyond_the_capacity_of_the_links_commit_and_travel_once(tmp_path):
    scenario = read_scenario(SCENARIOS_PATH / "upload-overload.toml", replica_count=3)
    document = msgspec.to_builtins(scenario)
    document["participants"][0].update({"count": HOST_COUNT, "compute_seconds": 0.2})
    document["run"]["rounds"] |= {
        "last_round": ROUND_COUNT,
        "round_seconds": 1.5,
        "window_seconds": 1,
    }
    document["run"]["training"]["program_settings"]["parameter_count"] = 140_000
    document["run"]["cluster"]["beacon_length"] = 2**12
    report = run_scenario(msgspec.convert(document, Scenario), tmp_path, report_progress=print)
    assert (report.violation_messages, report.final_rounds) == ([], ROUND_COUNT)
    slots = (
        call.decode_request().header.body.slot
        for call in iterate_calls(tmp_path / HISTORY_DIRECTORY)
        if call.endpoint_name == "upload_stripe" and call.bulk.byte_count
    )
    # In round 1, hosts have yet to learn of the congestion.
    payload_counts = Counter(slot for slot in slots if slot.round_number > 1)
    assert sum(report.lost_due_slots.values()) <= 0.15 * report.due_slots
    assert payload_counts.total() <= 1.2 * len(payload_counts)
