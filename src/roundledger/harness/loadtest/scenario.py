"""The scenario file. docs/reference/loadtest.md describes each setting."""

from collections import Counter
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, to_builtins

from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.behaviors import AnyBehavior
from roundledger.owner.setup.settings import MAX_SECONDS, AuditSettings, Rate, RunSettings, Seconds
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.encoding import Positive, Unsigned
from roundledger.storage.settings_files import convert_settings, read_settings

MAX_CLIENT_COUNT = 100_000
MAX_SLOT_COUNT = 10_000_000
MAX_GROUP_COUNT = 1_000
MAX_FAULT_COUNT = 1_000
MAX_COPY_COUNT = 100
DEFAULT_COMPUTE_ROUND_FRACTION = 0.1

ClientCount = Annotated[int, Meta(ge=1, le=MAX_CLIENT_COUNT)]
Delay = Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
Bandwidth = Annotated[float, Meta(ge=1, le=1e12)]
GroupName = Annotated[str, Meta(min_length=1, max_length=100)]


def _check_round_range(join_round: int, leave_round: int | None) -> None:
    if leave_round is not None and leave_round <= join_round:
        raise ValueError(f"leave_round={leave_round} must be after join_round={join_round}")


class ParticipantGroup(Struct, frozen=True, forbid_unknown_fields=True):
    name: GroupName
    count: ClientCount = 1
    role: Literal["host", "auditor", "both"] = "host"

    # The median time of one execution. Default: a tenth of a round, but a dedicated auditor's
    # audits and dispute moves take no time.
    compute_seconds: Delay | None = None
    # The standard deviation of its logarithm. Half of the variance is between hosts.
    compute_spread: Annotated[float, Meta(ge=0, le=3)] = 0.5
    straggler_rate: Rate = 0
    dropout_rate: Rate = 0
    join_round: Positive = 1
    leave_round: Positive | None = None
    kill_rate: Rate = 0
    restart_seconds: Delay = 0.2

    retry_count: Annotated[int, Meta(ge=0, le=MAX_COPY_COUNT)] = 0
    clone_count: Annotated[int, Meta(ge=0, le=MAX_COPY_COUNT)] = 0
    lost_reply_rate: Annotated[float, Meta(ge=0, le=0.5)] = 0
    round_trip_seconds: Delay = 0
    upload_bytes_per_second: Bandwidth | None = None
    download_bytes_per_second: Bandwidth | None = None

    # The executions that a participant's device runs at once.
    audit_concurrency: Annotated[int, Meta(ge=1, le=MAX_AUDIT_CAPACITY)] = 1
    # For the whole group.
    audits_per_round: Annotated[float, Meta(gt=0, le=1e9)] | None = None
    behaviors: tuple[AnyBehavior, ...] = ()
    # The group is honest until the rollback that starts this epoch.
    behaviors_epoch: Unsigned = 0
    # Default: whether `behaviors` is empty.
    is_honest: bool | None = None

    def __post_init__(self) -> None:
        _check_round_range(self.join_round, self.leave_round)

    @property
    def is_host(self) -> bool:
        return self.role != "auditor"

    @property
    def is_auditor(self) -> bool:
        return self.role != "host"

    @property
    def needs_real_clients(self) -> bool:
        """Lean clients have only a speed and absences."""
        return bool(
            self.behaviors
            or self.leave_round
            or self.kill_rate
            or self.retry_count
            or self.clone_count
            or self.lost_reply_rate
            or self.round_trip_seconds
            or self.upload_bytes_per_second
            or self.download_bytes_per_second
            or self.audits_per_round
            or self.audit_concurrency > 1
        )

    def build_settings(self) -> ParticipantSettings:
        limit = self.audits_per_round
        return ParticipantSettings(
            is_host=self.is_host,
            is_auditor=self.is_auditor,
            max_parallel_audits=self.audit_concurrency,
            max_audits_per_round=limit / self.count if limit else None,
        )


