"""The process of one gateway. Its node starts it, and writes a `GatewaySetup` to its input."""

import asyncio
import logging
import math
import os
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import SystemRandom

import psutil
import uvloop

from roundledger.ledger.table.compilation import load_imported_kernels
from roundledger.network import runtime
from roundledger.network.child_processes import exit_with_parent
from roundledger.network.http_pages import Page
from roundledger.network.http_server import HttpServer
from roundledger.network.openapi import OPENAPI_PATH, build_openapi_page
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import PeerSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Run, verify_manifest
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey
from roundledger.server import serving
from roundledger.server.constants import Constants
from roundledger.server.dashboard.routes import add_dashboard_routes
from roundledger.server.garbage_collection import collect_garbage_periodically
from roundledger.server.gateway import control
from roundledger.server.gateway.base import Gateway
from roundledger.server.gateway.endpoints import CALL_TIMEOUT_MS
from roundledger.server.gateway.handoff import receive_connections
from roundledger.server.health.certificate import ServerCertificate
from roundledger.server.problems import ProblemRegistry
from roundledger.server.stalls import StallMeter
from roundledger.server.telemetry import configure_logging

# When the cores are full, the node gets twice the time of each of its gateways.
NICENESS = 3

logger = logging.getLogger("roundledger.server.gateway.process")


def _load_certificate(setup: control.CertificateSetup) -> ServerCertificate:
    certificate = ServerCertificate(Path(setup.chain_path), Path(setup.key_path))
    if certificate.encode_leaf() != setup.leaf:
        raise ConfigurationError(f"{setup.chain_path} is not the certificate that the node serves")
    return certificate


def _create_gateway(run: Run, setup: control.GatewaySetup, transport: PeerTransport) -> Gateway:
    """A process imports only the code of its role."""
    arguments = transport, setup.node_name, setup.request_limits
    if setup.role is NodeRole.AGGREGATOR:
        from roundledger.server.aggregator.gateway.node import AggregatorGateway

        gateway = AggregatorGateway(run, SystemRandom(), *arguments)
        gateway.load_kernels()
        return gateway
    from roundledger.server.replica.gateway.node import ReplicaGateway

    load_imported_kernels()
    return ReplicaGateway(run, setup.replica_settings, *arguments)


async def _report_load(
    gateway: Gateway,
    server: HttpServer,
    stalls: StallMeter,
    apply_share: Callable[[control.LoadShare], None],
) -> None:
    process = psutil.Process()
    while True:
        metrics = {
            **server.collect_metrics(),
            **gateway.collect_metrics(),
            "roundledger_gateway_cpu_seconds_total": time.process_time(),
            "roundledger_gateway_resident_bytes": process.memory_info().rss,
            "roundledger_gateway_longest_stall_seconds": stalls.get_longest_seconds(),
        }
        with suppress(RequestError):
            report = control.LoadReport(metrics, server.describe_overload())
            apply_share(await gateway.call_node(control.REPORT_LOAD, report))
        await asyncio.sleep(control.LOAD_INTERVAL_MS / 1000)


async def _serve_clients(setup: control.GatewaySetup) -> None:
    run, name = verify_manifest(setup.manifest, setup.manifest.body.owner_key), setup.node_name
    key = SigningKey(setup.gateway_seed)
    identity = PeerIdentity(run.run_id, setup.gateway_name, key, {name: setup.node_key})
    peer_settings = PeerSettings(silence_timeout_ms=CALL_TIMEOUT_MS)
    transport = PeerTransport({name: setup.node_address}, identity, peer_settings, None)
    gateway = _create_gateway(run, setup, transport)

    async def fetch_metrics() -> Page:
        reply = await gateway.call_node(control.GET_METRICS, Empty())
        return Page(reply.body, reply.header_lines)

    server = HttpServer(gateway.service, setup.http_settings, run.run_id, gateway.find_key)
    server.refresh_keys = gateway.refresh_keys
    server.add_page("/metrics", fetch_metrics)
    server.add_page(OPENAPI_PATH, build_openapi_page)
    node_urls = dict(setup.node_urls)
    if setup.role is NodeRole.REPLICA:
        add_dashboard_routes(server, node_urls)
    certificate, watchers, reload_requested = None, [], asyncio.Event()
    if setup.certificate:
        certificate = _load_certificate(setup.certificate)
        interval_ms, use_context = setup.certificate.check_interval_ms, server.replace_tls_context
        # The node reports the problems of these files.
        problems = ProblemRegistry()
        watchers = [certificate.watch_files(reload_requested, interval_ms, problems, use_context)]

    # Each process has its own limit on open files, which may be below its part of the connections.
    descriptor_count = runtime.raise_file_limit() * serving.CLIENT_DESCRIPTOR_FRACTION
    min_part_count = math.ceil(setup.http_settings.max_connections / descriptor_count)

    def apply_share(share: control.LoadShare) -> None:
        node_urls.clear()
        node_urls.update(share.node_urls)
        gateway.divide_limits(share.process_count)
        server.divide_limits(share.process_count)
        server.listener.share.divide_capacity(max(share.process_count, min_part_count))
        server.surplus_connection_count = share.surplus_connection_count
        if certificate and certificate.encode_leaf() != share.leaf:
            reload_requested.set()

    constants, stalls = Constants(), StallMeter()
    constants.add_values(manifest=run, setup=setup)
    runtime.tune_garbage_collector()
    connections = receive_connections(socket.socket(fileno=setup.channel_descriptor))
    await serving.run_until_signal(
        gateway.run(),
        server.serve(connections, certificate.context if certificate else None),
        _report_load(gateway, server, stalls, apply_share),
        serving.track_connection_count(server),
        constants.watch_values(),
        stalls.run(),
        collect_garbage_periodically(),
        *watchers,
    )


def main() -> None:
    setup = decode(sys.stdin.buffer.read(), control.GatewaySetup)
    exit_with_parent(setup.node_pid)
    os.nice(NICENESS)
    configure_logging(f"{setup.node_name}/{setup.gateway_name}")
    logging.getLogger("roundledger.network").setLevel(logging.WARNING)
    runtime.skip_exit_collection()
    try:
        uvloop.run(_serve_clients(setup))
    except Exception:
        logger.exception("the gateway failed")
        sys.exit(1)


if __name__ == "__main__":
    main()
