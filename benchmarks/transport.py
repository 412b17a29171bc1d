"""The CPU cost and throughput of both transports, between two processes on loopback."""

import asyncio
import socket
import statistics
import tempfile
import time
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path

import psutil
import uvloop

from benchmarks.reporting import create_parser, print_result
from roundledger.harness.processes import start_child
from roundledger.network import runtime, tls
from roundledger.network.http_server import HttpServer
from roundledger.network.http_transport import HttpTransport
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.network.settings import HttpSettings, PeerSettings
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, ByteRange, DatasetRead
from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import Message
from roundledger.protocol.replies import Position, QueuedError
from roundledger.protocol.rpc import Endpoint, Route, Service
from roundledger.server.config import SERVER_IDENTITY_FILE

NODE_NAME = "replica-0"
TIMEOUT_MS = 120_000
PAYLOAD = memoryview(create_hasher("benchmark").digest(20_000_000))


class Upload(Message, frozen=True):
    payload: memoryview


class Receipt(Message, frozen=True):
    byte_count: int
    tail: bytes


UPLOAD = Endpoint("upload", Upload, Receipt, "Discard a payload.", Route(None, "POST", "/upload"))


def load_identity(path, use_tls):
    directory = RunDirectory(path)
    node = directory.get_node_directory(NODE_NAME)
    contexts = tls.create_peer_contexts(node.peer_identity_path, node.peers_path)
    return node.read_peer_identity(directory.read_run(), NODE_NAME), contexts if use_tls else None


async def serve_requests(path, use_tls):
    async def handle_upload(request):
        return Receipt(len(request.payload), bytes(request.payload[-16:]))

    async def read_object(read):
        return ByteRange(PAYLOAD[read.offset :][: read.max_bytes], len(PAYLOAD))

    service = Service(lambda: Position(0, 0))
    service.bind(UPLOAD, handle_upload, max_request_bytes=2 * len(PAYLOAD))
    service.bind(GET_DATASET_CHUNK, read_object)
    identity, contexts = load_identity(path, use_tls)
    pem_path = RunDirectory(path).get_node_directory(NODE_NAME).path / SERVER_IDENTITY_FILE
    http_context = contexts and tls.create_server_context(pem_path, pem_path)
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    runtime.tune_garbage_collector()
    print(*(listener.getsockname()[1] for listener in listeners), flush=True)
    peer_server = PeerServer(service, identity, PeerSettings())
    await asyncio.gather(
        HttpServer(service, HttpSettings()).serve(listeners[0], http_context),
        peer_server.serve(listeners[1], contexts and contexts.server),
    )


async def upload_bytes(transport, byte_count):
    payload = PAYLOAD[:byte_count]
    receipt = await transport.call(NODE_NAME, UPLOAD, Upload(payload), timeout_ms=TIMEOUT_MS)
    if receipt != Receipt(byte_count, bytes(payload[-16:])):
        raise RuntimeError(f"wrong receipt {receipt} for {byte_count=}")


async def download_bytes(transport, byte_count):
    read = DatasetRead(bytes(32), 0, max_bytes=byte_count)
    reply = None
    while reply is None:
        with suppress(QueuedError):  # The server has held the request for seconds already.
            reply = await transport.call(NODE_NAME, GET_DATASET_CHUNK, read, timeout_ms=TIMEOUT_MS)
    if len(reply.data) != byte_count or reply.data[-16:] != PAYLOAD[:byte_count][-16:]:
        raise RuntimeError(f"wrong data for {byte_count=}")


async def measure_calls(server, transports, transfer, byte_count, repeat_count):
    async def repeat_transfer(transport):
        for _ in range(repeat_count):
            await transfer(transport, byte_count)

    def read_clocks():
        return time.perf_counter(), sum(server.cpu_times()[:2]), time.process_time()

    starts = read_clocks()
    await asyncio.gather(*map(repeat_transfer, transports))
    wall, server_cpu, client_cpu = map(float.__sub__, read_clocks(), starts)
    call_count = len(transports) * repeat_count
    return {
        "server_cpu_us": round(1e6 * server_cpu / call_count),
        "client_cpu_us": round(1e6 * client_cpu / call_count),
        "calls_per_second": round(call_count / wall),
        "gigabytes_per_second": round(call_count * byte_count / wall / 1e9, 2),
    }


