"""The part of the manifest that determines every trained weight."""

from collections.abc import Sequence
from enum import StrEnum
from itertools import pairwise
from typing import Annotated, Self

import msgspec

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, Positive, Record, Unsigned
from roundledger.protocol.schedule import RatePpm, Schedule

# Codecs and the norm cap work on chunks, and stripes start at chunk boundaries. The stripe layout
# therefore has no effect on the trained weights.
CHUNK_PARAMETERS = 4096
# A weight is a little-endian int32.
WEIGHT_BYTES = 4
MAX_STRIPE_COUNT = 4096
MAX_VALUE_BITS = 8
MAX_RATE_SHIFT = 16
MAX_MODEL_FILE_BYTES = 64 * 1024**2
LICENSE_NAME = "LICENSE"


class ProgramSpec(Record, frozen=True):
    """Names an installed `Program`. A manifest never carries code."""

    name: Label
    version: Unsigned
    settings: dict[Label, Unsigned]


class DatasetSpec(Record, frozen=True):
    root: Digest
    byte_count: Unsigned
    chunk_bytes: Positive


DatasetUrl = Annotated[str, msgspec.Meta(pattern=r"^https?://[!-~]{1,1000}\Z")]


class ShardSpec(Record, frozen=True):
    """The dataset is stored as shard files, and no process holds it in memory."""

    # A power of two, so that each shard is a subtree of the Merkle tree.
    chunks_per_shard: Positive = 2**14
    # A static or S3 server that has the files. Clients try it before the aggregators.
    url: DatasetUrl | None = None


class TensorSpec(Record, frozen=True):
    name: Label
    shape: tuple[Unsigned, ...]


class ModelFile(Record, frozen=True):
    """A file that `fetch` writes beside the weights. Its bytes are part of the dataset."""

    name: Annotated[str, msgspec.Meta(pattern=r"^(LICENSE|[a-z_]{1,40}\.(json|jinja))\Z")]
    offset: Unsigned
    byte_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_MODEL_FILE_BYTES)]
    digest: Digest

    @property
    def byte_range(self) -> range:
        return range(self.offset, self.offset + self.byte_count)


class CodecName(StrEnum):
    INT8 = "int8"
    TERNARY = "ternary"
    TOP_K = "top_k"
    # For updates: with 600 hosts, about half the rounds of top_k in the same bytes. The second is
    # not the default, because it learned less on a Llama. See journal/update-selection.md.
    BALANCED = "balanced"
    SAMPLED = "sampled"

    @property
    def is_sparse(self) -> bool:
        return self not in (CodecName.INT8, CodecName.TERNARY)

    @property
    def is_spread(self) -> bool:
        return self in (CodecName.BALANCED, CodecName.SAMPLED)


class CodecSpec(Record, frozen=True):
    name: CodecName = CodecName.INT8
    # The next two fields apply to sparse codecs only.
    entries_per_chunk: Unsigned = 0
    value_bits: Unsigned = 0

    def __post_init__(self) -> None:
        if not self.name.is_sparse:
            if self.entries_per_chunk or self.value_bits:
                raise ValueError(f"entries_per_chunk and value_bits must be 0 for {self.name}")
        elif not 1 <= self.entries_per_chunk <= CHUNK_PARAMETERS:
            raise ValueError(
                f"entries_per_chunk={self.entries_per_chunk} is not in 1..{CHUNK_PARAMETERS}"
            )
        elif self.name != CodecName.TOP_K and self.value_bits != 1:
            raise ValueError(f"value_bits={self.value_bits} must be 1 for {self.name}")
        elif not 1 <= self.value_bits <= MAX_VALUE_BITS:
            raise ValueError(f"value_bits={self.value_bits} is not in 1..{MAX_VALUE_BITS}")


class OptimizerSpec(Record, frozen=True):
    """The outer optimizer: Adam with a learning rate of 2 ** -rate_shift."""

    rate_shift: Unsigned = 7
    # Keep what the delta codec drops in the checkpoint, and add it to the next delta. That lets
    # top_k deltas train at the rate that suits dense ones. It is off because it costs 2 bytes per
    # parameter and a higher rate does as well; turn it on if the rate cannot be tuned.
    # See journal/large-model-codecs.md.
    error_feedback: bool = False

    def __post_init__(self) -> None:
        if not 0 <= self.rate_shift <= MAX_RATE_SHIFT:
            raise ValueError(f"rate_shift={self.rate_shift} is not in 0..{MAX_RATE_SHIFT}")


