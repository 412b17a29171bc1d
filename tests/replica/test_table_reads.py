"""The reads that work on whole columns agree with the views of single contributions."""

from collections import Counter

from roundledger.ledger.table.layout import MISSING, RowSet
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.simulation import FleetSimulation
from roundledger.owner.setup.settings import RoundSettings, RunSettings
from roundledger.server.replica.api import final_pages, table_reads
from tests.replica.services import ScriptedReplica

HOST_COUNT = 12


def test_columns_name_the_same_auditors_as_the_views():
    policy = RunSettings(rounds=RoundSettings(5)).build_policy()
    model = FleetSimulation(policy, Workload(HOST_COUNT, dropout_rate=0.3, auditing_share=1), 0)
    state, awaited_sets = model.state, set()
    while state.final_round < 3:
        model.run_tick()
        table, audits = state.table, list(state.audits.iterate_audits())
        auditors = table_reads.list_latest_auditors(table, table.list_members(RowSet.PENDING))
        expected = [table.participant_rows.get(audit.latest_auditor, MISSING) for audit in audits]
        assert auditors.tolist() == expected
        required = [audit for audit in audits if audit.is_required]
        first_round = min((audit.round_number for audit in required), default=0)
        awaited = {audit.latest_auditor for audit in required if audit.round_number == first_round}
        assert table_reads.list_awaited_auditors(state) == awaited
        awaited_sets.add(frozenset(awaited))
        for index in range(HOST_COUNT):
            passed = Counter(
                item.round_number
                for round_ in state.rounds.values()
                for item in round_.iterate_contributions()
                if index in item.audits.auditor_indexes
            )
            pending = Counter(item.round_number for item in audits if item.latest_auditor == index)
            assert table_reads.count_audits(state, index) == (passed, pending)
    assert len(awaited_sets) > 10


def test_pages_of_a_final_round_cross_its_chunks(monkeypatch):
    monkeypatch.setattr(final_pages, "CONTRIBUTIONS_PER_CHUNK", 2)
    replica = ScriptedReplica(host_count=7)
    replica.finalize_rounds(1, hosts=[0, 1, 2, 4, 6])
    items = list(replica.final_rounds[0].contributions)
    pages = final_pages.FinalPages.from_round(replica.final_rounds[0])
    for start in range(7):
        for stop in range(start + 1, 8):
            assert pages.list_contributions(start, stop) == items[start:stop]
    by_host = {item.host_index: item for item in items}
    assert [pages.find_contribution(i) for i in range(8)] == [by_host.get(i) for i in range(8)]
    counts = Counter(index for item in items for index in item.auditor_indexes)
    assert counts and {index: pages.count_passes(index) for index in counts} == counts
