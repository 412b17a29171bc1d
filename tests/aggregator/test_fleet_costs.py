"""After a recomputation, an aggregator's work for one header does not depend on the fleet."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.audits.pardons import list_replayable_records
from roundledger.protocol import entries
from roundledger.protocol.orders import Pardon
from roundledger.server.aggregator.ingest import equivocation
from roundledger.server.aggregator.ingest import pending as pending_module
from roundledger.server.aggregator.ingest.abandoned_headers import AbandonedHeaders
from roundledger.server.aggregator.ingest.pending import PendingUpdates, Stage
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.header_log import KeptHeader
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop
from tests.support.work import measure_work

HOST_COUNTS = 30, 300


def create_recomputed_script(host_count):
    """Round 2 has reopened on another base, and keeps its abandoned contributions."""
    script = AuditScript(host_count, 2)
    script.apply(REVISION)
    script.run_rounds(2, fakes=[0, 1])
    script.abandoned_headers = script.state.rounds[2].list_signed_headers()
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    assert len(script.open_round().abandoned) >= host_count - 1
    return script


def create_ledger_view(script):
    return Mock(state=script.state, entry_listeners=[], reset_listeners=[])


def create_detector(script):
    context = Mock(disk=MemoryDisk(), node_index=0)
    return equivocation.EquivocationDetector(
        context, AggregatorSettings(), create_ledger_view(script)
    )


def measure_call(operation):
    with measure_work() as work:
        operation()
    return work


def measure_fleets(prepare_operation):
    measurements = []
    for host_count in HOST_COUNTS:
        operation = prepare_operation(create_recomputed_script(host_count))
        # The first call fills caches, and another thread can allocate during any.
        samples = [measure_call(operation) for _ in range(5)]
        measurements.append(min(samples, key=lambda work: work.peak_bytes))
    return measurements


def test_records_of_one_host_need_no_scan_of_the_round():
    def prepare_operation(script):
        round_ = script.state.rounds[2]
        assert [item.signed_header for item in round_.list_records(5)] == [
            script.abandoned_headers[5]
        ]
        return lambda: round_.list_records(5)

    small, large = measure_fleets(prepare_operation)
    assert large.is_within(small, 1.5)


def test_upload_of_a_pardoned_key_needs_no_scan_of_the_round():
    def prepare_operation(script):
        script.reexecute_header(script.abandoned_headers[0])
        script.apply_order(Pardon((0,)))
        round_ = script.state.open_round
        script.apply(entries.AppointSubstitutes(round_.open_index, (entries.Appointment(5, 0),)))
        header = script.build_header(5, executor_index=0)

        def judge_header():
            assert judge_upload(script.state, header) is Admission.ADMISSIBLE
            assert not list_replayable_records(script.state, round_)

        return judge_header

    small, large = measure_fleets(prepare_operation)
    assert large.is_within(small, 1.5)


def test_acceptance_judges_only_the_pending_headers_of_its_slots():
    async def measure_acceptance(host_count):
        script = create_recomputed_script(host_count)
        ledger, open_index = create_ledger_view(script), script.state.open_round.open_index
        script.apply(entries.AppointSubstitutes(open_index, (entries.Appointment(5, 6),)))
        pending, log_index = PendingUpdates(ledger, Mock()), script.state.log_index
        headers = [script.build_header(5, executor_index=6)]
        headers += map(script.build_header, range(1, host_count))
        updates = [pending.register(header, log_index) for header in headers]
        await pending.reconcile()
        outcome = script.append(entries.Accept((script.build_header(5),)))
        with measure_work() as work:
            ledger.entry_listeners[0](outcome)
            await pending.reconcile()
        resolved = [item.header for item in updates if item.stage is Stage.RESOLVED]
        assert resolved == [headers[0], script.build_header(5)]
        return work.line_count

    small, large = (SimulatedLoop().run(measure_acceptance(count)) for count in HOST_COUNTS)
    assert large == small


@pytest.mark.parametrize("is_restart", [False, True])
def test_restart_and_second_rollback_yield_between_batches(monkeypatch, is_restart):
    monkeypatch.setattr(equivocation, "HEADERS_PER_ITERATION", 10)

    async def measure_detector(host_count):
        script = create_recomputed_script(host_count)
        script.accept_hosts(range(1, host_count))
        detector = create_detector(script)
        stored = [KeptHeader(header, False) for header in script.abandoned_headers[2:]]

        async def read_file():
            return stored

        detector._log.recover = read_file
        if not is_restart:
            script.reexecute_header(script.get_header(1, 1))
            with measure_work() as listener_work:
                detector.observe_entry(SimpleNamespace(command=None))
            assert listener_work.line_count < 100
            # The round reopens before the detector has added its headers.
            script.close_round()
            script.open_round()
        with measure_work() as work:
            task = asyncio.create_task(detector.recover() if is_restart else detector.run())
            await work.track_iterations(
                lambda: task.done() or detector.count_headers() >= host_count - 2
            )
        assert detector.count_headers() >= host_count - 2
        task.cancel()
        return work

    small, large = (SimulatedLoop().run(measure_detector(count)) for count in HOST_COUNTS)
    assert large.line_count <= 12 * small.line_count
    assert large.max_iteration_line_count <= 2 * small.max_iteration_line_count


def test_recovered_updates_are_judged_in_batches(monkeypatch):
    monkeypatch.setattr(pending_module, "HEADERS_PER_ITERATION", 10)

    async def measure_reconciliation(host_count):
        script = create_recomputed_script(host_count)
        pending = PendingUpdates(create_ledger_view(script), Mock())
        for header in script.abandoned_headers:
            pending.register(header, log_index=0)
        with measure_work() as work:
            await work.track_iterations(asyncio.create_task(pending.reconcile()).done)
        assert not pending.updates
        return work.max_iteration_line_count

    small, large = (SimulatedLoop().run(measure_reconciliation(count)) for count in HOST_COUNTS)
    assert large <= 2 * small


def test_rollbacks_are_searched_once_for_the_headers_of_one_base():
    async def fetch_headers():
        script = create_recomputed_script(HOST_COUNTS[0])
        ledger = create_ledger_view(script)
        ledger.find_abandoned_parent.return_value = None
        abandoned = AbandonedHeaders(ledger)
        for header in script.abandoned_headers:
            assert await abandoned.fetch_headers(header.body.slot) == []
        return ledger.find_abandoned_parent.call_count

    assert SimulatedLoop().run(fetch_headers()) == 1


def test_appointment_has_no_pending_header_judged_again(monkeypatch):
    async def count_judgements():
        script = create_recomputed_script(HOST_COUNTS[0])
        ledger, open_index = create_ledger_view(script), script.state.open_round.open_index
        pending = PendingUpdates(ledger, Mock())
        pending.register(script.build_header(4), script.state.log_index)
        await pending.reconcile()
        monkeypatch.setattr(pending_module, "judge_upload", judge := Mock(wraps=judge_upload))
        command = entries.AppointSubstitutes(open_index, (entries.Appointment(5, 6),))
        ledger.entry_listeners[0](script.append(command))
        await pending.reconcile()
        return judge.call_count

    assert SimulatedLoop().run(count_judgements()) == 0


def test_entry_copies_no_pending_update_before_the_next_reconciliation():
    """After a start, every stored update is pending while thousands of verdicts are applied."""

    async def apply_conviction(host_count):
        script = create_recomputed_script(host_count)
        ledger = create_ledger_view(script)
        pending, log_index = PendingUpdates(ledger, Mock()), script.state.log_index
        headers = [script.build_header(index) for index in range(1, host_count)]
        updates = [pending.register(header, log_index) for header in headers]
        await pending.reconcile()
        script.convict_participant(5)
        ledger.entry_listeners[0](SimpleNamespace(command=None))
        assert not pending._unjudged
        await pending.reconcile()
        resolved = [item.header for item in updates if item.stage is Stage.RESOLVED]
        assert script.build_header(5) in resolved

    SimulatedLoop().run(apply_conviction(30))
