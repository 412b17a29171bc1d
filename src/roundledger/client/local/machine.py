"""Divides one machine's devices, cores and memory among the participants of one process."""

import asyncio
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self

from roundledger.client.calls.connection import UPGRADE_ADVICE
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.execution.memory_budget import MemoryBudget, plan_memory
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.client.local.state_directory import lock_state_directory
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.recipe import Recipe
from roundledger.storage.installed_programs import import_release
from roundledger.training.memory import free_spare_blocks
from roundledger.training.program import Program
from roundledger.training.registry import load_program


@dataclass(frozen=True)
class ResourceLimits:
    # A fraction is a duty cycle: 0.5 computes half of the time, 1.5 keeps two threads 75% busy.
    cpu_cores: float = 1.0
    # None: no limit.
    upload_bytes_per_second: float | None = None
    download_bytes_per_second: float | None = None
    # The memory for versions of the weights. One version is always kept.
    # None: 1 GiB, or less if the machine or its container has little memory.
    cache_bytes: int | None = None

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if value is not None and not 0 < value < math.inf:
                raise ConfigurationError(f"{name}={value} must be positive and finite")

    @property
    def thread_count(self) -> int:
        return min(math.ceil(self.cpu_cores), count_usable_cores())

    def compute_share(self, participant_count: int) -> Self:
        upload, download = self.upload_bytes_per_second, self.download_bytes_per_second
        return replace(
            self,
            cpu_cores=min(self.cpu_cores, count_usable_cores()) / participant_count,
            upload_bytes_per_second=upload and upload / participant_count,
            download_bytes_per_second=download and download / participant_count,
        )


@dataclass
class MachinePlan:
    # One for each device, the best first. Participant i of n has every n-th from index i.
    programs: list[Program]
    # Why other devices are not used.
    warnings: list[str]
    # Its `execution_count` is that of each participant.
    budget: MemoryBudget
    cache: WeightsCache
    spare_memory: SpareMemory
    # Whether a participant has filled `cache` from the disk, and keeps saving it.
    has_weights_files: bool = False
    user_count: int = 0

    @contextmanager
    def use_cache(self) -> Iterator[None]:
        """The last user frees it, because a participant that has left stays in reference cycles."""
        self.user_count += 1
        try:
            yield
        finally:
            self.user_count -= 1
            if not self.user_count:
                self.cache.discard_all_stripes()
                free_spare_blocks()


def load_device_programs(recipe: Recipe, devices: str, core_count: int = 1) -> list[Program]:
    """Return a program for each device that the comma-separated `devices` stand for."""
    program_class = type(load_program(recipe))
    names = [
        name
        for item in devices.lower().split(",")
        for name in program_class.list_devices(item.strip(), core_count)
    ]
    refuse_repeated_gpus(names)
    return [load_program(recipe, name) for name in names]


def refuse_repeated_gpus(devices: list[str]) -> None:
    gpus = [device.partition("/")[0] for device in devices if not _is_cpu(device)]
    if repeated := [name for name in gpus if gpus.count(name) > 1]:
        raise ConfigurationError(f"the list of devices has {repeated[0]} twice")


def _is_cpu(device: str) -> bool:
    return device.startswith("cpu")


class Machine:
    """The copy of the weights is in `weights_directory`, or else in the state directory."""

    def __init__(
        self,
        limits: ResourceLimits,
        devices: str = "auto",
        participant_count: int = 1,
        weights_directory: Path | None = None,
    ) -> None:
        self.participant_count = participant_count
        self.participant_limits = limits.compute_share(participant_count)
        self.weights_directory = weights_directory
        # For the steps of a start, whose memory no budget counts twice.
        self.start_lock = asyncio.Lock()
        self._limits = limits
        self._devices = devices
        self._plans: dict[Digest, MachinePlan] = {}
        self._directory_locks: dict[Path, ExitStack] = {}
        self._directory_users: Counter[Path] = Counter()

    @contextmanager
    def lock_directory(self, directory: Path) -> Iterator[None]:
        """The participants of this process may share a state directory."""
        if not self._directory_users[directory]:
            stack = self._directory_locks[directory] = ExitStack()
            stack.enter_context(lock_state_directory(directory))
        self._directory_users[directory] += 1
        try:
            yield
        finally:
            self._directory_users[directory] -= 1
            if not self._directory_users[directory]:
                self._directory_locks.pop(directory).close()

    async def load_plan(self, run: Run) -> MachinePlan:
        """Raise `ConfigurationError` if a participant would lack a device or memory."""
        async with self.start_lock:
            if run.run_id not in self._plans:
                self._plans.clear()  # A predecessor's weights are not needed again.
                recipe = run.manifest.recipe
                self._plans[run.run_id] = await asyncio.to_thread(self._create_plan, recipe)
            return self._plans[run.run_id]

    def compute_duty_cycle(self, program: Program, execution_count: int) -> float:
        """`cpu_cores` is shared by all executions on the CPU, and applies to each GPU by itself."""
        limits = self.participant_limits if _is_cpu(program.device) else self._limits
        thread_count = min(limits.thread_count, execution_count * program.count_threads())
        return min(1, limits.cpu_cores / thread_count)

    def _create_plan(self, recipe: Recipe) -> MachinePlan:
        try:
            import_release(recipe.program.name)
            load_program(recipe)
        except ConfigurationError as error:
            raise ConfigurationError(f"{error}; {UPGRADE_ADVICE}") from error
        programs, warnings = self._load_fitting_programs(recipe)
        thread_count = self.participant_limits.thread_count // programs[0].count_threads()
        while True:
            execution_count = max(1, thread_count) if len(programs) == self.participant_count else 1
            try:
                budget = plan_memory(
                    programs[0], execution_count, self._limits.cache_bytes, programs[1:]
                )
                break
            except ConfigurationError as error:
                if len(programs) == self.participant_count:
                    raise
                warnings.append(f"{programs.pop().device} is not used: with it, {error}")
        needs, cache = programs[0].fit_memory(), WeightsCache(recipe, budget.cache_bytes)
        spare_memory = SpareMemory(budget.spare_bytes, needs.suspended_bytes, needs.dispute_bytes)
        return MachinePlan(programs, warnings, budget, cache, spare_memory)

    def _load_fitting_programs(self, recipe: Recipe) -> tuple[list[Program], list[str]]:
        programs = load_device_programs(recipe, self._devices, self.participant_limits.thread_count)
        if len(programs) == 1 and _is_cpu(programs[0].device):
            programs *= self.participant_count
        if len(programs) < self.participant_count:
            raise ConfigurationError(
                f"{self.participant_count} invites need as many devices, but "
                f"device={self._devices!r} stands for {len(programs)}"
            )
        warnings = []
        for program in programs.copy():
            try:
                program.fit_memory()
            except ConfigurationError as error:
                if len(programs) == self.participant_count:
                    raise
                programs.remove(program)
                warnings.append(f"{program.device} is not used: {error}")
        return programs, warnings
