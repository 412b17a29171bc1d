"""Keys of unequal speed train at two work levels, through cheats, wrong replicas and departures."""

import pytest
from msgspec.structs import replace

from roundledger.client.events import SlotEnded, SlotOutcome
from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.amendments import Amendments, hash_training
from roundledger.protocol.api import participation
from roundledger.protocol.api.levels import SlotLevelReply
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.protocol.replies import InvalidRequestError
from roundledger.training.dataset import WholeDataset
from roundledger.training.exclusions import ChunkMap
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.referee.scenarios import ManualAuditor, fetch_task, record_verdicts
from tests.referee.test_mistakes import FULL_AUDITS
from tests.simulation.adversaries import PaceDevice
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

FAST, SLOW, CHEATER = (0, 1, 2), (3, 4), 5
LOWER_STEPS, FACTOR, ROUND_MS, FAST_MS, SLOW_MS = 2, 4, 2_000, 100, 800


class Fleet:
    """A slow key fits a lower slot only, and a fast one an upper slot and four such audits."""

    def __init__(self, last_round=5, recipe=None, **fields):
        defaults = {"window_ms": 2 * ROUND_MS, "move_timeout_ms": 20_000}
        self.cluster = create_cluster(
            recipe=recipe,
            policy_type=PolicyV2,
            upper_step_factor=FACTOR,
            start_host_count=len(FAST + SLOW),
            last_round=last_round,
            round_ms=ROUND_MS,
            audit=FULL_AUDITS,
            seal_when_complete=False,
            **defaults | fields,
        )
        # By round number.
        self.upper_hosts = {}
        self.cluster.observer.listeners.append(self._record_levels)

    def _record_levels(self, outcome):
        for number, round_ in self.cluster.observer.state.rounds.items():
            hosts = tuple(round_.upper_level.host_indexes)
            assert self.upper_hosts.setdefault(number, hosts) == hosts

    def start_key(self, index, compute_ms, *behaviors):
        behaviors = PaceDevice(compute_ms), *behaviors
        self.cluster.start_participant(index, is_auditor=True, behaviors=behaviors)

    def start_processes(self):
        self.cluster.start_nodes()
        for index in FAST + SLOW:
            self.start_key(index, FAST_MS if index in FAST else SLOW_MS)

    async def wait_for_round(self, round_number):
        await self.cluster.wait_for_state(lambda state: state.last_opened_round >= round_number)

    def list_final_hosts(self):
        finals = self.cluster.observer.final_rounds
        return [tuple(item.host_index for item in final.contributions) for final in finals]

    def assert_final_lineage(self):
        """Compare with two plain programs, which know nothing of levels."""
        recipe, dataset = self.cluster.run.manifest.recipe, WholeDataset(TEST_TEXT)
        steps = {"local_steps": FACTOR * recipe.program.settings["local_steps"]}
        spec = replace(recipe.program, settings=recipe.program.settings | steps)
        programs = load_program(recipe), load_program(replace(recipe, program=spec))
        run = SequentialRun(recipe, dataset)
        for final in self.cluster.observer.final_rounds:
            executions = []
            for index in (item.host_index for item in final.contributions):
                run.program = programs[index in self.upper_hosts[final.commit.round_number]]
                executions.append(run.execute_slot(index))
            run.apply_executions(executions)
            assert build_checkpoint(final.commit.results) == run.checkpoint


def test_fast_keys_rise_after_one_round_and_are_credited_with_their_steps():
    fleet = Fleet()

    async def run_scenario():
        fleet.start_processes()
        return await wait_for_completion(fleet.cluster)

    state = fleet.cluster.loop.run(run_scenario())
    assert fleet.upper_hosts == {1: (), 2: FAST, 3: FAST, 4: FAST, 5: FAST}
    assert fleet.list_final_hosts() == [FAST + SLOW] * 5
    fleet.assert_final_lineage()
    steps = state.manifest.recipe.program.settings["local_steps"]
    credits = [state.participants[index].audits.executed_step_count for index in FAST + SLOW]
    assert credits == [steps * (1 + 4 * FACTOR)] * 3 + [steps * 5] * 2
    assert state.lineage_local_step_count == sum(credits)
    audited_counts = [item.audits.audited_step_count for item in state.participants.values()]
    assert sum(audited_counts) >= sum(credits)


