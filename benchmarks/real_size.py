"""Carries synthetic updates of a large model to finality, with three copies, TLS and audits.

Without a step, everything runs on this machine. On separate machines, whose clocks must agree:

  prepare  --directory DIR --servers NAME...    then copy DIR to every machine
  servers  --directory DIR --machine NAME       on each server machine, until it is stopped
  hosts    --directory DIR --share INDEX COUNT --records FILE    on each host machine
  report   --directory DIR --records FILE...    with every machine's files in DIR/logs
"""

import argparse
import asyncio
import math
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import uvloop

from benchmarks.large_run import node
from benchmarks.large_run.hosts import run_hosts
from benchmarks.large_run.records import MachineRecord
from benchmarks.large_run.report import Report
from benchmarks.large_run.usage import record_usage
from benchmarks.large_run.workload import create_large_run, read_workload, write_workload
from benchmarks.reporting import create_parser, print_result
from roundledger.concurrency import TaskScope
from roundledger.harness.cluster import LocalCluster
from roundledger.harness.fleet import choose_process_count
from roundledger.harness.processes import start_child
from roundledger.network.http_transport import HttpTransport
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_READINESS
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.protocol.replies import UnavailableError
from roundledger.training.warmup import compile_kernels

# Each host process holds one copy of the weights, and applies each delta to it on several threads.
CORES_PER_HOST_PROCESS = 4
READINESS_INTERVAL_MS = 500


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    add = parser.add_argument
    add("step", nargs="?", choices=("prepare", "servers", "hosts", "report"))
    add("--directory", type=Path, help="the run directory; default: a temporary one")
    add("--hosts", type=int, default=600)
    add("--parameters", type=int, default=150_000_000)
    add("--stripes", type=int, help="default: as for a Llama of this size")
    add("--rounds", type=int, default=3, help="end when this round is final")
    add("--round-seconds", type=float, help="seal at deadlines instead of when every host is in")
    add("--compute-seconds", type=float, default=0, help="the slowest host's time for an update")
    add("--mixed-fleet", action="store_true", help="hosts of five speeds audit every update")
    add("--equivocation-round", type=int, help="convict a host in the middle of this round")
    add("--upload-mbit", type=float, default=0, help="each host's cap; default: none")
    add("--download-mbit", type=float, default=0, help="each host's cap; default: none")
    add("--cheater", action="store_true", help="convict a host once all rounds are committed")
    add("--late-joiner", action="store_true", help="add a host without weights in round 2")
    add("--servers", nargs="+", default=[], help="the server machines' names or addresses")
    add("--referee", help="a machine for the referee; default: referees share the servers")
    add("--retention-rounds", type=int, help="archive only sums, after this many rounds")
    add("--archives", nargs="+", type=Path, default=[], help="TOML files of archive settings")
    add("--mirror", type=Path, help="a TOML file of mirror settings")
    add("--machine", help="this machine's entry of --servers")
    add("--share", nargs=2, type=int, default=(0, 1), metavar=("INDEX", "COUNT"))
    add("--host-processes", type=int, help="per machine; choose a count coprime to COUNT")
    add("--records", nargs="+", type=Path, help="the file that hosts writes, or all for report")
    options = parser.parse_args()
    required = {"prepare": "servers", "servers": "machine", "hosts": "records", "report": "records"}
    if options.step and not (options.directory and getattr(options, required[options.step])):
        parser.error(f"step {options.step} needs --directory and --{required[options.step]}")
    if (options.mixed_fleet or options.equivocation_round) and not options.round_seconds:
        parser.error("--mixed-fleet and --equivocation-round need --round-seconds")
    options.host_processes = options.host_processes or max(
        1, min(count_usable_cores() // CORES_PER_HOST_PROCESS, choose_process_count(options.hosts))
    )
    if math.gcd(options.host_processes, options.share[1]) > 1:
        parser.error(f"--host-processes {options.host_processes} must be coprime to COUNT")
    return options


async def run_locally(path: Path, options: argparse.Namespace) -> MachineRecord:
    owner = create_large_run(path, options)
    compile_kernels([LARGE_MODEL_CODEC])
    async with LocalCluster(path, node_module=node.__name__) as cluster, TaskScope() as scope:
        usage_path = owner.directory.logs_path / "servers-local.usage"
        scope.create_task(record_usage(usage_path, cluster.get_pids))
        write_workload(owner, options)
        record = await run_hosts(path, slice(0, None), options.host_processes)
        if crashed_names := [name for name, item in cluster.nodes.items() if item.crash_count]:
            sys.exit(f"{crashed_names} crashed")
    return record


async def run_servers(directory: RunDirectory, machine: str) -> None:
    """Run the nodes of `machine` until one exits."""
    processes = {
        name: start_child(
            node.__name__,
            [str(directory.get_node_directory(name).path)],
            log_path=directory.logs_path / f"{name}.log",
        )
        for name, url in directory.read_urls().urls.items()
        if urlsplit(url).hostname == machine
    }
    if not processes:
        sys.exit(f"the run has no node on machine {machine!r}")
    pids = {name: process.pid for name, process in processes.items()}
    # A replacement machine writes its own file, because its counters start again.
    usage_path = directory.logs_path / f"servers-{machine}+{time.time():.0f}.usage"
    async with TaskScope() as scope:
        scope.create_task(record_usage(usage_path, pids.copy))
        await next(asyncio.as_completed([item.wait_for_exit() for item in processes.values()]))
    sys.exit(f"a node exited; see {directory.logs_path}")


async def wait_for_servers(directory: RunDirectory) -> None:
    async with HttpTransport(directory.read_urls().urls, directory.read_trust()) as transport:
        unready_names = list(transport.node_urls)
        while unready_names:
            await asyncio.sleep(READINESS_INTERVAL_MS / 1000)
            with suppress(UnavailableError):
                while unready_names:
                    await transport.call(
                        unready_names[-1], GET_READINESS, Empty(), timeout_ms=READINESS_INTERVAL_MS
                    )
                    unready_names.pop()


def print_report(path: Path, records: list[MachineRecord], as_json: bool) -> None:
    directory = RunDirectory(path)
    manifest = directory.read_run().manifest
    fields = Report(manifest, read_workload(path), records, directory.logs_path).build_fields()
    print_result(fields, as_json)
    if fields["violations"]:
        sys.exit(1)


def main() -> None:
    options = parse_options()
    path = options.directory
    match options.step:
        case "prepare":
            write_workload(create_large_run(path, options), options)
        case "servers":
            uvloop.run(run_servers(RunDirectory(path), options.machine))
        case "hosts":
            compile_kernels([LARGE_MODEL_CODEC])
            uvloop.run(wait_for_servers(RunDirectory(path)))
            share = slice(options.share[0], None, options.share[1])
            record = uvloop.run(run_hosts(path, share, options.host_processes))
            options.records[0].write_bytes(msgspec.msgpack.encode(record))
        case "report":
            decoder = msgspec.msgpack.Decoder(MachineRecord)
            records = [decoder.decode(file.read_bytes()) for file in options.records]
            print_report(path, records, options.json)
        case None:
            with tempfile.TemporaryDirectory(prefix="real-size-") as temporary_path:
                path = path or Path(temporary_path)
                print_report(path, [uvloop.run(run_locally(path, options))], options.json)


if __name__ == "__main__":
    main()
