"""Behaviours that complement those of `roundledger.harness.behaviors`."""

import asyncio
from contextlib import suppress

from roundledger.client.executor import ProgramExecutor
from roundledger.client.host import build_header
from roundledger.harness.behaviors.base import Behavior, ExecutorWrapper, RoundRangeBehavior
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import RequestError

UPLOAD_TIMEOUT_MS = 5_000


class SendSecondUpdate(RoundRangeBehavior, frozen=True, tag="send_second_update"):
    """Also sends a different update, without a retry, to any aggregator, even a cut-off one."""

    delay_ms: int

    def install_wrappers(self, context):
        context.executor = _EquivocatingExecutor(context, self)


class ChallengeFalsely(RoundRangeBehavior, frozen=True, tag="challenge_falsely"):
    def install_wrappers(self, context):
        context.executor = _ChallengingExecutor(context, self)


class PassFakes(Behavior, frozen=True, tag="pass_fakes"):
    """Passes the fakes that `CorruptOperation` produces with its default position."""

    def install_wrappers(self, context):
        context.executor = _ColludingExecutor(context, self)


class IgnoreAudits(RoundRangeBehavior, frozen=True, tag="ignore_audits"):
    """Keeps asking for audits and never answers one."""

    def install_wrappers(self, context):
        context.executor = _SilentExecutor(context, self)


class _DishonestExecutor(ExecutorWrapper):
    def __init__(self, context, behavior):
        super().__init__(context)
        self.behavior = behavior
        self.run = context.resources.run
        program = corrupt_operation(context.resources.program, step_index=0, operation_index=0)
        self.faulty = ProgramExecutor(program, context.pool)


class _EquivocatingExecutor(_DishonestExecutor):
    async def execute_slot(self, slot, weights, dataset):
        if self.behavior.includes_round(slot.round_number):
            fake = await self.faulty.execute_slot(slot, weights, dataset)
            header = build_header(self.run.run_id, slot, self.context.participant_index, fake)
            signed_header = self.context.signing_key.sign(self.run.run_id, header)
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


class _ChallengingExecutor(_DishonestExecutor):
    def _choose_executor(self, header):
        return self.faulty if self.behavior.includes_round(header.slot.round_number) else self.inner

    async def reexecute_header(self, header, weights, dataset):
        return await self._choose_executor(header).reexecute_header(header, weights, dataset)

    def get_dispute_program(self, header):
        return self._choose_executor(header).get_dispute_program(header)


class _ColludingExecutor(_DishonestExecutor):
    async def reexecute_header(self, header, weights, dataset):
        fake = await self.faulty.reexecute_header(header, weights, dataset)
        if fake.compute_result(self.run.run_id, header.slot) == get_claimed_result(header):
            return fake
        return await self.inner.reexecute_header(header, weights, dataset)


class _SilentExecutor(_DishonestExecutor):
    async def reexecute_header(self, header, weights, dataset):
        if self.behavior.includes_round(header.slot.round_number):
            await asyncio.Event().wait()
        return await self.inner.reexecute_header(header, weights, dataset)
