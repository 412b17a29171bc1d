"""Drives the production ledger and audit planner with honest hosts, without tensors or servers.

Until it is caught, a fake changes nothing about which audits run. One honest trace therefore
shows what would have happened to any cheater; `audits` scores it.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from roundledger.client.context import ParticipantSettings
from roundledger.ledger import conditions
from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.planning import audits as planning
from roundledger.planning.throughput import AuditThroughput
from roundledger.protocol import entries
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.beacon import build_beacon_chain
from roundledger.protocol.checkpoints import Checkpoint, StripeResult
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import DIGEST_BYTES, hash_values
from roundledger.protocol.encoding import encode
from roundledger.protocol.enrollment import Enrollment, Invite
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest, Policy, Run
from roundledger.protocol.signatures import Signed
from roundledger.training.registry import build_recipe

MAX_PARTICIPANT_COUNT = 100_000
# A larger fleet is modelled by a part of this size, with its share of auditors and screens.
MAX_MODELLED_HOSTS = 600
# A repeat of an auditing host's work needs a third auditor. The model has no referee.
MIN_AUDITOR_COUNT = 3
TICKS_PER_ROUND = 20
BEACON_SEGMENT_COUNT = 16
# The transition checks neither.
_DIGEST, _SIGNATURE = bytes(DIGEST_BYTES), bytes(64)


@dataclass(frozen=True)
class Workload:
    host_count: int
    # Of all auditors together, per `Policy.round_ms`.
    audits_per_round: float
    auditor_count: int
    # The chance that a host misses a round.
    dropout_rate: float
    # Whether the auditors are among the hosts.
    uses_volunteers: bool = False
    # The share of the auditors that would pass a fake.
    colluder_rate: float = 0

    def __post_init__(self) -> None:
        min_audit_count = math.ceil(self.host_count / MAX_MODELLED_HOSTS)
        for name, value, minimum, maximum in (
            ("hosts", self.host_count, 1, MAX_PARTICIPANT_COUNT),
            (
                "audits-per-round",
                self.audits_per_round,
                min_audit_count,
                10 * MAX_PARTICIPANT_COUNT,
            ),
            (
                "auditors",
                self.auditor_count,
                MIN_AUDITOR_COUNT,
                max(MAX_MODELLED_HOSTS, self.host_count),
            ),
            ("dropout", self.dropout_rate, 0, 0.9),
        ):
            if not minimum <= value <= maximum:
                raise ConfigurationError(f"--{name}={value} is not in {minimum}..{maximum}")

    @property
    def auditor_indexes(self) -> range:
        first_index = 0 if self.uses_volunteers else self.host_count
        return range(first_index, first_index + self.auditor_count)

    @property
    def participant_count(self) -> int:
        return max(self.host_count, self.auditor_indexes.stop)


@dataclass(slots=True)
class TracedContribution:
    round_number: int
    # What its host knew on submitting it, about the time since its previous contribution.
    follows_pass: bool
    follows_sample: bool
    # The reason for its selection at the time when its round was screened.
    first_reason: AuditReason | None = None
    # When an honest auditor first completed it, and when its round became final.
    audit_ms: float = math.inf
    final_ms: float = math.inf


@dataclass(slots=True)
class TracedRound:
    commit_ms: int = 0
    final_ms: int = 0
    # The size of the whole ledger at `final_ms`.
    ledger_bytes: int = 0
    # For each of its passes: how many committed rounds a conviction would have abandoned.
    rollback_depths: list[int] = field(default_factory=list)
    # By host index.
    contributions: dict[int, TracedContribution] = field(default_factory=dict)


@dataclass(slots=True)
class _Auditor:
    index: int
    is_honest: bool
    # In reverse order of priority.
    queue: list[AuditTask] = field(default_factory=list)
    task: AuditTask | None = None
    end_ms: float = math.inf

    def start_task(self, end_ms: float) -> None:
        self.task, self.end_ms = (self.queue.pop(), end_ms) if self.queue else (None, math.inf)


class LedgerModel:
    """Uploads, commits and ledger entries take no time. Screens select at random."""

    def __init__(self, policy: Policy, workload: Workload, seed: int) -> None:
        self._workload = workload
        self._random = Random(seed)
        self._beacon = build_beacon_chain(hash_values("model", seed), BEACON_SEGMENT_COUNT)
        self._state = create_state(self._build_run(policy))
        self._time_ms = self._ledger_bytes = 0
        self._rounds: dict[int, TracedRound] = {}
        # By host index: its latest contribution, and its covered index at that time.
        self._previous: dict[int, tuple[TracedContribution, int]] = {}

        audit_rate = workload.audits_per_round / workload.auditor_count
        self._audit_duration_ms = policy.round_ms / audit_rate
        indexes = workload.auditor_indexes
        colluders = indexes[: round(workload.colluder_rate * len(indexes))]
        self._auditors = [_Auditor(index, index not in colluders) for index in indexes]
        # A queue is refilled only once per tick, so it must last longer than that.
        capacity = max(
            ParticipantSettings().audit_capacity, math.ceil(2 * audit_rate / TICKS_PER_ROUND)
        )
        self._throughput = AuditThroughput(policy.round_ms)
        self._capacities = dict.fromkeys(indexes, capacity)
        for index in range(workload.participant_count):
            key = index.to_bytes(DIGEST_BYTES)
            invite = Signed(
                Invite(index, index < workload.host_count, index in indexes, key), _SIGNATURE
            )
            self._apply_command(entries.Enroll(Enrollment(invite, key, _SIGNATURE, _SIGNATURE)))

    def trace_rounds(self, round_count: int) -> list[TracedRound]:
        """Run until `round_count` rounds are final, and return every round that has opened."""
        while self._state.final_round < round_count:
            self._complete_audits()
            self._close_round()
            self._finalize_rounds()
            if conditions.find_open_blocker(self._state) is None:
                self._fill_round()
            self._assign_audits()
            self._advance_time()
        return list(self._rounds.values())

    def _build_run(self, policy: Policy) -> Run:
        manifest = Manifest(
            name="model",
            owner_key=_DIGEST,
            recipe=build_recipe("synthetic", {"parameter_count": 1}, text=b"unused"),
            initial_checkpoint=Checkpoint((_DIGEST,), (_DIGEST,)),
            stripe_groups=((0,),),
            replica_keys=(_DIGEST,),
            beacon_commitment=self._beacon.commitment,
            policy=replace(
                policy,
                min_contributions=1,
                start_host_count=1,
                last_round=None,
                seal_when_complete=False,
            ),
        )
        return Run(_DIGEST, Signed(manifest, _SIGNATURE))

    def _apply_command(self, command: entries.Command) -> None:
        encoded_entry = encode(entries.Entry(self._time_ms, command))
        self._ledger_bytes += len(encoded_entry)
        if rejection := apply_entry(self._state, encoded_entry).rejection:
            raise RuntimeError(f"the ledger rejected {type(command).__name__}: {rejection}")

    def _reveal_beacon(self) -> None:
        if planning.needs_beacon(self._state, self._time_ms):
            value = self._beacon.compute_value(self._state.audits.beacon_position + 1)
            self._apply_command(entries.RevealBeacon(value))

    def _fill_round(self) -> None:
        state, workload = self._state, self._workload
        round_number = state.head_round + 1
        self._apply_command(entries.OpenRound(round_number))
        hosts = [
            i for i in range(workload.host_count) if self._random.random() >= workload.dropout_rate
        ]
        traced_round = self._rounds[round_number] = TracedRound()
        headers = []
        for host in hosts or [self._random.randrange(workload.host_count)]:
            traced_round.contributions[host] = self._trace_contribution(round_number, host)
            slot = Slot(round_number, state.rounds[round_number].base_digest, host)
            headers.append(Signed(Header(slot, host, _DIGEST, _DIGEST), _SIGNATURE))
        self._apply_command(entries.Accept(tuple(headers)))

    def _trace_contribution(self, round_number: int, host_index: int) -> TracedContribution:
        covered_index = self._state.participants[host_index].audits.covered_indexes[False]
        previous, previous_index = self._previous.get(host_index, (None, 0))
        contribution = TracedContribution(
            round_number,
            follows_pass=covered_index > previous_index,
            follows_sample=previous is not None and previous.first_reason is AuditReason.SAMPLE,
        )
        self._previous[host_index] = contribution, covered_index
        return contribution

    def _close_round(self) -> None:
        state, round_ = self._state, self._state.open_round
        if round_ is None or conditions.find_seal_blocker(state, round_, self._time_ms):
            return
        self._apply_command(entries.Seal(round_.open_index))
        seal_index = state.log_index
        self._reveal_beacon()
        self._apply_command(entries.Commit(seal_index, (StripeResult(*[_DIGEST] * 4),)))
        if not round_.audits.is_screened:
            count = min(len(round_.contributions), round_.audits.policy.screen_count)
            outliers = self._random.sample(list(round_.contributions), count)
            self._apply_command(entries.RecordScreens(seal_index, tuple(outliers)))
        traced_round = self._rounds[round_.round_number]
        traced_round.commit_ms = self._time_ms
        for host_index, contribution in round_.contributions.items():
            traced_round.contributions[host_index].first_reason = contribution.audits.reason

    def _finalize_rounds(self) -> None:
        while (oldest := self._state.oldest_round) and oldest.seal_index is not None:
            self._reveal_beacon()
            if conditions.find_finality_blocker(self._state, oldest, self._time_ms):
                return
            self._apply_command(entries.Finalize(oldest.seal_index))
            traced_round = self._rounds[oldest.round_number]
            traced_round.final_ms, traced_round.ledger_bytes = self._time_ms, self._ledger_bytes
            for contribution in traced_round.contributions.values():
                contribution.final_ms = self._time_ms

    def _assign_audits(self) -> None:
        capacities = self._throughput.limit_capacities(self._capacities, self._time_ms)
        while command := planning.plan_audits(self._state, self._time_ms, capacities):
            self._apply_command(command)
        queues = group_audit_tasks(self._state)
        for auditor in self._auditors:
            started_id = auditor.task.contribution_id if auditor.task else None
            tasks = reversed(queues.get(auditor.index, ()))
            auditor.queue = [task for task in tasks if task.contribution_id != started_id]
            if auditor.task is None:
                auditor.start_task(self._time_ms + self._audit_duration_ms)

    def _complete_audits(self) -> None:
        passes = []
        for auditor in self._auditors:
            while auditor.task and auditor.end_ms <= self._time_ms:
                passes.append(self._pass_audit(auditor, auditor.task))
                auditor.start_task(auditor.end_ms + self._audit_duration_ms)
        if passes:
            command = entries.RecordPasses(tuple(passes))
            self._apply_command(command)
            self._throughput.record_passes(command, self._time_ms)

    def _pass_audit(self, auditor: _Auditor, task: AuditTask) -> Signed[AuditPass]:
        state, header = self._state, task.header.body
        traced_round = self._rounds[header.slot.round_number]
        if auditor.is_honest and header.slot.round_number > state.final_round:
            contribution = traced_round.contributions[header.slot.host_index]
            contribution.audit_ms = min(contribution.audit_ms, self._time_ms)
            traced_round.rollback_depths.append(state.head_round - state.final_round)
        header_digest = hash_header(state.run_id, header)
        return Signed(
            AuditPass(auditor.index, task.contribution_id, header_digest, _DIGEST), _SIGNATURE
        )

    def _iterate_event_times_ms(self) -> Iterator[float]:
        yield from (auditor.end_ms for auditor in self._auditors if auditor.task)
        if open_round := self._state.open_round:
            yield open_round.deadline_ms
        if (oldest := self._state.oldest_round) and oldest.window_start_ms is not None:
            yield oldest.window_start_ms + self._state.policy.window_ms

    def _advance_time(self) -> None:
        """Skip to the first tick at which something has happened."""
        tick_ms = max(1, self._state.policy.round_ms // TICKS_PER_ROUND)
        next_ms = min(
            time_ms for time_ms in self._iterate_event_times_ms() if time_ms > self._time_ms
        )
        self._time_ms = math.ceil(next_ms / tick_ms) * tick_ms
