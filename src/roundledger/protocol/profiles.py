"""The display name and the team that a volunteer chooses."""

import unicodedata
from typing import Annotated

import msgspec

from roundledger.protocol.encoding import NamedRecord, Positive, Record
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.signatures import NamedStatement, Signed

MAX_NAME_CHARACTERS = 40
# Of one key in one run, because each is a ledger entry. A key can always clear its profile.
MAX_PROFILE_CHANGES = 32
Name = Annotated[str, msgspec.Meta(max_length=MAX_NAME_CHARACTERS)]


class Profile(NamedRecord, frozen=True, kw_only=True):
    name: Name = ""
    team: Name = ""


EMPTY_PROFILE = Profile()


class ProfileChange(NamedStatement, frozen=True, kw_only=True):
    DOMAIN = "profile-change"

    # From 1 on and without gaps, so that nobody can replay an earlier change.
    change_number: Positive
    participant_index: ParticipantField
    profile: Profile


class RecordProfile(Record, frozen=True, tag="profile"):
    change: Signed[ProfileChange]


class ProfileVisibility(NamedRecord, frozen=True, kw_only=True):
    is_hidden: bool = False
    participant_indexes: tuple[ParticipantField, ...]


class SetProfileVisibility(Record, frozen=True, tag="set_profile_visibility"):
    """The owner's order that hides the names and teams of keys, or shows them again."""

    visibility: ProfileVisibility


def normalize_name(text: str, parameter_name: str) -> str:
    """Return a pasted `text` without invisible format characters and surplus whitespace."""
    visible = "".join(char for char in text if unicodedata.category(char) != "Cf")
    name = " ".join(unicodedata.normalize("NFC", visible).split())
    if len(name) > MAX_NAME_CHARACTERS or not name.isprintable():
        raise ConfigurationError(
            f"{parameter_name} must be at most {MAX_NAME_CHARACTERS} printable characters, "
            f"not {text!r:.100}"
        )
    return name


def verify_profile_text(profile: Profile) -> None:
    """Replicas check this, and the transition does not: it depends on the Unicode version."""
    for text in profile.name, profile.team:
        if not text.isprintable() or text != " ".join(text.split()):
            raise VerificationError(f"{text!r} has unprintable characters or surplus whitespace")