def test_fake_upper_slot_is_proved_and_substitutes_keep_each_slot_s_level(tmp_path):
    fleet = Fleet(recipe=build_decoder_recipe(), rederivation=Rederivation.FULL, last_round=4)
    cluster = fleet.cluster
    verdicts = record_verdicts(cluster)

    async def run_scenario():
        # A lower slot has no such step.
        fake = CorruptOperation(
            first_round=4, step_index=FACTOR * LOWER_STEPS - 1, operation_index=9
        )
        fleet.start_key(CHEATER, FAST_MS, fake)
        fleet.start_processes()
        await cluster.wait_for_state(lambda state: state.head_round == 3)
        cluster.kill_process("participant-0")
        state = await wait_for_completion(cluster)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)
        return state

    state = cluster.loop.run(run_scenario())
    assert get_convictions(state).keys() == {CHEATER} and CHEATER in fleet.upper_hosts[4]
    substituted = cluster.observer.final_rounds[2].contributions[0]
    assert substituted.executor_index != substituted.host_index == 0 and 0 in fleet.upper_hosts[3]
    fleet.assert_final_lineage()
    assert any(verdict.fraud_proofs for verdict in verdicts)
    report = replay_export(tmp_path, cluster.run.manifest.owner_key, reexecute=True)
    assert report.checked_counts["fraud_proofs"] and report.checked_counts["referee_reexecutions"]


def test_key_that_slows_down_misses_one_slot_and_rises_again_later():
    fleet = Fleet(last_round=12)
    cluster = fleet.cluster

    async def run_scenario():
        fleet.start_processes()
        await fleet.wait_for_round(1)
        engine = cluster.participants[0].participant._context.engine
        engine.pace = lambda job: (SLOW_MS if job.slot.round_number == 3 else FAST_MS) / 1000
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    rounds = range(1, 13)
    assert [
        n for n, hosts in zip(rounds, fleet.list_final_hosts(), strict=True) if 0 not in hosts
    ] == [3]
    assert [0 in fleet.upper_hosts[number] for number in (3, 4, 5, 12)] == [
        True,
        False,
        False,
        True,
    ]


def test_level_closes_when_the_fast_keys_leave_and_slow_keys_finish_their_audits():
    fleet = Fleet(last_round=7)
    cluster = fleet.cluster

    async def run_scenario():
        fleet.start_processes()
        await cluster.wait_for_state(
            lambda state: state.last_opened_round == 3 and state.rounds[3].has_contribution(0)
        )
        for index in FAST[1:]:
            cluster.kill_process(f"participant-{index}")
        return await wait_for_completion(cluster)

    state = cluster.loop.run(run_scenario())
    assert fleet.upper_hosts[3] == FAST and fleet.upper_hosts[7] == ()
    assert state.lineage_reexecuted_count == state.lineage_contribution_count
    assert not get_convictions(state)
    fleet.assert_final_lineage()


def test_replica_with_wrong_levels_costs_no_slot():
    fleet, edited_types, wrong_names = Fleet(), set(), []
    cluster = fleet.cluster

    def edit_reply(source, target, endpoint, message_type, data):
        if message_type is participation.Duties and target == "participant-0" and not wrong_names:
            wrong_names.append(source)
        if source not in wrong_names or message_type not in (SlotLevelReply, participation.Duties):
            return data
        edited_types.add(message_type)
        if isinstance(reply := decode(data, message_type), SlotLevelReply):
            return encode(replace(reply, is_upper=not reply.is_upper))
        # A slow key could not compute its slot again in time.
        upper_slots = tuple(i for i in reply.levels.upper_slots if i not in FAST)
        return encode(replace(reply, levels=replace(reply.levels, upper_slots=upper_slots)))

    async def run_scenario():
        fleet.start_processes()
        cluster.network.message_editors.append(edit_reply)
        return await wait_for_completion(cluster)

    assert not get_convictions(cluster.loop.run(run_scenario()))
    assert len(edited_types) == 2 and fleet.upper_hosts[5] == FAST
    assert fleet.list_final_hosts() == [FAST + SLOW] * 5
    assert {item.outcome for item in cluster.list_events(SlotEnded)} == {SlotOutcome.ACCEPTED}


