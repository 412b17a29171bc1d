"""Loads a decoder checkpoint from `roundledger fetch` in PyTorch, and prints its held-out loss.

It needs only torch, safetensors and NumPy.
"""

import argparse
import codecs
import math
from pathlib import Path

import torch
from safetensors.torch import load_file
from torch import Tensor
from torch.nn import functional

HEAD_WIDTH = 16
NORM_EPSILON = 2**-16
MAX_HELD_OUT_WINDOWS = 2048


def normalize_rows(hidden: Tensor) -> Tensor:
    return functional.rms_norm(hidden, hidden.shape[-1:], eps=NORM_EPSILON)


def split_heads(hidden: Tensor) -> Tensor:
    return hidden.unflatten(-1, (-1, HEAD_WIDTH)).transpose(1, 2)


def compute_logits(weights: dict[str, Tensor], tokens: Tensor) -> Tensor:
    """Map bytes of shape (batch, length) to next-byte logits of shape (batch, length, 256)."""
    hidden = weights["embedding"][tokens] + weights["positions"][: tokens.shape[1]]
    for index in range(sum(name.endswith(".mlp.up") for name in weights)):
        attention, mlp = f"layer{index}.attention", f"layer{index}.mlp"
        query, key, value = (
            split_heads(normalize_rows(hidden) @ weights[f"{attention}.{name}"])
            for name in ("query", "key", "value")
        )
        context = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        hidden = hidden + context.transpose(1, 2).flatten(2) @ weights[f"{attention}.projection"]
        activations = functional.relu(normalize_rows(hidden) @ weights[f"{mlp}.up"])
        hidden = hidden + activations @ weights[f"{mlp}.down"]
    return normalize_rows(hidden) @ weights["head"]


def select_held_out_windows(text: bytes, context_length: int) -> Tensor:
    """Return the windows on which the run logs its loss: evenly spaced over the last tenth."""
    held_out = torch.frombuffer(bytearray(text[-(len(text) // 10) :]), dtype=torch.uint8)
    min_stride = math.ceil((len(held_out) - context_length) / MAX_HELD_OUT_WINDOWS)
    return held_out.unfold(0, context_length + 1, max(context_length, min_stride)).long()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint", type=Path, help="the directory that `fetch` wrote")
    parser.add_argument("text", type=Path, help="the run's text, such as an export's dataset.bin")
    arguments = parser.parse_args()
    weights = load_file(arguments.checkpoint / "model.safetensors")
    # As `roundledger init` does.
    text = arguments.text.read_bytes().removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")
    windows = select_held_out_windows(text, len(weights["positions"]))
    logits = compute_logits(weights, windows[:, :-1])
    loss = functional.cross_entropy(logits.flatten(0, 1), windows[:, 1:].flatten())
    print(f"{loss.item():.6f} nats per byte")


if __name__ == "__main__":
    main()
