"""Commands that rewrite node directories exclude each other."""

import pytest

from roundledger.owner.servers import credentials
from roundledger.protocol.errors import RoundledgerError
from roundledger.storage.disk import lock_directory
from tests.support.commands import create_small_run, run_json


@pytest.mark.parametrize("command", ["add-referee", "keys", "certificate"])
def test_certificates_are_read_only_under_the_lock(tmp_path, monkeypatch, command):
    directory, lock_states = create_small_run(tmp_path, replica_count=1).directory, set()
    original_read = credentials._read_pem

    def read_pem(path):
        try:
            with lock_directory(directory.owner_path):
                lock_states.add("free")
        except RoundledgerError:
            lock_states.add("held")
        return original_read(path)

    monkeypatch.setattr(credentials, "_read_pem", read_pem)
    arguments = ["--output", tmp_path / "order"] if command == "add-referee" else ["referee-0"]
    run_json("amend", command, tmp_path, *arguments)
    assert lock_states == {"held"}
