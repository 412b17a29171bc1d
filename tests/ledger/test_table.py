"""The table's kernels, views and encoding. `tests/oracle` compares the rules on it."""

import tracemalloc
from contextlib import suppress

import numpy as np
import pytest
from numba.core.dispatcher import Dispatcher

from roundledger.ledger.state import decode_state, encode_state
from roundledger.ledger.table.compilation import TypedKernel
from roundledger.ledger.table.layout import Integers, RowSet
from roundledger.planning.audit_planner import create_audit_planner
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.manifest import MILLION
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS
from tests.simulation.wrong_values import iterate_all_fields


def count_values(values: Integers) -> int:
    return len(values)


def test_no_thread_sees_a_kernel_before_its_signature_is_fixed(monkeypatch):
    kernel, compile_signature, seen = TypedKernel(count_values), Dispatcher.compile, []

    def observe_compilation(dispatcher, signature):
        seen.append("_dispatcher" in vars(kernel))
        return compile_signature(dispatcher, signature)

    monkeypatch.setattr(Dispatcher, "compile", observe_compilation)
    assert kernel(np.arange(6)[::2]) == 3
    assert seen == [False]


def test_views_of_a_final_round_keep_their_values_while_the_table_shrinks():
    script = AuditScript(3, 2)
    script.run_rounds()
    script.answer_audits()
    round_, contribution = script.state.rounds[1], script.get_contribution(1, 2)
    expected = contribution.signed_header, contribution.audits.auditor_indexes
    for _ in range(5):
        script.settle_rounds()
        script.run_rounds()
    assert (contribution.signed_header, contribution.audits.auditor_indexes) == expected
    assert round_.list_ordered_headers()[2] == expected[0]
    assert script.state.table.row_count == 3


def test_size_of_the_state_does_not_grow_with_the_final_rounds():
    script, sizes = AuditScript(20, 4), []
    for _ in range(60):
        script.run_rounds()
        script.answer_audits()
        script.settle_rounds()
        sizes.append(len(encode_state(script.state)))
    assert sizes[-1] <= sizes[20] + 100


def test_wrong_row_raises_instead_of_touching_other_memory():
    script = AuditScript(1, 2)
    script.open_round()
    script.accept_hosts()
    script.state.table.contributions["executor"] = 2**30
    with pytest.raises(IndexError):
        script.run_planner()


def test_table_whose_lengths_disagree_is_not_decoded():
    script = AuditScript(2, 2)
    script.run_rounds()
    table = script.state.table
    assert decode_state(encode_state(script.state)).table.count_members(RowSet.PENDING) == 2
    table.totals["queue_length"][0] = len(table.arrays.queues) + 1
    with pytest.raises(DecodingError, match="lengths"):
        decode_state(encode_state(script.state))


def test_no_wrong_cell_makes_a_node_allocate_much():
    script = AuditScript(2, 3, best_effort=True, repeat_ppm=MILLION // 2)
    script.run_rounds(2)
    script.answer_audits(lambda _, task: task.contribution_id % 2)
    encoded_state, start_ms = encode_state(script.state), script.time_ms

    def list_numbers():
        fields = iterate_all_fields(script.state.table)
        return [field for field in fields if type(field.value) is int]

    def plan_once():
        """The leader of a wrong state can repeat a plan until the state check stops it."""
        for command in script.planner.plan_commands(script.time_ms):
            script.append(command)

    def run_ledger():
        script.advance_time(3 * ROUND_MS, step_ms=ROUND_MS)
        script.run_rounds()
        script.convict_participant(script.auditors[0])
        script.time_ms += script.state.policy.window_ms
        for audit in list(script.state.audits.iterate_audits()):
            script.reexecute_header(audit.signed_header)
        script.finalize_ready_rounds()
        assert encode_state(script.state) and script.state.final_round

    script.run_planner = plan_once
    run_ledger()  # This loads the kernels.
    script.state = decode_state(encoded_state)
    offsets = {field.path: offset for offset, field in enumerate(list_numbers()) if field.value}
    for path, offset in offsets.items():
        script.state, script.time_ms = decode_state(encoded_state), start_ms
        script.planner = create_audit_planner(script.state, [script.keyed_run.beacon])
        script.connect_auditors(script.auditors)
        field = list_numbers()[offset]
        field.store_value(field.value ^ 1 << 24)
        tracemalloc.start()
        with suppress(Exception):
            run_ledger()
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak_bytes < 2**23, path


def test_table_whose_segments_overlap_is_not_decoded():
    script = AuditScript(4, 2)
    script.run_rounds()
    table = script.state.table
    table.contributions["start"], table.contributions["stop"] = (
        0,
        table.totals["assignment_count"][0],
    )
    with pytest.raises(DecodingError, match="segments"):
        decode_state(encode_state(script.state))