# Above this parameter count, an int8 payload exceeds 20 MB, and sparse codecs are the defaults.
LARGE_MODEL_PARAMETERS = 20_000_000
# For their deltas and for their updates. Both take 19.6 MB per 1.2e9 parameters.
LARGE_MODEL_CODEC = CodecSpec(CodecName.TOP_K, entries_per_chunk=57, value_bits=1)
LARGE_MODEL_UPDATE_CODEC = CodecSpec(CodecName.BALANCED, entries_per_chunk=57, value_bits=1)
# The default norm cap of spread updates. It clips honest chunks on purpose, so that no fake can be
# larger, and a parameter that few hosts move stays below Adam's epsilon.
SPREAD_NORM_CAP = 32
# A sparse delta moves few weights per round, so the decoder's best learning rate is higher. A wider
# model learns far less at this rate than at the usual one. See journal/update-selection.md.
SPARSE_DECODER_OPTIMIZER = OptimizerSpec(rate_shift=5)
# See journal/weight-decay.md for both.
DEFAULT_WEIGHT_DECAY_PPM = 100_000
DEFAULT_DECAY_START = 1000


class Recipe(Record, frozen=True):
    program: ProgramSpec
    seed: Unsigned
    dataset: DatasetSpec
    # Stripe i holds the parameters from stripe_bounds[i] up to stripe_bounds[i + 1].
    stripe_bounds: tuple[Unsigned, ...]
    update_codec: CodecSpec
    delta_codec: CodecSpec
    optimizer: OptimizerSpec
    # The largest root mean square of any chunk of a decoded update, in Q16 units.
    norm_cap: Positive

    def __post_init__(self) -> None:
        bounds = self.stripe_bounds
        if not 1 <= self.stripe_count <= MAX_STRIPE_COUNT:
            raise ValueError(f"stripe count {self.stripe_count} is not in 1..{MAX_STRIPE_COUNT}")
        if bounds[0] or any(
            start >= stop or start % CHUNK_PARAMETERS for start, stop in pairwise(bounds)
        ):
            raise ValueError(
                f"stripe_bounds={bounds} must increase from 0 in multiples of {CHUNK_PARAMETERS}"
            )

    @property
    def parameter_count(self) -> int:
        return self.stripe_bounds[-1]

    @property
    def stripe_count(self) -> int:
        return len(self.stripe_bounds) - 1

    @property
    def weight_decay_ppm(self) -> int:
        return 0

    @property
    def schedules(self) -> tuple[Schedule, ...]:
        return (Schedule(),)

    @property
    def tensors(self) -> tuple[TensorSpec, ...]:
        return ()

    @property
    def shards(self) -> ShardSpec | None:
        return None

    @property
    def files(self) -> tuple[ModelFile, ...]:
        return ()

    @property
    def base_model(self) -> str:
        return ""

    def append_schedules(self, amendments: Sequence[Schedule]) -> Self:
        if not amendments:
            return self
        return msgspec.structs.replace(self, schedules=(*self.schedules, *amendments))

    def get_stripe_range(self, stripe_index: int) -> range:
        return range(self.stripe_bounds[stripe_index], self.stripe_bounds[stripe_index + 1])


class RecipeV2(Recipe, frozen=True):
    """The recipe of a version 2 manifest."""

    # Each step subtracts this share of each weight, times the learning rate.
    weight_decay_ppm: RatePpm = DEFAULT_WEIGHT_DECAY_PPM
    # The manifest has one. The ledger appends the owner's amendments.
    schedules: tuple[Schedule, ...] = (Schedule(decay_start=DEFAULT_DECAY_START),)
    # The program's tensors, so that a checkpoint is written and verified without the program.
    tensors: tuple[TensorSpec, ...] = ()
    shards: ShardSpec | None = None
    files: tuple[ModelFile, ...] = ()
    # The name of the pretrained model whose weights the run starts from.
    base_model: Label = ""

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.schedules or self.schedules[0].first_step != 1:
            raise ValueError("schedules must start with first_step=1")
        self.schedules[0].check_peak(self.optimizer.rate_shift)
