"""A run on real processes for tests.

async with start_test_run(tmp_path, host_count=8, last_round=5) as test_run:
    await test_run.start_hosts(8, behaviors={3: [CorruptOperation(first_round=2)]})
    await test_run.start_auditors(2)
    await test_run.wait_for_state(lambda state: state.is_run_complete)
"""

from contextlib import asynccontextmanager

from roundledger.client.context import ParticipantSettings
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.creation import create_run
from roundledger.owner.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.observation import select_events, wait_for_state
from tests.support.runs import TEST_TEXT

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
    audits=None,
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
    )
    owner = create_run(path, settings, text=None if training.text_file else TEST_TEXT)
    events = []
    async with start_local_run(
        owner, process_count=1, on_event=events.append, use_proxies=use_proxies
    ) as local_run:
        yield ProcessRun(local_run, events)
