"""Real replicas, aggregators, referees and participants on the simulated loop, network and disks.

loop = SimulatedLoop(seed)
cluster = SimulatedCluster(loop, build_test_run(Policy(round_ms=3_000, last_round=5)))

async def run_scenario():
    cluster.start_nodes()
    cluster.start_participant(0)
    cluster.start_participant(1, behaviors=[CorruptOperation(first_round=2)])
    cluster.start_participant(2, is_host=False, is_auditor=True)
    await cluster.wait_for_state(lambda state: state.is_run_complete)

loop.run(run_scenario())
"""

import asyncio
from collections import namedtuple
from contextlib import nullcontext, suppress
from random import Random

from roundledger.client.calls.node_urls import NodeFollower
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.events import RequestFailed, ServersChanged
from roundledger.client.execution.compute import ComputeEngine
from roundledger.harness.observer import LedgerObserver
from roundledger.harness.scripted import ParticipantSpec, ScriptedParticipant
from roundledger.network.peer_transport import RECONNECT_INTERVAL_MS
from roundledger.protocol.api.stripes import GET_OPTIMIZER
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.node import Aggregator
from roundledger.server.aggregator.serve.optimizer import OptimizerHandler
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.ledger_identity.markers import TRACKING_FILE_NAME
from roundledger.server.node import NodeContext, RestartRequestedError
from roundledger.server.referee.node import Referee
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.replica.bootstrap import SnapshotCopiedError
from roundledger.server.replica.node import Replica
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.roles import add_inheritance
from roundledger.storage.disk import StorageError
from tests.simulation.confirmer import SimulatedConfirmer
from tests.simulation.disk import MemoryDisk
from tests.simulation.network import SimulatedNetwork, UrlTransport
from tests.support.observation import select_events, wait_for_state
from tests.support.runs import derive_key, derive_seed

RecordedEvent = namedtuple("RecordedEvent", "time_seconds participant_index event")


def format_participant_name(participant_index):
    return f"participant-{participant_index}"


class _FencedTransport:
    """Like the handshake of two nodes, it needs each in the other's table."""

    def __init__(self, cluster, source_name):
        self._tables = cluster.node_tables
        self._transport = cluster.network.create_transport(source_name)
        self._source_name = source_name

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        if not (
            self._knows(self._source_name, node_name) and self._knows(node_name, self._source_name)
        ):
            await asyncio.sleep(RECONNECT_INTERVAL_MS / 1000)
            raise UnavailableError(f"{self._source_name} and {node_name} refuse each other")
        return await self._transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)

    def _knows(self, name, other_name):
        if name not in self._tables or other_name.startswith(NodeRole.REFEREE):
            return True
        nodes = self._tables[name].current
        return nodes.has_node(other_name) if nodes.orders else other_name in nodes.initial_names


