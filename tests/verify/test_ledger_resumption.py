"""An interrupted download of a ledger continues, and verifies its staged entries."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.protocol.replies import UnavailableError
from roundledger.verify.exporting import export_ledger
from roundledger.verify.exporting.export_directory import ExportDirectory
from tests.ledger.script import LedgerScript


class LedgerServer:
    """It stands for a session. It serves one entry per call, up to `last_index`."""

    replica_names = ()

    def __init__(self, entries, last_index):
        self.entries, self.last_index, self.served_indexes = entries, last_index, []

    async def call(self, names, endpoint, request, verify_reply):
        if request.first_index > self.last_index:
            raise UnavailableError("the server is down")
        self.served_indexes.append(request.first_index)
        return SimpleNamespace(entries=[self.entries[request.first_index - 1]])


@pytest.mark.parametrize(
    ("fault", "expected_indexes"),
    [
        (None, range(7, 11)),
        ("damage", range(3, 11)),
        ("forgery", [*range(7, 11), *range(1, 11)]),
        ("earlier_end", []),
    ],
)
def test_interrupted_download_continues(tmp_path, monkeypatch, fault, expected_indexes):
    monkeypatch.setattr(export_ledger, "SEGMENT_BYTES", 1)
    script = LedgerScript(4, auditors=())
    early_link = script.state.link
    for index in range(4, 10):
        script.enroll(index)
    entries, directory = script.encoded_entries, ExportDirectory(tmp_path, script.keyed_run.run)

    def download_ledger(server, as_of):
        asyncio.run(export_ledger.download_ledger(server, directory, None, as_of))

    served = [b"forged", *entries[1:]] if fault == "forgery" else entries
    with pytest.raises(UnavailableError):
        download_ledger(LedgerServer(served, 6), script.state.link)
    assert not directory.list_segment_paths()
    staging = ExportDirectory(tmp_path / export_ledger.STAGING_NAME, directory.run)
    if fault == "damage":
        staging.get_segment_path(3).write_bytes(b"torn")

    as_of = early_link if fault == "earlier_end" else script.state.link
    download_ledger(server := LedgerServer(entries, 10), as_of)

    assert server.served_indexes == list(expected_indexes)
    assert len(directory.list_segment_paths()) == as_of.log_index
    stored = [entry for n in range(as_of.log_index) for entry in directory.read_segment(n + 1)]
    assert stored == entries[: as_of.log_index]
    assert not staging.root.exists()
