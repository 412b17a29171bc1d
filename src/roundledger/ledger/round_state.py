"""The state of one non-final round. Its contributions are rows of the table."""

from collections.abc import Collection, Iterable, KeysView, Mapping
from itertools import chain

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from roundledger.ledger.audits.state import RoundAudits
from roundledger.ledger.table.layout import MISSING, Integers
from roundledger.ledger.table.mappings import SlotContributions
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import Contribution, list_contributions
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound, StruckContribution
from roundledger.protocol.identifiers import (
    ContributionId,
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)


class Base(Struct):
    """The weights on which the hosts of a round compute."""

    # Of the round before, in the lineage or abandoned since. None: the initial checkpoint.
    commit: CommittedRound | None
    stripe_weights: tuple[Digest, ...]
    digest: Digest
    # The entry that set it.
    log_index: LogIndex
    # A disproved update influenced it, so the round's next opening replaces it.
    is_tainted: bool = False


class UpperLevel(Struct, frozen=True):
    """The upper slots of a round. Its first opening fixes them, and no rollback changes them."""

    step_factor: int
    # A set in ascending order. It is empty while the auditors lack the capacity.
    host_indexes: dict[ParticipantIndex, None]
    # What the signature of their headers names.
    named_digest: Digest


class Round(Struct):
    """A round that has opened and is not final. It outlives rollbacks."""

    round_number: RoundNumber
    audits: RoundAudits
    base: Base
    # None if the round has one level.
    upper_level: UpperLevel | None = None
    # Only `lifecycle.advance_phase` changes it.
    phase: Phase = Phase.ABANDONED
    open_index: LogIndex = LogIndex(0)
    opened_ms: int = 0
    deadline_ms: int = 0
    # The per-stripe digests of every base on which it has opened, for audits that survive.
    stripe_weights: dict[bytes, tuple[Digest, ...]] = field(default_factory=dict)

    # Unconvicted hosts with a slot accepted in any epoch. From the first seal on: the roster.
    host_indexes: set[ParticipantIndex] = field(default_factory=set)
    has_roster: bool = False
    # Those that left the roster for good: convicted, or with a varying slot.
    removed_hosts: set[ParticipantIndex] = field(default_factory=set)
    # Unconvicted substitutes with a header accepted in any epoch.
    substitute_indexes: set[ParticipantIndex] = field(default_factory=set)
    # By host index, then by substitute index: the time of the appointment.
    substitutions: dict[ParticipantIndex, dict[ParticipantIndex, int]] = field(default_factory=dict)
    # The inverse, for polls. It keeps the appointments that have ended.
    appointed_hosts: dict[ParticipantIndex, dict[ParticipantIndex, None]] = field(
        default_factory=dict
    )
    # By host index, in order of acceptance. Other modules use only the methods below.
    filled_slots: dict[ParticipantIndex, ContributionId] = field(default_factory=dict)
    # By contribution id: those that left the lineage after a selection or a won challenge, and
    # under revision 1 every substitute's.
    abandoned: dict[ContributionId, Contribution] = field(default_factory=dict)
    # By contribution id. The referee re-executes each before the round is final.
    struck: dict[ContributionId, Contribution] = field(default_factory=dict)
    # By host index: the keys of `abandoned` and `struck`, in order of removal.
    removed_ids: dict[ParticipantIndex, list[ContributionId]] = field(default_factory=dict)

    seal_index: LogIndex | None = None
    commit: CommittedRound | None = None
    window_start_ms: int | None = None
    # The longer of the challenge windows at its first opening and at `window_start_ms`.
    window_ms: int = 0
    loss_micronats: int | None = None

    @property
    def base_digest(self) -> Digest:
        return self.base.digest

    @property
    def is_sealed(self) -> bool:
        return self.seal_index is not None

    @property
    def table(self) -> Table:
        return self.audits.rows.table

    @property
    def contributions(self) -> Mapping[ParticipantIndex, Contribution]:
        return SlotContributions(self.audits.rows, self.filled_slots)

    @property
    def contribution_count(self) -> int:
        return len(self.filled_slots)

    def get_work_factor(self, host_index: ParticipantIndex) -> int:
        """Return the cost of the host's slot, in slots of the lower level."""
        level = self.upper_level
        return level.step_factor if level and host_index in level.host_indexes else 1

    def count_work(self) -> int:
        """Return the cost of the filled slots, in slots of the lower level."""
        if not self.upper_level:
            return len(self.filled_slots)
        return int(self.table.contributions["work_factor"][self.list_rows()].sum())

    def has_contribution(self, host_index: ParticipantIndex) -> bool:
        return host_index in self.filled_slots

    def find_contribution(self, host_index: ParticipantIndex) -> Contribution | None:
        key = self.filled_slots.get(host_index)
        return None if key is None else Contribution(self.audits.rows, key)

    def get_contribution(self, host_index: ParticipantIndex) -> Contribution:
        return Contribution(self.audits.rows, self.filled_slots[host_index])

    def get_filled_hosts(self) -> KeysView[ParticipantIndex]:
        return self.filled_slots.keys()

    def list_rows(self) -> Integers:
        """Return the table's rows of the filled slots, in order of acceptance."""
        return self.table.convert_ids(self.filled_slots.values())

    def list_ordered_rows(self) -> Integers:
        """In order of host index, like the round's contribution tree."""
        return self.list_rows()[np.fromiter(self.filled_slots, np.int64).argsort()]

    def list_audited_rows(self) -> Integers:
        """Return the rows that can have an audit: those of the slots, then the abandoned ones."""
        return np.concatenate((self.list_rows(), self.table.convert_ids(self.abandoned)))

    def iterate_contributions(self) -> Collection[Contribution]:
        """Prefer a query of one field, which needs no object per contribution."""
        return self.contributions.values()

    def list_signed_headers(self) -> list[SignedHeader]:
        return self.table.decode_headers(self.list_rows())

    def list_update_digests(self) -> list[Digest]:
        return [item.body.update_digest for item in self.list_signed_headers()]

    def list_ordered_contributions(self) -> list[Contribution]:
        return list_contributions(self.audits.rows, self.list_ordered_rows())

    def list_ordered_headers(self) -> list[SignedHeader]:
        return self.table.decode_headers(self.list_ordered_rows())

    def list_hosts_involving(self, indexes: Collection[ParticipantIndex]) -> list[ParticipantIndex]:
        """Return the hosts of the filled slots whose host or executor is one of `indexes`."""
        appointed = (self.appointed_hosts.get(index, ()) for index in indexes)
        filled = filter(None, map(self.find_contribution, chain(indexes, *appointed)))
        hosts = {
            item.contribution_id: item.host_index
            for item in filled
            if item.host_index in indexes or item.executor_index in indexes
        }
        return [hosts[key] for key in sorted(hosts)]

    def remove_contribution(self, host_index: ParticipantIndex) -> Contribution:
        """The caller then calls `audits.hooks.record_removal`."""
        return Contribution(self.audits.rows, self.filled_slots.pop(host_index))

    def predict_acceptance(self, signed_headers: Iterable[SignedHeader]) -> "Round":
        """Return a copy in which these admissible headers fill their slots, without any row."""
        slots = (item.body.slot for item in signed_headers)
        filled = [slot.host_index for slot in slots if slot.round_number == self.round_number]
        if not filled:
            return self
        return replace(
            self,
            filled_slots=self.filled_slots | dict.fromkeys(filled, ContributionId(MISSING)),
            host_indexes=self.host_indexes.union(filled),
        )

    def list_unfilled_hosts(self) -> list[ParticipantIndex]:
        return sorted(self.host_indexes - self.filled_slots.keys())

    def list_substituted_rows(self) -> Integers:
        ids = [self.filled_slots[host] for host in self.substitutions if host in self.filled_slots]
        items = self.table.contributions.take(rows := self.table.convert_ids(ids))
        return rows.compress(items["executor"] != items["host"])

    def list_substituted_contributions(self) -> list[Contribution]:
        return list_contributions(self.audits.rows, self.list_substituted_rows())

    def list_records(self, host_index: ParticipantIndex) -> list[Contribution]:
        """Return the host's contributions that the state holds: current, abandoned or struck."""
        records = list(filter(None, [self.find_contribution(host_index)]))
        if ids := self.removed_ids.get(host_index):
            for removed in self.abandoned, self.struck:
                records += [removed[key] for key in ids if key in removed]
        return records

    def select_influential(self, records: Iterable[Contribution]) -> list[Contribution]:
        """Return those of `records` on which a later base can rest: not the abandoned ones."""
        return [
            item
            for item in records
            if item.strike_index or item == self.find_contribution(item.host_index)
        ]

    def list_struck_contributions(self) -> tuple[StruckContribution, ...]:
        return tuple(
            StruckContribution(
                item.signed_header, item.accept_index, item.strike_index, item.finding
            )
            for item in self.struck.values()
            if item.strike_index
        )
