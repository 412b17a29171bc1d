"""Faulty machines and faulty programs in a simulated cluster. No honest key is convicted."""

import asyncio
import ctypes
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.client.events import DisputeLeft
from roundledger.client.execution.mismatch_reports import (
    ANSWER_TIMEOUT_ROUNDS,
    MIN_ANSWER_TIMEOUT_MS,
)
from roundledger.client.execution.reference import ReferenceMismatchError
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, AuditPolicy, Policy, PolicyV2
from roundledger.training.decoder.program import DecoderProgram
from roundledger.training.program import ProgramError
from roundledger.training.synthetic import SyntheticProgram
from tests.client.scenarios import (
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.simulation.loop import CURRENT_PROCESS, wait_until
from tests.support.convictions import get_convictions

HOSTS = range(3)
FULL_AUDITS = AuditPolicy(sample_ppm=MILLION)
ALL_VERSIONS = pytest.mark.parametrize("policy_type", [Policy, PolicyV2])


def create_audited_cluster(policy_type=PolicyV2, host_count=3, audit=FULL_AUDITS, **options):
    return create_cluster(
        policy_type=policy_type,
        replica_count=1,
        start_host_count=host_count,
        last_round=3,
        audit=audit,
        **options,
    )


def run_cluster(cluster, wait=wait_for_completion, prepare=lambda: None, is_auditor=True):
    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=is_auditor)
        prepare()
        return await wait(cluster), list_problems(cluster)

    return cluster.loop.run(run_scenario())


def list_problems(cluster):
    problems = cluster.nodes["referee-0"]._problems.list_problems()
    return {problem.code: problem.message for problem in problems}


def edit_slot(monkeypatch, edit_seed):
    """Pass the first value of host 0's slot in round 2 through `edit_seed(process_name, seed)`."""
    advance_seed = SyntheticProgram._advance_seed

    def compute_seed(program, context, *previous_seeds):
        seed, slot = advance_seed(program, context, *previous_seeds), context.slot
        process = CURRENT_PROCESS.get()
        is_edited = (
            process and not previous_seeds and (slot.round_number, slot.host_index) == (2, 0)
        )
        return edit_seed(process.name, seed) if is_edited else seed

    monkeypatch.setattr(SyntheticProgram, "_advance_seed", compute_seed)


def corrupt_once(monkeypatch, process_name, execution_index=0):
    indexes = itertools.count()
    edit_slot(
        monkeypatch,
        lambda name, seed: (
            ~seed if name == process_name and next(indexes) == execution_index else seed
        ),
    )


@ALL_VERSIONS
def test_one_wrong_execution_on_the_referee_convicts_nobody(monkeypatch, policy_type):
    corrupt_once(monkeypatch, "referee-0")
    cluster = create_audited_cluster(policy_type)
    run_cluster(cluster, is_auditor=False)
    assert_final_lineage(cluster, [HOSTS] * 3)


def test_disagreement_in_a_dispute_is_retried_and_convicts_only_the_faulty_host(monkeypatch):
    corrupt_once(monkeypatch, "referee-0")
    corrupt_once(monkeypatch, "participant-0")
    cluster = create_audited_cluster()
    state, _ = run_cluster(cluster)
    assert {index: item.offence for index, item in get_convictions(state).items()} == {
        0: Offence.FALSE_HEADER
    }
    assert (
        cluster.nodes["referee-0"].collect_metrics()["roundledger_referee_disagreements_total"] == 1
    )
    [departure] = cluster.list_events(DisputeLeft, 0)
    assert "did not reproduce the result that it signed" in departure.reason


@pytest.mark.parametrize("process_name", ["referee-0", "participant-1"])
@pytest.mark.parametrize("damaged_input", ["weights", "dataset"])
def test_damaged_cached_input_is_reloaded(process_name, damaged_input):
    cluster, damage_counts = create_audited_cluster(recipe=build_decoder_recipe()), []

    def damage_before_execution():
        if process_name == "referee-0":
            referee = cluster.nodes[process_name]
            resources, engine = referee._evaluator.resources, referee.engine
        else:
            context = cluster.participants[1].participant._context
            resources, engine = context.resources, context.engine

        def damage_inputs(job):
            if job.slot.round_number == 2 and not damage_counts:
                damage_counts.append(1)
                if damaged_input == "weights":
                    values = resources.weights_cache._stripes[0].versions[1, job.slot.base_digest]
                    ctypes.c_int32.from_address(values[-1:].ctypes.data).value ^= 1 << 16
                else:
                    chunks = resources.dataset._chunks
                    chunks.update(
                        {i: replace(item, data=item.data[::-1]) for i, item in chunks.items()}
                    )
            return 0

        engine.pace = damage_inputs

    run_cluster(cluster, prepare=damage_before_execution, is_auditor=process_name != "referee-0")
    assert damage_counts
    assert_final_lineage(cluster, [HOSTS] * 3)


@ALL_VERSIONS
def test_varying_slot_is_struck_and_reported(monkeypatch, policy_type):
    counter = itertools.count(1)
    edit_slot(monkeypatch, lambda _, seed: seed + np.uint8(next(counter)))
    cluster = create_audited_cluster(policy_type)
    state, problems = run_cluster(cluster)
    assert not get_convictions(state)
    assert "host 0 in round 2 gave 4 different results" in problems["varying_result"]
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])


