"""Loads the base weights, and selects the entries of a `balanced` update on the GPU.

Several threads call these at once. They overlap only their copies in main memory: all device work
is on one stream.
"""

from threading import Lock

import torch
import triton
import triton.language as tl
from triton import cdiv

from roundledger.protocol.recipe import CHUNK_PARAMETERS, CodecName
from roundledger.training.codecs import create_codec
from roundledger.training.llama.gpu.primitives import get_program_index, launch_kernel
from roundledger.training.llama.reference.parameters import compute_update, convert_weights
from roundledger.training.llama.selected_entries import encode_entries

CHUNK = tl.constexpr(CHUNK_PARAMETERS)


@triton.jit
def normalize_scores(scores, AXIS: tl.constexpr):
    """Divide int64 `scores` by their norms along `AXIS`, with 12 fraction bits."""
    energy = tl.sum(scores * scores, AXIS, keep_dims=True)
    # The energy is at most 2^46, so the estimate is less than 2 away from the exact root.
    root = tl.sqrt_rn(energy.to(tl.float32)).to(tl.int32).to(tl.int64) + 2
    for _ in tl.static_range(4):
        root -= ((root > 0) & (root * root > energy)).to(tl.int64)
    return scores * (tl.full(root.shape, 1 << 36, tl.int64) // (root + 1)) >> 24


@triton.jit(do_not_specialize=["size"])
def select_balanced_kernel(update, entries, totals, size: tl.int64, CAPACITY: tl.constexpr):
    """Follows `codecs.selections`. An entry is its index plus 1, with the sign of its value."""
    chunk, indexes = get_program_index(0), tl.arange(0, CHUNK)
    values = tl.load(update + chunk * CHUNK + indexes, chunk * CHUNK + indexes < size, 0)
    magnitudes = tl.abs(values).to(tl.int64)
    tl.store(totals + chunk, tl.sum(magnitudes))
    scores = normalize_scores(normalize_scores(magnitudes.reshape(64, 64), 1), 0)
    # The keys are distinct, and a tie goes to the lower index. Those of zeros are below CHUNK.
    keys = scores.reshape(CHUNK).to(tl.int32) * CHUNK + (CHUNK - 1 - indexes)
    threshold = 0
    for bit in range(25):
        candidate = threshold | (1 << 24) >> bit
        is_reached = tl.sum((keys >= candidate).to(tl.int32)) >= CAPACITY
        threshold = tl.where(is_reached, candidate, threshold)
    is_selected = keys >= tl.maximum(threshold, CHUNK)
    positions = tl.cumsum(is_selected.to(tl.int32), 0) - 1
    signed_indexes = tl.where(values < 0, -1 - indexes, 1 + indexes)
    tl.store(entries + chunk * CAPACITY + positions, signed_indexes, is_selected)


def select_balanced(update, capacity):
    """Return each chunk's entries, followed by zeros, and the sum of its magnitudes."""
    chunk_count = cdiv(len(update), CHUNK_PARAMETERS)
    entries = update.new_zeros((chunk_count, capacity), dtype=torch.int16)
    totals = update.new_empty(chunk_count, dtype=torch.int64)
    arguments = update, entries, totals, len(update), capacity
    launch_kernel(select_balanced_kernel, (chunk_count,), *arguments, num_warps=8)
    return entries, totals


class SegmentTransfers:
    def __init__(self, device):
        self._device = torch.device(device)
        # Only one thread at a time holds temporaries on the device.
        self._lock = Lock()

    def _upload_tensor(self, tensor):
        """The driver would stage pageable memory through one buffer, on one thread."""
        return tensor if tensor.device == self._device else tensor.pin_memory().to(self._device)

    def load_segment(self, target, base):
        base = self._upload_tensor(base)
        with self._lock:
            target.copy_(convert_weights(base))

    def encode_segment(self, trained, base, scale, recipe):
        spec, inputs = recipe.update_codec, list(map(self._upload_tensor, (trained, base)))
        with self._lock:
            update = compute_update(*inputs, scale)
            if spec.name == CodecName.BALANCED:
                selection = select_balanced(update, spec.entries_per_chunk)
                del update
            else:
                update = update.cpu()
        if spec.name != CodecName.BALANCED:
            return create_codec(spec).encode(update.numpy(), recipe.norm_cap)
        entries, totals = (item.cpu().numpy() for item in selection)
        return encode_entries(spec, entries, totals, len(base), recipe.norm_cap)
