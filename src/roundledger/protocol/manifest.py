"""The owner-signed description of a run. Its digest is the run id.

Records are positional, so a version 2 record is a subclass of the released one. For each field that
it adds, the released record has a property with the meaning of version 1.
"""

from dataclasses import dataclass
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated, ClassVar, TypeAlias, cast

import msgspec

from roundledger.protocol.amendments import StepFactor, Training, TrainingAmendment, TrainingChange
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Label, NamedRecord, Positive, Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    RoundField,
)
from roundledger.protocol.recipe import Recipe, RecipeV2
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.rules import (
    REVISION_1,
    REVISION_2,
    REVISION_3,
    VERSION_1,
    VERSION_2,
    Rules,
)
from roundledger.protocol.signatures import (
    PublicKey,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)
from roundledger.protocol.versions import UnsupportedManifestError
from roundledger.protocol.witnessing import WitnessTexts

FORMAT_VERSION = 3
MAX_REPLICA_COUNT = 9
# No index is used twice, so this limits the nodes of one role over the whole run.
MAX_NODES_PER_ROLE = 4_096
MILLION = 1_000_000
PartsPerMillion = Annotated[int, msgspec.Meta(ge=0, le=MILLION)]


class Coverage(StrEnum):
    """The rule that makes every host's own slots subject to an audit before they are final.

    Substituted slots follow `LATEST` under every rule, separately from their executor's own.
    """

    NONE = "none"
    # The host passed an audit of this slot or of an own slot accepted later.
    LATEST = "latest"
    # The beacon draws one contribution per host from each block of rounds. With few auditors
    # that halves a timed cheater's escapes. It is off because a host that starts to cheat within
    # a block finalizes fakes; choose it if hardware is reliable. See journal/coverage-rule.md.
    BLOCK = "block"


class AuditPolicy(Record, frozen=True):
    """The part of the policy that the owner can amend. A seal keeps the terms it started with."""

    sample_ppm: PartsPerMillion = 50_000
    screen_count: Unsigned = 10
    coverage: Coverage = Coverage.LATEST
    # The number of rounds that accumulate before coverage audits start on them. A higher one
    # leaves more capacity to unpredictable audits, and delays finality.
    coverage_rounds: Positive = 6
    repeat_ppm: PartsPerMillion = 100_000
    best_effort: bool = True


class Rederivation(StrEnum):
    """Which updates a conviction recomputes. See journal/selective-rederivation.md."""

    # Those that were computed on weights which a proved fake had influenced.
    SELECTIVE = "selective"
    # All after the offender's first non-final round, so that the lineage is byte-identical to a
    # run without the offender.
    FULL = "full"


class Policy(Record, frozen=True):
    round_ms: Positive = 90_000
    window_ms: Unsigned = 360_000
    history_bound: Positive = 16
    backlog_bound: Positive = 8
    min_contributions: Positive = 1
    # Round 1 opens when this many hosts are enrolled.
    start_host_count: Positive = 1
    last_round: Positive | None = None
    seal_when_complete: bool = False
    substitute_timeout_ms: Positive = 90_000
    audit_timeout_ms: Positive = 180_000
    move_timeout_ms: Positive = 180_000
    dispute_arity: Annotated[int, msgspec.Meta(ge=2, le=256)] = 8
    audit: AuditPolicy = AuditPolicy()

    @property
    def rederivation(self) -> Rederivation:
        return Rederivation.FULL

    @property
    def divergence_loss_count(self) -> int:
        return 0


class PolicyV2(Policy, frozen=True):
    rederivation: Rederivation = Rederivation.SELECTIVE
    # The run pauses after this many excessive losses in a row. 0: never.
    divergence_loss_count: Unsigned = 100


class ParentLink(Record, frozen=True):
    """The final checkpoint of an earlier run whose weights this run starts from."""

    run_id: Digest
    round_number: RoundField
    checkpoint_digest: Digest
    # The contributions to it, in that run and in those before, that nobody re-executed.
    unaudited_count: Unsigned


class ManifestExtensions(NamedRecord, frozen=True, kw_only=True):
    """What a version 3 manifest adds."""

    # `device_test.compute_test_digests` on the owner's CPU. Nobody signs with other ones.
    self_test_digests: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=16)] = ()
    # As in `TrainingChange`, from round 1 on.
    upper_step_factor: StepFactor = 0
    # Those of which a downstream user can require a majority.
    witnesses: WitnessTexts = ()


