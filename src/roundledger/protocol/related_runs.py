"""What a run tells its ancestors and its successors about its verdicts."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from roundledger.protocol.certificates import AncestorStatus, Cosigned, Finalization
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord
from roundledger.protocol.enrollment import InviteId
from roundledger.protocol.history import Advisory, Conviction
from roundledger.protocol.inheritance import CreditLoss
from roundledger.protocol.manifest import (
    MAX_REPLICA_COUNT,
    Manifest,
    SignedManifest,
    compute_run_id,
)
from roundledger.protocol.nodes import RemoveNode
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.signatures import NamedStatement, PublicKey, Signed


class KeyVerdict(NamedRecord, frozen=True, kw_only=True):
    """A conviction in run `run_id`. An inherited invite keeps its index, id and key."""

    conviction: Conviction
    has_false_pass: bool = False
    invite_id: InviteId | None = None
    invite_key: PublicKey
    # The participant may have taken part in the parent of run `run_id`.
    is_inherited: bool = False
    # The reporting run has granted a probation for it, which is pending or active.
    is_on_probation: bool = False
    # The conviction precedes the reporting run's hand-over, so its successor inherits the pardon.
    is_pardoned: bool = False
    run_id: Digest

    @property
    def verdict_id(self) -> tuple[Digest, int, int]:
        return self.run_id, self.conviction.log_index, self.conviction.participant_index


class VerdictNotice(NamedStatement, frozen=True, kw_only=True):
    """All fields describe one state of the ledger."""

    DOMAIN = "verdict-notice"

    # The orders that added those of the voters which the manifest lacks. They hold the URLs.
    additions: Annotated[tuple[Signed[Order], ...], Meta(max_length=MAX_REPLICA_COUNT)] = ()
    # Of all rounds, as `withdrawals`.
    advisories: tuple[Advisory, ...] = ()
    credit_losses: tuple[CreditLoss, ...] = ()
    # The runs before the parent, as far as the ledger has logged them.
    earlier_run_ids: tuple[Digest, ...] = ()
    # Of the requested round, if any.
    finalization: Finalization | None = None
    is_retired: bool = False
    key_replacements: tuple[Signed[Order], ...] = ()
    # The run's `remove_node` orders.
    removals: tuple[Signed[Order], ...] = ()
    # The run's own, pardoned or not, and those that it has logged from related runs.
    verdicts: tuple[KeyVerdict, ...] = ()
    withdrawals: tuple[Withdraw, ...] = ()

    @property
    def removed_names(self) -> set[str]:
        actions = (order.body.action for order in self.removals)
        return {item.node.name for item in actions if isinstance(item, RemoveNode)}


class VerdictReport(NamedRecord, frozen=True, kw_only=True):
    """The manifest names the keys that cosign the notice, and its digest is the run id."""

    manifest: SignedManifest
    notice: Cosigned[VerdictNotice]


def build_status(manifest: Manifest, finalization: Finalization) -> AncestorStatus:
    """Return what `finalization` tells a run that continues its checkpoint."""
    owner_key = manifest.parent_owner_key or manifest.owner_key
    return AncestorStatus(
        advisories=finalization.advisories,
        parent=manifest.parent,
        parent_owner_key=owner_key if manifest.parent else None,
        parent_urls=manifest.parent_urls,
        round_number=finalization.round_number,
        run_id=compute_run_id(manifest),
        unaudited_count=finalization.unaudited_count,
        withdrawals=tuple(finalization.withdrawals),
    )


def merge_statuses(held: AncestorStatus, new: AncestorStatus, is_newer: bool) -> AncestorStatus:
    """Advisories and withdrawals accumulate. The counts are the newer ones, until a closing."""
    counts = new if is_newer and not held.is_closed else held
    return replace(
        counts,
        advisories=tuple(dict.fromkeys(held.advisories + new.advisories)),
        withdrawals=tuple(dict.fromkeys(held.withdrawals + new.withdrawals)),
        is_closed=held.is_closed or new.is_closed,
        unaudited_count=max(counts.unaudited_count, new.unaudited_count * new.is_closed),
    )
