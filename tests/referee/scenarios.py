"""Auditors that a test drives by hand in a simulated cluster. They never poll for audits."""

import asyncio
from functools import partial

from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.context import ParticipantContext, ParticipantSettings, RunResources
from roundledger.client.duties.responder import DisputeResponder
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.client.execution.runner import ProgramRunner
from roundledger.protocol.api import participation
from roundledger.protocol.audits import Challenge
from roundledger.protocol.entries import RecordVerdict
from roundledger.training.execution import execute_contribution
from tests.support.convictions import get_convictions


class ManualAuditor:
    def __init__(self, cluster, index):
        self.cluster = cluster
        self.index = index
        self.session = cluster.create_session(f"manual-{index}")
        self.resources = RunResources(cluster.run, cluster.node_names)
        self.program = self.resources.program
        downloader = Downloader(self.session, cluster.run.manifest)
        self.load_inputs = partial(self.resources.load_inputs, downloader)

    async def enroll(self):
        keyed_run = self.cluster.keyed_run
        enrollment = keyed_run.build_enrollment(self.index, is_host=False, is_auditor=True)
        await self.session.call_replica(
            participation.ENROLL, participation.EnrollRequest(enrollment)
        )
        return self

    async def open_challenge(self, round_number, host_index):
        """Challenge with the result of `self.program`, and return the task to respond to."""
        task = await fetch_task(self.cluster, round_number, host_index)
        slot = task.header.body.slot
        inputs = await self.load_inputs(slot, task.stripe_weights)
        execution = execute_contribution(self.program, slot, *inputs)
        result = execution.compute_result(self.cluster.run.run_id, slot)
        challenge = Challenge(self.index, task.header, result)
        request = participation.ChallengeRequest(
            self.cluster.keyed_run.sign_as(self.index, challenge)
        )
        await self.session.call_replica(participation.SUBMIT_CHALLENGE, request)
        return task

    def start_responding(self, task):
        engine = ComputeEngine()
        context = ParticipantContext(
            self.resources,
            ParticipantSettings(),
            self.index,
            self.cluster.keyed_run.get_participant_key(self.index),
            self.session,
            Downloader(self.session, self.cluster.run.manifest),
            engine,
            ProgramRunner(self.program, engine),
            lambda event: None,
        )
        self.response = asyncio.create_task(DisputeResponder(context, task).run())


async def fetch_task(cluster, round_number, host_index):
    """Return a host's header in a committed round, with the stripe digests of its base."""
    state = await cluster.wait_for_state(lambda state: state.head_round >= round_number)
    reader = cluster.observer.reader
    reply = await reader.fetch_round(round_number)
    [header] = [header for header in reply.headers if header.body.slot.host_index == host_index]
    return participation.DisputeTask(
        header, await fetch_base_weights(reader, state.manifest, reply)
    )


def record_verdicts(cluster):
    """Return a list that receives every verdict that takes effect."""
    verdicts = []

    def record_verdict(outcome):
        if isinstance(outcome.command, RecordVerdict) and outcome.rejection is None:
            verdicts.append(outcome.command.verdict)

    cluster.observer.listeners.append(record_verdict)
    return verdicts


async def wait_for_offences(cluster, conviction_count):
    state = await cluster.wait_for_state(
        lambda state: len(get_convictions(state)) >= conviction_count and not state.disputes
    )
    return {index: conviction.offence for index, conviction in get_convictions(state).items()}
