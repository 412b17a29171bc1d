"""Starts as many gateways as the run and the machine warrant, and gives them the connections."""

import asyncio
import logging
import os
import secrets
import socket
import sys
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, cast

from msgspec.structs import replace

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.network import runtime
from roundledger.network.http_connections import (
    ADDRESS_MS_PER_ITERATION,
    READER_REQUESTS_PER_ITERATION,
    ROUND_REQUESTS_PER_ITERATION,
)
from roundledger.network.http_pages import Page
from roundledger.network.http_server import HttpServer
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_server import PeerServer
from roundledger.network.scheduler import FairScheduler
from roundledger.network.settings import PeerSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole, caller_node_name
from roundledger.protocol.signatures import KeySeed, SigningKey
from roundledger.server.config import NodeConfig
from roundledger.server.gateway import control, endpoints, sizing
from roundledger.server.gateway.base import GatewayBackend
from roundledger.server.gateway.child import GatewayChild
from roundledger.server.health.certificate import ServerCertificate
from roundledger.server.node import Node, NodeContext
from roundledger.server.serving import count_memory_connections

if TYPE_CHECKING:
    from roundledger.server.replica.node import Replica

MIN_RESTART_DELAY_MS = 100
MAX_RESTART_DELAY_MS = 60_000
# A gateway ends connections while it has more than this multiple of the mean, plus this margin.
MAX_LOAD_FACTOR = 1.2
LOAD_MARGIN_CONNECTIONS = 100
_STALL_METRIC = "roundledger_gateway_longest_stall_seconds"
# Each process has an estimate of its own, and their sum means nothing.
_RATE_METRIC = "roundledger_link_bytes_per_second"

logger = logging.getLogger(__name__)


def _draw_seed() -> KeySeed:
    return KeySeed(secrets.token_bytes(32))


def _create_backend(node: Node, role: NodeRole) -> GatewayBackend:
    if role is NodeRole.REPLICA:
        return cast("Replica", node).gateway_backend
    from roundledger.server.aggregator.gateway.backend import AggregatorBackend

    return AggregatorBackend(node)


