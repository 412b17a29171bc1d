"""Real aggregators on the simulated loop, with one replica whose ledger the test writes."""

import asyncio
import functools
import random
from collections import Counter, defaultdict

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.certification import build_finalization
from roundledger.ledger.state import create_state, encode_state
from roundledger.planning.substitutes import SubstitutePlanner
from roundledger.protocol import entries
from roundledger.protocol.api import nodes, reads, stripes
from roundledger.protocol.api.common import Empty, Reply
from roundledger.protocol.certificates import Certificate
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_object, hash_values
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.rpc import Service
from roundledger.protocol.takedowns import hash_exclusions, select_exclusions
from roundledger.server.aggregator.node import Aggregator
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.node import NodeContext
from roundledger.server.replica.leader.reports import GroupReports
from roundledger.server.waiting import ChangeNotifier
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import build_recipe, load_program
from tests.ledger.script import AUDITORS, POLICY, SAMPLE_ONLY, LedgerScript
from tests.simulation.archive import SYNC_DELAY_MS, SimulatedArchive
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.simulation.network import SimulatedNetwork
from tests.support.runs import TEST_TEXT, build_test_run

SETTINGS = AggregatorSettings(
    min_free_bytes=0,
    scrub_interval_ms=5_000,
    archive_durability_ms=2 * SYNC_DELAY_MS,
    is_archive_replicated=True,
)


def run_simulated(test):
    """Run an async test on a simulated loop, seeded by its `seed` parameter if it has one."""

    @functools.wraps(test)
    def run_test(**parameters):
        SimulatedLoop(parameters.get("seed", 0)).run(test(**parameters))

    return run_test


class ScriptedReplica(LedgerScript):
    """Serves its ledger to followers, and accepts headers whose stripes are all reported."""

    def __init__(self, keyed_run, host_count):
        self.keyed_run, self.state = keyed_run, create_state(keyed_run.run)
        self.encoded_entries, self.final_rounds, self.time_ms = [], [], 0
        self.substitutes = SubstitutePlanner(self.state)
        self.changes = ChangeNotifier()
        self.is_accepting = True
        self.leadership_id = 0
        self.round_replies = {}
        # By round number: the voided passes that the summaries have yet to subtract.
        self.voided_counts = Counter()
        self.change_leader()
        for index in (*range(host_count), *AUDITORS):
            self.enroll(index, is_host=index < host_count, is_auditor=index in AUDITORS)
        self.service = Service(lambda: self.state.position)
        self.service.bind(nodes.FOLLOW_LEDGER, self._follow_ledger)
        self.service.bind(nodes.ANNOUNCE_POSITION, self._ignore_position)
        self.service.bind(nodes.GET_SNAPSHOT, self._get_snapshot)
        self.service.bind(nodes.GET_COMMIT_POSITION, self._get_position)
        self.service.bind(nodes.PROPOSE, self._propose_command)
        self.service.bind(nodes.REPORT_STRIPES, self._record_report)
        self.service.bind(nodes.GET_SKETCH_SEED, self._get_sketch_seed)
        self.service.bind(reads.GET_RUN, self._get_run)
        self.service.bind(reads.READ_ENTRIES, self._read_entries)
        self.service.bind(reads.GET_ROUND, self._get_round)
        self.service.bind(reads.LIST_ROUNDS, self._list_rounds)
        self.service.bind(reads.GET_CERTIFICATE, self._get_certificate)

    def append(self, command):
        self.changes.notify()
        return super().append(command)

    def change_leader(self):
        self.leadership_id += 1
        self.reports, self.durable_stripes = {}, defaultdict(set)
        self.group_reports = GroupReports(self.state, timeout_ms=1_000)

    def list_stripe_reports(self, stripe_index, faulty_index=None):
        members = {*self.state.groups[stripe_index].member_indexes} - {faulty_index}
        correct = (report for index, report in self.reports.items() if index in members)
        reports = (stripe for report in correct for stripe in report.stripes)
        return [stripe for stripe in reports if stripe.stripe_index == stripe_index]

    def accept_reported_headers(self):
        if headers := tuple(
            header
            for header, stripe_indexes in self.durable_stripes.items()
            if len(stripe_indexes) == self.state.manifest.recipe.stripe_count
            and judge_header(self.state, header.body) is Admission.ADMISSIBLE
        ):
            self.apply(entries.Accept(headers))
        for header in headers:
            del self.durable_stripes[header]

    def commit_round(self, results):
        round_ = self.state.current_round
        self.apply(entries.Commit(round_.seal_index, results))
        headers = tuple(item.signed_header for _, item in sorted(round_.contributions.items()))
        fields = round_.round_number, round_.phase, round_.base_digest, len(headers), 0
        summary = reads.RoundSummary(*fields, round_.commit, None, None, None, None)
        self.round_replies[round_.round_number] = summary, headers, ()

    async def _ignore_position(self, request):
        return Empty()

    async def _follow_ledger(self, request):
        start = (request.first_index or self.state.log_index + 1) - 1
        await self.changes.wait_until(lambda: self.state.log_index > start, request.wait_ms)
        new_entries = tuple(self.encoded_entries[start:])
        return nodes.FollowReply(self.state.position, new_entries, "replica-0", self.leadership_id)

    async def _get_run(self, _):
        groups = tuple(group.member_indexes for group in self.state.groups)
        manifest = self.keyed_run.run.signed_manifest
        return reads.RunReply(self.state.position, manifest, {}, stripe_groups=groups)

    async def _read_entries(self, request):
        selected = self.encoded_entries[request.first_index - 1 :][: request.max_count]
        return reads.EntriesReply(self.state.position, tuple(selected))

    async def _get_snapshot(self, _):
        return nodes.SnapshotReply(self.state.position, encode_state(self.state))

    async def _get_sketch_seed(self, _):
        return nodes.SketchSeedReply(self.state.position, bytes(32))

    async def _get_position(self, _):
        return Reply(self.state.position)

    async def _propose_command(self, request):
        rejection = self.append(request.command).rejection
        return nodes.ProposeReply(self.state.position, rejection)

    async def _get_round(self, request):
        return reads.RoundReply(self.state.position, *self.round_replies[request.round_number])

    async def _list_rounds(self, request):
        summary, *_ = self.round_replies[request.first_round]
        return reads.RoundsReply(self.state.position, (summary,))

    async def _get_certificate(self, request):
        number = request.round_number
        count = self.round_replies[number][0].reexecuted_count - self.voided_counts[number]
        body = build_finalization(self.state, self.final_rounds[number - 1], bytes(32), {}, {})
        manifest = self.keyed_run.run.signed_manifest
        certificate = Certificate(manifest, replace(body, reexecuted_count=count), ())
        return reads.CertificateReply(self.state.position, certificate)

    async def _record_report(self, report):
        self.reports[report.aggregator_index] = report
        for stripe in report.stripes:
            for header in stripe.durable_headers:
                self.durable_stripes[header].add(stripe.stripe_index)
        if self.is_accepting:
            self.accept_reported_headers()
        groups = self.group_reports
        groups.expire_reports(get_monotonic_ms())
        groups.add_report(report, get_monotonic_ms())
        hints = groups.sum_neighbor_reservations(report), groups.list_split_stripes(report)
        return nodes.ReportReply(self.state.position, "replica-0", self.leadership_id, *hints)


