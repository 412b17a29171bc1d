"""The files of the weights, and perhaps the optimizer state, with which a run starts."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from roundledger.protocol.api.stripes import GET_OPTIMIZER, GET_WEIGHTS, ByteRange, ObjectRead
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.protocol.rpc import Endpoint
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.local_files import read_file
from roundledger.training.aggregation import StripeState, count_optimizer_bytes, deserialize_weights
from roundledger.training.codecs.base import Int32Array


class InitialFile(NamedTuple):
    path: Path
    digest: Digest
    byte_count: int
    # Where the other members serve it, as an object of round 0.
    endpoint: Endpoint[ObjectRead, ByteRange]


class InitialStateFiles:
    """An `InitialStripeSource` that notes the files that need repair."""

    def __init__(
        self,
        manifest: Manifest,
        get_weights_path: Callable[[int], Path],
        get_optimizer_path: Callable[[int], Path],
    ) -> None:
        self._manifest = manifest
        self._get_weights_path = get_weights_path
        self._get_optimizer_path = get_optimizer_path
        self.damaged_paths: set[Path] = set()

    def __call__(self, stripe_index: int) -> Int32Array | StripeState:
        weights, *optimizer = map(self.read_verified, self.list_files(stripe_index))
        if optimizer:
            return StripeState.from_buffers(weights, *optimizer)
        return deserialize_weights(weights)

    def list_files(self, stripe_index: int) -> list[InitialFile]:
        recipe, checkpoint = self._manifest.recipe, self._manifest.initial_checkpoint
        count = len(recipe.get_stripe_range(stripe_index))
        path, digest = self._get_weights_path(stripe_index), checkpoint.stripe_weights[stripe_index]
        files = [InitialFile(path, digest, count * WEIGHT_BYTES, GET_WEIGHTS)]
        if self._manifest.initial_step_count:
            path = self._get_optimizer_path(stripe_index)
            digest = checkpoint.stripe_optimizers[stripe_index]
            files.append(
                InitialFile(path, digest, count_optimizer_bytes(recipe, count), GET_OPTIMIZER)
            )
        return files

    def read_verified(self, file: InitialFile) -> bytes:
        try:
            if hash_object(data := read_file(file.path, file.byte_count)) == file.digest:
                self.damaged_paths.discard(file.path)
                return data
            message = f"{file.path} does not match the manifest's initial checkpoint"
        except ConfigurationError as error:
            message = str(error)
        self.damaged_paths.add(file.path)
        raise DamagedRecordError(message)