class GatewayPool:
    """The node's own `server` keeps each connection that no gateway can take."""

    def __init__(
        self,
        node: Node,
        context: NodeContext,
        config: NodeConfig,
        server: HttpServer,
        certificate: ServerCertificate | None,
        build_metrics_page: Callable[[], Page],
    ) -> None:
        """`node` is a replica or an aggregator."""
        self._node = node
        self._backend = _create_backend(node, config.role)
        self._context = context
        self._settings = settings = config.settings
        self._role, self._node_name = config.role, config.node_name
        self._fixed_count = settings.replica.gateway_count
        if config.role is NodeRole.AGGREGATOR:
            self._fixed_count = settings.aggregator.gateway_count
            upload_bytes = node.service.bindings[UPLOAD_STRIPE.name].max_request_bytes
            # One process must pace both the relays and the downloads of a configured link.
            if upload_bytes > sizing.MAX_UPLOAD_BYTES or settings.http.link_bytes_per_second:
                self._fixed_count = self._fixed_count or 0
        self._server = server
        self._certificate = certificate
        self._build_metrics_page = build_metrics_page
        self._max_count = sizing.compute_max_count(
            context.core_count, runtime.read_memory_limit_bytes()
        )
        key = SigningKey(_draw_seed())
        self._identity = PeerIdentity(context.run.run_id, self._node_name, key, {})
        self._gateway_count = self._restart_count = 0
        self._children: dict[str, GatewayChild] = {}
        self._ended_counters: Counter[str] = Counter()
        # By whether they are round traffic. Relayed requests take turns as they would at `server`.
        self._schedulers = {
            False: FairScheduler(READER_REQUESTS_PER_ITERATION, ADDRESS_MS_PER_ITERATION),
            True: FairScheduler(ROUND_REQUESTS_PER_ITERATION, ADDRESS_MS_PER_ITERATION),
        }
        self._service = self._backend.service
        self._service.bind(endpoints.RELAY_REQUEST, self._schedule_request)
        self._service.bind(control.REPORT_LOAD, self._record_load)
        self._service.bind(control.GET_METRICS, self._get_metrics)
        server.listener.divert_connection = self._divert_connection

    async def run(self) -> None:
        if self._fixed_count == 0:
            await asyncio.Event().wait()
        while not self._count_needed_gateways():  # noqa: ASYNC110
            await asyncio.sleep(control.LOAD_INTERVAL_MS / 1000)
        listener = socket.create_server(("127.0.0.1", 0))
        address = "{}:{}".format(*listener.getsockname())
        settings = PeerSettings(silence_timeout_ms=endpoints.CALL_TIMEOUT_MS)
        async with TaskScope() as scope:
            peer_server = PeerServer(self._service, self._identity, settings)
            scope.create_task(peer_server.serve(listener, None))
            while True:
                for index in range(self._gateway_count, self._count_needed_gateways()):
                    self._gateway_count = index + 1
                    scope.create_task(self._supervise_gateway(f"gateway-{index}", address))
                has_gateway = any(item.takes_connections() for item in self._children.values())
                self._server.surplus_connection_count = sys.maxsize if has_gateway else 0
                await asyncio.sleep(control.LOAD_INTERVAL_MS / 1000)

    def add_metrics(self, metrics: dict[str, float]) -> dict[str, float]:
        """Return the node's own `metrics` plus the latest ones of its gateways."""
        totals = Counter(metrics)
        totals.update(self._ended_counters)
        for child in self._children.values():
            totals.update({name: x for name, x in child.metrics.items() if name != _RATE_METRIC})
        stalls = (child.metrics.get(_STALL_METRIC, 0) for child in self._children.values())
        return {
            **totals,
            _STALL_METRIC: max(stalls, default=0),
            "roundledger_gateway_processes": sum(bool(c.metrics) for c in self._children.values()),
            "roundledger_gateway_restarts_total": self._restart_count,
        }

    def describe_overload(self) -> str | None:
        """Each process paces its own downloads, and so may be the one that finds the link full."""
        messages = (child.overload for child in self._children.values())
        return self._server.describe_overload() or next(filter(None, messages), None)

    def _count_needed_gateways(self) -> int:
        if self._fixed_count is not None:
            return self._fixed_count
        state, children = self._node.state, self._children.values()
        count = sizing.compute_needed_count(
            self._role,
            max(state.policy.start_host_count, len(state.active_hosts), len(state.active_auditors)),
            self._server.count_connections() + sum(child.connection_count for child in children),
            [child.compute_core_share() for child in children],
            seal_when_complete=state.policy.seal_when_complete,
        )
        return min(count, self._max_count)

    def _divert_connection(self, connection: socket.socket) -> bool:
        children = [child for child in self._children.values() if child.takes_connections()]
        if children:
            min(children, key=lambda child: child.connection_count).add_connection(connection)
        return bool(children)

    async def _supervise_gateway(self, name: str, address: str) -> None:
        delay_ms = MIN_RESTART_DELAY_MS
        while True:
            start_ms = get_monotonic_ms()
            try:
                cause = await self._run_gateway(name, address)
            except OSError as error:
                cause = f"it cannot start: {error.strerror}"
            if get_monotonic_ms() - start_ms > MAX_RESTART_DELAY_MS:
                delay_ms = MIN_RESTART_DELAY_MS
            self._restart_count += 1
            message = f"{name} starts again, because {cause}; other processes serve its clients"
            self._context.problems.report_problem("gateway_failing", message, subject=name)
            await asyncio.sleep(delay_ms / 1000)
            delay_ms = min(2 * delay_ms, MAX_RESTART_DELAY_MS)

    async def _run_gateway(self, name: str, address: str) -> str:
        child = self._children[name] = GatewayChild()
        try:
            return await child.run(partial(self._build_setup, name, address))
        finally:
            del self._children[name]
            counters = {key: x for key, x in child.metrics.items() if key.endswith("_total")}
            self._ended_counters.update(counters)
            for connection in child.sender.unsent_connections:
                if not self._divert_connection(connection):
                    connection.close()

    def _build_setup(self, name: str, address: str, descriptor: int) -> control.GatewaySetup:
        seed, settings, certificate = _draw_seed(), self._settings, self._certificate
        self._identity.peer_keys[name] = SigningKey(seed).public_key
        max_connections = min(settings.http.max_connections, count_memory_connections())
        certificate_setup = None
        if certificate:
            certificate_setup = control.CertificateSetup(
                str(certificate.chain_path),
                str(certificate.key_path),
                certificate.encode_leaf(),
                settings.health.self_check_interval_ms,
            )
        return control.GatewaySetup(
            manifest=self._context.run.signed_manifest,
            node_urls=self._context.node_urls,
            role=self._role,
            node_name=self._node_name,
            node_address=address,
            node_key=self._identity.key.public_key,
            gateway_name=name,
            gateway_seed=seed,
            node_pid=os.getpid(),
            channel_descriptor=descriptor,
            replica_settings=settings.replica,
            http_settings=replace(settings.http, max_connections=max_connections),
            request_limits=self._backend.list_request_limits(),
            certificate=certificate_setup,
        )

    async def _record_load(self, report: control.LoadReport) -> control.LoadShare:
        if (child := self._children.get(name := caller_node_name.get())) is None:
            raise UnavailableError(f"{name} has ended")
        if not child.metrics:
            logger.info("%s serves clients", name)
            self._context.problems.clear_problem("gateway_failing", subject=name)
        child.record_load(report.metrics)
        child.overload = report.overload
        counts = [c.connection_count for c in self._children.values() if c.takes_connections()]
        mean_count = sum(counts) // max(1, len(counts))
        max_count = MAX_LOAD_FACTOR * mean_count + LOAD_MARGIN_CONNECTIONS
        surplus_count = child.connection_count - mean_count
        is_overloaded = child.takes_connections() and child.connection_count > max_count
        leaf = self._certificate.encode_leaf() if self._certificate else b""
        return control.LoadShare(
            self._gateway_count,
            surplus_count if is_overloaded else 0,
            leaf,
            self._context.node_urls,
        )

    async def _get_metrics(self, _: Empty) -> control.PageReply:
        await self._schedulers[False].wait_for_turn(caller_node_name.get())
        page = self._build_metrics_page()
        return control.PageReply(page.body, page.header_lines)

    async def _schedule_request(self, request: endpoints.RelayRequest) -> endpoints.RelayReply:
        binding = self._node.service.bindings.get(request.endpoint_name)
        # Equal reads of the status are shared, and it must show an overload while that lasts.
        if binding and (route := binding.endpoint.route) and binding.endpoint is not GET_STATUS:
            scheduler = self._schedulers[route.precedes_readers]
            if not scheduler.try_start_turn(request.address):
                await scheduler.wait_for_turn(request.address)
        return await self._backend.answer_client(request)
