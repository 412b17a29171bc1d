"""Measure the peak memory of `init --data` on copies of Python's standard library."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.long_run import load_standard_library
from benchmarks.reporting import create_parser, print_progress, print_result


def measure_init(directory: Path, model: str, gigabytes: float) -> dict[str, float]:
    """The data is hard links to one file, so that only the shards need disk space."""
    text = load_standard_library()
    (directory / "text").write_bytes(text)
    for index in range(round(gigabytes * 1e9 / len(text))):
        (directory / f"{index}.txt").hardlink_to(directory / "text")
    options = "--model", model, "--random-weights", "--data", directory / "*.txt"
    command = [sys.executable, "-m", "roundledger", "init", directory / "run", *options]
    start_seconds = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(status), command)
    return {
        "peak_mib": usage.ru_maxrss / 1024,
        "shard_bytes": sum(path.stat().st_size for path in (directory / "run/shards").iterdir()),
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
        "seconds": time.monotonic() - start_seconds,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M", help="a name on the Hub")
    parser.add_argument("--gigabytes", type=float, nargs="+", default=[1, 10], help="text sizes")
    options = parser.parse_args()
    result = {}
    for gigabytes in options.gigabytes:
        with tempfile.TemporaryDirectory() as directory:
            result[f"{gigabytes:g} GB"] = measure_init(Path(directory), options.model, gigabytes)
        print_progress(str(result))
    print_result(result, options.json)


if __name__ == "__main__":
    main()
