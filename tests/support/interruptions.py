"""Ends a command at a chosen write."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from roundledger.storage.disk import FileDisk


class InterruptionError(Exception):
    pass


@contextmanager
def interrupt_rename(name):
    """Expect the block to end just before it publishes the staged file or marker `name`."""
    rename_file = FileDisk.rename_file

    def rename_unless_interrupted(disk, source, target):
        if target == name and (name == "publishing" or not source.endswith(".tmp")):
            raise InterruptionError
        rename_file(disk, source, target)

    with (
        patch.object(FileDisk, "rename_file", rename_unless_interrupted),
        pytest.raises(InterruptionError),
    ):
        yield