def test_host_that_ignores_its_level_is_refused_and_not_convicted(monkeypatch):
    fleet = Fleet(last_round=3)

    async def confirm_lower_level(*_):
        return False

    async def run_scenario():
        fleet.start_processes()
        return await wait_for_completion(fleet.cluster)

    monkeypatch.setattr("roundledger.client.duties.host.confirm_level", confirm_lower_level)
    assert not get_convictions(fleet.cluster.loop.run(run_scenario()))
    assert fleet.upper_hosts[2] == FAST and fleet.list_final_hosts()[1] == SLOW


@pytest.mark.parametrize("knows_amendments", [False, True])
def test_auditor_that_executes_the_lower_level_cannot_challenge_an_upper_slot(knows_amendments):
    """Release 0.3.0 knows no amendment of the training."""
    fleet = Fleet()
    cluster = fleet.cluster

    async def run_scenario():
        fleet.start_processes()
        auditor = await ManualAuditor(cluster, 50).enroll()
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        task = await fetch_task(cluster, 2, 0)
        slot, amendments = task.header.body.slot, cluster.observer.state.amendments
        chunk_map = ChunkMap(amendments if knows_amendments else Amendments(), 2)
        weights, _ = await auditor.load_inputs(slot, task.stripe_weights)
        dataset = chunk_map.build_view(WholeDataset(TEST_TEXT), [])
        execution = execute_contribution(auditor.program, slot, weights, dataset)
        result = execution.compute_result(cluster.run.run_id, slot)
        with pytest.raises(InvalidRequestError, match="does not name the training of round 2"):
            await submit_challenge(auditor, task.header, result, execution.training)

    cluster.loop.run(run_scenario())


async def submit_challenge(auditor, header, result, training):
    key = auditor.cluster.keyed_run.get_participant_key(auditor.index)
    challenge = Challenge(auditor.index, header, result)
    signed = key.sign(auditor.cluster.run.run_id, challenge, hash_training(training))
    request = participation.ChallengeRequest(signed)
    await auditor.session.call_replica(participation.SUBMIT_CHALLENGE, request)


@pytest.mark.parametrize("final_round", [0, 2])
def test_true_header_that_is_signed_again_at_the_other_level_cannot_be_challenged(final_round):
    """The referee would execute that level, and convict the auditors who passed the header."""
    fleet = Fleet()
    cluster = fleet.cluster

    async def run_scenario():
        fleet.start_processes()
        auditor = await ManualAuditor(cluster, 50).enroll()
        state = await cluster.wait_for_state(
            lambda state: state.head_round >= 2 and state.final_round >= final_round
        )
        header = (await fetch_task(cluster, 2, SLOW[0])).header.body
        upper = state.amendments.select_level(2, is_upper=True)
        key = cluster.participants[SLOW[0]].participant._context.signing_key
        signed = key.sign(cluster.run.run_id, header, upper.compute_digest())
        with pytest.raises(InvalidRequestError, match="other exclusions"):
            await submit_challenge(
                auditor, signed, SlotResult(bytes(32), bytes(32)), upper.training
            )

    cluster.loop.run(run_scenario())


def test_auditors_that_execute_the_lower_level_cannot_pass_it_for_an_upper_slot(monkeypatch):
    """Each host executes the lower steps under the upper digest, and each auditor agrees."""
    fleet = Fleet(audit_timeout_ms=ROUND_MS)
    cluster, build_view = fleet.cluster, ChunkMap.build_view

    def build_lower_view(chunk_map, dataset, byte_ranges):
        lower = Amendments(training=cluster.run.manifest.initial_training)
        return build_view(ChunkMap(lower, 1), dataset, byte_ranges)

    async def run_scenario():
        fleet.start_processes()
        return await cluster.wait_for_state(lambda state: state.head_round == 4)

    monkeypatch.setattr(ChunkMap, "build_view", build_lower_view)
    state = cluster.loop.run(run_scenario())
    passed = [i for i, item in state.rounds[2].contributions.items() if item.is_reexecuted]
    assert sorted(passed) == list(SLOW) and state.rounds[2].contribution_count == len(FAST + SLOW)
