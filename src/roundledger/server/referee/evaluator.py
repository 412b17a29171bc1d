"""Establishes the true result of a slot, or that it has none."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from functools import partial

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.context import RunResources
from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose, Rank
from roundledger.client.execution.runner import ProgramRunner
from roundledger.concurrency import run_concurrently
from roundledger.ledger.state import LedgerState
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.amendments import NO_AMENDMENTS, Amendments
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError, VerificationError
from roundledger.protocol.takedowns import merge_exclusions, select_exclusions
from roundledger.server.node import NodeContext
from roundledger.server.referee.cases import Case
from roundledger.server.referee.confirmer import Confirmer
from roundledger.server.referee.restarted_slots import RestartedSlots
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.installed_programs import (
    ReleaseChangedError,
    ReleaseGuard,
    create_release_guard,
    find_outdated_import,
    verify_installed_program,
)
from roundledger.training.dataset import Dataset
from roundledger.training.exclusions import ChunkMap, reads_chunks
from roundledger.training.execution import Execution, ExecutionFailedError
from roundledger.training.program import Program
from roundledger.training.registry import is_built_in, load_program
from roundledger.training.weights import Weights

# After a disagreement, a result needs at least this many confirmations and no further one.
MIN_RETRIAL_CONFIRMATIONS = 3
# Workers take checks from this many per worker on. Fewer end before a new process has started.
MIN_SHARED_QUEUE_FACTOR = 3

logger = logging.getLogger(__name__)


class NoResultError(RoundledgerError):
    """The program gives no single result for a slot, on a machine that passes its self-test."""


def _verify_release(guard: ReleaseGuard) -> None:
    try:
        guard.verify_unchanged()
    except ReleaseChangedError as error:
        # Only a restart discards what this process and its workers have loaded since.
        raise CorruptMemoryError(str(error)) from error
    except VerificationError as error:
        if guard.read_restored_state():  # The plug-in may keep what it read meanwhile.
            raise CorruptMemoryError(f"the installation is restored, but {error}") from error
        # A new process would accept a changed dependency, because no manifest pins it.
        raise ExecutionFailedError(str(error)) from error


class Evaluator:
    """Downloads its inputs on demand, and holds those of the most urgent slots only."""

    def __init__(
        self,
        context: NodeContext,
        settings: RefereeSettings,
        engine: ComputeEngine,
        confirmer: Confirmer,
        get_state: Callable[[], LedgerState],
        retry_timeout_ms: int | None = None,
    ) -> None:
        manifest = context.run.manifest
        session = Session(context.transport, context.nodes.voter_names, context.random)
        session.retry_timeout_ms = retry_timeout_ms
        self.downloader = Downloader(session, manifest)
        device = settings.list_own_devices()[0]
        self.resources = RunResources(context.run, context.node_urls, device=device)
        self._extra_devices: list[tuple[Program, ComputeEngine]] = []
        self._runner = ProgramRunner(self.resources.program, engine)
        self.reexecution_count = self.disagreement_count = 0
        self._run = context.run
        self._engine = engine
        self._get_state = get_state
        self._confirmer = confirmer
        self._constants = context.constants
        self._restarted_slots = RestartedSlots(context.disk)
        is_plugin = not is_built_in(manifest.recipe.program.name)
        self._confirmation_count = settings.plugin_confirmations if is_plugin else 1
        # One more than can run, so that a download overlaps the executions.
        self._max_loaded_count = settings.max_reexecutions + 1
        # A plug-in gets a new process for every execution.
        self.has_reusable_workers = not is_plugin
        self._ranks: dict[Slot, int] = {}
        self._local_slots: list[Slot] = []
        # The checks that have their inputs, and wait for a lane or a worker.
        self._ready_slots: list[Slot] = []
        self._requested_slots: list[Slot] = []
        # The most urgent of them, or None after a change. Thousands of waiting jobs share one sort.
        self._admitted_slots: list[Slot] | None = None
        self._max_worker_count = settings.max_reexecutions
        # The confirmations that run or wait, in order of arrival.
        self._worker_slots: dict[object, Slot] = {}
        self._queue_changes = ChangeNotifier()

    def add_devices(self, devices: Sequence[str]) -> None:
        for device in devices:
            program, engine = load_program(self._run.manifest.recipe, device), ComputeEngine()
            engine.rank_job = self._engine.rank_job
            self._extra_devices.append((program, engine))
            self._runner.add_device(program, engine)

    def rank_slot(self, slot: Slot) -> Rank:
        """A slot of no case is a repair or a check of this machine, and others wait for those.

        A repair may need weights that only the repairs of the round before can restore.
        """
        return self._ranks.get(slot, -1), slot.round_number

    def order_cases(self, cases: Sequence[Case]) -> None:
        self._ranks = {case.slot: rank for rank, case in reversed(list(enumerate(cases)))}
        self._admitted_slots = None
        self._queue_changes.notify()
        self._engine.reschedule_jobs()
        for _, engine in self._extra_devices:
            engine.reschedule_jobs()

    async def run_self_test(self) -> None:
        manifest = self._run.manifest
        digests = manifest.program_digest, manifest.extensions.self_test_digests
        await asyncio.to_thread(verify_installed_program, self.resources.program, *digests)
        for program, _ in self._extra_devices:
            await asyncio.to_thread(verify_installed_program, program, *digests)
        if not self._engine.verify_environment and (
            guard := create_release_guard(self._run.manifest.recipe.program.name)
        ):
            self._engine.verify_environment = partial(_verify_release, guard)
            for _, engine in self._extra_devices:
                engine.verify_environment = self._engine.verify_environment

    async def verify_release(self) -> None:
        """Call after a worker's reply, because a worker reads the same files of a plug-in."""
        await self._engine.run_environment_check()

    async def execute_slot(
        self, slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None
    ) -> Execution:
        """Execute `slot` once. Only an equal result of somebody else confirms this one."""
        with self._enter_queue(slot):
            inputs = await self._load_inputs(slot, stripe_weights, named_digest)
            return await self._execute_locally(slot, *inputs)

    async def check_urgent_case(self, case: Case) -> SlotResult:
        """Like `execute_slot`, but an idle worker runs it while many such checks wait.

        No job can suspend a worker, so this is only for work that holds finality.
        """
        slot, lane_count = case.slot, self._max_worker_count

        def has_lane() -> bool:
            rank = self.rank_slot(slot)
            return sum(self.rank_slot(item) <= rank for item in self._local_slots) < lane_count

        def has_worker() -> bool:
            is_long = len(self._requested_slots) >= MIN_SHARED_QUEUE_FACTOR * lane_count
            is_idle = self.has_reusable_workers and len(self._worker_slots) < lane_count
            return is_long and is_idle and slot == min(self._ready_slots, key=self.rank_slot)

        with self._enter_queue(slot):
            inputs = await self._load_inputs(slot, case.stripe_weights, case.named_digest)
            self._ready_slots.append(slot)
            try:
                await self._queue_changes.wait_until(lambda: has_lane() or has_worker(), None)
            finally:
                self._ready_slots.remove(slot)
                self._queue_changes.notify()
            if has_lane():
                execution = await self._execute_locally(slot, *inputs)
                return execution.compute_result(self._run.run_id, slot)
            async with self._acquire_worker(slot):
                program = self.resources.program
                return await self._confirmer.execute_slot(program, slot, *inputs, 0)

    async def confirm_result(self, case: Case) -> list[SlotResult]:
        """Return the equal results of independent executions, or raise `NoResultError`."""
        slot, count = case.slot, self._confirmation_count
        program_name = self._run.manifest.recipe.program.name
        subject = f"the slot of host {slot.host_index} in round {slot.round_number}"
        with self._enter_queue(slot):
            inputs = await self._load_inputs(slot, case.stripe_weights, case.named_digest)
            own_outcomes: set[SlotResult | str] = set()
            for confirmation_count in (count, max(count, MIN_RETRIAL_CONFIRMATIONS)):
                outcomes = await self._run_trial(slot, *inputs, confirmation_count)
                own_outcomes.add(outcomes[0])
                results = [outcome for outcome in outcomes if isinstance(outcome, SlotResult)]
                if results and len(set(outcomes)) == 1:
                    await self._confirm_sources(case.header, inputs[1])
                    return results
                # No installation explains a difference between workers, which load the same files.
                differs_only_locally = len(set(outcomes[1:])) == 1 and outcomes[0] != outcomes[1]
                if differs_only_locally and (
                    path := await asyncio.to_thread(find_outdated_import, program_name)
                ):
                    raise ExecutionFailedError(
                        f"{path} was replaced after the referee loaded it, and its workers differ "
                        "from it; restore that file, or restart the referee if the program does "
                        "not use it"
                    )
                logger.warning("the executions of %s gave no single result", subject)
                self.disagreement_count += 1
                await self._confirmer.discard_state()
        try:
            await self.run_self_test()
        except RoundledgerError as error:
            # It passed at the start, so a restart may replace what was damaged since.
            raise CorruptMemoryError(
                f"the referee no longer passes its self-test: {error}"
            ) from error
        # The self-test executes new program objects, so it misses a wrong value in those in use.
        if differs_only_locally and (is_built_in(program_name) or len(own_outcomes) == 1):
            message = f"only the referee's own execution of {subject} differs from its workers'"
            if await self._restarted_slots.request_restart(slot, self._requested_slots):
                raise CorruptMemoryError(message)
            if is_built_in(program_name):
                raise ExecutionFailedError(f"{message}, also after a restart; check its device")
        if failures := [outcome for outcome in outcomes if isinstance(outcome, str)]:
            raise NoResultError(failures[0])
        raise NoResultError(
            f"{len(results)} executions of {subject} gave {len(set(results))} different results: "
            f"program {program_name!r} is not deterministic"
        )

    async def reads_replacement(self, header: SignedHeader) -> bool:
        """Return whether this node or a replica has excluded a chunk that the slot asks for."""
        amendments, slot = (await self._fetch_amendments()).select_header(header), header.body.slot
        exclusions = (*self._get_state().exclusions, *amendments.exclusions)
        ranges = merge_exclusions(select_exclusions(exclusions, slot.round_number))
        return reads_chunks(
            self.resources.program, slot, Amendments(training=amendments.training), ranges
        )

    async def _fetch_amendments(self) -> Amendments:
        if not self._run.manifest.rules.allows_takedowns:
            return NO_AMENDMENTS
        return (await Reader(self.downloader.session).fetch_takedowns()).amendments

    async def _confirm_sources(self, header: SignedHeader, dataset: Dataset) -> None:
        """All executions had this node's amendments, so compare their effect with a replica's."""
        amendments, slot = (await self._fetch_amendments()).select_header(header), header.body.slot
        chunk_map = ChunkMap(amendments, slot.round_number)
        if chunk_map.amendments.training != dataset.training:
            raise CorruptMemoryError(f"a replica has other training for round {slot.round_number}")
        byte_ranges = chunk_map.list_ranges(self.resources.program, slot)
        for index in dataset.list_chunks(byte_ranges):
            source_index = chunk_map.map_index(index)
            found = dataset.map_index(index), dataset.get_chunk(index).proof.leaf_index
            if found != (source_index, source_index % DATASET_STRIDE_CHUNKS):
                raise CorruptMemoryError(f"a replica has another source for dataset chunk {index}")

    def refresh_exclusions(self) -> None:
        state = self._get_state()
        self.resources.exclusions.observe_ledger(state.amendments, state.last_opened_round)

    async def _run_trial(
        self, slot: Slot, weights: Weights, dataset: Dataset, confirmation_count: int
    ) -> list[SlotResult | str]:
        async def compute_result() -> SlotResult:
            execution = await self._execute_locally(slot, weights, dataset)
            return execution.compute_result(self._run.run_id, slot)

        async def compute_outcome(index: int) -> SlotResult | str:
            """Return the result, or the message of an error that the program's code caused."""
            try:
                if index == 0:
                    return await compute_result()
                program, confirmer = self.resources.program, self._confirmer
                async with self._acquire_worker(slot):
                    return await confirmer.execute_slot(program, slot, weights, dataset, index)
            except ExecutionFailedError as error:
                failures.append(error)
                return str(error)

        # A worker's failure waits for the local execution, which discards damaged inputs.
        failures: list[ExecutionFailedError] = []
        outcomes = await run_concurrently(map(compute_outcome, range(1 + confirmation_count)))
        self._constants.verify_values()
        await self.verify_release()
        for failure in failures:
            if not failure.is_program_defect:
                raise failure
        return outcomes

    async def _execute_locally(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        self._runner.program = self.resources.program  # Fault injection replaces it.
        self._local_slots.append(slot)
        try:
            with self.resources.discard_corrupt_inputs():
                job = ComputeJob(Purpose.AUDIT, slot)
                execution = await self._runner.execute_job(job, weights, dataset)
        finally:
            self._local_slots.remove(slot)
            self._queue_changes.notify()
        self.reexecution_count += 1
        return execution

    @asynccontextmanager
    async def _acquire_worker(self, slot: Slot) -> AsyncIterator[None]:
        """Wait until this confirmation of `slot` is among the most urgent ones."""
        key, slots = object(), self._worker_slots

        def is_admitted() -> bool:
            ordered = sorted(slots, key=lambda item: self.rank_slot(slots[item]))
            return key in ordered[: self._max_worker_count]

        slots[key] = slot
        try:
            await self._queue_changes.wait_until(is_admitted, None)
            yield
        finally:
            del slots[key]
            self._queue_changes.notify()

    @contextmanager
    def _enter_queue(self, slot: Slot) -> Iterator[None]:
        self._requested_slots.append(slot)
        if self._admitted_slots is not None:
            self._admitted_slots = self._select_urgent_slots([*self._admitted_slots, slot])
        try:
            yield
        finally:
            self._requested_slots.remove(slot)
            self._admitted_slots = None
            self._queue_changes.notify()

    def _select_urgent_slots(self, slots: list[Slot]) -> list[Slot]:
        """Return a slot for each lane and worker and one more, on `_max_loaded_count` bases."""
        count = self._max_loaded_count
        ordered = sorted(slots, key=self.rank_slot)[: count + self._max_worker_count]
        bases = list(dict.fromkeys(slot.base_digest for slot in ordered))[:count]
        return [slot for slot in ordered if slot.base_digest in bases]

    async def wait_for_turn(self, slot: Slot) -> None:
        """Return once an execution of `slot` would load its inputs at once."""
        with self._enter_queue(slot):
            await self._wait_for_admission(slot)

    async def _wait_for_admission(self, slot: Slot) -> None:
        def is_admitted() -> bool:
            if self._admitted_slots is None:
                self._admitted_slots = self._select_urgent_slots(self._requested_slots)
            return slot in self._admitted_slots

        await self._queue_changes.wait_until(is_admitted, None)

    async def _load_inputs(
        self, slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None
    ) -> tuple[Weights, Dataset]:
        await self._wait_for_admission(slot)
        # Digests verify the inputs. An index that is too high by mistake would block every read.
        self.downloader.session.forget_position()
        self.refresh_exclusions()
        return await self.resources.load_inputs(self.downloader, slot, stripe_weights, named_digest)
