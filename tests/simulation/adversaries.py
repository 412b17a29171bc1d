"""Behaviours that complement those of `roundledger.harness.behaviors`."""

import asyncio
from contextlib import suppress

from roundledger.client.duties.host import build_header
from roundledger.client.execution.runner import ProgramRunner
from roundledger.harness.behaviors.base import Behavior, RoundRangeBehavior, RunnerWrapper
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.amendments import get_work_factor
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import RequestError

UPLOAD_TIMEOUT_MS = 5_000


class PaceDevice(Behavior, frozen=True, tag="pace_device"):
    """Every execution holds the device for `duration_ms`."""

    duration_ms: int

    def install_wrappers(self, context):
        context.engine.pace = lambda job: self.duration_ms / 1000


class DelayOthersWork(Behavior, frozen=True, tag="delay_others_work"):
    """Its own slots take no time, and each audit or substitution takes `duration_ms`."""

    duration_ms: int

    def install_wrappers(self, context):
        own_index, seconds = context.participant_index, self.duration_ms / 1000
        context.engine.pace = lambda job: 0 if job.slot.host_index == own_index else seconds


class SendSecondUpdate(RoundRangeBehavior, frozen=True, tag="send_second_update"):
    """Also sends a different update, without a retry, to any aggregator, even a cut-off one."""

    delay_ms: int

    def install_wrappers(self, context):
        context.runner = _EquivocatingRunner(context, self)


class _EquivocatingRunner(RunnerWrapper):
    def __init__(self, context, behavior):
        super().__init__(context)
        self.behavior = behavior
        self.run = context.resources.run

    async def execute_slot(self, slot, weights, dataset):
        if self.behavior.includes_round(slot.round_number):
            program = self.context.resources.program.amend_training(dataset.training)
            faulty = ProgramRunner(corrupt_operation(program, 0, 0), self.context.pool)
            fake = await faulty.execute_slot(slot, weights, dataset)
            header = build_header(self.run.run_id, slot, self.context.participant_index, fake)
            known = self.context.resources.exclusions.amendments
            is_upper = get_work_factor(dataset.training) > 1
            digest = known.select_level(slot.round_number, is_upper).compute_named_digest()
            signed_header = self.context.signing_key.sign(self.run.run_id, header, digest)
            tree = MerkleTree(fake.stripe_digests)
            for index, payload in enumerate(fake.stripe_payloads):
                upload = StripeUpload(signed_header, tree.build_proof(index), memoryview(payload))
                asyncio.get_running_loop().create_task(self._send_stripe(upload))
        return await self.inner.execute_slot(slot, weights, dataset)

    async def _send_stripe(self, upload):
        await asyncio.sleep(self.behavior.delay_ms / 1000)
        context = self.context
        name = context.random.choice(self.run.manifest.list_group_names(upload.proof.leaf_index))
        with suppress(RequestError):
            await context.transport.call(name, UPLOAD_STRIPE, upload, timeout_ms=UPLOAD_TIMEOUT_MS)
