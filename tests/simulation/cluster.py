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

from collections import namedtuple
from contextlib import nullcontext, suppress
from random import Random

from roundledger.client.compute import ComputeEngine
from roundledger.client.context import ParticipantSettings, RunResources
from roundledger.client.invitation import Invitation
from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.harness.observer import LedgerObserver
from roundledger.harness.scripted import ParticipantSpec, ScriptedParticipant
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.node import Aggregator
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.ledger_identity.markers import TRACKING_FILE_NAME
from roundledger.server.node import NodeContext, RestartRequestedError
from roundledger.server.referee.node import Referee
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.replica.bootstrap import SnapshotCopiedError
from roundledger.server.replica.node import Replica
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.storage.disk import StorageError
from tests.simulation.confirmer import SimulatedConfirmer
from tests.simulation.disk import MemoryDisk
from tests.simulation.network import SimulatedNetwork, UrlTransport
from tests.support.observation import select_events, wait_for_state
from tests.support.runs import derive_seed

RecordedEvent = namedtuple("RecordedEvent", "time_seconds participant_index event")


def format_participant_name(participant_index):
    return f"participant-{participant_index}"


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
        self.disks = {name: MemoryDisk(loop.random.getrandbits(64)) for name in self.node_names}
        self.node_disks = {name: MemoryDisk() for name in self.node_names}
        for name in manifest.list_replica_names():
            self.reset_node_directory(name)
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

    def create_random(self):
        return Random(self.loop.random.getrandbits(64))

    def create_session(self, client_name):
        transport = self.network.create_transport(client_name)
        return Session(transport, self.run.manifest.list_replica_names(), self.create_random())

    def start_nodes(self):
        for name in self.node_names:
            self.start_node(name)
        self.loop.create_process("observer").start(self.observer.run())

    def start_node(self, name):
        process = self.processes[name] = self.loop.create_process(name)
        node = self.nodes[name] = process.call(self._create_node, name)
        self.serve_node(name, node, process)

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
            {node_name: f"http://{node_name}.invalid" for node_name in self.node_names},
            self.network.create_transport(name),
            self.disks[name],
            self.create_random(),
            node_disk=self.node_disks[name],
            parent_closing=self.parent_closing,
            connect_url=lambda url, _: nullcontext(UrlTransport(self.related_nodes, name)),
        )
        if role == NodeRole.REPLICA:
            keys = [keyed_run.replica_keys[index]]
            return Replica(context, self.replica_settings, keys, [keyed_run.beacon])
        if role == NodeRole.AGGREGATOR:
            archives = [self.archive, self.backup_archive] + [self.mirror] * bool(self.mirror)
            return Aggregator(context, self.aggregator_settings, keyed_run.text, None, *archives)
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
        participant = self.participants[index] = ScriptedParticipant(
            ParticipantSpec(invitation, tuple(behaviors), settings or ParticipantSettings()),
            RunResources(self.run, self.node_names),
            ComputeEngine(),
            self.network.create_transport(name),
            self.create_random(),
            lambda event: self.events.append(RecordedEvent(self.loop.time(), index, event)),
        )
        self.processes[name] = self.loop.create_process(name)
        self.processes[name].start(participant.run())
        return participant

    def list_events(self, event_type, participant_index=None):
        return select_events(self.events, event_type, participant_index)

    async def wait_for_state(self, condition, timeout_ms=300_000):
        """Wait until the ledger state that a reader has seen satisfies `condition`."""
        return await wait_for_state(self.observer, condition, timeout_ms / 1000)
