"""A slot on which the program always fails is struck, whatever the error and wherever it arises."""

import pytest

from roundledger.training.graph import Graph
from roundledger.training.synthetic import SyntheticProgram
from tests.client.scenarios import assert_final_lineage, build_decoder_recipe
from tests.referee.test_mistakes import (
    HOSTS,
    create_audited_cluster,
    edit_slot,
    raise_error,
    run_cluster,
)
from tests.simulation.loop import CURRENT_PROCESS
from tests.support.convictions import get_convictions


class PluginError(Exception):
    pass


@pytest.mark.parametrize(
    "error", [AttributeError("memory"), PluginError(), RuntimeError("shapes cannot be multiplied")]
)
def test_any_error_of_the_program_strikes_the_slot(monkeypatch, error):
    edit_slot(monkeypatch, raise_error(error, "participant-0"))
    cluster = create_audited_cluster()
    state, _ = run_cluster(cluster, is_auditor=False)
    assert not get_convictions(state)
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])


def test_shortage_that_a_library_reports_strikes_nothing(monkeypatch):
    errors = [RuntimeError("CUDA out of memory")] * 12

    def edit_seed(process_name, seed):
        if process_name == "referee-0" and errors:
            raise errors.pop()
        return seed

    edit_slot(monkeypatch, edit_seed)
    cluster = create_audited_cluster()
    run_cluster(cluster, is_auditor=False)
    assert not errors
    assert_final_lineage(cluster, [HOSTS] * 3)


@pytest.mark.parametrize("is_auditor", [False, True])
@pytest.mark.parametrize("byte_ranges", [[range(2**40, 2**41)], None])
def test_failed_selection_of_data_strikes_the_slot(monkeypatch, is_auditor, byte_ranges):
    select_data = Graph.select_data

    def select_wrongly(graph, step_indexes, round_number, host_index):
        process = CURRENT_PROCESS.get()
        if (round_number, host_index) != (2, 0) or not process or process.name == "participant-0":
            return select_data(graph, step_indexes, round_number, host_index)
        return byte_ranges or [][0]

    monkeypatch.setattr(Graph, "select_data", select_wrongly)
    cluster = create_audited_cluster(recipe=build_decoder_recipe())
    state, _ = run_cluster(cluster, is_auditor=is_auditor)
    assert not get_convictions(state)
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])


def test_invalid_held_out_range_is_reported_and_does_not_end_the_referee(monkeypatch):
    monkeypatch.setattr(SyntheticProgram, "get_held_out_ranges", lambda _: [range(2**40, 2**41)])
    _, problems = run_cluster(create_audited_cluster(), is_auditor=False)
    assert "exceeds byte_count" in problems["loss_unavailable"]
