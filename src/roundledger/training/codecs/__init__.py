"""Fixed-size encodings of updates and deltas.

docs/reference/codecs.md specifies the byte layouts.
"""

from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.training.codecs.base import Codec
from roundledger.training.codecs.int8 import Int8Codec
from roundledger.training.codecs.selections import SpreadCodec
from roundledger.training.codecs.ternary import TernaryCodec
from roundledger.training.codecs.top_k import TopKCodec

__all__ = ["Codec", "create_codec"]


def create_codec(spec: CodecSpec) -> Codec:
    match spec.name:
        case CodecName.INT8:
            return Int8Codec()
        case CodecName.TERNARY:
            return TernaryCodec()
        case CodecName.TOP_K:
            return TopKCodec(spec.entries_per_chunk, spec.value_bits)
        case CodecName.BALANCED | CodecName.SAMPLED:
            return SpreadCodec(spec.entries_per_chunk, is_sampled=spec.name == CodecName.SAMPLED)
