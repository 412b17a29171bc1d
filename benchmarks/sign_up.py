"""Measure what a flood of applications costs a run, and the owner's commands on a long queue.

The flood sends valid applications from many loopback addresses, as fast as replicas answer them.
It needs Linux.
"""

import asyncio
import multiprocessing
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.client.enrollment.applications import send_application
from roundledger.client.enrollment.link_tokens import LinkToken
from roundledger.harness.local_run import LocalRun, start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.network.http_mapping import MESSAGEPACK_TYPE
from roundledger.owner.enrollment.sign_up import approve_keys, fetch_queue
from roundledger.owner.requests import open_session
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import RoundSettings, RunSettings, TrainingSettings
from roundledger.protocol.api.admission import APPLY, ApplyRequest
from roundledger.protocol.applications import (
    Application,
    ApplicationForm,
    MachineSummary,
    sign_application,
)
from roundledger.protocol.encoding import encode
from roundledger.protocol.manifest import Run
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import SigningKey

PROCESSES = multiprocessing.get_context("spawn")


def create_application(run: Run, token: LinkToken) -> Application:
    key = SigningKey(secrets.token_bytes(32))
    form = ApplicationForm(
        link=token.link,
        link_run_id=token.run_id,
        machine=MachineSummary(contribution_ms=1000, device="cpu", device_count=1),
        profile=Profile(name=key.public_key.hex()[:20]),
        public_key=key.public_key,
    )
    return sign_application(run, form, key)


async def flood_replicas(
    token: LinkToken, bodies: list[bytes], addresses: list[str], seconds: float
) -> int:
    """Return the number of replies."""
    assert APPLY.route
    head = f"POST {APPLY.route.path} HTTP/1.1\r\nHost: flood\r\nAccept: {MESSAGEPACK_TYPE}\r\n"
    reply_count = 0

    async def send_requests(url: str, address: str) -> None:
        nonlocal reply_count
        target = urlsplit(url)
        reader, writer = await asyncio.open_connection(
            target.hostname, target.port, local_addr=(address, 0)
        )
        try:
            while True:
                body = secrets.choice(bodies)
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                headers = (await reader.readuntil(b"\r\n\r\n")).lower()
                await reader.readexactly(int(headers.partition(b"content-length:")[2].split()[0]))
                reply_count += 1
        finally:
            writer.close()

    with suppress(TimeoutError):
        async with asyncio.timeout(seconds), asyncio.TaskGroup() as tasks:
            for url in token.replica_urls:
                for address in addresses:
                    tasks.create_task(send_requests(url, address))
    return reply_count


def run_flood(token: LinkToken, bodies: list[bytes], addresses: list[str], seconds: float) -> int:
    return asyncio.run(flood_replicas(token, bodies, addresses, seconds))


def measure_replicas(local_run: LocalRun) -> tuple[float, int]:
    """Return their CPU seconds with those of their gateways, and the largest resident size."""
    pids = local_run.cluster.get_pids()
    parents = [psutil.Process(pids[name]) for name in pids if name.startswith("replica")]
    processes = [*parents, *(child for item in parents for child in item.children())]
    seconds = sum(sum(item.cpu_times()[:2]) for item in processes)
    return seconds, max(item.memory_info().rss for item in parents)


async def measure_phase(local_run: LocalRun, host_count: int, seconds: float) -> dict[str, float]:
    state = local_run.observer.state
    before = state.next_contribution_id, state.log_index, measure_replicas(local_run)[0]
    await asyncio.sleep(seconds)
    round_count = 1000 * seconds / state.policy.round_ms
    cpu_seconds, resident_bytes = measure_replicas(local_run)
    return {
        "accepted_share": (state.next_contribution_id - before[0]) / host_count / round_count,
        "entries_per_round": (state.log_index - before[1]) / round_count,
        "replica_cores": (cpu_seconds - before[2]) / seconds,
        "replica_mb": resident_bytes / 1e6,
    }


async def measure_application(local_run: LocalRun, token: LinkToken, delay_seconds: float) -> float:
    await asyncio.sleep(delay_seconds)
    application, start = create_application(local_run.owner.run, token), time.monotonic()
    while True:
        with suppress(UnavailableError):
            await send_application(local_run.connection.session, application)
            return time.monotonic() - start
        await asyncio.sleep(1)


async def measure_run(path: Path, options) -> dict[str, object]:
    settings = RunSettings(
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 1024}),
        rounds=RoundSettings(round_seconds=options.round_seconds, start_host_count=options.hosts),
    )
    owner, result = create_run(path, settings), dict[str, object]()
    seconds, loop = options.rounds * options.round_seconds, asyncio.get_running_loop()
    async with start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run:
        invitations = owner.create_invitations(options.hosts, is_auditor=True)
        token = owner.issue_link(options.applications, round(time.time()) + 86_400, is_host=True)
        requests = (create_application(owner.run, token) for _ in range(options.applications))
        bodies = [encode(ApplyRequest(item)) for item in requests]
        addresses = [f"127.1.{i // 250}.{1 + i % 250}" for i in range(options.addresses)]
        addresses *= options.connections // options.addresses
        await local_run.fleet.start_participants(
            ParticipantSpec(item, is_lean=True) for item in invitations
        )
        await local_run.observer.wait_for_state(lambda state: state.head_round >= 2)
        with ProcessPoolExecutor(1, PROCESSES) as pool:
            await loop.run_in_executor(pool, run_flood, token, bodies, [], 0)
            for number in range(1, options.repeats + 1):
                result[f"quiet_{number}"] = await measure_phase(local_run, options.hosts, seconds)
                reply_count, phase, honest_seconds = await asyncio.gather(
                    loop.run_in_executor(pool, run_flood, token, bodies, addresses, seconds),
                    measure_phase(local_run, options.hosts, seconds),
                    measure_application(local_run, token, seconds / 2),
                )
                phase |= {"replies_per_second": reply_count / seconds, "honest_s": honest_seconds}
                result[f"flood_{number}"] = phase
                print_progress(f"repeat {number} is done")
        result["enrolled_applicants"] = len(local_run.observer.state.participants) - options.hosts
        async with open_session(owner.directory) as session:
            start = time.monotonic()
            keys = (await fetch_queue(session, owner.run, owner.key)).keys
            result["queue"] = {"keys": len(keys), "seconds": time.monotonic() - start}
            start = time.monotonic()
            approval = asyncio.create_task(approve_keys(session, owner.run, owner.key, keys))
            phase_task = asyncio.create_task(measure_phase(local_run, options.hosts, seconds))
            approved = await approval
            count = sum(isinstance(item, int) for item in approved.values())
            result["approval"] = {"keys": count, "seconds": time.monotonic() - start}
            result["from_approval_on"] = await phase_task
    return result


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="lean hosts that also audit")
    parser.add_argument("--round-seconds", type=float, default=5, help="the round length")
    parser.add_argument("--rounds", type=int, default=6, help="in each phase")
    parser.add_argument("--repeats", type=int, default=3, help="pairs of a quiet phase and a flood")
    parser.add_argument("--applications", type=int, default=20_000, help="keys of the flood")
    parser.add_argument("--addresses", type=int, default=100, help="addresses of the flood")
    parser.add_argument("--connections", type=int, default=1000, help="to each replica")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print_result(asyncio.run(measure_run(Path(directory) / "run", options)), options.json)


if __name__ == "__main__":
    main()
