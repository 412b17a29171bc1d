"""The sizes of a stripe's files, from which aggregators reserve space and `plan` forecasts it."""

from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.training.aggregation import count_optimizer_bytes
from roundledger.training.codecs import create_codec

# One snapshot is of a final round, and the other of a later one.
SNAPSHOT_COUNT = 2
# Upper bounds for an update's frame and signed header, one digest of its proof, and its extent.
RECORD_OVERHEAD_BYTES = 224
SIBLING_BYTES = DIGEST_BYTES + 2
EXTENT_BYTES = 16
# A round's sum is stored if its updates have at least this multiple of its size.
MIN_UPDATES_PER_SUM_RATIO = 1
# Weights are stored each time the deltas have grown by this multiple of their size.
DELTAS_PER_WEIGHTS_RATIO = 8


class StripeSizes:
    def __init__(self, recipe: Recipe, stripe_index: int) -> None:
        self.parameter_count = count = len(recipe.get_stripe_range(stripe_index))
        self.update_codec = create_codec(recipe.update_codec)
        self.delta_codec = create_codec(recipe.delta_codec)
        self.payload_bytes = self.update_codec.get_encoded_bytes(count)
        self.delta_bytes = self.delta_codec.get_encoded_bytes(count)
        # A sum has the same size, unless its totals exceed 32 bits.
        self.weights_bytes = WEIGHT_BYTES * count
        self.state_bytes = self.weights_bytes + count_optimizer_bytes(recipe, count)
        proof_bytes = SIBLING_BYTES * (recipe.stripe_count - 1).bit_length()
        self.record_bytes = self.payload_bytes + RECORD_OVERHEAD_BYTES + proof_bytes
        self.weights_interval_rounds = -(
            -DELTAS_PER_WEIGHTS_RATIO * self.weights_bytes // self.delta_bytes
        )

    def count_round_bytes(self, host_count: int) -> int:
        """Return what one round adds to the disk: its updates, its delta and its result file."""
        return host_count * (self.record_bytes + EXTENT_BYTES) + 2 * self.delta_bytes

    def count_finishing_bytes(self, host_count: int, non_final_count: int) -> int:
        """Return the deltas and result files that summing again and finalizing rounds writes."""
        result_bytes = host_count * EXTENT_BYTES + 2 * (self.delta_bytes + RECORD_OVERHEAD_BYTES)
        return 2 * (non_final_count + 1) * result_bytes

    def is_sum_worth_storing(self, update_count: int) -> bool:
        return update_count * self.payload_bytes >= MIN_UPDATES_PER_SUM_RATIO * self.weights_bytes
