"""The settings and resources that a participant's duties have in common."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec import Struct

from roundledger.client.calls.call_schedule import MAX_BACKOFF_MS, MIN_BACKOFF_MS
from roundledger.client.calls.session import Session
from roundledger.client.download.lineage import Version
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.exclusions import KnownExclusions
from roundledger.client.events import ParticipantEvent, RequestFailed
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import SlotRunner
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.client.successors.certificate_store import CertificateStore
from roundledger.client.successors.verdict_reports import VerdictReports
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed, SigningKey, StatementT
from roundledger.storage.installed_programs import import_release
from roundledger.training.aggregation import hash_weights
from roundledger.training.dataset import Dataset, PartialDataset
from roundledger.training.exclusions import ChunkMap
from roundledger.training.execution import CorruptInputError, Execution, ExecutionFailedError
from roundledger.training.jit import view_read_only
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.training.step_trace import StoreValue, keep_value
from roundledger.training.weights import Weights

T = TypeVar("T")

# An execution that raised will probably raise again, and each attempt occupies the device.
FAILURE_BACKOFF_ROUND_FRACTION = 1 / 4
# Twice the default `history_bound`. A dispute about an older header recomputes its slot.
MAX_SIGNED_TRACES = 32
MAX_DATASET_BYTES = 128 * 1024**2


class ParticipantSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """A participant takes a role only if both its invite and its settings allow it."""

    is_host: bool = True
    is_auditor: bool = True
    accepts_substitution: bool = True
    # The queue length below which an auditor asks for more audits.
    audit_capacity: int = 8
    max_parallel_audits: int = 1
    # Per `Policy.round_ms`, evenly paced. None: no limit.
    max_audits_per_round: float | None = None

    def __post_init__(self) -> None:
        for name in ("audit_capacity", "max_parallel_audits"):
            if not 1 <= (value := getattr(self, name)) <= MAX_AUDIT_CAPACITY:
                raise ConfigurationError(f"{name}={value} is not in 1..{MAX_AUDIT_CAPACITY}")
        if self.max_audits_per_round is not None and not self.max_audits_per_round > 0:
            raise ConfigurationError(
                f"max_audits_per_round={self.max_audits_per_round} must be positive"
            )


class RunResources:
    """Verified data of one run. The participants of one event loop may share it."""

    def __init__(
        self,
        run: Run,
        node_names: Collection[str],
        weights_cache: WeightsCache | None = None,
        device: str = "cpu",
    ) -> None:
        recipe = run.manifest.recipe
        self.run = run
        # The owner can amend both.
        self.round_ms = run.manifest.policy.round_ms
        self.move_timeout_ms = run.manifest.policy.move_timeout_ms
        # A `NodeFollower` changes these two in place.
        self.referee_names = NodeRole.REFEREE.select_names(node_names)
        self.replica_names = (
            NodeRole.REPLICA.select_names(node_names) or run.manifest.list_replica_names()
        )
        import_release(recipe.program.name)
        self.program = load_program(recipe, device)
        self.dataset = PartialDataset(recipe.dataset)
        self.store_value: StoreValue = keep_value  # For the values of a trace.
        self.spare_memory = SpareMemory()
        self.exclusions = KnownExclusions(run.manifest.format_version)
        # Unless a caller sets this, its participants fetch no certificates.
        self.certificate_store: CertificateStore | None = None
        self.verdict_reports: VerdictReports | None = None
        self.weights_cache = weights_cache or WeightsCache(recipe)

    async def compute_initial_stripe(self, stripe_index: int) -> None:
        """Cache a stripe of the program's own initial weights, if the run starts from those."""
        initial = self.run.manifest.initial_checkpoint
        values = await asyncio.to_thread(create_initial_stripe, self.program, stripe_index)
        if await asyncio.to_thread(hash_weights, values) == initial.stripe_weights[stripe_index]:
            version = Version(0, initial.compute_weights_digest())
            self.weights_cache.add_stripe(stripe_index, version, view_read_only(values))

    @contextmanager
    def discard_corrupt_inputs(self) -> Iterator[None]:
        """If an execution in the block finds its inputs damaged, make the next one reload them."""
        try:
            yield
        except CorruptInputError as error:
            if error.stripe_index is None:
                self.dataset = PartialDataset(self.program.recipe.dataset)
            else:
                self.weights_cache.discard_stripe(error.stripe_index)
            raise

    async def load_dataset(
        self, downloader: Downloader, slot: Slot, named_digest: Digest | None = None
    ) -> Dataset:
        """`named_digest` is the `exclusions_digest` of the slot's header, which tells its level."""
        chunk_map = await self.exclusions.fetch_chunk_map(downloader.session, slot.round_number)
        chunk_map = chunk_map.select_named(slot.round_number, named_digest)
        byte_ranges = chunk_map.list_ranges(self.program, slot)
        return await self.load_mapped_ranges(downloader, chunk_map, byte_ranges)

    async def load_ranges(
        self, downloader: Downloader, round_number: int, byte_ranges: list[range]
    ) -> Dataset:
        """Return a dataset that holds `byte_ranges` as that round reads them."""
        chunk_map = await self.exclusions.fetch_chunk_map(downloader.session, round_number)
        return await self.load_mapped_ranges(downloader, chunk_map, byte_ranges)

    async def load_mapped_ranges(
        self, downloader: Downloader, chunk_map: ChunkMap, byte_ranges: list[range]
    ) -> Dataset:
        spec, added = self.program.recipe.dataset, list_added_specs(chunk_map.amendments.training)
        # They also differ after a restore, or after damage in memory.
        is_stale = self.dataset.specs[: len(added) + 1] != (spec, *added)
        if is_stale or self.dataset.held_bytes > MAX_DATASET_BYTES:
            self.dataset = PartialDataset(spec, added=added)  # Running jobs keep the previous one.
        dataset = self.dataset
        await downloader.fill_chunks(dataset, chunk_map.list_sources(dataset.spec, byte_ranges))
        return chunk_map.build_view(dataset, byte_ranges)

    async def load_inputs(
        self,
        downloader: Downloader,
        slot: Slot,
        stripe_weights: tuple[Digest, ...],
        named_digest: Digest | None = None,
    ) -> tuple[Weights, Dataset]:
        """Return what an execution of `slot` reads, in any lineage."""
        weights = Weights(stripe_weights)
        if self.program.reads_weights:
            weights = await self.weights_cache.load_weights(
                downloader, slot.round_number - 1, stripe_weights
            )
        return weights, await self.load_dataset(downloader, slot, named_digest)


