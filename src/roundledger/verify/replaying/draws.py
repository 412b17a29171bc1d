"""Checks the audit draws of a ledger, whose secrets come later in it."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Protocol

from roundledger.ledger.audits.draw_check import DrawChecker, RevealedBeacon
from roundledger.ledger.state import LedgerState
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Command, Entry, RenewBeacon, RevealBeacon
from roundledger.verify.reporting import label_errors

# Two array headers, a time and a string header precede the tag, also in their longest encodings.
_MAX_TAG_END = 32


class SegmentSource(Protocol):
    def iterate_segments(self, first_index: int, last_index: int) -> Iterator[Sequence[bytes]]: ...


def _decode_candidate(entry: bytes, log_index: int, tag: bytes) -> Command | None:
    """Return None, without decoding, for most entries that cannot have the command tag `tag`."""
    if tag not in entry[:_MAX_TAG_END]:
        return None
    with label_errors(f"ledger entry {log_index}"):
        return decode(entry, Entry).command


class SpanDraws:
    """Checks the draws from `state` on, with the reveals up to `last_index`.

    It reads the same segment files as the later spans, which authenticate every entry in them.
    """

    def __init__(self, source: SegmentSource, state: LedgerState, last_index: int) -> None:
        self._state = state
        values = self._iterate_reveals(source, state.log_index + 1, last_index)
        beacon = RevealedBeacon(state, values if state.rules.draws_at_acceptance else ())
        self.checker = DrawChecker(state, beacon.get_value)

    def check_entries(self, entries: Iterable[bytes]) -> Iterator[bytes]:
        """Yield `entries`. The caller applies each to the state before it takes the next."""
        for entry in entries:
            log_index = self._state.log_index + 1
            if isinstance(command := _decode_candidate(entry, log_index, b"draw"), DrawAudits):
                with label_errors(f"ledger entry {log_index}"):
                    self.checker.check_draws(command)
            yield entry

    def _iterate_reveals(
        self, source: SegmentSource, first_index: int, last_index: int
    ) -> Iterator[Digest]:
        entries = chain.from_iterable(source.iterate_segments(first_index, last_index))
        for log_index, entry in enumerate(entries, first_index):
            match _decode_candidate(entry, log_index, b"beacon"):
                case RevealBeacon(value):
                    yield value
                case RenewBeacon(retired_values=values):
                    yield from values
