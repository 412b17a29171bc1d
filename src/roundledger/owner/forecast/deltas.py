"""The size of a top_k delta that reaches a loss soonest."""

from msgspec import Struct

from roundledger.owner.forecast.pace import Links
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
    links: Links,
) -> DeltaRecommendation:
    """Assume that each round grows by the time in which all participants download the delta."""
    candidates = []
    for entry_count in _MEASURED_ROUNDS:
        codec = create_codec(CodecSpec(CodecName.TOP_K, entry_count, value_bits=1))
        size = codec.get_encoded_bytes(parameter_count)
        seconds = links.compute_download_seconds(size, participant_count)
        candidates.append(DeltaRecommendation(entry_count, size, seconds))

    def estimate_seconds(item: DeltaRecommendation) -> float:
        return _MEASURED_ROUNDS[item.entries_per_chunk] * (round_seconds + item.download_seconds)

    return min(candidates, key=estimate_seconds)
