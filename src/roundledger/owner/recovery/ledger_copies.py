"""Selects the entries of a lost run's ledger that `restore` applies."""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import islice

from roundledger.owner.recovery.history_directory import iterate_stored_entries
from roundledger.owner.recovery.sources import Source
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Run


@dataclass(frozen=True)
class LedgerCopy:
    """The entries of `base` up to its last certified link, followed by those of `source`."""

    source: Source
    base: "LedgerCopy | None"
    # Those of the certificates' links that its hash chain contains.
    links: frozenset[ChainLink] = frozenset()
    # The number of usable entries. None: all that `source` has.
    entry_count: int | None = None
    # Restored replicas append empty entries, which the lost ledger did not have.
    command_count: int = 0

    @property
    def certified_index(self) -> int:
        return max((link.log_index for link in self.links), default=0)

    @property
    def rank(self) -> tuple[int, int]:
        return self.certified_index, self.command_count

    def iterate_entries(self) -> Iterator[bytes]:
        return islice(self._iterate_all_entries(), self.entry_count)

    def _iterate_all_entries(self) -> Iterator[bytes]:
        base_count, entry = self.base.certified_index if self.base else 0, None
        for entry in islice(self.base.iterate_entries() if self.base else (), base_count):
            yield entry
        # A certified entry has its leader's time, so another history has a different one.
        if (ledger := self.source.ledger) and (
            not self.base or next(iterate_stored_entries(ledger, base_count), entry) == entry
        ):
            yield from iterate_stored_entries(ledger, base_count + 1)


def select_ledger(
    run: Run, sources: Sequence[Source], links: Collection[ChainLink]
) -> LedgerCopy | None:
    """Return the longest authentic ledger, or None if no source reaches any of `links`.

    A source that lacks early entries continues another one.
    """
    copies = [_inspect_ledger(run, LedgerCopy(i, None), links) for i in sources if i.ledger]
    incomplete = [item.source for item in copies if _has_later_segments(item)]
    best = max((item for item in copies if item.links), key=lambda item: item.rank, default=None)
    while best:
        extended = (_inspect_ledger(run, LedgerCopy(item, best), links) for item in incomplete)
        if (longest := max([best, *extended], key=lambda item: item.rank)) is best:
            break
        best = longest
    return best


def _has_later_segments(copy: LedgerCopy) -> bool:
    paths = copy.source.ledger.list_segment_paths() if copy.source.ledger else []
    return any(int(path.stem) > (copy.entry_count or 0) for path in paths)


def _inspect_ledger(run: Run, copy: LedgerCopy, links: Collection[ChainLink]) -> LedgerCopy:
    """Only a certificate authenticates the entries that another party has stored."""
    digest, command_count, found = run.run_id, 0, set[ChainLink]()
    entry_count = usable_command_count = 0
    for log_index, entry in enumerate(copy.iterate_entries(), 1):
        digest = extend_chain(digest, entry)
        command_count += bool(entry)
        if is_certified := (link := ChainLink(log_index, digest)) in links:
            found.add(link)
        if is_certified or copy.source.is_trusted:
            entry_count, usable_command_count = log_index, command_count
    return replace(
        copy, links=frozenset(found), entry_count=entry_count, command_count=usable_command_count
    )