class ReaderGroup(Struct, frozen=True, forbid_unknown_fields=True):
    count: ClientCount
    # The group's mean time between two operations of one reader. Default: one round.
    interval_seconds: Seconds | None = None
    download_rate: Rate = 0.1
    hot_rate: Rate = 0.8
    download_bytes_per_second: Bandwidth | None = None
    # A later round is a surge: when it opens, every reader connects and starts an operation.
    join_round: Positive = 1
    leave_round: Positive | None = None

    def __post_init__(self) -> None:
        _check_round_range(self.join_round, self.leave_round)


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    ISOLATE = "isolate"
    BLOCK_OUTGOING = "block_outgoing"
    BLOCK_INCOMING = "block_incoming"
    SLOW_NETWORK = "slow_network"
    WIPE = "wipe"
    RESTORE = "restore"
    POWER_LOSS = "power_loss"
    FLIP_BITS = "flip_bits"
    FULL_DISK = "full_disk"
    SLOW_DISK = "slow_disk"
    SLOW_CPU = "slow_cpu"
    CLOCK_JUMP = "clock_jump"
    REVOKE = "revoke"
    PAUSE_RUN = "pause_run"
    AMEND_AUDITS = "amend_audits"
    SIGN_UP = "sign_up"
    ADD_MACHINE = "add_machine"
    REMOVE_MACHINE = "remove_machine"


KILLING_KINDS = (FaultKind.KILL, FaultKind.WIPE, FaultKind.RESTORE, FaultKind.POWER_LOSS)
MACHINE_CHANGE_KINDS = (FaultKind.ADD_MACHINE, FaultKind.REMOVE_MACHINE)
# These kinds are orders of the owner.
_UNTARGETED_KINDS = (FaultKind.PAUSE_RUN, FaultKind.AMEND_AUDITS, FaultKind.SIGN_UP)
ORDER_KINDS = (FaultKind.REVOKE, *_UNTARGETED_KINDS)


class LedgerEvent(StrEnum):
    """The tag of a ledger entry that took effect, a conviction, or the start of an epoch."""

    OPEN = "open"
    ACCEPT = "accept"
    APPOINT = "appoint"
    SEAL = "seal"
    BEACON = "beacon"
    DRAW = "draw"
    COMMIT = "commit"
    PASSES = "passes"
    FINALIZE = "finalize"
    DISPUTE = "dispute"
    VERDICT = "verdict"
    CONVICTION = "conviction"
    ROLLBACK = "rollback"


# The one setting that each of these kinds needs, and that no other kind takes.
_KIND_SETTINGS = {
    FaultKind.SLOW_NETWORK: "latency_seconds",
    FaultKind.SLOW_DISK: "latency_seconds",
    FaultKind.SLOW_CPU: "slowdown_factor",
    FaultKind.RESTORE: "copy_round",
    FaultKind.FLIP_BITS: "bit_count",
    FaultKind.CLOCK_JUMP: "offset_seconds",
    FaultKind.AMEND_AUDITS: "audits",
}


class Fault(Struct, frozen=True, forbid_unknown_fields=True):
    kind: FaultKind
    targets: tuple[GroupName, ...] = ()
    # It starts `after_seconds` after the first `event` with at least this round and epoch.
    event: LedgerEvent = LedgerEvent.OPEN
    round: Positive = 1
    epoch: Unsigned = 0
    after_seconds: Delay = 0
    # None: it is never undone.
    duration_seconds: Delay | None = None
    # `duration_seconds` then starts at this round's commit.
    until_round: Positive | None = None

    latency_seconds: Seconds | None = None
    slowdown_factor: Annotated[float, Meta(gt=1, le=1_000)] | None = None
    copy_round: Positive | None = None
    bit_count: Annotated[int, Meta(ge=1, le=10_000)] | None = None
    offset_seconds: Annotated[float, Meta(ge=-1e9, le=1e9)] | None = None
    audits: AuditSettings | None = None
    # For a change of machines: how long the node that is killed at each of its steps stays down.
    crash_seconds: Delay | None = None

    def __post_init__(self) -> None:
        if bool(self.targets) == (self.kind in (*_UNTARGETED_KINDS, FaultKind.ADD_MACHINE)):
            raise ValueError(f"kind={self.kind} {'takes no' if self.targets else 'needs'} targets")
        if self.until_round and self.duration_seconds is None:
            raise ValueError("until_round needs duration_seconds, which may be 0")
        unused = "duration_seconds" if self.kind in MACHINE_CHANGE_KINDS else "crash_seconds"
        if getattr(self, unused) is not None:
            raise ValueError(f"kind={self.kind} takes no {unused}")
        for name in _KIND_SETTINGS.values():
            is_needed = _KIND_SETTINGS.get(self.kind) == name
            if is_needed == (getattr(self, name) is None):
                raise ValueError(f"kind={self.kind} {'needs' if is_needed else 'takes no'} {name}")


