"""A GPU or a plug-in must reproduce an audited final contribution before it enrolls."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from roundledger.client.duties import participant
from roundledger.client.duties.context import ParticipantContext
from roundledger.client.execution import runner
from roundledger.client.execution.reference import ReferenceMismatchError
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import EpochSupersededError, NotFoundError
from tests.client.scenarios import create_cluster


@pytest.mark.parametrize("is_faulty", [False, True])
def test_device_is_compared_with_a_final_round(monkeypatch, is_faulty):
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1)
    iterate_contribution = runner.iterate_contribution

    def compute_on_device(program, slot, weights, dataset):
        if is_faulty and program.device == "cuda":
            slot = replace(slot, host_index=9)
        return iterate_contribution(program, slot, weights, dataset)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.final_round)
        program_type = type(cluster.participants[0].resources.program)
        monkeypatch.setattr(program_type, "select_device", classmethod(lambda *_: "cuda"))
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: 1 in state.participants)

    monkeypatch.setattr(runner, "iterate_contribution", compute_on_device)
    if is_faulty:
        with pytest.raises(ReferenceMismatchError, match="Device 'cuda' may be at fault"):
            cluster.loop.run(run_scenario())
    else:
        cluster.loop.run(run_scenario())


def test_rollback_between_two_reads_repeats_the_check(monkeypatch):
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1)
    verify = AsyncMock(side_effect=[EpochSupersededError("the read pins epoch=0"), True])
    monkeypatch.setattr(participant, "is_built_in", lambda name: False)
    monkeypatch.setattr(participant, "verify_against_references", verify)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.head_round)

    cluster.loop.run(run_scenario())
    assert verify.await_count == 2


def test_reference_whose_data_is_removed_meanwhile_is_given_up(monkeypatch):
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1)
    load_inputs, lost_slots = ParticipantContext.load_inputs, []

    async def fail_first_reference(context, slot, *digests):
        if context.participant_index == 1 and slot.host_index == 0:
            lost_slots.append(slot)
            if slot == lost_slots[0]:
                raise NotFoundError("the owner has removed chunk_index=0")
        return await load_inputs(context, slot, *digests)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.final_round)
        monkeypatch.setattr(participant, "is_built_in", lambda name: False)
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: 1 in state.participants, timeout_ms=30_000)

    monkeypatch.setattr(ParticipantContext, "load_inputs", fail_first_reference)
    cluster.loop.run(run_scenario())
    assert lost_slots[-1] != lost_slots[0]
