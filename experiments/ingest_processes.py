"""Time an aggregator group's upload path alone, with several ingest processes per member.

Process k of a member takes the hosts whose index is k modulo the process count. It verifies each
upload, relays it to process k of the other members, syncs it, and adds it to a partial sum. A round
ends when every member's partial sums add up to a single-process sum. The components
are the aggregator's, but there is no ledger, and hosts resend prepared updates.
See journal/ingest-processes.md.
"""

import asyncio
import multiprocessing
import socket
import statistics
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.reporting import create_parser, print_result
from roundledger.network import runtime
from roundledger.network.http_server import HttpServer
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import HttpSettings, PeerSettings
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RunSettings, TrainingSettings
from roundledger.protocol.api import stripes
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_object
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import Position
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import SigningKey, verify_signature
from roundledger.server.aggregator.endpoints import RELAY_UPDATES, RelayReply
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.relay import Relay, RelayedUpdate
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.round_store import RoundStore
from roundledger.server.aggregator.store.verified import select_verified_updates, verify_update
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.storage.disk import FileDisk
from roundledger.training.aggregation import StripeSum

MEMBER_NAMES = ("aggregator-0", "aggregator-1", "aggregator-2")
WARMUP_ROUNDS = 1
TIMEOUT_MS = 60_000
POSITION = Position(0, 0)


def compute_seed(host_index):
    return host_index.to_bytes(32)


def generate_payload(stripe, host_index):
    seed, recipe = compute_seed(host_index), stripe.recipe
    return stripe.update_codec.generate(seed, stripe.parameter_count, recipe.norm_cap)


class IngestProcess:
    def __init__(self, directory, name, process_index, peer_addresses, host_indexes):
        self._run = run = directory.read_run()
        self._stripe = Stripe(run.manifest, AggregatorSettings(), 0, 1)
        self._keys = {index: SigningKey(compute_seed(index)).public_key for index in host_indexes}
        self._identity = directory.get_node_directory(name).read_peer_identity(run, name)
        (data_path := directory.path / f"{name}.{process_index}").mkdir()
        self._changes, self._backlog = ChangeSignal(), WriteBacklog(1)
        self._store = RoundStore(FileDisk(data_path), "rounds", lambda: 0, self._changes, print)
        self._sums = defaultdict(partial(StripeSum, run.manifest.recipe, 0))
        self._sum_lock = asyncio.Lock()
        transport = PeerTransport(peer_addresses, self._identity, PeerSettings(), None)
        peers = SimpleNamespace(
            majority=2,
            own_name=name,
            member_names=MEMBER_NAMES,
            call=partial(transport.call, timeout_ms=TIMEOUT_MS),
        )
        ledger = SimpleNamespace(state=SimpleNamespace(log_index=0, active_hosts=host_indexes))
        self._relay = Relay(self._stripe, ledger, peers, self._store_own_updates)

    async def serve(self, http_listener, peer_listener, pipe):
        service = Service(lambda: POSITION)
        service.bind(RELAY_UPDATES, self._handle_relay)
        service.bind(
            stripes.UPLOAD_STRIPE,
            self._handle_upload,
            max_request_bytes=2 * self._stripe.payload_bytes,
            wait_for_capacity=self._backlog.wait_for_capacity,
        )
        await asyncio.gather(
            HttpServer(service, HttpSettings()).serve(http_listener, None),
            PeerServer(service, self._identity, PeerSettings()).serve(peer_listener, None),
            self._relay.run(),
            self._send_partial_sums(pipe),
        )

    async def _handle_upload(self, upload):
        stripe, header, payload = self._stripe, upload.header, upload.payload
        verify_signature(self._run.run_id, header, self._keys[header.body.executor_index])
        stripe.update_codec.validate(payload, stripe.parameter_count, stripe.recipe.norm_cap)
        stored = verify_update(stripe, header, upload.proof.siblings, payload)
        is_durable = asyncio.get_running_loop().create_future()
        self._backlog.admission.start_write(is_durable, len(payload))
        self._relay.replicate(RelayedUpdate(header, stored), is_durable.set_result)
        if not await is_durable:
            raise RuntimeError(f"no majority stored {header.body.slot}")
        self._backlog.finish_write(is_durable, is_durable=True)
        return stripes.UploadReply(POSITION, stripes.ContributionStatus.STORED)

    async def _handle_relay(self, request):
        updates = list(zip(request.headers, request.proofs, request.payloads, strict=True))
        await self._store_objects(await select_verified_updates(self._stripe, updates))
        return RelayReply(tuple(self._store.holds_header(item.body) for item in request.headers))

    async def _store_own_updates(self, updates):
        await self._store_objects([update.stored for update in updates])
        return [True] * len(updates)

    async def _store_objects(self, objects):
        async def add_to_sum():
            async with self._sum_lock:
                stripe_sum = self._sums[objects[0].round_number]
                await asyncio.to_thread(stripe_sum.add_payloads, [item.data for item in objects])
            self._changes.notify()

        await asyncio.gather(self._store.store(objects), add_to_sum())

    async def _send_partial_sums(self, pipe):
        def is_complete():
            return self._sums[round_number].update_count == len(self._keys)

        pipe.send(None)
        while round_number := await asyncio.to_thread(pipe.recv):
            await self._changes.wait_until(is_complete, TIMEOUT_MS)
            totals = self._sums.pop(round_number).totals.astype(np.int64)
            await asyncio.to_thread(pipe.send_bytes, totals)


