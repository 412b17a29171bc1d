"""Creates several files in a directory so that an interrupted command can simply be repeated."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.disk import FileDisk, lock_directory
from roundledger.storage.local_files import write_file

# It is deleted with all its content, so no other program may use the name.
STAGING_NAME = ".roundledger-incomplete"
# While it exists, the files that have left the staging directory belong to the interrupted command.
_MARKER_NAME = f"{STAGING_NAME}/publishing"
_FILES_NAME = f"{STAGING_NAME}/files"


def check_unused(directory: Path, names: Sequence[str]) -> None:
    """Raise if creating `names` would replace a file. The last of them marks completion."""
    is_interrupted = (directory / _MARKER_NAME).exists()
    for name in reversed(names[-1:] if is_interrupted else names):
        if (directory / name).exists():
            raise ConfigurationError(f"{directory / name} already exists; choose a new directory")


@contextmanager
def stage_files(directory: Path, names: Sequence[str]) -> Iterator[Path]:
    """Yield an empty directory. If the block succeeds, its `names` move to `directory` in order."""
    with lock_directory(directory / STAGING_NAME):
        check_unused(directory, names)
        disk = FileDisk(directory)
        for path in (directory / name for name in (_FILES_NAME, *names)):
            if path.is_dir():
                shutil.rmtree(path)
            path.unlink(missing_ok=True)
        (directory / _FILES_NAME).mkdir()
        yield directory / _FILES_NAME
        write_file(directory / _MARKER_NAME, b"")
        for name in names:
            if (directory / _FILES_NAME / name).exists():
                disk.rename_file(f"{_FILES_NAME}/{name}", name)
        disk.delete_file(_MARKER_NAME)
    shutil.rmtree(directory / STAGING_NAME)
