"""An audit of abandoned work holds its round until the verdict, also once its executor has left."""

import pytest

from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.protocol.manifest import MILLION
from tests.audits.script import AuditScript


@pytest.mark.parametrize("version", [1, 2])
def test_repeat_that_exposes_a_colluder_on_an_abandoned_base_holds_the_round(version):
    script = AuditScript(3, 4, version=version, repeat_ppm=MILLION)
    state = script.state
    script.run_rounds(hosts=[0, 2], fakes=[0])
    script.run_rounds(hosts=[1, 2], fakes=[1])
    fake = script.get_contribution(2, 1)
    script.answer_audits(
        lambda _, task: task.header == fake.signed_header and not fake.audits.auditor_indexes
    )
    [colluder_index] = fake.audits.auditor_indexes
    script.disconnect_auditors([colluder_index])
    script.advance_time(60_000)
    script.reexecute_header(script.get_header(1, 0))
    if version == 1:
        script.open_round()
    script.close_round()
    script.open_round()
    script.convict_participant(1)
    script.accept_hosts([2])
    script.close_round()
    script.run_planner()
    challenger_index = min(
        index
        for index, tasks in group_audit_tasks(state).items()
        if any(task.header == fake.signed_header for task in tasks)
    )
    script.apply(script.build_challenge(challenger_index, fake.signed_header))

    def finalize_rounds():
        script.pass_all_audits()
        script.advance_time(60_000)
        script.finalize_ready_rounds()

    finalize_rounds()
    assert state.final_round == 1 and state.audits.revealed_round < 2
    assert version == 1 or script.planner.blocker.code == "dispute"
    script.reexecute_header(fake.signed_header)
    assert colluder_index in state.convictions
    finalize_rounds()
    assert state.final_round == 2
