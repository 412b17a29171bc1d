"""When the leader of a version 2 run renews the beacon."""

from msgspec.structs import replace

from roundledger.ledger.audits import renewals
from roundledger.protocol.entries import RenewBeacon
from roundledger.protocol.manifest import PolicyV2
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


def test_renewal_with_a_wrong_commitment_is_not_logged(monkeypatch):
    changes = [{"commitment": bytes(32)}]

    def build_wrong_renewal(*arguments):
        return replace(renewals.build_renewal(*arguments), **(changes.pop() if changes else {}))

    monkeypatch.setattr(beacon_renewal, "build_renewal", build_wrong_renewal)
    (command,) = run_with_renewals(finalize_rounds)
    assert not changes and command.commitment != bytes(32)
