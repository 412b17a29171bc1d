"""Cuts the leader's power at every disk write of a commit, a finalization and a rollback."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from roundledger.consensus.log import Log, StoredState, Write
from roundledger.harness.behaviors import Equivocate
from roundledger.harness.scripted import ParticipantSpec
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.manifest import AuditPolicy, Coverage, Policy
from roundledger.protocol.replies import RequestError
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import compute_checkpoints
from tests.simulation.branches import Branches
from tests.simulation.cluster import format_participant_name
from tests.simulation.configuration import Configuration, ParticipantPlan
from tests.simulation.simulation import Simulation

HISTORY_BOUND = 4


class Operation(NamedTuple):
    round_count: int
    # Conditions on the ledger state.
    has_started: Callable
    has_ended: Callable
    # Host 0 is honest. Each other host is convicted, for round 1, when its condition holds.
    conviction_conditions: tuple = ()
    aggregator_count: int = 3


def match_head(epoch, head_round):
    return lambda state: (state.epoch, state.head_round) >= (epoch, head_round)


def build_rollback(*conviction_conditions, aggregator_count):
    has_ended = match_head(len(conviction_conditions), HISTORY_BOUND)
    conditions = conviction_conditions[-1], has_ended, conviction_conditions
    return Operation(HISTORY_BOUND + 1, *conditions, aggregator_count)


OPERATIONS = {
    "commit": Operation(1, lambda state: state.last_opened_round, lambda state: state.head_round),
    "finalization": Operation(1, lambda state: state.head_round, lambda state: state.final_round),
    "four_round_rollback": build_rollback(match_head(0, HISTORY_BOUND), aggregator_count=3),
    "second_conviction_during_rederivation": build_rollback(
        match_head(0, HISTORY_BOUND), match_head(1, 1), aggregator_count=1
    ),
    "second_conviction_at_history_bound": build_rollback(
        match_head(0, HISTORY_BOUND), match_head(1, HISTORY_BOUND), aggregator_count=1
    ),
}


def build_configuration(operation, replica_count):
    # The test signs the offenders' second headers, so the behaviour only marks them as dishonest.
    offender = ParticipantPlan(behaviors=(Equivocate(first_round=operation.round_count + 1),))
    participants = (ParticipantPlan(), *[offender] * len(operation.conviction_conditions))
    policy = Policy(
        round_ms=10_000,
        window_ms=0,
        history_bound=HISTORY_BOUND,
        start_host_count=len(participants),
        last_round=operation.round_count,
        seal_when_complete=True,
        audit=AuditPolicy(screen_count=0, coverage=Coverage.NONE),
    )
    stripe_groups = (tuple(range(operation.aggregator_count)),)
    return Configuration(policy, participants, replica_count, stripe_groups)


class CrashRun:
    """At each write of the leader during the operation, it forks a branch in which that crashes."""

    def __init__(self, operation, configuration):
        self.simulation = Simulation(0, configuration)
        self.state = self.simulation.monitor.state
        self.has_crashed = False
        self._operation = operation
        self._branches = Branches()
        # The ledger's position at each write of the leader during the operation.
        self.log_indexes = []
        for name in self.simulation.replica_names:
            self.simulation.disks[name].before_write = partial(self._observe_write, name)

    def check_branches(self, check_run):
        """Return `check_run(self)` of each run with a crash, and lastly of the run without one."""

        def run_and_check():
            self.simulation.run_scenario(self._run_operation())
            return check_run(self)

        return self._branches.collect_results(run_and_check)

    def _observe_write(self, name, *_):
        simulation, operation = self.simulation, self._operation
        is_running = operation.has_started(self.state) and not operation.has_ended(self.state)
        if not is_running or name != simulation.find_leader():
            return
        self.log_indexes.append(self.state.log_index)
        if not self.has_crashed and self._branches.fork_branch():
            self.has_crashed = True
            simulation.schedule_restart(name)
            simulation.kill_process(name)

    async def _run_operation(self):
        simulation, operation = self.simulation, self._operation
        simulation.start_processes()
        if operation.conviction_conditions:
            # The referee is the only auditor, so no round becomes final meanwhile.
            simulation.processes["referee-0"].pause()
            for host_index, condition in enumerate(operation.conviction_conditions, 1):
                await simulation.wait_for_ledger(partial(condition, self.state), "the next offence")
                # Otherwise the re-derivation could end before a second conviction is logged.
                honest_process = simulation.processes[f"{format_participant_name(0)}.0"]
                honest_process.pause()
                await self._send_second_header(host_index)
                has_conviction = partial(self.state.convictions.__contains__, host_index)
                await simulation.wait_for_ledger(has_conviction, "the conviction")
                honest_process.resume()
            await simulation.wait_for_ledger(partial(operation.has_ended, self.state), "the head")
            simulation.processes["referee-0"].resume()
        await simulation.check_completion()

    async def _send_second_header(self, host_index):
        simulation, run = self.simulation, self.simulation.run
        uploads = simulation.monitor.oracle.uploads.values()
        upload = next(item for item in uploads if item.header.body.executor_index == host_index)
        header = replace(upload.header.body, trace_commitment=bytes(DIGEST_BYTES))
        signing_key = ParticipantSpec(simulation.build_invitation(host_index)).derive_signing_key()
        signed_header = signing_key.sign(run.run_id, header)
        with suppress(RequestError):
            await simulation.create_session("offender").call(
                run.manifest.list_group_names(0),
                UPLOAD_STRIPE,
                replace(upload, header=signed_header),
            )


def begin_single_write(log, begin_write=Log.begin_write):
    """Write one entry at a time, so that a crash can fall between any two."""
    if (write := begin_write(log)) and len(write.entries) > 1:
        last_index = log.durable_index + 1
        state = StoredState(log.hard_state, log.outline.get_prefix(last_index), last_index)
        write = log._write = Write(state, write.entries[:1])
        log._writing_index, log._has_changes = last_index, True
    return write


@pytest.mark.long
@pytest.mark.parametrize(("replica_count", "has_group_commit"), [(3, True), (5, True), (3, False)])
@pytest.mark.parametrize("operation_name", OPERATIONS)
def test_leader_crash_at_every_write(operation_name, replica_count, has_group_commit, monkeypatch):
    operation = OPERATIONS[operation_name]
    if not has_group_commit:
        monkeypatch.setattr(Log, "begin_write", begin_single_write)

    def check_run(run):
        simulation, counts = run.simulation, run.simulation.monitor.counts
        dataset = WholeDataset(simulation.keyed_run.text)
        hosts_per_round = [[0]] * operation.round_count
        expected = compute_checkpoints(simulation.run.manifest.recipe, dataset, hosts_per_round)
        assert build_checkpoint(run.state.final_commit.results) == expected[-1]
        is_nested = operation_name == "second_conviction_during_rederivation"
        assert counts["conviction_during_rederivation"] == is_nested
        assert counts["rollback_of_four_rounds"] == len(operation.conviction_conditions) - is_nested
        return run.has_crashed

    run = CrashRun(operation, build_configuration(operation, replica_count))
    crash_count = sum(run.check_branches(check_run))
    assert crash_count == len(run.log_indexes) >= 2
    if operation.conviction_conditions:
        # Each round has an acceptance, a seal and a commit, each with an append and a sync. With
        # group commit, the first two can share one write.
        assert run.log_indexes[-1] - run.log_indexes[0] >= 3 * HISTORY_BOUND
        assert crash_count >= (4 if has_group_commit else 6) * HISTORY_BOUND