def test_referee_with_a_damaged_kernel_restarts_instead_of_striking_a_slot(monkeypatch):
    counter = itertools.count(1)

    def damage_kernel(process_name, seed):
        if process_name != "referee-0":
            return seed
        monkeypatch.setattr(SyntheticProgram, "KNOWN_ANSWER", "")
        return seed + np.uint8(next(counter))

    edit_slot(monkeypatch, damage_kernel)
    cluster = create_audited_cluster()
    with pytest.raises(ExceptionGroup) as caught:
        run_cluster(cluster, is_auditor=False)
    assert caught.group_contains(CorruptMemoryError)
    assert not cluster.observer.state.variations


def raise_error(error, spared_name=None):
    def edit_seed(process_name, seed):
        if process_name == spared_name:
            return seed
        raise error

    return edit_seed


@ALL_VERSIONS
@pytest.mark.parametrize(("spared_name", "expected"), [(None, []), ("participant-0", [0])])
def test_declared_error_is_a_result(monkeypatch, policy_type, spared_name, expected):
    edit_slot(monkeypatch, raise_error(ProgramError("the loss is NaN"), spared_name))
    cluster = create_audited_cluster(policy_type)
    state, _ = run_cluster(cluster)
    assert list(get_convictions(state)) == expected
    assert len(cluster.observer.final_rounds[1].contributions) == 3 - len(expected)


@pytest.mark.parametrize("is_auditor", [False, True])
def test_header_of_a_slot_on_which_the_program_crashes_is_struck(monkeypatch, is_auditor):
    edit_slot(monkeypatch, raise_error(IndexError("token 300"), "participant-0"))
    cluster = create_audited_cluster()
    state, problems = run_cluster(cluster, is_auditor=is_auditor)
    assert not get_convictions(state)
    assert "raised IndexError('token 300') in round 2 for host 0" in problems["varying_result"]
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])


@pytest.mark.parametrize("is_auditor", [False, True])
def test_lack_of_memory_is_silence_until_it_ends(monkeypatch, is_auditor):
    cluster, failure_times = create_audited_cluster(), []

    def edit_seed(process_name, seed):
        if process_name == "participant-0" or len(failure_times) == 5:
            return seed
        failure_times.append(cluster.loop.time())
        raise MemoryError

    edit_slot(monkeypatch, edit_seed)
    _, problems = run_cluster(cluster, is_auditor=is_auditor)
    assert (len(failure_times), problems) == (5, {})
    assert_final_lineage(cluster, [HOSTS] * 3)


def test_nan_loss_is_reported_and_does_not_end_the_referee(monkeypatch):
    monkeypatch.setattr(DecoderProgram, "compute_loss", lambda *_: float("nan"))
    cluster = create_audited_cluster(recipe=build_decoder_recipe())
    _, problems = run_cluster(cluster, is_auditor=False)
    assert "compute_loss returned nan" in problems["loss_unavailable"]


@pytest.mark.parametrize("is_referee_wrong", [False, True])
def test_version_1_run_detects_another_release_of_a_plugin_by_a_final_contribution(
    monkeypatch, is_referee_wrong
):
    for module in ("client.duties.participant", "server.referee.conviction_guard"):
        monkeypatch.setattr(f"roundledger.{module}.is_built_in", lambda name: False)
    cluster = create_audited_cluster(Policy, window_ms=0)

    def install_other_release(resources):
        resources.program = corrupt_operation(resources.program, 1, 0)

    async def upgrade_machines(cluster):
        await cluster.wait_for_state(lambda state: state.final_round)
        if is_referee_wrong:
            install_other_release(cluster.nodes["referee-0"]._evaluator.resources)
            await wait_until(lambda: "program_mismatch" in list_problems(cluster), interval_ms=500)
        install_other_release(cluster.start_participant(3).participant._context.resources)
        # The volunteer first asks the referee, which does not answer while it has a mismatch.
        timeout_ms = max(MIN_ANSWER_TIMEOUT_MS, ANSWER_TIMEOUT_ROUNDS * ROUND_MS)
        await asyncio.sleep((is_referee_wrong * timeout_ms + 2 * ROUND_MS) / 1000)

    with pytest.raises(ReferenceMismatchError, match="install the release of program"):
        run_cluster(cluster, upgrade_machines, is_auditor=False)
    assert not get_convictions(cluster.observer.state)
    assert 3 not in cluster.observer.state.participants


@pytest.mark.parametrize(("is_referee_wrong", "conviction_count"), [(True, 4), (False, 6)])
def test_mass_conviction_waits_only_if_the_referee_fails_a_final_contribution(
    is_referee_wrong, conviction_count
):
    cluster = create_audited_cluster(host_count=8, window_ms=0)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(8):
            is_cheater = index < 6 and not is_referee_wrong
            cluster.start_participant(
                index, behaviors=[CorruptOperation(first_round=3)] * is_cheater
            )
        await cluster.wait_for_state(lambda state: state.final_round)
        if is_referee_wrong:
            resources = cluster.nodes["referee-0"]._evaluator.resources
            resources.program = corrupt_operation(resources.program, 1, 0)
        await asyncio.sleep(3 * ROUND_MS / 1000)
        return list_problems(cluster)

    problems = cluster.loop.run(run_scenario())
    assert len(get_convictions(cluster.observer.state)) == conviction_count
    assert "mass_conviction" in problems
    assert ("program_mismatch" in problems) == is_referee_wrong
