"""When the leader of a version 2 run renews the beacon."""

import asyncio

from msgspec.structs import replace

from roundledger.ledger.audits import renewals
from roundledger.protocol.entries import RenewBeacon
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.leader import beacon_renewal
from tests.client.scenarios import create_cluster


def run_with_renewals(scenario):
    """Return the renewals in the ledger of a run with one host."""
    cluster, commands = create_cluster(policy_type=PolicyV2, round_ms=500, window_ms=0), []
    cluster.observer.listeners.append(lambda outcome: commands.append(outcome.command))

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await scenario(cluster)

    cluster.loop.run(run_scenario())
    return [command for command in commands if isinstance(command, RenewBeacon)]


async def finalize_rounds(cluster, round_count=3):
    last_round = cluster.observer.state.final_round + round_count
    return await cluster.wait_for_state(lambda state: state.final_round >= last_round, 30_000)


def test_exhausted_chain_is_renewed(monkeypatch):
    monkeypatch.setattr(renewals, "SEGMENT_LENGTH", 2)
    commands = run_with_renewals(lambda cluster: finalize_rounds(cluster, 12))
    assert len({command.commitment for command in commands}) == len(commands) > 1


def test_first_renewal_waits_for_the_upgrade_of_every_replica(monkeypatch):
    is_upgraded = False

    async def has_same_release(*_):
        return is_upgraded

    async def upgrade_later(cluster):
        nonlocal is_upgraded
        assert not (await finalize_rounds(cluster)).audits.renewal_index
        is_upgraded = True
        await finalize_rounds(cluster)

    monkeypatch.setattr(beacon_renewal, "has_same_release", has_same_release)
    assert len(run_with_renewals(upgrade_later)) == 1


def test_replica_that_reports_no_release_only_delays_the_first_draw(monkeypatch):
    async def fail_call(*_):
        raise UnavailableError("no reply")

    async def wait_for_draws(cluster):
        await asyncio.sleep(beacon_renewal.RELEASE_TIMEOUT_MS / 1000)
        state = cluster.observer.state
        assert state.head_round and not state.audits.revealed_round
        await finalize_rounds(cluster)

    monkeypatch.setattr(beacon_renewal, "has_same_release", fail_call)
    assert len(run_with_renewals(wait_for_draws)) == 1


def test_renewal_with_a_wrong_commitment_is_not_logged(monkeypatch):
    changes = [{"commitment": bytes(32)}]

    def build_wrong_renewal(*arguments):
        return replace(renewals.build_renewal(*arguments), **(changes.pop() if changes else {}))

    monkeypatch.setattr(beacon_renewal, "build_renewal", build_wrong_renewal)
    (command,) = run_with_renewals(finalize_rounds)
    assert not changes and command.commitment != bytes(32)
