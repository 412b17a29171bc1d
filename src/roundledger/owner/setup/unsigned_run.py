"""Gives a new run its keys and manifest, and writes one self-contained directory per node."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from roundledger.network.certificates import RunAuthority
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.ordering.signing import Owner, create_owner_directory, generate_seed
from roundledger.owner.servers.credentials import issue_peer_identities, issue_server_identities
from roundledger.owner.setup.archive_defaults import check_second_copy, choose_archive_content
from roundledger.owner.setup.parent import ParentCheckpoint
from roundledger.owner.setup.placement import choose_aggregator_count, plan_placement
from roundledger.owner.setup.program_trial import verify_plugin
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.succession.inheritance import split_inheritance, write_inheritance
from roundledger.protocol.beacon import SEGMENT_LENGTH, build_beacon_chain
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import (
    Manifest,
    ManifestExtensions,
    ManifestV2,
    Run,
    add_extensions,
    sign_manifest,
)
from roundledger.protocol.recipe import RecipeV2
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey
from roundledger.server.config import NodeConfig, TlsSettings, write_manifest
from roundledger.server.ledger_identity.markers import TRACKING_FILE_NAME
from roundledger.storage.installed_programs import compute_installed_digest
from roundledger.storage.local_files import write_file
from roundledger.storage.settings_files import format_settings
from roundledger.storage.staging import STAGING_NAME, stage_files
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.aggregation import (
    InitialStripeSource,
    build_initial_state,
    compute_initial_checkpoint,
)
from roundledger.training.registry import load_program
from roundledger.verify.evidence.witnesses import parse_witness_policy


def get_staged_shards_path(path: Path) -> Path:
    """Return where the shards of the new run in `path` are written before its other files."""
    return path / STAGING_NAME / RunDirectory(path).shards_path.name


class UnsignedRun:
    """A run that is valid but for its initial checkpoint. It keeps the key of `predecessor`."""

    def __init__(
        self,
        settings: RunSettings,
        recipe: RecipeV2,
        predecessor: Owner | None,
        extensions: ManifestExtensions,
    ) -> None:
        cluster = choose_aggregator_count(settings.cluster, recipe)
        self.placement = plan_placement(cluster, recipe.stripe_count)
        # A successor keeps what its predecessor archived.
        settings = settings if predecessor else choose_archive_content(settings, recipe)
        check_second_copy(settings.nodes, recipe)
        self._settings = settings
        self._predecessor = predecessor
        witnesses = parse_witness_policy(settings.witnesses).witnesses
        self._extensions = replace(
            extensions,
            upper_step_factor=settings.training.build_step_factor(recipe),
            witnesses=tuple(map(str, witnesses)),
        )
        self._owner_seed = predecessor.get_seed() if predecessor else generate_seed()
        self._owner_key = SigningKey(self._owner_seed)
        self._replica_seeds = [generate_seed() for _ in range(settings.cluster.count_replicas())]
        segment_count = -(-settings.cluster.beacon_length // SEGMENT_LENGTH)
        self._beacon = build_beacon_chain(generate_seed(), segment_count)
        digests = (bytes(DIGEST_BYTES),) * recipe.stripe_count
        self._manifest = ManifestV2(
            name=settings.name,
            owner_key=self._owner_key.public_key,
            recipe=recipe,
            initial_checkpoint=Checkpoint(digests, digests),
            stripe_groups=self.placement.stripe_groups,
            replica_keys=tuple(SigningKey(seed).public_key for seed in self._replica_seeds),
            beacon_commitment=self._beacon.commitment,
            policy=settings.build_policy(),
            program_digest=compute_installed_digest(load_program(recipe)),
        )
        decode(encode(self._manifest), ManifestV2)  # Only decoding checks the limits of the fields.
        verify_plugin(self._manifest)

    @contextmanager
    def create_directory(
        self,
        path: Path,
        get_stripe: InitialStripeSource,
        text: bytes,
        parent: ParentCheckpoint | None,
    ) -> Iterator[tuple[RunDirectory, Run]]:
        """Sign the run, and yield its staged directory, which moves to `path` after the block."""
        run = self._sign_manifest(get_stripe, parent)
        with stage_files(path, RunDirectory(path).list_created_names()) as staging_path:
            staged, cluster = RunDirectory(staging_path), self._settings.cluster
            urls = ClusterUrls(1, cluster.own_certificates, self.placement.build_urls())
            urls.write(staged.urls_path)
            self._write_owner(staged, run, parent)
            if get_staged_shards_path(path).exists():
                get_staged_shards_path(path).rename(staged.shards_path)
            self._write_nodes(staged, run, text)
            self._write_identities(staged, run)
            if run.manifest.has_stored_weights:
                _write_initial_weights(staged, run.manifest, get_stripe)
            yield staged, run
            write_manifest(staging_path, run)
        Owner(path).check_counters()  # Records the identity of the files at their final paths.

    def _sign_manifest(
        self, get_stripe: InitialStripeSource, parent: ParentCheckpoint | None
    ) -> Run:
        checkpoint = compute_initial_checkpoint(self._manifest.recipe, get_stripe)
        manifest = replace(self._manifest, initial_checkpoint=checkpoint)
        if parent:
            manifest = replace(
                manifest,
                parent=parent.link,
                parent_owner_key=parent.manifest.owner_key,
                parent_urls=parent.urls,
                initial_step_count=parent.step_count,
            )
        return sign_manifest(add_extensions(manifest, self._extensions), self._owner_key)

    def _write_owner(self, staged: RunDirectory, run: Run, parent: ParentCheckpoint | None) -> None:
        participants, actions = (parent.participants, parent.actions) if parent else ((), ())
        ancestor_keys = parent.inheritance.keys if parent and parent.inheritance else ()
        if parent and parent.inheritance:
            recipes = parent.recipe, run.manifest.recipe
            actions = (*split_inheritance(parent.inheritance, participants, *recipes), *actions)
        invite_count = max(
            *(key.participant_index + 1 for key in ancestor_keys),
            self._predecessor.count_invites() if self._predecessor else 0,
            *(item.invite.participant_index + 1 for item in participants),
            0,
        )
        order_count = len(actions) + sum(
            bool(item.build_probation_action()) for item in participants
        )
        create_owner_directory(staged.owner_path, self._owner_seed, invite_count, order_count)
        write_file(staged.signed_settings_path, format_settings(self._settings).encode())
        write_inheritance(staged, run, self._owner_key, participants, actions)

    def _write_nodes(self, staged: RunDirectory, run: Run, text: bytes) -> None:
        aggregator = self._settings.nodes.aggregator.sign_mirror(run.run_id, self._owner_key)
        for node in self.placement.nodes:
            node_directory = staged.get_node_directory(node.name)
            config = NodeConfig(
                format_version=1,
                role=node.role,
                index=node.index,
                addresses=self.placement.build_addresses(node),
                tls=TlsSettings(enabled=self.placement.uses_tls),
                settings=replace(self._settings.nodes, aggregator=aggregator),
            )
            node_directory.write_config(config)
            write_manifest(node_directory.path, run)
            if node.role == NodeRole.REPLICA:
                node_directory.add_replica_key(self._replica_seeds[node.index])
                node_directory.add_beacon(self._beacon)
                write_file(node_directory.path / TRACKING_FILE_NAME, b"")
            if node.role == NodeRole.AGGREGATOR and staged.shards_path.exists():
                shutil.copytree(
                    staged.shards_path, node_directory.shards_path, copy_function=os.link
                )
            if node.role == NodeRole.AGGREGATOR and not run.manifest.recipe.shards:
                write_file(node_directory.dataset_path, text)
            if node.role == NodeRole.AGGREGATOR and self._predecessor:
                # Installed over the predecessor's directory, it replaces that run's list.
                paths = node_directory.dataset_path, node_directory.shards_path
                StoredDataset(run.manifest.recipe, *paths).clear_removed()

    def _write_identities(self, staged: RunDirectory, run: Run) -> None:
        hosts = {node.name: node.host for node in self.placement.nodes}
        # The same owner key certifies the predecessor's servers.
        revoked = self._predecessor.directory.read_revocations() if self._predecessor else ()
        staged.revoke_certificates(revoked)
        RunDirectory(staged.owner_path).revoke_certificates(revoked)  # Stays the parent's list.
        generation = max((item for _, item in revoked), default=0)
        issue_peer_identities(staged, hosts, {}, generation)
        authority = RunAuthority(run.run_id, self._owner_seed, generation)
        issue_server_identities(staged, authority, hosts)


def _write_initial_weights(
    directory: RunDirectory, manifest: Manifest, get_stripe: InitialStripeSource
) -> None:
    for stripe_index in range(manifest.recipe.stripe_count):
        state = build_initial_state(manifest.recipe, get_stripe(stripe_index))
        weights, optimizer = state.to_buffers()
        for node in map(directory.get_node_directory, manifest.list_group_names(stripe_index)):
            write_file(node.get_initial_weights_path(stripe_index), weights)
            if manifest.initial_step_count:
                write_file(node.get_initial_optimizer_path(stripe_index), optimizer)
