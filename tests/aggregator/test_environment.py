"""Files and environment variables that are not the aggregator's own."""

import asyncio

import pytest

from roundledger.protocol.encoding import encode
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.snapshot import write_snapshot
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_s3_archive import read_from_fixed_server


@pytest.mark.parametrize(
    "name",
    [
        "final/0000000/Copy of 0000000001.result",
        "final/0000000/0000000001 (1).result",
        "snapshots/copy.state",
        "sums/copy.sum",
        "weights/copy.weights",
    ],
)
@run_simulated
async def test_a_copied_file_is_ignored_and_kept(name):
    cluster = await Cluster().start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    write_snapshot(cluster.disks[0], f"stripe-0/{name}", b"copy")
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    assert cluster.list_files(0, name)


@pytest.mark.parametrize(
    "name", ["AWS_PROFILE", "AWS_CONFIG_FILE", "AWS_USE_FIPS_ENDPOINT", "http_proxy"]
)
def test_the_archive_ignores_the_environment(name, tmp_path, monkeypatch):
    async def read_object():
        async with await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1", 0
        ) as proxy:
            (tmp_path / "config").write_text("not a configuration file")
            values = {
                "AWS_PROFILE": "absent",
                "AWS_CONFIG_FILE": str(tmp_path / "config"),
                "AWS_USE_FIPS_ENDPOINT": "true",
                "http_proxy": f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}",
            }
            monkeypatch.setenv(name, values[name])
            for exemption in "no_proxy", "NO_PROXY":
                monkeypatch.delenv(exemption, raising=False)
            return await read_from_fixed_server(tmp_path, 200, b"data")

    assert asyncio.run(read_object()) == b"data"


@run_simulated
async def test_a_later_format_is_refused_before_any_task_starts():
    cluster = Cluster()
    write_snapshot(cluster.disks[0], "format", encode([99]))
    with pytest.raises(FormatVersionError):
        cluster.start_node(0)
