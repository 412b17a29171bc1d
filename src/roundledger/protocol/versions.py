"""Refuses programs and stored data of another version.

docs/reference/formats.md lists every format.
"""

from typing import get_args

import msgspec

from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.errors import ConfigurationError

# Of all messages between programs. Raise it whenever an earlier program could misread one.
PROTOCOL_VERSION = 3
# The first release with that version, and the version of the releases that name none over HTTP.
PROTOCOL_RELEASE = "0.4.0"
UNNAMED_PROTOCOL_VERSION = 2
# Of the messages between nodes, and the first release with it. It was 3 in release 0.4.0.
PEER_PROTOCOL_VERSION = 4
PEER_PROTOCOL_RELEASE = "0.5.0"


class FormatVersionError(ConfigurationError):
    """Another release wrote the data. It is not damaged, so nothing may repair or replace it."""


class UnsupportedManifestError(ValueError):
    """The cause of the decoding error for the manifest of a later release."""


class _VersionedArray(msgspec.Struct, array_like=True):
    format_version: int


class _VersionedMap(msgspec.Struct):
    format_version: int


def describe_protocol_mismatch(
    own_name: str,
    other_name: str,
    other_version: int,
    own_version: int = PROTOCOL_VERSION,
    release: str = PROTOCOL_RELEASE,
) -> str:
    """Say which of two programs to upgrade."""
    advice = f"upgrade {other_name} to roundledger {release} and start it again"
    if other_version > own_version:
        advice = f"upgrade {own_name} to the release of {other_name}"
    return (
        f"{other_name} has protocol_version={other_version}, and {own_name} has "
        f"{own_version}; {advice}"
    )


def check_format_version(source: object, version: object, supported_version: object) -> None:
    if version != supported_version:
        raise FormatVersionError(
            f"{source} has format version {version!r:.20}; "
            f"this release reads version {supported_version}"
        )


def get_supported_version(value_type: type[msgspec.Struct]) -> object:
    """Return N, for a type whose first field is `format_version: Literal[N]`."""
    return get_args(msgspec.structs.fields(value_type)[0].type)[0]


def check_encoded_version(source: object, data: Buffer, value_type: type[msgspec.Struct]) -> None:
    """Check `format_version` alone, because the other fields of another version may not decode."""
    if value_type.__struct_config__.array_like:
        version = decode(data, _VersionedArray).format_version
    else:
        version = decode(data, _VersionedMap).format_version
    supported_versions = get_args(msgspec.structs.fields(value_type)[0].type)
    if version not in supported_versions:
        check_format_version(source, version, max(supported_versions))
