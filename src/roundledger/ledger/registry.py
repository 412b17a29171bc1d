"""The part of the ledger state with sign-up links, profiles and what ancestors have left."""

from msgspec import Struct, field

from roundledger.protocol.contributions import Slot
from roundledger.protocol.enrollment import SignUpLink
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import AncestorKey, CreditLoss
from roundledger.protocol.profiles import EMPTY_PROFILE, Profile


class LinkUse(Struct):
    link: SignUpLink
    participant_indexes: list[ParticipantIndex] = field(default_factory=list)


class ProfileState(Struct, frozen=True, array_like=True, gc=False):
    profile: Profile = EMPTY_PROFILE
    change_count: int = 0
    is_hidden: bool = False

    @property
    def public_profile(self) -> Profile:
        return EMPTY_PROFILE if self.is_hidden else self.profile


_DEFAULT_PROFILE_STATE = ProfileState()


class Registry(Struct):
    # By link id: those that have admitted a key. `revoked_invites` has the ids of closed ones.
    links: dict[bytes, LinkUse] = field(default_factory=dict)
    profiles: dict[ParticipantIndex, ProfileState] = field(default_factory=dict)
    ancestor_keys: dict[ParticipantIndex, AncestorKey] = field(default_factory=dict)
    # The invite ids of `ancestor_keys`, as a set in insertion order.
    spent_invites: dict[bytes, None] = field(default_factory=dict)
    # The ancestors whose invites and links are valid.
    ancestor_run_ids: list[bytes] = field(default_factory=list)
    # Of this run's final fakes.
    credit_losses: list[CreditLoss] = field(default_factory=list)
    # The ancestors' final fakes whose losses the credit of `ancestor_keys` includes.
    deducted_slots: list[Slot] = field(default_factory=list)

    def get_profile_state(self, participant_index: ParticipantIndex) -> ProfileState:
        return self.profiles.get(participant_index, _DEFAULT_PROFILE_STATE)

    def list_link_indexes(self, link_id: bytes) -> list[ParticipantIndex]:
        return use.participant_indexes if (use := self.links.get(link_id)) else []
