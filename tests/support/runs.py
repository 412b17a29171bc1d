"""A signed run with all its secret keys, derived from labels."""

from dataclasses import dataclass

from roundledger.protocol.beacon import BeaconChain, build_beacon_chain
from roundledger.protocol.digests import hash_values
from roundledger.protocol.enrollment import Invite, InviteHolder, build_enrollment, build_invite_id
from roundledger.protocol.manifest import (
    Manifest,
    ManifestExtensions,
    ManifestV2,
    Policy,
    PolicyV2,
    Run,
    add_extensions,
    sign_manifest,
)
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import SigningKey
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.training.aggregation import compute_initial_checkpoint
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import build_recipe, load_program

TEST_TEXT = b"".join(b"line %d of the test text\n" % number for number in range(2000))


def derive_seed(*labels):
    return hash_values("test-seed", *labels)


def derive_key(*labels):
    return SigningKey(derive_seed(*labels))


@dataclass(frozen=True)
class KeyedRun:
    run: Run
    text: bytes
    owner_key: SigningKey
    replica_keys: list[SigningKey]
    beacon: BeaconChain
    # The `RunDirectory` of a successor, which holds what it inherits.
    directory: object = None

    def open_initial_files(self, aggregator_name):
        """Return None if the program gives the initial weights."""
        if self.directory is None:
            return None
        node = self.directory.get_node_directory(aggregator_name)
        paths = node.get_initial_weights_path, node.get_initial_optimizer_path
        return InitialStateFiles(self.run.manifest, *paths)

    def get_participant_key(self, index):
        return derive_key("participant", index)

    def sign_invite(self, index, *, is_host=True, is_auditor=False):
        invite = Invite(index, is_host, is_auditor, derive_key("invite", index).public_key)
        return self.owner_key.sign(self.run.run_id, invite)

    def build_enrollment(self, index, **roles):
        invite = self.sign_invite(index, **roles)
        return build_enrollment(
            self.run, invite, derive_key("invite", index), self.get_participant_key(index)
        )

    def build_id_enrollment(self, number, min_index=0, *, is_host=True, key_label="key"):
        """Redeem an invite whose index the ledger assigns. `number` selects its id."""
        invite_id = build_invite_id(self.owner_key.public_key, number.to_bytes(8))
        holder, invite_key = (
            InviteHolder(invite_id=invite_id, min_index=min_index),
            derive_key("id", number),
        )
        invite = Invite(holder, is_host, False, invite_key.public_key)
        signed_invite = self.owner_key.sign(self.run.run_id, invite)
        return build_enrollment(self.run, signed_invite, invite_key, derive_key(key_label, number))

    def sign_as(self, participant_index, statement):
        return self.get_participant_key(participant_index).sign(self.run.run_id, statement)


def build_test_run(
    policy=None,
    *,
    recipe=None,
    text=TEST_TEXT,
    replica_count=3,
    stripe_groups=None,
    seed=0,
    **extensions,
):
    """Return a run of a small synthetic program, unless `recipe` (built on `text`) is given.

    A `PolicyV2` gives a version 2 manifest, and a `Policy` one of version 1.
    """
    recipe = recipe or build_recipe("synthetic", {"parameter_count": 64}, text)
    is_version_2 = isinstance(policy, PolicyV2)
    if not is_version_2:
        recipe = Recipe(*(getattr(recipe, name) for name in Recipe.__struct_fields__))
    program = load_program(recipe)
    owner_key = derive_key("owner")
    replica_keys = [derive_key("replica", index) for index in range(replica_count)]
    beacon = build_beacon_chain(derive_seed("beacon", seed), segment_count=4)
    manifest = (ManifestV2 if is_version_2 else Manifest)(
        name="test",
        owner_key=owner_key.public_key,
        recipe=recipe,
        initial_checkpoint=compute_initial_checkpoint(
            recipe, lambda stripe_index: create_initial_stripe(program, stripe_index)
        ),
        stripe_groups=stripe_groups or (tuple(range(replica_count)),) * recipe.stripe_count,
        replica_keys=tuple(key.public_key for key in replica_keys),
        beacon_commitment=beacon.commitment,
        policy=policy or Policy(),
    )
    manifest = add_extensions(manifest, ManifestExtensions(**extensions))
    return KeyedRun(sign_manifest(manifest, owner_key), text, owner_key, replica_keys, beacon)
