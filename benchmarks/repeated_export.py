"""Times `roundledger export` of a long run twice, its imports, and the hashing of its files."""

import asyncio
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from blake3 import blake3

from benchmarks.reporting import create_parser, measure_seconds, print_result
from roundledger.owner.directory import RunDirectory
from tests.cluster.support import start_test_run
from tests.support.commands import start_cluster


async def train_run(path: Path, host_count: int, round_count: int) -> None:
    settings = {"replica_count": 1, "last_round": round_count, "window_seconds": 0}
    async with start_test_run(path, host_count, **settings) as run:
        await run.start_hosts(host_count, is_auditor=True)
        await run.observer.wait_for_state(lambda state: state.is_run_complete)


def measure_exports(run_path: Path, export_path: Path) -> dict[str, float]:
    owner_key, report = RunDirectory(run_path).read_run().manifest.owner_key.hex(), {}
    with start_cluster(run_path) as cluster:
        command = [sys.executable, "-m", "roundledger", "export", str(export_path)]
        command += ["--url", cluster["node_urls"]["replica-0"], "--owner-key", owner_key]
        for name in ("first_seconds", "repeated_seconds"):
            start_seconds = time.perf_counter()
            subprocess.run(command, check=True, stdout=sys.stderr)
            report[name] = time.perf_counter() - start_seconds
    imports = [
        sys.executable,
        "-c",
        "import roundledger.cli.main, roundledger.verify.exporting.export",
    ]
    report["import_seconds"] = measure_seconds(lambda: subprocess.run(imports, check=True))
    start_seconds = time.perf_counter()
    paths = list(filter(Path.is_file, export_path.rglob("*")))
    for path in paths:
        blake3(path.read_bytes()).digest()
    report["hashing_seconds"] = time.perf_counter() - start_seconds
    return report | {"export_bytes": sum(path.stat().st_size for path in paths)}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=50)
    parser.add_argument("--rounds", type=int, default=2400)
    parser.add_argument("--run-directory", type=Path, help="keep the run, or reuse a kept one")
    arguments = parser.parse_args()
    with TemporaryDirectory() as name:
        run_path = arguments.run_directory or Path(name, "run")
        if not run_path.exists():
            asyncio.run(train_run(run_path, arguments.hosts, arguments.rounds))
        report = measure_exports(run_path, Path(name, "export"))
    print_result(report, arguments.json)


if __name__ == "__main__":
    main()
