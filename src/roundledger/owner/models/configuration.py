"""Translates Transformers' `config.json` into the settings of the `llama` program."""

import re
from collections.abc import Mapping
from typing import Any, Literal

import msgspec

from roundledger.protocol.encoding import Positive, Unsigned
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.dimensions import (
    BILLION,
    DEFAULT_END_TOKEN,
    DEFAULT_START_TOKEN,
    SETTINGS,
)

CONFIGURATION_NAME = "config.json"
# Transformers loads a repository's code, or a kernel, that such a key names.
_CODE_KEY = re.compile(r"auto_map|custom_pipelines|.*_implementation(_internal)?")


class _Rope(msgspec.Struct):
    rope_type: Literal["default", "llama3"] | None = None
    # The name of `rope_type` before Transformers 4.43.
    type: Literal["default", "llama3"] | None = None
    rope_theta: float | None = None
    factor: float = 1
    low_freq_factor: float = 1
    high_freq_factor: float = 4
    original_max_position_embeddings: int | None = None
    partial_rotary_factor: float | None = None


class LlamaConfiguration(msgspec.Struct):
    """The fields that affect the computation, with the defaults of Transformers."""

    model_type: Literal["llama"]
    hidden_size: Positive = 4096
    intermediate_size: Positive = 11008
    num_hidden_layers: Positive = 32
    num_attention_heads: Positive = 32
    num_key_value_heads: Positive | None = None
    head_dim: Positive | None = None
    vocab_size: Positive = 32000
    tie_word_embeddings: bool = False
    rms_norm_eps: float = 1e-6
    hidden_act: Literal["silu"] = "silu"
    attention_bias: bool = False
    mlp_bias: bool = False
    quantization_config: dict[str, Any] | None = None
    rope_theta: float = 10_000
    max_position_embeddings: Positive = 2048
    original_max_position_embeddings: Positive | None = None
    partial_rotary_factor: float | None = None
    rope_scaling: _Rope | None = None
    rope_parameters: _Rope | None = None
    # The file of the weights, or their index, if it has another name than usual.
    transformers_weights: str | None = None
    bos_token_id: Unsigned | None = DEFAULT_START_TOKEN
    eos_token_id: Unsigned | list[Unsigned] | None = DEFAULT_END_TOKEN

    def __post_init__(self) -> None:
        for name in ("attention_bias", "mlp_bias", "quantization_config"):
            if getattr(self, name):
                raise ValueError(f"{name} is not supported")
        self.build_settings()

    def build_settings(self) -> dict[str, int]:
        rope = self.rope_scaling or self.rope_parameters or _Rope()
        is_scaled = (rope.rope_type or rope.type) == "llama3"
        if is_scaled and (rope.partial_rotary_factor or self.partial_rotary_factor or 1) != 1:
            raise ValueError("partial_rotary_factor is not supported")
        original_length = rope.original_max_position_embeddings
        if is_scaled:
            original_length = self.original_max_position_embeddings or original_length
            original_length = original_length or self.max_position_embeddings
        head_count = self.num_attention_heads
        head_width = self.head_dim or self.hidden_size / head_count
        values = {
            "width": self.hidden_size,
            "head_width": head_width,
            "head_count": 0 if head_count * head_width == self.hidden_size else head_count,
            "layer_count": self.num_hidden_layers,
            "kv_head_count": self.num_key_value_heads or head_count,
            "mlp_width": self.intermediate_size,
            "vocabulary_size": self.vocab_size,
            "is_head_tied": self.tie_word_embeddings,
            "norm_epsilon_ppb": round(self.rms_norm_eps * BILLION, 3),
            "rope_base": rope.rope_theta or self.rope_theta,
            "rope_factor": rope.factor if is_scaled else 1,
            "rope_low_factor": rope.low_freq_factor,
            "rope_high_factor": rope.high_freq_factor,
            "rope_original_length": original_length or SETTINGS["rope_original_length"].default,
        }
        if fractional := {name: value for name, value in values.items() if value % 1}:
            raise ValueError(f"the settings {fractional} are not integers")
        return {name: int(value) for name, value in values.items()}

    def get_document_delimiters(self) -> tuple[list[int], list[int]]:
        """Return the tokens before and after each document."""
        start, end = self.bos_token_id, self.eos_token_id
        end_tokens = [end] if isinstance(end, int) else (end or [])[:1]
        return [] if start is None or start in end_tokens else [start], end_tokens


def parse_configuration(source: str, data: bytes) -> tuple[LlamaConfiguration, bytes]:
    """Return the configuration, and the `config.json` of the run's float32 checkpoints."""
    try:
        document = msgspec.json.decode(data.decode("utf-8-sig"), type=dict[str, Any])
        # Transformers takes an empty table for an absent one.
        fields = {name: value for name, value in document.items() if value != {}}
        configuration = msgspec.convert(fields, LlamaConfiguration)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"{source} is not a supported Llama model: {error}") from error
    # Checkpoints hold no code, so they must not point to any. Their weights have the usual name.
    document = {name: value for name, value in document.items() if not _CODE_KEY.fullmatch(name)}
    document.pop("transformers_weights", None)
    document |= {"dtype": "float32", "torch_dtype": "float32"}
    return configuration, msgspec.json.format(msgspec.json.encode(document)) + b"\n"


def build_tokenizer_configuration(
    source: str, data: bytes, templates: Mapping[str, bytes]
) -> bytes:
    """Return a `tokenizer_config.json` that points to no code, and holds the named `templates`."""
    try:
        document = msgspec.json.decode(data.decode("utf-8-sig"), type=dict[str, Any])
        entries = [
            {"name": name, "template": text.decode().replace("\r\n", "\n")}
            for name, text in templates.items()
        ]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"the tokenizer files of {source} are invalid: {error}") from error
    if document.pop("auto_map", None) is None and not entries:
        return data
    document |= {"chat_template": entries} if entries else {}
    return msgspec.json.format(msgspec.json.encode(document)) + b"\n"
