"""Keys that answer first audits, and a repeat only to avoid a lapse, in the modelled fleet."""

from benchmarks.collusion import SUBMISSION_TIME, WORKLOAD, CollusionModel
from roundledger.owner.setup.settings import AuditSettings

WITHHOLDER_COUNT, ROUND_COUNT = 30, 40
MAX_SILENT_ROUNDS = 1.8


class WithholdingModel(CollusionModel):
    def __init__(self):
        self.answer_times_ms = {}
        super().__init__(AuditSettings(), 0, 3, WORKLOAD, 0.05)

    def answer_audit(self, index, task):
        result, state = super().answer_audit(index, task), self.state
        if index < WITHHOLDER_COUNT and task.header.body.slot.round_number > 3:
            contribution = state.find_contribution(task.header.body)
            silence_ms = self.time_ms - self.answer_times_ms.get(index, 0)
            is_due = silence_ms >= MAX_SILENT_ROUNDS * state.policy.round_ms
            if contribution and contribution.audits.auditor_indexes and not is_due:
                return None
            self.answer_times_ms[index] = self.time_ms
        return result


def test_a_twentieth_of_the_keys_withholds_repeats_at_little_cost():
    model = WithholdingModel()
    round_ms = model.state.policy.round_ms
    while model.state.final_round < ROUND_COUNT and model.time_ms < 4 * ROUND_COUNT * round_ms:
        model.run_tick()
        round_, delay_ms = model.state.open_round, SUBMISSION_TIME * round_ms
        if round_ and model.time_ms >= round_.opened_ms + delay_ms * bool(model.state.head_round):
            model._submit_headers(round_)
    assert model.state.head_round * round_ms / model.time_ms >= 0.95
