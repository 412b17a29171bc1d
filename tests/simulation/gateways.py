"""The gateways of simulated nodes: processes that clients reach in their node's place."""

import asyncio
import logging
from random import Random

from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.gateway.backend import AggregatorBackend
from roundledger.server.aggregator.gateway.node import AggregatorGateway
from roundledger.server.replica.gateway.node import ReplicaGateway
from tests.simulation.network import SimulatedNetwork

RESTART_DELAY_MS = 100
FAULT_SECONDS = 8
PAUSES_MS = (5, 50, 300, 1_200)

logger = logging.getLogger(__name__)


def draw_gateway_count(seed):
    return Random(f"gateways-{seed}").choice([0, 0, 0, 1, 2])


class SimulatedGateways:
    """`tolerates_error(name, error)` says whether a process of node `name` may raise `error`."""

    def __init__(self, cluster, count, tolerates_error=lambda name, error: False):
        # By node name, and then by gateway name: the gateway and its process.
        self.members = {}
        self.restart_count = 0
        # The loopback interface, which delays and reorders messages, and loses none.
        self.network = SimulatedNetwork(cluster.loop)
        self.network.delay_ms = (0.05, 0.3)
        self.network.long_delay_rate, self.network.long_delay_ms = 0.05, (1.0, 60.0)
        self._cluster = cluster
        self._count = count
        self._tolerates_error = tolerates_error
        self._random = cluster.create_random()
        self._watchers, self._request_limits = {}, {}

    def start_gateways(self, name, watch_service=lambda service: service):
        """Call this whenever node `name` has started."""
        if name.startswith(NodeRole.REFEREE):
            return
        node = self._cluster.nodes[name]
        is_replica = name.startswith(NodeRole.REPLICA)
        backend = node.gateway_backend if is_replica else AggregatorBackend(node)
        self._request_limits[name] = backend.list_request_limits()
        service = _BackendService(backend.service, lambda error: self._tolerates_error(name, error))
        self.network.attach(name, service, self._cluster.processes[name])
        self.members[name], self._watchers[name] = {}, watch_service
        for index in range(self._count):
            self._start_gateway(name, f"{name}/gateway-{index}")

    def kill_gateways(self, name):
        self._cluster.network.gateways.pop(name, None)
        for _, process in self.members.pop(name, {}).values():
            process.kill()

    def restart_gateway(self, name, gateway_name):
        self.restart_count += 1
        self._cluster.network.gateways[name].pop(gateway_name)
        _, process = self.members[name].pop(gateway_name)
        process.kill()
        self._cluster.network.reset_connections(process)
        # The timer ends with the node's process.
        arguments = RESTART_DELAY_MS / 1000, self._start_gateway, name, gateway_name
        self._cluster.processes[name].call(self._cluster.loop.call_later, *arguments)

    async def inject_faults(self):
        """Kill and pause single gateways. A fault of a node's process spares its gateways."""
        random, loop = self._random, self._cluster.loop
        while True:
            await asyncio.sleep(random.expovariate(1))
            if loop.get_true_time() > FAULT_SECONDS:
                return
            if choices := [(name, item) for name in self.members for item in self.members[name]]:
                name, gateway_name = random.choice(choices)
                if random.random() < 0.5:
                    logger.info("killing %s", gateway_name)
                    self.restart_gateway(name, gateway_name)
                else:
                    logger.info("pausing %s", gateway_name)
                    (process := self.members[name][gateway_name][1]).pause()
                    loop.call_later(random.choice(PAUSES_MS) / 1000, process.resume)

    def _start_gateway(self, name, gateway_name):
        cluster = self._cluster
        process = cluster.loop.create_process(gateway_name)
        process.monotonic_offset_seconds = self._random.choice([0, 10, 100_000])
        transport = self.network.create_transport(gateway_name)
        arguments = transport, name, self._request_limits[name]
        if name.startswith(NodeRole.REPLICA):
            gateway = process.call(
                ReplicaGateway, cluster.run, cluster.replica_settings, *arguments
            )
        else:
            random = Random(self._random.random())
            gateway = process.call(AggregatorGateway, cluster.run, random, *arguments)

        async def run_gateway():
            try:
                await gateway.run()
            except Exception as error:
                if not self._tolerates_error(name, error):
                    raise
                logger.info("%s exits: %r", gateway_name, error)
                self.restart_gateway(name, gateway_name)

        self.members[name][gateway_name] = gateway, process
        service = self._watchers[name](gateway.service)
        cluster.network.gateways.setdefault(name, {})[gateway_name] = service, process
        process.start(run_gateway())


class _BackendService:
    """Answers an internal error as `PeerServer` does, if the node may have one."""

    def __init__(self, service, tolerates_error):
        self._service = service
        self._tolerates_error = tolerates_error
        self.get_position = service.get_position

    async def dispatch(self, endpoint, request):
        try:
            return await self._service.dispatch(endpoint, request)
        except Exception as error:
            if isinstance(error, RequestError) or not self._tolerates_error(error):
                raise
            raise UnavailableError(f"internal error in {endpoint.name}: {error!r}") from error
