"""An audit of the participant's own choice reads the exclusions of the present ledger."""

import pytest

from roundledger.protocol import orders
from tests.client.scenarios import build_decoder_recipe
from tests.client.test_restores import RestorableRun


@pytest.mark.parametrize("is_exclusion_lost", [True, False])
def test_idle_auditor_challenges_no_correct_update_after_a_restore(is_exclusion_lost):
    run = RestorableRun(build_decoder_recipe())
    cluster = run.cluster

    async def audit_round(auditor, has_exclusion, min_log_index):
        if has_exclusion:
            await run.exclude_data()
        await cluster.wait_for_state(lambda state: state.head_round >= 4)
        sequence_number = 1
        while cluster.observer.state.log_index <= min_log_index:
            sequence_number += 1
            await run.submit_order(orders.Resume(), sequence_number)
        assert await auditor.participant.audit_contribution(4, 0)

    async def run_scenario():
        auditor = cluster.start_participant(100, is_host=False, is_auditor=True)
        await run.start_run()
        assert 100 in cluster.observer.state.participants
        auditor.stop()  # It sends no more polls, which would show the restore.
        await audit_round(auditor, is_exclusion_lost, 0)
        log_index = cluster.observer.state.log_index
        run.restore_backup()
        await audit_round(auditor, not is_exclusion_lost, log_index + 10)

    cluster.loop.run(run_scenario())
