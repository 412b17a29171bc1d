"""Draws a cluster, a policy and participants from a seed.

This is swarm testing: each seed enables only some features, because a few of them in quantity
reach states that a little of everything does not.
"""

from dataclasses import dataclass, field

from msgspec.structs import asdict

from roundledger.consensus.settings import LogSettings
from roundledger.harness import behaviors
from roundledger.protocol.manifest import (
    MILLION,
    AuditPolicy,
    Coverage,
    Policy,
    PolicyV2,
    Rederivation,
)
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.training.layout import compute_stripe_groups
from tests.simulation.adversaries import DelayOthersWork, SendSecondUpdate

# Hosts below this index are honest, fast and stay to the end.
RELIABLE_HOST_COUNT = 2
HONEST_BEHAVIORS = (
    behaviors.DelayMoves,
    behaviors.IgnoreAudits,
    behaviors.IgnoreSubstitutions,
    behaviors.Leave,
    behaviors.SkipRounds,
    behaviors.StaySilent,
    behaviors.Straggle,
    DelayOthersWork,
)
NON_AUDITING_BEHAVIORS = (behaviors.GuessPasses, behaviors.IgnoreAudits, behaviors.Leave)
# The fields of a version 2 policy, or None for version 1.
LEDGER_RULES = {
    "version_1": None,
    "full": {"rederivation": Rederivation.FULL},
    "selective": {"rederivation": Rederivation.SELECTIVE},
}
DEFAULT_RULES_NAMES = ("version_1", "full", "selective", "selective")
# With these values, a short run of a tiny model takes the paths of a long run of a large one.
REDUCED_LIMITS = {
    "client.calls.reader:ROUNDS_PER_PAGE": 2,
    "client.download.transfers:MIN_SNAPSHOT_RANGE_BYTES": 6_000,
    "client.duties.uploads:MAX_PARALLEL_UPLOADS": 1,
    "client.download.weights_cache:MAX_VERSION_COUNT": 1,
    "concurrency:MAX_INLINE_BYTES": 0,
    "server.aggregator.derive.state_transfer:MAX_MISSING_ROUNDS": 2,
    "server.aggregator.pacing:MAX_ATTACHED_PARAMETER_COUNT": 0,
    "server.aggregator.sizes:DELTAS_PER_WEIGHTS_RATIO": 1,
    "server.aggregator.sizes:MIN_UPDATES_PER_SUM_RATIO": 0,
    "server.aggregator.store.header_log:MIN_REWRITE_RECORD_COUNT": 1,
    "server.aggregator.repair.final_rounds:MAX_OVERHEAD_PERCENT": 500,
    "server.aggregator.store.history_store:ROUNDS_PER_DIRECTORY": 3,
    "server.aggregator.ledger_view:MAX_CACHED_FINAL_ROUNDS": 1,
    "server.aggregator.ingest.relay:MAX_QUEUE_COUNT": 3,
    "server.aggregator.store.states:SNAPSHOT_INTERVAL_ROUNDS": 2,
    "server.aggregator.store.verified:MAX_INLINE_UPDATE_BYTES": 0,
    "server.aggregator.stripe:MAX_BATCH_COUNT": 2,
    "server.follower:MAX_LAG_ENTRIES": 6,
    "server.replica.api.feed:MAX_REPLY_BYTES": 1_000,
    "server.replica.state.final_rounds:CACHED_ROUND_COUNT": 1,
    "server.replica.state.history:MAX_WRITE_BATCH_ROUNDS": 2,
    "storage.record_log:MAX_CACHED_SEGMENTS": 1,
    "storage.record_log:RECORDS_PER_SEGMENT": 7,
    "storage.segment:READ_AHEAD_BYTES": 200,
}
# A few hosts then take the paths of thousands. They go with the highest rate of reductions.
FLEET_LIMITS = {
    "server.aggregator.ingest.admission:MIN_QUEUED_PAYLOAD_BYTES": 1024,
    "server.aggregator.ingest.admission:MIN_TARGET_DELAY_MS": 1,
    "server.aggregator.ingest.admission:TARGET_DELAY_ROUND_FRACTION": 1 / 200,
    "server.aggregator.ingest.relay:HOSTS_PER_SPACING_MS": 1,
    "server.replica.leader.driver:MIN_SHEDDING_HOST_COUNT": 1,
    "server.replica.leader.entry_checks:SIGNATURES_PER_ITERATION": 1,
}


