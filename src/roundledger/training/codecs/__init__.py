"""Fixed-size encodings of updates and deltas. docs/codecs.md specifies the byte layouts."""

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.training.codecs.base import Codec
from roundledger.training.codecs.int8 import Int8Codec

__all__ = ["Codec", "create_codec"]


def create_codec(spec: CodecSpec) -> Codec:
    if spec.name is CodecName.INT8:
        return Int8Codec()
    raise ConfigurationError(f"codec {spec.name} is not implemented")