class SimulatedCluster:
    """Call its methods inside the running loop. Processes and network endpoints share names."""

    def __init__(self, loop, keyed_run, referee_count=1):
        self.loop = loop
        self.keyed_run = keyed_run
        self.run = keyed_run.run
        self.network = SimulatedNetwork(loop)
        # Each start of a node reads these.
        self.replica_settings = ReplicaSettings()
        self.aggregator_settings = AggregatorSettings()
        self.referee_settings = RefereeSettings()
        self.archive = self.backup_archive = self.mirror = None
        self.parent_closing = None
        # Whether aggregators have the endpoint that otherwise only their processes bind.
        self.serves_optimizer = keyed_run.directory is not None
        # By URL: the network and the name of a node of another run.
        self.related_nodes = {}
        manifest = self.run.manifest
        node_counts = {
            NodeRole.REPLICA: len(manifest.replica_keys),
            NodeRole.AGGREGATOR: manifest.aggregator_count,
            NodeRole.REFEREE: referee_count,
        }
        self.node_names = [
            role.format_name(index) for role, count in node_counts.items() for index in range(count)
        ]
        # These three lists change in place with the owner's orders.
        self.replica_names = manifest.list_replica_names()
        self.voter_names = manifest.list_replica_names()
        self.disks = {name: MemoryDisk(loop.random.getrandbits(64)) for name in self.node_names}
        self.node_disks = {name: MemoryDisk() for name in self.node_names}
        for name in manifest.list_replica_names():
            self.reset_node_directory(name)
        # By name: the table of each node's latest process.
        self.node_tables = {}
        # Whether participants ask for the present replicas, as volunteers do.
        self.follows_nodes = False
        # Held during each of the owner's commands about nodes.
        self.node_lock = asyncio.Lock()
        # The live nodes by name, and the live processes of nodes and participants by name.
        self.nodes = {}
        self.processes = {}
        self.participants = {}
        self.events = []
        # Set this to a `SimulatedGateways` before the nodes start.
        self.gateways = None
        # Otherwise, a `RestartRequestedError` fails the test.
        self.allows_restarts = False
        self.restarted_names = []
        self.observer = LedgerObserver(self.run, Reader(self.create_session("observer")))

    def reset_node_directory(self, name):
        """Leave a replica's node directory as `init` writes it."""
        self.node_disks[name].restore_image({TRACKING_FILE_NAME: b""})

    def add_machine(self, name):
        """Give a node that the owner has added its disks, without starting it."""
        self.node_names.append(name)
        self.disks[name] = MemoryDisk(self.loop.random.getrandbits(64))
        self.node_disks[name] = MemoryDisk()
        if name.startswith(NodeRole.REPLICA):
            self.replica_names.append(name)
            self.reset_node_directory(name)

    def create_random(self):
        return Random(self.loop.random.getrandbits(64))

    def create_session(self, client_name):
        transport = self.network.create_transport(client_name)
        return Session(transport, self.voter_names, self.create_random())

    def start_nodes(self):
        for name in self.node_names:
            self.start_node(name)
        self.loop.create_process("observer").start(self.observer.run())

    def start_node(self, name):
        process = self.processes[name] = self.loop.create_process(name)
        node = self.nodes[name] = process.call(self._create_node, name)
        self.node_tables[name].bind_endpoints(node.service)
        process.start(self._run_node_table(name, node))
        self.serve_node(name, node, process)

    async def _run_node_table(self, name, node):
        transport = _FencedTransport(self, name)
        with suppress(ConfigurationError):
            await self.node_tables[name].run(name, transport, lambda: self.is_ready(name))
        self.kill_process(name, loses_power=False)  # It has learned of its removal.

    def serve_node(self, name, node, process):
        self.network.attach(name, node.service, process)
        process.start(self.run_node(name, node))
        if self.gateways and isinstance(node, Replica):
            self.gateways.start_gateways(name)

    async def run_node(self, name, node):
        """Start the node again at its request, as its process would."""

        async def restart_node(error):
            self.kill_process(name, loses_power=False)
            self.restarted_names.append(name)
            if error.repair_disk:
                with suppress(StorageError):
                    await error.repair_disk()
            self.start_node(name)

        try:
            await node.run()
        except* SnapshotCopiedError:
            self.restart_on_snapshot(name)
        except* RestartRequestedError as errors:
            if not self.allows_restarts:
                raise
            error = errors
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            self.loop.create_process("supervisor").start(restart_node(error))

    def restart_on_snapshot(self, name):
        """This is a normal part of a replica's start, so it counts as no restart."""
        process = self.processes[name]

        def replace_process():
            if self.processes.get(name) is process:
                self.kill_process(name, loses_power=False)
                self.start_node(name)

        self.loop.create_process("supervisor").call(self.loop.call_soon, replace_process)

    def _create_node(self, name):
        role, _, index_text = name.rpartition("-")
        index, keyed_run = int(index_text), self.keyed_run
        context = NodeContext(
            self.run,
            index,
            node_urls := {},
            _FencedTransport(self, name),
            self.disks[name],
            self.create_random(),
            node_disk=self.node_disks[name],
            parent_closing=self.parent_closing,
            connect_url=lambda url, _: nullcontext(UrlTransport(self.related_nodes, name)),
        )
        if keyed_run.directory and role == NodeRole.REPLICA:
            context = add_inheritance(context, keyed_run.directory.get_node_directory(name))
        table = self.node_tables[name] = context.nodes
        referee_names = NodeRole.REFEREE.select_names(self.node_names)

        def update_urls():
            names = table.current.list_names()
            node_urls.update({item: f"https://{item}.invalid" for item in (*names, *referee_names)})
            for removed_name in table.current.removed_names:
                node_urls.pop(removed_name, None)

        update_urls()
        referee_names = ()
        table.listeners.append(update_urls)
        if role == NodeRole.REPLICA:
            keys = keyed_run.replica_keys[index:][:1] or [derive_key("replica", index)]
            return Replica(context, self.replica_settings, keys, [keyed_run.beacon])
        if role == NodeRole.AGGREGATOR:
            archives = [self.archive, self.backup_archive] + [self.mirror] * bool(self.mirror)
            files = keyed_run.open_initial_files(name)
            node = Aggregator(context, self.aggregator_settings, keyed_run.text, files, *archives)
            if self.serves_optimizer:
                handler = OptimizerHandler(node.get_member, files)
                node.service.bind(GET_OPTIMIZER, handler.get_optimizer)
            return node
        return Referee(context, self.referee_settings, SimulatedConfirmer(self.run.run_id))

    def kill_process(self, name, *, loses_power=True):
        """Kill a node or a participant. With `loses_power`, a node loses its unsynced writes."""
        process = self.processes.pop(name)
        if self.gateways:
            self.gateways.kill_gateways(name)
        if self.nodes.pop(name, None) and loses_power:
            self.disks[name].crash()
        process.kill()

    def is_ready(self, name):
        with suppress(CorruptMemoryError):
            return name in self.nodes and self.processes[name].call(self.nodes[name].is_ready)
        return False

    def isolate_nodes(self, names):
        """Drop all messages between `names` and every other process, until `network.heal()`."""
        others = [
            name for name in (*self.node_names, *self.processes, "observer") if name not in names
        ]
        self.network.partition(names, others)

    def build_invitation(self, index, **roles):
        invite, seed = self.keyed_run.sign_invite(index, **roles), derive_seed("invite", index)
        return Invitation((), self.run.run_id, self.run.manifest.owner_key, invite, seed)

    def start_participant(
        self, index, *, is_host=True, is_auditor=False, behaviors=(), settings=None, name=None
    ):
        """Start or restart a participant with empty caches. Another `name` starts a clone."""
        name = name or format_participant_name(index)
        invitation = self.build_invitation(index, is_host=is_host, is_auditor=is_auditor)
        resources = RunResources(self.run, self.node_names)
        transport, follower = self.network.create_transport(name), None
        if self.follows_nodes:
            urls = {item: f"https://{item}.invalid" for item in self.node_names}
            follower = NodeFollower(
                transport, resources, urls, lambda _: None, self.create_random()
            )

        def record_event(event):
            self.events.append(RecordedEvent(self.loop.time(), index, event))
            if follower and isinstance(event, RequestFailed | ServersChanged):
                follower.refresh_requested.set()

        participant = self.participants[index] = ScriptedParticipant(
            ParticipantSpec(invitation, tuple(behaviors), settings or ParticipantSettings()),
            resources,
            ComputeEngine(),
            transport,
            self.create_random(),
            record_event,
        )
        self.processes[name] = self.loop.create_process(name)
        self.processes[name].start(participant.run())
        if follower:
            self.processes[name].start(follower.run())
        return participant

    def list_events(self, event_type, participant_index=None):
        return select_events(self.events, event_type, participant_index)

    async def wait_for_state(self, condition, timeout_ms=300_000):
        """Wait until the ledger state that a reader has seen satisfies `condition`."""
        return await wait_for_state(self.observer, condition, timeout_ms / 1000)
