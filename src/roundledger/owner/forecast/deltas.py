"""The size of a top_k delta that reaches a loss soonest."""

from msgspec import Struct

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.training.codecs import create_codec

# By entries_per_chunk: the decoder's rounds to a loss of 1.90 with balanced updates of 600 hosts.
# See journal/update-selection.md.
_MEASURED_ROUNDS = {57: 68, 138: 53, 360: 39}


class DeltaRecommendation(Struct, frozen=True):
    entries_per_chunk: int
    delta_bytes: int
    download_seconds: float


def recommend_delta(
    parameter_count: int,
    round_seconds: float,
    participant_count: int,
    downlink_mbit: float,
    server_mbit: float,
) -> DeltaRecommendation:
    """Assume that each round grows by the time in which all participants download the delta."""
    for name, value in (("downlink-mbit", downlink_mbit), ("server-mbit", server_mbit)):
        if not value >= 1:
            raise ConfigurationError(f"--{name}={value} must be at least 1")
    bytes_per_second = min(downlink_mbit, server_mbit / participant_count) * 1e6 / 8
    candidates = []
    for entry_count in _MEASURED_ROUNDS:
        codec = create_codec(CodecSpec(CodecName.TOP_K, entry_count, value_bits=1))
        size = codec.get_encoded_bytes(parameter_count)
        candidates.append(DeltaRecommendation(entry_count, size, size / bytes_per_second))

    def estimate_seconds(item: DeltaRecommendation) -> float:
        return _MEASURED_ROUNDS[item.entries_per_chunk] * (round_seconds + item.download_seconds)

    return min(candidates, key=estimate_seconds)