@dataclass(frozen=True)
class ParticipantPlan:
    is_host: bool = True
    is_auditor: bool = False
    behaviors: tuple = ()
    start_ms: int = 0
    # The time of one execution on its device.
    compute_ms: int = 0
    # Each further process is a clone with the same key. 0: a successor has not inherited it.
    process_count: int = 1

    @property
    def is_honest(self):
        return all(isinstance(behavior, HONEST_BEHAVIORS) for behavior in self.behaviors)

    @property
    def is_reliable(self):
        return bool(self.process_count) and not self.behaviors

    @property
    def stops_auditing(self):
        stops = any(isinstance(behavior, NON_AUDITING_BEHAVIORS) for behavior in self.behaviors)
        return bool(self.process_count) and self.is_auditor and stops


@dataclass(frozen=True)
class Configuration:
    policy: Policy
    # By participant index.
    participants: tuple
    replica_count: int = 3
    follows_nodes: bool = False
    stripe_groups: tuple = ((0, 1, 2),)
    referee_count: int = 1
    referee_compute_ms: int = 0
    # Unlike the synthetic program, the decoder makes auditors download weights and data.
    uses_decoder: bool = False
    has_parent: bool = False
    # The `KeyedRun` of a successor that the owner's commands have created.
    keyed_run: object = None
    has_archive: bool = False
    has_backup_archive: bool = False
    archive_sync_delay_ms: int = 0
    # A wrong value goes only into a field whose description matches this regular expression.
    corruption_pattern: str = ""
    # The participants whose invites name one operator.
    operator_indexes: tuple = ()
    # Keys of `REDUCED_LIMITS` and `FLEET_LIMITS`.
    reduced_limits: tuple = ()
    replica_settings: ReplicaSettings = field(default_factory=ReplicaSettings)
    aggregator_settings: AggregatorSettings = field(default_factory=AggregatorSettings)


def draw_configuration(random, rules_name):
    replica_count = random.choice([3, 3, 5])
    stripe_count = random.choice([1, 1, 1, 1, 2, 3])
    copy_count = random.choice([1, 3, 3, 3, 3, 3, 3, replica_count, replica_count])
    aggregator_count = random.randint(copy_count, min(5, stripe_count * copy_count))
    policy = _draw_policy(random)
    if fields := LEDGER_RULES[rules_name]:
        policy = PolicyV2(**asdict(policy), **fields)
    reduction_rate = random.choice([0, 0.3, 0.7])
    return Configuration(
        policy=policy,
        participants=_draw_participants(random, policy.round_ms),
        replica_count=replica_count,
        stripe_groups=compute_stripe_groups(stripe_count, aggregator_count, copy_count),
        referee_count=random.choice([1, 1, 1, 2]),
        uses_decoder=random.random() < 0.12,
        has_archive=random.random() < 0.12,
        reduced_limits=tuple(name for name in REDUCED_LIMITS if random.random() < reduction_rate)
        + (tuple(FLEET_LIMITS) if reduction_rate > 0.5 else ()),
        replica_settings=_draw_replica_settings(random),
        aggregator_settings=AggregatorSettings(
            report_interval_ms=random.choice([200, 500, 500]),
            peer_timeout_ms=random.choice([300, 2_000]),
            cache_bytes=random.choice([1, AggregatorSettings().cache_bytes]),
            min_free_bytes=random.choice([0, AggregatorSettings().min_free_bytes]),
            scrub_interval_ms=random.choice([1_000, 3_000]),
            archive_durability_ms=0,
        ),
        operator_indexes=tuple(random.sample(range(6), random.choice([0, 0, 2, 4]))),
    )


def draw_audit_policy(random):
    return AuditPolicy(
        sample_ppm=random.choice([0, 50_000, 400_000, MILLION]),
        screen_count=random.choice([0, 0, 1, 10]),
        coverage=random.choice(list(Coverage)),
        coverage_rounds=random.choice([1, 2, 3, 5]),
        repeat_ppm=random.choice([0, 100_000, 500_000, MILLION]),
        best_effort=random.random() < 0.3,
    )


