"""The variants of a step. All give the same bytes, and the later ones need less device memory."""

from enum import StrEnum

from roundledger.protocol.errors import ConfigurationError

# Adam and the hashes work on this many parameters at a time. PyTorch rounds each pinned allocation
# up to a power of two.
SEGMENT_SIZE = 2**23
# The base weights go to the device in segments of this size, on this many threads for a GPU.
TRANSFER_SIZE, GPU_THREAD_COUNT = 2**22, 8
# The head's products cover this many tokens, or this many entries of the vocabulary, at a time.
HEAD_SLICE_TOKENS, HEAD_SLICE_ENTRIES = 512, 8192
# The embedding's gradient is summed in int64, for this many columns at a time.
EMBEDDING_SLICE_COLUMNS = 512


class Placement(StrEnum):
    """The part of a device's name after the slash. See journal/low-memory-step.md."""

    RESIDENT = ""
    # From here on, the backward pass computes each layer's activations again.
    RECOMPUTE = "recompute"
    HOST_MOMENTS = "host-moments"
    # No gradient is kept: one backward pass gives the norm, and a second one the update.
    TWO_PASSES = "two-passes"

    @property
    def offloads_moments(self) -> bool:
        return self in (Placement.HOST_MOMENTS, Placement.TWO_PASSES)

    @property
    def repeats_gradients(self) -> bool:
        return self is Placement.TWO_PASSES


def parse_device(device: str) -> tuple[str, Placement]:
    name, _, suffix = device.partition("/")
    if suffix not in list(Placement):
        raise ConfigurationError(
            f"device={device!r} must not end in /{suffix}, only in "
            f"{', '.join(f'/{item}' for item in Placement if item)}"
        )
    return name, Placement(suffix)


def count_threads(device: str) -> int:
    """Return the threads of one execution. The device `cpu:N` has N."""
    kind, _, number = parse_device(device)[0].partition(":")
    return int(number or 1) if kind == "cpu" else GPU_THREAD_COUNT


def format_device(name: str, placement: Placement) -> str:
    return f"{name}/{placement}" if placement else name
