"""What each participant does in each round. It follows from the seed, never from the servers."""

import math
from dataclasses import dataclass
from pathlib import Path
from random import Random

from msgspec import Struct

from roundledger.client.execution.compute import ComputeJob, Purpose
from roundledger.harness.loadtest.history import iterate_records
from roundledger.harness.loadtest.scenario import ParticipantGroup, Scenario
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import AnyManifest
from roundledger.protocol.recipe import WEIGHT_BYTES, CodecSpec
from roundledger.training.codecs import create_codec

PLAN_FILE = "plan.bin"
DUE_ROUND_FRACTION = 0.85
CACHED_ROUND_COUNT = 3
# A straggler's time is Pareto-distributed from a third of a round on; a fifth miss the deadline.
MIN_STRAGGLER_ROUND_FRACTION = 1 / 3
STRAGGLER_TAIL_INDEX = 1.5
# Half of one for the assignment, one for the delta and half of one for the upload.
ROUND_TRIPS_PER_SLOT = 2
# Enrollment, the first poll, the ranges of a snapshot, three at a time, and the shard.
ROUND_TRIPS_PER_START = 14


class LoadPlan(Struct, frozen=True):
    """All that a client process needs."""

    scenario: Scenario
    manifest: AnyManifest
    node_urls: dict[str, str]
    system_roots: bool
    first_participant_index: int

    @property
    def round_seconds(self) -> float:
        return self.manifest.policy.round_ms / 1000

    @property
    def round_count(self) -> int:
        return self.manifest.policy.last_round or 0

    def list_groups(self) -> list[tuple[ParticipantGroup, range]]:
        """Return each group with its participant indexes."""
        groups, first_index = [], self.first_participant_index
        for group in self.scenario.participants:
            groups.append((group, range(first_index, first_index + group.count)))
            first_index += group.count
        return groups

    def create_random(self, *labels: object) -> Random:
        return Random(repr((self.scenario.seed, *labels)))


def read_plan(history_directory: Path) -> LoadPlan:
    (plan,) = iterate_records(history_directory / PLAN_FILE, LoadPlan)
    return plan


@dataclass(frozen=True)
class RoundPlan:
    # It applies to every execution of a slot of the round.
    compute_seconds: float
    is_offline: bool
    is_killed: bool
    # Without a straggler's delay, which is no longer for an upper slot.
    usual_seconds: float


class ParticipantPlan:
    def __init__(self, plan: LoadPlan, participant_index: ParticipantIndex) -> None:
        self.group = next(g for g, indexes in plan.list_groups() if participant_index in indexes)
        self.round_seconds = plan.round_seconds
        self._plan = plan
        self._ordinal = participant_index - plan.first_participant_index
        self._spread = self.group.compute_spread / math.sqrt(2)
        slowness = plan.create_random("host", self._ordinal).lognormvariate(0, self._spread)
        self._median_seconds = plan.scenario.get_compute_seconds(self.group) * slowness
        # The latest ones, by round number. Seeding a generator costs as much as a signature.
        self._round_plans: dict[int, RoundPlan] = {}

    def draw_round(self, round_number: int) -> RoundPlan:
        if round_number not in self._round_plans:
            self._round_plans.pop(round_number - CACHED_ROUND_COUNT, None)
            self._round_plans[round_number] = self._draw_round(round_number)
        return self._round_plans[round_number]

    def is_offline(self, round_number: int) -> bool:
        return self.draw_round(round_number).is_offline

    def _draw_round(self, round_number: int) -> RoundPlan:
        group, random = self.group, self._plan.create_random("slot", self._ordinal, round_number)
        seconds = usual_seconds = self._median_seconds * random.lognormvariate(0, self._spread)
        if random.random() < group.straggler_rate:
            min_seconds = MIN_STRAGGLER_ROUND_FRACTION * self.round_seconds
            seconds = max(seconds, min_seconds * random.paretovariate(STRAGGLER_TAIL_INDEX))
        is_offline = random.random() < group.dropout_rate
        is_killed = not is_offline and random.random() < group.kill_rate
        return RoundPlan(seconds, is_offline, is_killed, usual_seconds)

    def get_job_seconds(self, job: ComputeJob) -> float:
        """Return the time that each unit of `job.work_factor` takes on the participant's device."""
        is_instant = self.group.compute_seconds is None and not self.group.is_host
        if is_instant and job.purpose is not Purpose.SLOT:
            return 0
        plan = self.draw_round(job.slot.round_number)
        return max(plan.usual_seconds, plan.compute_seconds / job.work_factor)

    def count_possible_executions(self) -> float:
        """Return the contributions for which its device has time while it is online."""
        group, round_count = self.group, self._plan.round_count
        if not self._median_seconds or (group.compute_seconds is None and not group.is_host):
            return 0
        numbers = range(
            group.join_round, min(round_count + 1, group.leave_round or round_count + 1)
        )
        online_count = sum(not self.is_offline(number) for number in numbers)
        return online_count * group.audit_concurrency * self.round_seconds / self._median_seconds

    def list_due_rounds(self) -> tuple[int, ...]:
        """Return the rounds that the host finishes in time if the servers take no time at all."""
        group, recipe = self.group, self._plan.manifest.recipe
        if group.behaviors or group.is_honest is False or not group.is_host:
            return ()
        download_rate = group.download_bytes_per_second or math.inf
        upload_rate = group.upload_bytes_per_second or math.inf
        delta_seconds = self._count_encoded_bytes(recipe.delta_codec) / download_rate
        upload_seconds = self._count_encoded_bytes(recipe.update_codec) / upload_rate
        upload_seconds += ROUND_TRIPS_PER_SLOT * group.round_trip_seconds
        start_seconds = WEIGHT_BYTES * recipe.parameter_count / download_rate
        start_seconds += ROUND_TRIPS_PER_START * group.round_trip_seconds

        due_rounds = []
        # From the round's opening until the host holds the base weights.
        ready_seconds = start_seconds
        stop_round = self._plan.round_count + 1
        for number in range(group.join_round, min(stop_round, group.leave_round or stop_round)):
            round_plan = self.draw_round(number)
            slot_seconds = round_plan.compute_seconds + upload_seconds
            if round_plan.is_killed and ready_seconds + slot_seconds < self.round_seconds:
                ready_seconds += slot_seconds + group.restart_seconds + start_seconds
            if round_plan.is_offline:
                continue
            if ready_seconds + slot_seconds <= DUE_ROUND_FRACTION * self.round_seconds:
                due_rounds.append(number)
            ready_seconds = max(0, ready_seconds - self.round_seconds) + delta_seconds
        return tuple(due_rounds)

    def _count_encoded_bytes(self, spec: CodecSpec) -> int:
        return create_codec(spec).get_encoded_bytes(self._plan.manifest.recipe.parameter_count)
