"""Blocking work that precedes an aggregator's first request."""

from typing import Literal

from msgspec import structs

from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.screens import StatisticsCollector

FORMAT_FILE_NAME = "format"
WARM_UP_PARAMETERS = 64


class _Format(Record, frozen=True):
    # The version of every file in an aggregator's directory. docs/storage.md describes them.
    format_version: Literal[1]


def check_format(disk: Disk) -> None:
    """Label a new directory, or raise `FormatVersionError` if it has another format version."""
    try:
        check_encoded_version("the data directory", read_snapshot(disk, FORMAT_FILE_NAME), _Format)
    except DamagedRecordError:
        write_snapshot(disk, FORMAT_FILE_NAME, encode(_Format(1)))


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
