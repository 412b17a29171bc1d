"""A modelled fleet: its size and speeds, and how a participant divides its one compute device."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from statistics import fmean

from roundledger.client.duties.priorities import DEADLINE_MARGIN_ROUND_FRACTION
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.levels import RISE_SHARE

MAX_PARTICIPANT_COUNT = 100_000
# A larger fleet is modelled by a part of this size, with its share of auditors and screens.
MAX_MODELLED_HOSTS = 600
# In round lengths: the compute times of five equally large classes of volunteers.
MIXED_DUTIES = (0.19, 0.26, 0.36, 0.49, 0.68)
MIN_DUTY, MAX_DUTY = 0.001, 0.85
# A host whose transfers take no time chooses the upper level up to this time of an upper slot.
MAX_UPPER_DUTY = RISE_SHARE * (1 - DEADLINE_MARGIN_ROUND_FRACTION)


@dataclass(frozen=True)
class Workload:
    host_count: int
    # Of all dedicated auditors together, per `Policy.round_ms`.
    audits_per_round: float = 0
    auditor_count: int = 0
    # The chance that a host misses a round.
    dropout_rate: float = 0
    # The time for one lower slot, in round lengths, of each equally large class of hosts.
    duties: tuple[float, ...] = MIXED_DUTIES
    # The share of the hosts that audit in their idle time.
    auditing_share: float = 0
    upper_step_factor: int = 1
    # As `MAX_UPPER_DUTY`, less the transfers.
    max_upper_duty: float = MAX_UPPER_DUTY

    def __post_init__(self) -> None:
        has_auditors = bool(self.audits_per_round or self.auditor_count or not self.auditing_share)
        min_audit_count = has_auditors * math.ceil(self.host_count / MAX_MODELLED_HOSTS)
        max_auditor_count = max(MAX_MODELLED_HOSTS, self.host_count)
        for name, value, minimum, maximum in (
            ("hosts", self.host_count, 1, MAX_PARTICIPANT_COUNT),
            ("auditing-share", self.auditing_share, 0, 1),
            (
                "audits-per-round",
                self.audits_per_round,
                min_audit_count,
                10 * MAX_PARTICIPANT_COUNT,
            ),
            ("auditors", self.auditor_count, int(has_auditors), max_auditor_count),
            ("dropout", self.dropout_rate, 0, 0.9),
        ):
            if not minimum <= value <= maximum:
                raise ConfigurationError(f"--{name}={value} is not in {minimum}..{maximum}")
        if not all(MIN_DUTY <= duty <= MAX_DUTY for duty in self.duties):
            raise ConfigurationError(
                f"each of --compute-seconds must be {MIN_DUTY} to {MAX_DUTY} times round_seconds"
            )

    @property
    def contribution_count(self) -> float:
        return self.host_count * (1 - self.dropout_rate)

    def estimate_capacity(self) -> float:
        """Return the lower slots that the machines which are online could run in one round."""
        host_capacity = fmean(1 / duty for duty in self.duties)
        return self.contribution_count * host_capacity + self.audits_per_round

    @property
    def participant_count(self) -> int:
        return self.host_count + self.auditor_count


@dataclass(slots=True)
class Machine:
    index: int
    is_host: bool
    is_auditor: bool
    # The time for one lower slot: its median, and its value in the current round.
    median_ms: float
    execution_ms: float
    upper_step_factor: int = 1
    offline_end_ms: int = 0
    # The round of its unfinished slot, the work left on it, and when it must be done.
    slot_round: int = 0
    slot_work_ms: float = 0
    slot_due_ms: float = 0
    # In order of priority.
    tasks: list[AuditTask] = field(default_factory=list)
    # By contribution id: the work done on an unfinished audit.
    progress_ms: dict[int, float] = field(default_factory=dict)

    def run_jobs(self, start_ms: float, end_ms: float) -> Iterator[AuditTask | None]:
        """Yield each audit that finishes in the interval, and None if the slot does."""
        while start_ms < end_ms and (self.slot_round or self.tasks):
            task, budget_ms = self.tasks[0] if self.tasks else None, end_ms - start_ms
            if task and self.slot_round and not self._precedes_slot(task, end_ms):
                task = None
            if task is None:
                start_ms += self.slot_work_ms
                self.slot_work_ms -= budget_ms
                if self.slot_work_ms <= 0:
                    yield None
                    self.slot_round = 0
                continue
            done_ms = self.progress_ms.pop(task.contribution_id, 0)
            # In the model, only the signature of an upper slot's header names amendments.
            work_factor = self.upper_step_factor if task.header.exclusions_digest else 1
            start_ms += max(0, work_factor * self.execution_ms - done_ms)
            if start_ms <= end_ms:
                yield self.tasks.pop(0)
            else:
                self.progress_ms[task.contribution_id] = done_ms + budget_ms

    def _precedes_slot(self, task: AuditTask, end_ms: float) -> bool:
        is_older = task.header.body.slot.round_number < self.slot_round
        has_slack = end_ms + self.slot_work_ms <= self.slot_due_ms
        return is_older and has_slack and task.reason.is_unanswered
