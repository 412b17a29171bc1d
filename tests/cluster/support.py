"""A run on real processes for tests.

async with start_test_run(tmp_path, host_count=8, last_round=5) as test_run:
    await test_run.start_hosts(8, behaviors={3: [CorruptOperation(first_round=2)]})
    await test_run.start_auditors(2)
    await test_run.wait_for_state(lambda state: state.is_run_complete)

With ROUNDLEDGER_FULL_SIZE=1, the tests of this package run at production size: `make test-full`.
"""

import asyncio
import os
from contextlib import asynccontextmanager, suppress

from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.fleet import choose_process_count
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.replies import UnavailableError
from roundledger.server.config import NodeSettings
from tests.client.scenarios import SMALL_DECODER
from tests.support import commands
from tests.support.manual_host import ManualHost
from tests.support.observation import select_events, wait_for_state
from tests.support.runs import TEST_TEXT

IS_FULL_SIZE = os.environ.get("ROUNDLEDGER_FULL_SIZE") == "1"
TIMEOUT_SECONDS = 1800 if IS_FULL_SIZE else commands.TIMEOUT_SECONDS
# For tests in which no node fails. Each further machine takes 3 CPU seconds to start.
REPLICA_COUNT = 3 if IS_FULL_SIZE else 1
POLL_INTERVAL_SECONDS = 0.05
DECODER_TRAINING = TrainingSettings(program_settings={} if IS_FULL_SIZE else SMALL_DECODER)
SYNTHETIC_TRAINING = TrainingSettings("synthetic", program_settings={"parameter_count": 64})


class ProcessRun:
    """A `LocalRun` that records its fleet's events. Indexes are given out in order of starting."""

    def __init__(self, local_run, events):
        self.owner = local_run.owner
        self.run = local_run.owner.run
        self.cluster = local_run.cluster
        self.fleet = local_run.fleet
        self.connection = local_run.connection
        self.observer = local_run.observer
        self.events = events

    async def start_hosts(self, count, behaviors=None, *, is_auditor=False):
        """Return the specs. `behaviors` maps participant indexes to lists of behaviours."""
        specs = [
            ParticipantSpec(
                item, tuple((behaviors or {}).get(item.invite.body.participant_index, ()))
            )
            for item in self.owner.create_invitations(count, is_auditor=is_auditor)
        ]
        await self.fleet.start_participants(specs)
        return specs

    async def start_auditors(self, count, **settings):
        specs = [
            ParticipantSpec(invitation, settings=ParticipantSettings(**settings))
            for invitation in self.owner.create_invitations(count, is_host=False, is_auditor=True)
        ]
        await self.fleet.start_participants(specs)
        return specs

    async def start_paused_auditor(self):
        """Return its index. Until it resumes, no audit passes and no round becomes final."""
        (spec,) = await self.start_auditors(1)
        await self.wait_for_state(lambda state: spec.participant_index in state.active_auditors)
        await self.fleet.pause_participants([spec.participant_index])
        return spec.participant_index

    async def call_node(self, node_name, endpoint, request):
        """Make one attempt, which no partition affects."""
        timeout_ms = 1000 * TIMEOUT_SECONDS
        return await self.cluster.transport.call(
            node_name, endpoint, request, timeout_ms=timeout_ms
        )

    async def retry_call(self, node_name, endpoint, request):
        """Repeat `call_node` while the node is unavailable."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with suppress(UnavailableError):
                    return await self.call_node(node_name, endpoint, request)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def fetch_status(self, replica_name):
        """Skip the stale replies of a replica that is not serving."""
        return await self.wait_for_reply(
            replica_name, GET_STATUS, Read(), lambda status: status.is_serving
        )

    async def wait_for_reply(self, node_name, endpoint, request, condition):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                if condition(reply := await self.retry_call(node_name, endpoint, request)):
                    return reply
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def enroll_manual_hosts(self, count, *, is_auditor=False):
        hosts = [ManualHost(self.owner, is_auditor=is_auditor) for _ in range(count)]
        await asyncio.gather(
            *(
                self.retry_call("replica-0", ENROLL, EnrollRequest(host.enrollment))
                for host in hosts
            )
        )
        return hosts

    def list_events(self, event_type, participant_index=None):
        return select_events(self.events, event_type, participant_index)

    async def wait_for_state(self, condition):
        return await wait_for_state(self.observer, condition, TIMEOUT_SECONDS)


@asynccontextmanager
async def start_test_run(
    path,
    host_count,
    *,
    training=SYNTHETIC_TRAINING,
    text=TEST_TEXT,
    audits=None,
    nodes=None,
    replica_count=3,
    use_proxies=False,
    **round_settings,
):
    """By default a round seals when every host is in, so no result depends on the machine's speed.

    Hosts that leave need a shorter `round_seconds`.
    """
    defaults = {
        "round_seconds": TIMEOUT_SECONDS,
        "window_seconds": 0.2,
        "start_host_count": host_count,
        "seal_when_complete": True,
    }
    settings = RunSettings(
        training=training,
        rounds=RoundSettings(**(defaults | round_settings)),
        audits=audits or AuditSettings(),
        cluster=ClusterSettings(replica_count=replica_count, beacon_length=4096),
        nodes=nodes or NodeSettings(),
    )
    owner = create_run(path, settings, text=text)
    events, process_count = [], min(8, choose_process_count(host_count))
    async with start_local_run(
        owner, process_count=process_count, on_event=events.append, use_proxies=use_proxies
    ) as local_run:
        yield ProcessRun(local_run, events)