class Manifest(Statement, frozen=True, tag_field="format_version", tag=1):
    DOMAIN = "manifest"
    RULES_BY_REVISION: ClassVar[tuple[Rules, ...]] = (VERSION_1,)

    name: Label
    owner_key: PublicKey
    recipe: Recipe
    initial_checkpoint: Checkpoint
    # The indexes of the aggregators that hold each stripe.
    stripe_groups: tuple[tuple[Unsigned, ...], ...]
    replica_keys: Annotated[
        tuple[PublicKey, ...], msgspec.Meta(min_length=1, max_length=MAX_REPLICA_COUNT)
    ]
    beacon_commitment: Digest
    policy: Policy
    parent: ParentLink | None = None

    def __post_init__(self) -> None:
        stripe_count = self.recipe.stripe_count
        if {len(self.stripe_groups), len(self.initial_checkpoint.stripe_weights)} != {stripe_count}:
            raise ValueError(f"stripe_groups and initial_checkpoint need {stripe_count} stripes")
        if any(not group or len(set(group)) != len(group) for group in self.stripe_groups):
            raise ValueError(f"stripe_groups={self.stripe_groups} has an empty or repeating group")
        if len(set(self.replica_keys)) != len(self.replica_keys):
            raise ValueError("replica_keys contains a key twice")

    @property
    def format_version(self) -> int:
        """The version of the manifest and of the transition rules."""
        return cast(int, self.__struct_config__.tag)

    @property
    def rules(self) -> Rules:
        """The rules before any revision. Those of a running ledger are `LedgerState.rules`."""
        return self.RULES_BY_REVISION[0]

    @property
    def program_digest(self) -> Digest | None:
        """A version 1 manifest does not pin its program's behaviour."""
        return None

    @property
    def parent_owner_key(self) -> PublicKey | None:
        return None

    @property
    def initial_step_count(self) -> int:
        return 0

    @property
    def parent_urls(self) -> tuple[str, ...]:
        return ()

    @property
    def extensions(self) -> ManifestExtensions:
        return ManifestExtensions()

    @property
    def initial_training(self) -> Training:
        """The ledger's list of amendments starts with these."""
        change = TrainingChange(upper_step_factor=self.extensions.upper_step_factor)
        return (TrainingAmendment(change=change, first_round=1),) * bool(change.upper_step_factor)

    @property
    def has_stored_weights(self) -> bool:
        """Whether the initial weights come from files and not from the program."""
        return bool(self.parent or self.recipe.base_model)

    @property
    def aggregator_count(self) -> int:
        return 1 + max(map(max, self.stripe_groups))

    def list_replica_names(self) -> list[str]:
        return [NodeRole.REPLICA.format_name(index) for index in range(len(self.replica_keys))]

    def list_group_names(self, stripe_index: int) -> list[str]:
        return list(map(NodeRole.AGGREGATOR.format_name, self.stripe_groups[stripe_index]))


class ManifestV2(Manifest, frozen=True, tag=2):
    RULES_BY_REVISION = (VERSION_2, REVISION_1, REVISION_2, REVISION_3)

    recipe: RecipeV2
    policy: PolicyV2
    # `self_test.compute_program_digest` on the owner's machine. Nobody signs with another one.
    program_digest: Digest | None = None
    # Where readers ask for the parent run's later advisories.
    parent_owner_key: PublicKey | None = None
    parent_urls: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_REPLICA_COUNT)] = ()
    # The steps of the optimizer state that the run inherits. 0: it starts with an empty one.
    initial_step_count: Unsigned = 0


class ManifestV3(ManifestV2, frozen=True, tag=3):
    """It has the rules of version 2. Only a run that sets an extension has this version."""

    extensions: ManifestExtensions = ManifestExtensions()


def add_extensions(manifest: ManifestV2, extensions: ManifestExtensions) -> ManifestV2:
    if extensions == ManifestExtensions():
        return manifest
    return ManifestV3(**msgspec.structs.asdict(manifest), extensions=extensions)


class UnsupportedManifest(
    msgspec.Struct, array_like=True, tag_field="format_version", tag=FORMAT_VERSION + 1
):
    """Makes the error for the next release's manifest name its version."""

    def __post_init__(self) -> None:
        raise UnsupportedManifestError(
            f"the manifest has format version {FORMAT_VERSION + 1}; "
            f"this release reads versions 1 to {FORMAT_VERSION}"
        )


if TYPE_CHECKING:
    AnyManifest: TypeAlias = Manifest
else:
    # The type of a field that is decoded: msgspec needs every version listed.
    AnyManifest = Manifest | ManifestV2 | ManifestV3 | UnsupportedManifest
SignedManifest: TypeAlias = Signed[AnyManifest]


@dataclass(frozen=True)
class Run:
    """A manifest whose signature has been verified."""

    run_id: Digest
    signed_manifest: SignedManifest

    @property
    def manifest(self) -> Manifest:
        return self.signed_manifest.body


def compute_majority(member_count: int) -> int:
    return member_count // 2 + 1


def compute_run_id(manifest: Manifest) -> Digest:
    return hash_values("run", manifest)


def sign_manifest(manifest: Manifest, owner_key: SigningKey) -> Run:
    run_id = compute_run_id(manifest)
    return verify_manifest(owner_key.sign(run_id, manifest), manifest.owner_key)


def verify_manifest(signed_manifest: SignedManifest, owner_key: PublicKey) -> Run:
    manifest = signed_manifest.body
    if manifest.owner_key != owner_key:
        raise VerificationError(
            f"manifest has owner key {manifest.owner_key.hex()}, expected {owner_key.hex()}"
        )
    if manifest.aggregator_count > MAX_NODES_PER_ROLE:
        raise VerificationError(f"manifest has an aggregator index of {MAX_NODES_PER_ROLE} or more")
    run_id = compute_run_id(manifest)
    verify_signature(run_id, signed_manifest, owner_key)
    return Run(run_id, signed_manifest)
