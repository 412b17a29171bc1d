"""The files of the weights, and perhaps the optimizer state, with which a run starts."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from roundledger.protocol.api.stripes import GET_OPTIMIZER, GET_WEIGHTS, ByteRange, ObjectRead
from roundledger.protocol.digests import Digest, create_hasher
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.protocol.rpc import Endpoint
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.segment import STREAM_BLOCK_BYTES
from roundledger.training.aggregation import StripeState, count_optimizer_bytes, deserialize_weights
from roundledger.training.codecs.base import ByteArray, Int32Array
from roundledger.training.memory import allocate_array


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
        weights, *optimizer = (
            self._read_array(item).data for item in self.list_files(stripe_index)
        )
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

    def _read_array(self, file: InitialFile) -> ByteArray:
        self.verify_file(file, array := allocate_array(file.byte_count, np.uint8))
        return array

    def verify_file(self, file: InitialFile, target: ByteArray | None = None) -> None:
        """Copy the content to `target`, if there is one. Raise `DamagedRecordError`."""
        hasher = create_hasher("object")
        message = f"{file.path} does not match the manifest's initial checkpoint"
        try:
            with file.path.open("rb") as source:
                for start in range(0, file.byte_count, STREAM_BLOCK_BYTES):
                    block = source.read(min(STREAM_BLOCK_BYTES, file.byte_count - start))
                    hasher.update(block)
                    if target is not None:
                        target.data[start : start + len(block)] = block
                if hasher.digest() == file.digest and not source.read(1):
                    self.damaged_paths.discard(file.path)
                    return
        except OSError as error:
            message = f"cannot read {file.path}: {error.strerror}"
        self.damaged_paths.add(file.path)
        raise DamagedRecordError(message)
