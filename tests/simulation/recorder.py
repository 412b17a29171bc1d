"""Gives the calls of a seed's clients to the load test's history checker."""

import math
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.checker import violations
from roundledger.harness.checker.history_check import check_ledger_and_calls
from roundledger.harness.checker.uploads import UploadChecker
from roundledger.harness.decisions import derive_decisions
from roundledger.harness.loadtest import recording
from roundledger.harness.loadtest.history import FaultRecord, ParticipantTruth, Summary
from roundledger.harness.loadtest.scenario import FaultKind
from roundledger.protocol.api.participation import ChallengeRequest, Duties
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import verify_signature
from roundledger.server.replica.leader.clock import MAX_STEP_MS
from tests.simulation.checkers import ViolationError
from tests.simulation.witness import USER_NAME


class ReferenceClock:
    """True time, plus what ledger time may count for each step of the leader's monotonic clock."""

    def __init__(self, simulation):
        self._simulation = simulation
        self._step_count = 0
        self._step_clock = simulation.loop.step_monotonic_clock
        simulation.loop.step_monotonic_clock = self._record_step

    def monotonic(self):
        return self._simulation.loop.get_true_time() + self._step_count * MAX_STEP_MS / 1000

    def _record_step(self, process, step_seconds):
        self._step_count += process.name == self._simulation.find_leader()
        self._step_clock(process, step_seconds)


@contextmanager
def check_recorded_calls(simulation):
    """Record the run that the block executes, then raise the history's first violation."""
    calls, create_unrecorded_transport = [], simulation.network.create_transport
    # By executor index and round number: the lowest log index at which the faulty node assigned it.
    unreliable_assignments = {}
    # (client name, signed header) of each audit that the faulty node has listed.
    unreliable_audits = set()

    def is_refusal_of_damaged_header(call):
        """An auditor lacks the executor's key, so it cannot check a header that it is given."""
        is_invalid = call.error and call.error.code == InvalidRequestError.code
        if not (is_invalid and isinstance(request := call.decode_request(), ChallengeRequest)):
            return False
        header = request.challenge.body.header
        key = simulation.keyed_run.get_participant_key(header.body.executor_index)
        try:
            verify_signature(simulation.run.run_id, header, key.public_key)
        except VerificationError:
            return (call.client_name, header) in unreliable_audits
        return False

    def append_call(call):
        # P8 lets the node with the wrong value answer wrongly. The monitor checks its certificates.
        healed_seconds = simulation.monitor.healed_seconds or math.inf
        # A reply of the earlier process may be in flight for this long.
        healed_seconds += simulation.network.long_delay_ms[1] / 1000
        is_unreliable = (
            call.node_name == simulation.monitor.faulty_name
            and simulation.loop.get_true_time() < healed_seconds
        )
        reply = call.decode_reply() if is_unreliable else None
        if isinstance(reply, Duties) and reply.assignment:
            key = (
                simulation.participant_indexes.get(call.client_name),
                reply.assignment.round_number,
            )
            unreliable_assignments.setdefault(key, reply.position.log_index)
        if isinstance(reply, Duties):
            unreliable_audits.update((call.client_name, task.header) for task in reply.audits)
        mirror = simulation.mirror
        is_falsified = mirror and call.bulk and call.bulk.digest in mirror.falsified_digests
        is_omitted = is_unreliable or is_falsified or is_refusal_of_damaged_header(call)
        calls.append(replace(call, reply=None, error=None) if is_omitted else call)

    def check_honest_request(checker, upload, check=UploadChecker.check_honest_request):
        """A host cannot know that only the faulty node has opened the round."""
        try:
            check(checker, upload)
        except violations.ViolationError as error:
            header = upload.header.body
            key = header.executor_index, header.slot.round_number
            is_assigned = unreliable_assignments.get(key, math.inf) <= upload.min_log_index
            if error.check is not violations.Check.MIN_LOG_INDEX or not is_assigned:
                raise

    call_log = SimpleNamespace(append_call=append_call)

    def create_transport(name):
        transport = create_unrecorded_transport(name)
        if name == USER_NAME or name.startswith(tuple(NodeRole)):
            return transport
        participant_index = simulation.participant_indexes.get(name)
        return recording.RecordingTransport(transport, call_log, name, participant_index)

    simulation.network.create_transport = create_transport
    with patch.object(recording, "time", ReferenceClock(simulation)):
        yield
    log = violations.ViolationLog()
    with patch.object(UploadChecker, "check_honest_request", check_honest_request):
        check_ledger_and_calls(
            _build_summary(simulation),
            derive_decisions(simulation.run, simulation.monitor.log),
            calls.copy,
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
    monitor = simulation.monitor
    lossy_names = {
        *simulation.destroyed_names,
        *monitor.replies.failing_disk_names,
        *filter(monitor.durability.has_lost_data, simulation.disks),
    }
    return Summary(
        format_version=1,
        manifest=simulation.run.signed_manifest,
        participants=tuple(truths),
        fake_headers=tuple(event.header for event in simulation.list_events(FakeCreated)),
        faults=(FaultRecord(FaultKind.FULL_DISK, tuple(lossy_names), 0, None),),
        is_run_complete=True,
        export_directory=None,
        retention_rounds=simulation.aggregator_settings.retention_rounds,
        archive_sums=bool(simulation.aggregator_settings.archive_sums),
    )