@dataclass
class ParticipantContext:
    resources: RunResources
    settings: ParticipantSettings
    # For an invite that names none, it is valid only after the enrollment.
    participant_index: ParticipantIndex
    signing_key: SigningKey
    session: Session
    downloader: Downloader
    engine: ComputeEngine
    runner: SlotRunner
    emit_event: Callable[[ParticipantEvent], None]
    # The results in this participant's challenges, until their disputes start.
    challenge_results: dict[Header, SlotResult] = field(default_factory=dict)
    # By own or challenged header, oldest first: the step digests of what this participant signed.
    signed_traces: dict[Header, tuple[Digest, ...]] = field(default_factory=dict)

    @property
    def run(self) -> Run:
        return self.resources.run

    def sign_statement(
        self, statement: StatementT, exclusions_digest: Digest | None = None
    ) -> Signed[StatementT]:
        return self.signing_key.sign(self.run.run_id, statement, exclusions_digest)

    def record_signed_trace(self, header: Header, execution: Execution) -> None:
        """Let a game about `header` start without another execution of its slot."""
        if not execution.declared_error:
            self.signed_traces[header] = execution.step_digests
        if len(self.signed_traces) > MAX_SIGNED_TRACES:
            del self.signed_traces[next(iter(self.signed_traces))]

    async def retry_computation(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Repeat `attempt`, which loads inputs and computes, until it succeeds or is cancelled.

        An aggregator may be repairing a missing object, and memory may become available.
        """
        backoff_ms: float = MIN_BACKOFF_MS
        while True:
            try:
                with self.resources.discard_corrupt_inputs():
                    return await attempt()
            except (RequestError, VerificationError, ExecutionFailedError, MemoryError) as error:
                self.emit_event(RequestFailed(str(error) or type(error).__name__))
                if isinstance(error, ExecutionFailedError | MemoryError):
                    backoff_ms = self.resources.round_ms * FAILURE_BACKOFF_ROUND_FRACTION
            await asyncio.sleep(backoff_ms * self.session.random.uniform(0.5, 1.5) / 1000)
            backoff_ms = min(2 * backoff_ms, MAX_BACKOFF_MS)

    async def load_dataset(self, slot: Slot) -> Dataset:
        return await self.resources.load_dataset(self.downloader, slot)

    async def load_inputs(
        self, slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None = None
    ) -> tuple[Weights, Dataset]:
        return await self.resources.load_inputs(self.downloader, slot, stripe_weights, named_digest)
