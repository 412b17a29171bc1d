"""The process of one node: `python -m roundledger.server.process NODE_DIRECTORY`."""

import argparse
import asyncio
import dataclasses
import hashlib
import logging
import os
import re
import signal
import socket
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import SystemRandom
from typing import Any

import msgspec
import uvloop
from msgspec.structs import replace

from roundledger.concurrency import TaskScope
from roundledger.ledger.table.compilation import load_imported_kernels
from roundledger.network import runtime, tls
from roundledger.network.child_processes import block_signal_in_children
from roundledger.network.http_server import HttpServer
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.openapi import OPENAPI_PATH, build_openapi_page
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, RoundledgerError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey
from roundledger.protocol.versions import FormatVersionError
from roundledger.server import serving
from roundledger.server.config import Addresses, NodeConfig, NodeDirectory, read_manifest
from roundledger.server.dashboard.routes import add_dashboard_routes
from roundledger.server.garbage_collection import collect_garbage_periodically
from roundledger.server.gateway.pool import GatewayPool
from roundledger.server.health.certificate import ServerCertificate
from roundledger.server.health.host_names import bind_host_match
from roundledger.server.health.link import report_full_link
from roundledger.server.health.probes import Prober
from roundledger.server.health.self_checks import SelfChecks
from roundledger.server.membership import Membership, omit_referees
from roundledger.server.node import Node, NodeContext, RestartRequestedError
from roundledger.server.roles import build_node
from roundledger.server.stalls import StallMeter
from roundledger.server.telemetry import MetricsPage, collect_log_metrics, configure_logging
from roundledger.server.watchdog import watch_event_loop
from roundledger.storage.disk import FileDisk, identify_file_system, lock_directory

# More than the cores need, so that an fsync never queues behind computations.
THREAD_COUNT = 32
WORK_TEST_BYTES = 32 * 2**20

_ROUND_METRIC = "roundledger_http_round_requests_total"
_MARKER_PATTERN = re.compile(r"identity\.(replica|aggregator|referee)-[0-9]+\.[0-9a-f]{16}")

logger = logging.getLogger("roundledger.server.process")


def run_node(
    path: Path, *, data_directory: Path | None = None, addresses: Addresses | None = None
) -> int:
    """Serve until SIGTERM or SIGINT, and return the exit status. The options override node.toml."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until it reloads the certificate.
    block_signal_in_children(signal.SIGHUP)  # `systemctl kill` sends it to the whole unit.
    runtime.limit_loaded_thread_pools()
    runtime.limit_malloc_arenas()
    directory = NodeDirectory(path)
    config = directory.read_config()
    config = replace(config, addresses=addresses or config.addresses)
    data_directory = data_directory or path / config.data_directory
    run = read_manifest(path)
    configure_logging(config.node_name)
    # Before the lock, so that a mount between the two cannot leave the node without one.
    disk = FileDisk(data_directory, is_pinned=True)
    with lock_directory(data_directory):
        _claim_data_directory(data_directory, run, config.node_name)
        identity = directory.read_peer_identity(run, config.node_name)
        _record_key_generation(data_directory, identity.key_generation)
        file_system_id = identify_file_system(data_directory)
        try:
            uvloop.run(_serve_node(directory, config, run, disk, file_system_id))
        except Exception as error:
            _raise_setup_error(error)
            for member in _iterate_errors(error):
                if isinstance(member, RestartRequestedError):
                    if member.repair_disk:
                        uvloop.run(member.repair_disk())
                    logger.warning("starting again, because %s", member)
                    _replace_process()
            if ExceptionGroup("", [error]).subgroup(CorruptMemoryError):
                logger.exception("starting again, because a value in memory is wrong")
                _replace_process()
            logger.exception("the node failed")
            return 1
    logger.info("stopped")
    return 0


def _replace_process() -> None:
    logging.shutdown()
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def _restart_stalled_node(cause: str) -> None:
    logger.error("starting again, because %s", cause)
    _replace_process()


def _raise_setup_error(error: Exception) -> None:
    """Raise any error of the node's files, also if task groups have wrapped it in `error`."""
    for member in _iterate_errors(error):
        if isinstance(member, ConfigurationError | FormatVersionError):
            raise member


