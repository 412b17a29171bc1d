"""The load test's participant process, with the order of events that a scenario describes.

At full size, long rounds give that order. In short ones, a cheater can miss every deadline and an
audit can overtake the pause of its auditor. Here, computation waits for the ledger instead.
"""

import asyncio
import json
import os
import sys
from functools import partial
from pathlib import Path
from random import Random

import uvloop

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.harness.behaviors.base import RunnerWrapper
from roundledger.harness.fleet_worker import serve_fleet
from roundledger.harness.loadtest import participant_process
from roundledger.harness.loadtest.plan import ParticipantPlan, read_plan
from roundledger.harness.loadtest.scenario import FaultKind
from roundledger.harness.observer import LedgerObserver
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust
from roundledger.protocol.manifest import verify_manifest
from tests.support.convictions import get_convictions

# JSON pairs of a round and the group whose contribution must be the first of that round.
FIRST_GROUPS_VARIABLE = "ROUNDLEDGER_FIRST_GROUPS"
OBSERVER_WAIT_MS = 100


class OrderedRunner(RunnerWrapper):
    def __init__(self, context, spec, plan, observer):
        super().__init__(context)
        self._spec, self._observer = spec, observer
        self._group = ParticipantPlan(plan, spec.participant_index).group
        self._groups, self._faults = plan.list_groups(), plan.scenario.faults
        self._first_groups = dict(json.loads(os.environ[FIRST_GROUPS_VARIABLE]))

    async def execute_slot(self, slot, weights, dataset):
        state = await self._observer.wait_for_state(partial(self._may_execute, slot))
        if self._is_cheating(slot, state) and not self._spec.behaviors:
            await asyncio.Future()  # The slot is left to the restart that installs the behaviours.
        return await super().execute_slot(slot, weights, dataset)

    async def reexecute_header(self, header, weights, dataset):
        await self._observer.wait_for_state(self._may_audit)
        return await super().reexecute_header(header, weights, dataset)

    def _may_audit(self, state):
        return state.epoch or all(
            state.head_round >= fault.until_round
            for fault in self._faults
            if fault.kind is FaultKind.PAUSE and self._group.name in fault.targets
        )

    def _may_execute(self, slot, state):
        round_, first_name = state.open_round, self._first_groups.get(slot.round_number)
        if first_name and not (round_ and round_.base_digest == slot.base_digest):
            return False
        for group, indexes in self._groups:
            # The referee audits for as long as no auditor has enrolled.
            if group.is_auditor and not state.participants.keys() >= {*indexes}:
                return False
            is_settled = get_convictions(state).keys() >= {*indexes}
            if group.name == first_name != self._group.name:
                has_left = round_.has_roster and group.leave_round
                if not (is_settled or has_left or round_.contributions.keys() & indexes):
                    return False
            # Each conviction then has a rollback of its own.
            is_earlier_cheater = group.behaviors and indexes[-1] < self.context.participant_index
            if is_earlier_cheater and self._is_cheating(slot, state) and not is_settled:
                return False
        return True

    def _is_cheating(self, slot, state):
        return state.epoch >= self._group.behaviors_epoch and any(
            behavior.includes_round(slot.round_number) for behavior in self._group.behaviors
        )


def create_worker(directory, setup, writer, scope):
    plan = read_plan(directory)
    manifest = plan.manifest
    transport = HttpTransport(plan.node_urls, ServerTrust(manifest.owner_key))
    reader = Reader(Session(transport, manifest.list_replica_names(), Random(0)))
    reader.follow_wait_ms = reader.session.min_hedge_ms = OBSERVER_WAIT_MS
    reader.session.max_backoff_ms = OBSERVER_WAIT_MS
    observer = LedgerObserver(verify_manifest(setup.manifest, manifest.owner_key), reader)

    async def follow_ledger():
        async with transport:
            await observer.run()

    class OrderedParticipant(participant_process._LoadParticipant):
        def install_behaviors(self, spec, context):
            super().install_behaviors(spec, context)
            context.runner = OrderedRunner(context, spec, plan, observer)

    scope.create_task(follow_ledger())
    participant_process._LoadParticipant = OrderedParticipant
    return participant_process._LoadWorker(directory, setup, writer, scope)


if __name__ == "__main__":
    uvloop.run(serve_fleet(int(sys.argv[1]), partial(create_worker, Path(sys.argv[2]))))