def run_ingest_process(pipe, listeners, *arguments):
    runtime.limit_malloc_arenas()
    runtime.tune_garbage_collector()

    async def serve_uploads():
        await IngestProcess(*arguments).serve(*listeners, pipe)

    uvloop.run(serve_uploads())


def run_hosts(pipe, directory, urls_by_host):
    run, trust = directory.read_run(), directory.read_trust()
    stripe = Stripe(run.manifest, AggregatorSettings(), 0, 1)

    def create_host(index, url):
        key, transport = SigningKey(compute_seed(index)), HttpTransport({"member": url}, trust)
        payload = memoryview(generate_payload(stripe, index))
        tree = MerkleTree([hash_object(payload)])
        header = Header(Slot(1, bytes(32), index), index, tree.root, bytes(32))

        async def upload_update(round_number):
            slot = replace(header.slot, round_number=round_number)
            signed = key.sign(run.run_id, replace(header, slot=slot))
            upload = stripes.StripeUpload(signed, tree.build_proof(0), payload)
            await transport.call("member", stripes.UPLOAD_STRIPE, upload, timeout_ms=TIMEOUT_MS)

        return upload_update

    async def run_rounds():
        hosts = [create_host(*item) for item in urls_by_host.items()]
        runtime.tune_garbage_collector()
        pipe.send(None)
        while round_number := await asyncio.to_thread(pipe.recv):
            await asyncio.gather(*(upload_update(round_number) for upload_update in hosts))
            pipe.send(None)

    uvloop.run(run_rounds())


def start_process(function, *arguments):
    pipe, child_pipe = multiprocessing.Pipe()
    context = multiprocessing.get_context("spawn")
    context.Process(target=function, args=(child_pipe, *arguments), daemon=True).start()
    return pipe


def start_processes(directory, options):
    """Return the pipes of the ingest processes by member, and those of the hosts' processes."""
    member_pipes, urls = defaultdict(list), {}
    for process_index in range(options.processes):
        http_listeners, peer_listeners = (
            {name: socket.create_server(("127.0.0.1", 0)) for name in MEMBER_NAMES}
            for _ in range(2)
        )
        peers = {name: "{}:{}".format(*item.getsockname()) for name, item in peer_listeners.items()}
        hosts = range(process_index, options.hosts, options.processes)
        for member_index, name in enumerate(MEMBER_NAMES):
            url = "http://{}:{}".format(*http_listeners[name].getsockname())
            urls |= dict.fromkeys(hosts[member_index :: len(MEMBER_NAMES)], url)
            listeners = http_listeners[name], peer_listeners[name]
            arguments = listeners, directory, name, process_index, peers, hosts
            member_pipes[name].append(start_process(run_ingest_process, *arguments))
    items, count = sorted(urls.items()), options.client_processes
    host_pipes = [start_process(run_hosts, directory, dict(items[i::count])) for i in range(count)]
    return member_pipes, host_pipes


def measure_rounds(directory, options):
    stripe = Stripe(directory.read_run().manifest, AggregatorSettings(), 0, 1)
    expected = StripeSum(stripe.recipe, 0)
    for batch in stripe.split_batches(range(options.hosts)):
        expected.add_payloads([generate_payload(stripe, index) for index in batch])
    member_pipes, host_pipes = start_processes(directory, options)
    all_pipes = [pipe for pipes in (*member_pipes.values(), host_pipes) for pipe in pipes]
    for pipe in all_pipes:
        pipe.recv()
    durations = []
    for round_number in range(1, WARMUP_ROUNDS + options.rounds + 1):
        start_seconds = time.monotonic()
        for pipe in all_pipes:
            pipe.send(round_number)
        for pipe in host_pipes:
            pipe.recv()
        for name, pipes in member_pipes.items():
            totals = sum(np.frombuffer(pipe.recv_bytes(), np.int64) for pipe in pipes)
            if not np.array_equal(totals, expected.totals):
                raise SystemExit(f"the sum of {name} is wrong in round {round_number}")
        durations.append(round(time.monotonic() - start_seconds, 3))
    pids = sorted(child.pid for child in multiprocessing.active_children())[: -len(host_pipes)]
    resident_bytes = sum(psutil.Process(pid).memory_info().rss for pid in pids)
    for child in multiprocessing.active_children():
        child.kill()
        child.join()
    return {
        "hosts": options.hosts,
        "processes": options.processes,
        "round_seconds": durations[WARMUP_ROUNDS:],
        "median_round_seconds": statistics.median(durations[WARMUP_ROUNDS:]),
        "server_rss_mb": resident_bytes // 10**6,
    }


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=6000, help="number of hosts")
    parser.add_argument("--processes", type=int, default=2, help="ingest processes per member")
    parser.add_argument("--rounds", type=int, default=3, help="number of measured rounds")
    client_count = max(1, runtime.count_usable_cores() // 2)
    parser.add_argument("--client-processes", type=int, default=client_count, help="for the hosts")
    options = parser.parse_args()
    runtime.raise_file_limit()
    runtime.limit_blas_threads()
    settings = RunSettings(
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 100_000}),
        cluster=ClusterSettings(beacon_length=1024),
    )
    with tempfile.TemporaryDirectory(prefix="roundledger-experiment-") as directory:
        create_run(Path(directory), settings)
        print_result(measure_rounds(RunDirectory(Path(directory)), options), options.json)


if __name__ == "__main__":
    main()