def _iterate_errors(error: Exception) -> Iterator[Exception]:
    if isinstance(error, ExceptionGroup):
        for member in error.exceptions:
            yield from _iterate_errors(member)
    else:
        yield error


def _claim_data_directory(data_directory: Path, run: Run, node_name: str) -> None:
    """Refuse another node's data. The marker is a file name, so a damaged block cannot alter it."""
    marker = data_directory / f"identity.{node_name}.{run.run_id.hex()[:16]}"
    for path in data_directory.glob("identity.*"):
        if path != marker and _MARKER_PATTERN.fullmatch(path.name):
            raise ConfigurationError(
                f"data directory {data_directory} belongs to another node or run: "
                f"it has {path.name}, expected {marker.name}"
            )
    marker.touch()


def _record_key_generation(data_directory: Path, generation: int) -> None:
    """Refuse the files of a restored run directory, which admit keys that have leaked since."""
    for path in data_directory.glob("key-generation.*"):
        if path.suffix[1:].isdecimal() and int(path.suffix[1:]) > generation:
            raise ConfigurationError(
                f"`amend keys` has replaced the keys of this node directory, as {path} shows; "
                "deploy the later ones, or repeat `roundledger amend keys` and deploy its result"
            )
    if generation:
        with suppress(OSError):  # A full disk must not prevent a rotation.
            (data_directory / f"key-generation.{generation}").touch()


def _measure_work_ms() -> int:
    """One call without the interpreter's lock, and far longer than a scheduler's time slice."""
    start_seconds = time.monotonic()
    hashlib.blake2b(bytes(WORK_TEST_BYTES))
    return round(1000 * (time.monotonic() - start_seconds))


def _bind_listener(address: str) -> socket.socket:
    host, port = tls.parse_address(address)
    is_ipv6 = ":" in host
    try:
        family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
        return socket.create_server((host, port), family=family, dualstack_ipv6=is_ipv6)
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot listen on {address}: {error}") from error


def _build_http_server(
    node: Node,
    context: NodeContext,
    config: NodeConfig,
    checks: SelfChecks,
    link: LinkScheduler,
    certificate: ServerCertificate | None,
) -> tuple[HttpServer, list[Callable[[], Coroutine[Any, Any, object]]]]:
    """Also return the functions that must run beside the server."""
    settings = serving.limit_connections(config.settings.http, serving.compute_client_fraction())

    def find_key(participant_index: ParticipantIndex) -> PublicKey | None:
        return serving.find_active_key(node.state, participant_index)

    server = HttpServer(node.service, settings, context.run.run_id, find_key, link)
    stalls = StallMeter(is_coarse=config.role is not NodeRole.REPLICA)
    add_gateway_metrics: Callable[[dict[str, float]], dict[str, float]] = dict
    metrics = MetricsPage(
        context.problems,
        lambda: {"node_ready": checks.is_ready()},
        collect_log_metrics,
        stalls.collect_metrics,
        lambda: add_gateway_metrics(node.collect_metrics() | server.collect_metrics()),
        run_id=context.run.run_id,
    )
    checks.count_round_requests = lambda: int(
        add_gateway_metrics({_ROUND_METRIC: server.count_round_requests()})[_ROUND_METRIC]
    )
    server.add_page("/metrics", metrics.build_page)
    server.add_page(OPENAPI_PATH, build_openapi_page)
    parts: list[Callable[[], Coroutine[Any, Any, object]]] = [stalls.run]
    if config.role is NodeRole.REPLICA:
        add_dashboard_routes(server, context.node_urls)
    describe_overload = server.describe_overload
    if config.role is not NodeRole.REFEREE:
        pool = GatewayPool(node, context, config, server, certificate, metrics.build_page)
        add_gateway_metrics = pool.add_metrics
        describe_overload = pool.describe_overload
        parts.append(pool.run)
    parts.append(lambda: report_full_link(describe_overload, context.problems))
    return server, parts


