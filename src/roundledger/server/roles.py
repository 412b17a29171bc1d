"""Builds the node of each role from its directory.

Each role imports its own modules, so that it loads only its own kernels.
"""

from dataclasses import replace
from functools import partial
from itertools import islice
from typing import TYPE_CHECKING

from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust
from roundledger.protocol.api.ownership import InheritedInvite
from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.config import INVITES_FILE, NodeConfig, NodeDirectory
from roundledger.server.node import Node, NodeContext
from roundledger.storage.closing_files import (
    PARENT_CLOSING_NAME,
    read_ancestor_closings,
    read_closing_file,
)

if TYPE_CHECKING:
    from roundledger.server.aggregator.store.s3_archive import S3Archive


def _read_own_invites(directory: NodeDirectory, run: Run) -> dict[int, InheritedInvite] | None:
    """A directory that was installed over an earlier run's can still have that run's file."""
    if not (directory.path / INVITES_FILE).exists():
        return None
    invites = directory.read_inherited_invites()
    try:
        for item in islice(invites.values(), 1):
            verify_signature(run.run_id, item.invite, run.manifest.owner_key)
    except VerificationError:
        return None
    return invites


def _read_parent_closing(directory: NodeDirectory, run: Run) -> Signed[ClosingStatement] | None:
    path = directory.path / PARENT_CLOSING_NAME
    return read_closing_file(path) if run.manifest.parent and path.exists() else None


def add_inheritance(context: NodeContext, directory: NodeDirectory) -> NodeContext:
    """Return a replica's `context` with what `directory` holds of the run's ancestors."""
    invites = _read_own_invites(directory, context.run)
    return replace(
        context,
        inherited_invites=invites or {},
        lacks_invites_file=invites is None,
        parent_closing=_read_parent_closing(directory, context.run),
        ancestor_closings=read_ancestor_closings(directory.path),
        initial_orders=directory.read_initial_orders(context.run),
    )


def _connect_url(url: str, owner_key: PublicKey) -> HttpTransport:
    return HttpTransport({url: url}, ServerTrust(owner_key, system_roots=True))


def build_node(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    match config.role:
        case NodeRole.REPLICA:
            from roundledger.server.replica.api.beacon_delivery import BeaconDeliveryService
            from roundledger.server.replica.node import Replica

            keys, beacons = directory.read_replica_keys(), directory.read_beacons()
            context = replace(add_inheritance(context, directory), connect_url=_connect_url)
            replica = Replica(context, config.settings.replica, keys, beacons)
            store_beacon = partial(directory.add_beacon, is_delivered=True)
            delivery = BeaconDeliveryService(context, beacons, store_beacon)
            delivery.bind_endpoints(replica.service)
            return replica
        case NodeRole.AGGREGATOR:
            return _build_aggregator(directory, config, context)
        case NodeRole.REFEREE:
            from roundledger.server.referee.confirmer import ProcessConfirmer
            from roundledger.server.referee.memory import fit_settings
            from roundledger.server.referee.node import Referee

            settings = fit_settings(context.run.manifest.recipe, config.settings.referee)
            return Referee(context, settings, ProcessConfirmer(context.run, settings))


def _build_aggregator(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    from roundledger.protocol.api.stripes import GET_OPTIMIZER
    from roundledger.server.aggregator.node import Aggregator
    from roundledger.server.aggregator.serve.optimizer import OptimizerHandler
    from roundledger.server.aggregator.store.initial_state import InitialStateFiles
    from roundledger.storage.stored_dataset import StoredDataset
    from roundledger.training.memory import limit_growth

    limit_growth()
    manifest = context.run.manifest
    dataset = StoredDataset(manifest.recipe, directory.dataset_path, directory.shards_path)
    files = InitialStateFiles(
        manifest, directory.get_initial_weights_path, directory.get_initial_optimizer_path
    )
    loader = files if manifest.has_stored_weights else None
    settings = config.settings.aggregator
    archives = [
        _open_bucket(item, directory)
        for item in (settings.archive, settings.backup_archive, settings.mirror)
    ]
    aggregator = Aggregator(context, settings, dataset, loader, *archives)
    handler = OptimizerHandler(aggregator.get_member, files)
    aggregator.service.bind(GET_OPTIMIZER, handler.get_optimizer)
    return aggregator


def _open_bucket(settings: ArchiveSettings | None, directory: NodeDirectory) -> "S3Archive | None":
    if settings is None:
        return None
    from roundledger.server.aggregator.store.s3_archive import S3Archive

    return S3Archive(settings, directory.path)
