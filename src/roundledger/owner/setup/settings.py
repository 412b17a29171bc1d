"""The run file: what an owner chooses, in seconds and rates, and its translation to a policy."""

from typing import Annotated, Literal, Self

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from roundledger.owner.setup.work_levels import check_upper_level
from roundledger.protocol.amendments import MAX_STEP_FACTOR
from roundledger.protocol.beacon import DEFAULT_SEGMENT_COUNT, SEGMENT_LENGTH
from roundledger.protocol.encoding import MAX_INTEGER, Label, Positive, Unsigned
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import (
    MAX_REPLICA_COUNT,
    MILLION,
    AuditPolicy,
    Coverage,
    PolicyV2,
    Rederivation,
)
from roundledger.protocol.recipe import (
    DEFAULT_DECAY_START,
    DEFAULT_WEIGHT_DECAY_PPM,
    LARGE_MODEL_CODEC,
    LARGE_MODEL_PARAMETERS,
    LARGE_MODEL_UPDATE_CODEC,
    SPARSE_DECODER_OPTIMIZER,
    SPREAD_NORM_CAP,
    CodecName,
    CodecSpec,
    DatasetSpec,
    DatasetUrl,
    OptimizerSpec,
    Recipe,
    RecipeV2,
)
from roundledger.protocol.schedule import MAX_RATE_FACTOR, Schedule
from roundledger.protocol.witnessing import WitnessTexts
from roundledger.server.config import NodeSettings
from roundledger.training.registry import build_recipe

MAX_SECONDS = 30 * 24 * 3600
MAX_NODE_COUNT = 256
DEFAULT_WINDOW_ROUNDS = 4

Seconds = Annotated[float, Meta(ge=0.001, le=MAX_SECONDS)]
Rate = Annotated[float, Meta(ge=0, le=1)]
RateFactor = Annotated[float, Meta(ge=0, le=MAX_RATE_FACTOR)]
NodeCount = Annotated[int, Meta(ge=1, le=MAX_NODE_COUNT)]

_POLICY = PolicyV2()
_OPTIMIZER = OptimizerSpec()


class CodecSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # "int8", "ternary", or the sparse "top_k", "balanced" and "sampled".
    name: CodecName = CodecName.INT8
    # For sparse codecs: the entries kept of each 4,096 parameters, and the bits of each value.
    entries_per_chunk: Unsigned = 0
    value_bits: Unsigned = 0

    def __post_init__(self) -> None:
        self.build_spec()

    def build_spec(self) -> CodecSpec:
        return CodecSpec(self.name, self.entries_per_chunk, self.value_bits)


class ScheduleSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The outer learning rate, as a multiple of 2 ** -rate_shift. Empty rounds do not count.

    `roundledger amend schedule` changes this table while the run is in progress.
    After `hand-over`, the rounds of the earlier runs count too.
    """

    peak_rate: RateFactor = 1.0
    # The rate rises linearly to its peak over this many rounds.
    warmup_rounds: Unsigned = 0
    # After this round, the rate falls with the inverse square root of the round number.
    decay_start: Positive = DEFAULT_DECAY_START
    # If set, it falls linearly instead, and reaches final_rate in this round.
    decay_end: Positive | None = None
    # The decay stops at this rate.
    final_rate: RateFactor = 0.0

    def __post_init__(self) -> None:
        self.build_schedule()

    @classmethod
    def from_schedule(cls, schedule: Schedule) -> Self:
        return cls(
            schedule.peak_ppm / MILLION,
            schedule.warmup_steps,
            schedule.decay_start or DEFAULT_DECAY_START,
            schedule.decay_end,
            schedule.final_ppm / MILLION,
        )

    @classmethod
    def from_recipe(cls, recipe: Recipe) -> Self:
        """The constant rate of a version 1 run becomes the default schedule."""
        return cls.from_schedule(recipe.schedules[0])

    def build_schedule(self) -> Schedule:
        peak_ppm, final_ppm = round(self.peak_rate * MILLION), round(self.final_rate * MILLION)
        return Schedule(
            1, peak_ppm, self.warmup_rounds, self.decay_start, self.decay_end, final_ppm
        )


class ModelSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # A name on the Hugging Face Hub, a directory, or a config.json for random initial weights.
    source: Annotated[str, Meta(min_length=1)]
    # Files, directories and globs of text, JSONL (also .gz and .zst) and Parquet.
    data: Annotated[tuple[str, ...], Meta(min_length=1)]
    # The held-out data. Default: the end of `data`.
    validation_data: tuple[str, ...] = ()
    # The JSON key or Parquet column that holds a document.
    text_field: str = "text"
    # A name on the Hub, a directory or a tokenizer.json. Default: the model's.
    tokenizer: str | None = None
    # Take only the configuration from `source`.
    random_weights: bool = False
    # `fetch` writes this file beside the weights, as LICENSE.
    license_file: str | None = None
    # Where you will publish the directory `shards`, on a static or S3 server.
    dataset_url: DatasetUrl | None = None
    # Compute two steps of the model twice on this CPU, and sign their digests for the self-test.
    # Without them, every GPU host repeats those steps on its own CPU at each start.
    sign_self_test: bool = True


class TrainingSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # "decoder", "llama" (with a [model] table), "synthetic" or the name of an installed plug-in.
    program: Label = "decoder"
    # The UTF-8 training text, relative to this file. Default: the Python language reference.
    # A list of files is concatenated.
    text_file: str | Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    # Determines the initial weights and the order of the data.
    seed: Unsigned = 0
    # The number of parameter ranges that are stored and summed separately.
    # A [model] gets at least one for every 2 ** 25 parameters.
    stripe_count: Positive = 1
    # The largest root mean square of a chunk of an update, in Q16.
    # Default: 32 for balanced and sampled updates, otherwise the program's.
    norm_cap: Positive | None = None
    # The outer optimizer's learning rate is 2 ** -rate_shift.
    # Default: 7, or 5 for the decoder with top_k deltas and no error_feedback, or 9 for a
    # pretrained [model].
    rate_shift: Unsigned | None = None
    # Carry what the delta codec drops into the next delta, for 2 more bytes per parameter.
    # With top_k deltas, the decoder trains better without it, at a higher rate.
    error_feedback: bool = _OPTIMIZER.error_feedback
    # Each round shrinks every weight by this share times the learning rate. With 0, weights grow
    # until the model saturates, which takes the decoder about 3,000 rounds.
    weight_decay: Rate = DEFAULT_WEIGHT_DECAY_PPM / MILLION
    schedule: ScheduleSettings = ScheduleSettings()
    # Fast keys execute this multiple of local_steps. Above 1, it needs balanced or sampled updates.
    upper_step_factor: Annotated[int, Meta(ge=1, le=MAX_STEP_FACTOR)] = 1
    # The program's own settings.
    program_settings: dict[Label, Unsigned] = field(default_factory=dict)
    # How hosts encode their updates. Default: int8, or above 20 million parameters balanced with
    # entries_per_chunk = 57 and value_bits = 1.
    update_codec: CodecSettings | None = None
    # How aggregators encode the change of the weights that hosts download. Default: int8, or above
    # 20 million parameters top_k with entries_per_chunk = 57 and value_bits = 1.
    delta_codec: CodecSettings | None = None

    def __post_init__(self) -> None:
        self._build_optimizer_spec(CodecSpec())
        if (codec := self.delta_codec) and codec.name.is_spread:
            raise ValueError(f"delta_codec cannot be {codec.name}, which is for updates only")

    def build_recipe(self, text: bytes | DatasetSpec | None = None) -> RecipeV2:
        recipe = build_recipe(
            self.program,
            self.program_settings,
            text,
            seed=self.seed,
            stripe_count=self.stripe_count,
            norm_cap=self.norm_cap,
        )
        update_codec, delta_codec = self.select_update_codec(recipe.parameter_count), CodecSpec()
        if recipe.parameter_count > LARGE_MODEL_PARAMETERS:
            delta_codec = LARGE_MODEL_CODEC
        delta_codec = self.delta_codec.build_spec() if self.delta_codec else delta_codec
        default_cap = SPREAD_NORM_CAP if update_codec.name.is_spread else recipe.norm_cap
        optimizer, schedule = (
            self._build_optimizer_spec(delta_codec),
            self.schedule.build_schedule(),
        )
        try:
            schedule.check_peak(optimizer.rate_shift)
        except ValueError as error:
            raise ConfigurationError(f"training.schedule.peak_rate: {error}") from error
        return replace(
            recipe,
            update_codec=update_codec,
            delta_codec=delta_codec,
            norm_cap=self.norm_cap or default_cap,
            optimizer=optimizer,
            weight_decay_ppm=round(self.weight_decay * MILLION),
            schedules=(schedule,),
        )

    def select_update_codec(self, parameter_count: int) -> CodecSpec:
        if self.update_codec:
            return self.update_codec.build_spec()
        return LARGE_MODEL_UPDATE_CODEC if parameter_count > LARGE_MODEL_PARAMETERS else CodecSpec()

    def build_step_factor(self, recipe: Recipe) -> int:
        """Return the manifest's value. Raise unless `recipe` allows the upper level."""
        if self.upper_step_factor == 1:
            return 0
        check_upper_level(recipe, self.upper_step_factor)
        return self.upper_step_factor

    def _build_optimizer_spec(self, delta_codec: CodecSpec) -> OptimizerSpec:
        if self.rate_shift is not None:
            return OptimizerSpec(self.rate_shift, self.error_feedback)
        if self.program == "decoder" and delta_codec.name.is_sparse and not self.error_feedback:
            return SPARSE_DECODER_OPTIMIZER
        return OptimizerSpec(error_feedback=self.error_feedback)


class RoundSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The time that hosts have to download, compute and upload.
    round_seconds: Seconds = _POLICY.round_ms / 1000
    # The least time from a round's commit to its finality. Default: 4 rounds.
    window_seconds: Annotated[float, Meta(ge=0, le=MAX_SECONDS)] | None = None
    # The run ends after this round. Default: it runs until `roundledger end`.
    last_round: Positive | None = None
    # Round 1 opens when this many hosts have enrolled.
    start_host_count: Positive = _POLICY.start_host_count
    # A round stays open until it has this many contributions.
    min_contributions: Positive = _POLICY.min_contributions
    # Seal a round before its deadline once every enrolled host is in. For demos and benchmarks.
    seal_when_complete: bool = False
    # New rounds wait while this many rounds are not final.
    history_bound: Positive = _POLICY.history_bound
    # New rounds wait while this many rounds have unfinished sample or screen audits.
    backlog_bound: Positive = _POLICY.backlog_bound
    # What a conviction recomputes: "selective", the updates that a proved fake influenced; or
    # "full", all later ones, so that the result is byte-identical to a run without the offender.
    rederivation: Rederivation = _POLICY.rederivation
    # After a rollback, others may recompute a host's slot after this long. Default: 1 round.
    # While over a quarter of a large round is late, the leader waits up to three times as long.
    # It does not wait for hosts that are offline or were late before.
    substitute_timeout_seconds: Seconds | None = None
    # An unanswered audit is reassigned after this long. Default: 2 rounds.
    audit_timeout_seconds: Seconds | None = None
    # The referee re-executes if a party to a dispute is silent for this long. Default: 2 rounds.
    move_timeout_seconds: Seconds | None = None
    # The run pauses once this many held-out losses in a row are not finite or over 20% above the
    # best. 0: never.
    divergence_loss_count: Unsigned = _POLICY.divergence_loss_count
    # The number of parts into which each exchange of a dispute splits the trace.
    dispute_arity: Annotated[int, Meta(ge=2, le=256)] = _POLICY.dispute_arity


class AuditSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """`roundledger amend audit-policy` changes this table while the run is in progress."""

    # The share of contributions that are re-executed before they are final. Below 1, one key can
    # finalize many fakes. screen_count and coverage narrow that gap.
    audit_rate: Rate = 1.0
    # The number of statistical outliers of each round that are re-executed as well. At audit_rate
    # = 1: the most updates with a high leverage on the optimizer's step that are audited twice.
    screen_count: Unsigned = _POLICY.audit.screen_count
    # How every executor is audited before its work is final: "block", "latest" or "none".
    coverage: Coverage = _POLICY.audit.coverage
    # The number of rounds that accumulate before coverage audits start on them.
    coverage_rounds: Positive = _POLICY.audit.coverage_rounds
    # The share of passed audits that a second auditor repeats.
    repeat_rate: Rate = _POLICY.audit.repeat_ppm / MILLION
    # Idle auditors re-execute further contributions, without delaying finality.
    best_effort: bool = _POLICY.audit.best_effort

    @classmethod
    def from_policy(cls, policy: AuditPolicy) -> Self:
        return cls(
            audit_rate=policy.sample_ppm / MILLION,
            screen_count=policy.screen_count,
            coverage=policy.coverage,
            coverage_rounds=policy.coverage_rounds,
            repeat_rate=policy.repeat_ppm / MILLION,
            best_effort=policy.best_effort,
        )

    def build_policy(self) -> AuditPolicy:
        return AuditPolicy(
            sample_ppm=round(self.audit_rate * MILLION),
            screen_count=self.screen_count,
            coverage=self.coverage,
            coverage_rounds=self.coverage_rounds,
            repeat_ppm=round(self.repeat_rate * MILLION),
            best_effort=self.best_effort,
        )


class ClusterSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # Host names or IP addresses. Node i of each role runs on machine i, wrapping around.
    # Empty: all nodes run on this machine and are reachable only from it.
    machines: Annotated[tuple[str, ...], Meta(max_length=MAX_NODE_COUNT)] = ()
    # A majority of the replicas must be up. Default: 5 on five or more machines, otherwise 3.
    replica_count: Annotated[int, Meta(ge=1, le=MAX_REPLICA_COUNT)] | None = None
    # Default: one for each replica or machine, as far as there are copies of stripes to hold. With
    # `machines`, one for each 320 million parameters that a machine holds.
    aggregator_count: NodeCount | None = None
    # The number of aggregators that hold each stripe. Default: the number of replicas.
    copy_count: NodeCount | None = None
    # One referee must be up. Default: 1 on one machine, otherwise a majority of replica_count.
    referee_count: NodeCount | None = None
    # Machines for the referees, which hold and execute the whole model. Default: `machines`.
    referee_machines: Annotated[tuple[str, ...], Meta(max_length=MAX_NODE_COUNT)] = ()
    # On each machine, every node takes two ports from here on: for clients, then for nodes.
    first_port: Annotated[int, Meta(ge=1, le=64_000)] = 7400
    # Use TLS on loopback too. Everywhere else it is always on.
    tls_on_loopback: bool = False
    # Let clients accept publicly trusted certificates, for your own certificates or for caches.
    own_certificates: bool = False
    # The number of random values for audits, until `roundledger amend beacon` adds 2 ** 20 more.
    beacon_length: Annotated[int, Meta(ge=SEGMENT_LENGTH, le=2**26)] = (
        DEFAULT_SEGMENT_COUNT * SEGMENT_LENGTH
    )

    def count_replicas(self) -> int:
        """With five, one replica can restart just after another has failed."""
        return self.replica_count or (5 if len(self.machines) >= 5 else 3)


class ParentSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The directory that `roundledger fetch` wrote, relative to this file.
    checkpoint: str
    # The public key of that checkpoint's owner.
    owner_key: str
    # Replicas of that run. `init`, and later `fetch` and `verify`, ask them for newer advisories.
    urls: Annotated[tuple[str, ...], Meta(max_length=MAX_REPLICA_COUNT)] = ()
    # That run's directory, if it is yours. Its owner/ recognizes the documents that it excluded.
    directory: str | None = None
    # Go on although that run has excluded data which its servers no longer list or serve, or,
    # unless a document matches, although the dataset has an excluded chunk.
    skip_exclusions: bool = False


class RunSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """A roundledger run. `roundledger init` signs it; later edits do not change the run."""

    format_version: Literal[1] = 1
    # Shown to volunteers and in certificates.
    name: Label = "roundledger run"
    # Outsiders who run `watch --witness`, each as "KEY@URL". `fetch` can require their majority.
    witnesses: WitnessTexts = ()
    training: TrainingSettings = field(default_factory=TrainingSettings)
    # For program = "llama". Paths are relative to this file. `init --model` writes this table.
    model: ModelSettings | None = None
    # Start from the weights of another run's final checkpoint. `init --from` writes this table.
    parent: ParentSettings | None = None
    rounds: RoundSettings = RoundSettings()
    audits: AuditSettings = AuditSettings()
    cluster: ClusterSettings = ClusterSettings()
    # Copied to the node.toml of every node, where it can be changed later.
    nodes: NodeSettings = NodeSettings()
    # `hand-over` notes here the last order of the old run that this file reflects.
    parent_order_count: Unsigned | None = None
    # `restore` notes here the round of the lost run from which `last_round` counts.
    parent_round_number: Unsigned | None = None

    def check_schedule(self, step_count: int = 0) -> None:
        """Raise if every round would have the rate 0, after `step_count` inherited steps."""
        schedule, first_step = self.training.schedule.build_schedule(), step_count + 1
        last_step = step_count + (self.rounds.last_round or MAX_INTEGER)
        # The rate never rises after the warm-up.
        if not schedule.compute_rate_ppm(min(max(first_step, schedule.warmup_steps), last_step)):
            inherited = f", which continues after {step_count} rounds," if step_count else ""
            raise ConfigurationError(
                f"[training.schedule]{inherited} gives every round the learning rate 0; "
                "raise peak_rate, decay_end or final_rate"
            )

    def build_policy(self) -> PolicyV2:
        rounds = self.rounds

        def convert_to_ms(seconds: float | None, default_round_count: int) -> int:
            default_seconds = default_round_count * rounds.round_seconds
            return round(1000 * (default_seconds if seconds is None else seconds))

        return PolicyV2(
            round_ms=convert_to_ms(None, 1),
            window_ms=convert_to_ms(rounds.window_seconds, DEFAULT_WINDOW_ROUNDS),
            history_bound=rounds.history_bound,
            backlog_bound=rounds.backlog_bound,
            min_contributions=rounds.min_contributions,
            start_host_count=rounds.start_host_count,
            last_round=rounds.last_round,
            seal_when_complete=rounds.seal_when_complete,
            substitute_timeout_ms=convert_to_ms(rounds.substitute_timeout_seconds, 1),
            audit_timeout_ms=convert_to_ms(rounds.audit_timeout_seconds, 2),
            move_timeout_ms=convert_to_ms(rounds.move_timeout_seconds, 2),
            divergence_loss_count=rounds.divergence_loss_count,
            dispute_arity=rounds.dispute_arity,
            audit=self.audits.build_policy(),
            rederivation=rounds.rederivation,
        )
