"""Operators, pardons, rechecks and the check of draws, on real processes with every default."""

import asyncio
from contextlib import ExitStack

import numpy as np
import pytest

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.fleet_messages import ParticipantSpec
from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.owner.setup.settings import AuditSettings
from roundledger.protocol.errors import VerificationError
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import start_test_run
from tests.support.commands import run_failing, run_json, start_command


async def run_cli(*arguments):
    return await asyncio.to_thread(run_json, *arguments)


async def end_and_verify(test_run, path):
    """Return the replay of the run, whose last checkpoint must be fully verified."""
    await run_cli("end", test_run.owner.directory.path)
    await test_run.wait_for_state(lambda state: state.is_run_complete)
    url, owner_key = test_run.cluster.node_urls["replica-0"], test_run.run.manifest.owner_key.hex()
    await run_cli(
        "fetch", url, "--owner-key", owner_key, "--fully-verified", "--output", path / "model"
    )
    await export_run(test_run.connection.session, test_run.run, path / "export")
    return await asyncio.to_thread(replay_export, path / "export", reexecute=True)


def test_one_operator_never_audits_itself_and_a_pardoned_key_is_audited_twice(
    tmp_path, monkeypatch
):
    async def play_scenario():
        async with start_test_run(tmp_path / "run", 6) as test_run:
            path, fleet, tokens = tmp_path / "run", test_run.fleet, []
            # The ledger then assigns the indexes 3 to 5 to the operator's keys.
            *invitations, faulty = test_run.owner.create_invitations(3, is_auditor=True)
            for options in (["--operator", "Lab A", "--count", 2], ["--operator", " lab  a"]):
                tokens += (await run_cli("invite", path, *options))["invites"]
            for index, token in enumerate(tokens):
                arguments = "join", token, "--state-directory", tmp_path / f"volunteer-{index}"
                volunteers.enter_context(start_command(tmp_path / f"join-{index}.log", *arguments))
            faulty_spec = ParticipantSpec(faulty, (CorruptOperation(first_round=2),))
            await fleet.start_participants([*map(ParticipantSpec, invitations), faulty_spec])
            await test_run.wait_for_state(
                lambda state: (
                    state.convictions and state.final_round >= state.rollbacks[-1].first_round + 16
                )
            )
            assert "is not convicted" in await asyncio.to_thread(run_failing, "pardon", path, 1)
            await run_cli("pardon", path, 2)
            await fleet.start_participants([ParticipantSpec(faulty)])
            await test_run.wait_for_state(
                lambda state: state.participants[2].credited_round_count > 4
            )
            report = await end_and_verify(test_run, tmp_path)
            return report, test_run.observer.final_rounds

    with ExitStack() as volunteers:
        report, final_rounds = asyncio.run(play_scenario())
    slots = [slot for final_round in final_rounds[1:] for slot in final_round.contributions]
    assert {i for slot in slots if slot.host_index > 2 for i in slot.auditor_indexes} <= {0, 1, 2}
    assert [len(slot.auditor_indexes) for slot in slots if slot.host_index == 2][:4] == [2] * 4
    assert report.checked_counts["audit_draws"] > len(slots)
    monkeypatch.setattr(DrawGenerator, "select_repeated", lambda _, rows: np.ones(len(rows), bool))
    with pytest.raises(VerificationError, match="does not follow from the beacon"):
        replay_export(tmp_path / "export")


def test_the_referee_verifies_again_what_a_convicted_colluder_had_passed(tmp_path):
    async def play_scenario():
        async with start_test_run(
            tmp_path / "run", 2, audits=AuditSettings(repeat_rate=0)
        ) as test_run:
            path, fleet = tmp_path / "run", test_run.fleet
            [colluder] = test_run.owner.create_invitations(1, is_host=False, is_auditor=True)
            await fleet.start_participants([ParticipantSpec(colluder, (PassFakes(),))])
            await test_run.wait_for_state(lambda state: state.active_auditors)
            await test_run.start_hosts(2)
            await test_run.wait_for_state(lambda state: state.final_round >= 3)
            run_file = path / "run.toml"
            run_file.write_text(run_file.read_text().replace("repeat_rate = 0", "repeat_rate = 1"))
            await run_cli("amend", "audit-policy", path)
            await test_run.wait_for_state(
                lambda state: state.open_round and state.open_round.audits.policy.repeat_ppm
            )
            await test_run.start_hosts(1, {3: [CorruptOperation()]})
            await test_run.wait_for_state(lambda state: set(state.convictions) == {0, 3})
            rounds = list(test_run.observer.final_rounds)
            count = sum(
                slot.auditor_indexes == (0,) and not slot.is_passed_by_referee
                for item in rounds
                for slot in item.contributions
            )
            assert count >= 6
            await test_run.wait_for_state(
                lambda state: sum(map(len, state.audits.rechecked_hosts.values())) == count
            )
            return await end_and_verify(test_run, tmp_path)

    report = asyncio.run(play_scenario())
    assert (report.unaudited_count, report.advisories) == (0, ())
