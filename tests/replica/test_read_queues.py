"""One address's uncached reads delay another's certificate or notice by a few disk reads."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.protocol.api import reads
from roundledger.protocol.api.attestations import GET_LEDGER_NOTICE, LedgerNoticeRead
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import caller_address
from roundledger.server.replica.state import history
from roundledger.server.replica.state.history_records import HistoryDirectory
from tests.replica.cluster import ReplicaCluster

ROUND_COUNT = 12
NONCE = bytes(16)
NOTICES = [(GET_LEDGER_NOTICE, LedgerNoticeRead(NONCE, index + 1)) for index in range(60)]
LISTS = [(reads.LIST_ROUNDS, reads.RoundsRead(i % 6 + 1, max_count=i // 6 + 1)) for i in range(42)]


@pytest.mark.parametrize(
    ("backlog", "endpoint", "request_"),
    [
        (NOTICES, GET_LEDGER_NOTICE, LedgerNoticeRead(NONCE)),
        (LISTS, reads.GET_CERTIFICATE, reads.CertificateRead(round_number=3)),
    ],
    ids=["notices", "lists"],
)
def test_read_passes_the_backlog_of_another_address(monkeypatch, backlog, endpoint, request_):
    cluster, read_record = ReplicaCluster(replica_count=1), HistoryDirectory.read_record
    read_numbers = []

    def count_read(directory, round_number):
        read_numbers.append(round_number)
        return read_record(directory, round_number)

    async def send_request(address, *arguments):
        caller_address.set(address)
        await cluster.nodes["replica-0"].service.dispatch(*arguments)
        return len(read_numbers)

    async def scenario():
        await cluster.finalize_rounds(ROUND_COUNT)
        await cluster.restart_replica("replica-0")
        await cluster.fetch_status("replica-0")
        monkeypatch.setattr(HistoryDirectory, "read_record", count_read)
        tasks = [asyncio.create_task(send_request("a", *item)) for item in backlog]
        while len(read_numbers) < 3:  # noqa: ASYNC110
            await asyncio.sleep(0.0001)
        read_count = await send_request("b", endpoint, request_)
        for task in tasks:
            with suppress(UnavailableError):
                await task
        assert read_count < len(read_numbers) // 4

    monkeypatch.setattr(history, "READ_BATCH_ROUNDS", 2)
    cluster.run_scenario(scenario)
