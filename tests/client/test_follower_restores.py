"""`follow_entries` yields the entries of one history only."""

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.protocol.replies import UnavailableError
from tests.client.test_restores import RestorableRun


@pytest.mark.parametrize("is_restored", [False, True])
def test_follower_continues_after_a_restart_but_not_in_a_restored_ledger(is_restored):
    run = RestorableRun()
    cluster = run.cluster

    async def run_scenario():
        await run.start_run()
        await cluster.wait_for_state(lambda state: state.head_round >= 3)
        session, log_index = cluster.create_session("follower"), cluster.observer.state.log_index
        session.retry_timeout_ms = 5000
        entries = Reader(session).follow_entries(2)
        for _ in range(log_index - 1):
            await anext(entries)
        if is_restored:
            run.restore_backup()
        else:
            for name in cluster.node_names:
                cluster.kill_process(name)
            cluster.start_nodes()
        await cluster.wait_for_state(lambda state: state.log_index > log_index + 30)
        for _ in range(25):
            await anext(entries)

    if is_restored:
        with pytest.raises(UnavailableError, match="as after a restore"):
            cluster.loop.run(run_scenario())
    else:
        cluster.loop.run(run_scenario())
