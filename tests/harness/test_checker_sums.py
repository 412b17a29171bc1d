"""A rolled-back round may lose its updates only if its sum and struck updates replace them."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import Equivocate
from roundledger.harness.checker import Check, check_history
from roundledger.harness.loadtest.runner import EXPORT_DIRECTORY
from roundledger.harness.loadtest.scenario import ParticipantGroup, Scenario
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.api.stripes import GET_SUM, GET_UPDATES
from roundledger.protocol.replies import NotFoundError
from roundledger.verify.exporting.export_directory import open_export
from tests.harness.doctored_history import DoctoredHistory, require_violations
from tests.harness.simulated_history import ROUNDS, RecordedCluster, record_cluster

ROLLBACK_ROUND = 2
SCENARIO = Scenario(
    RunSettings(rounds=replace(ROUNDS, last_round=9, window_seconds=1.5)),
    (
        ParticipantGroup("hosts", count=4),
        ParticipantGroup(
            "equivocator",
            behaviors=(Equivocate(first_round=ROLLBACK_ROUND + 1, phase="committed"),),
        ),
        ParticipantGroup("auditors", count=2, role="auditor"),
    ),
)


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    cluster = RecordedCluster(directory, SCENARIO.run.build_policy(), SCENARIO)
    cluster.aggregator_settings = replace(
        cluster.aggregator_settings, retention_rounds=1, archive_sums=True
    )
    with (
        patch("roundledger.server.aggregator.store.states.SNAPSHOT_INTERVAL_ROUNDS", 1),
        patch("roundledger.server.aggregator.sizes.MIN_UPDATES_PER_SUM_RATIO", 0),
    ):
        record_cluster(cluster, directory)
    return directory


def open_history_export(directory):
    return open_export(directory / EXPORT_DIRECTORY, None)


def test_recorded_history_is_clean(source):
    assert open_history_export(source).get_pruned_path(ROLLBACK_ROUND).exists()
    assert check_history(source) == []


def deny_sum(history):
    denial = next(
        call
        for call in history.calls
        if call.endpoint_name == GET_UPDATES.name
        and call.error
        and call.error.code == NotFoundError.code
        and call.decode_request().round_number == ROLLBACK_ROUND
    )
    call = next(
        call
        for call in history.calls
        if call.endpoint_name == GET_SUM.name
        and call.decode_request().digest == denial.decode_request().digest
    )
    times = dict.fromkeys(("start_seconds", "end_seconds"), denial.end_seconds + 1)
    history.calls.append(replace(denial, endpoint_name=GET_SUM.name, request=call.request, **times))


def delete_struck_update(history):
    slots = ((item.body, item.body.slot) for item in history.list_headers())
    [digest] = (
        header.update_digest
        for header, slot in slots
        if (slot.round_number, slot.host_index) == (ROLLBACK_ROUND, 4)
    )
    [path] = (history.directory / EXPORT_DIRECTORY).rglob(f"*{digest.hex()}*")
    path.unlink()


def test_node_that_denies_the_updates_must_serve_the_sum(source, tmp_path):
    cases = [("neither the updates nor the sum", deny_sum)]
    require_violations(source, tmp_path, Check.ERROR_MEANING, cases)


def test_abandoned_commit_must_derive_from_the_sum_and_the_struck_update(source, tmp_path):
    history = DoctoredHistory(source, tmp_path / "history")
    delete_struck_update(history)
    assert [item.check for item in history.list_violations()] == [Check.REPLAY]
