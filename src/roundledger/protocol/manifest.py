"""The owner-signed description of a run. Its digest is the run id."""

from dataclasses import dataclass
from enum import StrEnum
from typing import Annotated

import msgspec

from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Label, Positive, Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import (
    PublicKey,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)

FORMAT_VERSION = 1
MAX_REPLICA_COUNT = 9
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


class ParentLink(Record, frozen=True):
    """The final checkpoint of an earlier run whose weights this run starts from."""

    run_id: Digest
    round_number: Unsigned
    checkpoint_digest: Digest
    # The contributions to it, in that run and in those before, that nobody re-executed.
    unaudited_count: Unsigned


class Manifest(Statement, frozen=True):
    DOMAIN = "manifest"

    # The version of the manifest, of every ledger entry and of the transition rules.
    format_version: Unsigned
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
        if self.format_version != FORMAT_VERSION:
            raise ValueError(
                f"the manifest has format version {self.format_version}; "
                f"this release reads version {FORMAT_VERSION}"
            )
        stripe_count = self.recipe.stripe_count
        if {len(self.stripe_groups), len(self.initial_checkpoint.stripe_weights)} != {stripe_count}:
            raise ValueError(f"stripe_groups and initial_checkpoint need {stripe_count} stripes")
        if any(not group or len(set(group)) != len(group) for group in self.stripe_groups):
            raise ValueError(f"stripe_groups={self.stripe_groups} has an empty or repeating group")
        if len(set(self.replica_keys)) != len(self.replica_keys):
            raise ValueError("replica_keys contains a key twice")

    @property
    def aggregator_count(self) -> int:
        return 1 + max(map(max, self.stripe_groups))

    def list_replica_names(self) -> list[str]:
        return [NodeRole.REPLICA.format_name(index) for index in range(len(self.replica_keys))]

    def list_group_names(self, stripe_index: int) -> list[str]:
        return list(map(NodeRole.AGGREGATOR.format_name, self.stripe_groups[stripe_index]))


@dataclass(frozen=True)
class Run:
    """A manifest whose signature has been verified."""

    run_id: Digest
    signed_manifest: Signed[Manifest]

    @property
    def manifest(self) -> Manifest:
        return self.signed_manifest.body


def compute_majority(member_count: int) -> int:
    return member_count // 2 + 1


def sign_manifest(manifest: Manifest, owner_key: SigningKey) -> Run:
    run_id = hash_values("run", manifest)
    return verify_manifest(owner_key.sign(run_id, manifest), manifest.owner_key)


def verify_manifest(signed_manifest: Signed[Manifest], owner_key: PublicKey) -> Run:
    manifest = signed_manifest.body
    if manifest.owner_key != owner_key:
        raise VerificationError(
            f"manifest has owner key {manifest.owner_key.hex()}, expected {owner_key.hex()}"
        )
    run_id = hash_values("run", manifest)
    verify_signature(run_id, signed_manifest, owner_key)
    return Run(run_id, signed_manifest)
