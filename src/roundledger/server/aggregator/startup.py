"""Blocking work that precedes an aggregator's first request."""

from msgspec import structs

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, Unsigned, decode, encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.screens import StatisticsCollector

# The version of every file in an aggregator's directory. docs/storage.md describes them.
FORMAT_VERSION = 1
FORMAT_FILE_NAME = "format"
WARM_UP_PARAMETERS = 64


class _Format(Record, frozen=True):
    version: Unsigned
    run_id: Digest


def claim_directory(disk: Disk, run_id: Digest) -> None:
    """Label the directory, or raise `ConfigurationError` if it has another run's or format's."""
    expected = _Format(FORMAT_VERSION, run_id)
    try:
        actual = decode(read_snapshot(disk, FORMAT_FILE_NAME), _Format)
    except DamagedRecordError:
        write_snapshot(disk, FORMAT_FILE_NAME, encode(expected))
        return
    if actual != expected:
        raise ConfigurationError(
            f"the data directory holds format version {actual.version} of run "
            f"{actual.run_id.hex()}; expected version {FORMAT_VERSION} of run {run_id.hex()}"
        )


def load_kernels(recipe: Recipe) -> None:
    """Run one tiny round, so that the first real one does not wait for Numba."""
    recipe = structs.replace(recipe, stripe_bounds=(0, WARM_UP_PARAMETERS))
    codec = create_codec(recipe.update_codec)
    payload = bytes(codec.get_encoded_bytes(WARM_UP_PARAMETERS))
    codec.validate(payload, WARM_UP_PARAMETERS, recipe.norm_cap)
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.add_payloads([payload])
    state = StripeState.from_weights(recipe, codec.decode(payload, WARM_UP_PARAMETERS))
    advance_stripe(recipe, state, stripe_sum)
    StatisticsCollector(recipe, 0, stripe_sum, sketch_seed=b"").add_payloads([0], [payload])
