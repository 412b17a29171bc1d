"""The bulk of a replay's work, as encodable jobs that any process can run on the export."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from msgspec import Struct, field

from roundledger.protocol.audits import AuditPass, compute_knowledge_digest, get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature
from roundledger.training.aggregation import StripeSum, deserialize_weights
from roundledger.training.dataset import Dataset
from roundledger.training.execution import execute_contribution
from roundledger.training.program import Program
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights
from roundledger.verify.export_directory import ExportDirectory, sum_update_file


@dataclass(frozen=True)
class JobContext:
    directory: ExportDirectory

    @cached_property
    def program(self) -> Program:
        return load_program(self.directory.run.manifest.recipe)

    @cached_property
    def dataset(self) -> Dataset:
        return self.directory.read_dataset()


def verify_logged_signature(
    run_id: Digest, log_index: int, signed: Signed[Any], public_key: PublicKey
) -> None:
    try:
        verify_signature(run_id, signed, public_key)
    except VerificationError as error:
        raise VerificationError(f"ledger entry {log_index}: {error}") from error


class SignatureJob(Struct, tag=True):
    """The two frequent kinds of statement, each with its log index and its signer's key."""

    headers: list[tuple[int, Signed[Header], PublicKey]] = field(default_factory=list)
    passes: list[tuple[int, Signed[AuditPass], PublicKey]] = field(default_factory=list)

    def run(self, context: JobContext) -> None:
        for items in (self.headers, self.passes):
            for log_index, signed, public_key in items:
                verify_logged_signature(context.directory.run.run_id, log_index, signed, public_key)


class SumResult(Struct, frozen=True):
    # In this machine's byte order.
    totals: bytes
    dtype_name: str
    payload_digests: list[Digest]

    def build_sum(self, recipe: Recipe, stripe_index: int) -> StripeSum:
        stripe_sum = StripeSum(recipe, stripe_index)
        stripe_sum.totals = np.frombuffer(self.totals, self.dtype_name).copy()
        stripe_sum.update_count = len(self.payload_digests)
        return stripe_sum


class SumJob(Struct, frozen=True, tag=True):
    round_number: int
    stripe_index: int
    update_count: int

    def run(self, context: JobContext) -> SumResult:
        recipe = context.directory.run.manifest.recipe
        path = context.directory.get_updates_path(self.round_number, self.stripe_index)
        stripe_sum, digests = sum_update_file(path, recipe, self.stripe_index, self.update_count)
        return SumResult(stripe_sum.totals.tobytes(), stripe_sum.totals.dtype.name, digests)


class AuditedHeader(Struct, frozen=True):
    header: Header
    # By the index of each auditor whose pass stands: the knowledge digests that it logged.
    knowledge_digests: dict[int, list[Digest]]


@dataclass(frozen=True, order=True)
class Mismatch:
    """A statement in a final round that re-execution disproves."""

    round_number: int
    host_index: int
    description: str


class ReexecutionJob(Struct, frozen=True, tag=True):
    items: list[AuditedHeader]
    stripe_digests: tuple[Digest, ...]
    # The serialized base weights.
    stripes: tuple[memoryview, ...]

    def run(self, context: JobContext) -> list[Mismatch]:
        weights = Weights(self.stripe_digests, tuple(map(deserialize_weights, self.stripes)))
        run_id, mismatches = context.directory.run.run_id, []
        for item in self.items:
            header, slot = item.header, item.header.slot
            execution = execute_contribution(context.program, slot, weights, context.dataset)
            descriptions = [
                f"auditor {index} signed a pass without the true step digests"
                for index, digests in item.knowledge_digests.items()
                if compute_knowledge_digest(run_id, index, execution.step_digests) not in digests
            ]
            if execution.compute_result(run_id, slot) != get_claimed_result(header):
                descriptions.append(f"executor {header.executor_index} signed a false result")
            mismatches += [
                Mismatch(slot.round_number, slot.host_index, text) for text in descriptions
            ]
        return mismatches


AnyJob = SignatureJob | SumJob | ReexecutionJob
