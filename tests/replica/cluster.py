"""Real replicas on the simulated loop, with scripted aggregators and participants."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api import nodes, participation, reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.audits import AuditPass, compute_knowledge_digest
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot, compute_trace_commitment, hash_header
from roundledger.protocol.digests import hash_values
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from tests.ledger.script import POLICY, build_cached_run
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop, wait_until

HOSTS = (0, 1, 2)
AUDITOR = 100
REPORT_INTERVAL_SECONDS = 0.2


def flip_bit(data):
    return bytes([data[0] ^ 1]) + data[1:]


def compute_step_digests(slot):
    return (hash_values("step", slot),)


def compute_stripe_result(round_):
    updates = sorted(item.header.update_digest for item in round_.contributions.values())
    return StripeResult(*[hash_values("result", round_.base_digest, updates)] * 4)


class ScriptedAggregator:
    """Follows the ledger and reports like an aggregator, without handling any bytes."""

    def __init__(self, cluster, index):
        self.index = index
        self.has_disk_space = True
        self.holds_bytes = True
        self._durable_headers = cluster.durable_headers
        name = NodeRole.AGGREGATOR.format_name(index)
        transport = cluster.network.create_transport(name)
        context = NodeContext(
            cluster.run,
            index,
            {},
            transport,
            cluster.disks.setdefault(name, MemoryDisk()),
            cluster.create_random(),
        )
        self.problems = context.problems
        self.follower = LedgerFollower(context, NodeRole.AGGREGATOR)
        process = cluster.processes[name] = cluster.loop.create_process(name)
        process.start(self.follower.run())
        process.start(self._send_reports())

    def build_report(self, headers):
        state = self.follower.state
        current, seal_results = state.current_round, ()
        if current and current.is_sealed:
            seal_results = (nodes.SealResult(current.seal_index, compute_stripe_result(current)),)
        held = tuple(round_.seal_index for round_ in state.rounds.values() if round_.commit)
        stripe = nodes.StripeReport(
            0, tuple(headers), seal_results, held if self.holds_bytes else ()
        )
        return nodes.AggregatorReport(
            self.index, (stripe,), self.has_disk_space, self.follower.leadership_id
        )

    async def send_report(self):
        head_round = self.follower.state.head_round
        report = self.build_report(
            item for item in self._durable_headers if item.body.slot.round_number > head_round
        )
        with suppress(UnavailableError):
            await self.follower.call_replica(nodes.REPORT_STRIPES, report)

    async def _send_reports(self):
        while True:
            log_index = self.follower.state.log_index
            await self.send_report()
            if log_index == self.follower.state.log_index:
                with suppress(TimeoutError):
                    async with asyncio.timeout(REPORT_INTERVAL_SECONDS):
                        await self.follower.wait_for_change()


class ReplicaCluster(SimulatedCluster):
    def __init__(self, seed=0, replica_count=3, **policy_fields):
        defaults = {"window_ms": 0, "seal_when_complete": True, "start_host_count": len(HOSTS)}
        policy = replace(POLICY, **(defaults | policy_fields))
        super().__init__(SimulatedLoop(seed), build_cached_run(policy, replica_count=replica_count))
        self.replica_names = self.run.manifest.list_replica_names()
        self.durable_headers = []
        self.aggregators = []
        self.session = self.create_session("client")
        # A replica that raises one of these is killed, and its error is kept by its name.
        self.expected_errors = ()
        self.exit_errors = {}

    def serve_node(self, name, node, process):
        async def run_node():
            try:
                await self.run_node(name, node)
            except* self.expected_errors as errors:
                self.exit_errors[name] = errors
                self.kill_process(name, loses_power=False)

        self.network.attach(name, node.service, process)
        process.start(run_node())

    def run_scenario(self, scenario):
        """Start the nodes, enroll everybody and run `scenario` once round 1 is open."""

        async def run_all():
            for index, name in enumerate(self.replica_names):
                self.start_node(name)
                self.aggregators.append(ScriptedAggregator(self, index))
            await self.enroll_participant(AUDITOR, is_host=False, is_auditor=True)
            for index in HOSTS:
                await self.enroll_participant(index)
            await wait_until(lambda: self.state.open_round)
            await scenario()

        self.loop.run(run_all())

    @property
    def state(self):
        """The state of the replica that is furthest ahead."""
        return max((node.state for node in self.nodes.values()), key=lambda item: item.log_index)

    def get_leader_name(self):
        return next((name for name, node in self.nodes.items() if node.log.is_ready_leader()), None)

    def list_follower_names(self):
        return [name for name in self.nodes if name != self.get_leader_name()]

    def record_commands(self, replica_name=None):
        """Return a list that receives each command that the replica applies, except ticks."""
        commands = []

        def record_command(outcome):
            if not isinstance(outcome.command, entries.Tick | None):
                commands.append(outcome.command)

        replica = self.nodes[replica_name or self.get_leader_name()]
        replica.applier.entry_listeners.append(record_command)
        return commands

    async def call_node(self, replica_name, endpoint, request):
        return await self.session.transport.call(replica_name, endpoint, request, timeout_ms=60_000)

    async def fetch_status(self, replica_name):
        return await self.call_node(replica_name, reads.GET_STATUS, Read())

    async def restart_replica(self, name, change_disk=lambda disk: None):
        self.kill_process(name)
        change_disk(self.disks[name])
        self.start_node(name)
        await wait_until(lambda: self.nodes[name].is_ready())

    async def wait_for_state_check(self):
        """Wait until a majority has confirmed each replica's state, up to the present entry."""
        log_index, metric_name = self.state.log_index, "roundledger_replica_confirmed_log_index"
        for node in list(self.nodes.values()):
            await wait_until(
                lambda node=node: node.collect_metrics()[metric_name] >= log_index, interval_ms=50
            )

    async def enroll_participant(self, index, **roles):
        request = participation.EnrollRequest(self.keyed_run.build_enrollment(index, **roles))
        await self.session.call_replica(participation.ENROLL, request)

    def build_order_request(self, sequence_number, action):
        order = self.keyed_run.owner_key.sign(self.run.run_id, Order(sequence_number, action))
        return participation.OrderRequest(order)

    def build_poll(self, index, known_version=None, wait_ms=0):
        presence = participation.Presence(index, 8 * (index == AUDITOR), index == AUDITOR)
        signed_presence = self.keyed_run.sign_as(index, presence)
        log_index = self.state.log_index
        return participation.PollRequest(signed_presence, log_index, known_version, wait_ms)

    def build_header(self, host_index, variant="honest", slot=None):
        round_ = self.state.open_round
        slot = slot or Slot(round_.round_number, round_.base_digest, host_index)
        commitment = compute_trace_commitment(self.run.run_id, slot, compute_step_digests(slot))
        header = Header(slot, host_index, hash_values("update", slot, variant), commitment)
        return self.keyed_run.sign_as(host_index, header)

    def build_pass(self, task, step_digests=None):
        run_id, header = self.run.run_id, task.header.body
        step_digests = step_digests or compute_step_digests(header.slot)
        knowledge = compute_knowledge_digest(run_id, AUDITOR, step_digests)
        body = AuditPass(AUDITOR, task.contribution_id, hash_header(run_id, header), knowledge)
        return participation.PresentedPass(self.keyed_run.sign_as(AUDITOR, body), step_digests)

    async def upload_headers(self, headers):
        self.durable_headers += headers
        await self.aggregators[0].send_report()

    async def commit_round(self):
        round_number = (await wait_until(lambda: self.state.open_round)).round_number
        await self.upload_headers(map(self.build_header, sorted(self.state.active_hosts)))
        await wait_until(lambda: self.state.head_round >= round_number)

    async def wait_for_audits(self):
        version = None
        while True:
            request = self.build_poll(AUDITOR, version, wait_ms=1_000)
            duties = await self.session.call_replica(participation.POLL_DUTIES, request)
            if duties.audits:
                return duties.audits
            version = duties.version

    async def pass_audits(self):
        passes = tuple(map(self.build_pass, await self.wait_for_audits()))
        request = participation.PassesRequest(passes)
        await self.session.call_replica(participation.SUBMIT_PASSES, request)

    async def finalize_rounds(self, round_count):
        for _ in range(round_count):
            await self.commit_round()
            await self.pass_audits()
            await wait_until(lambda: self.state.final_round == self.state.head_round)
        self.session.observe_position(self.state.position)

    async def convict_participant(self, index):
        """Convict by an equivocation on a slot that no round holds."""
        headers = (self.build_header(index, name, Slot(1, bytes(32), index)) for name in "ab")
        command = entries.RecordEquivocation(EquivocationProof(*headers))
        await self.propose_command("aggregator-0", command)

    async def propose_command(self, node_name, command):
        session = self.create_session(node_name)
        reply = await session.call_replica(nodes.PROPOSE, nodes.ProposeRequest(command))
        self.session.observe_position(reply.position)
        return reply


def simulate(**options):
    """Turn a coroutine function that takes a `ReplicaCluster` into a test."""

    def decorate(scenario):
        def run_test():
            cluster = ReplicaCluster(**options)
            cluster.run_scenario(lambda: scenario(cluster))

        return run_test

    return decorate
