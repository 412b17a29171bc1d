"""The part of the ledger state that concerns other runs."""

from msgspec import Struct, field

from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.history import Advisory
from roundledger.protocol.identifiers import LogIndex, ParticipantIndex
from roundledger.protocol.manifest import Manifest, ParentLink
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.related_runs import KeyVerdict
from roundledger.protocol.signatures import PublicKey, Signed


class Ancestor(Struct, frozen=True):
    link: ParentLink
    # As the manifest of its successor names them.
    owner_key: PublicKey
    urls: tuple[str, ...]
    status: AncestorStatus | None = None
    # The `as_of` of its latest own statement. 0: only a nearer ancestor has reported on it.
    as_of_index: int = 0
    # The `verdict_id` of each false pass of a later run that it has logged.
    recounted_ids: tuple[tuple[bytes, int, int], ...] = ()
    # What reports have stated before the ancestor had a `status`.
    early_advisories: tuple[Advisory, ...] = ()
    early_withdrawals: tuple[Withdraw, ...] = ()
    # Those that omit the continued round. They concern only the ancestor's own checkpoints.
    other_withdrawals: tuple[Withdraw, ...] = ()

    @property
    def is_closed(self) -> bool:
        return self.status is not None and self.status.is_closed


class ImportedVerdict(Struct):
    verdict: KeyVerdict
    log_index: LogIndex
    # It convicts its key when that enrolls.
    is_pending: bool
    # An ancestor has granted a probation for it, which a restore may have lost.
    is_probation: bool = False


class RelatedRuns(Struct):
    # The parent first. It ends with the first ancestor on which nobody has reported, if any.
    ancestors: list[Ancestor]
    verdicts: dict[ParticipantIndex, list[ImportedVerdict]] = field(default_factory=dict)
    # Both by run id. A report with fewer key replacements may be signed by keys that leaked.
    key_replacement_counts: dict[bytes, int] = field(default_factory=dict)
    closings: dict[bytes, Signed[ClosingStatement]] = field(default_factory=dict)
    # By run id: the `additions` of its latest report.
    additions: dict[bytes, tuple[Signed[Order], ...]] = field(default_factory=dict)
    # By run id: the sorted names of the nodes that any of its reports lists as removed.
    removed_names: dict[bytes, tuple[str, ...]] = field(default_factory=dict)


def create_related_runs(manifest: Manifest) -> RelatedRuns:
    owner_key, link = manifest.parent_owner_key or manifest.owner_key, manifest.parent
    return RelatedRuns([Ancestor(link, owner_key, manifest.parent_urls)] if link else [])
