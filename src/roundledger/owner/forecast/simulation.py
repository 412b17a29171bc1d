"""Drives the production ledger and audit planner with a modelled fleet. No tensors or servers."""

import math
from functools import lru_cache
from random import Random

from msgspec.structs import replace

from roundledger.client.duties.priorities import COMPUTE_MARGIN
from roundledger.ledger import conditions
from roundledger.ledger.audits import duties
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.state import Round, create_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.owner.forecast.fleet import Machine, Workload
from roundledger.planning.audit_planner import create_audit_planner
from roundledger.planning.audits.pacing import find_pace_blocker
from roundledger.planning.audits.weights import DUE_SHARE
from roundledger.protocol import entries
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY, AuditTask, Presence
from roundledger.protocol.audits import AuditPass, SlotResult
from roundledger.protocol.beacon import BeaconChain, build_beacon_chain
from roundledger.protocol.checkpoints import Checkpoint, StripeResult
from roundledger.protocol.contributions import Header, SignedHeader, Slot, hash_header
from roundledger.protocol.digests import DIGEST_BYTES, Digest, hash_values
from roundledger.protocol.encoding import encode
from roundledger.protocol.enrollment import Enrollment, Invite
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.levels import LevelReport, RecordLevel, encode_capacity
from roundledger.protocol.manifest import (
    Manifest,
    ManifestExtensions,
    ManifestV2,
    Policy,
    PolicyV2,
    Run,
    add_extensions,
)
from roundledger.protocol.signatures import Signed
from roundledger.training.registry import build_recipe

TICKS_PER_ROUND = 20
BEACON_SEGMENT_COUNT = 16
MIN_AUDIT_CAPACITY = 8
# An assumed share of honest updates beyond a leverage threshold.
HIGH_LEVERAGE_SHARE = 0.01
# Of the logarithm of a host's compute time, between hosts and again between rounds.
COMPUTE_SPREAD = 0.07
# The transition checks neither. Every correct result consists of this digest.
DIGEST, SIGNATURE = bytes(DIGEST_BYTES), bytes(64)


class _CachedBeaconChain(BeaconChain, frozen=True):
    """The planner asks for each value several times, and each takes up to 1,024 hashes."""

    def compute_value(self, position: int) -> Digest:
        return _compute_beacon_value(self, position)


_compute_beacon_value = lru_cache(maxsize=256)(BeaconChain.compute_value)


