"""The tree of weight versions that a client knows, and the deltas that lead between them."""

from collections.abc import Iterable
from typing import NamedTuple

from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import Assignment

MAX_LINK_COUNT = 1024


class Version(NamedTuple):
    """The weights that a round produced. The initial weights have round 0."""

    round_number: int
    weights_digest: Digest


class Link(NamedTuple):
    parent: Version
    stripe_deltas: tuple[Digest, ...]
    stripe_weights: tuple[Digest, ...]


class DeltaStep(NamedTuple):
    """Add (`sign` 1) or subtract (`sign` -1) the delta of a round to obtain `result`."""

    round_number: int
    stripe_deltas: tuple[Digest, ...]
    sign: int
    result: Version


class Lineage:
    """Deltas are exact integers, so a path can also lead backwards, out of an abandoned branch."""

    def __init__(self) -> None:
        self.links: dict[Version, Link] = {}

    def add_assignment(self, assignment: Assignment) -> None:
        if assignment.parent_digest is not None:
            parent = Version(assignment.round_number - 2, assignment.parent_digest)
            link = Link(parent, assignment.stripe_deltas, assignment.stripe_weights)
            self._add_link(Version(assignment.round_number - 1, assignment.base_digest), link)

    def add_commit(self, commit: CommittedRound) -> None:
        stripe_weights = tuple(result.weights for result in commit.results)
        stripe_deltas = tuple(result.delta for result in commit.results)
        version = Version(commit.round_number, compute_merkle_root(stripe_weights))
        parent = Version(commit.round_number - 1, commit.parent_digest)
        self._add_link(version, Link(parent, stripe_deltas, stripe_weights))

    def find_path(
        self, sources: Iterable[Version], target: Version
    ) -> tuple[Version, list[DeltaStep]] | None:
        """Return the source that is closest to `target`, and the steps from it."""
        paths = [
            (source, steps)
            for source in sources
            if (steps := self._list_steps(source, target)) is not None
        ]
        return min(paths, key=lambda path: len(path[1]), default=None)

    def _list_steps(self, source: Version, target: Version) -> list[DeltaStep] | None:
        backward, forward = [], []
        while source != target:
            later = max(source, target)
            link = self.links.get(later)
            if link is None:
                return None
            if later == source:
                backward.append(DeltaStep(later.round_number, link.stripe_deltas, -1, link.parent))
                source = link.parent
            else:
                forward.append(DeltaStep(later.round_number, link.stripe_deltas, 1, later))
                target = link.parent
        return backward + forward[::-1]

    def _add_link(self, version: Version, link: Link) -> None:
        self.links.pop(version, None)
        self.links[version] = link

    def discard_old_links(self) -> None:
        while len(self.links) > MAX_LINK_COUNT:
            del self.links[next(iter(self.links))]
