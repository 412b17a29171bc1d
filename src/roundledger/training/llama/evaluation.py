"""The model in ordinary floating point, as a framework runs it. Its bytes vary between machines."""

from collections.abc import Mapping

from torch import Tensor
from torch.nn import functional

from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.fused import load_weights
from roundledger.training.llama.reference.heads import apply_rope, build_rope_tables
from roundledger.training.llama.runtime import convert_to_tensor, load_backend
from roundledger.training.values import Value
from roundledger.training.weights import Weights


def compute_mean_loss(
    dimensions: Dimensions, weights: Mapping[str, Tensor], windows: Tensor
) -> Tensor:
    """Return the cross-entropy in nats per token. `weights` has each of `dimensions.matrices`."""
    tables = build_rope_tables(dimensions.rope, range(dimensions.context_length))
    cosine, sine = (table.to(windows.device) for table in tables)
    widths = (dimensions.query_width, dimensions.kv_width, dimensions.kv_width)

    def project_norm(residual: Tensor, norm_name: str, name: str) -> Tensor:
        gain = weights[norm_name].flatten()
        hidden = functional.rms_norm(residual, gain.shape, gain, dimensions.norm_epsilon)
        return functional.linear(hidden, weights[name])

    residual = functional.embedding(windows[:, :-1], weights["embedding"])
    for layer in (f"layer{index}" for index in range(dimensions.layer_count)):
        qkv = project_norm(residual, f"{layer}.attention_norm", f"{layer}.qkv")
        query, key, value = (
            part.unflatten(-1, (-1, dimensions.head_width)).transpose(1, 2)
            for part in qkv.split(widths, -1)
        )
        query, key = (apply_rope(part, cosine.to(qkv), sine.to(qkv)) for part in (query, key))
        heads = functional.scaled_dot_product_attention(
            query, key, value, is_causal=True, enable_gqa=True
        )
        merged = heads.transpose(1, 2).flatten(2)
        residual = residual + functional.linear(merged, weights[f"{layer}.output"])
        gate, up = project_norm(residual, f"{layer}.mlp_norm", f"{layer}.gate_up").chunk(2, -1)
        hidden = functional.silu(gate) * up
        residual = residual + functional.linear(hidden, weights[f"{layer}.down"])
    logits = project_norm(residual, "norm", dimensions.head_name)
    return functional.cross_entropy(logits.flatten(0, 1).float(), windows[:, 1:].flatten().long())


def evaluate_weights(
    device: str, dimensions: Dimensions, weights: Weights, windows: Value
) -> float:
    backend = load_backend(device)
    vector = load_weights(backend, weights.get_stripes())
    matrices = {
        name: backend.select_matrix(vector, *matrix) for name, matrix in dimensions.matrices.items()
    }
    rows = convert_to_tensor(windows).to(backend.device).split(1)
    return sum(float(compute_mean_loss(dimensions, matrices, row)) for row in rows) / len(rows)