class FleetSimulation:
    """Uploads, commits, entries and the referee take no time. Screens select at random."""

    def __init__(self, policy: Policy, workload: Workload, seed: int) -> None:
        self.workload = workload
        self.random = Random(seed)
        chain = build_beacon_chain(hash_values("model", seed), BEACON_SEGMENT_COUNT)
        self.beacon = _CachedBeaconChain(chain.stored_values)
        self.state = create_state(self._build_run(policy))
        self.planner = create_audit_planner(self.state, [self.beacon])
        self.time_ms = self.ledger_bytes = 0
        self.machines: list[Machine] = []
        for index in range(workload.host_count):
            duty = workload.duties[index * len(workload.duties) // workload.host_count]
            is_auditor = index * workload.auditing_share % 1 < workload.auditing_share
            self.add_machine(duty * self._draw_speed_factor(), True, is_auditor)
        for _ in range(workload.auditor_count):
            self.add_machine(workload.auditor_count / workload.audits_per_round, False, True)

    def add_machine(self, duty: float, is_host: bool, is_auditor: bool) -> Machine:
        index, execution_ms = len(self.machines), duty * self.state.policy.round_ms
        key = index.to_bytes(DIGEST_BYTES)
        invite = Signed(Invite(ParticipantIndex(index), is_host, is_auditor, key), SIGNATURE)
        self.apply_command(entries.Enroll(Enrollment(invite, key, SIGNATURE, SIGNATURE)))
        if is_auditor:
            # A queue is refilled only once per tick, so it must last longer than that.
            capacity = max(MIN_AUDIT_CAPACITY, math.ceil(2 / duty / TICKS_PER_ROUND))
            self.planner.add_presence(
                Presence(ParticipantIndex(index), min(capacity, MAX_AUDIT_CAPACITY), False)
            )
        times = execution_ms, execution_ms, self.workload.upper_step_factor
        self.machines.append(Machine(index, is_host, is_auditor, *times))
        return self.machines[-1]

    def run_rounds(self, final_round: int) -> None:
        while self.state.final_round < final_round:
            self.run_tick()

    def run_tick(self) -> None:
        for command in self.planner.plan_commands(self.time_ms):
            self.apply_command(command)
        self.run_referee()
        self._finalize_round()
        self._advance_rounds()
        start_ms = self.time_ms
        self.time_ms += max(1, self.state.policy.round_ms // TICKS_PER_ROUND)
        self._run_machines(start_ms)

    def apply_command(self, command: entries.Command) -> Outcome:
        state, encoded_entry = self.state, encode(entries.Entry(self.time_ms, command))
        self.ledger_bytes += len(encoded_entry)
        outcome = apply_entry(state, encoded_entry)
        self.planner.observe_entry(outcome)
        if indexes := set(duties.list_tasked_auditors(state, command)):
            queues = duties.get_audit_queues(state)
            for index in indexes:
                self.machines[index].tasks = list(duties.list_audit_tasks(state, queues, index))
        return outcome

    def build_header(self, round_: Round, host_index: ParticipantIndex) -> SignedHeader:
        slot = Slot(round_.round_number, round_.base_digest, host_index)
        level = round_.upper_level
        suffix = level.named_digest if level and host_index in level.host_indexes else b""
        return Signed(Header(slot, host_index, DIGEST, DIGEST), SIGNATURE + suffix)

    def report_levels(self) -> None:
        """Each machine reports once, from its median speed."""
        state, step_factor = self.state, self.workload.upper_step_factor
        for machine in self.machines:
            upper_duty = step_factor * machine.median_ms / state.policy.round_ms
            is_upper = machine.is_host and upper_duty <= self.workload.max_upper_duty
            audit_count = 1 / upper_duty - (1 if is_upper else machine.is_host / step_factor)
            report = LevelReport(
                audit_capacity=encode_capacity(audit_count * machine.is_auditor),
                is_upper=is_upper,
                participant_index=ParticipantIndex(machine.index),
                round_number=state.last_opened_round,
            )
            self.apply_command(RecordLevel(Signed(report, SIGNATURE)))

    def answer_audit(
        self, auditor_index: ParticipantIndex, task: AuditTask
    ) -> Signed[AuditPass] | None:
        header_digest = hash_header(self.state.run_id, task.header.body)
        return Signed(
            AuditPass(auditor_index, task.contribution_id, header_digest, DIGEST), SIGNATURE
        )

    def run_referee(self) -> None:
        for task in duties.list_referee_audits(self.state):
            self.reexecute_header(task.header)

    def reexecute_header(self, header: SignedHeader) -> None:
        self.apply_command(entries.RecordVerdict(Verdict(header, (), SlotResult(DIGEST, DIGEST))))

    def start_slots(self, round_: Round) -> None:
        hosts = [item for item in self.machines if item.is_host]
        present_host = self.random.choice(hosts)
        for machine in hosts:
            machine.execution_ms = machine.median_ms * self._draw_speed_factor()
            machine.slot_round = 0
            is_needed = machine is present_host or machine.index in round_.host_indexes
            if self.random.random() < self.workload.dropout_rate and not is_needed:
                machine.offline_end_ms = round_.deadline_ms
            else:
                work_factor = round_.get_work_factor(ParticipantIndex(machine.index))
                machine.slot_round = round_.round_number
                machine.slot_work_ms = work_factor * machine.execution_ms
                planned_ms = COMPUTE_MARGIN * work_factor * machine.median_ms
                due_ms = round_.opened_ms + DUE_SHARE * self.state.policy.round_ms
                start_ms = min(round_.opened_ms + planned_ms, due_ms - planned_ms)
                machine.slot_due_ms = start_ms + machine.slot_work_ms
        if round_.upper_level and round_.round_number == 1:
            self.report_levels()

    def close_round(self, round_: Round) -> None:
        self.apply_command(entries.Seal(round_.open_index))
        seal_index = self.state.log_index
        digest = hash_values("model", seal_index)
        self.apply_command(entries.Commit(seal_index, (StripeResult(*[digest] * 4),)))
        if not round_.audits.is_screened:
            self.apply_command(entries.RecordScreens(seal_index, self.select_outliers(round_)))

    def select_outliers(self, round_: Round) -> tuple[ParticipantIndex, ...]:
        count = min(round_.contribution_count, round_.audits.policy.screen_count)
        if is_fully_audited(self.state, round_):
            count = min(count, round(HIGH_LEVERAGE_SHARE * round_.contribution_count))
        return tuple(self.random.sample(list(round_.get_filled_hosts()), count))

    def _draw_speed_factor(self) -> float:
        return self.random.lognormvariate(0, COMPUTE_SPREAD)

    def _build_run(self, policy: Policy) -> Run:
        manifest_type: type[Manifest] = ManifestV2 if isinstance(policy, PolicyV2) else Manifest
        manifest = manifest_type(
            name="model",
            owner_key=DIGEST,
            recipe=build_recipe("synthetic", {"parameter_count": 1}, text=b"unused"),
            initial_checkpoint=Checkpoint((DIGEST,), (DIGEST,)),
            stripe_groups=((0,),),
            replica_keys=(DIGEST,),
            beacon_commitment=self.beacon.commitment,
            policy=replace(
                policy,
                min_contributions=1,
                start_host_count=1,
                last_round=None,
                seal_when_complete=False,
            ),
        )
        if isinstance(manifest, ManifestV2) and (factor := self.workload.upper_step_factor) > 1:
            manifest = add_extensions(manifest, ManifestExtensions(upper_step_factor=factor))
        return Run(DIGEST, Signed(manifest, SIGNATURE))

    def _advance_rounds(self) -> None:
        state = self.state
        while (round_ := state.current_round) and not round_.is_sealed:
            if conditions.find_seal_blocker(state, round_, self.time_ms):
                return
            self.close_round(round_)
        if not (conditions.find_open_blocker(state) or find_pace_blocker(state, self.time_ms)):
            self.apply_command(entries.OpenRound(RoundNumber(state.head_round + 1)))
            self.start_slots(state.rounds[RoundNumber(state.head_round + 1)])

    def _finalize_round(self) -> None:
        oldest = self.state.oldest_round
        if oldest is None or oldest.seal_index is None:
            return
        audits = self.state.audits
        # The planner has just evaluated the other conditions, and reveals once they all hold.
        if self.state.rules.draws_at_acceptance and audits.revealed_round < oldest.round_number:
            return
        blocker = conditions.find_finality_blocker(self.state, oldest, self.time_ms)
        if not (blocker or self.planner.find_finality_blocker(oldest)):
            self.apply_command(entries.Finalize(oldest.seal_index))

    def _run_machines(self, start_ms: int) -> None:
        headers, passes, has_audit = [], [], self.state.audits.has_audit
        for machine in self.machines:
            if not (machine.slot_round or machine.tasks) or start_ms < machine.offline_end_ms:
                continue
            for task in machine.run_jobs(start_ms, self.time_ms):
                if task is None:
                    if round_ := self.state.rounds.get(RoundNumber(machine.slot_round)):
                        headers.append(self.build_header(round_, ParticipantIndex(machine.index)))
                elif has_audit(task.contribution_id):
                    passes.append(self.answer_audit(ParticipantIndex(machine.index), task))
                else:
                    machine.tasks = [
                        item for item in machine.tasks if has_audit(item.contribution_id)
                    ]
        if headers:
            self.apply_command(entries.Accept(tuple(headers)))
        if any(passes):
            self.apply_command(entries.RecordPasses(tuple(filter(None, passes))))