async def measure_http(server, url, trust, connection_count):
    async with AsyncExitStack() as stack:
        transports = [
            await stack.enter_async_context(HttpTransport({NODE_NAME: url}, trust))
            for _ in range(connection_count)
        ]
        repeat_count = max(1, 12_000 // connection_count)
        results = {"http_connect": await measure_calls(server, transports, upload_bytes, 200, 1)}
        results["server_rss_megabytes"] = server.memory_info().rss // 10**6
        for name, case in {
            "http_post_200": (transports, upload_bytes, 200, repeat_count),
            "http_post_20k": (transports, upload_bytes, 20_000, repeat_count),
            "http_post_100k": (transports, upload_bytes, 100_000, repeat_count),
            "http_get_100k": (transports, download_bytes, 100_000, repeat_count),
            "http_post_20m": (transports[:8], upload_bytes, 20_000_000, 8),
            "http_get_20m": (transports[:8], download_bytes, 20_000_000, 8),
        }.items():
            results[name] = await measure_calls(server, *case)
        return results


async def measure_peer(server, transport):
    async def record_latencies():
        while True:
            start = time.perf_counter()
            await upload_bytes(transport, 200)
            latencies_ms.append(1000 * (time.perf_counter() - start))
            await asyncio.sleep(0.005)

    results, latencies_ms = {}, []
    for name, (call_count, byte_count, repeat_count) in {
        "peer_200": (64, 200, 400),
        "peer_100k": (64, 100_000, 200),
        "peer_1m": (16, 1_000_000, 100),
    }.items():
        transports = [transport] * call_count
        results[name] = await measure_calls(
            server, transports, upload_bytes, byte_count, repeat_count
        )
    recorder = asyncio.create_task(record_latencies())
    results["peer_20m"] = await measure_calls(server, [transport] * 8, upload_bytes, 20_000_000, 12)
    recorder.cancel()
    latency = {"median": statistics.median(latencies_ms), "max": max(latencies_ms)}
    return results | {"small_call_ms_during_peer_20m": latency}


async def measure_transports(path, use_tls, connection_count):
    arguments = ["--serve", str(path), *(["--tls"] if use_tls else [])]
    child = start_child("benchmarks.transport", arguments, use_pipes=True)
    http_port, peer_port = map(int, child.stdout.readline().split())
    server, (identity, contexts) = psutil.Process(child.pid), load_identity(path, use_tls)
    url = f"{'https' if use_tls else 'http'}://127.0.0.1:{http_port}"
    runtime.raise_file_limit()
    runtime.tune_garbage_collector()
    results = await measure_http(server, url, RunDirectory(path).read_trust(), connection_count)
    addresses = {NODE_NAME: f"127.0.0.1:{peer_port}"}
    transport = PeerTransport(addresses, identity, PeerSettings(), contexts and contexts.client)
    with closing(transport):
        results |= await measure_peer(server, transport)
    child.kill()
    return results


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--connections", type=int, default=600, help="the number of HTTP clients")
    parser.add_argument("--tls", action="store_true", help="use TLS on both transports")
    parser.add_argument("--serve", type=Path, help="internal: serve from this run directory")
    arguments = parser.parse_args()
    if arguments.serve:
        uvloop.run(serve_requests(arguments.serve, arguments.tls))
        return
    # Imported here to keep NumPy out of the server's memory.
    from roundledger.owner.setup.creation import create_run
    from roundledger.owner.setup.settings import ClusterSettings, RunSettings

    with tempfile.TemporaryDirectory() as directory:
        create_run(Path(directory), RunSettings(cluster=ClusterSettings(beacon_length=1024)))
        measurement = measure_transports(Path(directory), arguments.tls, arguments.connections)
        print_result(uvloop.run(measurement), arguments.json)


if __name__ == "__main__":
    main()
