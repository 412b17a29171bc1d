"""Gives the calls of a seed's clients to the load test's history checker."""

from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import patch

from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.checker.history_check import check_ledger_and_calls
from roundledger.harness.checker.violations import ViolationLog
from roundledger.harness.loadtest import recording
from roundledger.harness.loadtest.history import ParticipantTruth, Summary
from tests.simulation.checkers import ViolationError


@contextmanager
def check_recorded_calls(simulation):
    """Record the run that the block executes, then raise the history's first violation."""
    calls, create_unrecorded_transport = [], simulation.network.create_transport
    call_log = SimpleNamespace(append_call=calls.append)

    def create_transport(name):
        transport = create_unrecorded_transport(name)
        if name in simulation.node_names:
            return transport
        participant_index = simulation.participant_indexes.get(name)
        return recording.RecordingTransport(transport, call_log, name, participant_index)

    simulation.network.create_transport = create_transport
    with patch.object(recording, "time", SimpleNamespace(monotonic=simulation.loop.get_true_time)):
        yield
    log = ViolationLog()
    check_ledger_and_calls(
        _build_summary(simulation),
        simulation.monitor.log,
        calls.copy,
        simulation.monitor.state.convictions.values(),
        simulation.replica_settings.report_timeout_ms,
        log,
    )
    if log.violations:
        raise ViolationError(log.violations[0].check, log.violations[0].message)


def _build_summary(simulation):
    truths = [
        ParticipantTruth(index, "", plan.is_host, plan.is_auditor, plan.is_honest, ())
        for index, plan in enumerate(simulation.configuration.participants)
    ]
    # The reader has no index, and also repeats the uploads of cheaters.
    truths.append(ParticipantTruth(None, "reader", False, False, is_honest=False, due_rounds=()))
    return Summary(
        format_version=1,
        manifest=simulation.run.signed_manifest,
        participants=tuple(truths),
        fake_headers=tuple(event.header for event in simulation.list_events(FakeCreated)),
        faults=(),
        is_run_complete=True,
        export_directory=None,
    )
