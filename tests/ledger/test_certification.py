"""A certificate shows what affects its own round and the earlier ones."""

from roundledger.ledger import certification
from roundledger.protocol import entries, orders
from tests.audits.script import AuditScript


def test_each_round_shows_only_its_own_advisories_withdrawals_and_voided_passes():
    script = AuditScript(2, 1, sample_ppm=0)
    script.run_rounds(2, fakes=[0, 1])
    state, headers = script.state, [script.get_header(2, host) for host in (0, 1)]
    script.settle_rounds()
    [passed] = (item for item in script.final_rounds[1].contributions if item.is_reexecuted)
    assert not certification.list_voided_contributions(state, 2, [passed])
    fake, final_slot = headers[passed.host_index], entries.FinalSlot((), (1000,))
    script.apply(script.build_challenge(1000, fake, final_slot=final_slot))
    script.reexecute_header(fake)
    script.apply_order(orders.Pause())
    script.apply_order(withdrawal := orders.Withdraw(2, None, "reason", None, None))
    assert certification.list_withdrawals(state) == (withdrawal,)
    assert certification.list_voiding_convictions(state) == [passed.host_index, 1000]
    voided = {
        number: certification.list_voided_contributions(state, number, item.contributions)
        for number, item in enumerate(script.final_rounds, 1)
    }
    unaudited_counts = {}
    for number, final_round in enumerate(script.final_rounds, 1):
        certification.add_unaudited_counts(unaudited_counts, final_round)
        assert sum(unaudited_counts.values()) == number
        result = certification.build_finalization(state, final_round, bytes(32), {}, voided)
        assert result.reexecuted_count == result.lineage_reexecuted_count == 0
        assert len(result.advisories) == len(result.orders) == number - 1
