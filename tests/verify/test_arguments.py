"""Invalid arguments of the Python API raise the documented error type."""

import asyncio

import pytest

from roundledger import ConfigurationError, export_run, replay_export


def test_export_refuses_a_file_as_root(tmp_path):
    path = tmp_path / "file"
    path.write_text("kept")
    with pytest.raises(ConfigurationError, match="is not a directory"):
        asyncio.run(export_run(None, None, path))
    assert path.read_text() == "kept"


def test_replay_refuses_zero_threads(tmp_path):
    with pytest.raises(ConfigurationError, match="thread_count=0"):
        replay_export(tmp_path, thread_count=0)
