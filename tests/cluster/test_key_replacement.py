"""The procedure of docs/guides/operations.md for a leaked node directory, while hosts keep
training."""

import asyncio

from roundledger.owner.servers.credentials import rotate_node_keys
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import IS_FULL_SIZE, TIMEOUT_SECONDS, start_test_run
from tests.support.convictions import get_convictions

HOST_COUNT = 600 if IS_FULL_SIZE else 8
LEAKED_NAME = "replica-2"


async def replace_keys_under_load(directory):
    async with start_test_run(directory / "run", HOST_COUNT) as test_run:
        owner, cluster = test_run.owner, test_run.cluster
        await test_run.start_hosts(HOST_COUNT, is_auditor=True)
        await test_run.wait_for_state(lambda state: state.final_round)
        key_action, beacon_action = actions = rotate_node_keys(owner, LEAKED_NAME)
        cluster.restart_nodes(*cluster.list_running_nodes())
        await cluster.wait_until_ready(timeout_seconds=TIMEOUT_SECONDS)
        for action in actions:
            request = OrderRequest(owner.sign_order(action))
            await test_run.retry_call("replica-0", SUBMIT_ORDER, request)
        # Every majority now includes the replica with the new key.
        cluster.kill_nodes("replica-0")
        await test_run.wait_for_state(lambda state: len(state.orders) == len(actions))
        last_old_round = test_run.observer.state.last_opened_round
        await test_run.wait_for_state(lambda state: state.final_round > last_old_round)
        state, session = test_run.observer.state, test_run.connection.session
        assert (
            state.audits.beacon_commitment == beacon_action.commitment
            and state.audits.beacon_position
        )
        assert not get_convictions(state)
        session.observe_position(state.position)
        verified = await export_run(session, owner.run, directory / "export")
    [replacement] = verified.finalization.key_replacements
    assert replacement.body.action == key_action
    return owner.key.public_key


def test_replica_keys_and_beacon_are_replaced_under_load(tmp_path):
    owner_key = asyncio.run(replace_keys_under_load(tmp_path))
    report = replay_export(tmp_path / "export", owner_key)
    assert report.checked_counts["stored_updates"] == HOST_COUNT * report.final_rounds
