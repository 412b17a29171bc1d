"""Run a load test's scenario in virtual time, to separate the protocol's losses from the machine's.

Nodes and clients are the production code on the simulator's loop, so servers take no time. The
program is synthetic, and no history is checked. Readers are left out, and the only faults are
`kill` and `isolate` of the leader or its machine. See journal/presumed-fakes.md.
"""

import argparse
import asyncio
import gc
import json
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import Leave
from roundledger.harness.behaviors.base import FakeCreated, TransportWrapper
from roundledger.harness.loadtest.paced_referee import pace_referee
from roundledger.harness.loadtest.plan import LoadPlan, ParticipantPlan
from roundledger.harness.loadtest.scenario import FaultKind, read_scenario
from roundledger.harness.loadtest.traffic import DropoutRunner, TrafficState, TrafficTransport
from roundledger.protocol import entries
from roundledger.protocol.encoding import encode_buffers
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import TEST_TEXT, build_test_run

# Concurrent transfers share a link in turns of this length.
TURN_SECONDS = 0.02


class CappedTransport(TransportWrapper):
    def __init__(self, context, group):
        super().__init__(context)
        self._uplink = asyncio.Lock(), group.upload_bytes_per_second
        self._downlink = asyncio.Lock(), group.download_bytes_per_second

    async def intercept_request(self, node_name, request):
        await self._transfer_message(request, *self._uplink)

    async def intercept_reply(self, node_name, request, reply):
        await self._transfer_message(reply, *self._downlink)

    async def _transfer_message(self, message, lock, bytes_per_second):
        seconds = bytes_per_second and sum(map(len, encode_buffers(message))) / bytes_per_second
        while seconds and seconds > 0:
            async with lock:
                await asyncio.sleep(min(seconds, TURN_SECONDS))
            seconds -= TURN_SECONDS


class FollowPlan:
    def __init__(self, plan):
        self._plan = plan

    def install_wrappers(self, context):
        group = self._plan.group
        context.transport = CappedTransport(context, group)
        context.transport = TrafficTransport(context, TrafficState(self._plan), TaskScope(), None)
        context.engine.pace = self._plan.get_job_seconds
        context.runner = DropoutRunner(context, self._plan)
        if group.leave_round:
            Leave(group.leave_round).install_wrappers(context)


class SimulatedLoad:
    def __init__(self, scenario):
        training = scenario.run.training
        if training.program != "synthetic":
            settings = {"parameter_count": 64}
            training = replace(training, program="synthetic", program_settings=settings)
        policy = scenario.run.build_policy()
        keyed_run = build_test_run(
            replace(policy, start_host_count=scenario.count_initial_hosts()),
            recipe=training.build_recipe(TEST_TEXT),
            replica_count=scenario.run.cluster.count_replicas(),
            seed=scenario.seed,
        )
        referee_count = scenario.run.cluster.referee_count or 1
        self.cluster = SimulatedCluster(SimulatedLoop(scenario.seed), keyed_run, referee_count)
        self.cluster.loop.batching_ms = 2
        self.plan = LoadPlan(scenario, keyed_run.run.manifest, {}, False, 0)
        # By command type and round number: the times of its entries, in round lengths.
        self.times = {item: {} for item in (entries.OpenRound, entries.Commit, entries.Finalize)}
        self.cluster.observer.listeners.append(self._record_time)

    def get_time(self):
        return self.cluster.loop.time() / self.plan.round_seconds

    def _record_time(self, outcome):
        state, command_type = self.cluster.observer.state, type(outcome.command)
        if command_type in self.times and not outcome.rejection:
            numbers = state.head_round + 1, state.head_round, state.final_round
            number = dict(zip(self.times, numbers, strict=True))[command_type]
            self.times[command_type].setdefault(number, []).append(self.get_time())

    async def run(self):
        cluster, scenario = self.cluster, self.plan.scenario
        cluster.start_nodes()
        for name, node in cluster.nodes.items():
            if name.startswith("referee"):
                pace_referee(node, scenario.get_referee_compute_seconds())
        async with TaskScope() as scope:
            for group, indexes in self.plan.list_groups():
                scope.create_task(self._start_group(group, indexes))
            for fault in scenario.faults:
                scope.create_task(self._inject_fault(fault))
            await cluster.observer.wait_for_state(lambda state: state.is_run_complete)
        return self._build_report()

    async def _wait_for_round(self, round_number):
        await self.cluster.observer.wait_for_state(
            lambda state: state.last_opened_round >= round_number
        )

    async def _start_group(self, group, indexes):
        await self._wait_for_round(group.join_round if group.join_round > 1 else 0)
        for index in indexes:
            self.cluster.start_participant(
                index,
                is_host=group.is_host,
                is_auditor=group.is_auditor,
                behaviors=[FollowPlan(ParticipantPlan(self.plan, index)), *group.behaviors],
                settings=group.build_settings(),
            )

    async def _inject_fault(self, fault):
        cluster = self.cluster
        await self._wait_for_round(fault.round)
        await asyncio.sleep(fault.after_seconds)
        replica_names = cluster.run.manifest.list_replica_names()
        leader = next(name for name in replica_names if cluster.nodes[name].log.is_leader)
        names = [name for name in cluster.node_names if name[-2:] == leader[-2:]]
        names = [leader] if fault.targets == ("leader",) else names
        if fault.kind is FaultKind.ISOLATE:
            cluster.isolate_nodes(names)
            await asyncio.sleep(fault.duration_seconds)
            cluster.network.heal()
        else:
            cluster.kill_process(leader, loses_power=False)
            await asyncio.sleep(fault.duration_seconds)
            cluster.start_node(leader)

    def _build_report(self):
        openings, commits, finalizations = self.times.values()
        final_hosts = [
            {item.host_index for item in final.contributions}
            for final in self.cluster.observer.final_rounds
        ]
        due_slots = [
            (number, index)
            for _, indexes in self.plan.list_groups()
            for index in indexes
            for number in ParticipantPlan(self.plan, index).list_due_rounds()
        ]
        lost = Counter(number for number, i in due_slots if i not in final_hosts[number - 1])
        lost_rounds = commits[len(commits)][-1] - openings[1][0] - len(commits)
        round_rate = min(1, len(commits) / (len(commits) + lost_rounds))
        lags = [finalizations[number][0] - times[0] for number, times in commits.items()]
        fakes = [event.header for event in self.cluster.list_events(FakeCreated)]
        return {
            "goodput": round((1 - lost.total() / len(due_slots)) * round_rate, 4),
            "lost_rounds": round(lost_rounds, 2),
            "lost_slots_by_round": dict(sorted(lost.items())),
            "max_finality_lag_rounds": round(max(lags), 1),
            "fakes_signed": len(fakes),
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int)
    arguments = parser.parse_args()
    gc.set_threshold(1_000_000)
    load = SimulatedLoad(read_scenario(arguments.scenario, seed=arguments.seed))
    print(json.dumps(load.cluster.loop.run(load.run())))


if __name__ == "__main__":
    main()
