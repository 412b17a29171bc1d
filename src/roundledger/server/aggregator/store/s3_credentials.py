"""The archive's only source of credentials: one file. No other provider is ever consulted."""

import math
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from botocore.credentials import CredentialProvider, Credentials, ReadOnlyCredentials

from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_file

MAX_FILE_BYTES = 16 * 1024
RELOAD_INTERVAL_SECONDS = 1.0


class _TemporaryCredentials(msgspec.Struct, rename="pascal"):
    """The output of an AWS `credential_process`. Its other fields are ignored."""

    access_key_id: str
    secret_access_key: str
    session_token: str | None = None


def _read_credentials(path: Path, access_key_id: str | None) -> ReadOnlyCredentials:
    data = read_file(path, MAX_FILE_BYTES, is_secret=True)
    if not (text := data.decode("utf-8-sig", errors="replace").strip()):
        raise ConfigurationError(f"secret_key_file {path} is empty")
    if access_key_id:
        return ReadOnlyCredentials(access_key_id, text, None)
    try:
        item = msgspec.json.decode(text, type=_TemporaryCredentials)
    except msgspec.DecodeError as error:
        raise ConfigurationError(
            f"without access_key_id, secret_key_file {path} must hold JSON with AccessKeyId, "
            f"SecretAccessKey and SessionToken: {error}"
        ) from error
    return ReadOnlyCredentials(item.access_key_id, item.secret_access_key, item.session_token)


class FileCredentials(Credentials):
    """Follows a file that an operator's job replaces before its credentials expire."""

    def __init__(self, path: Path, access_key_id: str | None) -> None:
        self._path = path
        self._access_key_id = access_key_id
        self._current = current = _read_credentials(path, access_key_id)
        self._reload_seconds = -math.inf
        super().__init__(current.access_key or "", current.secret_key or "", current.token)

    def get_frozen_credentials(self) -> ReadOnlyCredentials:
        if (now_seconds := time.monotonic()) >= self._reload_seconds:
            self._reload_seconds = now_seconds + RELOAD_INTERVAL_SECONDS
            with suppress(ConfigurationError):  # The job may be writing the file.
                self._current = _read_credentials(self._path, self._access_key_id)
        return self._current


class FileProvider(CredentialProvider):
    METHOD = "secret_key_file"

    def __init__(self, credentials: FileCredentials) -> None:
        self._credentials = credentials

    def load(self) -> FileCredentials:
        return self._credentials
