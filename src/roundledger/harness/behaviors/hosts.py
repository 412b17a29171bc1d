"""Hosts whose computation is wrong."""

from dataclasses import replace
from functools import partial
from typing import Annotated

from msgspec import Meta

from roundledger.client.download.transfers import Downloader
from roundledger.harness import faulty_program
from roundledger.harness.behaviors.base import BehaviorContext
from roundledger.harness.behaviors.forgery import Forgery, ForgeryTarget, ForgingRunner
from roundledger.harness.behaviors.published import retry_until_found
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.training.execution import Execution
from roundledger.training.program import Program


class CorruptOperation(Forgery, frozen=True, tag="corrupt_operation"):
    """Falsifies the whole output of one operation."""

    step_index: Unsigned = 0
    operation_index: Unsigned = 0

    async def build_program(self, target: ForgeryTarget) -> Program:
        return faulty_program.corrupt_operation(
            target.program, self.step_index, self.operation_index
        )


class FlipBit(Forgery, frozen=True, tag="flip_bit"):
    """Flips one bit in the output of one operation."""

    step_index: Unsigned = 0
    operation_index: Unsigned = 0
    # A higher bit could take a value out of its range, which the host's own program refuses.
    bit_index: Annotated[int, Meta(ge=0, le=15)] = 0

    async def build_program(self, target: ForgeryTarget) -> Program:
        flip_bit = partial(faulty_program.flip_bit, self.bit_index)
        return faulty_program.corrupt_operation(
            target.program, self.step_index, self.operation_index, flip_bit
        )


class SkipStep(Forgery, frozen=True, tag="skip_step"):
    """Omits the last training step. The program needs at least two."""

    async def build_program(self, target: ForgeryTarget) -> Program:
        return faulty_program.skip_step(target.program, target.program.step_count - 2)


class UseWrongShard(Forgery, frozen=True, tag="use_wrong_shard"):
    """Trains on the data of `source_index`, which duplicates that host's update of the round."""

    source_index: Unsigned = 0

    async def build_program(self, target: ForgeryTarget) -> Program:
        context = target.context
        await context.resources.load_ranges(
            Downloader(context.create_session(), context.run.manifest),
            target.slot.round_number,
            target.program.get_data_ranges(target.slot.round_number, self.source_index),
        )
        return faulty_program.replace_host(target.program, ParticipantIndex(self.source_index))


class UseStaleWeights(Forgery, frozen=True, tag="use_stale_weights"):
    """Trains on the right data, but from the base of the previous round."""

    async def build_program(self, target: ForgeryTarget) -> Program:
        resources, reader = target.context.resources, target.create_reader()
        manifest, round_number = resources.run.manifest, max(0, target.slot.round_number - 2)
        checkpoint = await retry_until_found(
            partial(reader.fetch_checkpoint, manifest, round_number)
        )
        weights = await resources.weights_cache.load_weights(
            Downloader(reader.session, manifest), round_number, checkpoint.stripe_weights
        )
        return faulty_program.replace_base(target.program, weights)


class FalsifyCommitment(Forgery, frozen=True, tag="falsify_commitment"):
    """Submits the honest update with a trace commitment that it cannot open."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = _CommitmentForger(context, self)


class _CommitmentForger(ForgingRunner):
    async def forge_result(self, target: ForgeryTarget) -> tuple[Program, Execution]:
        execution = target.honest_execution
        digests = tuple(hash_bytes("false-step", digest) for digest in execution.step_digests)
        return target.program, replace(execution, step_digests=digests)
