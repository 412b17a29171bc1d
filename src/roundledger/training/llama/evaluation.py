"""The model in ordinary floating point, as a framework runs it. Its bytes vary between machines."""

from collections.abc import Mapping

import torch
from torch import Tensor
from torch.nn import functional

from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.fused import load_weights
from roundledger.training.llama.model import Backend
from roundledger.training.llama.reference.heads import apply_rope, build_rope_tables
from roundledger.training.llama.reference.parameters import select_matrix
from roundledger.training.llama.runtime import convert_to_array, convert_to_tensor, load_backend
from roundledger.training.values import Value
from roundledger.training.weights import Weights

# By layer: the keys and the values of the earlier tokens, stacked.
AttentionCache = dict[str, Tensor]


def compute_mean_loss(
    dimensions: Dimensions, weights: Mapping[str, Tensor], windows: Tensor
) -> Tensor:
    """Return the cross-entropy in nats per token. `weights` has each of `dimensions.matrices`."""
    logits = compute_logits(dimensions, weights, windows[:, :-1])
    return functional.cross_entropy(logits.flatten(0, 1).float(), windows[:, 1:].flatten().long())


def compute_logits(
    dimensions: Dimensions,
    weights: Mapping[str, Tensor],
    tokens: Tensor,
    cache: AttentionCache | None = None,
) -> Tensor:
    """Add the keys and values to `cache`. Unless it is empty, each row of `tokens` has one."""
    start = cache["layer0"].shape[-2] if cache else 0
    tables = build_rope_tables(dimensions.rope, range(start, start + tokens.shape[1]))
    cosine, sine = (table.to(tokens.device) for table in tables)
    widths = (dimensions.query_width, dimensions.kv_width, dimensions.kv_width)

    def project_norm(residual: Tensor, norm_name: str, name: str) -> Tensor:
        gain = weights[norm_name].flatten()
        hidden = functional.rms_norm(residual, gain.shape, gain, dimensions.norm_epsilon)
        return functional.linear(hidden, weights[name])

    residual = functional.embedding(tokens, weights["embedding"])
    for layer in (f"layer{index}" for index in range(dimensions.layer_count)):
        qkv = project_norm(residual, f"{layer}.attention_norm", f"{layer}.qkv")
        query, key, value = (
            part.unflatten(-1, (-1, dimensions.head_width)).transpose(1, 2)
            for part in qkv.split(widths, -1)
        )
        query, key = (apply_rope(part, cosine.to(qkv), sine.to(qkv)) for part in (query, key))
        if cache is not None:
            added = torch.stack((key, value))
            key, value = cache[layer] = torch.cat((cache[layer], added), -2) if start else added
        heads = functional.scaled_dot_product_attention(
            query, key, value, is_causal=not start, enable_gqa=True
        )
        merged = heads.transpose(1, 2).flatten(2)
        residual = residual + functional.linear(merged, weights[f"{layer}.output"])
        gate, up = project_norm(residual, f"{layer}.mlp_norm", f"{layer}.gate_up").chunk(2, -1)
        hidden = functional.silu(gate) * up
        residual = residual + functional.linear(hidden, weights[f"{layer}.down"])
    return project_norm(residual, "norm", dimensions.head_name)


def _load_matrices(backend: Backend, dimensions: Dimensions, weights: Weights) -> dict[str, Tensor]:
    vector = load_weights(backend, weights.get_stripes())
    return {name: select_matrix(vector, *matrix) for name, matrix in dimensions.matrices.items()}


def evaluate_weights(
    device: str, dimensions: Dimensions, weights: Weights, windows: Value
) -> float:
    backend = load_backend(device)
    matrices = _load_matrices(backend, dimensions, weights)
    rows = convert_to_tensor(windows).to(backend.device).split(1)
    return sum(float(compute_mean_loss(dimensions, matrices, row)) for row in rows) / len(rows)


class TokenPredictor:
    """It sees at most `context_length` tokens. When those are full, it keeps the later half."""

    def __init__(self, dimensions: Dimensions, weights: Weights) -> None:
        self._dimensions = dimensions
        self._matrices = _load_matrices(load_backend("cpu"), dimensions, weights)
        self._cache: AttentionCache = {}

    def compute_logits(self, tokens: list[int]) -> Value:
        """After the first call, `tokens` has one more token than in the previous one."""
        context_length = self._dimensions.context_length
        new_count = 1 if self._cache else context_length
        if self._cache and self._cache["layer0"].shape[-2] == context_length:
            self._cache, new_count = {}, context_length // 2
        inputs = torch.tensor([tokens[-new_count:]])
        logits = compute_logits(self._dimensions, self._matrices, inputs, self._cache)
        return convert_to_array(logits[0, -1].double())