async def _serve_node(
    directory: NodeDirectory, config: NodeConfig, run: Run, disk: FileDisk, file_system_id: str
) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
    addresses = config.addresses
    peer_settings = serving.limit_connections(
        config.settings.peer, serving.PEER_DESCRIPTOR_FRACTION
    )
    identity = directory.read_peer_identity(run, config.node_name)
    certificate = caller_context = peer_context = None
    if config.tls.enabled:
        certificate = ServerCertificate(
            directory.path / config.tls.certificate_file, directory.path / config.tls.key_file
        )
        contexts = tls.create_peer_contexts(directory.peer_identity_path, directory.peers_path)
        caller_context, peer_context = contexts.client, contexts.server
    link = LinkScheduler(config.settings.http.link_bytes_per_second)
    transport = PeerTransport(addresses.peers, identity, peer_settings, caller_context, link)
    urls = {name: tls.normalize_url(url) for name, url in addresses.urls.items()}
    context = NodeContext(
        *(run, config.index, urls, transport, disk, SystemRandom()),
        is_receiving=lambda: peer_server.is_receiving(),
        file_system_id=file_system_id,
        core_count=runtime.count_usable_cores(),
        measure_work_ms=_measure_work_ms,
        node_disk=FileDisk(directory.path),
        key_generation=identity.key_generation,
    )
    context.constants.add_values(manifest=run, settings=config.settings, peer_key=identity.key)
    node = build_node(directory, config, context)
    load_imported_kernels()  # The first entries would otherwise stall the event loop.
    checks = SelfChecks(node, context, config.node_name, config.settings.health)
    bind_host_match(node, directory, config)
    context.nodes.bind_endpoints(node.service)
    http_server, http_parts = _build_http_server(node, context, config, checks, link, certificate)
    caller_keys = omit_referees(identity.peer_keys)
    server_identity = dataclasses.replace(identity, peer_keys=caller_keys)
    peer_server = PeerServer(node.service, server_identity, peer_settings, link)
    membership = Membership(
        urls, identity, caller_keys, transport, peer_server, (caller_context, peer_context)
    )
    membership.constants.add_values(
        node_urls=urls,
        peer_addresses=transport.list_addresses,
        peer_keys=(identity.peer_keys, caller_keys),
    )
    context.nodes.listeners.append(lambda: membership.apply_nodes(context.nodes.current))
    context.nodes.follow_ledger(node.state)
    membership.apply_nodes(context.nodes.current)
    membership.apply_orders(node.state)
    context.ledger_listeners.append(membership.admit_referees)
    http_listener, peer_listener = map(_bind_listener, (addresses.listen, addresses.peer_listen))
    runtime.tune_garbage_collector()
    logger.info(
        "serving run %s to clients on %s and to nodes on %s",
        run.run_id.hex(),
        addresses.listen,
        addresses.peer_listen,
    )
    try:
        await serving.run_until_signal(
            node.run(),
            context.nodes.run(config.node_name, transport, node.is_ready),
            peer_server.serve(peer_listener, peer_context),
            http_server.serve(http_listener, certificate.context if certificate else None),
            _monitor_health(context, config, checks, certificate, http_server),
            serving.track_connection_count(http_server),
            context.constants.watch_values(),
            membership.constants.watch_values(),
            watch_event_loop(_restart_stalled_node),
            *(run_part() for run_part in http_parts),
            collect_garbage_periodically(),
        )
    except Exception:
        context.constants.verify_values()  # A changed one can end a task before its next check.
        raise
    finally:
        transport.close()


async def _monitor_health(
    context: NodeContext,
    config: NodeConfig,
    checks: SelfChecks,
    certificate: ServerCertificate | None,
    server: HttpServer,
) -> None:
    settings, reload_requested = config.settings.health, asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_requested.set)
    async with TaskScope() as scope:
        scope.create_task(checks.watch_processor())
        if config.role is not NodeRole.REFEREE:
            scope.create_task(checks.watch_disk())
        if certificate:
            interval_ms, use_context = settings.self_check_interval_ms, server.replace_tls_context
            scope.create_task(
                certificate.watch_files(
                    reload_requested, interval_ms, context.problems, use_context
                )
            )
        await Prober(context, config.role, settings).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument(
        "--addresses",
        type=msgspec.json.Decoder(Addresses).decode,
        help="JSON that replaces the [addresses] table",
    )
    arguments = parser.parse_args()
    try:
        sys.exit(run_node(arguments.path, addresses=arguments.addresses))
    except RoundledgerError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
