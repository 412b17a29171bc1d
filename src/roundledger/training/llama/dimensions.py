"""The settings of the `llama` program, and the tensors that follow from them."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.program import Setting
from roundledger.training.values import Shape

# Rotations and attention work on blocks of this size, so it divides every dimension.
BLOCK_SIZE = 64
HEAD_WIDTHS = (32, 64, 128)
# A sum of this many products of int8 values cannot overflow int32.
MAX_INNER_SIZE = 2**17 - BLOCK_SIZE
MAX_STEP_TOKENS = 16384
# What Transformers assumes if config.json names none.
DEFAULT_START_TOKEN, DEFAULT_END_TOKEN = 1, 2
BILLION = 10**9

_TRAINING_SETTINGS = {
    "local_steps": Setting(2, 1, 1024, "Adam steps per contribution"),
    "batch_size": Setting(1, 1, 128, "Windows of tokens per step"),
    "context_length": Setting(128, 64, 4096, "Tokens per window, a multiple of 64"),
    "learning_rate_ppb": Setting(100_000, 1000, 10**7, "The local learning rate, in 10^-9"),
    "slot_count": Setting(64, 1, 2**20, "Hosts that share one shuffle; about the number of hosts"),
    "held_out_windows": Setting(32, 1, 4096, "The most windows on which the loss is evaluated"),
}
_DERIVED_SETTINGS = {
    "width": Setting(128, 64, 8192, "hidden_size"),
    "head_width": Setting(64, 32, 128, "head_dim", is_optional=True),
    "head_count": Setting(0, 0, 256, "num_attention_heads, or 0 to fill width", is_optional=True),
    "layer_count": Setting(1, 1, 128, "num_hidden_layers"),
    "kv_head_count": Setting(1, 1, 128, "num_key_value_heads"),
    "mlp_width": Setting(192, 64, 32768, "intermediate_size"),
    "vocabulary_size": Setting(256, 64, MAX_INNER_SIZE, "vocab_size"),
    "is_head_tied": Setting(1, 0, 1, "tie_word_embeddings"),
    "norm_epsilon_ppb": Setting(10_000, 1, 10**6, "rms_norm_eps, in 10^-9"),
    "rope_base": Setting(10_000, 2, 10**9, "rope_theta"),
    "rope_factor": Setting(1, 1, 1024, "factor of the llama3 RoPE scaling, or 1 for none"),
    "rope_low_factor": Setting(1, 1, 1024, "Its low_freq_factor"),
    "rope_high_factor": Setting(4, 2, 1024, "Its high_freq_factor"),
    "rope_original_length": Setting(8192, 1, 2**24, "Its original_max_position_embeddings"),
    "training_tokens": Setting(28672, 1, MAX_INTEGER, "Tokens at the start of the dataset"),
    "validation_tokens": Setting(4096, 1, MAX_INTEGER, "Tokens that follow those"),
}
SETTINGS = _TRAINING_SETTINGS | {
    name: replace(setting, is_derived=True) for name, setting in _DERIVED_SETTINGS.items()
}


class Rope(NamedTuple):
    base: int
    factor: int
    low_factor: int
    high_factor: int
    original_length: int
    head_width: int


class Matrix(NamedTuple):
    """A part of the parameter vector that one operation reads."""

    offset: int
    shape: Shape


@dataclass(frozen=True)
class Dimensions:
    local_steps: int
    batch_size: int
    context_length: int
    learning_rate_ppb: int
    slot_count: int
    held_out_windows: int
    width: int
    layer_count: int
    kv_head_count: int
    mlp_width: int
    vocabulary_size: int
    is_head_tied: int
    norm_epsilon_ppb: int
    rope_base: int
    rope_factor: int
    rope_low_factor: int
    rope_high_factor: int
    rope_original_length: int
    training_tokens: int
    validation_tokens: int
    head_width: int = SETTINGS["head_width"].default
    head_count: int = SETTINGS["head_count"].default

    def __post_init__(self) -> None:
        if self.head_width not in HEAD_WIDTHS:
            raise ConfigurationError(f"head_width={self.head_width} must be one of {HEAD_WIDTHS}")
        for name in ("context_length", "width", "query_width", "mlp_width", "vocabulary_size"):
            if (value := getattr(self, name)) % BLOCK_SIZE:
                raise ConfigurationError(f"{name}={value} must be a multiple of {BLOCK_SIZE}")
        if self.query_width % self.kv_width:
            raise ConfigurationError(
                f"kv_head_count={self.kv_head_count} does not divide the "
                f"{self.query_width / self.head_width:g} heads of query_width={self.query_width}"
            )
        if self.token_count > MAX_STEP_TOKENS:
            raise ConfigurationError(
                f"batch_size * context_length is {self.token_count}, above {MAX_STEP_TOKENS}"
            )
        if self.rope_low_factor >= self.rope_high_factor:
            raise ConfigurationError("rope_low_factor must be less than rope_high_factor")

    @property
    def token_count(self) -> int:
        return self.batch_size * self.context_length

    @property
    def token_bytes(self) -> int:
        return 2 if self.vocabulary_size <= 2**16 else 4

    @property
    def query_width(self) -> int:
        return self.head_count * self.head_width or self.width

    @property
    def kv_width(self) -> int:
        return self.kv_head_count * self.head_width

    @property
    def norm_epsilon(self) -> float:
        return self.norm_epsilon_ppb / BILLION

    @property
    def learning_rate(self) -> float:
        return self.learning_rate_ppb / BILLION

    @property
    def rope(self) -> Rope:
        factors = self.rope_factor, self.rope_low_factor, self.rope_high_factor
        return Rope(self.rope_base, *factors, self.rope_original_length, self.head_width)

    @property
    def head_name(self) -> str:
        return "embedding" if self.is_head_tied else "head"

    @cached_property
    def parameter_count(self) -> int:
        return sum(map(math.prod, self.get_tensor_shapes().values()))

    @cached_property
    def matrices(self) -> dict[str, Matrix]:
        """Adjacent tensors with the same input form one matrix, and a gain is one row."""
        matrices, offset = {}, 0
        for name, tensors in self._group_tensors().items():
            size, column_count = (
                sum(map(math.prod, tensors.values())),
                next(iter(tensors.values()))[-1],
            )
            matrices[name] = Matrix(offset, (size // column_count, column_count))
            offset += size
        return matrices

    def get_tensor_shapes(self) -> dict[str, Shape]:
        """Return the tensors of Transformers' `LlamaForCausalLM`, in parameter order."""
        groups = self._group_tensors().values()
        return {f"{name}.weight": shape for group in groups for name, shape in group.items()}

    def _group_tensors(self) -> dict[str, dict[str, Shape]]:
        width, query_width, mlp_width = self.width, self.query_width, self.mlp_width
        groups: dict[str, dict[str, Shape]] = {
            "embedding": {"model.embed_tokens": (self.vocabulary_size, width)}
        }
        for index in range(self.layer_count):
            layer = f"model.layers.{index}"
            groups |= {
                f"layer{index}.attention_norm": {f"{layer}.input_layernorm": (width,)},
                f"layer{index}.qkv": {
                    f"{layer}.self_attn.q_proj": (query_width, width),
                    f"{layer}.self_attn.k_proj": (self.kv_width, width),
                    f"{layer}.self_attn.v_proj": (self.kv_width, width),
                },
                f"layer{index}.output": {f"{layer}.self_attn.o_proj": (width, query_width)},
                f"layer{index}.mlp_norm": {f"{layer}.post_attention_layernorm": (width,)},
                f"layer{index}.gate_up": {
                    f"{layer}.mlp.gate_proj": (mlp_width, width),
                    f"{layer}.mlp.up_proj": (mlp_width, width),
                },
                f"layer{index}.down": {f"{layer}.mlp.down_proj": (width, mlp_width)},
            }
        groups["norm"] = {"model.norm": (width,)}
        if not self.is_head_tied:
            groups["head"] = {"lm_head": (self.vocabulary_size, width)}
        return groups
