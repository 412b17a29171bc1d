"""Slow senders at many addresses hold a replica's memory for bodies."""

import asyncio

from yarl import URL

from roundledger.network.settings import HttpSettings
from roundledger.owner.requests import issue_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RunSettings, TrainingSettings
from roundledger.protocol.orders import Revoke
from roundledger.server.config import NodeSettings
from tests.network.support import build_request
from tests.network.test_limits import open_connections  # noqa: F401
from tests.support.commands import start_cluster, wait_for_status
from tests.support.runs import TEST_TEXT


def test_slow_senders_do_not_delay_a_large_order(tmp_path, open_connections):  # noqa: F811
    settings = RunSettings(
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 64}),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
        nodes=NodeSettings(HttpSettings(max_small_body_bytes=100_000, stall_timeout_ms=600_000)),
    )
    owner = create_run(path := tmp_path / "run", settings, text=TEST_TEXT)
    owner.create_invitations(2000)
    head = build_request("POST", "/v1/orders", {"Content-Length": 10_000})
    with start_cluster(path):
        port = URL(owner.directory.read_urls().urls["replica-0"]).port
        for index in range(20):
            open_connections(port, 1, head, f"127.0.1.{1 + index}")
        wait_for_status(path, lambda status: status["is_serving"])
        [order], _ = asyncio.run(issue_orders(owner, [Revoke(tuple(range(2000)))]))
        wait_for_status(path, lambda item: item["last_order_number"] == order.body.sequence_number)