class Scenario(Struct, frozen=True, forbid_unknown_fields=True):
    run: RunSettings
    participants: Annotated[tuple[ParticipantGroup, ...], Meta(max_length=MAX_GROUP_COUNT)]
    readers: Annotated[tuple[ReaderGroup, ...], Meta(max_length=MAX_GROUP_COUNT)] = ()
    faults: Annotated[tuple[Fault, ...], Meta(max_length=MAX_FAULT_COUNT)] = ()
    format_version: Literal[1] = 1
    seed: Unsigned = 0
    # The longest time without a commit or finalization. Default: 60 s plus 10 rounds.
    stall_timeout_seconds: Seconds | None = None
    # The time of one execution on a referee. Default: that of the fastest group of hosts.
    referee_compute_seconds: Delay | None = None
    # Each direction of every machine's link, or one value per machine. The last one repeats.
    server_bytes_per_second: Bandwidth | tuple[Bandwidth, ...] = ()
    # The share of each group that lean clients run, unless it needs real ones or a fault names it.
    lean_rate: Rate = 0

    def __post_init__(self) -> None:
        if self.run.rounds.last_round is None:
            raise ValueError("a scenario needs run.rounds.last_round")
        if not self.count_initial_hosts():
            raise ValueError("no group of participants has hosts with join_round=1")
        name, use_count = Counter(group.name for group in self.participants).most_common(1)[0]
        if use_count > 1:
            raise ValueError(f"{use_count} groups of participants have the name {name!r}")
        client_count = sum(group.count * (1 + group.clone_count) for group in self.participants)
        slot_count = client_count * self.run.rounds.last_round
        client_count += sum(group.count for group in self.readers)
        if client_count > MAX_CLIENT_COUNT or slot_count > MAX_SLOT_COUNT:
            raise ValueError(
                f"the scenario has {client_count} clients and {slot_count} slots; "
                f"the limits are {MAX_CLIENT_COUNT} and {MAX_SLOT_COUNT}"
            )

    def get_compute_seconds(self, group: ParticipantGroup) -> float:
        if group.compute_seconds is None:
            return DEFAULT_COMPUTE_ROUND_FRACTION * self.run.rounds.round_seconds
        return group.compute_seconds

    def get_referee_compute_seconds(self) -> float:
        if self.referee_compute_seconds is None:
            return min(self.get_compute_seconds(item) for item in self.participants if item.is_host)
        return self.referee_compute_seconds

    def count_lean_clients(self, group: ParticipantGroup) -> int:
        is_target = any(group.name in fault.targets for fault in self.faults)
        return 0 if is_target or group.needs_real_clients else int(self.lean_rate * group.count)

    def list_machine_rates(self) -> tuple[float, ...]:
        rates = self.server_bytes_per_second
        return rates if isinstance(rates, tuple) else (rates,)

    def count_initial_hosts(self) -> int:
        return sum(g.count for g in self.participants if g.is_host and g.join_round == 1)


def read_scenario(
    path: Path,
    *,
    replica_count: int | None = None,
    seed: int | None = None,
    machines: list[str] | None = None,
    lean_rate: float | None = None,
) -> Scenario:
    """Parse and validate a scenario file. Arguments other than None override its settings."""
    document = to_builtins(read_settings(path, Scenario))
    if replica_count is not None:
        document["run"]["cluster"]["replica_count"] = replica_count
    if machines is not None:
        document["run"]["cluster"]["machines"] = machines
    if seed is not None:
        document["seed"] = seed
    if lean_rate is not None:
        document["lean_rate"] = lean_rate
    return convert_settings(document, Scenario, f"{path} with overrides")
