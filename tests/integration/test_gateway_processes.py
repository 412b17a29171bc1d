"""Gateway processes serve a node's clients over TLS, are replaced, and end with it."""

import asyncio
import signal
import ssl
from urllib.parse import urlsplit

import psutil

from roundledger.harness.local_run import start_local_run
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RoundSettings, RunSettings
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.config import SERVER_IDENTITY_FILE, NodeSettings
from roundledger.server.replica.settings import ReplicaSettings
from tests.cluster.support import SYNTHETIC_TRAINING, TIMEOUT_SECONDS, ProcessRun
from tests.harness.test_processes import is_running
from tests.simulation.loop import wait_until
from tests.support.runs import TEST_TEXT

NAME = "replica-0"
HOST_COUNT = 4
SETTINGS = RunSettings(
    training=SYNTHETIC_TRAINING,
    rounds=RoundSettings(
        round_seconds=TIMEOUT_SECONDS,
        window_seconds=0.2,
        start_host_count=HOST_COUNT,
        seal_when_complete=True,
    ),
    cluster=ClusterSettings(replica_count=1, beacon_length=4096, tls_on_loopback=True),
    nodes=NodeSettings(
        replica=ReplicaSettings(gateway_count=2), aggregator=AggregatorSettings(gateway_count=1)
    ),
)


async def wait_for_metrics(port, **minima):
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
            writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
            lines = (await reader.read()).decode().splitlines()
            writer.close()
            values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("roundledger_"))
            if all(float(values.get(f"roundledger_{key}", 0)) >= x for key, x in minima.items()):
                return
            await asyncio.sleep(0.1)


async def wait_for_rounds(test_run):
    last_round = test_run.observer.state.head_round + 3
    await test_run.wait_for_state(lambda state: state.final_round >= last_round)


async def wait_for_condition(condition):
    return await wait_until(condition, 1000 * TIMEOUT_SECONDS, interval_ms=100)


async def check_gateways(test_run):
    cluster = test_run.cluster
    port, replica = urlsplit(cluster.node_urls[NAME]).port, psutil.Process(cluster.get_pids()[NAME])

    def count_clients(process, port=port):
        connections = process.net_connections("tcp")
        return sum(item.laddr.port == port and bool(item.raddr) for item in connections)

    await wait_for_metrics(port, gateway_processes=2)
    aggregator_port = urlsplit(cluster.node_urls["aggregator-0"]).port
    await wait_for_metrics(aggregator_port, gateway_processes=1)
    await test_run.start_hosts(HOST_COUNT, is_auditor=True)
    await wait_for_rounds(test_run)
    gateways = replica.children()
    await wait_for_condition(lambda: all(map(count_clients, gateways)))
    await wait_for_metrics(port, http_connections=HOST_COUNT, gateway_cpu_seconds_total=0.01)

    (aggregator_gateway,) = psutil.Process(cluster.get_pids()["aggregator-0"]).children()
    assert count_clients(aggregator_gateway, aggregator_port)
    aggregator_gateway.kill()
    gateways[0].kill()
    # A gateway that is still ending would take the next connection with it.
    killed_pids = aggregator_gateway.pid, gateways[0].pid
    await wait_for_condition(lambda: not any(map(psutil.pid_exists, killed_pids)))
    await wait_for_metrics(aggregator_port, gateway_processes=1, gateway_restarts_total=1)
    await wait_for_metrics(port, gateway_processes=2, gateway_restarts_total=1)
    await wait_for_rounds(test_run)
    assert "gateway-" in cluster.nodes[NAME].log_path.read_text()

    async def fetch_certificate():
        return await asyncio.to_thread(ssl.get_server_certificate, ("127.0.0.1", port))

    old_certificate, other_path = await fetch_certificate(), cluster.nodes["aggregator-0"].directory
    renewal = (other_path / SERVER_IDENTITY_FILE).read_bytes()
    (cluster.nodes[NAME].directory / SERVER_IDENTITY_FILE).write_bytes(renewal)
    gateways = replica.children()
    for process in (replica, *gateways):
        process.send_signal(signal.SIGHUP)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while old_certificate in [await fetch_certificate() for _ in range(4)]:  # noqa: ASYNC110
            await asyncio.sleep(0.1)

    assert all(map(is_running, gateways))
    gateways[0].suspend()
    cluster.kill_nodes(NAME)
    await wait_for_condition(lambda: not any(map(is_running, gateways)))


def test_gateways_serve_the_clients_and_follow_their_replica(tmp_path):
    async def run_scenario():
        async with start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run:
            await check_gateways(ProcessRun(local_run, []))

    owner = create_run(tmp_path, SETTINGS, text=TEST_TEXT)
    asyncio.run(run_scenario())
