"""The bulk of a replay's work, as encodable jobs that any process can run on the export."""

import os
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from roundledger.protocol.amendments import NO_AMENDMENTS, Amendments
from roundledger.protocol.audits import (
    AuditPass,
    SlotResult,
    compute_knowledge_digest,
    get_claimed_result,
)
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.enrollment import Enrollment, verify_enrollment
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature
from roundledger.training.aggregation import StripeSum, deserialize_weights
from roundledger.training.dataset import Dataset
from roundledger.training.exclusions import apply_amendments, reads_chunks
from roundledger.training.execution import execute_contribution
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.warmup import load_aggregation_kernels
from roundledger.training.weights import Weights
from roundledger.verify.exporting.export_directory import ExportDirectory, sum_update_file
from roundledger.verify.reporting import label_errors

SIGNATURES_PER_ENROLLMENT = 3


@dataclass(frozen=True)
class JobContext:
    directory: ExportDirectory

    @cached_property
    def program(self) -> Program:
        return load_program(self.directory.run.manifest.recipe)

    @cached_property
    def dataset(self) -> Dataset:
        return self.directory.read_dataset()

    def open_slot_dataset(self, slot: Slot, amendments: Amendments) -> Dataset:
        dataset = self.directory.join_added(self.dataset, amendments.training)
        return apply_amendments(self.program, slot, dataset, amendments)

    def load_kernels(self, reexecute: bool) -> None:
        """Load what the jobs need once, so that forked workers inherit it."""
        load_aggregation_kernels(self.program.recipe)
        slot = Slot(RoundNumber(1), bytes(32), ParticipantIndex(0))
        if reexecute and not reads_chunks(
            self.program, slot, NO_AMENDMENTS, self.dataset.removed.ranges
        ):
            weights = build_initial_weights(self.program)
            execute_contribution(
                self.program,
                replace(slot, base_digest=weights.digest),
                weights,
                self.dataset,
            )


class SignatureJob(Struct, tag=True):
    """The frequent kinds of statement, each with its log index and any signer's enrolled key."""

    enrollments: list[tuple[int, Enrollment]] = field(default_factory=list)
    headers: list[tuple[int, Signed[Header], PublicKey]] = field(default_factory=list)
    passes: list[tuple[int, Signed[AuditPass], PublicKey]] = field(default_factory=list)

    def count_signatures(self) -> int:
        enrollment_count = SIGNATURES_PER_ENROLLMENT * len(self.enrollments)
        return enrollment_count + len(self.headers) + len(self.passes)

    def run(self, context: JobContext) -> None:
        run = context.directory.run
        for log_index, enrollment in self.enrollments:
            with label_errors(f"ledger entry {log_index}"):
                verify_enrollment(run, enrollment)
        statements: list[tuple[int, Signed[Any], PublicKey]] = [*self.headers, *self.passes]
        for log_index, group in groupby(statements, itemgetter(0)):
            with label_errors(f"ledger entry {log_index}"):
                for _, signed, public_key in group:
                    verify_signature(run.run_id, signed, public_key)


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
    # From `os.fsencode`.
    path: bytes
    stripe_index: int
    update_count: int

    def run(self, context: JobContext) -> SumResult:
        recipe = context.directory.run.manifest.recipe
        path = Path(os.fsdecode(self.path))
        stripe_sum, digests = sum_update_file(path, recipe, self.stripe_index, self.update_count)
        return SumResult(stripe_sum.totals.tobytes(), stripe_sum.totals.dtype.name, digests)


class UpdateDigestJob(Struct, frozen=True, tag=True):
    # By stripe index, then in order of host index.
    payload_digests: list[Sequence[Digest]]

    def run(self, context: JobContext) -> list[Digest]:
        return list(map(compute_merkle_root, zip(*self.payload_digests, strict=True)))


class AuditedHeader(Struct, frozen=True):
    header: Header
    # By the index of each auditor whose pass stands: the knowledge digests that it logged.
    knowledge_digests: dict[ParticipantIndex, list[Digest]]
    # The `exclusions_digest` of its signature, which tells its level.
    named_digest: Digest | None = None


@dataclass(frozen=True, order=True)
class Mismatch:
    """A statement in a final round that re-execution disproves."""

    round_number: int
    host_index: ParticipantIndex
    description: str


class SlotJob(Struct, frozen=True, tag=True):
    slot: Slot
    stripe_digests: tuple[Digest, ...]
    # The serialized base weights, or none if the program reads none.
    stripes: tuple[memoryview, ...]
    amendments: Amendments

    def run(self, context: JobContext) -> SlotResult:
        stripes = tuple(map(deserialize_weights, self.stripes)) if self.stripes else None
        program, slot = context.program, self.slot
        dataset = context.open_slot_dataset(slot, self.amendments)
        execution = execute_contribution(
            program, slot, Weights(self.stripe_digests, stripes), dataset
        )
        return execution.compute_result(context.directory.run.run_id, slot)


class ReexecutionJob(Struct, frozen=True, tag=True):
    items: list[AuditedHeader]
    stripe_digests: tuple[Digest, ...]
    # The serialized base weights.
    stripes: tuple[memoryview, ...]
    # For a pruned round: the update file of each stripe, and the offset of `items` in the round.
    output_paths: list[bytes]
    first_offset: int
    amendments: Amendments

    def run(self, context: JobContext) -> list[Mismatch]:
        weights = Weights(self.stripe_digests, tuple(map(deserialize_weights, self.stripes)))
        run_id, mismatches = context.directory.run.run_id, []
        for offset, item in enumerate(self.items, self.first_offset):
            header, slot = item.header, item.header.slot
            amendments = self.amendments.select_named(slot.round_number, item.named_digest)
            dataset = context.open_slot_dataset(slot, amendments)
            execution = execute_contribution(context.program, slot, weights, dataset)
            for path, payload in zip(self.output_paths, execution.stripe_payloads, strict=False):
                with Path(os.fsdecode(path)).open("r+b") as file:
                    file.seek(offset * len(payload))
                    file.write(payload)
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
