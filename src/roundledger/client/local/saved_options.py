"""The invites and options with which `join` or `audit` last started, to continue without them."""

import os
from pathlib import Path
from typing import Self

from msgspec import field
from msgspec.structs import replace

from roundledger.client.local.machine import ResourceLimits
from roundledger.client.local.state_directory import iterate_default_roots
from roundledger.protocol.encoding import MEBIBYTE, Message
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_record_file, write_record_file

_FILE_KIND = "volunteer-options"
_BYTES_PER_MEGABIT = 125_000
_GPU_VARIABLES = ("CUDA_VISIBLE_DEVICES", "CUDA_DEVICE_ORDER")


class VolunteerOptions(Message, frozen=True, kw_only=True):
    """The fields have the names and units of the command's options."""

    invites: tuple[str, ...]
    # None: audit if the invite has that role.
    audit: bool | None = None
    cpu_cores: float = 1.0
    device: str = "auto"
    upload_mbit: float | None = None
    download_mbit: float | None = None
    cache_mib: int | None = None
    max_audits_per_round: float | None = None
    # Whether all keys are in the directory of this file, and not in each invite's default one.
    holds_all_keys: bool = False
    name: str | None = None
    team: str | None = None
    # The values of `_GPU_VARIABLES` at the last start, which determine what `device` selects.
    gpu_variables: dict[str, str] = field(default_factory=dict)

    def __repr__(self) -> str:
        return "VolunteerOptions()"  # An invite is a secret.

    def override_fields(self, **values: object) -> Self:
        """A value of None leaves its field as it is."""
        return replace(self, **{name: item for name, item in values.items() if item is not None})

    def build_limits(self) -> ResourceLimits:
        upload, download = self.upload_mbit, self.download_mbit
        return ResourceLimits(
            cpu_cores=self.cpu_cores,
            upload_bytes_per_second=upload and upload * _BYTES_PER_MEGABIT,
            download_bytes_per_second=download and download * _BYTES_PER_MEGABIT,
            cache_bytes=self.cache_mib and self.cache_mib * MEBIBYTE,
        )


def save_options(directory: Path, command: str, options: VolunteerOptions) -> None:
    gpu_variables = {name: os.environ[name] for name in _GPU_VARIABLES if name in os.environ}
    options = replace(options, gpu_variables=gpu_variables)
    write_record_file(directory / f"{command}.options", _FILE_KIND, options, is_secret=True)


def find_options_path(directory: Path | None, *commands: str) -> Path:
    """Return the latest file of any of `commands`, in `directory` or else in a default one."""
    roots = iterate_default_roots()
    directories = [directory] if directory else [item for root in roots for item in root.glob("*")]
    paths = [item / f"{command}.options" for item in directories for command in commands]
    if not (paths := [path for path in paths if os.access(path, os.F_OK)]):
        raise ConfigurationError(
            f"no earlier start is saved in {directory or 'the default state directories'}; run "
            f"`roundledger {commands[0]} INVITE`, or name its directory with --state-directory"
        )
    return max(paths, key=lambda path: path.stat().st_mtime_ns)


def load_options(directory: Path | None, command: str) -> tuple[Path, VolunteerOptions]:
    path = find_options_path(directory, command)
    return path.parent, read_record_file(path, _FILE_KIND, VolunteerOptions, is_secret=True)