def create_archive():
    return SimulatedArchive(asyncio.get_running_loop(), SYNC_DELAY_MS)


class Cluster:
    """Checks every reported result against a computation in one process."""

    def __init__(
        self,
        host_count=4,
        parameter_count=64,
        stripe_groups=((0, 1, 2),),
        screen_count=0,
        archive=None,
        backup_bucket=None,
        policy=POLICY,
        **settings,
    ):
        self.loop = asyncio.get_running_loop()
        recipe = build_recipe(
            "synthetic", {"parameter_count": parameter_count}, TEST_TEXT, 0, len(stripe_groups)
        )
        policy = replace(policy, audit=replace(SAMPLE_ONLY, screen_count=screen_count))
        self.keyed_run = build_test_run(
            policy, recipe=recipe, replica_count=1, stripe_groups=stripe_groups
        )
        self.recipe = self.keyed_run.run.manifest.recipe
        self.stripe_groups, self.archive = stripe_groups, archive
        self.backup_bucket, self.mirror = backup_bucket, None
        self.settings = replace(SETTINGS, **settings).sign_mirror(
            self.keyed_run.run.run_id, self.keyed_run.owner_key
        )
        self.network = SimulatedNetwork(self.loop)
        self.attach_replica(ScriptedReplica(self.keyed_run, host_count))
        referee = Service(lambda: self.state.position)
        referee.bind(nodes.REEXECUTE_STRIPE, self._reexecute_stripe)
        self.network.attach("referee-0", referee)
        self.indexes = range(self.keyed_run.run.manifest.aggregator_count)
        self.disks = [MemoryDisk(self.loop.random.getrandbits(32)) for _ in self.indexes]
        self.nodes, self.processes, self.problems = {}, {}, {}
        self.file_system_id, self.is_receiving = "", lambda: False
        # By update digest.
        self.payloads = {}
        # By round number, then by stripe index.
        program = load_program(self.recipe)
        initial = (create_initial_stripe(program, index) for index in range(len(stripe_groups)))
        self.expected_states = {0: [StripeState.from_weights(self.recipe, w) for w in initial]}

    def attach_replica(self, replica):
        self.replica, self.state = replica, replica.state
        self.network.attach("replica-0", replica.service)

    def block_referee(self):
        self.network.block([f"aggregator-{index}" for index in self.indexes], ["referee-0"])

    async def start(self):
        for index in self.indexes:
            self.start_node(index)
        await self.wait_until_ready()
        return self

    def start_node(self, index):
        name = f"aggregator-{index}"
        transport, disk = self.network.create_transport(name), self.disks[index]
        context = NodeContext(
            self.keyed_run.run,
            index,
            dict.fromkeys(["referee-0", *(f"aggregator-{other}" for other in self.indexes)], ""),
            transport,
            disk,
            random.Random(index),
            file_system_id=self.file_system_id,
            is_receiving=self.is_receiving,
        )
        self.problems[index] = context.problems
        archives = self.archive, self.backup_bucket, self.mirror
        node = self.nodes[index] = Aggregator(context, self.settings, TEST_TEXT, None, *archives)
        process = self.processes[index] = self.loop.create_process(name)
        self.network.attach(name, node.service, process)
        process.start(node.run())

    def crash_node(self, index):
        self.processes.pop(index).kill()
        del self.nodes[index]
        self.replica.reports.pop(index, None)
        self.disks[index].crash()

    def restart_nodes(self, wiped_indexes=()):
        for index in self.indexes:
            self.crash_node(index)
            if index in wiped_indexes:
                self.disks[index].wipe()
            self.start_node(index)

    def isolate_node(self, index):
        others = [f"aggregator-{other}" for other in self.indexes if other != index]
        self.network.partition([f"aggregator-{index}"], [*others, "replica-0"])

    async def wait_until_ready(self):
        await wait_until(lambda: all(node.is_ready() for node in self.nodes.values()))

    def get_metric(self, index, name):
        return self.nodes[index].collect_metrics()[f"roundledger_aggregator_{name}"]

    def list_problems(self, index):
        return [problem.code for problem in self.problems[index].list_problems()]

    def list_files(self, index, text):
        return sorted(name for name in self.disks[index].copy_image() if text in name)

    async def call(self, index, endpoint, request):
        transport = self.network.create_transport("client")
        return await transport.call(f"aggregator-{index}", endpoint, request, timeout_ms=20_000)

    def build_uploads(self, host_index, variant="honest", slot=None, payloads=None):
        """Return one upload per stripe, by default for the host's slot of the open round."""
        round_ = self.state.current_round
        slot = slot or Slot(round_.round_number, round_.base_digest, host_index)
        payloads = payloads or [
            create_codec(self.recipe.update_codec).generate(
                hash_values("payload", slot, variant, index),
                len(self.recipe.get_stripe_range(index)),
                self.recipe.norm_cap,
            )
            for index in range(self.recipe.stripe_count)
        ]
        tree = MerkleTree(list(map(hash_object, payloads)))
        self.payloads[tree.root] = payloads
        exclusions = select_exclusions(self.state.exclusions, slot.round_number)
        header = self.keyed_run.get_participant_key(host_index).sign(
            self.state.run_id,
            Header(slot, host_index, tree.root, bytes(32)),
            hash_exclusions(exclusions) if exclusions else None,
        )
        return [
            stripes.StripeUpload(header, tree.build_proof(index), memoryview(payload))
            for index, payload in enumerate(payloads)
        ]

    async def send_upload(self, index, upload, wait_ms=0):
        reply = await self.call(index, stripes.UPLOAD_STRIPE, replace(upload, wait_ms=wait_ms))
        return reply.status

    async def submit_uploads(self, uploads):
        groups = (group.member_indexes for group in self.state.groups)
        for upload, group in zip(uploads, groups, strict=True):
            ready = [
                index for index in group if index in self.nodes and self.nodes[index].is_ready()
            ]
            await self.send_upload(self.loop.random.choice(ready), upload)

    async def fill_round(self):
        round_ = self.state.open_round or self.replica.open_round()
        hosts = round_.host_indexes if round_.has_roster else self.state.active_hosts
        unfilled = sorted(hosts - round_.contributions.keys())
        await asyncio.gather(*(self.submit_uploads(self.build_uploads(host)) for host in unfilled))
        await wait_until(lambda: len(round_.contributions) == len(hosts))

    def _count_votes(self, stripe_index, seal_index, faulty_index):
        reports = self.replica.list_stripe_reports(stripe_index, faulty_index)
        results = (item for report in reports for item in report.seal_results)
        return Counter(item.result for item in results if item.seal_index == seal_index)

    async def close_round(self, vote_count=None, faulty_index=None):
        """Seal the round if it is open, and commit it when enough members have reported."""
        if self.state.open_round:
            self.replica.seal_round()
        self.replica.reveal_beacon()
        round_, results, states = self.state.current_round, [], []
        digests = [item.header.update_digest for item in round_.contributions.values()]
        for index, base in enumerate(self.expected_states[round_.round_number - 1]):
            stripe_sum = StripeSum(self.recipe, index)
            stripe_sum.add_payloads([self.payloads[digest][index] for digest in digests])
            state, _, result = advance_stripe(self.recipe, base, stripe_sum)
            count_votes = functools.partial(
                self._count_votes, index, round_.seal_index, faulty_index
            )
            needed = vote_count or compute_majority(len(self.stripe_groups[index]))
            await wait_until(lambda count=count_votes, needed=needed: count().total() >= needed)
            assert list(count_votes()) == [result]
            results.append(result)
            states.append(state)
        self.expected_states[round_.round_number] = states
        self.replica.commit_round(tuple(results))

    async def run_rounds(self, round_count, *, is_finalized=False):
        for _ in range(round_count):
            await self.fill_round()
            await self.close_round()
            if is_finalized:
                await self.finalize_rounds()

    def is_held(self, seal_index):
        return all(
            sum(seal_index in r.held_seal_indexes for r in self.replica.list_stripe_reports(index))
            >= compute_majority(len(group))
            for index, group in enumerate(self.stripe_groups)
        )

    async def finalize_rounds(self):
        rounds = [round_ for round_ in self.state.rounds.values() if round_.commit]
        await wait_until(
            lambda: all(r.audits.is_screened and self.is_held(r.seal_index) for r in rounds)
        )
        self.replica.settle_rounds()
        assert self.state.final_round == self.state.head_round

    async def finalize_oldest_round(self):
        oldest = self.state.oldest_round
        await wait_until(lambda: oldest.audits.is_screened and self.is_held(oldest.seal_index))
        self.replica.time_ms += self.state.policy.window_ms
        self.replica.pass_all_audits()
        self.replica.apply(entries.Finalize(oldest.seal_index))

    async def wait_for_history(self):
        """Wait until every node has given every final round its permanent files."""

        def is_complete(index):
            member_count = len(self.nodes[index].members)
            results = [name for name in self.list_files(index, "final/") if name.endswith("result")]
            return len(results) == member_count * self.state.final_round and not self.get_metric(
                index, "incomplete_final_rounds"
            )

        await wait_until(lambda: all(map(is_complete, self.nodes)), interval_ms=50)

    def count_local_rounds(self, index):
        return sum(name.endswith(("uploads", "compacted")) for name in self.list_files(index, ""))

    async def wait_until_archived(self):
        await self.wait_for_history()
        await wait_until(lambda: not any(map(self.count_local_rounds, self.nodes)), interval_ms=100)

    async def check_objects(self, index, commit):
        """Check the weights and the delta that one node serves for a commit of any lineage."""
        for stripe_index in self.nodes[index].members:
            result = commit.results[stripe_index]
            reads = (stripes.GET_WEIGHTS, result.weights), (stripes.GET_DELTA, result.delta)
            for endpoint, digest in reads:
                request = stripes.ObjectRead(stripe_index, commit.round_number, digest)
                assert hash_object((await self.call(index, endpoint, request)).data) == digest

    async def check_updates(self, index, round_number, offset=0, max_bytes=None):
        summary, headers, _ = self.replica.round_replies[round_number]
        for stripe_index in self.nodes[index].members:
            digest = summary.commit.results[stripe_index].aggregate
            seal_index = (
                summary.commit.seal_index if round_number > self.state.final_round else None
            )
            request = stripes.UpdatesRead(
                stripe_index, round_number, digest, seal_index, offset=offset, max_bytes=max_bytes
            )
            reply = await self.call(index, stripes.GET_UPDATES, request)
            expected = b"".join(self.payloads[h.body.update_digest][stripe_index] for h in headers)
            assert reply.total_bytes == len(expected)
            assert bytes(reply.data) == expected[offset:][:max_bytes]

    async def check_all_rounds(self, index):
        for round_number in range(1, self.state.head_round + 1):
            await self.check_objects(index, self.replica.round_replies[round_number][0].commit)
            await self.check_updates(index, round_number)

    async def _reexecute_stripe(self, request):
        payloads, index = self.payloads[request.header.body.update_digest], request.stripe_index
        proof = MerkleTree(list(map(hash_object, payloads))).build_proof(index)
        return nodes.ReexecuteReply(self.state.position, payloads[index], proof.siblings)


def select_round_keys(keys):
    """Omit the archive's copies of the ledger, the certificates and the states."""
    return [key for key in keys if "/recovery/" not in key]
