"""The rules that give a slot the upper work level. Each ledger also runs on the frozen oracle."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.levels import has_audit_capacity
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.simulation import DIGEST, SIGNATURE, FleetSimulation
from roundledger.protocol import entries, orders
from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.encoding import encode
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.levels import LevelReport, RecordLevel
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.signatures import Signed
from tests.oracle.description import describe_frozen_state, describe_state
from tests.oracle.frozen import state as frozen_state
from tests.oracle.frozen import transition as frozen_transition

FAST, SLOW = tuple(range(5)), tuple(range(5, 10))


class ComparedFleet(FleetSimulation):
    def __init__(self, duties=(0.05, 0.4)):
        self._frozen = None
        workload = Workload(10, duties=duties, auditing_share=1, upper_step_factor=4)
        super().__init__(PolicyV2(audit=AuditPolicy(MILLION)), workload, seed=0)
        self.apply_command(entries.ActivateRevision(2))

    def _build_run(self, policy):
        run = super()._build_run(policy)
        self._frozen = frozen_state.create_state(run)
        return run

    def apply_command(self, command):
        expected = frozen_transition.apply_entry(
            self._frozen, encode(entries.Entry(self.time_ms, command))
        )
        outcome = super().apply_command(command)
        assert vars(outcome) == vars(expected)
        assert describe_state(self.state) == describe_frozen_state(self._frozen)
        return outcome

    def open_round(self, number):
        while self.state.last_opened_round < number:
            self.run_tick()
        return self.state.rounds[number]

    def report_level(self, index, round_number, **fields):
        report = LevelReport(participant_index=index, round_number=round_number, **fields)
        return self.apply_command(RecordLevel(Signed(report, SIGNATURE))).rejection

    def amend_training(self, **fields):
        action = orders.AmendTraining(TrainingChange(**fields))
        order = Signed(orders.Order(len(self.state.orders) + 1, action), SIGNATURE)
        return self.apply_command(entries.ApplyOrder(order)).rejection


def list_upper_hosts(round_):
    return tuple(round_.upper_level.host_indexes)


def test_report_applies_only_to_rounds_that_have_never_opened():
    fleet = ComparedFleet()
    second = fleet.open_round(2)
    assert fleet.report_level(0, 2, audit_capacity=4000) is None
    assert (list_upper_hosts(second), list_upper_hosts(fleet.open_round(3))) == (FAST, FAST[1:])
    fleet.run_rounds(3)
    assert fleet.state.lineage_local_step_count == 4 * (10 + 25 + 22)


def test_no_report_recurs_and_one_round_allows_a_rise_and_a_drop():
    fleet = ComparedFleet()
    fleet.open_round(2)
    assert "has not opened" in fleet.report_level(0, 3)
    assert "not active" in fleet.report_level(99, 2)
    outcomes = [
        fleet.report_level(0, 2, is_upper=item) for item in (True, True, False, False, True)
    ]
    assert [item is None for item in outcomes] == [True, False, True, False, False]


def test_key_cannot_log_a_report_for_each_earlier_round():
    fleet = ComparedFleet()
    fleet.open_round(4)
    assert "too old" in fleet.report_level(0, 2)
    assert fleet.report_level(0, 3) is None


def test_level_stays_closed_unless_40_percent_of_the_keys_can_audit_it():
    assert list_upper_hosts(ComparedFleet((0.05, 0.4, 0.4, 0.4)).open_round(2)) == ()
    assert has_audit_capacity(1000, [10**6] * 40, 100)
    assert not has_audit_capacity(1000, [10**6] * 39 + [999] * 61, 100)


def test_order_changes_the_factor_of_later_rounds():
    fleet = ComparedFleet()
    second = fleet.open_round(2)
    assert "is_upper" in fleet.amend_training(is_upper=True)
    assert fleet.amend_training(upper_step_factor=1) is None
    assert "one work level" in fleet.report_level(0, 2)
    assert (second.get_work_factor(0), fleet.open_round(3).upper_level) == (4, None)
    assert fleet.amend_training(upper_step_factor=2) is None
    assert fleet.open_round(4).get_work_factor(0) == 2


@pytest.mark.parametrize("host_index", [FAST[0], SLOW[0]])
def test_header_of_the_other_level_fills_no_slot_and_gets_no_verdict(host_index):
    fleet = ComparedFleet()
    round_, state = fleet.open_round(3), fleet.state
    header = fleet.build_header(round_, host_index)
    assert not round_.has_contribution(host_index)
    true, false = (
        replace(
            header, signature=SIGNATURE + state.amendments.select_level(3, level).compute_digest()
        )
        for level in (host_index in FAST, host_index not in FAST)
    )
    assert judge_upload(state, true) is Admission.ADMISSIBLE
    assert judge_upload(state, false) is Admission.OTHER_EXCLUSIONS
    fleet.apply_command(entries.Accept((false,)))
    assert not round_.has_contribution(host_index)
    fleet.apply_command(entries.Accept((true,)))
    verdict = Verdict(false, (), SlotResult(DIGEST, b"\xff" * 32))
    assert "another level" in fleet.apply_command(entries.RecordVerdict(verdict)).rejection
    assert round_.has_contribution(host_index) and not state.convictions


@pytest.mark.parametrize(("index", "work_factor"), [(FAST[0], 4), (SLOW[0], 1)])
def test_final_fake_costs_its_executor_the_steps_of_its_level(index, work_factor):
    fleet = ComparedFleet()
    header = fleet.build_header(fleet.open_round(2), index)
    fleet.run_rounds(2)
    facts = fleet.state.participants[index].audits
    step_count = facts.executed_step_count
    verdict = Verdict(header, (), SlotResult(b"1" * 32, DIGEST))
    fleet.apply_command(entries.RecordVerdict(verdict, entries.FinalSlot((DIGEST,), ())))
    assert len(fleet.state.advisories) == 1
    assert step_count == (1 + work_factor) * facts.executed_step_count > 0
