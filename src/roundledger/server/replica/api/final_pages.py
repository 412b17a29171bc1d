"""A final round as buffers, from which a page or one host's work takes microseconds to read."""

from array import array
from bisect import bisect_left, bisect_right
from typing import Self

from msgspec import Struct

from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.history import FinalContribution, FinalRound, StruckContribution

CONTRIBUTIONS_PER_CHUNK = 256


def _view_integers(data: bytes) -> memoryview:
    return memoryview(data).cast("q")


class FinalPages(Struct, frozen=True):
    # Each encodes consecutive contributions.
    chunks: tuple[bytes, ...]
    # Both are ascending. The second has an element for each counted pass.
    host_indexes: bytes
    auditor_indexes: bytes
    reexecuted_count: int
    struck: tuple[StruckContribution, ...]

    @classmethod
    def from_round(cls, final_round: FinalRound) -> Self:
        items, size = final_round.contributions, CONTRIBUTIONS_PER_CHUNK
        return cls(
            tuple(encode(items[start : start + size]) for start in range(0, len(items), size)),
            array("q", [item.host_index for item in items]).tobytes(),
            array("q", sorted([i for item in items for i in item.auditor_indexes])).tobytes(),
            sum([item.is_reexecuted for item in items]),
            final_round.struck,
        )

    def count_contributions(self) -> int:
        return len(_view_integers(self.host_indexes))

    def list_contributions(self, start: int, stop: int) -> list[FinalContribution]:
        first_chunk, skipped_count = divmod(start, CONTRIBUTIONS_PER_CHUNK)
        chunks = self.chunks[first_chunk : (stop - 1) // CONTRIBUTIONS_PER_CHUNK + 1]
        items = [item for chunk in chunks for item in decode(chunk, list[FinalContribution])]
        return items[skipped_count : skipped_count + stop - start]

    def find_contribution(self, host_index: int) -> FinalContribution | None:
        offset = bisect_left(_view_integers(self.host_indexes), host_index)
        items = self.list_contributions(offset, offset + 1)
        return items[0] if items and items[0].host_index == host_index else None

    def count_passes(self, auditor_index: int) -> int:
        indexes = _view_integers(self.auditor_indexes)
        return bisect_right(indexes, auditor_index) - bisect_left(indexes, auditor_index)
