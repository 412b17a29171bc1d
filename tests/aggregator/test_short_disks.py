"""Space that rollbacks and other containers take from a short disk."""

import asyncio
import socket

import pytest

from roundledger.storage import disk
from tests.aggregator.cluster import Cluster, run_simulated

HOST_COUNT, ROUND_COUNT = 12, 6


@run_simulated
async def test_recomputed_rounds_fit_where_their_abandoned_uploads_were():
    cluster = await Cluster(HOST_COUNT, 4000).start()
    await cluster.run_rounds(ROUND_COUNT)
    await asyncio.sleep(1)
    for index in cluster.indexes:
        required_bytes = cluster.get_metric(index, "disk_required_bytes")
        cluster.disks[index].capacity_bytes = cluster.disks[index].get_used_bytes() + required_bytes
    cluster.replica.convict_participant(0)
    for _ in range(ROUND_COUNT):
        if not cluster.state.open_round:
            cluster.replica.open_round()
        await asyncio.sleep(1)
        await cluster.run_rounds(1)
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    await cluster.check_all_rounds(0)


@pytest.mark.skipif(not disk.BOOT_ID_PATH.exists(), reason="only Linux has containers")
def test_containers_recognize_a_shared_volume(tmp_path, monkeypatch):
    expected = disk.identify_file_system(tmp_path)
    monkeypatch.setattr(socket, "gethostname", lambda: "another-container")
    assert disk.identify_file_system(tmp_path) == expected
