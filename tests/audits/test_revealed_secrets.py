"""No draw uses a beacon value that is public."""

import pytest

from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Entry, RevealBeacon
from roundledger.protocol.manifest import Policy, PolicyV2
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster, start_auditors
from tests.simulation.loop import wait_until


def start_script():
    script = AuditScript(2, 3)
    script.run_rounds()
    return script


def reveal_first_secret(script):
    script.time_ms += script.state.policy.window_ms
    script.pass_all_audits()
    if (script.state.audits.revealed_round, script.state.final_round) != (1, 0):
        pytest.fail("round 1 is not between its reveal and its finality")
    return script.state.audits.beacon_value


def find_next_secret(script):
    """Return the value from which the next draw of round 1 would come."""
    values = []

    def compute_value(position):
        values.append(script.keyed_run.beacon.compute_value(position))
        return values[-1]

    rows = script.get_contribution(1, 1).row_array
    DrawGenerator(script.state, compute_value).compute_numbers("sample", rows)
    return values[0]


def test_round_that_a_challenge_holds_after_its_reveal_draws_from_another_secret():
    script = start_script()
    public_value = reveal_first_secret(script)
    script.apply(script.build_challenge(1000, script.get_header(1, 0), "false"))
    assert find_next_secret(script) != public_value


async def read_commands(cluster):
    """Return the commands of the committed entries, with None for each empty one."""
    log, payloads = cluster.nodes["replica-0"].log, []
    while batch := await log.read_entries(len(payloads) + 1, 1 << 20):
        payloads += batch
    return [decode(payload, Entry).command if payload else None for payload in payloads]


def collect_public_values(commands):
    values = {item.value for item in commands if isinstance(item, RevealBeacon)}
    return values.union(*(getattr(item, "retired_values", ()) for item in commands))


@pytest.mark.parametrize(
    ("policy_type", "replica_count", "backup_round"),
    [
        (PolicyV2, 3, 0),
        (PolicyV2, 3, 2),
        (PolicyV2, 1, 2),
        pytest.param(
            *(Policy, 3, 2),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="version 1 has only the owner's chain"
            ),
        ),
    ],
)
def test_restored_ledger_draws_from_no_secret_that_the_lost_one_revealed(
    monkeypatch, policy_type, replica_count, backup_round
):
    """With `backup_round` 0, the backup precedes the first start."""
    cluster = create_cluster(
        policy_type=policy_type, replica_count=replica_count, round_ms=500, window_ms=500
    )
    disks = [*cluster.disks.values(), *cluster.node_disks.values()]
    secrets, check_draws = set(), DrawChecker.check_draws

    def record_secrets(checker, command):
        """The leader checks exactly the draws that it logs."""
        check_draws(checker, command)
        secrets.update(checker._generator._secrets.values())

    async def run_until_final(round_number):
        for name in cluster.node_names:
            cluster.start_node(name)
        cluster.start_participant(0)
        start_auditors(cluster)
        await wait_until(
            lambda: cluster.nodes["replica-0"].state.final_round >= round_number, interval_ms=100
        )
        commands = await read_commands(cluster)
        for name in list(cluster.processes):
            cluster.kill_process(name, loses_power=False)
        return commands

    async def run_scenario():
        shared = await run_until_final(backup_round) if backup_round else []
        images = [disk.copy_image() for disk in disks]
        lost = await run_until_final(backup_round + 3)
        for disk, image in zip(disks, images, strict=True):
            disk.restore_image(image)
        monkeypatch.setattr(DrawChecker, "check_draws", record_secrets)
        return lost, (await run_until_final(backup_round + 3))[len(shared) :]

    lost, restored = cluster.loop.run(run_scenario())
    if policy_type is Policy:
        secrets.update(item.value for item in restored if isinstance(item, RevealBeacon))
    if len(secrets) < 2:
        pytest.fail(f"three rounds used only {len(secrets)} secrets")
    assert not secrets & collect_public_values(lost)
