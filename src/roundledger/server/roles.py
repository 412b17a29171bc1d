"""Builds the node of each role from its directory.

Each role imports its own modules, so that a replica never loads NumPy or Numba.
"""

from dataclasses import replace
from typing import TYPE_CHECKING

from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import NodeConfig, NodeDirectory
from roundledger.server.node import Node, NodeContext
from roundledger.storage.local_files import read_file

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


def build_node(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    match config.role:
        case NodeRole.REPLICA:
            from roundledger.server.replica.node import Replica

            keys, beacons = directory.read_replica_keys(), directory.read_beacons()
            context = replace(context, inherited_invites=directory.read_inherited_invites())
            return Replica(context, config.settings.replica, keys, beacons)
        case NodeRole.AGGREGATOR:
            return _build_aggregator(directory, config, context)
        case NodeRole.REFEREE:
            from roundledger.server.referee.confirmer import ProcessConfirmer
            from roundledger.server.referee.node import Referee

            settings = config.settings.referee
            return Referee(context, settings, ProcessConfirmer(context.run, settings))


def _build_aggregator(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    from roundledger.protocol.api.stripes import GET_OPTIMIZER
    from roundledger.server.aggregator.node import Aggregator
    from roundledger.server.aggregator.serve.optimizer import OptimizerHandler
    from roundledger.storage.stored_dataset import StoredDataset
    from roundledger.training.aggregation import (
        StripeState,
        count_optimizer_bytes,
        deserialize_weights,
    )

    manifest = context.run.manifest

    def load_initial_weights(stripe_index: int) -> "NDArray[np.int32] | StripeState":
        path = directory.get_initial_weights_path(stripe_index)
        weight_count = len(manifest.recipe.get_stripe_range(stripe_index))
        data = read_file(path, weight_count * WEIGHT_BYTES)
        if hash_object(data) != manifest.initial_checkpoint.stripe_weights[stripe_index]:
            raise ConfigurationError(f"{path} does not match the manifest's initial checkpoint")
        if manifest.initial_step_count:
            path = directory.get_initial_optimizer_path(stripe_index)
            optimizer = read_file(path, count_optimizer_bytes(manifest.recipe, weight_count))
            return StripeState.from_buffers(data, optimizer)
        return deserialize_weights(data)

    dataset = StoredDataset(manifest.recipe, directory.dataset_path, directory.shards_path)
    loader = load_initial_weights if manifest.has_stored_weights else None
    settings, archive = config.settings.aggregator, None
    if settings.archive:
        from roundledger.server.aggregator.store.s3_archive import S3Archive

        archive = S3Archive(settings.archive, directory.path)
    aggregator = Aggregator(context, settings, dataset, loader, archive)
    handler = OptimizerHandler(aggregator.members, directory.get_initial_optimizer_path)
    aggregator.service.bind(GET_OPTIMIZER, handler.get_optimizer)
    return aggregator