def _draw_policy(random):
    round_ms = random.choice([400, 600, 1_000])
    # Without a deadline to wait for, only the window and the history bound limit the round rate.
    seal_when_complete = random.random() < 0.15
    return Policy(
        round_ms=round_ms,
        window_ms=2_000 if seal_when_complete else random.choice([0, 1, 2, 4]) * round_ms,
        history_bound=random.choice([1, 2, 4] if seal_when_complete else [1, 2, 4, 6, 16, 16]),
        backlog_bound=random.choice([1, 2, 4, 8, 8]),
        min_contributions=random.randint(1, RELIABLE_HOST_COUNT),
        start_host_count=random.randint(1, RELIABLE_HOST_COUNT),
        seal_when_complete=seal_when_complete,
        substitute_timeout_ms=random.choice([1, 100, 400]),
        audit_timeout_ms=random.choice([200, 600]),
        move_timeout_ms=random.choice([10, 600]),
        dispute_arity=random.choice([2, 8]),
        audit=draw_audit_policy(random),
    )


def _draw_replica_settings(random):
    defaults = LogSettings()
    heartbeat_interval_ms, election_timeout_ms = random.choice(
        [(defaults.heartbeat_interval_ms, defaults.election_timeout_ms), (100, 400)]
    )
    log = LogSettings(
        heartbeat_interval_ms=heartbeat_interval_ms,
        election_timeout_ms=election_timeout_ms,
        suspend_timeout_ms=random.choice([300, 1_000, defaults.suspend_timeout_ms]),
        slow_disk_timeout_ms=random.choice([200, defaults.slow_disk_timeout_ms]),
        peer_timeout_ms=random.choice([300, defaults.peer_timeout_ms]),
        scrub_interval_ms=random.choice([500, 1_000]),
        max_batch_bytes=random.choice([4_096, defaults.max_batch_bytes]),
        max_tail_bytes=random.choice([1, 2_048, defaults.max_tail_bytes, defaults.max_tail_bytes]),
        max_unsaved_bytes=random.choice([1_024, defaults.max_unsaved_bytes]),
    )
    return ReplicaSettings(
        snapshot_interval_entries=random.choice([7, 30, 1_000]),
        failover_grace_ms=random.choice([0, ReplicaSettings().failover_grace_ms]),
        log=log,
    )


def _draw_participants(random, round_ms):
    def draw_rounds():
        first_round = random.randint(1, 4)
        return {"first_round": first_round, "last_round": random.choice([first_round, None])}

    def draw_plan(*plan_behaviors, **roles):
        roles = {"is_host": random.random() < 0.3, "is_auditor": random.random() < 0.3} | roles
        return ParticipantPlan(
            behaviors=plan_behaviors,
            start_ms=random.choice([0, 0, 0, random.randint(0, 4 * round_ms)]),
            process_count=1 + (random.random() < 0.12),
            **roles,
        )

    def draw_departure():
        return behaviors.Leave(round_number=random.randint(2, 5))

    def draw_defence():
        tactics = [behaviors.StaySilent(), behaviors.DelayMoves(), behaviors.ContradictCommitment()]
        return random.sample([*tactics, draw_departure()], random.randint(0, 1))

    forgery = random.choice(
        [behaviors.FalsifyCommitment, behaviors.RandomizeUpdate, behaviors.UseWrongShard]
    )
    message_forgery = random.choice([behaviors.SignOtherSlot, behaviors.ReplayUploads])
    host_behaviors = [
        [draw_departure()],
        [behaviors.SkipRounds(0.5), behaviors.StaySilent()],
        [behaviors.Straggle(int(random.uniform(0.8, 1.2) * round_ms))],
        [behaviors.CorruptOperation(**draw_rounds())],
        [behaviors.CorruptOperation(step_index=1, **draw_rounds()), *draw_defence()],
        [forgery(**draw_rounds()), *draw_defence()],
        [message_forgery(**draw_rounds())],
        [behaviors.Equivocate(**draw_rounds())],
        [SendSecondUpdate(random.choice([0, round_ms, 4 * round_ms]), **draw_rounds())],
    ]
    auditor_behaviors = [
        [behaviors.CorruptOperation(timing="as_substitute")],
        [behaviors.ChallengeFalsely(**draw_rounds()), *draw_defence()],
        [behaviors.PassFakes()],
        [random.choice([behaviors.IgnoreAudits, behaviors.GuessPasses])(**draw_rounds())],
    ]
    optional_plans = [
        *(draw_plan(*item, is_host=True) for item in host_behaviors),
        *(draw_plan(*item, is_auditor=True) for item in auditor_behaviors),
    ]
    return (
        *(draw_plan(is_host=True) for _ in range(RELIABLE_HOST_COUNT)),
        *(draw_plan(is_auditor=True) for _ in range(random.randint(0, 2))),
        *random.sample(optional_plans, random.randint(0, 6)),
    )
