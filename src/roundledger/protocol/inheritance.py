"""What a successor's first orders take over from its ancestors, besides the participants."""

from fractions import Fraction

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Record, Unsigned
from roundledger.protocol.enrollment import InviteId, SignUpLink
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.profiles import Profile

# `hand-over` checks the count before it ends a run.
MAX_INHERITED_KEYS = 500_000
# Of each file that holds them. A key takes under 750 bytes; the rest is for late enrollments.
MAX_INHERITANCE_BYTES = 1024 * MAX_INHERITED_KEYS


class Credit(Record, frozen=True):
    """A key's final work."""

    round_count: Unsigned = 0
    executed_step_count: Unsigned = 0
    audited_step_count: Unsigned = 0


def convert_credit(credit: Credit, step_ratio: Fraction) -> Credit:
    step_counts = credit.executed_step_count, credit.audited_step_count
    return Credit(credit.round_count, *(round(step_ratio * count) for count in step_counts))


class CreditLoss(Record, frozen=True):
    """What the executor or a passer of a final fake has lost by its proof."""

    slot: Slot
    participant_index: ParticipantField
    credit: Credit


class AncestorKey(Record, frozen=True):
    """A key that an ancestor has enrolled, whether or not the successor admits it."""

    participant_index: ParticipantField
    invite_id: InviteId | None
    link_id: InviteId | None = None
    credit: Credit = Credit()
    profile: Profile = Profile()
    is_profile_hidden: bool = False


class Inheritance(NamedRecord, frozen=True, kw_only=True):
    # Of the parent's invites that name only an index, all are valid but these and those of `keys`.
    # None: none is valid.
    barred_indexes: tuple[ParticipantField, ...] | None = None
    # The ancestors' final fakes whose losses the credit of `keys` includes.
    deducted_slots: tuple[Slot, ...] = ()
    keys: tuple[AncestorKey, ...] = ()
    # Those that `keys` name.
    links: tuple[SignUpLink, ...] = ()
    # Of unredeemed invites and of links.
    revoked_ids: tuple[InviteId, ...] = ()
    # The runs whose other invites and links are valid from this order on.
    run_ids: tuple[Digest, ...] = ()


class Inherit(Record, frozen=True, tag="inherit"):
    """One part of the inheritance. Links precede their keys, and the last part has the run ids."""

    inheritance: Inheritance
